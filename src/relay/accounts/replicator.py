"""Takes a coordinator's usage log to its two other holders, from memory, so its agent and disk may fail.

A *route* goes to each. While one of them works, the agents find a stand-in for a holder that is lost. If both
fail, each tries the gateways that come next. While the coordinator cannot write, one more route goes to its
own agent, which must know that its totals are short.
"""

import asyncio
import sqlite3
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from relay.accounts.holders import COPIES
from relay.accounts.pages import COPY_EVERY_S, UsageLogs
from relay.accounts.usage_log import RETRY_S, UsageLog

PARTNERS = COPIES - 1

Tell = Callable[[str, UsageLogs], Awaitable[UsageLogs]]  # To a control server's address. It raises OSError.


class Replicator:
    def __init__(self, usage_log: UsageLog, control_servers: Callable[[], Sequence[str]], tell: Tell) -> None:
        """The `control_servers` begin with the usage log's holders, and the first is this gateway's own."""
        self._usage_log, self._control_servers, self._tell = usage_log, control_servers, tell
        self._are_due = [asyncio.Event() for _ in range(1 + PARTNERS)]  # By route.

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as tasks:
            for route in range(len(self._are_due)):
                tasks.create_task(self._keep_to(route))
            while True:
                with suppress(TimeoutError):
                    async with asyncio.timeout(COPY_EVERY_S):
                        await self._usage_log.is_copy_awaited.wait()
                self._usage_log.is_copy_awaited.clear()
                for each in self._are_due:
                    each.set()

    def _addresses(self, route: int) -> Sequence[str]:
        addresses = self._control_servers()
        return addresses[route::PARTNERS] if route else addresses[: self._usage_log.is_failing]

    async def _keep_to(self, route: int) -> None:
        usage_log, turn, held = self._usage_log, 0, dict[str, int]()
        usage_log.copies.add(route)
        while await self._are_due[route].wait():
            self._are_due[route].clear()
            if not (addresses := self._addresses(route)):
                (usage_log.copies.discard if route else usage_log.copies.add)(route)
                usage_log.on_saved(0)
                continue
            # The other route works, so this goes back to its holder.
            if turn and usage_log.copies - {0, route}:
                turn = 0
                usage_log.copies.discard(route)
            address = addresses[turn % len(addresses)]
            try:
                held = {address: await self._deliver(address, held.get(address), is_own=not route)}
                usage_log.copies.add(route)
                usage_log.on_saved(held[address])
            except (OSError, sqlite3.Error):
                usage_log.copies.discard(route)
                usage_log.on_saved(0)
                turn, held = turn + 1, {}
                await asyncio.sleep(RETRY_S)

    async def _deliver(self, address: str, held: int | None, *, is_own: bool) -> int:
        """Returns the version that it then has. `held` is the last that it was known to."""
        tail, wanted = self._usage_log.tail, self._usage_log.tail.version
        while (held or 0) < wanted:
            pages = [] if held is None else await self._usage_log.pages(held)
            ours = UsageLogs({}, pages, {tail.usage_log: tail.version} if is_own else {})
            for each in self._are_due[1:] if is_own else ():  # Totals are called short until one has this.
                each.set()
            before, held = held, (await self._tell(address, ours)).versions.get(tail.usage_log, 0)
            if held == before:
                raise OSError(f"{address} did not take a page")
        return held or 0
