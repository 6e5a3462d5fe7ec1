"""How fast a path has delivered, by the receiver's clock. When its queue overflows, that is its capacity."""

import math
from collections import deque

_SAMPLE_S = 0.06  # Long beside jitter, and about what a router buffers.
_RECENT_SAMPLES = 8
_REMEMBERED_S = 30.0


class Bottleneck:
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
        self.bytes_per_s, self._forget_s = (
            self.recent_bytes_per_s or math.inf,
            now_s + _REMEMBERED_S,
        )

    def forget(self) -> None:
        self.bytes_per_s = self._forget_s = math.inf
