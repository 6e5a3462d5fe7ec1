"""Refuses new requests, before they are parsed, while a front or its coordinators cannot keep up.

Nothing is refused until a loop has been late. The *room* is then the requests that were open. It shrinks
while the loop stays late, and grows ever faster once it is not. So requests come in as others end, and not in
bursts. journal/front-costs.md has the figures.

What must always hold: a request that has been let in is never touched, and no flood keeps out a quiet caller.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable, Container, Hashable
from contextlib import suppress

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from relay.front.http.key_headers import keys_in
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares
from relay.placement.terms import Reason

LEAST_ROOM = 512  # However slow its machine, a process takes this many.
SHRINK_PER_S = 0.05
GROWTH_PER_S2 = 0.05  # By a twentieth in the first second, and to double within five.
FEW_REQUESTS = 4  # A caller's first so many are *favoured*, as resumes are. Those have a room to themselves.
RETRY_AFTER_S = 3, 8  # Spread out, or those who were refused together would come back together.
PEEK_BYTES, PEEK_S = 64 * 2**10, 1.0


class Room:
    """No I/O."""

    def __init__(self) -> None:
        self._callers, self._open, self._favoured = TenantShares(), 0, 0
        self._least, self._late_s, self._seen_s = math.inf, 0.0, 0.0

    def see(self, now_s: float, *, is_late: bool) -> None:
        """Call several times a second."""
        if is_late:
            kept = (1 - SHRINK_PER_S) ** min(now_s - self._seen_s, 1)
            self._least, self._late_s = (
                max(kept * min(self._size(self._seen_s), self._open), LEAST_ROOM),
                now_s,
            )
        self._seen_s = now_s

    def _size(self, now_s: float) -> float:
        return self._least * (1 + GROWTH_PER_S2 * (now_s - self._late_s) ** 2)

    def is_quiet(self, caller: Hashable) -> bool:
        return self._callers.held(caller) < FEW_REQUESTS

    def takes(self, now_s: float, *, is_favoured: bool) -> bool:
        return (self._favoured if is_favoured else self._open) < self._size(now_s)

    def count(self, caller: Hashable, requests: int, *, is_favoured: bool) -> None:
        self._callers.add(caller, requests)
        self._open += requests
        self._favoured += requests * is_favoured


class Shedding:
    """A caller is a key, or without one an address."""

    def __init__(
        self, app: ASGIApp, room: Room, paths: Container[str], on_refusal: Callable[[], None]
    ) -> None:
        self._app, self._room, self._paths, self._on_refusal = app, room, paths, on_refusal

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] != "POST" or scope["path"] not in self._paths:
            return await self._app(scope, receive, send)
        room, caller = self._room, keys_in(Headers(scope=scope)) or (scope.get("client") or ("",))[0]
        if not (is_favoured := room.is_quiet(caller)) and not room.takes(time.monotonic(), is_favoured=False):
            is_favoured, receive = await _looks_like_a_resume(receive)
        if not room.takes(time.monotonic(), is_favoured=is_favoured):
            self._on_refusal()
            return await _overloaded().response()(scope, receive, send)
        room.count(caller, 1, is_favoured=is_favoured)
        try:
            await self._app(scope, receive, send)
        finally:
            room.count(caller, -1, is_favoured=is_favoured)


async def _looks_like_a_resume(receive: Receive) -> tuple[bool, Receive]:
    """By the start of its body. Also returns a way to receive all of that."""
    peeked, body = list[Message](), b""
    with suppress(TimeoutError):
        async with asyncio.timeout(PEEK_S):
            while not peeked or (peeked[-1].get("more_body") and len(body) < PEEK_BYTES):
                peeked.append(await receive())
                body += peeked[-1].get("body", b"")

    async def receive_again() -> Message:
        return peeked.pop(0) if peeked else await receive()

    return b'"resume"' in body, receive_again


def _overloaded() -> ApiError:
    error = ApiError(
        429, Reason.FULL.value, "This gateway has all that it can serve just now. See Retry-After."
    )
    error.retry_after_s = random.randint(*RETRY_AFTER_S)
    return error
