"""A coordinator's own usage log. Changes gather in memory, one thread writes them, and another syncs them.

What must always hold: no disk stops a stream, and usage is called saved only once a disk has synced it.
While this gateway's is full, stalled or damaged, there is a notice, and another gateway's will do.
"""

import asyncio
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial, reduce
from pathlib import Path

import structlog
from prometheus_client import Gauge

from relay.accounts.database import (
    FILE,
    Database,
    Records,
    damage_notice,
    sync,
    those_set_aside,
)
from relay.accounts.holders import new_usage_log
from relay.accounts.pages import CATCHING_UP_SHARE, Page
from relay.accounts.records import Part
from relay.accounts.tail import Tail
from relay.accounts.totals import LINE, Counts, Entry, Row
from relay.gateway.protocol.timing import FrontTiming

GATHER_S = 0.1  # For changes that nobody is waiting for.
# With so many requests open, those that end share a write too. One for each would cost a millisecond.
MANY_OPEN = 400
RETRY_S = 0.5
PATIENCE_S = 2.0  # A disk that takes longer has stalled.
LOOK_EVERY_S = 1.0  # At whether the file has been set aside.
TAIL_S = 30.0  # Rows stay in memory for this long, or twice, after they are written.
REFILL_S = 120.0  # For a new file to be given the part of this usage log that is no longer in memory.
MAX_UNWRITTEN_RECORDS = 10_000  # Later ones are lost. Usage never is.
assert FrontTiming().tell_s + GATHER_S < 1

log = structlog.get_logger()


class UsageLogLostError(Exception):
    """The coordinator must start again, with a new usage log. Its fronts will repeat what is unconfirmed."""


