"""Everything that one stage measures of itself, summed up as the `Load` that travels to the first stage."""

from collections import deque
from statistics import median_low

import numpy as np
from msgspec.structs import replace

from relay.fields import MAX_SECONDS
from relay.ring.messages import Cost, Load, Work
from relay.ring.meters.cost_meter import CostMeter, Rate, RecentRows, StepCostMeter, StepSize
from relay.ring.meters.link_meter import LinkMeter
from relay.ring.stage_cache import StageCache, StepOutput
from relay.speculation.row_weight import NEAR_SLOTS
from relay.speculation.verifier import Scoring

_BUSY_SPAN_S, _LINK_SPAN_S = 1.0, 2.0
_SCORED_STEPS = 5  # The cost of a score is the median of so many, which a pause does not move.


class LoadMeter:
    def __init__(self, prior: Cost) -> None:
        self.link, self.link_bytes = LinkMeter(), Rate(_LINK_SPAN_S)
        self.skipped_rows = 0
        self.sampling_s = 0.0  # In the step that is under way.
        self._steps, self._recent = StepCostMeter(prior), RecentRows()
        self._drafts = CostMeter(Cost(prior.step_s, 0))
        self._busy = Rate(_BUSY_SPAN_S)
        self._held_s, self._work, self._size = 0.0, Work(), StepSize(0, 0, 0)
        self._scores_s: deque[float] = deque(maxlen=_SCORED_STEPS)

    @property
    def cost(self) -> Cost:
        """The fitted cost of a step, with the cost of a row capped by what rows have lately taken.

        The fit covers only rows that were computed. After a failover most rows are recalled from the prefix
        cache, and the few that are computed are the dearest kind. Uncapped, they would throttle recovery.
        """
        fit = self._steps.cost
        return replace(fit, row_s=min(fit.row_s, self._recent.row_s))

    def observe_scores(self, scoring: Scoring) -> None:
        if scoring.rows:
            self._scores_s.append(min(scoring.seconds / scoring.rows, MAX_SECONDS))

    def observe_step(
        self, ran: StepOutput, arrived_s: float, began_s: float, now_s: float, scoring_s: float | None = None
    ) -> None:
        """`scoring_s` is None unless the step had rows to be scored, and else this stage's time over that.

        Scores have a cost of their own, so they are no part of a row's, nor of the work by which stages are
        compared. And that their rows were recalled says nothing of the rows to come.
        """
        self._held_s, seconds = max(now_s - arrived_s, 0), max(now_s - began_s - (scoring_s or 0), 0)
        if scoring_s is None or len(ran.computed) == len(ran.outputs):
            self._recent.observe(len(ran.outputs), seconds)
        self._size = _size_of(ran)
        if rows := self._size.rows:
            self._steps.observe(self._size, seconds)
            self._busy.add(now_s - began_s, now_s)
            done = self._work
            sampling_s = done.sampling_s + max(self.sampling_s - (scoring_s or 0), 0)
            self._work = Work(done.steps + 1, done.rows + rows, done.seconds + seconds, sampling_s)
        self.sampling_s = 0

    def observe_drafts(self, rows: int, prompt_rows: int, seconds: float) -> None:
        """Learn the last stage's cost of a draft. `rows` counts decode and draft rows, skipped or not.

        Call it after `observe_step`. Contexts have costs of their own, so they are no part of it.
        """
        if rows > prompt_rows:
            others_s = prompt_rows * self._steps.cost.row_s + self._size.context_s(self._steps.cost)
            self._drafts.observe(rows, max(seconds - others_s, 0))

    def load(self, cache: StageCache, now_s: float) -> Load:
        return Load(
            cost=self.cost,
            held_s=self._held_s,
            busy_share=min(self._busy.per_s(now_s), 1),
            link_row_s=self.link.row_s,
            link_queue_s=self.link.queue_s,
            link_bytes_per_s=self.link_bytes.per_s(now_s),
            used_pages=cache.layers.used_pages,
            fenced_windows=cache.fenced_windows,
            fenced_rows=cache.fenced_rows,
            skipped_rows=self.skipped_rows,
            draft_row_s=self._drafts.cost.row_s,
            non_finite_steps=cache.nan_guard.events,
            work=self._work,
            loading=tuple(cache.loading),
            fell_short=tuple(cache.fell_short.items()),
            score_s=median_low(self._scores_s or [0]),
        )


def _size_of(ran: StepOutput) -> StepSize:
    sequences, slots = ran.rows.sequences[ran.computed], ran.rows.slots[ran.computed]
    is_first = np.ones(len(slots), bool)  # Of a window.
    is_first[1:] = sequences[1:] != sequences[:-1]
    return StepSize(len(slots), int(slots[is_first].sum()), int(np.maximum(slots - NEAR_SLOTS, 0).sum()))
