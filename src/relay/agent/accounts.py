"""An agent's part in the accounts: it copies books between gateways, answers operators, and arbitrates."""

import asyncio
import random
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import UTC, date, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Annotated, TypeVar

from msgspec import Meta, Struct

from relay.agent.gossip import Gossiper
from relay.control.joining.client import NoAnswerError, RefusedError, Registrars
from relay.gateway.accounts.database import Database, Page, is_damage, set_aside, sync
from relay.gateway.accounts.limiter import Limiter
from relay.gateway.accounts.records import UNFINISHED, Part, RequestRecord, combined
from relay.gateway.accounts.totals import Usage
from relay.gateway.errors import ApiError

COPY_EVERY_S = 2.0
PARTNERS = 3  # The gateways that each one calls. They are at different sites, if there are any.
# A copy of a book has a row for each open stream. Once the cluster has more than a round allows, each round
# copies only the gateway's own book, and the others' are passed on as often as this allows.
PASSED_ON_ROWS_PER_S = 500
CLOSE_DAYS_EVERY_S = 3600.0
OPEN_DAYS = 3  # A broken stream that is resumed later than this counts again.
MAX_PAGES = 10_000  # In one exchange.
ENDING_S = 0.3  # A request's record is written within this time of its reply.

Result = TypeVar("Result")


class Books(Struct, frozen=True):
    """What one gateway tells another."""

    versions: dict[str, int]  # Of every book that the sender has.
    pages: list[Page] = []  # Some of what the receiver was last known to lack.
    wants_pages: bool = True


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
        self._folder, self._gossiper, self._registrars = folder, gossiper, registrars
        self.limiter = Limiter(lambda name: gossiper.keys.tenant(name))
        self._repairs = 0
        self._copied: set[str] = set()  # The books that other gateways have sent, and so are not our core's.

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
        closed_s = passed_on_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(COPY_EVERY_S)
                answering = self._gossiper.answering
                in_order = self._gossiper.roster.addresses_for(self._gossiper.name)
                partners = [each for each in in_order if each in answering][:PARTNERS]
                if in_full := await self._to_tell_all(partners, time.monotonic() - passed_on_s):
                    passed_on_s = time.monotonic()
                for address in partners:
                    if address not in calls or calls[address].done():
                        copy = self._try_exchange if address in in_full else self._give_own
                        calls[address] = group.create_task(copy(address))
                if time.monotonic() > closed_s + CLOSE_DAYS_EVERY_S:
                    closed_s = time.monotonic()
                    group.create_task(self._close_days())

    async def _to_tell_all(self, partners: list[str], since_s: float) -> list[str]:
        pause_s = 0.0
        with suppress(ApiError):
            pause_s = await self._with_database(Database.open_rows) / PASSED_ON_ROWS_PER_S if partners else 0
        if pause_s <= COPY_EVERY_S:
            return partners
        return [random.choice(partners)] if since_s >= pause_s else []

    async def _give_own(self, address: str) -> None:
        def lacked(theirs: Books, database: Database) -> list[Page]:
            others = {book: version for book, version in database.versions().items() if book in self._copied}
            return database.pages_for(theirs.versions | others)

        with suppress(ApiError):
            theirs = await self._ask(address, "books", Books, Books({}, wants_pages=False))
            if theirs and (pages := await self._with_database(partial(lacked, theirs))):
                await self._ask(address, "books", Books, Books({}, pages, wants_pages=False))

    async def hand_over(self) -> None:
        """After this gateway or another has drained, since it may never be back."""
        await asyncio.gather(*map(self._try_exchange, self._gossiper.answering))

    async def _close_days(self) -> None:
        until = (datetime.now(UTC) - timedelta(OPEN_DAYS + 1)).date().isoformat()
        with suppress(ApiError):
            await self._with_database(lambda database: database.close_days(until))

    async def hear(self, theirs: Books | None) -> Books:
        """Returns what to tell that gateway next. Raises ApiError, as do the next three."""

        def merge(database: Database) -> Books:
            if theirs and theirs.pages:
                self._copied.update(database.merge(theirs.pages))
                sync(self._folder)
            pages = database.pages_for(theirs.versions) if theirs and theirs.wants_pages else []
            return Books(database.versions(), pages)

        return await self._with_database(merge)

    async def usage(self, query: UsageQuery) -> list[Usage]:
        """With all that the gateways which answer have written by now."""
        await asyncio.gather(*map(self._exchange, self._gossiper.answering))
        days = query.since.isoformat(), query.until.isoformat()
        found = await self._with_database(lambda database: database.usage(*days, by_day=query.by_day))
        return found if query.tenant is None else [each for each in found if each.tenant == query.tenant]

    async def own_parts(self, query: RecordsQuery) -> list[Part]:
        return await self._with_database(lambda database: database.parts(query.id, query.limit))

    async def records(self, query: RecordsQuery) -> list[RequestRecord]:
        found = await self._records(query)
        if query.id is not None and (not found or found[0].outcome == UNFINISHED):
            await asyncio.sleep(ENDING_S)
            found = await self._records(query)
        return found

    async def _records(self, query: RecordsQuery) -> list[RequestRecord]:
        others = (self._ask(address, "records", list[Part], query) for address in self._gossiper.answering)
        replies: list[list[Part] | None] = await asyncio.gather(self.own_parts(query), *others)
        return combined(part for reply in replies for part in reply or ())[: query.limit]

    async def _try_exchange(self, address: str) -> None:
        with suppress(ApiError):
            await self._exchange(address)

    async def _exchange(self, address: str) -> None:
        """Until each has what the other had as it began."""
        first = ours = await self.hear(None)
        wanted = None
        for _ in range(MAX_PAGES):
            if not (theirs := await self._ask(address, "books", Books, ours)):
                return
            if theirs.versions == ours.versions:
                return
            ours, wanted = await self.hear(theirs), wanted or theirs
            if _covers(ours, wanted) and _covers(theirs, first):
                return

    async def _ask(self, address: str, path: str, reply: type[Result], request: object) -> Result | None:
        with suppress(NoAnswerError, RefusedError):
            return await asyncio.to_thread(self._registrars.ask, address, path, reply, request)
        return None

    async def _with_database(self, work: Callable[[Database], Result]) -> Result:
        def run() -> Result:
            with closing(Database(self._folder)) as database:
                return work(database)

        repairs = self._repairs
        try:
            return await asyncio.to_thread(run)
        except (sqlite3.Error, OSError) as error:
            problem = f"{self._gossiper.name} cannot use {self._folder} ({error})"
            advice = self._repair(repairs) if is_damage(error) else "make room there, or ask another gateway"
            raise ApiError(503, "disk_failed", f"{problem}; {advice}") from None

    def _repair(self, earlier_repairs: int) -> str:
        """The core reads few pages, so it may never meet the damage. Returns what an operator should do."""
        if not self._gossiper.answering:
            return "no other gateway answers, so start one, or stop this one and restore that from a backup"
        if earlier_repairs == self._repairs:  # Otherwise the damaged file has gone already.
            self._repairs += 1
            with suppress(OSError):
                set_aside(self._folder)
        return "it is being filled again from the other gateways, so try again"


def _covers(later: Books, earlier: Books) -> bool:
    return all(later.versions.get(book, 0) >= version for book, version in earlier.versions.items())
