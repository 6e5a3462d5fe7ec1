"""The connections to one member of etcd: warm ones for calls, and one for each watch."""

import asyncio
import math
import ssl
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress

import httpx
import msgspec

from relay.control.etcd.bodies import Changed, EtcdError, Event, Json, Reply, Snapshot, advance, parse, under
from relay.transport.http_client import AsyncClient

CALL_TIMEOUT_S = 3.0
MAX_WATCH_S = 120.0  # Bounds how long a watch can be dead while other connections to its endpoint live.
WARM_CONNECTIONS = 2  # So that a write need not shake hands because a lease is being renewed.


class Endpoint:
    """One member of etcd. A client here is one connection, so a failure can discard just that one."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext, proxy: str | None) -> None:
        self.is_there = False  # It has answered, or has taken a connection and then been too slow.
        self.given_up_s = self._answered_s = -math.inf
        self._url = url if "://" in url else f"https://{url}"
        self._ssl_context = ssl_context
        self._proxy = proxy and f"http://{proxy}"
        self._idle = deque(self._client() for _ in range(WARM_CONNECTIONS))
        self._watch_deadlines: set[asyncio.Timeout] = set()

    def _client(self) -> httpx.AsyncClient:
        return AsyncClient(
            base_url=f"{self._url.rstrip('/')}/v3/",
            verify=self._ssl_context,
            proxy=self._proxy,
            trust_env=False,
            headers={"Grpc-Metadata-hasleader": "true"},  # Without a leader, refuse rather than wait.
            limits=httpx.Limits(keepalive_expiry=None),
            timeout=CALL_TIMEOUT_S,
        )

    async def call(self, path: str, request: Json, reply: type[Reply]) -> Reply:
        client = self._idle.popleft() if self._idle else self._client()  # In turn, to keep each warm.
        connected = False

        async def trace(event: str, _: object) -> None:
            nonlocal connected
            connected |= event.endswith("start_tls.started")

        try:
            request_bytes = msgspec.json.encode(request)
            response = await client.post(path, content=request_bytes, extensions={"trace": trace})
            self.is_there = True
        except (httpx.HTTPError, OSError) as error:
            self.is_there |= connected and isinstance(error, httpx.TimeoutException)
            await client.aclose()
            client = self._client()
            self._end_watches()
            self._note(has_answered=False)
            raise EtcdError(f"{self._url}: {str(error) or type(error).__name__}") from None
        finally:
            self._idle.append(client)
            if len(self._idle) > WARM_CONNECTIONS:
                await self._idle.pop().aclose()
        self._note(has_answered=response.is_success)
        return parse(response.text, reply)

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
        with suppress(EtcdError, httpx.HTTPError, OSError):
            async with asyncio.timeout(MAX_WATCH_S) as deadline, aclosing(self._stream(request)) as stream:
                self._watch_deadlines.add(deadline)
                try:
                    async for events in stream:
                        snapshot = advance(snapshot, events)
                        on_change(snapshot)
                finally:
                    self._watch_deadlines.remove(deadline)

    async def _stream(self, request: Json) -> AsyncGenerator[list[Event], None]:
        content, timeout = msgspec.json.encode(request), httpx.Timeout(CALL_TIMEOUT_S, read=None)
        async with (
            self._client() as client,
            client.stream("POST", "watch", content=content, timeout=timeout) as response,
        ):
            async for line in response.aiter_lines():
                changes = parse(line, Changed).result
                if changes.canceled:
                    return
                if changes.events:
                    yield changes.events

    async def close(self) -> None:
        while self._idle:
            await self._idle.pop().aclose()
