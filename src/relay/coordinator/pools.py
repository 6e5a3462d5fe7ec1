"""A coordinator's pools, each opened and closed as its node config says. If one fails, the rest go on."""

import asyncio
import dataclasses
import os
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import structlog

from relay.cluster.cells import Shape
from relay.cluster.joining.replica import Replica
from relay.cluster.plan import LEAST_HORIZON, Member, Peer, Plan
from relay.control.host import RealHost
from relay.control.node_config import CANNOT_OPEN, NodeConfigFile, PoolConfig
from relay.coordinator.fronts import Authorizer, Fronts
from relay.coordinator.monitoring.ring_metrics import RingMetrics
from relay.coordinator.pool_facts import PoolFacts, find_facts
from relay.coordinator.rings import Rings
from relay.coordinator.saved_plans import SavedPlans
from relay.coordinator.switchboard import Switchboard
from relay.errors import UserError, first_of
from relay.placement.placer import Placer
from relay.placement.timing import Timing

LOOK_EVERY_S = 0.1
RETRY_S = 5.0

log = structlog.get_logger()


@dataclass(frozen=True)
class GatewaySettings:
    name: str
    site: str
    address: str  # The URL at which clients reach this gateway.
    emulated: str | None = None


@dataclass(frozen=True, slots=True)
class OpenPool:
    id: str
    facts: PoolFacts
    rings: Rings
    fronts: Fronts
    metrics: RingMetrics
    timing: Timing


class Pools:
    def __init__(
        self, host: RealHost, settings: GatewaySettings, node_config: NodeConfigFile, saved: SavedPlans
    ) -> None:
        self._host, self._settings, self._node_config = host, settings, node_config
        self._saved = saved
        self._open: dict[str, OpenPool] = {}
        self._wanted: dict[str, PoolConfig] = {}
        self._facts: dict[str, asyncio.Task[PoolFacts]] = {}  # By record, which cells share.
        self._is_draining = self._is_retired = False
        self._earlier_slots = 0

    @property
    def open(self) -> list[OpenPool]:
        """Those that have names come first, and of them the oldest model's."""
        in_order = sorted(self._wanted.values(), key=lambda config: not config.names)
        return [self._open[config.id] for config in in_order if config.id in self._open]

    @property
    def are_idle(self) -> bool:
        return all(pool.fronts.are_idle for pool in self._open.values())

    @property
    def are_others_elsewhere(self) -> bool:
        return not all(config.is_held for config in self._node_config().pools)

    async def keep_plans_saved(self) -> None:
        """For ever."""
        await self._saved.follow(self._plans)

    def _plans(self) -> dict[str, dict[int, Plan]]:
        return {id: self._open[id].rings.view.plans if id in self._open else {} for id in self._wanted}

    def drain(self) -> None:
        self._is_draining = True
        self._instruct()

    def on_earlier_cache(self, slots: int) -> None:
        self._earlier_slots = slots
        for pool in self._open.values():
            pool.rings.on_earlier_cache(slots)

    async def run(self, switchboard: Switchboard, authorizer_for: Callable[[OpenPool], Authorizer]) -> None:
        """For ever."""
        keepers: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                if configs := self._node_config().pools:  # There are none only while the file is damaged.
                    self._wanted = {config.id: config for config in configs if config.is_held}
                keepers = {id: task for id, task in keepers.items() if not task.done()}
                for id in sorted(keepers.keys() - self._wanted.keys()):
                    if not keepers[id].cancelling():
                        keepers[id].cancel()
                for id in [each for each in self._wanted if each not in keepers]:
                    keepers[id] = group.create_task(self._keep(self._wanted[id], switchboard, authorizer_for))
                for record in self._facts.keys() - {config.replica for config in self._wanted.values()}:
                    self._facts.pop(record).cancel()
                self._instruct()
                await asyncio.sleep(LOOK_EVERY_S)

    def _instruct(self) -> None:
        """`relay drain` is meant for the whole gateway, in whichever pool it was asked."""
        self._is_retired |= any(pool.rings.is_retired for pool in self._open.values())
        for pool in self.open:
            config, rings = self._wanted[pool.id], pool.rings
            rings.is_named, rings.departed = bool(config.names), frozenset(config.departed)
            pool.timing.adopt(self._node_config().settings)
            rings.is_retired = self._is_retired
            if self._is_draining or self._is_retired:
                rings.drain()

    async def _keep(
        self, config: PoolConfig, switchboard: Switchboard, authorizer_for: Callable[[OpenPool], Authorizer]
    ) -> None:
        while True:
            try:
                pool = await self._prepare(config)
                log.info("joining the cluster", model=pool.facts.name, pool=pool.id)
                async with pool.rings.joined(), pool.fronts.served(authorizer_for(pool)):
                    self._open[pool.id] = pool
                    pool.rings.on_earlier_cache(self._earlier_slots)
                    self._instruct()
                    with switchboard.connecting(pool.id, pool.rings.workers, pool.fronts):
                        await pool.metrics.follow()
            except* (UserError, OSError) as errors:
                notice = (
                    f"This gateway cannot open the pool {config.id}, and will try again: {first_of(errors)}"
                )
                log.error(CANNOT_OPEN, notice=notice)
            finally:
                self._open.pop(config.id, None)
            await asyncio.sleep(RETRY_S)

    async def _prepare(self, config: PoolConfig) -> OpenPool:
        finding = self._facts.get(config.replica)
        if finding is None or (finding.done() and finding.exception()):
            finding = self._facts[config.replica] = asyncio.create_task(find_facts(Path(config.replica)))
        facts, settings = await asyncio.shield(finding), self._settings
        serving = Replica.load(Path(config.replica)).serving
        (timing := Timing()).adopt(self._node_config().settings)
        horizon = LEAST_HORIZON + time.time_ns() // 1000
        most_rings = Shape(facts.planning.stages, facts.planning.rings).rings_in(config.id)
        planning = dataclasses.replace(
            facts.planning, rings=most_rings, timing=timing, version_horizon=horizon
        )
        peer = Peer(settings.name, secrets.randbits(63), settings.site, settings.address)
        me = Member(peer, "gateway", os.getpid(), facts.fingerprint, is_unnamed=not config.names)
        host = self._host.in_pool(config.id, datagrams=not serving.tcp_only)
        rings = Rings(host, me, Placer(timing, facts.context), planning, facts.vocabulary, settings.emulated)
        rings.saved_plans = self._saved.of(config.id)
        return OpenPool(config.id, facts, rings, Fronts(host, rings), RingMetrics(rings, facts.name), timing)
