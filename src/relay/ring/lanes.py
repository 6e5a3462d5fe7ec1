"""Shares a stage's time between its two *lanes*: ordinary steps, and the chunks of long prompts.

A chunk is run a layer at a time, and ordinary steps go between its layers. So a stream's token waits for a
layer of someone's prompt, and not for a whole step at every stage. After an ordinary step, a chunk is owed as
much time as that took, so neither lane can starve the other. See journal/long-prompts.md.
"""

from collections.abc import Callable

from relay.ring.interface import Step

Lane = Callable[[float], Step | None]  # Runs its next step, or its next layer, if it has one.


class Lanes:
    def __init__(self) -> None:
        self._is_long = False
        self._began_s = self._owed_s = self._chunk_s = 0.0

    def step(self, ordinary: Lane, long: Lane, now_s: float) -> Step | None:
        self._began_s = now_s
        for lane in (long, ordinary) if self._owed_s > 0 else (ordinary, long):
            if step := lane(now_s):
                self._is_long = lane is long
                return step
        return None

    def begin_chunk(self) -> None:
        self._chunk_s = 0.0

    def extend(self, seconds: float) -> None:
        """The step that has just finished took this much more."""
        self._owed_s += -seconds if self._is_long else seconds

    def finish(self, now_s: float) -> float:
        """Returns when the step would have begun, had nothing come between its layers."""
        took_s = now_s - self._began_s
        if not self._is_long:
            self._owed_s = took_s
            return self._began_s
        self._owed_s, self._chunk_s = self._owed_s - took_s, self._chunk_s + took_s
        return now_s - self._chunk_s
