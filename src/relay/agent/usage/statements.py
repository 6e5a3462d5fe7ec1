"""Puts a gateway's own statements in the roster: as it starts, each day, and as it stops."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from relay.accounts import gaps
from relay.accounts.holders import newest
from relay.accounts.pages import UsageLogs
from relay.agent.roster.gossip import Gossiper
from relay.agent.usage.accounts_child import AccountsChild
from relay.agent.usage.front_words import ASK_EVERY_S, FrontWords
from relay.cluster.roster import Statement
from relay.gateway.errors import ApiError

LOOK_EVERY_S = 0.5
TELLING_S = 20.0  # For another gateway to take our last statement.
LAST_LOOK_S = 10.0  # For our accounts process to say what it has.
LEVEL_LOOK_S = ASK_EVERY_S / 2  # So an old disk is noted before the first total has had the fronts' words.


class Statements:
    def __init__(self, gossiper: Gossiper, accounts: AccountsChild, fronts: FrontWords) -> None:
        self._gossiper, self._accounts, self._fronts = gossiper, accounts, fronts
        self._has_stopped = False
        self._on_disk = gossiper.roster.statements.get(gossiper.name, Statement())

    def state_as_a_newcomer(self) -> None:
        """Before any other gateway hears of it. Or its early loss would put every earlier day in doubt."""
        first = gaps.statement_by(self._gossiper.name, self._gossiper.roster, time.time(), {})
        self._on_disk = first.statements[self._gossiper.name]
        with suppress(OSError):  # It holds, and is saved later.
            self._gossiper.merge(first)

    async def run(self) -> None:
        """For ever."""
        gossiper, name = self._gossiper, self._gossiper.name
        while not gossiper.is_level:  # noqa: ASYNC110
            await asyncio.sleep(LEVEL_LOOK_S)
        with suppress(OSError):  # It holds, and is saved later.
            gossiper.merge(gaps.note_of_an_old_disk(name, self._on_disk, gossiper.roster, time.time()))
        while True:
            self._fronts.note_own_dropped()
            if gaps.is_statement_due(name, gossiper.roster, time.time(), has_stopped=self._has_stopped):
                await self._state()
            await asyncio.sleep(LOOK_EVERY_S)

    async def leave(self, warn: Callable[[str], None], *, has_lost_usage: bool) -> None:
        """Once its front and its coordinator have ended for good.

        It is no failure if only this disk has some usage, as when all gateways stop.
        """
        try:
            await self._accounts.call("hand-over-of", self._gossiper.name)
        except ApiError as error:
            warn(f"Keep this machine's disk, since {error}")
        self._has_stopped = not has_lost_usage
        await self._state()
        deadline_s = time.monotonic() + TELLING_S
        while self._gossiper.answering and not self._is_roster_elsewhere and time.monotonic() < deadline_s:
            await self._gossiper.spread()
            await asyncio.sleep(LEVEL_LOOK_S)

    async def state_last_versions(self) -> None:
        """After any stop, for its own disk. So it will notice if an earlier `accounts/` is put back."""
        if not self._has_stopped:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._state(), LAST_LOOK_S)

    @property
    def _is_roster_elsewhere(self) -> bool:
        return self._gossiper.roster.digest() in {
            each.roster_digest for each in self._gossiper.answering.values()
        }

    async def _state(self) -> None:
        """Or not, while this gateway is behind or its front cannot save its counts. The last then stands."""
        gossiper, name, has_stopped = self._gossiper, self._gossiper.name, self._has_stopped
        if not (gossiper.is_level and self._fronts.is_own_keeping_up):
            return
        with suppress(ApiError, OSError):
            ours = msgspec.json.decode(await self._accounts.call("usage_logs", UsageLogs({})), type=UsageLogs)
            versions = newest([ours.versions, ours.unwritten])
            if has_stopped == self._has_stopped:
                gossiper.merge(
                    gaps.statement_by(name, gossiper.roster, time.time(), versions, has_stopped=has_stopped)
                )
