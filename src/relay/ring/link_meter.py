"""What a row costs on the link into a stage, and how long a queue that link has, from when batches arrive.

A queue is what a batch's transit exceeds the link's least by. The two ends' clocks need not agree: their
offset hides in the least. The hard part is to tell a queue, which sending less would drain, from a longer
route, which it would not. Our own queue grows by at most one batch's time on the wire for each batch,
so a greater *jump* is not ours: if it lasts, it becomes part of the least.
"""

import math
from dataclasses import dataclass

from relay.ring.messages import Cost
from relay.ring.meter import CostMeter, RecentRows

_CLOCK_DRIFT = 1e-3
_MAX_OVER_RECENT = 2  # Part of a batch's time on the wire may hide in the least delay.
_JITTER_S = 0.015
_JUMP_OVER_WIRE = 3
_JUMP_LASTS_S = 1.0
_FULL_FOR_S = 0.5
# The first stage drains a real queue this long within a few trips. One that stays has crept into the route.
_LONGEST_QUEUE_S, _FORGET_S = 0.06, 2.0


@dataclass(slots=True)
class _Jump:
    """It may yet prove to have been a pause or a repair, after which the transit falls again."""

    began_s: float
    queue_before_s: float
    height_s: float = 0


class LinkMeter:
    def __init__(self) -> None:
        self.queue_s = 0.0
        self._service = CostMeter(Cost(0, 0))
        self._recent = RecentRows()
        self._while_full, self._full_until_s = RecentRows(), -math.inf
        self._least_s = self._transit_s = math.inf
        self._arrived_s = -math.inf
        self._jump: _Jump | None = None
        self._has_just_jumped = False

    @property
    def row_s(self) -> float:
        """Never far above what rows have lately taken.

        A link holds up its first large batches while its window opens. The first stage then sends only
        small ones, so the fit alone would never learn that large ones have become quick.
        """
        is_full = self._arrived_s < self._full_until_s
        row_s = max(self._service.cost.row_s, self._while_full.row_s if is_full else 0)
        return min(row_s, _MAX_OVER_RECENT * self._recent.row_s)

    def observe(self, rows: int, sent_s: float, now_s: float) -> None:
        transit_s, gap_s, wire_s = now_s - sent_s, max(now_s - self._arrived_s, 0), rows * self.row_s
        self._raise_least(gap_s, wire_s, transit_s)
        excess_s = transit_s - self._least_s - (self._jump.height_s if self._jump else 0)
        # The link began on this batch when it had finished the last one, or when it got this one.
        service_s = max(min(excess_s, gap_s), 0)
        self._follow_jump(transit_s, wire_s, now_s)
        self.queue_s = max(transit_s - self._least_s - (self._jump.height_s if self._jump else 0), 0)
        self._service.observe(rows, service_s)
        self._recent.observe(rows, service_s)
        # Batches of one size leave the fit with no slope. But one that waited left at the link's own pace.
        if rows and self.queue_s > gap_s + _JITTER_S:
            if now_s > self._full_until_s:
                self._while_full = RecentRows()
            self._while_full.observe(rows, gap_s)
            self._full_until_s = now_s + _FULL_FOR_S
        self._transit_s, self._arrived_s = transit_s, now_s

    def _raise_least(self, gap_s: float, wire_s: float, transit_s: float) -> None:
        stubborn_s = max(self.queue_s - wire_s - _LONGEST_QUEUE_S, 0)
        rise_s = _CLOCK_DRIFT * gap_s + stubborn_s * min(gap_s / _FORGET_S, 1)
        self._least_s = min(self._least_s + rise_s, transit_s)

    def _follow_jump(self, transit_s: float, wire_s: float, now_s: float) -> None:
        rise_s = transit_s - self._transit_s
        jumped = rise_s > _JITTER_S + _JUMP_OVER_WIRE * wire_s
        if jumped and self._has_just_jumped:
            self._jump = None  # It is climbing: the link is slower than we knew.
        elif jumped:
            self._jump = self._jump or _Jump(now_s, self.queue_s)
            self._jump.height_s += rise_s
        elif jump := self._jump:
            jump.height_s = min(jump.height_s, transit_s - self._least_s - jump.queue_before_s)
            if jump.height_s < _JITTER_S:
                self._jump = None
            elif now_s - jump.began_s > _JUMP_LASTS_S:
                self._least_s, self._jump = self._least_s + jump.height_s, None
        self._has_just_jumped = jumped
