"""Keeps each usage log that this gateway has on its holders, and drops those that it need not hold.

A coordinator's replicator copies its usage log as it is written. This mends what that leaves: the usage logs
of coordinators that have ended, a holder that is new or has lost its disk, and one that is lost, for which
another stands in.

What must always hold: a copy is dropped only once all three of the usage log's holders have said that they
have it. So a holder never drops one, and a stand-in keeps its copy until the lost gateway is back or removed.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial

from relay.accounts.database import Database, sync
from relay.accounts.holders import COPIES, by_owner, covers, holders_of
from relay.accounts.pages import CATCHING_UP_SHARE, COPY_EVERY_S, Page, UsageLogs
from relay.agent.usage.accounts_folder import AccountsFolder
from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.cluster.joining.client import NoAnswerError
from relay.gateway.errors import ApiError

ROUND_S = 2 * COPY_EVERY_S  # By the next round, a replicator that works has delivered what we have now.
LOST_S = 10.0  # Another stands in for a gateway that has been silent, or has taken no page, for so long.
PAGES_A_ROUND = 5  # For each gateway, so that a large copy is spread out, and holds up no other.
PAGE_S = 15.0  # For a gateway to save one, or to say what it has. A busy one is slow, and is not lost.
MAX_PAGES = 10_000  # In a hand-over.
UNWRITTEN_S = 5 * COPY_EVERY_S  # A coordinator that cannot write says so more often than this.

Versions = Mapping[str, int]  # By usage log.


class UsageLogCopies:
    """Methods raise ApiError if this gateway's own folder fails."""

    def __init__(self, folder: AccountsFolder, others: OtherGateways) -> None:
        self._folder, self._others = folder, others
        self._last_round: Versions = {}
        self._synced: Versions = {}
        self._failed: set[str] = set()  # The gateways that could not be given their usage logs in that round.
        self._failing_since_s: dict[str, float] = {}
        self._stood_in_for: list[str] = []
        self._giving = defaultdict[str, asyncio.Lock](asyncio.Lock)  # Or the same page would go many times.
        # As our coordinator last said, and until when.
        self._unwritten, self._unwritten_s = dict[str, int](), 0.0

    @property
    def unwritten(self) -> dict[str, int]:
        """How far our own coordinator has got, if it cannot write its usage log."""
        return self._unwritten if time.monotonic() < self._unwritten_s else {}

    async def hear(self, theirs: UsageLogs) -> UsageLogs:
        """Saves any pages, and answers with what we then have."""
        if theirs.unwritten:
            self._unwritten, self._unwritten_s = theirs.unwritten, time.monotonic() + UNWRITTEN_S
        versions = await self._folder.use(partial(self._merge, pages=theirs.pages))
        return UsageLogs(versions, unwritten=self.unwritten)

    def _merge(self, database: Database, pages: list[Page]) -> dict[str, int]:
        if pages:
            self._folder.make_room()
            database.merge(pages)
        versions = database.versions()
        if pages or versions != self._synced:  # The caller counts on all that we name, whoever wrote it.
            sync(self._folder.path)
            self._synced = versions
        return versions

    async def usage_logs_at(self, name: str) -> UsageLogs:
        """Of any gateway. Raises NoAnswerError."""
        if name == self._others.own_name:
            return await self.hear(UsageLogs({}))
        return await self._others.ask_patiently(name, "usage_logs", UsageLogs, UsageLogs({}), PAGE_S)

    async def run(self) -> None:
        """For ever."""
        spent_s = 0.0
        while True:
            await asyncio.sleep(min(max(ROUND_S, spent_s / CATCHING_UP_SHARE), LOST_S))
            began_s = time.process_time()
            with suppress(ApiError):  # The coordinator tells of a disk that fails.
                await self.mend(time.monotonic())
            spent_s = time.process_time() - began_s

    async def mend(self, now_s: float) -> None:
        """One round. It gives only what we had at the last, so a live log is left to its replicator."""
        ours, roster = await self._folder.use(Database.versions), self._others.roster
        settled = {name: min(version, self._last_round.get(name, 0)) for name, version in ours.items()}
        self._last_round = ours
        self._stood_in_for = lost = self._lost(now_s)
        due: dict[str, dict[str, int]] = {}
        for owner, usage_logs in by_owner(settled).items():
            for name in {*holders_of(owner, roster), *holders_of(owner, roster, lost)}:
                due.setdefault(name, {}).update(usage_logs)
        held, self._failed = dict[str, Versions](), set()
        for name in sorted(due.keys() & self._others.answering.keys()):
            try:
                held[name] = await self._give(name, due[name], PAGES_A_ROUND)
            except NoAnswerError:
                self._failed.add(name)
        unchanged = {name: version for name, version in ours.items() if settled[name] == version}
        await self._folder.drop(self._surplus(unchanged, held))

    def _lost(self, now_s: float) -> list[str]:
        """One failure is not enough, however long the round took: copying would then add to an overload."""
        failing = {*self._others.silent, *self._failed}
        self._failing_since_s = {name: self._failing_since_s.get(name, now_s) for name in failing}
        return [name for name, since_s in self._failing_since_s.items() if now_s >= since_s + LOST_S]

    def _surplus(self, ours: Versions, held: Mapping[str, Versions]) -> dict[str, int]:
        """`held` has what other gateways have just said."""
        surplus = {}
        for owner, usage_logs in by_owner(ours).items():
            holders = holders_of(owner, self._others.roster)
            if owner != self._others.own_name and len(held.keys() & holders) == COPIES:
                for usage_log, version in usage_logs.items():
                    if all(held[name].get(usage_log, 0) >= version for name in holders):
                        surplus[usage_log] = version
        return surplus

    async def hand_over(self, name: str) -> str | None:
        """Has a gateway give all its usage logs to others, or says why it cannot. Raises NoAnswerError."""
        if name == self._others.own_name:
            return await self._copy_somewhere(await self._folder.use(Database.versions))
        return await self._others.ask_patiently(name, "hand-over", str, {}) or None

    async def copy_to_holders(self, wanted: Versions) -> None:
        """To those that answer. No other stands in for one that fails."""
        due = self._next_to_give(wanted, {}, self._stood_in_for)
        await call_each(
            due.keys() & self._others.answering.keys(), lambda name: self._give_all(name, due[name])
        )

    async def _copy_somewhere(self, wanted: Versions) -> str | None:
        """Gives these usage logs to their holders, or to stand-ins. Says why, if one is then only here."""
        held, failures = dict[str, Versions](), dict[str, str]()
        while due := self._next_to_give(wanted, held, [*self._others.silent, *failures]):
            given, failed = await call_each(due, lambda name: self._give_all(name, due[name]))
            held, failures = held | given, failures | failed
        for usage_log, version in wanted.items():
            if not any(theirs.get(usage_log, 0) >= version for theirs in held.values()):
                return "; ".join(failures.values()) or "no other gateway answers"
        return None

    def _next_to_give(
        self, wanted: Versions, held: Mapping[str, Versions], absent: Collection[str]
    ) -> dict[str, dict[str, int]]:
        due: dict[str, dict[str, int]] = {}
        for owner, usage_logs in by_owner(wanted).items():
            for name in holders_of(owner, self._others.roster, absent):
                if name != self._others.own_name and not covers(held.get(name, {}), usage_logs):
                    due.setdefault(name, {}).update(usage_logs)
        return due

    async def _give_all(self, name: str, wanted: Versions) -> Versions:
        theirs = await self._give(name, wanted, MAX_PAGES)
        if not covers(theirs, wanted):
            raise NoAnswerError(f"{name} has not taken all that it lacks")
        return theirs

    async def _give(self, name: str, wanted: Versions, most_pages: int) -> Versions:
        """Returns what that gateway then has. Raises NoAnswerError."""
        async with self._giving[name]:
            theirs = (await self.usage_logs_at(name)).versions
            for _ in range(most_pages):
                lacking = {each: theirs.get(each, 0) for each in wanted if theirs.get(each, 0) < wanted[each]}
                pages = (
                    await self._folder.use(partial(Database.pages_after, versions=lacking)) if lacking else []
                )
                if not pages:
                    break
                ours = UsageLogs({}, pages)
                reply = await self._others.ask_patiently(name, "usage_logs", UsageLogs, ours, PAGE_S)
                theirs = reply.versions
        return theirs
