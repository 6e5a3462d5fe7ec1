"""What a row costs on the link into a stage, and how long a queue that link has, from when batches arrive.

A queue is what a batch's transit exceeds the link's least by. The two ends' clocks need not agree: their
offset hides in the least. The hard part is to tell a queue, which sending less would drain, from a longer
route, which it would not. Our own queue grows by at most one batch's time on the wire for each batch,
so a greater *jump* is not ours: if it lasts, it becomes part of the least. But nobody knows that time for a
batch far larger than any before, so such a batch is never taken for a jump.
"""

import math
from dataclasses import dataclass, field

from relay.ring.meters.cost_meter import LinkCostMeter, RecentRows

_CLOCK_DRIFT = 1e-3
_MAX_OVER_RECENT = 2  # Part of a batch's time on the wire may hide in the least delay.
_PACING_SHARE = 0.5  # A link that is thought to be busier than this sets the ring's pace.
# Its cost soon falls to what it has shown that it can do, or one stall would leave it idle for seconds.
_FALLING_BLEND = 0.35
_JITTER_S = 0.015
_JUMP_OVER_WIRE = 3
_JUMP_LASTS_S = 1.0
_FAR_LARGER = 2
_BACKLOG_BATCHES = 4
_PLATEAU_LASTS_S = 2.0


@dataclass(slots=True)
class _Jump:
    """A sudden rise in transit time. If it was only a pause or a repair, the transit soon falls again."""

    began_s: float
    queue_before_s: float
    height_s: float = 0


@dataclass(slots=True)
class _Backlog:
    """A run of batches that each waited for the one before, and so arrived at the link's own rate.

    When all batches are of one size, the fit has no slope to find, and only this tells what a row costs.
    """

    first_queue_s: float
    rows: RecentRows = field(default_factory=RecentRows)
    batches: int = 0

    def row_s(self, queue_s: float) -> float:
        is_growing = self.batches >= _BACKLOG_BATCHES and queue_s > self.first_queue_s + _JITTER_S
        return self.rows.row_s if is_growing else 0


class LinkMeter:
    def __init__(self) -> None:
        self.queue_s = 0.0
        self._service = LinkCostMeter()
        self._recent = RecentRows()
        self._backlog: _Backlog | None = None
        self._least_s = self._transit_s = math.inf
        self._sent_s = self._arrived_s = -math.inf
        self._jump: _Jump | None = None
        self._has_just_jumped = False
        self._most_rows = 0
        self._plateau: tuple[float, float, float] | None = None  # Since when, and its least and most transit.

    @property
    def row_s(self) -> float:
        """The time that the link takes for each row, capped by what rows have lately taken.

        A link holds up its first large batches while its congestion window opens. The first stage then sends
        only small ones, so the fit alone would never learn that large ones have become quick.

        The cap has no margin on a link that sets the pace. There, too low a cost soon shows as a queue, but
        too high a one would only leave the link idle.
        """
        row_s = max(self._service.cost.row_s, self._backlog.row_s(self.queue_s) if self._backlog else 0)
        return min(row_s, self._recent.row_s)

    def observe(self, rows: int, sent_s: float, now_s: float) -> None:
        if sent_s < self._sent_s:
            return  # It did not come by the link's queue.
        transit_s, gap_s, wire_s = now_s - sent_s, max(now_s - self._arrived_s, 0), rows * self.row_s
        self._least_s = min(self._least_s + _CLOCK_DRIFT * gap_s, transit_s)
        self._follow_plateau(transit_s, wire_s, now_s)
        excess_s = transit_s - self._least_s - (self._jump.height_s if self._jump else 0)
        # The link began on this batch when it had finished the last one, or when it got this one.
        service_s = max(min(excess_s, gap_s), 0)
        self._follow_jump(transit_s, math.inf if rows > _FAR_LARGER * self._most_rows else wire_s, now_s)
        self._most_rows = max(self._most_rows, rows)
        self.queue_s = max(transit_s - self._least_s - (self._jump.height_s if self._jump else 0), 0)
        self._service.observe(rows, service_s)
        if wire_s <= _PACING_SHARE * gap_s:
            self._recent.observe(rows, _MAX_OVER_RECENT * service_s)
        elif wire_s <= _JITTER_S:  # If it was quick, that may be luck.
            self._recent.observe(rows, service_s)
        else:
            self._recent.observe(rows, service_s, _FALLING_BLEND)
        self._follow_backlog(rows, gap_s)
        self._transit_s, self._sent_s, self._arrived_s = transit_s, sent_s, now_s

    def _follow_backlog(self, rows: int, gap_s: float) -> None:
        if self.queue_s <= gap_s + _JITTER_S:
            self._backlog = None
        elif self._backlog is None:
            self._backlog = _Backlog(self.queue_s)
        else:
            self._backlog.rows.observe(rows, gap_s)
            self._backlog.batches += rows > 0

    def _follow_plateau(self, transit_s: float, wire_s: float, now_s: float) -> None:
        """Take a delay that stays level for a longer route.

        The first stage would have drained a queue by now.
        """
        began_s, low_s, high_s = self._plateau or (now_s, transit_s, transit_s)
        low_s, high_s = min(low_s, transit_s), max(high_s, transit_s)
        height_s = low_s - self._least_s
        if self._jump or height_s < max(_JITTER_S, wire_s) or high_s - low_s > height_s / 8 + _JITTER_S / 2:
            self._plateau = None
        elif now_s - began_s < _PLATEAU_LASTS_S:
            self._plateau = began_s, low_s, high_s
        else:
            self._least_s, self._plateau = low_s, None
            self._service, self._recent = LinkCostMeter(), RecentRows()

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
