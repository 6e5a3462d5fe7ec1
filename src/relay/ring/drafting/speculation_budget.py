"""The speculation budget: the seconds that speculation has really saved the streams, less those it cost.

The price chooses drafts by what they should gain. This budget stops speculation when that proves wrong.

- A right draft *saves* its stream the time by which it left before the verdict that confirmed it.
- All of speculation's work *costs* every stream the time by which it holds them up: rows that off would not
  have sent, steps that carry nothing else, the drafter's passes, its taps, and the tending of the trees.
- Each stream brings an *allowance*, a small share of its life, with which speculation may be tried.

What must always hold: once the average stream's *funds* are spent, speculation *pauses*, and does no work.
The funds never exceed the slowdown guard's *reserve*, so what some streams save cannot put another under the
floor. Accounts end with their streams, so no stream pays for what an earlier one gained.
See journal/ledger.md.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median_low
from typing import NamedTuple

from relay.ring.messages import Cost
from relay.ring.meters.cost_meter import Rate
from relay.ring.meters.timer import Stopwatch, Timer
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.sequence import Sequence
from relay.speculation.interface import Drafter
from relay.speculation.windows import Window

ALLOWANCE = 0.02  # The rest of the floor's 5% is for errors in what the costs are taken to be.
# A start costs before it saves. So a drafter is lent this much more, times its *promise*: the share of a trip
# that it should save at its proven hit rate.
_CREDIT = 0.025
_SAVED_SHARE = 0.9  # Of a saving. The rest is for errors in the costs, which grow with the gains.
_DRAFTING_SHARE = 0.5  # Of the funds, which drafts may spend in a trip, before their verdicts are back.
_LEAST_DRAFTS = 2  # A step may always carry these.
_READING_SHARE = 0.3  # Of the funds, in a trip. What is read earns nothing unless some are left for drafts.
_READING_SPAN_S = 0.5
_WAKING_TRIPS = 12  # A rest lasts until the allowance of this many trips is in hand, to pay for a new start.
_SETTLING_TRIPS = 3
_REVIEW_S = 0.05  # Accounts are added up this often. Costs count at once.
_REVIEWED_A_SECOND = 1000  # At most, since each costs the first stage a few microseconds.
_TAP_SHARE = 0.5  # Of a row's bytes, at most.


class Passes(NamedTuple):
    """The rows that the drafter ran in one step."""

    noted: int
    drafted: int
    read: int  # Of those drafted: the text that it had to catch up on.


@dataclass(slots=True)
class _Account:
    opened_s: float
    cost_before_s: float  # The budget's total as it opened.
    saved_s: float = 0.0


class SpeculationBudget:
    """With no accounts it never pauses, so a fixed depth opens none."""

    def __init__(self, budget: TokenBudget, own_cost: Cost, layers: int, stopwatch: Stopwatch) -> None:
        """The first stage has this many `layers`, and costs `own_cost` until it has been measured."""
        self.timer = Timer(stopwatch)  # For all of speculation's work on this stage.
        self.drafter: Drafter | None = None
        self.is_paused = False
        self.is_asleep = False  # It has paused so long that no draft is left. Counting would only cost time.
        self._budget, self._own_cost, self._layers = budget, own_cost, layers
        self._accounts: dict[Sequence, _Account] = {}
        self._funds_s = 0.0
        self._short_s = 0.0  # How far a poor stream's are below that, while the floor is in danger.
        self._reading = Rate(_READING_SPAN_S)  # Seconds of it.
        self._read_s = self._pass_s = 0.0  # The last trip's reading, and the last pass's fixed cost.
        self._cost_s = 0.0  # In all, to a stream that had always been there.
        self._most_cost_s = math.inf  # That total, once the slowdown guard's reserve is spent.
        self._past: deque[tuple[float, float]] = deque()  # The times and totals of the last trip's reviews.
        self._review_s = self._worked_s = -math.inf

    def open(self, sequence: Sequence, now_s: float) -> None:
        if not self._accounts:
            self._review_s, self.is_paused, self.is_asleep = -math.inf, False, False
        self._accounts[sequence] = _Account(now_s, self._cost_s)

    def close(self, sequence: Sequence) -> None:
        self._accounts.pop(sequence, None)

    def review(
        self,
        take_saved_s: Callable[[int], float],
        answer_tokens: float,
        promise: float,
        is_any_behind: bool,
        reserve_s: Callable[[float], float],
        now_s: float,
    ) -> None:
        """Decide whether to rest. `answer_tokens` is the usual length of an answer.

        The guard's charge does not reach reading. So while `is_any_behind`, the poorest funds bound that. If
        the drafter has `promise`, the median's do, since the poorest stream is one that it has yet to read.
        """
        if not self._accounts:
            return
        if self.is_asleep and now_s < self._review_s:
            return
        trip_s = self._budget.idle_trip_s
        if now_s >= self._review_s:
            # What is saved is part of a trip, which without speculation would have been shorter.
            unslowed, funds_s = _SAVED_SHARE * (1 - self._slowing(now_s)), []
            allowance = ALLOWANCE + _CREDIT * promise
            for sequence, account in self._accounts.items():
                account.saved_s += unslowed * take_saved_s(sequence.number)
                life_s = now_s - account.opened_s + trip_s * sequence.tokens_to_come(answer_tokens)
                funds_s.append(allowance * life_s + account.saved_s - (self._cost_s - account.cost_before_s))
            self._funds_s = min(sum(funds_s) / len(funds_s), left_s := reserve_s(answer_tokens))
            self._most_cost_s = self._past[0][1] + left_s  # The guard has yet to see the last trip's cost.
            self._review_s = now_s + max(_REVIEW_S, len(funds_s) / _REVIEWED_A_SECOND)
            poor_s = median_low(funds_s) if promise else min(funds_s)
            self._short_s = is_any_behind * max(self._funds_s - poor_s, 0)
        spare_s = min(self._funds_s, self._most_cost_s - self._cost_s)
        self.is_paused = spare_s < (ALLOWANCE * _WAKING_TRIPS * trip_s if self.is_paused else 0)
        self.is_asleep = self.is_paused and now_s - self._worked_s >= _SETTLING_TRIPS * self._budget.trip_s

    def _slowing(self, now_s: float) -> float:
        """The share of the last trip that was due to speculation."""
        past = self._past
        while len(past) > 1 and past[1][0] <= now_s - self._budget.trip_s:
            past.popleft()
        then_s, cost_then_s = past[0] if past else (-math.inf, 0)
        past.append((now_s, self._cost_s))
        return min((self._cost_s - cost_then_s) / max(now_s - then_s, _REVIEW_S), 1)

    def has_just_stopped(self, now_s: float) -> bool:
        return self.is_paused and now_s - self._worked_s < _SETTLING_TRIPS * self._budget.trip_s

    def charge(self, windows: tuple[Window, ...], draft_rows: float, passes: Passes, now_s: float) -> None:
        """For a step that has been run. Work counts as what it took, or should have taken if that is more."""
        if self.is_asleep:
            self.timer.take_s()
            return
        budget, due_s = self._budget, 0.0
        if drafter := self.drafter:
            parts = (drafter.note_share, passes.noted), (drafter.draft_share, passes.drafted)
            due_s = sum(share * self._layer_cost.of(rows) for share, rows in parts if rows)
        self._reading.add(passes.read * self._drafter_row_s, now_s)
        self._read_s = self._reading.per_s(now_s) * budget.trip_s
        due_s += self.taps_s(windows)
        most_s = 3 * due_s + budget.longest_step_s  # More is a pause of the process.
        own_s = max(due_s, min(self.timer.take_s(), most_s))
        self._pass_s = own_s - passes.drafted * self._drafter_row_s if passes.drafted else 0
        is_extra = bool(windows) and all(window.start >= window.committed_slots for window in windows)
        cost_s = budget.delay_by_s(draft_rows, own_s, is_extra, now_s)
        self._cost_s, self._funds_s = self._cost_s + cost_s, self._funds_s - cost_s
        if not self.is_paused:
            self._worked_s = now_s

    def taps_s(self, windows: tuple[Window, ...]) -> float:
        tap_s = self._tap_s
        return tap_s and tap_s * sum([len(window.tapped_slots) for window in windows])

    def draft_room(self, room: int, now_s: float) -> int:
        """How much of a step's `room` for drafts can be paid for."""
        budget = self._budget
        if not (self._accounts and budget.trip_s):
            return room
        step_funds_s = _DRAFTING_SHARE * self._funds_s * min(budget.last_step_s / budget.trip_s, 1)
        paid_for = step_funds_s / budget.delay_by_s(1, self._drafter_row_s, False, now_s)
        # With fewer drafts than take as long as the drafter's pass, that would outweigh what they save.
        return min(room, int(max(paid_for, self._pass_s / budget.row_s, _LEAST_DRAFTS)))

    @property
    def text_budget(self) -> float:
        """What the drafter may spend on reading the texts of all streams. See `Path`."""
        return self._rows_to_read(self._layer_cost.row_s)

    @property
    def reading_budget(self) -> float:
        """How much of that its next pass may spend. See `Hints`."""
        return self._rows_to_read(self._layer_cost.row_s, self._read_s)

    @property
    def lead_in_rows(self) -> int | None:
        """Of a prompt's end, for one stream. None if the drafter wants no taps."""
        if not (self.drafter and self.drafter.taps):
            return None
        rows = self._rows_to_read(self._drafter_row_s) / max(len(self._accounts), 1)
        return int(min(rows, self.drafter.lead_in_rows))

    def _rows_to_read(self, row_s: float, spent_s: float = 0) -> float:
        left_s = max(_READING_SHARE * (self._funds_s - self._short_s) - spent_s, 0)
        return left_s / row_s if row_s else math.inf

    @property
    def _layer_cost(self) -> Cost:
        """Of one of the first stage's layers. A drafter's work is a share of that."""
        own = self._budget.loads[0].cost if self._budget.loads else self._own_cost
        return Cost(own.step_s / self._layers, own.row_s / self._layers)

    @property
    def _tap_s(self) -> float:
        """How long a head's taps of one row hold the slowest link."""
        taps = len(self.drafter.taps) if self.drafter and self.drafter.lead_in_rows else 0
        return taps and taps * _TAP_SHARE * self._budget.link_row_s

    @property
    def _drafter_row_s(self) -> float:
        return self.drafter.draft_share * self._layer_cost.row_s + self._tap_s if self.drafter else 0
