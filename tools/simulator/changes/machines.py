"""Machines that follow a catalog, around the real worker, coordinator, front and steps.

Only the agent is the simulator's own. Its files take a random time to come, and its calls are not delayed.
"""

import asyncio
import copy
import dataclasses
import signal
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, cast

from relay.agent.pools.pool_controller import STALE_S
from relay.cluster.duties import DutyTable
from relay.cluster.joining.messages import Duties
from relay.cluster.plan import Member, Peer
from relay.cluster.roster import GATEWAY_SUFFIX, Roster, site_of
from relay.control import keys
from relay.control.changes.sight import Sight
from relay.control.changes.steps import Steps
from relay.control.etcd.bodies import EtcdError
from relay.control.node_config import NodeConfig, PoolConfig
from relay.control.planner.settings import Settings
from relay.coordinator.fronts import Fronts
from relay.coordinator.monitoring.ring_metrics import RingMetrics
from relay.coordinator.pool_facts import PoolFacts
from relay.coordinator.pools import GatewaySettings, OpenPool, Pools
from relay.coordinator.rings import Rings
from relay.coordinator.switchboard import Switchboard
from relay.front.coordinators import Coordinators
from relay.front.streams.coordinator_table import Home, Spec
from relay.gateway.protocol.messages import Hello
from relay.gateway.protocol.timing import FrontTiming
from relay.model.checkpoint import Checkpoint
from relay.options import ServingOptions
from relay.placement.placer import Placer
from relay.placement.timing import Timing
from relay.ring.messages import Cost
from relay.speculation.config import SpeculationConfig
from relay.transport.tls import Holder
from relay.worker.loading import load
from relay.worker.modelled_cost import ModelledCost
from relay.worker.process import cell_of
from relay.worker.stage_runner import StageRunner
from tools.simulator.disk import VirtualDisk
from tools.simulator.models import timeless_constraints
from tools.simulator.nodes import OpenAuthorizer, VirtualHost, Worker
from tools.simulator.virtual_time import Process, raise_failure

if TYPE_CHECKING:
    from tools.simulator.changes.run import ChangeRun

POLL_S = 0.5
LAYER_COST = Cost(0.01, 1e-5)


class Model(NamedTuple):
    checkpoint: Checkpoint
    planning: Settings


class Machine:
    process: Process

    def __init__(self, run: "ChangeRun", name: str) -> None:
        self.run, self.name, self.site, self.duties = run, name, site_of(name), Duties()

    def start(self) -> None:
        raise NotImplementedError

    def _spawn(self, *mains: Coroutine[None, None, None]) -> None:
        for main in mains:
            self.process.loop.create_task(main).add_done_callback(raise_failure)

    def _gateways_heard(self) -> list["GatewayMachine"]:
        reaches, ours = self.run.network.reaches, self.process
        running = (each for each in self.run.gateways if each.process.running)
        return [
            each
            for each in running
            if each is self or (reaches(ours, each.process) and reaches(each.process, ours))
        ]

    def _poll(self) -> None:
        for gateway in [each for each in self._gateways_heard() if each.is_synced][:1]:
            self._heed(gateway.roster)

    def _heed(self, roster: Roster) -> None:
        if not (duties := DutyTable(roster).of(self.name, {}, is_synced=True)).is_older_than(self.duties):
            self.duties = duties

    def _node_config(self) -> NodeConfig:
        pools = (
            PoolConfig(d.id, d.spec, d.names, d.coordinators, d.machines, d.is_held, d.departed)
            for d in self.duties.pools
        )
        return NodeConfig(pools=tuple(pools))

    def _member(self, name: str, role: Literal["worker", "gateway"], model: Model, **more: Any) -> Member:
        peer = Peer(name, self.run.rng.getrandbits(63), self.site, name)
        return Member(
            peer, role, 0, model.planning.fingerprint, layer_cost=LAYER_COST, memory_bytes=2**34, **more
        )


class WorkerMachine(Machine):
    def start(self) -> None:
        self._heed(self.run.roster)
        [duty], run = self.duties.pools, self.run
        checkpoint, planning = model = run.models[duty.spec]
        runner = StageRunner(
            lambda layers, pages: load(checkpoint, None, layers, pages, ServingOptions(), poison=True),
            SpeculationConfig(),
            ModelledCost(LAYER_COST),
            timeless_constraints(checkpoint),
            2**30,
            planning.fingerprint,
        )
        me, disk = self._member(self.name, "worker", model), VirtualDisk(run.clock)
        worker = Worker(
            run.etcds[duty.id],
            me,
            cell_of(duty.id, self._node_config),
            checkpoint.config,
            planning.footprint,
            runner,
            Timing().suspect_s,
            disk,
        )
        self.process, self.pool, self.engine = worker.process, duty.id, worker.engine
        self._spawn(self._work(worker), self._follow())

    async def _work(self, worker: Worker) -> None:
        await worker.run()
        self.run.clock.after(0, lambda: self.run.crash(self, for_s=self.run.rng.uniform(1, 5)))

    async def _follow(self) -> None:
        handlers = self.process.loop.signal_handlers
        while self.duties.own_pool == self.pool:
            await asyncio.sleep(POLL_S)
            self._poll()
        if signal.SIGTERM in handlers:
            handlers[signal.SIGTERM]()
        else:
            self.run.clock.after(0, lambda: self.run.crash(self, for_s=1))


