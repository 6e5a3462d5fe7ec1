"""The streams that fronts have asked for, and that a coordinator has had no time to look at yet.

A start costs as much as hundreds of tokens, and a lost coordinator's streams all come at once. So only a few
are taken in each pass of the loop, and they get the time that tokens and heartbeats leave. Otherwise this
coordinator would fall silent in its turn. See journal/fifty-thousand-streams.md.
"""

import asyncio
from collections.abc import Callable, Hashable
from typing import NamedTuple

from msgspec.structs import replace

from relay.coordinator.authorizer import size_in_tokens
from relay.gateway.protocol.messages import Start
from relay.ring.scheduling.fair_queue import FairQueue

STARTS_A_PASS = 8
LATE_S = 0.5  # While one has waited so long, fronts send new requests elsewhere, or refuse them.
MAX_WAITING_TOKENS = 2**23  # Beyond this they are taken at once, and so meet their tenants' shares.


class _Waiting(NamedTuple):
    start: Start
    take: Callable[[Start], None]
    since_s: float


class StartQueue:
    def __init__(self, loop: asyncio.AbstractEventLoop, now_s: Callable[[], float]) -> None:
        self._loop, self._now_s, self._tokens, self._taken = loop, now_s, 0, 0
        self._waiting: dict[Hashable, _Waiting] = {}  # The oldest first.
        # Those that were running go first. Any client can resume, so that passes only its own tenant's.
        self._running, self._others = FairQueue[Hashable](), FairQueue[Hashable]()

    @property
    def is_late(self) -> bool:
        oldest = next(iter(self._waiting.values()), None)
        return oldest is not None and oldest.since_s < self._now_s() - LATE_S

    def add(self, key: Hashable, start: Start, take: Callable[[Start], None]) -> None:
        """`take` may be called at once."""
        self._waiting[key] = _Waiting(start, take, self._now_s())
        self._tokens += size_in_tokens(start)
        self._queue_of(start).add(key, start.job.tenant, priority=(not start.committed,))
        self._take_some()

    def discard(self, key: Hashable) -> None:
        if waiting := self._waiting.pop(key, None):
            self._tokens -= size_in_tokens(waiting.start)
            self._queue_of(waiting.start).discard(key)

    def _queue_of(self, start: Start) -> FairQueue[Hashable]:
        return self._running if start.was_running else self._others

    def _take_some(self) -> None:
        while self._waiting and (self._taken < STARTS_A_PASS or self._tokens > MAX_WAITING_TOKENS):
            if not self._taken:
                self._loop.call_soon(self._begin_pass)
            start, take, since_s = self._waiting[key := (self._running or self._others).pop()]
            self._taken += 1
            self.discard(key)
            take(replace(start, silent_s=start.silent_s + self._now_s() - since_s))

    def _begin_pass(self) -> None:
        self._taken = 0
        self._take_some()
