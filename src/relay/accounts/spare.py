"""A second copy of every usage log, beside the SQLite file: compressed pages, with lengths and checksums.

It is only appended to, or replaced whole. So unlike SQLite's files, it can be backed up at any time. Every
method blocks, and raises OSError or `sqlite3.Error`.

What must always hold: it has nothing that the SQLite file had not synced. If it is ahead, that has lost rows.
"""

import os
import zlib
from collections.abc import Collection, Iterator
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import IO

import msgspec

from relay.accounts.database import FILE, Database, sync
from relay.accounts.holders import covers
from relay.accounts.pages import Page, UsageLogs
from relay.system.durable import replacing

SPARE_FILE = "usage.spare"
LENGTH_BYTES = 4
SLACK_BYTES = 4 * 2**20  # It is written afresh once it is this much larger than the SQLite file.


def packed_pages(path: Path) -> Iterator[tuple[bytes, int]]:
    """Up to any damage, each with the place in the file where it ends."""
    with suppress(FileNotFoundError, zlib.error), path.open("rb") as file:
        size_bytes = os.fstat(file.fileno()).st_size
        while 0 < (length := int.from_bytes(file.read(LENGTH_BYTES))) < size_bytes:
            yield zlib.decompress(file.read(length)), file.tell()


class Spare:
    def __init__(self, folder: Path) -> None:
        self._folder, self._path = folder, folder / SPARE_FILE
        self._usage_logs, self._sound_bytes = UsageLogs({}), 0

    def pages(self) -> Iterator[Page]:
        """Up to any damage. Read them all before any other use."""
        self._usage_logs, self._sound_bytes = UsageLogs({}), 0
        with suppress(msgspec.DecodeError):
            for packed, end_bytes in packed_pages(self._path):
                page = msgspec.msgpack.decode(packed, type=Page)
                self._usage_logs.note(page)
                self._sound_bytes = end_bytes
                yield page

    def is_ahead_of(self, database: Database) -> bool:
        return not covers(database.versions(), self._usage_logs.versions)

    def follow(self, database: Database) -> None:
        size_bytes = self._path.stat().st_size if self._path.exists() else None
        most_bytes = (self._folder / FILE).stat().st_size + SLACK_BYTES
        if size_bytes != self._sound_bytes or self._sound_bytes > most_bytes:
            self.rewrite(database)
        elif not covers(self._usage_logs.versions, database.versions()):
            with self._path.open("ab") as file:
                usage_logs = self._append(file, database, self._usage_logs)
                file.flush()
                os.fsync(file.fileno())
                self._usage_logs, self._sound_bytes = usage_logs, file.tell()

    def rewrite(self, database: Database, without: Collection[str] = ()) -> None:
        database.check()  # Or the one sound copy might be replaced.
        for left in self._folder.glob("*.partial"):
            left.unlink()
        with replacing(self._path) as file:
            usage_logs, size_bytes = self._append(file, database, UsageLogs({}), without), file.tell()
        self._usage_logs, self._sound_bytes = usage_logs, size_bytes

    def _append(
        self, file: IO[bytes], database: Database, usage_logs: UsageLogs, without: Collection[str] = ()
    ) -> UsageLogs:
        """Returns what the file then has."""
        wanted = {name: version for name, version in database.versions().items() if name not in without}
        usage_logs = deepcopy(usage_logs)
        while not covers(usage_logs.versions, wanted):
            pages = database.pages_after({name: usage_logs.versions.get(name, 0) for name in wanted})
            sync(self._folder)
            for page in pages:
                packed = zlib.compress(msgspec.msgpack.encode(page), level=1)
                file.write(len(packed).to_bytes(LENGTH_BYTES) + packed)
                usage_logs.note(page)
        return usage_logs
