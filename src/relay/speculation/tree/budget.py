"""The draft budget, which all requests share: a draft token is sent if its expected gain exceeds the price.

The *price* is the number of tokens that one more row costs all other streams by delaying them.
`relay.ring.scheduling.token_budget` derives it from the ring's load. So a predictable request drafts deep, a
hard one stays shallow, and a close call sends both candidates, with no setting for any of these. As the price
rises the drafter is run on fewer rows, and finally not at all.
"""

import math
from collections.abc import Callable, Container, Mapping
from typing import NamedTuple, Protocol

from relay.speculation.interface import Candidates
from relay.speculation.tree.forest import Drafts, Forest
from relay.speculation.tree.queries import Queries
from relay.speculation.tree.selection import Rules, Terms

RULES = Rules()
_QUERY_PRICE = 0.6  # Above this price the drafter is not run: hardly any of its drafts would be sent.
# What is noted now may help drafts long after the present queue has gone. So noting goes on at any price, if
# it takes no more than this share of the ring. Dearer noting is paid for by the queries.
_CHEAP_NOTING_SHARE = 0.035
# A query's gain is computed as the draft that it adds. But averting a reject saves a whole trip's tokens.
# So its cost is divided by those, down to this share.
_QUERY_DISCOUNT = 0.3
_LEAST_QUERIED = 1.3  # Times the price. A row that gains less than this seldom has a child worth sending.
# The guards give no credit to a drafter that is right less often. It is asked only where n-grams are unsure.
_PROVEN_HIT_RATE = 0.35
_GOOD_HIT_RATE = 0.25  # A drafter that is right less often never holds up a step.
_POOR_HIT_RATE = 0.15  # Below this it *rests*, unless its hits would repay a pass on a single row.
_RECORD_FADE = 0.99  # With each draft. Time forgives nothing, or every pause would start the trial again.
_PROBE_SHARE = 0.005  # Of the first stage's time, in which a resting drafter is tried on one stream.
_PROBES_A_STREAM = 16  # Moving on is dear, since a head must first read the next stream's text.
_AHEAD_SHARE = 0.25  # Of a step's cost, which drafting ahead of it may add: journal/sibling-drafter.md.
_SPARING_SHARE = 0.7  # Of the streams in such a pass: those whose drafts are sent, and so spare a reading.
_PASS_SHARE = 0.5  # Of the price. That is for a row, which holds up every stage; a pass holds up only one.
_BLEND = 0.2  # The weight of the newest step in a moving mean.

# Runs the drafter at once. It is offered if that needs no state from the stage, and no prompt would wait.
DraftAhead = Callable[[Queries], Candidates]


class DraftPlan(NamedTuple):
    """The drafts to send in one step, by sequence, and what the drafter is to do after the step."""

    drafts: Mapping[int, Drafts] = {}
    queries: Queries | None = None
    noting: bool = False  # The drafter is to note the step's rows.
    tapped: Container[int | None] = ()  # The sequences whose feedback the drafter wants.


class DraftPolicy(Protocol):
    @property
    def always_notes(self) -> bool:
        """Whether the drafter notes even the chunks of long prompts, which have no plan."""

    @property
    def proven_hit_rate(self) -> float:
        """How often the drafter has lately been right. Zero unless that has shown it to be good."""

    def plan(self, forest: Forest, terms: Terms, ahead: DraftAhead | None) -> DraftPlan:
        """Choose this step's drafts. `Forest.begin_step` has been called."""


