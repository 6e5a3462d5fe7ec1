"""A front's reports of usage, on their way to a coordinator's usage log.

What must always hold: a report is kept, through any outage, until a coordinator has said that a disk has it.
And no counts of a request are sent after its summary, on which a coordinator may add them to its sums.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import reduce
from itertools import islice

import structlog
from msgspec.structs import replace

from relay.accounts.totals import Counts, counts_in
from relay.front.streams.pending_requests import Bill
from relay.gateway.errors import ApiError
from relay.gateway.protocol.messages import Report
from relay.system.logs import USAGE_LOST, tell_of_held_usage

SETTLE_S = 3.0  # No client waits longer than this for its usage to be saved.
RETRY_S, POLL_S, TELL_EVERY_S = 0.5, 0.05, 0.25
AT_ONCE = 200  # Of those that have waited, once a coordinator has taken one.
# Only a coordinator that serves, and can save nothing, leaves so many. It has them too.
MAX_WAITING = 200_000

log = structlog.get_logger()


class Outbox:
    def __init__(
        self, send: Callable[[Report, Bill], Awaitable[object]], end: Callable[[Report, Bill], None]
    ) -> None:
        """`send` returns once a report is saved, or raises ApiError. `end` sends one with no counts."""
        self._send, self._end = send, end
        self._unsaved: dict[str, tuple[Report, Bill]] = {}  # The latest of each request, by its serial.
        self._since_s: dict[str, float] = {}  # When each of those first came, the oldest first.
        self._waiting: dict[str, None] = {}  # Those that are not being sent just now, the next first.
        self._sending: dict[str, asyncio.Task[bool]] = {}  # Each request's last, which waits its turn.

    async def settle(self, report: Report, bill: Bill) -> bool:
        """Whether it is saved by now. If not, it will be."""
        sending = self.put(report, bill)
        return bool((await asyncio.wait([sending], timeout=SETTLE_S))[0]) and sending.result()

    def put(self, report: Report, bill: Bill) -> asyncio.Task[bool]:
        serial = bill.label.serial
        self._unsaved[serial] = report, bill
        self._since_s.setdefault(serial, time.monotonic())
        self._waiting.pop(serial, None)
        self._sending[serial] = asyncio.create_task(self._try(report, bill, self._sending.get(serial)))
        return self._sending[serial]

    async def run(self) -> None:
        """For ever."""
        await asyncio.gather(self._keep_trying(), self._keep_agent_told())

    async def _keep_agent_told(self) -> None:
        """A total waits for this word, or names this front as a gap."""
        while True:
            self._tell_agent()
            await asyncio.sleep(TELL_EVERY_S)

    def _tell_agent(self) -> None:
        now_s = time.monotonic()
        tell_of_held_usage(now_s - next(iter(self._since_s.values()), now_s))

    async def _keep_trying(self) -> None:
        """While coordinators fail, only one report at a time asks again."""
        while True:
            await asyncio.sleep(RETRY_S)
            most = 1
            while serials := list(islice(self._waiting, most)):
                if not all(await asyncio.gather(*(self.put(*self._unsaved[each]) for each in serials))):
                    break
                most = AT_ONCE

    async def finish(self, has_time: Callable[[], bool]) -> None:
        """Before the front exits."""
        await asyncio.sleep(POLL_S)  # For requests that have just been cancelled.
        while self._unsaved and has_time():  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
        self._tell_agent()  # Or what was saved just now would be taken for lost.
        if self._unsaved:
            lost = reduce(Counts.plus, (counts_in(each.line) for each, _ in self._unsaved.values()))
            log.error(USAGE_LOST, notice=f"No gateway has saved this front's last usage: {lost}.")

    async def _try(self, report: Report, bill: Bill, earlier: asyncio.Task[bool] | None) -> bool:
        if earlier:
            await earlier
        serial, is_saved = bill.label.serial, False
        with suppress(ApiError):
            await self._send(replace(report, summary=None), bill)
            is_saved = True
        if self._sending[serial] is not asyncio.current_task():
            return is_saved
        del self._sending[serial]
        if not is_saved and len(self._waiting) < MAX_WAITING:
            self._waiting[serial] = None
            return False
        del self._unsaved[serial], self._since_s[serial]
        if report.summary:
            self._end(replace(report, line=None), bill)
        return is_saved
