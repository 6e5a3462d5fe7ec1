"""An agent's part in the accounts: it copies books between gateways, answers operators, and arbitrates.

What must always hold: a total is whole, or names what it lacks. Only a periodic copy may fail in silence.
"""

import asyncio
import random
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import date
from functools import partial
from pathlib import Path
from types import MappingProxyType
from typing import Annotated, TypeVar

from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.agent.accounts_folder import AccountsFolder
from relay.agent.gossip import Gossiper
from relay.control.joining.client import NoAnswerError, NotFoundError, RefusedError, Registrars
from relay.gateway.accounts.database import Database, damage_notice, sync, those_set_aside
from relay.gateway.accounts.limiter import TICK_S, Limiter
from relay.gateway.accounts.pages import COPY_EVERY_S, PARTNERS, Books, Page
from relay.gateway.accounts.records import UNFINISHED, Part, RequestRecord, combined
from relay.gateway.accounts.totals import Gap, Scope, Usage, UsageReport, is_imported, total
from relay.gateway.errors import ApiError
from relay.migrations.accounts.totals import ImportedUsage

# A copy of a book has a row for each open stream. Each core copies its own, and the rest are passed on as
# often as this allows.
PASSED_ON_ROWS_PER_S = 500
UNWRITTEN_S = 5 * COPY_EVERY_S  # A core that cannot write says so more often than this.
MAX_PAGES = 10_000  # In one exchange.
ENDING_S = 0.3  # A request's record is written within this time of its reply.
HAND_OVER_TRIES = 3  # A busy gateway may miss one call.
PAUSING_S = 60.0  # For a gateway's front and core to stop.

SILENT = "it does not answer, so what it had not yet copied is missing until it is back"
UNWRITTEN = "it holds usage in memory that no disk has taken; make room on its disk"

Result = TypeVar("Result")


class UsageQuery(Struct, frozen=True, forbid_unknown_fields=True):
    tenant: str | None = None
    since: date = date.min
    until: date = date.max
    by_day: bool = False


class RecordsQuery(Struct, frozen=True, forbid_unknown_fields=True):
    id: str | None = None
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100


