"""A gateway's shell around `Steps`: it looks at etcd, and writes each step into the roster.

A cluster of one model that is not changing costs it nothing. Otherwise the first few gateways look, and each
leaves a step to those before it for a while.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from relay.agent.etcd.in_use import EtcdInUse
from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.cell_gateways import gateways_of
from relay.cluster.joining.replica import Replica
from relay.cluster.plan import View
from relay.cluster.protocols import EDITION
from relay.cluster.roster import Roster
from relay.control.changes.sight import Sight
from relay.control.changes.steps import Step, Steps
from relay.control.etcd.bodies import EtcdError, under
from relay.control.keys import ROOT
from relay.control.planner.settings import Settings
from relay.control.stopwatch import Stopwatch
from relay.model.errors import CheckpointError

EVERY_S = 0.5
LOOKING_GATEWAYS = 3
TURN_S = 3.0
MACHINES_READ_PER_S = 200  # So a large cluster is looked at less often.
STALE_S = 10.0  # What took longer than this to see is not acted on, and nothing has lasted across such a gap.


class PoolController:
    def __init__(
        self, gossiper: Gossiper, etcd: EtcdInUse, files: ModelFiles, tell: Callable[[str], None]
    ) -> None:
        self._gossiper, self._etcd, self.files, self._tell = gossiper, etcd, files, tell
        self.steps: dict[str, Step] = {}  # By pool, as of the last look.
        self.changed_s = time.monotonic()  # When a pool or a machine last came, moved or went.
        self._decider, self._due = Steps(), Stopwatch[str]()
        self._planning: dict[str, Settings] = {}
        self._swept: set[str] = set()
        self._watched_s = -math.inf

    def step_of(self, pool: str) -> Step | None:
        """Asking has this gateway look, whichever it is."""
        self._watched_s = time.monotonic()
        return self.steps.get(pool)

    async def run(self) -> None:
        """For ever."""
        last, looked_s = None, -math.inf
        while True:
            roster, began_s = self._gossiper.roster, time.monotonic()
            if last != (last := (roster.catalog.version, len(roster.machines))):
                self.changed_s = began_s
            if began_s - looked_s > 2 * STALE_S:
                self._decider, self._due, self.steps = Steps(), Stopwatch(), {}
            with suppress(EtcdError):
                if self._gossiper.is_level and self._has_a_turn():
                    await self._sweep()
                    if roster.catalog.needs_tending:
                        await self._step(await self.look(), began_s)
                        looked_s = began_s
            await asyncio.sleep(min(max(EVERY_S, len(roster.machines) / MACHINES_READ_PER_S), STALE_S))

    @property
    def rank(self) -> int:
        return sum(each.standing.name < self._gossiper.name for each in self._gossiper.answering.values())

    def _has_a_turn(self) -> bool:
        is_watched = time.monotonic() - self._watched_s < STALE_S
        # Each edition sees only its own workers, so the first few cannot look for all.
        is_upgrading = any(each.edition != EDITION for each in self._gossiper.answering.values())
        return self.rank < LOOKING_GATEWAYS or is_watched or is_upgrading or bool(self.files.unsound)

    async def planning(self) -> dict[str, Settings]:
        """Of each spec whose files are here."""
        replicas = self.files.replicas
        self._planning = {id: each for id, each in self._planning.items() if id in replicas}
        for id in replicas.keys() - self._planning.keys():
            with suppress(CheckpointError, OSError):  # Then it is as if the files were not here.
                self._planning[id] = await asyncio.to_thread(planning_of, replicas[id])
        return dict(self._planning)

    async def look(self) -> Sight:
        """Raises EtcdError."""
        planning, roster = await self.planning(), self._gossiper.roster
        pools = roster.catalog.live
        views = dict(zip(pools, await asyncio.gather(*map(self.view, pools)), strict=True))
        holdings = {each.standing.name: each.specs.keys() for each in self._gossiper.answering.values()}
        holders = {id: gateways_of(roster, id) for id in pools}
        own = {self._gossiper.name: planning.keys()}
        return Sight(
            roster.catalog, roster.workers, views, planning, holdings | own, holders, dict(self.files.unsound)
        )

    async def view(self, pool: str) -> View:
        """Raises EtcdError."""
        return await self._etcd.connection().view(pool)

    async def _step(self, sight: Sight, seen_s: float) -> None:
        if sight.catalog != self._gossiper.roster.catalog or time.monotonic() - seen_s > STALE_S:
            return
        before, self.steps = self.steps, self._decider.decide(sight, seen_s)
        self._due.observe((id for id, step in self.steps.items() if step.change), seen_s)
        for id, step in self.steps.items():
            if id not in before or before[id].what != step.what:
                self._tell(f"The pool {id}, of {sight.catalog.pools[id].names[0]}: {step.what}")
            if step.change and id in self._due.past(self.rank * TURN_S):
                self._gossiper.record(Roster(catalog=step.change))
                await self._gossiper.spread()
                if time.monotonic() - seen_s > STALE_S:
                    return

    async def _sweep(self) -> None:
        """Plans have no lease, so they would stay for ever."""
        catalog = self._gossiper.roster.catalog
        for id in catalog.pools.keys() - catalog.live.keys() - self._swept:
            await self._etcd.connection().ask("kv/deleterange", id, **under(ROOT))
            self._swept.add(id)


def planning_of(replica: Replica) -> Settings:
    # Most agents never need it, and it is slow to import.
    from relay.coordinator.pool_facts import planning_for

    serving = replica.serving
    return planning_for(replica, replica.open().quantized(serving.quantize, serving.kv_cache_dtype))
