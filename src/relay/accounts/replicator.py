"""Takes a coordinator's own book to its two other holders, from memory.

So neither its agent nor its disk need work.

A *route* goes to each. While one of them works, the agents find a stand-in for a holder that is lost. If both
fail, each tries the gateways that come next. While the coordinator cannot write, one more route goes to its
own agent, which must know that its totals are short.
"""

import asyncio
import sqlite3
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from relay.accounts.book import RETRY_S, Book
from relay.accounts.holders import COPIES
from relay.accounts.pages import COPY_EVERY_S, Books

PARTNERS = COPIES - 1

Tell = Callable[[str, Books], Awaitable[Books]]  # To a control server's address. It raises OSError.


class Replicator:
    def __init__(self, book: Book, control_servers: Callable[[], Sequence[str]], tell: Tell) -> None:
        """The `control_servers` begin with the book's holders, and the first is this gateway's own."""
        self._book, self._control_servers, self._tell = book, control_servers, tell
        self._are_due = [asyncio.Event() for _ in range(1 + PARTNERS)]  # By route.

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as tasks:
            for route in range(len(self._are_due)):
                tasks.create_task(self._keep_to(route))
            while True:
                with suppress(TimeoutError):
                    async with asyncio.timeout(COPY_EVERY_S):
                        await self._book.is_copy_awaited.wait()
                self._book.is_copy_awaited.clear()
                for each in self._are_due:
                    each.set()

    def _addresses(self, route: int) -> Sequence[str]:
        return (
            self._control_servers()[route::PARTNERS]
            if route
            else self._control_servers()[: self._book.is_failing]
        )

    async def _keep_to(self, route: int) -> None:
        book, turn, held = self._book, 0, dict[str, int]()
        book.copies.add(route)
        while await self._are_due[route].wait():
            self._are_due[route].clear()
            if not (addresses := self._addresses(route)):
                (book.copies.discard if route else book.copies.add)(route)
                book.on_saved(0)
                continue
            if turn and book.copies - {0, route}:  # The other route works, so this goes back to its holder.
                turn = 0
                book.copies.discard(route)
            address = addresses[turn % len(addresses)]
            try:
                held = {address: await self._deliver(address, held.get(address), is_own=not route)}
                book.copies.add(route)
                book.on_saved(held[address])
            except (OSError, sqlite3.Error):
                book.copies.discard(route)
                book.on_saved(0)
                turn, held = turn + 1, {}
                await asyncio.sleep(RETRY_S)

    async def _deliver(self, address: str, held: int | None, *, is_own: bool) -> int:
        """Returns the version that it then has. `held` is the last that it was known to."""
        tail, wanted = self._book.tail, self._book.tail.version
        while (held or 0) < wanted:
            pages = [] if held is None else await self._book.pages(held)
            ours = Books({}, pages, {tail.book: tail.version} if is_own else {})
            for each in self._are_due[1:] if is_own else ():  # Totals are called short until one has this.
                each.set()
            before, held = held, (await self._tell(address, ours)).versions.get(tail.book, 0)
            if held == before:
                raise OSError(f"{address} did not take a page")
        return held or 0
