"""Shares a gateway's memory and event loop between tenants, so that a greedy tenant slows only itself."""

import asyncio
import time
from collections.abc import AsyncIterator, Hashable, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import TypeVar
from weakref import WeakValueDictionary

from starlette.types import ASGIApp, Receive, Scope, Send

TURN_S = 0.001


_Item = TypeVar("_Item")


class TenantShares:
    """How much of something each owner holds."""

    def __init__(self) -> None:
        self._held: dict[Hashable, int] = {}
        self._all_held = 0

    @property
    def is_empty(self) -> bool:
        return not self._held

    def held(self, owner: Hashable) -> int:
        return self._held.get(owner, 0)

    def is_over_share(self, owner: Hashable, total: int) -> bool:
        """A fair share is `total` divided among the present holders and one newcomer.

        Many holders may hold little, so an owner can also have as much as it leaves free.
        """
        return self.held(owner) > max(total // (len(self._held) + 1), total - self._all_held)

    def add(self, owner: Hashable, amount: int) -> None:
        self._all_held += amount
        if held := self.held(owner) + amount:
            self._held[owner] = held
        else:
            self._held.pop(owner, None)

    @contextmanager
    def holding(self, owner: Hashable, amount: int) -> Iterator[None]:
        self.add(owner, amount)
        try:
            yield
        finally:
            self.add(owner, -amount)


class _Queue:
    def __init__(self, slots: int) -> None:
        self.front = asyncio.Lock()  # Without it, two takers could each hold half of the slots for ever.
        self.slots = asyncio.Semaphore(slots)


class Turns:
    """A fair semaphore for each owner, with `slots` slots each."""

    def __init__(self, slots: int) -> None:
        self._slots = slots
        self._queues: WeakValueDictionary[Hashable, _Queue] = WeakValueDictionary()

    @asynccontextmanager
    async def take(self, owner: Hashable, slots: int = 1) -> AsyncIterator[None]:
        """Asking for more slots than there are takes them all."""
        queue = self._queues.setdefault(owner, _Queue(self._slots))
        taken = 0
        try:
            async with queue.front:
                while taken < min(slots, self._slots):
                    await queue.slots.acquire()
                    taken += 1
            yield
        finally:
            for _ in range(taken):
                queue.slots.release()


class TurnGate:
    """Lets one of a tenant's GETs begin in each pass of the event loop.

    `/metrics` takes only milliseconds, but a thousand of them in one pass would hold up every stream.
    """

    def __init__(self, app: ASGIApp) -> None:
        self._app = app
        self._turns = Turns(1)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope.get("method") == "GET" and scope["path"] != "/health":
            async with self._turns.take(scope.get("tenant")):
                await asyncio.sleep(0)
        await self._app(scope, receive, send)


_pauses = Turns(1)


async def time_sliced(items: Iterable[_Item], tenant: str) -> AsyncIterator[_Item]:
    """Iterate, yielding to the event loop whenever the caller has held it for `TURN_S`."""
    began_s = time.perf_counter()
    for item in items:
        yield item
        if time.perf_counter() - began_s > TURN_S:
            async with _pauses.take(tenant):  # Each tenant gets one slice in each pass of the loop.
                await asyncio.sleep(0)
            began_s = time.perf_counter()
