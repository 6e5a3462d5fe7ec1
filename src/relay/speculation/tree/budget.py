"""The draft budget, which all requests share: a draft token is sent if its expected gain exceeds the price.

The *price* is the number of tokens that one more row costs all other streams by delaying them.
`relay.ring.token_budget` derives it from the ring's load. So a predictable request drafts deep, a hard one
stays shallow, and a close call sends both candidates, with no setting for any of these. As the price rises
the drafter is run on fewer rows, and finally not at all.
"""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

from relay.speculation.interface import Candidates
from relay.speculation.tree.forest import Drafts, Forest
from relay.speculation.tree.queries import Queries
from relay.speculation.tree.selection import Rules, Terms

RULES = Rules()
_QUERY_PRICE = 0.6  # Above this price the drafter is not run: hardly any of its drafts would be sent.
# Above this price the drafter does not even note rows. It is the higher of the two because a prompt that is
# noted now will help drafts long after the present queue has gone.
_NOTE_PRICE = 0.9
# Running the drafter on a row is charged at this share of its true cost. Its gain is computed as the drafts
# that it adds, which leaves out the whole trip that each averted reject saves.
_QUERY_DISCOUNT = 0.3
_LEAST_QUERIED = 1.3  # Times the price. A row that gains less than this seldom has a child worth sending.
# A drafter that is right less often than this never holds up a step, and is run only at far lower prices. Its
# record fades, and is then made up of a few imagined hits. So one that has been rested is tried again, a few
# rows a second.
_GOOD_HIT_RATE, _IMAGINED_HITS, _RECORD_SPAN_S = 0.25, 1.0, 20.0
_AHEAD_SHARE = 0.7  # Of a step's fixed cost, which drafting ahead of it may add.
_BLEND = 0.2  # The weight of the newest step in a moving mean.


class Conditions(NamedTuple):
    """The state of the ring as a step is decided."""

    price: float  # The tokens that one more row costs all other streams. At one, no draft can pay.
    load_share: float  # The share of the price that is due to load, and not to queues.
    far_share: float  # See `row_weight`.
    room: int  # How many rows of this step drafts may take.
    step_s: float  # How long the last step took.
    fixed_rows: float  # A step's fixed cost, in rows.
    tokens_per_s: float
    now_s: float
    # Runs the drafter at once, if it needs no row's state from the stage, and no prompt would wait for it.
    draft_ahead: Callable[[Queries], Candidates] | None = None


class DraftPlan(NamedTuple):
    """The drafts to send in one step, by sequence, and what the drafter is to do after the step."""

    drafts: Mapping[int, Drafts] = {}
    queries: Queries | None = None
    noting: bool = False  # The drafter is to note the step's rows.
    wants_feedback: bool = False


class DraftPolicy(Protocol):
    def plan(self, forest: Forest, conditions: Conditions) -> DraftPlan:
        """Choose this step's drafts. `Forest.begin_step` has been called."""


class DraftBudget:
    """`--speculation adaptive`."""

    def __init__(self, query_rows: float | None) -> None:
        """Drafting after one row costs as much as `query_rows` rows of the stage. None means no drafter."""
        self._query_rows = query_rows
        self._surplus = 0.0  # A moving mean of what a pass of the drafter gains beyond its cost.
        self._hits = self._trials = self._recorded_s = 0.0

    def plan(self, forest: Forest, conditions: Conditions) -> DraftPlan:
        terms = Terms(
            price=conditions.price,
            load_share=conditions.load_share,
            far_share=conditions.far_share,
            room=conditions.room,
            step_s=conditions.step_s,
            mean_speed=conditions.tokens_per_s / len(forest),
            has_drafter=False,
            now_s=float(conditions.now_s),
            rules=RULES,
        )
        skill = min(self._hit_rate(forest, terms.now_s) / _GOOD_HIT_RATE, 1)
        query_price = _QUERY_PRICE * skill**2
        # The fairness boost lowers the price for slow streams. So before drafting is switched off for all,
        # look at the price that the slowest one would pay.
        price = forest.least_price(terms) if terms.price >= query_price else terms.price
        may_query = self._query_rows is not None and price < query_price
        terms = terms._replace(has_drafter=may_query and self._surplus > 0)
        if price < 1 and terms.room > 0:
            terms = terms._replace(room=forest.grow_best_first(terms))
            if may_query and skill == 1 and conditions.draft_ahead:
                self._grow_deeper(forest, terms, conditions)
        return DraftPlan(
            forest.drafts(),
            self._queries(forest, terms, conditions.fixed_rows) if may_query else None,
            noting=price < _NOTE_PRICE,
            wants_feedback=may_query,
        )

    def _grow_deeper(self, forest: Forest, terms: Terms, conditions: Conditions) -> None:
        """A level that waits for the next step is late by that step. One drafted now, only by a pass."""
        assert self._query_rows and conditions.draft_ahead
        for _ in range(int(_AHEAD_SHARE / self._query_rows)):
            if terms.room <= 0 or not (queries := self._queries(forest, terms, conditions.fixed_rows)):
                break
            forest.take_candidates(queries, conditions.draft_ahead(queries))
            terms = terms._replace(room=forest.grow_best_first(terms))

    def _hit_rate(self, forest: Forest, now_s: float) -> float:
        (hits, trials), fade = (
            forest.take_drafter_record(),
            math.exp(min(self._recorded_s - now_s, 0) / _RECORD_SPAN_S),
        )
        self._hits, self._trials, self._recorded_s = (
            self._hits * fade + hits,
            self._trials * fade + trials,
            now_s,
        )
        return (self._hits + _IMAGINED_HITS) / (self._trials + _IMAGINED_HITS)

    def _queries(self, forest: Forest, terms: Terms, fixed_rows: float) -> Queries | None:
        """The rows to run the drafter on. None if together they would not repay a pass's fixed cost."""
        assert self._query_rows is not None
        row_cost = terms.price * self._query_rows
        queries = forest.queries(terms, _QUERY_DISCOUNT * row_cost, _LEAST_QUERIED * terms.price)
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
