"""The least that a token would take with speculation off, and so the most that drafts can have cost it.

No ring runs both ways at once. So this is the trip of an ideal ring with the same streams and prompts, which are
so evenly spread that none ever waits for a step.
"""

from relay.ring.cost_meter import Rate
from relay.ring.messages import Load
from relay.ring.token_budget import TokenBudget

_SPAN_S = 0.5
_FALLING_BLEND, _RISING_BLEND = 0.1, 0.003  # Drafts also cost time that nobody reports, as if on the wire.
_ROUNDS = 6  # Of the search for an ideal step's rows. Stopping early errs on the low side too.


class PlainTrip:
    def __init__(self, budget: TokenBudget) -> None:
        self.prompt_rows = Rate(_SPAN_S)
        self._budget = budget
        self._wire_s = 0.0  # The part of a trip that no row lengthens.

    def on_trip(self, trip_s: float, loads: tuple[Load, ...]) -> None:
        held_s = sum([load.held_s + load.link_queue_s for load in loads])
        wire_s = max(trip_s - held_s, self._budget.wire_s)
        blend = _FALLING_BLEND if wire_s < self._wire_s else _RISING_BLEND
        self._wire_s = max(self._wire_s + blend * (wire_s - self._wire_s), self._budget.wire_s)

    def least_s(self, now_s: float) -> float:
        """An ideal step carries the rows that came while the last one ran."""
        budget, rows, prompt_rows_per_s = self._budget, 1.0, self.prompt_rows.per_s(now_s)
        for _ in range(_ROUNDS):
            step_s = budget.step_s + rows * budget.row_s * budget.last_row_weight
            rows = max((budget.streams / self._trip_s(rows) + prompt_rows_per_s) * step_s, 1)
        return self._trip_s(rows)

    def _trip_s(self, rows: float) -> float:
        rows *= self._budget.last_row_weight
        steps_s = (max(each.cost.of(rows), each.least_step_s) + rows * each.link_row_s for each in self._budget.loads)
        return self._wire_s + sum(steps_s)

_MOST = 1.5

class Audit:
    def __init__(self, budget):
        self.plain, self._budget = PlainTrip(budget), budget
        self._since, self._trips = {}, []
        self._audit_s = self._audited_cost_s = self._last_charged = self._last_bound = 0.0

    def on_tokens(self, tokens, outcomes, cost_s, now_s):
        for (number, _), outcome in zip(tokens, outcomes):
            if since := self._since.pop(number, None):
                self._trips.append(now_s - since)
            if outcome.slot is None:
                self._since[number] = now_s
        if now_s < self._audit_s + self._budget.trip_s or not _MOST:
            return 0
        charged, last = cost_s - self._audited_cost_s, max(self._last_charged, 0)
        bound = last
        if sum(self._trips):
            bound = max(1 - self.plain.least_s(now_s) * len(self._trips) / sum(self._trips), 0) * (now_s - self._audit_s)
        low, high = sorted((bound, self._last_bound))
        more = min(max(last, low), high, _MOST * last) - last
        self._trips, self._audit_s, self._audited_cost_s, self._last_charged, self._last_bound = [], now_s, cost_s + more, charged, bound
        return more
