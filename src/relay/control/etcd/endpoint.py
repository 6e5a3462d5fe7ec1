"""The connections to one member of etcd: warm ones for calls, and one for each watch."""

import asyncio
import math
import ssl
import time
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from functools import cached_property

import aiohttp
import msgspec

from relay.control.etcd.bodies import Changed, EtcdError, Event, Json, Reply, Snapshot, advance, parse, under
from relay.transport import tcp

CALL_TIMEOUT_S = 3.0
KNOCK_S = 1.0
MAX_WATCH_S = 120.0  # Bounds how long a watch can be dead while other connections to its endpoint live.
# Connections take calls in turn. So renewals keep two warm, and a write need not shake hands during one.
IDLE_CONNECTION_S = 9.0


class Endpoint:
    def __init__(self, url: str, ssl_context: ssl.SSLContext, proxy: str | None) -> None:
        self.is_there = False  # It has answered, or has taken a connection and then been too slow.
        self.given_up_s = self._answered_s = -math.inf
        self._url = (url if "://" in url else f"https://{url}").rstrip("/")
        self._ssl_context, self._proxy = ssl_context, proxy
        self._watch_deadlines: set[asyncio.Timeout] = set()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            f"{self._url}/v3/",
            connector=aiohttp.TCPConnector(ssl=self._ssl_context, keepalive_timeout=IDLE_CONNECTION_S),
            proxy=self._proxy and f"http://{self._proxy}",
            headers={"Grpc-Metadata-hasleader": "true"},  # Without a leader, refuse rather than wait.
            timeout=aiohttp.ClientTimeout(connect=CALL_TIMEOUT_S, sock_read=CALL_TIMEOUT_S),
        )

    async def call(self, path: str, request: Json, reply: type[Reply]) -> Reply:
        try:
            async with self._session.post(path, data=msgspec.json.encode(request)) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            self._end_watches()
            self._note(has_answered=False)
            if isinstance(error, TimeoutError) and not self.is_there:
                await self._knock()
            raise EtcdError(f"{self._url}: {str(error) or type(error).__name__}") from None
        self.is_there = True
        self._note(has_answered=response.ok)
        return parse(content.decode(errors="replace"), reply)

    async def _knock(self) -> None:
        with suppress(OSError, ValueError):
            async with asyncio.timeout(KNOCK_S):
                (await tcp.connect(self._url.split("/")[2], self._proxy)).socket.close()
                self.is_there = True

    def _note(self, *, has_answered: bool) -> None:
        """During an election every member refuses for a moment, which is no reason to leave this one."""
        if has_answered:
            self._answered_s = time.monotonic()
        elif time.monotonic() - self._answered_s >= CALL_TIMEOUT_S:
            self.given_up_s = time.monotonic()

    def _end_watches(self) -> None:
        """A dead watch looks like an idle one, so watches are restarted when a call fails."""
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
        content, timeout = msgspec.json.encode(request), aiohttp.ClientTimeout(connect=CALL_TIMEOUT_S)
        async with self._session.post("watch", data=content, timeout=timeout) as response:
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
