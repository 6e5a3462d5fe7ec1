"""Pauses between tries. They grow, and are drawn at random, so that many nodes do not try in step."""

import asyncio
import random


class Backoff:
    def __init__(self, first_s: float, longest_s: float) -> None:
        self._first_s = self._next_s = first_s
        self._longest_s = longest_s

    def draw_s(self) -> float:
        pause_s, self._next_s = self._next_s, min(2 * self._next_s, self._longest_s)
        return pause_s * random.uniform(0.5, 1)

    async def wait(self) -> None:
        await asyncio.sleep(self.draw_s())

    def reset(self) -> None:
        self._next_s = self._first_s
