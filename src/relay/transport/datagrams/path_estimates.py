"""What congestion control knows of a path: its capacity, and its delay when it has no queue."""

import math
from collections import deque

_SAMPLE_S = 0.06  # Long beside jitter, and about what a router buffers.
_RECENT_SAMPLES = 8
_REMEMBERED_S = 30.0
_SPAN_S = 15.0  # The least is remembered for this long, or up to twice as long.
# A rise of more than this between two acks is a change of route. A queue of ours grows more gradually...
_JUMP_S = 0.04
_JUMPS_APART_S = 3.0  # ...but on a thin path, where one packet may take as long. There it keeps jumping.


class Bottleneck:
    """How fast the path has delivered, by the receiver's clock. At an overflow, that is its capacity."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=_RECENT_SAMPLES)
        self._mark = -math.inf, 0  # When the present sample began, and how many bytes had come.
        self.bytes_per_s = math.inf  # While it is not known.
        self._forget_s = math.inf

    @property
    def is_known(self) -> bool:
        return self.bytes_per_s < math.inf

    @property
    def recent_bytes_per_s(self) -> float:
        return max(self._samples, default=0)

    def observe(self, arrived_s: float, received_bytes: int, now_s: float) -> None:
        began_s, began_bytes = self._mark
        if arrived_s - began_s >= _SAMPLE_S:
            self._samples.append(max(received_bytes - began_bytes, 0) / (arrived_s - began_s))
            self.bytes_per_s = max(self.bytes_per_s, self._samples[-1])
            self._mark = arrived_s, received_bytes
        if now_s >= self._forget_s:
            self.forget()

    def on_overflow(self, now_s: float) -> None:
        self.bytes_per_s = self.recent_bytes_per_s or math.inf
        self._forget_s = now_s + _REMEMBERED_S

    def forget(self) -> None:
        self.bytes_per_s = self._forget_s = math.inf


class BaseDelay:
    """The least one-way delay lately, as in LEDBAT. It includes the offset between the two clocks."""

    def __init__(self, now_s: float) -> None:
        self._before_s = self._lately_s = self._latest_s = math.inf
        self._span_ends_s = now_s + _SPAN_S
        self._jumped_s, self._unjumped_s = -math.inf, math.inf  # When it last did, and the least until then.

    @property
    def seconds(self) -> float:
        return min(self._before_s, self._lately_s)

    def observe(self, delay_s: float, now_s: float) -> None:
        if now_s >= self._span_ends_s:
            self._before_s, self._lately_s, self._span_ends_s = self._lately_s, math.inf, now_s + _SPAN_S
        if (rise_s := delay_s - self._latest_s) > _JUMP_S:
            self._on_jump(rise_s, now_s)
        self._lately_s, self._latest_s = min(self._lately_s, delay_s), delay_s

    def _on_jump(self, rise_s: float, now_s: float) -> None:
        if now_s < self._jumped_s + _JUMPS_APART_S:
            self._lately_s, self._unjumped_s = min(self._lately_s, self._unjumped_s), math.inf
        else:  # A longer route. If it was only a pause, the next sample brings the least down again.
            self._unjumped_s = self.seconds
            self._before_s, self._lately_s = self._before_s + rise_s, self._lately_s + rise_s
        self._jumped_s = now_s