class Accountant:
    def __init__(self, folder: Path, gossiper: Gossiper, registrars: Registrars) -> None:
        self._gossiper, self._registrars = gossiper, registrars
        self.folder = AccountsFolder(folder, gossiper.name)
        self.limiter = Limiter(lambda name: gossiper.keys.tenant(name))
        self.pause: Callable[[], bool] = lambda: True  # Stops this gateway for a while. Says whether it has.
        self._imported = ImportedUsage()
        self._unwritten, self._unwritten_s = dict[str, int](), 0.0  # As our core last said, and until when.

    @property
    def arbiter(self) -> str:
        """The address of the first gateway, by name, of those that answer. Empty if that is this one.

        Members of etcd are preferred, since every gateway soon notices the loss of one of those.
        """
        answering, own = self._gossiper.answering.items(), self._gossiper
        others = ((not each.etcd.has_quorum, each.standing.name, address) for address, each in answering)
        return min([(not own.etcd.has_quorum, own.name, ""), *others])[2]

    async def run(self) -> None:
        """For ever. A gateway that is slow, or far behind, holds up no other's copy."""
        calls: dict[str, asyncio.Task[None]] = {}
        passed_on_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            group.create_task(self.folder.run())
            group.create_task(self._keep_ticking())
            while True:
                await asyncio.sleep(COPY_EVERY_S)
                answering = self._gossiper.answering
                in_order = self._gossiper.roster.addresses_for(self._gossiper.name)
                partners = [each for each in in_order if each in answering][:PARTNERS]
                for address in await self._to_tell(partners, time.monotonic() - passed_on_s):
                    passed_on_s = time.monotonic()
                    if address not in calls or calls[address].done():
                        calls[address] = group.create_task(self._pass_on(address))

    async def _keep_ticking(self) -> None:
        while True:
            self.limiter.tick(time.monotonic())
            await asyncio.sleep(TICK_S)

    async def _to_tell(self, partners: list[str], since_s: float) -> list[str]:
        pause_s = 0.0
        with suppress(ApiError):
            pause_s = await self.folder.use(Database.open_rows) / PASSED_ON_ROWS_PER_S if partners else 0
        if pause_s <= COPY_EVERY_S:
            return partners
        return [random.choice(partners)] if since_s >= pause_s else []

    async def _pass_on(self, address: str) -> None:
        for copy in (self._fetch, self._give):  # Either disk may be full.
            with suppress(ApiError, NoAnswerError, RefusedError):
                await copy(address)

    async def hear(self, theirs: Books) -> Books:
        if theirs.unwritten:
            self._unwritten, self._unwritten_s = theirs.unwritten, time.monotonic() + UNWRITTEN_S

        def answer(database: Database) -> Books:
            ours = self._merge(database, theirs.pages)
            pages = database.pages_for(theirs) if theirs.wants_pages else []
            return replace(ours, pages=pages, unwritten=self._own_unwritten)

        return await self.folder.use(answer)

    @property
    def _own_unwritten(self) -> dict[str, int]:
        return self._unwritten if time.monotonic() < self._unwritten_s else {}

    async def usage(self, query: UsageQuery) -> UsageReport:
        """With all that the gateways which answer have saved by now."""
        scope = Scope(query.since.isoformat(), query.until.isoformat(), query.tenant, query.by_day)
        gaps, found = await self._gather(), await self.folder.use(partial(self._add_up, scope=scope))
        damaged = await asyncio.to_thread(those_set_aside, self.folder.path)
        gaps += [Gap(self._gossiper.name, damage_notice(each)) for each in damaged]
        names = tuple(sorted({each.gateway for each in gaps}))
        return UsageReport([replace(each, may_lack=names) for each in found], gaps)

    def _add_up(self, database: Database, scope: Scope) -> list[Usage]:
        books = [book for book in database.versions() if not is_imported(book)]
        return total([database.subtotal(books, scope), self._imported.subtotal(database, scope)], scope)

    async def hand_over(self, machine: str) -> None:
        """Returns once a second gateway has saved all the usage that this machine has had."""
        for _ in range(HAND_OVER_TRIES):
            await asyncio.sleep(ENDING_S)
            if (why := await self._try_hand_over(machine)) is None:
                return
        problem = f"the latest usage of {machine} is on no other gateway, and would be lost with it"
        raise ApiError(503, "not_confirmed", f"{problem}: {why}")

    async def _try_hand_over(self, machine: str) -> str | None:
        """Why it failed."""
        if machine != self._gossiper.name or not self._gossiper.others:
            return next((each.reason for each in await self._gather() if each.gateway == machine), None)
        calls = (self._give(each, self._own_unwritten) for each in self._gossiper.answering)
        results = await asyncio.gather(*calls, return_exceptions=True)
        return None if None in results else "; ".join(map(str, results)) or "no other gateway answers"

    async def leave(self, warn: Callable[[str], None]) -> None:
        """After SIGTERM. It is no failure if only this disk has some usage, as when all gateways stop."""
        try:
            await self.hand_over(self._gossiper.name)
        except ApiError as error:
            warn(f"Keep this machine's disk, since {error}")

    async def take_over(self, machine: str) -> None:
        """From a gateway that runs, before it is removed. Nothing that it says afterwards is believed."""
        await self.hand_over(machine)  # Stopping it would lose what is only in its memory.
        address = self._gossiper.roster.gateways[machine].address
        try:
            async with asyncio.timeout(PAUSING_S):
                while not await self._has_paused(address):  # noqa: ASYNC110
                    await asyncio.sleep(ENDING_S)
        except (NotFoundError, RefusedError, TimeoutError):  # Protocol 10 cannot be asked.
            problem = f"{machine} did not stop when asked, so its latest usage would be lost"
            raise ApiError(503, "not_confirmed", f"{problem}; send it SIGTERM first") from None
        await self.hand_over(machine)

    async def _has_paused(self, address: str) -> bool:
        try:
            return await self._ask(address, "pause", bool, {})
        except NotFoundError:
            raise
        except NoAnswerError:
            return False

    async def _gather(self) -> list[Gap]:
        """Fetches every gateway's books. One that cannot write may have given its own to any other."""

        async def fetched(address: str) -> Books | None:
            with suppress(NoAnswerError, RefusedError):
                return await self._fetch(address)
            return None

        answering, unwritten = self._gossiper.answering, {self._gossiper.name: self._own_unwritten}
        for gossip, theirs in zip(
            answering.values(), await asyncio.gather(*map(fetched, answering)), strict=True
        ):
            unwritten |= {gossip.standing.name: theirs.unwritten} if theirs else {}
        ours = await self.folder.use(Database.versions)
        if not all(_covers(ours, each) for each in unwritten.values()):  # It may have been on its way.
            await asyncio.sleep(ENDING_S)
            await asyncio.gather(*map(fetched, answering))
            ours = await self.folder.use(Database.versions)
        silent = sorted(self._gossiper.roster.current_gateways.keys() - unwritten.keys())
        short = (name for name, versions in unwritten.items() if not _covers(ours, versions))
        return [*(Gap(name, SILENT) for name in silent), *(Gap(name, UNWRITTEN, True) for name in short)]

    async def own_parts(self, query: RecordsQuery) -> list[Part]:
        return await self.folder.use(lambda database: database.parts(query.id, query.limit))

    async def records(self, query: RecordsQuery) -> list[RequestRecord]:
        found = await self._records(query)
        if query.id is not None and (not found or found[0].outcome == UNFINISHED):
            await asyncio.sleep(ENDING_S)
            found = await self._records(query)
        return found

    async def _records(self, query: RecordsQuery) -> list[RequestRecord]:
        async def parts_at(address: str) -> list[Part]:
            with suppress(NoAnswerError, RefusedError):
                return await self._ask(address, "records", list[Part], query)
            return []

        replies = await asyncio.gather(self.own_parts(query), *map(parts_at, self._gossiper.answering))
        return combined(part for reply in replies for part in reply)[: query.limit]

    async def _fetch(self, address: str) -> Books:
        """Until we have all that it had as this began. Returns its first answer."""
        ours = await self.folder.use(Database.books)
        first = theirs = await self._ask(address, "books", Books, ours)
        for _ in range(MAX_PAGES):
            if theirs.pages:
                ours = await self.folder.use(partial(self._merge, pages=theirs.pages))
            if ours.covers(first):
                return first
            theirs = await self._ask(address, "books", Books, ours)
        raise NoAnswerError(f"{address} has books without end")

    async def _give(self, address: str, unwritten: Mapping[str, int] = MappingProxyType({})) -> None:
        """Until it has all that we had as this began, and what only our core could have given it."""
        wanted, pages = await self.folder.use(Database.books), list[Page]()
        for _ in range(MAX_PAGES):
            theirs = await self._ask(address, "books", Books, Books({}, pages, wants_pages=False))
            if theirs.covers(wanted) and _covers(theirs.versions, unwritten):
                return
            if not (pages := await self.folder.use(partial(Database.pages_for, theirs=theirs))):
                break
        raise NoAnswerError(UNWRITTEN)

    def _merge(self, database: Database, pages: list[Page]) -> Books:
        if pages:
            database.merge(pages)
            sync(self.folder.path)
        return database.books()

    async def _ask(self, address: str, path: str, reply: type[Result], request: object) -> Result:
        """Raises NoAnswerError or RefusedError."""
        return await asyncio.to_thread(self._registrars.ask, address, path, reply, request)


def _covers(later: Mapping[str, int], earlier: Mapping[str, int]) -> bool:
    return all(later.get(book, 0) >= version for book, version in earlier.items())
