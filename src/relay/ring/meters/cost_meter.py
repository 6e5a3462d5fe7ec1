"""Small online estimators, which learn what a step or a link costs from how long batches really take."""

import math

from relay.ring.messages import Cost

_BLEND = 0.15  # The weight of one observation among those of its size.
_FADE = 0.995  # Sizes not seen lately count for less, but never for nothing.
_MIN_WEIGHT = 0.02
_PRIOR_ROWS_SQUARED = 200  # Sizes must spread this far before they say more about the slope than the prior.
_OUTLIER_S = 0.02  # A pause of the process is not a cost of the batch.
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


class ContextMeter:
    """The extra time that a row takes for each slot of a long context: see `row_weight`."""

    def __init__(self) -> None:
        self._slots = self._seconds = 0.0

    @property
    def far_slot_s(self) -> float:
        return max(self._seconds, 0) / self._slots if self._slots else 0

    def observe(self, far_slots: int, extra_s: float) -> None:
        self._slots += _BLEND * (far_slots - self._slots)
        self._seconds += _BLEND * (extra_s - self._seconds)


class RecentRows:
    """The mean time that a row has lately taken, fixed costs included. No fitted slope should exceed it."""

    def __init__(self) -> None:
        self._rows = self._seconds = 0.0

    @property
    def row_s(self) -> float:
        return self._seconds / self._rows if self._rows else math.inf

    def observe(self, rows: int, seconds: float) -> None:
        if rows:
            self._rows += _RECENT_BLEND * (rows - self._rows)
            self._seconds += _RECENT_BLEND * (seconds - self._seconds)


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
