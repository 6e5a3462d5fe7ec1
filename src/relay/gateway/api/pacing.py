"""Long work on the event loop, cut so that other requests' tokens pass in between."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

from relay.gateway.api.shares import Turns

TURN_S = 0.001

_pauses = Turns(1)

_Item = TypeVar("_Item")


async def paced(items: Iterable[_Item], tenant: str) -> AsyncIterator[_Item]:
    """The items, with a pause whenever making and using them has held the loop for a turn."""
    began_s = time.perf_counter()
    for item in items:
        yield item
        if time.perf_counter() - began_s > TURN_S:
            async with _pauses.take(tenant):  # So one pass of the loop has one such turn for each tenant.
                await asyncio.sleep(0)
            began_s = time.perf_counter()
