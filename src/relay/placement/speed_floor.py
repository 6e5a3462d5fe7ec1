"""`--min-stream-speed`: a ring starts nothing while its median stream is slower than that.

Speed shows the effect of a start only a few seconds later, so a burst would overshoot. A full ring's streams
share its tokens, so the median's lead over the floor says how many more would fit. Only those start.
"""

from collections import deque
from statistics import median

from relay.placement.record import Placement, Ring
from relay.placement.timing import Timing

MEASURE_S = 1.0
MEASUREMENTS = 3  # Speed is over this many. Prefill slows streams too, and a pause in it is not yet room.
FIRST_STREAMS = 16  # While none has been measured.


class SpeedFloor:
    def __init__(self, timing: Timing) -> None:
        self._timing, self._measured_s = timing, 0.0
        self._most_streams: dict[Ring, float] = {}  # Of this gateway's.
        # At each measurement: every stream's count of tokens, and when its last came.
        self._marks: deque[dict[Placement, tuple[int, float]]] = deque(maxlen=MEASUREMENTS)

    @property
    def _floor(self) -> float:
        """Zero is no floor."""
        return self._timing.min_stream_speed

    def lets_start(self, ring: Ring) -> bool:
        return not self._floor or len(ring.placements) < self._most_streams.get(ring, FIRST_STREAMS)

    def tick(self, rings: list[Ring], now_s: float) -> None:
        if not self._floor:
            self._most_streams.clear()
            self._marks.clear()
        if not self._floor or now_s - self._measured_s < MEASURE_S:
            return
        self._most_streams = {ring: self._room(ring, now_s) for ring in rings}
        running = (each for ring in rings for each in ring.placements.values() if each.has_answered)
        self._marks.append({each: (len(each.record.tokens), each.record.deadline.from_s) for each in running})
        self._measured_s = now_s

    def _room(self, ring: Ring, now_s: float) -> float:
        marked = (self._speed(each, now_s) for each in ring.placements.values())
        if not (speeds := [speed for speed in marked if speed is not None]):
            is_running = any(each.has_answered for each in ring.placements.values())
            return self._most_streams.get(ring, FIRST_STREAMS) if is_running else FIRST_STREAMS
        lead = median(speeds) / self._floor
        return 0 if lead < 1 else max(len(speeds) * lead, len(ring.placements) + 1)

    def _speed(self, placement: Placement, now_s: float) -> float | None:
        """From token to token. None if it has had none, but may yet have one in time."""
        if not (oldest := next((marks[placement] for marks in self._marks if placement in marks), None)):
            return None
        record, (tokens, token_s) = placement.record, oldest
        if record.deadline.from_s > token_s:
            return (len(record.tokens) - tokens) / (record.deadline.from_s - token_s)
        return 0 if (now_s - token_s) * self._floor > 1 else None