class DraftBudget:
    """`--speculation adaptive`."""

    def __init__(self, query_rows: float | None, note_rows: float = 0, levels_ahead: int = 0) -> None:
        """Drafting after one row costs as much as `query_rows` rows of the stage. None means no drafter."""
        self._query_rows, self._note_rows, self._levels_ahead = query_rows, note_rows, levels_ahead
        self.always_notes = self._notes_cheaply(price=1)
        self._surplus = 0.0  # A moving mean of what a pass of the drafter gains beyond its cost.
        self._hits = self._trials = 1.0
        self._probed: int | None = None  # The stream on which a resting drafter is tried...
        self._probes = 0  # ...and how often it has been.
        self._asked_s = -math.inf  # When the drafter was last run.

    def plan(self, forest: Forest, terms: Terms, ahead: DraftAhead | None) -> DraftPlan:
        terms = terms._replace(rules=RULES, usual_speed=forest.usual_speed(terms.mean_speed, terms.now_s))
        # The fairness boost lowers the price for slow streams. So before drafting is switched off for all,
        # look at the price that the slowest one would pay.
        price = forest.least_price(terms) if terms.price >= _QUERY_PRICE else terms.price
        may_query = self._query_rows is not None and price < _QUERY_PRICE
        hits, trials = forest.take_drafter_record()
        fade = _RECORD_FADE**trials
        self._hits, self._trials = self._hits * fade + hits, self._trials * fade + trials
        pass_cost = terms.price * ((self._query_rows or 0) + self._note_rows) * (1 + terms.fixed_rows)
        is_resting = self._hit_rate < min(pass_cost, _POOR_HIT_RATE)
        terms = terms._replace(has_drafter=may_query and not is_resting and self._surplus > 0)
        ahead = ahead if may_query and self._hit_rate >= _GOOD_HIT_RATE else None
        if price < 1 and terms.room > 0:
            if ahead:
                terms = terms._replace(room=self._grow_ahead(forest, terms._replace(is_ahead=True), ahead))
            terms = terms._replace(room=forest.grow_best_first(terms))
        drafts, queries = forest.drafts(), None
        tapped: Container[int | None] = ()
        if may_query:
            has_had_its_pass = ahead and not self._is_cheap(passes=1)
            queries = None if is_resting or has_had_its_pass else self._queries(forest, terms)
            queries = queries or self._probe(forest, terms)
            tapped = (self._probed,) if is_resting else forest
        noting = self._notes_cheaply(price) or terms.has_drafter or queries is not None
        return DraftPlan(drafts, queries, noting, tapped)

    def _notes_cheaply(self, price: float) -> bool:
        return min(price, 1) * self._note_rows <= _CHEAP_NOTING_SHARE

    def _is_cheap(self, passes: int) -> bool:
        return passes * (self._query_rows or 0) <= _AHEAD_SHARE

    def _grow_ahead(self, forest: Forest, terms: Terms, ahead: DraftAhead) -> int:
        """Returns the room that is left. A draft that waits for the next step is late by that step.

        One drafted now is late only by a pass, and shares this step's reading of the KV cache. So even a dear
        drafter makes its one pass now. At a long context, that reading repays further passes too.
        """
        pass_rows, _ = self._cost(terms)
        terms = terms._replace(room=forest.grow_best_first(terms))
        for level in range(self._levels_ahead):
            if terms.room <= 0 or not (queries := self._queries(forest, terms)):
                break
            spared_rows = _SPARING_SHARE * terms.read_share * queries.read_slots
            if level and not self._is_cheap(passes=level + 1) and spared_rows < pass_rows:
                break
            forest.take_candidates(queries, ahead(queries))
            terms = terms._replace(room=forest.grow_best_first(terms))
        return terms.room

    def _cost(self, terms: Terms) -> tuple[float, float]:
        """Of the drafter, in rows: a pass, and each row of it. Its weights show the least that it can be."""
        least = self._query_rows or 0
        return max(least * terms.fixed_rows, terms.pass_rows), max(least, terms.query_rows)

    @property
    def _hit_rate(self) -> float:
        return self._hits / self._trials

    @property
    def proven_hit_rate(self) -> float:
        rate = (self._hits - 1) / self._trials
        return rate if rate >= _PROVEN_HIT_RATE else 0

    def _probe(self, forest: Forest, terms: Terms) -> Queries | None:
        """One row now and then, so that a drafter that is not in use can show that it has improved."""
        if self._probed not in forest or self._probes >= _PROBES_A_STREAM:
            self._probed, self._probes = forest.newest_but(self._probed), 0
        pass_s = ((self._query_rows or 0) + self._note_rows) * terms.step_s
        if terms.now_s < self._asked_s + pass_s / _PROBE_SHARE:
            return None
        queries = forest.queries(terms, 0, only=self._probed)
        self._probes += len(queries.draws)
        return self._ask(queries, terms) if queries.draws else None

    def _ask(self, queries: Queries, terms: Terms) -> Queries:
        self._asked_s = terms.now_s
        return queries

    def _queries(self, forest: Forest, terms: Terms) -> Queries | None:
        """The rows to run the drafter on. None if together they would not repay a pass's fixed cost."""
        assert self._query_rows is not None
        pass_rows, query_rows = self._cost(terms)
        discount = max(_QUERY_DISCOUNT, 1 / terms.tokens_a_trip)
        queries = forest.queries(terms, discount * terms.price * query_rows, _LEAST_QUERIED * terms.price)
        gain = queries.gain
        if not self._notes_cheaply(terms.price):  # It is paid on every row, so only real profit can repay it.
            profit = self._hit_rate * (gain - terms.price * len(queries.draws))
            gain = profit - terms.price * self._note_rows * (terms.fixed_rows + queries.offered)
        surplus = gain - _PASS_SHARE * terms.price * pass_rows
        if queries.offered:
            self._surplus += _BLEND * (surplus - self._surplus)
        return self._ask(queries, terms) if surplus > 0 else None


class FixedDepth(NamedTuple):
    """`--speculation fixed:N`, for comparison: N drafts in flight for each stream, whatever the load."""

    depth: int
    always_notes: bool = False
    proven_hit_rate: float = 0

    def plan(self, forest: Forest, terms: Terms, ahead: DraftAhead | None) -> DraftPlan:
        forest.grow_chains(self.depth, terms.room, terms.now_s)
        return DraftPlan(forest.drafts())