class _Pools(Pools):
    def __init__(
        self, node_config: Callable[[], NodeConfig], prepare: Callable[[PoolConfig], OpenPool]
    ) -> None:
        super().__init__(
            cast(Any, None), GatewaySettings("", "", ""), cast(Any, node_config), cast(Any, None)
        )
        self._prepare_now = prepare

    async def _prepare(self, order: PoolConfig) -> OpenPool:
        await asyncio.sleep(1)
        return self._prepare_now(order)


class GatewayMachine(Machine):
    def __init__(self, run: "ChangeRun", name: str, roster: Roster) -> None:
        super().__init__(run, name)
        self.roster, self.specs = roster, set(run.models)  # These two are on its disk.

    def start(self) -> None:
        self._host = VirtualHost(self.run.etcds[""], Holder(self.name + GATEWAY_SUFFIX, "gateway"), self.site)
        self.process, self.is_synced = self._host.process, False
        self._spawn(self._coordinator(), self._gossip(), self._pool_controller())

    def _host_in(self, pool: str) -> VirtualHost:
        (host := copy.copy(self._host)).server = self.run.etcds[pool]
        return host

    async def _coordinator(self) -> None:
        async with (switchboard := Switchboard(self._host)).listening():
            await _Pools(self._node_config, self._open).run(
                switchboard, lambda pool: OpenAuthorizer(pool.rings)
            )

    def _open(self, order: PoolConfig) -> OpenPool:
        model, host, timing = self.run.models[order.replica], self._host_in(order.id), Timing()
        config, planning = model.checkpoint.config, dataclasses.replace(model.planning, timing=timing)
        me = self._member(self.process.name, "gateway", model, is_unnamed=not order.names)
        rings = Rings(host, me, Placer(timing), planning, config.vocabulary)
        facts = PoolFacts(order.replica, me.fingerprint, config.context, config.vocabulary, planning)
        return OpenPool(order.id, facts, rings, Fronts(host, rings), RingMetrics(rings, facts.name), timing)

    async def _gossip(self) -> None:
        while True:
            for other in (heard := self._gateways_heard()):
                self.roster = self.roster.merge(other.roster)
                self.specs |= other.specs if self.run.rng.random() < 0.2 else set()
            self.is_synced |= 2 * len(heard) > len(self.run.gateways)
            self._heed(self.roster)
            await asyncio.sleep(POLL_S)

    async def _pool_controller(self) -> None:
        """With no turns, so gateways often take a step at once."""
        steps, now_s = Steps(), self._host.now_s
        while True:
            asleep_s = now_s()
            await asyncio.sleep(POLL_S)
            catalog, views = self.roster.catalog, {}
            with suppress(EtcdError):
                for id in catalog.live if self.is_synced and catalog.needs_tending else ():
                    views[id] = keys.view_of(await self._host_in(id).etcd().read(keys.ROOT))
            if views.keys() != catalog.live.keys() or now_s() - asleep_s > STALE_S:
                steps = Steps()
            elif catalog == self.roster.catalog:
                holdings = {each.name: each.specs for each in self._gateways_heard()}
                planning = {spec: self.run.models[spec].planning for spec in self.specs}
                holders = dict.fromkeys(views, self.roster.gateways.keys())
                sight = Sight(catalog, self.roster.workers, views, planning, holdings, holders)
                for id, step in steps.decide(sight, now_s()).items():
                    if step.change:
                        self.run.record(self, step.change, f"{catalog.pools[id].spec}: {step.what}")


class FrontMachine(Machine):
    def start(self) -> None:
        host = VirtualHost(self.run.etcds[""], Holder(self.name, "front"), self.site)
        self.process, self.specs = host.process, dict[str, Spec]()
        me = Hello("", self.site, f"http://{self.name}:8000", 0, demands_keys=False)
        self.coordinators = Coordinators(host, host, me, Home(FrontTiming()))
        self._spawn(self._follow(), self.coordinators.run())

    def spec_named(self, name: str) -> str | None:
        return next((each.spec for each in self.duties.pools if name in each.names), None)

    async def _follow(self) -> None:
        last = None
        while True:
            self._poll()
            if last != (last := self._node_config()):
                wanted = {each.spec: self.run.models[each.spec] for each in self.duties.pools}
                self.specs = {
                    id: self.specs.get(id)
                    or Spec(each.planning.fingerprint, each.checkpoint.config.vocabulary)
                    for id, each in wanted.items()
                }
                self.coordinators.follow(last, self.specs)
            await asyncio.sleep(POLL_S)
