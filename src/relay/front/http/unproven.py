"""Paces the requests whose keys no coordinator has lately taken, so that a flood of them holds up no tenant.

It decides only who waits. A coordinator still judges the key of every request.
"""

import asyncio
from collections import OrderedDict

from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares, Turns
from relay.gateway.protocol.messages import Keys
from relay.placement.terms import Reason

# So many begin in two passes of the event loop. That is more than it accepts, so hang-ups cannot pile up.
BEGIN_AT_ONCE = 96
MAX_WAITING = 8192  # One address may have half.
REMEMBERED_KEYS = 2**15


class UnprovenCallers:
    def __init__(self) -> None:
        self._proven = OrderedDict[int, None]()  # Hashes of keys, the longest unused first.
        self._waiting = TenantShares()
        self._of_host, self._of_all = Turns(BEGIN_AT_ONCE), Turns(BEGIN_AT_ONCE)

    async def wait_turn(self, keys: Keys, host: str) -> None:
        """Addresses take turns. Raises ApiError."""
        if hash(keys) in self._proven:
            return
        if self._waiting.is_over_share(host, MAX_WAITING):
            problem = "Too many requests from this address are waiting to have their keys checked."
            error = ApiError(429, Reason.FULL.value, f"{problem} See Retry-After.")
            error.more_headers["Connection"] = "close"  # Or its next request would come at once, unpaced.
            raise error
        with self._waiting.holding(host, 1):
            async with self._of_host.take(host), self._of_all.take(None):
                await asyncio.sleep(0)

    def note(self, keys: Keys, *, were_taken: bool) -> None:
        self._proven.pop(hash(keys), None)
        if were_taken:
            self._proven[hash(keys)] = None
        if len(self._proven) > REMEMBERED_KEYS:
            self._proven.popitem(last=False)
