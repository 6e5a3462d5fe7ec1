"""Every wait has an end: what is due to an open request that gets no token, and when to look at it again.

A request that only waits its turn, or for a ring that is loading, is not stalled. That is worked out when
it is looked at, from when rings of each size were last seen. So a tick visits only those that may be due.
"""

import math
from collections.abc import Callable
from heapq import heappop, heappush

from relay.placement.record import Record
from relay.placement.timing import HEARTBEAT_S, Timing

MAX_STRETCH = 10  # A slow ring's streams may stall for its window, up to this many times `stall_s`.
_MAX_SIGHTINGS = 16


class Deadlines:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._due: dict[int, dict[Record, None]] = {}  # By heartbeat.
        self._beats: list[int] = []  # Those, in a heap.
        self._beat_of: dict[Record, int] = {}
        # When the largest cache that took requests, and the largest that was loading, last had these slots.
        self._seen_s: dict[tuple[int, int], float] = {}

    def see_rings(self, taking_slots: int, loading_slots: int, now_s: float) -> None:
        """Call at every heartbeat."""
        self._seen_s.pop((taking_slots, loading_slots), None)
        self._seen_s[taking_slots, loading_slots] = now_s
        if len(self._seen_s) > _MAX_SIGHTINGS:
            del self._seen_s[next(iter(self._seen_s))]

    def down_s(self, now_s: float) -> float:
        """How long no ring has taken requests, or been loading. Infinite if none ever has."""
        return now_s - max((at_s for slots, at_s in self._seen_s.items() if any(slots)), default=-math.inf)

    def credit_wait(self, record: Record) -> None:
        """Bring its `advanced_s` up to date. Call before it is judged, and before it is placed."""
        for (taking_slots, loading_slots), at_s in self._seen_s.items():
            has_a_ring = record.filled_slots < taking_slots
            if (not record.placements) if has_a_ring else record.filled_slots < loading_slots:
                record.advanced_s = max(record.advanced_s, at_s)

    def watch(self, record: Record, now_s: float) -> None:
        """It comes out of `take_due` by the time that any of its limits could have passed."""
        timing = self._timing
        limits_s = [
            max(record.advanced_s, record.released_s) + min(timing.stall_s, timing.regrow_s),
            self._longest_wait_ends_s(record),
        ]
        if not record.is_accepted:
            is_young = now_s < record.arrived_s + timing.reply_s
            limits_s.append(record.arrived_s + (timing.reply_s if is_young else timing.headers_s))
        beat = self._beat_of[record] = math.floor(max(min(limits_s), now_s) / HEARTBEAT_S)
        if beat not in self._due:
            self._due[beat] = {}
            heappush(self._beats, beat)
        self._due[beat][record] = None

    def forget(self, record: Record) -> None:
        if record in self._beat_of:
            del self._due[self._beat_of.pop(record)][record]

    def take_due(self, now_s: float) -> list[Record]:
        due: list[Record] = []
        while self._beats and self._beats[0] * HEARTBEAT_S <= now_s:
            due += self._due.pop(heappop(self._beats))
        for record in due:
            del self._beat_of[record]
        return due

    def has_stalled(self, record: Record, now_s: float, *, fits_nowhere: bool) -> bool:
        """A ring may be in good health, and still never answer one request."""
        limit_s, stalled_s = self._timing.stall_s, now_s - max(record.advanced_s, record.released_s)
        if fits_nowhere and stalled_s > self._timing.regrow_s:
            return True
        window_s = max((each.ring.window_s for each in record.placements), default=0)
        return stalled_s > max(limit_s, min(window_s, MAX_STRETCH * limit_s))

    def has_outwaited(self, record: Record, now_s: float, reading_s: Callable[[], float]) -> bool:
        """Waiting its turn is no stall, but it too has an end. Long prompts may take hours, and are added."""
        if record.deadline.reading_s is None and now_s > self._longest_wait_ends_s(record):
            record.deadline.reading_s = reading_s()
        return now_s > self._longest_wait_ends_s(record)

    def _longest_wait_ends_s(self, record: Record) -> float:
        limit_s = self._timing.gap_limit_s if record.tokens else self._timing.start_limit_s
        deadline = record.deadline
        from_s = max(deadline.from_s - deadline.carried_s, record.released_s)
        return from_s + limit_s + (deadline.reading_s or 0)
