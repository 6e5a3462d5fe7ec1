"""One budget for all requests' drafts: a row goes if it is worth the price that the ring's load sets.

So an easy request runs deep, a hard one shallow, and a close call sends both choices, with no
setting for any of these. As the price rises, the drafter is asked less, and at last not at all.
"""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from relay.speculation.tree.forest import Drafts, Forest
from relay.speculation.tree.queries import Queries
from relay.speculation.tree.selection import Rules, Terms

RULES = Rules()
_QUERY_PRICE = 0.6  # Above this, hardly any of the drafter's tokens could be afforded.
_NOTE_PRICE = 0.9  # Higher, because a prompt is remembered for drafts long after its queue has gone.
# A query that averts a reject gains a whole trip, which is worth several of the tokens that `doubt` counts.
_QUERY_DISCOUNT = 0.3
_BLEND = 0.2


class Conditions(NamedTuple):
    """How the ring stands as a step is decided."""

    price: float  # The tokens that one more row costs all other streams. At one, no draft can pay.
    load_share: float  # Of the price: due to other streams, and not to queues.
    far_share: float  # See `row_weight`.
    room: int  # For drafts.
    step_s: float
    fixed_rows: float  # A step's fixed cost, in rows.
    tokens_per_s: float
    now_s: float


class DraftPlan(NamedTuple):
    """Speculation's part in one step."""

    drafts: Mapping[int, Drafts] = {}
    queries: Queries | None = None
    noting: bool = False  # The drafter is to remember the step's rows.
    wants_feedback: bool = False


class DraftPolicy(Protocol):
    def plan(self, forest: Forest, conditions: Conditions) -> DraftPlan:
        """Grow the trees, whose step has begun."""


class DraftBudget:
    def __init__(self, query_rows: float | None) -> None:
        """One query of the drafter costs as much as `query_rows` rows of the stage. None if there is none."""
        self._query_rows = query_rows
        self._surplus = 0.0  # What the drafter's recent passes gained, or would have, beyond their cost.

    def plan(self, forest: Forest, conditions: Conditions) -> DraftPlan:
        price, load_share, far_share, room, step_s, _, tokens_per_s, now_s = conditions
        mean_speed = tokens_per_s / len(forest)
        terms = Terms(price, load_share, far_share, room, step_s, mean_speed, False, float(now_s), RULES)
        price = forest.least_price(terms) if price >= _QUERY_PRICE else price
        may_query = self._query_rows is not None and price < _QUERY_PRICE
        terms = terms._replace(has_drafter=may_query and self._surplus > 0)
        if price < 1 and room > 0:
            forest.grow_best_first(terms)
        return DraftPlan(
            forest.drafts(),
            self._queries(forest, terms, conditions.fixed_rows) if may_query else None,
            noting=price < _NOTE_PRICE,
            wants_feedback=may_query,
        )

    def _queries(self, forest: Forest, terms: Terms, fixed_rows: float) -> Queries | None:
        """Every stream waits for a pass's fixed cost, so it runs only if its rows gain more than that."""
        assert self._query_rows is not None
        row_cost = terms.price * self._query_rows
        queries = forest.queries(terms, _QUERY_DISCOUNT * row_cost)
        surplus = queries.gain - row_cost * fixed_rows
        if queries.offered:
            self._surplus += _BLEND * (surplus - self._surplus)
        return queries if surplus > 0 else None


class FixedDepth(NamedTuple):
    """`--speculation fixed:N`, for comparison: N drafts in flight for each stream, whatever the load."""

    depth: int

    def plan(self, forest: Forest, conditions: Conditions) -> DraftPlan:
        forest.grow_chains(self.depth, conditions.room, conditions.now_s)
        return DraftPlan(forest.drafts())