class UsageLog:
    def __init__(self, folder: Path, owner: str) -> None:
        self._folder, self.tail = folder, Tail(new_usage_log(owner))
        self._records: Records = {}
        self._written = self._saved = 0  # The versions that this file has, and that any disk has synced.
        self._has_news, self._is_awaited, self._is_unsynced = (asyncio.Event() for _ in range(3))
        self.progress = asyncio.Event()  # It is set, and replaced, at each attempt to save.
        self.copies: set[object] = set()  # Whatever is copying it to another disk, and has not failed.
        self.is_copy_awaited = asyncio.Event()
        self._problems: dict[str, str] = {}
        self._threads = {"written": ThreadPoolExecutor(1), "synced": ThreadPoolExecutor(1)}
        self._database: Database | None = None
        self._inode = 0
        self._damaged = those_set_aside(folder)
        self.gauge = Gauge("relay:usage_unsaved", "1 while usage cannot be saved on disk.", registry=None)
        self.gauge.set_function(lambda: bool(self._problems))

    @property
    def notices(self) -> list[str]:
        return [*self._problems.values(), *(damage_notice(each) for each in self._damaged)]

    @property
    def is_failing(self) -> bool:
        return bool(self._problems)

    @property
    def unsaved(self) -> Counts:
        """The whole of each line that no disk has as it is now."""
        lines = (row.counts for _, row in self.tail.changed(self._saved) if row.name.startswith(LINE))
        return reduce(Counts.plus, lines, Counts())

    def has_saved(self, version: int) -> bool:
        return version <= self._saved

    def put(self, row: Row) -> None:
        self.tail.put(row)
        self._has_news.set()

    def add_to_sum(self, row: Row) -> None:
        self.tail.add_to_sum(row)
        self._has_news.set()

    def record(self, name: str, part: Part, *, is_refusal: bool) -> None:
        """It replaces any of the same name."""
        parts = self._records.setdefault("refused" if is_refusal else "served", {})
        if len(parts) < MAX_UNWRITTEN_RECORDS:
            parts[name] = part
        self._has_news.set()

    async def saved(self, patience_s: float = PATIENCE_S) -> bool:
        """Whether all usage so far would outlive a power cut. It waits for no disk that is failing."""
        wanted = self.tail.version
        self._is_awaited.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while self._saved < wanted and (self.copies or not self.is_failing):
                    if self.is_failing:
                        self.is_copy_awaited.set()
                    await self.progress.wait()
        return self._saved >= wanted

    async def records_written(self) -> None:
        """Or not, if the disk is failing."""
        self._is_awaited.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while self._records and not self.is_failing:
                    await self.progress.wait()

    def on_saved(self, version: int) -> None:
        """After any attempt, with the version that its disk is known to have synced."""
        self._saved = max(self._saved, min(version, self.tail.version))
        self.progress.set()
        self.progress = asyncio.Event()

    async def pages(self, after: int) -> list[Page]:
        """The next for a copy with that version. Raises OSError or `sqlite3.Error`."""

        def read() -> tuple[list[Page], float]:
            began_s = time.thread_time()
            with closing(Database(self._folder)) as database:
                return database.pages_after({self.tail.usage_log: after}), time.thread_time() - began_s

        if after >= self.tail.floor:
            return [self.tail.page(after)]
        pages, spent_s = await asyncio.to_thread(read)
        await asyncio.sleep(0 if self.is_failing else spent_s / CATCHING_UP_SHARE)
        return pages

    async def run(self) -> None:
        """For ever. Raises UsageLogLostError."""
        self._has_news.set()  # So that a bad disk is noticed before the first request.
        async with asyncio.TaskGroup() as tasks:
            for chore in (self._keep_synced(), self._keep_short(), self._watch_for_damage()):
                tasks.create_task(chore)
            while await self._has_news.wait():
                await self._gather()
                await self._write_changes()

    async def _gather(self) -> None:
        if self.tail.open_rows >= MANY_OPEN:
            return await asyncio.sleep(GATHER_S)
        with suppress(TimeoutError):
            async with asyncio.timeout(GATHER_S):
                await self._is_awaited.wait()

    async def _write_changes(self) -> None:
        records, self._records, tail = self._records, {}, self.tail
        self._has_news.clear()
        self._is_awaited.clear()
        whole_s = time.monotonic()  # When the file was last not known to lack what we no longer have.
        while True:
            after, version = max(self._written, tail.floor), tail.version
            write = partial(self._write, after, version, tail.changed(after), records)
            is_written = await self._attempt("written", write)
            self.on_saved(0)
            if is_written:
                return self._is_unsynced.set()
            if self._written >= tail.floor or self.copies:
                whole_s = time.monotonic()
            elif time.monotonic() > whole_s + REFILL_S:
                raise UsageLogLostError(f"{self._folder / FILE} has been deleted or replaced")
            await asyncio.sleep(RETRY_S)

    async def _keep_synced(self) -> None:
        while await self._is_unsynced.wait():
            self._is_unsynced.clear()
            written = self._written  # All that is written during one sync shares the next.
            is_synced = await self._attempt("synced", partial(sync, self._folder))
            self.on_saved(written if is_synced else 0)
            if not is_synced:
                self._is_unsynced.set()
                await asyncio.sleep(RETRY_S)

    async def _keep_short(self) -> None:
        while True:
            written = self._written
            await asyncio.sleep(TAIL_S)
            self.tail.forget(min(written, self._written))

    async def _watch_for_damage(self) -> None:
        """The agent sets a damaged file aside. The next must be given our last rows, even if we are idle."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            with suppress(OSError):
                if (damaged := await asyncio.to_thread(those_set_aside, self._folder)) != self._damaged:
                    self._damaged = damaged
                    self._has_news.set()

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
                f"Usage cannot be {aim} in {self._folder} ({reason}). What no other gateway can save is kept "
                "in memory, and would be lost if this one stopped. Make room there, or repair the disk."
            )
            log.warning("usage", notice=self._problems[aim])

    def _write(self, after: int, version: int, changed: list[Entry], records: Records) -> None:
        file = self._folder / FILE
        if self._database and not (file.exists() and file.stat().st_ino == self._inode):
            self._database.close()
            self._database = None
        if self._database is None:
            self._database, self._inode = Database(self._folder), file.stat().st_ino
        self._written = self._database.write(self.tail.usage_log, after, version, changed, records)
        if self._written < version:
            raise OSError("its file is new, and is still being filled")
