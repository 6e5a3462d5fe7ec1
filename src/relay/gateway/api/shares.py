"""Each tenant's share of what a gateway holds. A tenant that uses up its own is the only one to notice."""

import asyncio
from collections.abc import AsyncIterator, Hashable, Iterator
from contextlib import asynccontextmanager, contextmanager
from weakref import WeakValueDictionary

from starlette.types import ASGIApp, Receive, Scope, Send


class Ledger:
    """How much of something each owner holds."""

    def __init__(self) -> None:
        self._held: dict[Hashable, int] = {}

    def held(self, owner: Hashable) -> int:
        return self._held.get(owner, 0)

    def is_over_share(self, owner: Hashable, total: int) -> bool:
        """`total` is divided among those who hold any, and one more who may come."""
        return self.held(owner) > total // (len(self._held) + 1)

    def add(self, owner: Hashable, amount: int) -> None:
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
        self.front = asyncio.Lock()  # Or two that each need several slots could hold half, for ever.
        self.slots = asyncio.Semaphore(slots)


class Turns:
    """A queue for each owner, in front of slots of its own."""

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
