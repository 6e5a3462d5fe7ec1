"""A gateway's shell around `changes.growth`.

The first few gateways by name look, and each leaves a change to those before it for a while, since one with a
full disk can record none. Each reads etcd first, so one that is cut off from the rest changes nothing.
"""

import asyncio
import math
import time
from collections.abc import Callable, Set
from contextlib import suppress

from relay.agent.pools.pool_controller import LOOKING_GATEWAYS, TURN_S, PoolController
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catalog import Catalog
from relay.cluster.cells import Shape
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import Roster
from relay.control.changes.growth import draining_gateways, may_regroup, regrouping, staffing_with_gateways
from relay.control.etcd.bodies import EtcdError
from relay.control.stopwatch import Stopwatch

EVERY_S = 2.0
DRAINS_EVERY_S = 30.0  # Looking for those reads every cell from etcd.
ABSENT_S = 10.0  # A gateway that is away for less, as for a restart, keeps its cells.


class CellKeeper:
    def __init__(
        self, gossiper: Gossiper, pool_controller: PoolController, tell: Callable[[str], None]
    ) -> None:
        self._gossiper, self._pool_controller, self._tell = gossiper, pool_controller, tell
        self._silence, self._draining = Stopwatch[str](), Stopwatch[str]()
        self._looked_s = -math.inf  # For drains.
        self._due = Stopwatch[str]()  # The pools that need a change.

    async def run(self) -> None:
        """For ever."""
        while True:
            await asyncio.sleep(EVERY_S)
            self._silence.observe(self._gossiper.silent, time.monotonic())
            with suppress(EtcdError):
                await self._look()

    async def _look(self) -> None:
        rank, replicas, due = self._pool_controller.rank, self._pool_controller.files.replicas, []
        has_a_turn = self._gossiper.is_level and rank < LOOKING_GATEWAYS
        for id, pool in self._gossiper.roster.catalog.current.items() if has_a_turn else ():
            if id == pool.id and pool.spec in replicas:
                change = await self._change_for(id, replicas[pool.spec])
                if change != Catalog() and self._due.seconds.get(id, 0) >= rank * TURN_S:
                    await self._record(id, change)
                elif change != Catalog():
                    due.append(id)
        self._due.observe(due, time.monotonic())

    async def _change_for(self, pool: str, replica: Replica) -> Catalog:
        roster, shape = self._gossiper.roster, Shape.of(replica.spec)
        live, cells = self._gateways_with(replica.spec.id), roster.catalog.cells_of(pool)
        drained = await self._drained_gateways(roster) if len(cells) > 1 else set()
        due = staffing_with_gateways(roster, pool, live, drained)
        if due == Catalog() and not may_regroup(roster, pool, shape):
            return Catalog()
        views = dict(zip(cells, await asyncio.gather(*map(self._pool_controller.view, cells)), strict=True))
        catalog = (roster := self._gossiper.roster).catalog
        if pool not in catalog.current or catalog.cells_of(pool) != cells:
            return Catalog()
        change = regrouping(roster, pool, shape, views)
        return change.merge(staffing_with_gateways(roster.merge(Roster(catalog=change)), pool, live, drained))

    async def _record(self, pool: str, change: Catalog) -> None:
        catalog = self._gossiper.roster.catalog
        self._gossiper.record(Roster(catalog=change))
        for id in change.pools.keys() - catalog.cells_of(pool):
            self._tell(f"{catalog.pools[pool].names[0]} has grown another cell, {id}")
        await self._gossiper.spread()

    async def _drained_gateways(self, roster: Roster) -> set[str]:
        """Those that were draining at the last two looks. One that is only restarting seldom is."""
        if time.monotonic() >= self._looked_s + DRAINS_EVERY_S:
            views = await asyncio.gather(*map(self._pool_controller.view, roster.catalog.current))
            self._looked_s = time.monotonic()
            self._draining.observe(draining_gateways(views), self._looked_s)
        return set(self._draining.past(ABSENT_S))

    def _gateways_with(self, spec: str) -> Set[str]:
        """Those that have its files, and those of its holders that have only just fallen silent."""
        gossiper = self._gossiper
        having = (each.standing.name for each in gossiper.answering.values() if spec in each.specs)
        holding = {name for each in gossiper.roster.catalog.holders.values() for name in each.gateways}
        pausing = holding.intersection(gossiper.silent).difference(self._silence.past(ABSENT_S))
        return {gossiper.name, *having, *pausing}
