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
from collections import Counter
from collections.abc import Callable, Container, Hashable
from contextlib import suppress
from typing import Literal

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from relay.front.http.key_headers import keys_in
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares
from relay.placement.terms import Reason

LEAST_ROOM = 512  # However slow its machine, a process takes this many.
SHRINK_PER_S = 0.05
GROWTH_PER_S2 = 0.05  # By a twentieth in the first second, and to double within five.
FEW_REQUESTS = 4  # A caller's first so many are *quiet*.
RETRY_AFTER_S = 3, 8  # Spread out, or those who were refused together would come back together.
PEEK_BYTES, PEEK_S = 64 * 2**10, 1.0

# Each of the first two has a room to itself, since any caller can send a flood of resumes.
Kind = Literal["quiet", "resume", "other"]


class Room:
    """No I/O."""

    def __init__(self) -> None:
        self._callers, self._open = TenantShares(), Counter[Kind]()
        self._least, self._late_s, self._seen_s = math.inf, 0.0, 0.0

    def see(self, now_s: float, *, is_late: bool) -> None:
        """Call several times a second."""
        if is_late:
            kept = (1 - SHRINK_PER_S) ** min(now_s - self._seen_s, 1)
            self._least, self._late_s = (
                max(kept * min(self._size(self._seen_s), self._open.total()), LEAST_ROOM),
                now_s,
            )
        self._seen_s = now_s

    def _size(self, now_s: float) -> float:
        return self._least * (1 + GROWTH_PER_S2 * (now_s - self._late_s) ** 2)

    def is_quiet(self, caller: Hashable) -> bool:
        return self._callers.held(caller) < FEW_REQUESTS

    def takes(self, now_s: float, kind: Kind) -> bool:
        return (self._open.total() if kind == "other" else self._open[kind]) < self._size(now_s)

    def count(self, caller: Hashable, requests: int, kind: Kind) -> None:
        self._callers.add(caller, requests)
        self._open[kind] += requests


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
        kind: Kind = "quiet" if room.is_quiet(caller) else "other"
        if not room.takes(time.monotonic(), kind):
            is_resume, receive = await _looks_like_a_resume(receive)
            kind = "resume" if is_resume else kind
        if not room.takes(time.monotonic(), kind):
            self._on_refusal()
            return await _overloaded().response()(scope, receive, send)
        room.count(caller, 1, kind)
        try:
            await self._app(scope, receive, send)
        finally:
            room.count(caller, -1, kind)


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
