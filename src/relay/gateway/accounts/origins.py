"""What a gateway's accounts remember of how an answer began, for a `resume` that does not say."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from relay.gateway.accounts import schema
from relay.gateway.accounts.book import Book
from relay.gateway.accounts.database import FILE

PATIENCE_S = 3.0


class Origins:
    def __init__(self, folder: Path, book: Book) -> None:
        self._uri, self._book = f"{(folder / FILE).absolute().as_uri()}?mode=rw", book
        self._thread = ThreadPoolExecutor(1)

    async def began_under(self, digest: str, max_tokens: int) -> int | None:
        """As in `Detail`. None if no such choice is known to have begun here, as when the disk fails."""
        with suppress(TimeoutError, sqlite3.Error):
            async with asyncio.timeout(PATIENCE_S):
                await self._book.saved()
                return await asyncio.wrap_future(self._thread.submit(self._read, digest, max_tokens))
        return None

    def _read(self, digest: str, max_tokens: int) -> int | None:
        with closing(sqlite3.connect(self._uri, PATIENCE_S, uri=True)) as sql:
            rows = map(
                schema.entry_of, schema.read(sql, "counts", "digest = ? AND NOT resumed_tokens", digest)
            )
            details = [row.detail for _, row in rows if row.detail]
        sizes = {each.began_under for each in details if each.max_tokens == max_tokens}
        return 0 if 0 in sizes else max(sizes, default=None)  # Of identical requests, that with most room.
