"""A core's own book. Changes gather in memory, one thread writes them, and another syncs them.

What must always hold: no disk stops a stream. While one is full or stalled, usage is kept in memory, nobody
waits for it, and there is a notice.
"""

import asyncio
import sqlite3
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import structlog
from prometheus_client import Gauge

from relay.gateway.accounts.database import (
    FILE,
    Changes,
    Database,
    is_damage,
    new_book,
    set_aside,
    sync,
    those_set_aside,
)
from relay.gateway.accounts.records import Part
from relay.gateway.accounts.totals import Counts, Row
from relay.gateway.protocol.core_table import FrontTiming

GATHER_S = 0.1  # For changes that nobody is waiting for.
SYNC_EVERY_S = 0.2
RETRY_S = 0.5
PATIENCE_S = 2.0  # A disk that takes longer has stalled.
MAX_UNWRITTEN_RECORDS = 10_000  # Later ones are lost. Usage never is.
assert FrontTiming().tell_s + GATHER_S + SYNC_EVERY_S < 1

log = structlog.get_logger()


class BookLostError(Exception):
    """The core must start again, with a new book. Its fronts will repeat what it has not confirmed."""


class Book:
    def __init__(self, folder: Path) -> None:
        self._folder, self._name, self._version = folder, new_book(), 0
        self._changes, self._written = Changes(), asyncio.Event()  # That is set once these have been tried.
        self._on_disk: set[str] = set()  # The open lines that are there, or on their way.
        self._has_news, self._is_awaited, self._is_unsynced = (asyncio.Event() for _ in range(3))
        self._problems: dict[str, str] = {}
        self._threads = {"written": ThreadPoolExecutor(1), "synced": ThreadPoolExecutor(1)}
        self._database: Database | None = None
        self._inode = 0
        self._damaged = those_set_aside(folder)
        self.gauge = Gauge("relay:usage_unsaved", "1 while usage cannot be saved on disk.", registry=None)
        self.gauge.set_function(lambda: bool(self._problems))

    @property
    def notices(self) -> list[str]:
        lost = "Usage that no other gateway had is missing from the totals. Move it away to end this notice."
        damaged = (f"Damaged accounts are in {each}. {lost}" for each in self._damaged if each.exists())
        return [*self._problems.values(), *damaged]

    def put(self, row: Row) -> None:
        self._changes.lines[row.line] = row
        self._has_news.set()

    def add_to_sums(self, rows: Iterable[Row]) -> None:
        """For lines that no other book has, and that nothing will resume."""
        changes = self._changes
        for row in rows:
            changes.sums[row.heading] = row.counts.plus(changes.sums.get(row.heading, Counts()))
            changes.lines.pop(row.line, None)
            if row.line in self._on_disk:
                self._on_disk.remove(row.line)
                changes.summed.append(row.line)
        self._has_news.set()

    def record(self, name: str, part: Part, *, is_refusal: bool) -> None:
        """It replaces any of the same name."""
        parts = self._changes.records.setdefault("refused" if is_refusal else "served", {})
        if len(parts) < MAX_UNWRITTEN_RECORDS:
            parts[name] = part
        self._has_news.set()

    async def written(self) -> None:
        """Returns once all changes so far would outlive this process, unless the disk is failing."""
        if "written" not in self._problems:
            self._has_news.set()
            self._is_awaited.set()
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    await self._written.wait()

    async def run(self) -> None:
        """For ever. Raises BookLostError."""
        self._has_news.set()  # So that a bad disk is noticed before the first request.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_synced())
            while await self._has_news.wait():
                with suppress(TimeoutError):
                    async with asyncio.timeout(GATHER_S):
                        await self._is_awaited.wait()
                await self._write_changes()

    async def _write_changes(self) -> None:
        changes, written = self._changes, self._written
        self._changes, self._written, self._version = Changes(), asyncio.Event(), self._version + 1
        self._has_news.clear()
        self._is_awaited.clear()
        for line, row in changes.lines.items():
            (self._on_disk.add if row.is_open else self._on_disk.discard)(line)
        while not await self._attempt("written", partial(self._write, changes)):
            written.set()
            await asyncio.sleep(RETRY_S)
        written.set()
        self._is_unsynced.set()

    async def _keep_synced(self) -> None:
        while await self._is_unsynced.wait():
            self._is_unsynced.clear()
            if not await self._attempt("synced", partial(sync, self._folder)):
                self._is_unsynced.set()
            await asyncio.sleep(SYNC_EVERY_S)

    async def _attempt(self, aim: str, work: Callable[[], None]) -> bool:
        doing = asyncio.get_running_loop().run_in_executor(self._threads[aim], work)
        try:
            if not (await asyncio.wait([doing], timeout=PATIENCE_S))[0]:
                self._complain(aim, "the disk has stalled")
            await doing
        except (sqlite3.Error, OSError) as error:
            self._complain(aim, str(error))
            return False
        self._problems.pop(aim, None)
        return True

    def _complain(self, aim: str, reason: str) -> None:
        if aim not in self._problems:
            self._problems[aim] = (
                f"Usage cannot be {aim} in {self._folder} ({reason}). It is kept in memory, and would be "
                "lost if this gateway stopped. Make room there, or repair the disk."
            )
            log.warning("usage", notice=self._problems[aim])

    def _write(self, changes: Changes) -> None:
        file = self._folder / FILE
        try:
            if self._database is None:
                self._database, self._inode = Database(self._folder), file.stat().st_ino
            if not (file.exists() and file.stat().st_ino == self._inode):
                raise BookLostError(f"{file} has been deleted or replaced")
            self._database.write(self._name, self._version, changes)
        except sqlite3.DatabaseError as error:
            if not is_damage(error):
                raise
            notice = f"{file} is damaged, and is now in {set_aside(self._folder)}."
            log.warning("usage", notice=f"{notice} Any other gateway has a copy of its usage.")
            raise BookLostError(notice) from None
