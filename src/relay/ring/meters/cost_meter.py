"""Small online estimators, which learn what a step or a link costs from how long batches really take."""

import math
from typing import NamedTuple

import numpy as np

from relay.ring.messages import Cost

_BLEND = 0.15  # The weight of one observation among those of its size.
_FADE = 0.995  # Sizes not seen lately count for less, but never for nothing.
_MIN_WEIGHT = 0.02
_PRIOR_ROWS_SQUARED = 200  # Sizes must spread this far before they say more about the slope than the prior.
_SLOTS = 1024  # Contexts must spread about this far, before they count as costing anything.
_PRIOR_SPREADS = np.diag([0, _PRIOR_ROWS_SQUARED, _SLOTS**2, _SLOTS**2])
_OUTLIER_S = 0.02  # A pause of the process is not a cost of the batch.
_CLOSE_ENOUGH = 0.005  # A fit that foretold a step this well is kept, which spares a tiny model the work.
_RECENT_BLEND = 0.03
_WIDE_JITTER_S, _PRIOR_BATCHES = 0.005, 2  # A new link counts as having shown that much, in so many batches.
_SURE_ERRORS = 3  # A slope of more standard errors than this is not jitter.


class CostMeter:
    """Fits `step_s + rows * row_s`.

    Under steady load every batch has much the same size, and a plain moving fit would forget the
    slope. So it keeps one moving mean for each doubling of size, and fits through those.
    """

    def __init__(self, prior: Cost) -> None:
        self.cost = self._prior = prior
        self._means: dict[int, list[float]] = {}  # Weight, rows, seconds.

    def observe(self, rows: int, seconds: float) -> None:
        seconds = min(seconds, 3 * self.cost.of(rows) + _OUTLIER_S)
        for mean in self._means.values():
            mean[0] = max(mean[0] * _FADE, _MIN_WEIGHT)
        mean = self._means.setdefault(rows.bit_length(), [0, rows, seconds])
        mean[0] = min(mean[0] + _BLEND, 1)
        blend = _BLEND / mean[0]
        mean[1] += blend * (rows - mean[1])
        mean[2] += blend * (seconds - mean[2])
        self.cost = self._fit()

    def _slope(self, rise: float, spread: float) -> float:
        return (rise + _PRIOR_ROWS_SQUARED * self._prior.row_s) / (spread + _PRIOR_ROWS_SQUARED)

    def _fit(self) -> Cost:
        means = self._means.values()
        weight = sum(w for w, _, _ in means)
        rows = sum(w * x for w, x, _ in means) / weight
        seconds = sum(w * y for w, _, y in means) / weight
        spread = sum(w * (x - rows) ** 2 for w, x, _ in means)
        rise = sum(w * (x - rows) * y for w, x, y in means)
        row_s = max(self._slope(rise, spread), 0)
        return Cost(max(seconds - rows * row_s, 0), row_s)


class LinkCostMeter(CostMeter):
    """Nothing is known of a link beforehand, so its prior only keeps jitter from being taken for a slope.

    So the prior counts only against the part of a slope that jitter could explain. With little jitter,
    batches of a row or two are enough to show that a link is thin.
    """

    def __init__(self) -> None:
        super().__init__(Cost(0, 0))
        self._noise = 1.0  # The mean square of the fit's errors, in units of `_WIDE_JITTER_S`...
        self._batches = _PRIOR_BATCHES  # ...over this many.

    def observe(self, rows: int, seconds: float) -> None:
        error = min(abs(seconds - self.cost.of(rows)) / _WIDE_JITTER_S, 2)
        self._batches += 1
        self._noise += max(1 / self._batches, _RECENT_BLEND) * (error**2 - self._noise)
        super().observe(rows, seconds)

    def _slope(self, rise: float, spread: float) -> float:
        doubted = rise / (spread + max(min(self._noise, 1) * _PRIOR_ROWS_SQUARED, 1))
        # A batch weighs `_BLEND` in the fit, so this is the standard error of `rise`.
        error = _WIDE_JITTER_S * math.sqrt(max(self._noise, 1 / _PRIOR_ROWS_SQUARED) * _BLEND * spread)
        if rise <= _SURE_ERRORS * error:
            return doubted
        return max(doubted, rise / spread * (1 - (_SURE_ERRORS * error / rise) ** 2))


