"""A gateway's `accounts/`: with a spare copy, checked for damage, and restored.

What must always hold: nothing is read from a file that has not been checked since this process started, or
that is being restored.
"""

import asyncio
import sqlite3
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from relay.accounts import write_log
from relay.accounts.database import FILE, Database, set_aside
from relay.accounts.pages import COPY_EVERY_S
from relay.accounts.schema import DamageError, is_damage
from relay.accounts.spare import SPARE_FILE, Spare
from relay.gateway.errors import ApiError

CHECK_EVERY_S = 10.0  # Or less often, so that checks take only...
CHECKS_SHARE = 0.01  # ...this much of the time.

Result = TypeVar("Result")


class AccountsFolder:
    def __init__(self, path: Path, gateway: str) -> None:
        self.path, self._gateway, self._spare = path, gateway, Spare(path)
        self._is_sound, self._repairs, self._check_s = False, 0, 0.0
        self._tending: asyncio.Task[None] | None = None
        self._unfilled: Path | None = None  # What was set aside, until there has been room to restore it.
        self._to_drop: Mapping[str, int] = {}

    async def run(self) -> None:
        """For ever."""
        while True:
            with suppress(ApiError):  # The coordinator tells of a disk that fails.
                await self.tend()
            await asyncio.sleep(COPY_EVERY_S)

    async def close(self) -> None:
        """Once the coordinator has exited. The first call may only join one that began before that."""
        with suppress(ApiError):
            for _ in range(2):
                await self.tend()

    async def use(self, work: Callable[[Database], Result]) -> Result:
        """Runs it in a thread, and again after a repair. Raises ApiError."""
        with suppress(_RepairError):
            return await self._use(work)
        return await self._use(work)

    async def _use(self, work: Callable[[Database], Result]) -> Result:
        while not self._is_sound:
            await self.tend()
        repairs = self._repairs
        try:
            result = await asyncio.to_thread(self._with_database, work)
        except (sqlite3.Error, OSError) as error:
            if not is_damage(error) and repairs == self._repairs:
                raise self._failure(error) from None
        else:
            if repairs == self._repairs:
                return result
        self._is_sound = False
        raise _RepairError(503, "disk_failed", f"{self._gateway} is restoring {self.path}; try again")

    def make_room(self) -> None:
        """Before another gateway's pages are written. It blocks, and raises OSError or `sqlite3.Error`."""
        write_log.make_room(self.path / FILE)

    async def drop(self, versions: Mapping[str, int]) -> None:
        """The copies of these usage logs, unless they have gone further. Raises ApiError."""
        self._to_drop = versions
        try:
            while self._to_drop:
                await self.tend()
        finally:
            self._to_drop = {}

    async def tend(self) -> None:
        """Brings the spare up to date, after a check if one is due. Raises ApiError if that fails."""
        if self._tending is None or self._tending.done():
            self._tending = asyncio.create_task(asyncio.to_thread(self._tend))
        try:
            await asyncio.shield(self._tending)  # Its thread goes on, so no second may start.
        except (sqlite3.Error, OSError) as error:
            raise self._failure(error) from None

    def _tend(self) -> None:
        try:
            if self._unfilled:
                self._refill(self._unfilled)
            if not (was_sound := self._is_sound) or time.monotonic() > self._check_s:
                self._with_database(self._check)
            if was_sound:  # Otherwise readers are waiting.
                self._with_database(self._drop)
                self._with_database(self._follow)
        except sqlite3.Error as error:
            if not is_damage(error):
                raise
            self._restore()

    def _check(self, database: Database) -> None:
        began_s = time.monotonic()
        has_lost_rows = self._spare.is_ahead_of(database)  # Even if the spare has gone too.
        deque(self._spare.pages(), maxlen=0)
        if has_lost_rows or self._spare.is_ahead_of(database):
            raise DamageError("it has lost its latest rows")
        database.check()
        self._is_sound, now_s = True, time.monotonic()
        self._check_s = now_s + max(CHECK_EVERY_S, (now_s - began_s) / CHECKS_SHARE)

    def _follow(self, database: Database) -> None:
        with suppress(OSError):  # A full disk can still be read.
            self._spare.follow(database)
            self.make_room()

    def _drop(self, database: Database) -> None:
        versions, self._to_drop = self._to_drop, {}
        if versions:
            with suppress(OSError):
                self._spare.rewrite(database, without=versions)  # First, or it would be ahead of the file.
                for usage_log, version in versions.items():
                    database.drop(usage_log, version)

    def _restore(self) -> None:
        self._is_sound, self._repairs = False, self._repairs + 1
        self._unfilled = set_aside(self.path)
        self._refill(self._unfilled)

    def _refill(self, damaged: Path) -> None:
        self.path.mkdir(0o700, exist_ok=True)
        with suppress(FileNotFoundError, FileExistsError):
            (self.path / SPARE_FILE).hardlink_to(damaged / SPARE_FILE)
        with closing(Database(self.path)) as database:
            database.merge(self._spare.pages())
            database.salvage_records(damaged)
        self._is_sound, self._unfilled = True, None

    def _with_database(self, work: Callable[[Database], Result]) -> Result:
        with closing(Database(self.path)) as database:
            return work(database)

    def _failure(self, error: Exception) -> ApiError:
        problem = f"{self._gateway} cannot use {self.path} ({error})"
        return ApiError(503, "disk_failed", f"{problem}; make room there, or ask another gateway")


class _RepairError(ApiError):
    pass
