"""A second copy of every book, beside the SQLite file: compressed pages, each with its length and checksum.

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
from relay.accounts.pages import Books, Page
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
        self._books, self._sound_bytes = Books({}), 0

    def pages(self) -> Iterator[Page]:
        """Up to any damage. Read them all before any other use."""
        self._books, self._sound_bytes = Books({}), 0
        with suppress(msgspec.DecodeError):
            for packed, end_bytes in packed_pages(self._path):
                page = msgspec.msgpack.decode(packed, type=Page)
                self._books.note(page)
                self._sound_bytes = end_bytes
                yield page

    def is_ahead_of(self, database: Database) -> bool:
        return not covers(database.versions(), self._books.versions)

    def follow(self, database: Database) -> None:
        size_bytes = self._path.stat().st_size if self._path.exists() else None
        most_bytes = (self._folder / FILE).stat().st_size + SLACK_BYTES
        if size_bytes != self._sound_bytes or self._sound_bytes > most_bytes:
            self.rewrite(database)
        elif not covers(self._books.versions, database.versions()):
            with self._path.open("ab") as file:
                books = self._append(file, database, self._books)
                file.flush()
                os.fsync(file.fileno())
                self._books, self._sound_bytes = books, file.tell()

    def rewrite(self, database: Database, without: Collection[str] = ()) -> None:
        database.check()  # Or the one sound copy might be replaced.
        for left in self._folder.glob("*.partial"):
            left.unlink()
        with replacing(self._path) as file:
            books, size_bytes = self._append(file, database, Books({}), without), file.tell()
        self._books, self._sound_bytes = books, size_bytes

    def _append(
        self, file: IO[bytes], database: Database, books: Books, without: Collection[str] = ()
    ) -> Books:
        """Returns what the file then has."""
        wanted = {book: version for book, version in database.versions().items() if book not in without}
        books = deepcopy(books)
        while not covers(books.versions, wanted):
            pages = database.pages_after({book: books.versions.get(book, 0) for book in wanted})
            sync(self._folder)
            for page in pages:
                packed = zlib.compress(msgspec.msgpack.encode(page), level=1)
                file.write(len(packed).to_bytes(LENGTH_BYTES) + packed)
                books.note(page)
        return books
