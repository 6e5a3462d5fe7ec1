"""How quick a ring is, over many seconds. The router and the moves between twins both go by this.

A stage's fitted cost follows its last few steps, and on a shared host it swings threefold from one second to
the next. A stream stays for minutes. See journal/unequal-twins.md.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from relay.ring.messages import Load, RingStatus

ROWS_A_TOKEN = 4  # What each other stream puts before a token, drafts included.
CLEARLY_SLOWER = 1.3  # Measured speeds are rough, so a smaller ratio is no difference.
REPORTS = 100  # Means are over about so many, which take ten seconds.
CROWDED_SPARE = 0.6  # With less of its time left, a ring has little room for drafts, and its trips lengthen.


class Speed(NamedTuple):
    trip_s: float  # A lone row's.
    row_s: float

    @classmethod
    def usual(cls, speeds: Iterable["Speed"]) -> "Speed":
        return cls(*(sorted(each)[len(each) // 2] for each in zip(*speeds, strict=True)))

    def beside(self, usual: "Speed") -> "Speed":
        """Without the differences that may be noise."""
        return Speed(*map(_beside, self, usual))

    def token_s(self, load: float) -> float:
        """Beside this load, in streams."""
        return self.trip_s + load * ROWS_A_TOKEN * self.row_s

    def excess(self, load: float, other: "Speed", others_load: float) -> float:
        """How much load must go to the other, for both to take as long over a token."""
        each_s = ROWS_A_TOKEN * (self.row_s + other.row_s)
        later_s = self.token_s(load) - other.token_s(others_load)
        return later_s / each_s if each_s else (load - others_load) / 2


def _beside(own: float, usual: float) -> float:
    """A ratio under `CLEARLY_SLOWER` counts for nothing, and one over its square counts in full."""
    if not (own and usual):
        return own
    ratio = max(own / usual, usual / own)
    counted = min(max(ratio / CLEARLY_SLOWER, 1) ** 2, ratio)
    return usual * counted if own > usual else usual / counted


class SpeedMeter:
    """Of one generation of one ring."""

    def __init__(self, loads: Sequence[Load]) -> None:
        self.rows_s = [load.cost.row_s for load in loads]  # By stage.
        # A step's fixed cost in rows, as the workers timed it on joining.
        self._step_rows = sum(load.cost.step_s for load in loads) / (sum(self.rows_s) or math.inf)
        self._reports = self._steps = 0
        self._spare = 1.0

    @property
    def is_crowded(self) -> bool:
        return self._spare < CROWDED_SPARE

    def on_status(self, status: RingStatus) -> None:
        self._spare += (status.spare - self._spare) / REPORTS
        if len(status.loads) != len(self.rows_s) or status.loads[0].work.steps == self._steps:
            return  # An idle ring only repeats what it last measured.
        self._steps, self._reports = status.loads[0].work.steps, min(self._reports + 1, REPORTS)
        pairs = zip(self.rows_s, status.loads, strict=True)
        self.rows_s = [mean_s + (self._row_s(load) - mean_s) / self._reports for mean_s, load in pairs]

    def _row_s(self, load: Load) -> float:
        """From the cost of its usual step. A fit knows that far better than how to share it out."""
        rows = max(load.work.rows / max(load.work.steps, 1), 1)
        return load.cost.of(rows) / (rows + self._step_rows) if self._step_rows else load.cost.row_s
