"""A path's one-way delay when it has no queue. The difference between the two clocks hides in it."""

import math

_SPAN_S = 15.0  # The least is remembered for this long, or up to twice as long.
# While a queue of ours grows, packets keep coming, so acks do too, and it grows little between two.
_JUMP_S = 0.04


class LeastDelay:
    def __init__(self, now_s: float) -> None:
        self._before_s = self._lately_s = self._latest_s = math.inf
        self._span_ends_s = now_s + _SPAN_S

    @property
    def seconds(self) -> float:
        return min(self._before_s, self._lately_s)

    def observe(self, delay_s: float, now_s: float) -> None:
        if now_s >= self._span_ends_s:
            self._before_s, self._lately_s, self._span_ends_s = self._lately_s, math.inf, now_s + _SPAN_S
        if (rise_s := delay_s - self._latest_s) > _JUMP_S:
            # A longer route. If it was only a pause, the next sample brings the least down again.
            self._before_s, self._lately_s = self._before_s + rise_s, self._lately_s + rise_s
        self._lately_s, self._latest_s = min(self._lately_s, delay_s), delay_s
