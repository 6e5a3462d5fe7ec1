"""How long a token would have taken with speculation off, given how long it has taken now.

No ring runs both ways at once, so this takes the larger of two estimates, each of which errs on the low side:
the trip of an ideal ring with the same streams, and the time taken less the most that drafts can have added.
Both count the streams that have ended early, and would still be running with speculation off.

What must always hold: once drafts have stopped, they are blamed for nothing, whatever else slows the ring.
"""

import math
from typing import NamedTuple

from relay.ring.messages import Cost, Load
from relay.ring.meters.cost_meter import Rate
from relay.ring.scheduling.token_budget import TokenBudget

_SPAN_S = 0.5
_FALLING_BLEND, _RISING_BLEND = 0.1, 0.003  # Drafts also cost time that nobody reports, as if on the wire.
_FULL_POWER = 4  # Queues begin only as a ring is nearly full.
_ROUNDS = 6  # Of the search for an ideal step's rows. Stopping early errs on the low side too.


class Carried(NamedTuple):
    """The rows of one step."""

    tokens: int  # One for each sequence that has committed rows in it...
    prompts: int  # ...and the rest of those.
    drafts: int
    is_queried: bool  # The drafter is run before or after it.
    taps_s: float  # How long its taps hold the slowest link.


class DraftDelay:
    def __init__(self, budget: TokenBudget) -> None:
        self.extra_share = 1.0  # Of draft rows. The rest take the place of rows that off would have sent.
        self._budget = budget
        self._plain_ends_s: list[float] = []  # When streams that have ended early would have.
        self._tokens, self._prompts, self._drafts = (Rate(_SPAN_S) for _ in range(3))  # Rows.
        self._needed_steps = Rate(_SPAN_S)  # Those with committed rows.
        self._overhead = Rate(_SPAN_S)  # Seconds of the drafter, and of steps that carry only drafts.
        self._overhead_from_s: tuple[float, float] | None = None  # The last step's start, and its rows' end.
        self._link_load = Rate(_SPAN_S)  # Seconds of the slowest link: taps, and batches of drafts alone.
        self._links_s = self._links_added_s = 0.0  # A trip's wait at links, and the drafts' part of it.
        self._wire_s = 0.0  # The part of a trip that no row lengthens.
        self._quickest = math.inf, 0.0  # The shortest trip so far, and its time on the wire.
        self._ideal_s = 0.0
        self._share = self._most_s = 0.0  # What drafts add: a share of the time in stages, up to a limit.
        self._full_share = 0.0  # Or on a full ring, this share of the whole time.

    def plain_s(self, token_s: float, ahead_s: float = 0) -> float:
        """For a token that took this long to go round, having waited for its step.

        `ahead_s` is a pass of the drafter before that step. It may be rare, and yet always hit one stream.
        """
        in_stages_s = max(min(self._share * max(token_s - self._wire_s, 0), self._most_s), ahead_s)
        added_s = in_stages_s + self._links_added_s
        return min(max(self._ideal_s, token_s - max(added_s, self._full_share * token_s)), token_s)

    def on_end(self, plain_end_s: float) -> None:
        """With speculation off, the stream would have loaded the ring until then."""
        self._plain_ends_s.append(plain_end_s)

    def on_arrival(self) -> None:
        """Its client may have been waiting for an answer that ended early. Off would not have had both."""
        self._plain_ends_s = sorted(self._plain_ends_s)[:-1]

    @property
    def _plain_streams(self) -> int:
        return self._budget.streams + len(self._plain_ends_s)

    def on_step(self, rows: Carried, now_s: float) -> None:
        self._tokens.add(rows.tokens, now_s)
        self._prompts.add(rows.prompts, now_s)
        self._drafts.add(rows.drafts, now_s)
        self._needed_steps.add(rows.tokens > 0, now_s)
        self._link_load.add(rows.taps_s + (not rows.tokens) * self._budget.link_step_s, now_s)
        if rows.drafts or rows.is_queried:
            unneeded_s = 0 if rows.tokens else self._budget.step_s
            self._overhead_from_s = now_s, now_s + self._budget.last_step_s - unneeded_s

    def on_free(self, now_s: float) -> None:
        """The first stage could begin another step. So the last one, with its drafter, took until now."""
        if self._overhead_from_s:
            (began_s, from_s), self._overhead_from_s = self._overhead_from_s, None
            self._overhead.add(max(min(now_s, began_s + self._budget.longest_step_s) - from_s, 0), now_s)

    def on_any_trip(self, trip_s: float, loads: tuple[Load, ...]) -> None:
        """Even an empty batch's, which shows the wire best."""
        if trip_s < self._quickest[0]:
            self._quickest = trip_s, _on_wire_s(trip_s, loads)

    def on_trip(self, trip_s: float, loads: tuple[Load, ...], now_s: float) -> None:
        """One that has brought verdicts."""
        wire_s = max(_on_wire_s(trip_s, loads), self._quickest[1])
        blend = _FALLING_BLEND if wire_s < self._wire_s else _RISING_BLEND
        self._wire_s += (blend if self._ideal_s else 1) * (wire_s - self._wire_s)
        self._links_s += _FALLING_BLEND * (sum([load.link_queue_s for load in loads]) - self._links_s)
        budget = self._budget
        self._plain_ends_s = [end_s for end_s in self._plain_ends_s if end_s > now_s]
        step = Cost(budget.step_s, budget.row_s * budget.last_row_weight)
        ring = Cost(
            self._wire_s + sum([load.cost.step_s for load in loads]),
            sum([load.cost.row_s + load.link_row_s for load in loads]) * budget.last_row_weight,
        )
        self._ideal_s = ring.of(self._ideal_rows(ring, step, now_s))
        self._weigh_drafts(step, now_s)

    def _ideal_rows(self, ring: Cost, step: Cost, now_s: float) -> float:
        """Of a step, were the streams so evenly spread that none waited: the rows that come while it runs."""
        rows, prompt_rows_per_s = 1.0, self._prompts.per_s(now_s)
        for _ in range(_ROUNDS):
            rows = max((self._plain_streams / ring.of(rows) + prompt_rows_per_s) * step.of(rows), 1)
        return rows

    def _weigh_drafts(self, step: Cost, now_s: float) -> None:
        """Without drafts, steps would be shorter by the drafts' share of their time, prompts aside."""
        budget = self._budget
        steps, tokens, drafts = (
            each.per_s(now_s) for each in (self._needed_steps, self._tokens, self._drafts)
        )
        # Off sends a row for each stream in each trip. Right drafts in place of those are no delay,
        # but any more hold up a stream that gains nothing just as wrong ones do.
        plain_tokens = min(
            self._plain_streams / (budget.trip_s + budget.last_step_s / 2), budget.tokens.per_s(now_s)
        )
        in_place = min(max(plain_tokens - tokens, 0), drafts)
        self.extra_share = 1 - in_place / drafts if drafts else 1
        drafting = (drafts - in_place) * step.row_s + self._overhead.per_s(now_s)
        stepping, decoding = steps * max(step.step_s, step.row_s), (tokens + in_place) * step.row_s
        # Jitter looks like a queue. So drafts get only the share of it for which they hold the slowest link.
        link_share = (drafts - in_place) * budget.link_row_s + self._link_load.per_s(now_s)
        # Besides, a token crosses every link together with the drafts of its own batch.
        beside_s = steps and (drafts - in_place) / steps * budget.all_links_row_s
        self._links_added_s = min(link_share * self._links_s + beside_s, self._links_s)
        if not (drafting and steps):
            self._share = self._most_s = self._full_share = 0
            return
        # On a full ring tokens queue for room, and would have had all that drafts have taken.
        self._full_share = budget.fullness(now_s) ** _FULL_POWER * drafting / (drafting + decoding)
        # Shorter steps would hold fewer tokens too, but for those that a quicker trip brings back sooner.
        held_share = max(1 - self._wire_s / budget.trip_s, 0)
        self._share = drafting / (drafting + stepping + held_share * decoding)
        # A token waits out one step, and has one at each stage. What prompts add to those is not the drafts'.
        self._most_s = self._share * (budget.stages + 1) * (drafting + stepping + decoding) / steps


def _on_wire_s(trip_s: float, loads: tuple[Load, ...]) -> float:
    """Too little if batches were merged: the trip is then the last one's, and the waits are the first's."""
    return max(trip_s - sum([load.held_s + load.link_queue_s for load in loads]), 0)
