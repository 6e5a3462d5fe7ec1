"""The connections to one member of etcd: warm ones for calls, and one for each watch."""

import asyncio
import math
import ssl
import time
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from functools import cached_property, partial
from http import HTTPStatus

import aiohttp
import msgspec

from relay.control.etcd.bodies import Changed, EtcdError, Event, Json, Reply, Snapshot, advance, parse, under
from relay.control.etcd.connections import CALL_TIMEOUT_S, Calls, LateError, open_session, post
from relay.transport import tcp

KNOCK_S = 1.0
MAX_WATCH_S = 120.0  # Bounds how long a watch can be dead while other connections to its endpoint live.
MOST_CALLS = 12  # Enough for every repeat of an urgent write.


class Endpoint:
    def __init__(self, url: str, ssl_context: ssl.SSLContext, proxy: str | None) -> None:
        self.is_there = False  # It has answered, or has taken a connection and then been too slow.
        self.given_up_s = self._answered_s = -math.inf
        self._failing_since_s = math.inf
        self._url = (url if "://" in url else f"https://{url}").rstrip("/")
        self._ssl_context, self._proxy = ssl_context, proxy
        self._calls = Calls(MOST_CALLS)
        self._watch_deadlines: set[asyncio.Timeout] = set()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return open_session(self._ssl_context, self._proxy)

    @property
    def is_failing(self) -> bool:
        """During an election every member refuses for a moment, which does not count."""
        return time.monotonic() - self._failing_since_s >= CALL_TIMEOUT_S

    def give_up(self) -> None:
        self.given_up_s, self._failing_since_s = time.monotonic(), math.inf

    async def call(self, path: str, request: Json, reply: type[Reply]) -> Reply:
        asked_s = time.monotonic()
        try:
            content = await self._calls.make(partial(self._post, self._session, path, request))
        except (aiohttp.ClientError, OSError) as error:
            self._failing_since_s = min(self._failing_since_s, asked_s)
            if not isinstance(error, LateError) and time.monotonic() - self._answered_s >= CALL_TIMEOUT_S:
                self.give_up()
            if isinstance(error, LateError) and not self.is_there:
                await self._knock()
            raise EtcdError(f"{self._url}: {str(error) or type(error).__name__}") from None
        return parse(content.decode(errors="replace"), reply)

    async def _post(self, session: aiohttp.ClientSession, path: str, request: Json) -> bytes:
        try:
            status, content = await post(session, f"{self._url}/v3/{path}", msgspec.json.encode(request))
        except (aiohttp.ClientError, OSError):
            self._end_watches()
            raise
        self.is_there, self._answered_s = True, time.monotonic()
        has_helped = status < HTTPStatus.BAD_REQUEST
        self._failing_since_s = math.inf if has_helped else min(self._failing_since_s, self._answered_s)
        return content

    async def _knock(self) -> None:
        with suppress(OSError, ValueError):
            async with asyncio.timeout(KNOCK_S):
                (await tcp.connect(self._url.split("/")[2], self._proxy)).socket.close()
                self.is_there = True

    def _end_watches(self) -> None:
        """A dead watch looks like an idle one, so watches are restarted when a connection fails."""
        for deadline in self._watch_deadlines:
            if not deadline.expired():
                deadline.reschedule(0)

    async def watch(self, prefix: bytes, snapshot: Snapshot, on_change: Callable[[Snapshot], None]) -> None:
        """Report each later state of `prefix`. Returns once the watch can no longer be trusted."""
        request = {"create_request": {**under(prefix), "start_revision": snapshot.revision + 1}}
        with suppress(EtcdError, aiohttp.ClientError, OSError):
            async with asyncio.timeout(MAX_WATCH_S) as deadline, aclosing(self._stream(request)) as stream:
                self._watch_deadlines.add(deadline)
                try:
                    async for events in stream:
                        snapshot = advance(snapshot, events)
                        on_change(snapshot)
                finally:
                    self._watch_deadlines.remove(deadline)

    async def _stream(self, request: Json) -> AsyncGenerator[list[Event], None]:
        async with self._session.post(f"{self._url}/v3/watch", data=msgspec.json.encode(request)) as response:
            async for lines in whole_lines(response):
                for line in lines.splitlines():
                    changes = parse(line.decode(errors="replace"), Changed).result
                    if changes.canceled:
                        return
                    if changes.events:
                        yield changes.events

    async def close(self) -> None:
        if session := vars(self).pop("_session", None):
            await session.close()


async def whole_lines(response: aiohttp.ClientResponse) -> AsyncGenerator[bytes, None]:
    """As many at a time as have come, however long they are."""
    unfinished = b""
    async for chunk in response.content.iter_any():
        lines, end, unfinished = (unfinished + chunk).rpartition(b"\n")
        if end:
            yield lines + end
