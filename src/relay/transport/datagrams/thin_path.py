"""What a *thin* path can carry: one that is full with less in flight than congestion control ever allows.

A round on such a path has too few packets to tell overflow from chance. So it is judged by longer *spans*,
and it takes two running, since one blip may lose any number of packets.
"""

import math
from dataclasses import dataclass

SMALL_WINDOW_BYTES = 48 << 10  # A path that holds more is not thin.
PATIENCE_S = 1.5  # Nothing may arrive for this long, though it works.
_MIN_WINDOW_BYTES = 3 << 10
_SPAN_S = 0.5
_LOST_SHARE, _LOST_PACKETS = 0.15, 3  # More than any path's random loss.
_POLICED_SHARE = 0.3  # A path with no buffer shows that it is full only by loss.
_SHORT_QUEUE_S, _LONG_QUEUE_S = 0.015, 0.045  # Jitter may last as long as the first, but not the second.
_OUR_QUEUE_S = 0.1  # It keeps the line busy between acks, and a heartbeat can wait for it.
_LONGEST_HELD_S = 0.25  # More is likely a queue that has stood for so long that it looks like distance.
_GROWTH, _GROWTH_BEHIND_A_QUEUE = 1.25, 1.03
_REMEMBERED_S = 30.0


@dataclass(slots=True)
class _Span:
    began_s: float
    packets: int = 0
    lost: int = 0

    def overflows(self, queue_s: float) -> bool:
        share = _LOST_SHARE if queue_s > _SHORT_QUEUE_S else _POLICED_SHARE
        return self.lost >= max(share * self.packets, _LOST_PACKETS)


class ThinPath:
    def __init__(self, now_s: float) -> None:
        self.window_bytes = math.inf  # What it holds, once it has overflowed.
        self._span, self._was_full, self._thin_until_s = _Span(now_s), False, -math.inf

    @property
    def has_overflowed(self) -> bool:
        return self.window_bytes < SMALL_WINDOW_BYTES

    def is_thin(self, now_s: float) -> bool:
        """Then parity would take the place of data, and cost more time than the repairs that it saves."""
        return now_s < self._thin_until_s

    def count(self, packets: int, lost: int) -> None:
        self._span.packets += packets
        self._span.lost += lost

    def judge(self, bytes_per_s: float, round_trip_s: float, queue_s: float, now_s: float) -> None:
        """From what the path has lately delivered, and how long that took."""
        if now_s - self._span.began_s < _SPAN_S:
            return
        overflows, self._span = self._span.overflows(queue_s), _Span(now_s)
        held_s = max(round_trip_s - queue_s, 0) + min(queue_s / 2, _OUR_QUEUE_S)
        if bytes_per_s * min(held_s, _LONGEST_HELD_S) > SMALL_WINDOW_BYTES:
            self.window_bytes, self._was_full, self._thin_until_s = math.inf, False, -math.inf
            return
        was_full, self._was_full = self._was_full, overflows or queue_s > _LONG_QUEUE_S
        if self._was_full and (was_full or self.is_thin(now_s)):
            self._thin_until_s = now_s + _REMEMBERED_S
        if not self.is_thin(now_s):
            self.window_bytes = math.inf
        elif overflows:
            self.window_bytes = max(min(bytes_per_s * held_s, self.window_bytes / _GROWTH), _MIN_WINDOW_BYTES)
        else:
            self.window_bytes *= _GROWTH if queue_s < _SHORT_QUEUE_S else _GROWTH_BEHIND_A_QUEUE
