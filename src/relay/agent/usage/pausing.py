"""Stops a gateway or a front that is about to be removed, so that its usage is saved while it is believed."""

import asyncio
import time
from collections.abc import Sequence

from relay.agent.host.child import POLL_S, Child

PAUSE_S = 20.0  # After it was last asked. If it has not been removed by then, it serves again.


class Pause:
    def __init__(self, children: Sequence[Child]) -> None:
        self._children, self._until_s, self.has_stopped = children, 0.0, False
        self._is_asked = asyncio.Event()

    def ask(self) -> bool:
        """Whether they have stopped by now."""
        self._until_s = time.monotonic() + PAUSE_S
        self._is_asked.set()
        return self.has_stopped

    async def outlast(self) -> None:
        """Whoever has asked for it has yet to take the last usage from our agent."""
        while self._is_asked.is_set():  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)

    async def run(self) -> None:
        """For ever."""
        while await self._is_asked.wait():
            await asyncio.gather(*(each.hold() for each in self._children))
            self.has_stopped = True
            while time.monotonic() < self._until_s:  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)
            self._is_asked.clear()
            self.has_stopped = False
            for each in self._children:
                each.is_held = False
