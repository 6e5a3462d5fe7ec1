"""Holds each machine's call for an update until there is one, so that an idle machine seldom calls."""

import asyncio
import hashlib
from collections.abc import Callable
from contextlib import suppress

import msgspec

from relay.cluster.joining.messages import POLL_HELD_S, ClusterUpdate

LOOK_S = 0.2


class LongPolls:
    def __init__(self, sources: Callable[[], object]) -> None:
        """`sources` gives what any machine's update is made from, so that one look serves all who wait."""
        self._sources, self._changed = sources, asyncio.Event()

    async def watch(self) -> None:
        """For ever."""
        last = None
        while True:
            if last != (last := self._sources()):
                self._changed.set()
                self._changed = asyncio.Event()
            await asyncio.sleep(LOOK_S)

    async def answer(
        self, update: Callable[[], ClusterUpdate], last_tag: str, hold_s: float
    ) -> tuple[bytes, str]:
        """The update and its tag, once that is not `last_tag` or the time is up."""
        body, tag = _tagged(update())
        with suppress(TimeoutError):
            async with asyncio.timeout(hold_s if hold_s < POLL_HELD_S else POLL_HELD_S):
                while tag == last_tag:
                    await self._changed.wait()
                    body, tag = _tagged(update())
        return body, tag


def _tagged(update: ClusterUpdate) -> tuple[bytes, str]:
    body = msgspec.json.encode(update)
    return body, f'"{hashlib.sha256(body).hexdigest()[:32]}"'
