"""How many of the right drafts' rows take the place of rows that speculation off would have sent meanwhile.

Off sends a row for each stream in each trip. Right drafts beyond that hold up a stream that gains nothing,
just as wrong ones do: with all of them taken to be free, such a stream ran at 0.62 of off (journal/ledger.md).
"""

from relay.ring.cost_meter import Rate
from relay.ring.token_budget import TokenBudget

_SPAN_S = 0.5


class PlainRows:
    def __init__(self, budget: TokenBudget) -> None:
        self._budget = budget
        self._accepted, self._others = Rate(_SPAN_S), Rate(_SPAN_S)
        self._ends_s: list[float] = []  # When streams that have ended early would have.

    def on_end(self, plain_end_s: float) -> None:
        self._ends_s.append(plain_end_s)

    def on_arrival(self) -> None:
        """Its client may have been waiting for an answer that ended early. Off would not have had both."""
        self._ends_s = sorted(self._ends_s)[:-1]

    def replaced_by(self, accepted: int, others: int, now_s: float) -> float:
        """Of the tokens just committed, some were `accepted` drafts, and the `others` need rows anyway."""
        self._accepted.add(accepted, now_s)
        self._others.add(others, now_s)
        if not accepted:
            return 0
        budget, self._ends_s = self._budget, [end_s for end_s in self._ends_s if end_s > now_s]
        plain_per_s = (budget.streams + len(self._ends_s)) / (budget.trip_s + budget.last_step_s / 2)
        lacking_per_s = max(plain_per_s - self._others.per_s(now_s), 0)
        return accepted * min(lacking_per_s / self._accepted.per_s(now_s), 1)
