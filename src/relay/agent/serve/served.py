"""Carries out what a start of `relay serve` asks of its cluster, once this gateway has caught up.

Until then its disk may be an old copy. A plan by that disk is never recorded, and only says what to expect.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from relay.agent.host.state_folder import StateFolder, no_room
from relay.agent.pools.pool_controller import PoolController
from relay.agent.roster.gossip import Gossiper
from relay.agent.serve.command import ServeCommand
from relay.agent.serve.plan import Plan, Planner
from relay.agent.specs.cluster_spec import recipe_at
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.roster import Roster
from relay.errors import UserError
from relay.system.disk import LOOK_EVERY_S, write_whole
from relay.system.terminal import Terminal

DECIDING_S = 120.0  # After this long, the API opens with the last model.
PLAN_AGAIN_S = 1.0
HANDING_BACK_S = 30.0  # For workers to return a spec that this disk lacks. See `lost_specs`.


class Served:
    def __init__(
        self, command: ServeCommand, folder: StateFolder, files: ModelFiles, terminal: Terminal
    ) -> None:
        """Blocks. Raises UserError only if there is no cluster yet that might know better."""
        self._command, self._folder, self._files, self._terminal = command, folder, files, terminal
        self._planner, self._told = Planner(command, folder, terminal), set[str]()
        self.has_asked, self._is_done = asyncio.Event(), False
        roster = folder.roster
        try:
            self._first = self._planner.plan(roster)
            self.expected, self.expects_change = (
                self._first.recipe,
                self._first.catalog.pools != roster.catalog.pools,
            )
        except UserError as error:
            if folder.identity is None:
                raise
            terminal.say(
                f"Unless the cluster has moved on since this disk was written, this will fail: {error}"
            )
            recipes = (
                recipe_at(folder, pool.spec, roster.catalog) for pool in roster.catalog.current.values()
            )
            self.expected, self.expects_change = next(filter(None, recipes), command.recipe), True

    def found(self) -> None:
        """For a new cluster, which has nothing to catch up on."""
        assert self._first.replica
        asyncio.run(self._files.announce(self._first.replica))
        self._folder.save_roster(self._folder.roster.merge(Roster(catalog=self._first.catalog)))
        self._finish(self._first)
        self.expects_change = False

    async def run(self, gossiper: Gossiper, is_taking_back: Callable[[], bool]) -> None:
        """Raises UserError."""
        while not self._is_done:
            if not gossiper.is_level:
                await asyncio.sleep(LOOK_EVERY_S)
                continue
            plan, roster = await self._plan(gossiper, is_taking_back)
            if gossiper.roster.catalog.last_stamp == roster.catalog.last_stamp:
                await self._record(plan, gossiper, is_change=plan.catalog.pools != roster.catalog.pools)
                self._finish(plan)
            if not self._is_done:
                await asyncio.sleep(PLAN_AGAIN_S)

    async def _plan(self, gossiper: Gossiper, is_taking_back: Callable[[], bool]) -> tuple[Plan, Roster]:
        """With the roster that it is for. The start does not fail for want of what a worker may yet bring."""
        deadline_s = math.inf
        while True:
            roster = gossiper.roster
            unknown = {pool.spec for pool in roster.catalog.wanted.values()} - self._folder.recorded_specs()
            may_come = unknown and roster.workers - roster.gateways.keys()
            is_last_try = not may_come or (time.monotonic() >= deadline_s and not is_taking_back())
            try:
                return await asyncio.to_thread(self._planner.plan, roster), roster
            except UserError:
                if is_last_try:
                    raise
            deadline_s = min(deadline_s, time.monotonic() + HANDING_BACK_S)
            await asyncio.sleep(PLAN_AGAIN_S)

    async def _record(self, plan: Plan, gossiper: Gossiper, *, is_change: bool) -> None:
        """Only a change of pools needs room on the disk. The rest holds, and is saved later."""
        try:
            if plan.replica:
                await self._files.announce(plan.replica)
            gossiper.record(Roster(catalog=plan.catalog))
        except OSError as error:
            if is_change:
                raise no_room(error) from None
            with suppress(OSError):
                gossiper.merge(Roster(catalog=plan.catalog))

    def _finish(self, plan: Plan) -> None:
        for remark in plan.remarks:
            if remark not in self._told:
                self._terminal.say(remark)
        self._told.update(plan.remarks)
        if plan.is_final:
            self._is_done = True
            with suppress(OSError):
                write_whole(self._folder.serve_command, self._command.words)
        self.has_asked.set()

    async def until_decided(self, pool_controller: PoolController, gossiper: Gossiper) -> None:
        """Whoever waits for this `relay serve` to be healthy expects its model, unless that cannot serve."""
        for id in [id for id, pool in gossiper.roster.catalog.starting.items() if pool.is_from_serve]:
            deadline_s = time.monotonic() + DECIDING_S
            while id in gossiper.roster.catalog.live and time.monotonic() < deadline_s:
                is_stuck = (step := pool_controller.step_of(id)) and step.is_stuck
                if is_stuck or any(each.id == id and each.names for each in self._folder.node_config().pools):
                    break
                await asyncio.sleep(LOOK_EVERY_S)