class StepSize(NamedTuple):
    rows: int
    read_slots: int  # Of its sequences' KV caches, each counted once.
    far_slots: int  # Past `NEAR_SLOTS`, counted for each row.

    def context_s(self, cost: Cost) -> float:
        return self.read_slots * cost.read_slot_s + self.far_slots * cost.far_slot_s


class StepCostMeter:
    """Fits every part of a stage's `Cost` at once, through moving means as `CostMeter` does.

    Steps of single tokens cannot tell a row from the reading of its KV cache. Prompts and chains of drafts,
    which have many rows to a sequence, can.
    """

    def __init__(self, prior: Cost) -> None:
        self.cost = Cost(prior.step_s, prior.row_s)
        # Large steps hide the reading of weights behind their rows, and a fit to those would lose it.
        self._least_step_s = prior.step_s
        self._prior_rises = np.array([0, _PRIOR_ROWS_SQUARED * prior.row_s, 0, 0])
        self._places: dict[tuple[int, int, int], int] = {}
        self._weights, self._means = np.zeros(0), np.zeros((0, 5))  # One step, its size, and its seconds.

    def observe(self, size: StepSize, seconds: float) -> None:
        cost, (rows, read_slots, far_slots) = self.cost, size
        due_s = cost.of(rows) + size.context_s(cost)
        if cost.far_slot_s or not far_slots:
            seconds = min(seconds, 3 * due_s + _OUTLIER_S)
        self._least_step_s, seen = min(self._least_step_s, seconds), (1, *size, seconds)
        kind = rows.bit_length(), (read_slots // _SLOTS).bit_length(), (far_slots // _SLOTS).bit_length() // 2
        if (place := self._places.setdefault(kind, len(self._places))) == len(self._weights):
            self._weights, self._means = np.append(self._weights, 0), np.vstack([self._means, seen])
        np.maximum(self._weights * _FADE, _MIN_WEIGHT, out=self._weights)
        self._weights[place] = weight = min(self._weights[place] + _BLEND, 1)
        self._means[place] += _BLEND / weight * (seen - self._means[place])
        if abs(seconds - due_s) > _CLOSE_ENOUGH * seconds:
            self.cost = self._fit()

    def _fit(self) -> Cost:
        moments = self._means.T * self._weights @ self._means
        spreads = moments[:4, :4] + _PRIOR_SPREADS
        rises = moments[:4, 4] - self._least_step_s * moments[:4, 0] + self._prior_rises
        # No part is negative. One that comes out so is held at zero, and the rest are fitted again.
        while min(parts := np.linalg.solve(spreads, rises).tolist()) < 0:
            part = next(each for each in (3, 2, 0, 1) if parts[each] < 0)
            spreads[part], spreads[:, part], spreads[part, part], rises[part] = 0, 0, 1, 0
        more_step_s, row_s, read_slot_s, far_slot_s = parts
        return Cost(self._least_step_s + more_step_s, row_s, far_slot_s, read_slot_s)


class RecentRows:
    """The mean time that a row has lately taken, fixed costs included. No fitted slope should exceed it."""

    def __init__(self) -> None:
        self._rows = self._seconds = 0.0

    @property
    def row_s(self) -> float:
        return self._seconds / self._rows if self._rows else math.inf

    def observe(self, rows: int, seconds: float, falling_blend: float = _RECENT_BLEND) -> None:
        """`falling_blend` is the weight of rows that were quicker than the mean."""
        if rows:
            blend = falling_blend if seconds < rows * self.row_s else _RECENT_BLEND
            self._rows += blend * (rows - self._rows)
            self._seconds += blend * (seconds - self._seconds)


class Rate:
    """An amount a second, over about the last `span_s`."""

    def __init__(self, span_s: float) -> None:
        self._span_s = span_s
        self._per_s = 0.0
        self._at_s = -math.inf

    def add(self, amount: float, now_s: float) -> None:
        self._per_s = self.per_s(now_s) + amount / self._span_s
        self._at_s = max(now_s, self._at_s)

    def per_s(self, now_s: float) -> float:
        return self._per_s * math.exp(min(self._at_s - now_s, 0) / self._span_s)
