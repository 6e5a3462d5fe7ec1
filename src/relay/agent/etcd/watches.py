"""Serves all the watches of one range of keys from a single watch on etcd.

Every worker of a pool watches the same plans. So etcd's watches grow only with the pools.
"""

import asyncio
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress

import msgspec
from msgspec import Struct

from relay.control.etcd.bodies import Changed, EtcdError, parse

KEPT_LINES = 256  # A reader that falls further behind is ended, and reads the keys afresh.
OPEN_FOR_S = 60.0  # To new readers. A dead watch looks like an idle one, so none may be shared for ever.

Watch = Callable[
    [bytes, str], AsyncGenerator[bytes, None]
]  # Takes a request and a pool, and yields whole lines.


class _From(Struct, frozen=True):
    key: bytes
    range_end: bytes = b""
    start_revision: int = 0


class _Request(Struct):
    create_request: _From


class _Feed:
    def __init__(self, source: AsyncGenerator[bytes, None], first_revision: int) -> None:
        self.readers, self._first_revision, self._began_s = 0, first_revision, time.monotonic()
        self._lines: deque[tuple[int, bytes]] = deque()  # Each with the revision of its last event.
        self._changed = asyncio.Event()
        self.task = asyncio.create_task(self._fill(source))
        self.task.add_done_callback(lambda _: self._changed.set())

    def can_serve(self, revision: int) -> bool:
        is_open = not self.task.done() and time.monotonic() - self._began_s < OPEN_FOR_S
        return is_open and 0 < self._first_revision <= revision

    async def _fill(self, source: AsyncGenerator[bytes, None]) -> None:
        with suppress(EtcdError):
            async with aclosing(source):
                async for lines in source:
                    for line in lines.splitlines(keepends=True):
                        if (changes := parse(line.decode(), Changed).result).canceled:
                            return
                        if changes.events:
                            self._keep(changes.events[-1].kv.mod_revision, line)

    def _keep(self, revision: int, line: bytes) -> None:
        self._lines.append((revision, line))
        if len(self._lines) > KEPT_LINES:
            self._first_revision = self._lines.popleft()[0] + 1
        self._changed.set()
        self._changed = asyncio.Event()

    async def read(self, revision: int) -> AsyncGenerator[bytes, None]:
        while revision >= self._first_revision:
            if lines := [line for last, line in self._lines if last >= revision]:
                revision = self._lines[-1][0] + 1
                yield b"".join(lines)
            elif self.task.done():
                return
            else:
                await self._changed.wait()


class SharedWatches:
    def __init__(self, source: Watch) -> None:
        self._source = source
        self._feeds: dict[tuple[str, bytes, bytes], _Feed] = {}  # The latest of each range.

    async def watch(self, body: bytes, pool: str) -> AsyncGenerator[bytes, None]:
        """Every event from the revision that is asked for, with none missed. It may end at any time."""
        asked = msgspec.json.decode(body, type=_Request).create_request
        feed = self._feeds.get(keys := (pool, asked.key, asked.range_end))
        if not (feed and feed.can_serve(asked.start_revision)):
            feed = self._feeds[keys] = _Feed(self._source(body, pool), asked.start_revision)
        feed.readers += 1
        try:
            async with aclosing(feed.read(asked.start_revision)) as reading:
                async for lines in reading:
                    yield lines
        finally:
            feed.readers -= 1
            if not feed.readers:
                feed.task.cancel()
                if self._feeds.get(keys) is feed:
                    del self._feeds[keys]
