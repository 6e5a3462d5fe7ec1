"""The token budget: how many rows the first stage may send in a step, and the price of a draft row.

Every stage and link reports a fitted `Cost`: a step takes `step_s + rows * row_s`. The *bottleneck* is the
one with the largest `row_s`. Everything here follows from those reports, so nothing is configured.

Two things must be avoided. Steps of unbounded size form convoys: all streams end up in one batch, and only
one stage works at a time. And a queue anywhere but at the first stage delays committed tokens, because only
the first stage can put them ahead of prompts and drafts.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Sequence
from statistics import median_low

from relay.ring.messages import Cost, Load
from relay.ring.meters.cost_meter import Rate
from relay.ring.sizes import BATCH_BYTES, MAX_STEP_BYTES
from relay.speculation.row_weight import row_weight

# The size of a step. See journal/step-timing.md.
_STEP_RATIO = 2.4  # A step's rows may take this many times its fixed cost...
_MAX_STEP_RATIO = 9.6  # ...or up to this many, when prompts are piling up and throughput is what counts.
WAITING_STEPS = 10  # Steps grow so as to clear the waiting queue in this many.
_MIN_STEP_S, _MIN_LONG_STEP_S = 0.01, 0.025  # A step's rows may always take this long, in those two cases.
_MIN_STEP_ROWS, MAX_STEP_ROWS = 16, 2048
_MAX_EFFICIENT_S = 1.0  # No step is made longer than this just to fill a batch.
_EVENNESS = 1.4  # A step may carry this many times its even share of the streams.
# When committed rows fill a step, drafts may still add this share to it: the step's fixed cost is paid
# anyway. That holds only if the first stage is the bottleneck. A link has no fixed cost to share.
_EXTRA_DRAFT_SHARE = 0.6

# The size of a long prompt's chunk. See journal/long-prompts.md.
_MAX_CHUNK_BYTES = 2 * 2**20  # A token may wait for one of these on each link...
_MAX_LAYER_S = 0.1  # ...and for one layer of a chunk at each stage.
_FETCH_SHARE = 1 / 8  # Fetching a stage's weights costs at least this share of `efficient_rows`.

# When to stop sending.
_MIN_TIMEOUT_S, _TIMEOUT_TRIPS = 1.0, 3  # The ring is down after the longer of these with no answer.
_MIN_OVERDUE_S = 0.5  # No batch is overdue sooner than this.
_QUEUE_ALLOWANCE_S = 0.03  # Queueing up to this is put down to jitter, and to steps that are out of phase.
_MAX_LINK_DEBT_S = 1.0  # Or small errors would add up over a long flood, and hold drafts back long after it.

# The price of a draft. See journal/draft-budget.md.
_PRICE_SCALE = 1.1  # The optimum is flat from 1 to 2.
# The share of an idle trip that it takes to draft and run a token of each stream. A drafter's row counts for
# more than a stage's, since all of them fall on the first stage.
_AMPLE_ROOM, _NO_ROOM, _QUERY_WEIGHT = 0.7, 0.85, 2
_MIN_PRICE = 0.002
_MAX_LOAD = 0.98  # Keeps `1 / (1 - load)` finite.
# A new ring has measured little, and cheap drafts would flood a thin link. So its price starts high, and
# falls to the real one over this time.
_SLOW_START_PRICE, _SLOW_START_S = 0.3, 1.5
# By then a slow ring has seen too few tokens to know how often drafts are right. So the fall also takes
# this many tokens, of which one that was drafted counts for several.
_SLOW_START_TOKENS, _TOKENS_A_HIT = 64, 16
_PROMPT_GRACE_S = 0.05  # A prompt may wait this long before drafts give way to it.
_PROMPT_PATIENCE_S = 0.3  # If it must wait this much longer, no draft is worth its delay.
# Streams that resume this fast are another ring's, and late already. No draft is worth delaying the rest.
_TAKEOVER_STREAMS, _TAKEOVER_SPAN_S, _TAKEOVER_PRICE = 12, 0.15, 4.0

# Measuring.
_BLEND = 0.1  # The weight of a new sample in a moving mean.
_RATE_SPAN_S = 1.0
_CLEARLY_SLOWER = 1.5  # A later stage or link counts as the bottleneck only if it is this much slower.
_FIRST_SCORE_RATIO = 2  # Until a score has been timed, it is taken to cost this many rows through all layers.
_MIN_ROW_S = 1e-6  # Avoids dividing by zero.
_MAX_UNANSWERED = 4096  # Batches whose times of sending are remembered.


class TokenBudget:
    def __init__(
        self, costs: list[Cost], row_bytes: int, now_s: float, efficient_rows: int = 1, layers: int = 1
    ) -> None:
        self._max_chunk_s = min(layers * _MAX_LAYER_S, _MAX_EFFICIENT_S)
        self._efficient_rows = efficient_rows
        self._max_step_rows = min(MAX_STEP_ROWS, MAX_STEP_BYTES // row_bytes)
        self._max_chunk_rows = min(MAX_STEP_ROWS, -(-_MAX_CHUNK_BYTES // row_bytes))
        self._batch_rows = BATCH_BYTES / row_bytes  # What a batch weighs on a link, besides its rows.
        self.stages = len(costs)
        self.serial = self.answered = 0  # The latest batch to have left, and the latest to have come back.
        self.trip_s = 0.0  # Round the ring: a moving mean.
        self._wire_s = math.inf  # The least that a batch has taken, as an empty one does.
        self.loads: tuple[Load, ...] = ()
        self.rows, self.tokens = Rate(_RATE_SPAN_S), Rate(_RATE_SPAN_S)  # Sent, and committed.
        self.resumed = Rate(_TAKEOVER_SPAN_S)  # Streams that were admitted in mid-answer.
        self.streams = 0  # Those past their prompts.
        self.needed_rows = Rate(_RATE_SPAN_S)  # Those sent that were not drafts.
        self.step_s = median_low(cost.step_s for cost in costs)  # A typical stage's fixed cost.
        self._most_step_s = 2 * self.step_s  # As yet it is what a whole step of one row took.
        self.row_s = max(*(cost.row_s for cost in costs), _MIN_ROW_S)  # The bottleneck's.
        self.score_s = _FIRST_SCORE_RATIO * sum(cost.row_s for cost in costs)  # See `Load.score_s`.
        self.far_share = 0.0  # See `row_weight`. All counts of rows in this class are weighted by it...
        self.read_share = 0.0  # ...and by this.
        self._read_slots = 0.0  # For each window: a moving mean.
        self._sent: deque[tuple[int, float]] = deque(maxlen=_MAX_UNANSWERED)  # Serials, and when they left.
        self._answered_s = now_s
        self._drained_s = now_s  # When the bottleneck should have got through all that has been sent.
        self._carried_s = now_s  # When the slowest link should have, with all that goes beside the rows.
        self._queue_s = 0.0  # The time that a batch spends queueing after the first stage.
        # The first stage's time beyond its steps' fixed cost. Unlike `row_s`, it counts the drafter too.
        self._own_load = Rate(_RATE_SPAN_S)
        self._steps = Rate(_RATE_SPAN_S)
        self._began_s: float | None = None  # When the last step began. None if the stage has been idle since.
        self._last_rows = 0.0
        self.last_row_weight = 1.0  # The mean, in the last step.
        self._held_share = 1.0  # The share of a trip that is spent in stages and queues.
        self.first_is_bottleneck = True
        self._carrying_from_s = math.inf  # When rows first came back.
        self._evidence = 0  # Of how drafts fare, in tokens.

    @property
    def last_step_s(self) -> float:
        return self.step_s + self._last_rows * self.row_s

    @property
    def idle_trip_s(self) -> float:
        """What a trip takes with nothing else on the ring."""
        return (self._wire_s if self.trip_s else 0) + self.stages * (self.step_s + self.row_s)

    def savable_share(self, query_rows: float) -> float:
        """Of a trip, by drafts that are all right: its time on the wire, as far as the ring has room."""
        if not self.trip_s:
            return 0
        taken = (
            self.streams * self.row_s * (self.token_weight + _QUERY_WEIGHT * query_rows) / self.idle_trip_s
        )
        room = min(max((_NO_ROOM - taken) / (_NO_ROOM - _AMPLE_ROOM), 0), 1)
        return room * self._wire_s / self.idle_trip_s

    @property
    def longest_step_s(self) -> float:
        return self.step_s + self._longest_rows_s + self._min_step_rows * self.row_s

    @property
    def usual_step_s(self) -> float:
        return self.step_s + self.step_rows(0) * self.row_s

    @property
    def _longest_rows_s(self) -> float:
        """Prompts' rows are the cheapest, and fill the largest steps, so a fit may overstate `step_s`."""
        grown_s = _MAX_STEP_RATIO * min(self.step_s, self._most_step_s)
        return max(grown_s, _STEP_RATIO * self.step_s, _MIN_LONG_STEP_S)

    @property
    def _min_step_rows(self) -> int:
        """Enough rows to use the weights efficiently. A linear `Cost` cannot show that for an MoE."""
        efficient = min(self._efficient_rows * self.last_row_weight, _MAX_EFFICIENT_S / self.row_s)
        return max(_MIN_STEP_ROWS, int(efficient))

    @property
    def link_row_s(self) -> float:
        return max([load.link_row_s for load in self.loads], default=0)

    @property
    def all_links_row_s(self) -> float:
        return sum([load.link_row_s for load in self.loads])

    @property
    def link_step_s(self) -> float:
        return self._batch_rows * self.link_row_s

    @property
    def links_are_slowest(self) -> bool:
        return self.link_row_s >= self.row_s

    def weight(self, slot: int) -> float:
        return row_weight(slot, self.far_share)

    @property
    def token_weight(self) -> float:
        """What reading its KV cache makes of a usual window of one row."""
        return 1 + self._read_slots * self.read_share

    def weigh(self, windows: Sequence[tuple[int, int]]) -> float:
        """In ordinary rows. Each is given as its first slot and its rows."""
        far_share, read_share = self.far_share, self.read_share
        return sum([rows * row_weight(slot, far_share) + slot * read_share for slot, rows in windows])

    @property
    def score_weight(self) -> float:
        """What scoring a row adds to its weight."""
        return self.score_s / self.row_s

    @property
    def most_scored_rows(self) -> int:
        """In a chunk. They are scored all at once, so no step can go between them as between its layers."""
        rows = max(_MAX_LAYER_S, self._longest_rows_s) / max(self.score_s, _MIN_ROW_S)
        return max(int(rows), _MIN_STEP_ROWS)

    @property
    def _excess_queue_s(self) -> float:
        return max(self._queue_s - _QUEUE_ALLOWANCE_S, 0)

    def flowing(self, now_s: float) -> bool:
        """False when nothing has come back for so long that more rows would only pile up."""
        trip_s = self.trip_s + len(self.loads) * self.longest_step_s
        return now_s - self._answered_s < max(_MIN_TIMEOUT_S, _TIMEOUT_TRIPS * trip_s)

    def is_backed_up(self, now_s: float) -> bool:
        """Whether a batch is long overdue. That shows a queue sooner than any stage's report can."""
        usual_s = max(self.trip_s - self._queue_s, 0) + len(self.loads) * self.longest_step_s / 2
        return bool(self.loads and self._sent) and now_s - self._sent[0][1] > max(2 * usual_s, _MIN_OVERDUE_S)

    def step_rows(self, waiting_rows: int) -> int:
        """The most rows in one step, when this many committed rows are waiting."""
        wanted_s = waiting_rows * self.row_s / WAITING_STEPS
        budget_s = min(max(wanted_s, _STEP_RATIO * self.step_s, _MIN_STEP_S), self._longest_rows_s)
        return min(max(round(budget_s / self.row_s), self._min_step_rows), self._max_step_rows)

    def chunk_rows(self, work_rows: float, weight: float) -> int:
        """The rows of this weight in a chunk, when the long prompts come to `work_rows` in all.

        Each chunk pays a fixed cost, and the last must then pass the other stages. This minimises the sum.
        """
        fixed_s = max(
            self.step_s, _FETCH_SHARE * self._efficient_rows * self.row_s, _MIN_STEP_S / _STEP_RATIO
        )
        best_s = math.sqrt(fixed_s * work_rows * self.row_s / max(self.stages - 1, 1))
        chunk_s = min(best_s, max(self._max_chunk_s - self.step_s, _MAX_STEP_RATIO * self.step_s))
        return min(max(int(chunk_s / (weight * self.row_s)), _MIN_STEP_ROWS), self._max_chunk_rows)

    def room(self, step_rows: int, now_s: float) -> int:
        """The rows that may be sent now: a step's, less those that the bottleneck has yet to get through."""
        return step_rows - int(max(self._drained_s - now_s, 0) / self.row_s)

    def draft_room(self, room: int, left: int) -> int:
        """The rows that drafts may take, when committed rows have `left` this much of the step's `room`."""
        if self._carrying_from_s == math.inf:
            return 0  # Nothing is known of the links yet, and drafts would flood a thin one.
        return max(left, int(_EXTRA_DRAFT_SHARE * room)) if self.first_is_bottleneck else left

    def are_links_behind(self, now_s: float) -> bool:
        """By over half a step. `room` counts only rows, but taps and small batches can fill a link too."""
        return self._carried_s - now_s > self.step_rows(0) * self.row_s / 2

    def even_share(self, streams: int) -> int:
        """How many streams' newest tokens one step may carry, to keep them spread round the ring.

        Stages only ever merge batches. Unless the first stage splits them again, they grow into convoys.
        """
        return math.ceil(_EVENNESS * streams * self.last_step_s / self.trip_s) + 1 if self.trip_s else streams

    def strict_share(self, streams: int, waiting: int) -> int:
        """An `even_share` that undoes convoys: the smallest batches that take every stream once a trip.

        Any smaller would queue at the slowest stage, but never for long enough to merge, and so for ever.
        It is zero while the ring holds that many batches and fewer are `waiting`: they join the next.
        """
        share = 1 + bisect_left(
            range(1, streams + 1), True, key=lambda rows: self._batches_of(rows) * rows >= streams
        )
        return 0 if waiting < share and len(self._sent) * share >= streams else share

    def _batches_of(self, rows: int) -> float:
        """How many of this size the ring holds before they queue at its slowest stage or link."""
        if not self.loads:
            return self.stages
        stages_s = [load.cost.of(rows * self.last_row_weight) for load in self.loads]
        trip_s = self._wire_s + sum(stages_s) + rows * self.all_links_row_s
        return trip_s / max(*stages_s, self.link_step_s + rows * self.link_row_s, _MIN_ROW_S)

    def spare(self, waiting_rows: int, now_s: float) -> float:
        """The share of the next second that committed rows should leave free."""
        return max(1 - (self.needed_rows.per_s(now_s) + waiting_rows / _RATE_SPAN_S) * self.row_s, 0)

    def fullness(self, now_s: float) -> float:
        """Committed rows' share of all that steps of the usual size could carry."""
        return min(self.needed_rows.per_s(now_s) * self.usual_step_s / self.step_rows(0), 1)

    def tokens_a_trip(self, now_s: float) -> float:
        """Of the average stream. Always a float: an integer in `Terms` would compile kernels in mid-step."""
        return max(self.tokens.per_s(now_s) * self.trip_s / max(self.streams, 1), 1.0)

    def is_taking_over(self, now_s: float) -> bool:
        return self.resumed.per_s(now_s) * _TAKEOVER_SPAN_S > _TAKEOVER_STREAMS

    def slow_start_price(self, now_s: float) -> float:
        """The least that `load_price` may be, while the ring is new."""
        age_s = now_s - self._carrying_from_s
        learned = min(age_s / _SLOW_START_S, self._evidence / _SLOW_START_TOKENS)
        return _SLOW_START_PRICE * (1 - learned) if age_s >= 0 else 0

    def price(self, waiting_s: float, now_s: float) -> float:
        """The tokens that a draft must be expected to gain: `load_price`, plus a charge for queues."""
        if self.is_taking_over(now_s):
            return _TAKEOVER_PRICE
        grace_s = _PROMPT_GRACE_S if self.first_is_bottleneck else 0
        queues_s = max(waiting_s - grace_s, 0) + self._excess_queue_s
        return self.load_price(now_s) + queues_s / _PROMPT_PATIENCE_S

    def load_price(self, now_s: float) -> float:
        """The tokens that one more row costs all other streams, by delaying them.

        Roughly `price = tokens_per_s * held_share * row_s / (1 - load)`, for these reasons:
        - One more row keeps the bottleneck busy for `row_s`.
        - Rows pile up meanwhile, and lengthen later steps. As in any queue, the whole delay comes to `row_s /
          (1 - load)`, where `load` is the share of its time that the bottleneck spends on rows.
        - Only the `held_share` of a trip that is spent in stages grows, and not its time on the wire.
        - For each second of delay, the ring loses the `tokens_per_s` that it would have committed.
        - But a row displaces at most its own weight of tokens, and each of those must read its KV cache.
        """
        load = min(max(self.rows.per_s(now_s) * self.row_s, self._own_load.per_s(now_s)), _MAX_LOAD)
        row_s = max(self.row_s, self.loads[-1].draft_row_s if self.loads else 0)
        delay_s = max(row_s * self._held_share / (1 - load), self._delay_when_idle_s(now_s))
        # Each stream commits at least a token a trip. That shows a surge before the measured rate does.
        tokens_per_s = max(self.tokens.per_s(now_s), self.streams / self.trip_s if self.trip_s else 0)
        price = _PRICE_SCALE * tokens_per_s * delay_s
        if self.token_weight > _PRICE_SCALE:
            price = min(price, _PRICE_SCALE / self.token_weight)
        least = self.slow_start_price(now_s)
        return max(price, least, _MIN_PRICE)

    def delay_by_s(self, draft_rows: float, own_s: float, is_extra_step: bool, now_s: float) -> float:
        """How much a step's drafts, and `own_s` of the first stage's time, hold up the average stream.

        Unlike the price, this is not of one row more, but of all of them against none. So only the rows that
        would be there anyway pile up behind them. At any load, a stage that is held for a share of a trip
        keeps that share of the streams waiting.
        """
        needed_load, held = min(self.needed_rows.per_s(now_s) * self.row_s, _MAX_LOAD), self._held_share
        felt = held / (1 - (1 - held) * needed_load)
        row_s = max(self.row_s, self.loads[-1].draft_row_s if self.loads else 0)
        rows_s = draft_rows * max(row_s * felt, self._delay_when_idle_s(now_s))
        met = min((self.last_step_s + own_s) / self.trip_s, 1) if self.trip_s else 1
        return rows_s + own_s * max(felt, met) + is_extra_step * self.step_s * max(felt / 2, met)

    def _delay_when_idle_s(self, now_s: float) -> float:
        """On a nearly idle ring, a row still holds up its own batch at every stage and link."""
        row_s = sum(max(load.cost.row_s, load.draft_row_s) + load.link_row_s for load in self.loads)
        return row_s / max(self._steps.per_s(now_s) * self.trip_s, 1)

    def on_commit(self, tokens: int, accepted: int, now_s: float) -> None:
        self.tokens.add(tokens, now_s)
        self._evidence += tokens + _TOKENS_A_HIT * accepted

    def on_idle(self) -> None:
        self._began_s = None

    def on_windows(self, windows: Sequence[tuple[int, int]], scored_rows: int, now_s: float) -> None:
        """A step leaves with these, given as to `weigh`."""
        self._read_slots += _BLEND * (sum([slot for slot, _ in windows]) / len(windows) - self._read_slots)
        weight = self.weigh(windows)
        self.last_row_weight = weight / sum([rows for _, rows in windows])
        self.on_step(weight + scored_rows * self.score_weight, now_s)

    def on_step(self, rows: float, now_s: float) -> None:
        # A queue that lasts means that `row_s` is too low. Slowing in proportion drains it in a trip or so.
        excess_s = self._excess_queue_s
        slowing = 1 + min(excess_s / self.trip_s, 1) if excess_s else 1  # A real queue is part of the trip.
        # Later stages merge small batches, but each of half the longest step or more pays a fixed cost.
        unmerged = min(2 * rows * self.row_s / self._longest_rows_s, 1)
        later_s = (unmerged * load.cost.step_s + rows * load.cost.row_s for load in self.loads[1:])
        link_s = self.link_step_s + rows / self.last_row_weight * self.link_row_s
        self._drained_s = max(self._drained_s, now_s) + max([rows * self.row_s, link_s, *later_s]) * slowing
        self.rows.add(rows, now_s)
        self._steps.add(1, now_s)
        if self._began_s is not None:
            self._own_load.add(min(max(now_s - self._began_s - self.step_s, 0), self.longest_step_s), now_s)
        self._began_s = now_s
        self._last_rows = rows

    def on_batch(self, rows: int, taps_s: float, now_s: float) -> None:
        """`taps_s` is how long its taps hold the slowest link."""
        behind_s = min(max(self._carried_s - now_s, 0), _MAX_LINK_DEBT_S)
        self._carried_s = now_s + behind_s + self.link_step_s + rows * self.link_row_s + taps_s

    def on_chunk(self, rows: int, weight: float, now_s: float) -> None:
        self.last_row_weight = weight
        self.rows.add(rows * weight, now_s)
        self.needed_rows.add(rows * weight, now_s)

    def on_send(self, began_s: float | None) -> int:
        """Returns the serial number for a batch that is leaving. With no `began_s`, its trip is not timed."""
        self.serial += 1
        if began_s is not None:
            self._sent.append((self.serial, began_s))
        return self.serial

    def on_answer(self, serial: int, loads: tuple[Load, ...], now_s: float) -> float | None:
        """Returns the batch's time round the ring, if it was timed."""
        if not self.answered < serial <= self.serial:
            return None
        self.answered, self._answered_s, trip_s = serial, now_s, None
        while self._sent and self._sent[0][0] <= serial:
            sent_serial, sent_s = self._sent.popleft()
            if sent_serial == serial:
                trip_s = max(now_s - sent_s, _MIN_ROW_S)
                self._wire_s = min(self._wire_s, trip_s)
                self.trip_s += (_BLEND if self.trip_s else 1) * (trip_s - self.trip_s)
        if loads and self.trip_s:
            self._learn(loads)
        return trip_s

    def _learn(self, loads: tuple[Load, ...]) -> None:
        self.loads = loads
        if loads[-1].busy_share > 0:
            self._carrying_from_s = min(self._carrying_from_s, self._answered_s)
        self.step_s = median_low(load.cost.step_s for load in loads)
        self.row_s = max(_MIN_ROW_S, *(max(load.cost.row_s, load.link_row_s) for load in loads))
        # While one stage recomputes, the others recall. They last measured single rows, which cost far more.
        self.far_share = max(loads, key=lambda load: load.busy_share).cost.far_slot_s / self.row_s
        # Stages split a token's cost differently between its row and its reading. The largest sum counts.
        token_s = max(load.cost.row_s + self._read_slots * load.cost.read_slot_s for load in loads)
        self.read_share = max(token_s / self.row_s - 1, 0) / max(self._read_slots, 1)
        self.score_s = loads[-1].score_s or self.score_s
        self.first_is_bottleneck = self.row_s < _CLEARLY_SLOWER * loads[0].cost.row_s
        held_s = sum(load.held_s + load.link_queue_s for load in loads)
        self._held_share += _BLEND * (min(held_s / self.trip_s, 1) - self._held_share)
        unqueued_s = 2 * self.longest_step_s  # Waiting out one step, then running in another.
        queue_s = sum(load.link_queue_s + max(load.held_s - unqueued_s, 0) for load in loads)
        self._queue_s += _BLEND * (queue_s - self._queue_s)
