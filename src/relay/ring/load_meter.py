"""Everything that one stage measures of itself, summed up as the `Load` that travels to the first stage."""

import numpy as np

from relay.ring.cost_meter import ContextMeter, CostMeter, Rate, RecentRows
from relay.ring.link_meter import LinkMeter
from relay.ring.messages import Cost, Load
from relay.ring.stage_cache import StageCache, StepOutput
from relay.speculation.row_weight import NEAR_SLOTS

_BUSY_SPAN_S = 1.0
_FAR_SLOTS_A_ROW = 512  # A step with more than this teaches the cost of context, and not that of rows.


class LoadMeter:
    def __init__(self, prior: Cost) -> None:
        self.link = LinkMeter()
        self.skipped_rows = 0
        self._steps, self._recent = CostMeter(prior), RecentRows()
        self._context, self._drafts = ContextMeter(), CostMeter(Cost(prior.step_s, 0))
        self._busy = Rate(_BUSY_SPAN_S)
        self._held_s = 0.0

    @property
    def cost(self) -> Cost:
        """The fit is of the rows that were run, but the first stage paces all rows by it.

        After a failover most are only recalled. The few that run are streams' newest tokens, a window
        each, and on a slow processor the dearest rows that there are.
        """
        fit = self._steps.cost
        return Cost(fit.step_s, min(fit.row_s, self._recent.row_s), self._context.far_slot_s)

    def observe_step(self, ran: StepOutput, arrived_s: float, began_s: float, now_s: float) -> None:
        self._held_s = max(now_s - arrived_s, 0)
        self._recent.observe(len(ran.outputs), now_s - began_s)
        if rows := len(ran.computed):
            self._learn_cost(rows, _far_slots(ran), now_s - began_s)
            self._busy.add(now_s - began_s, now_s)

    def observe_drafts(self, rows: int, prompt_rows: int, seconds: float) -> None:
        """A step of the last stage. Its `rows` are those that arrived to be sampled at, skipped or not."""
        if rows > prompt_rows:
            self._drafts.observe(rows, max(seconds - prompt_rows * self._steps.cost.row_s, 0))

    def _learn_cost(self, rows: int, far_slots: int, seconds: float) -> None:
        if far_slots > rows * _FAR_SLOTS_A_ROW:
            self._context.observe(far_slots, seconds - self._steps.cost.of(rows))
        else:
            self._steps.observe(rows, max(seconds - far_slots * self._context.far_slot_s, 0))

    def load(self, cache: StageCache, now_s: float) -> Load:
        return Load(
            cost=self.cost,
            held_s=self._held_s,
            busy_share=min(self._busy.per_s(now_s), 1),
            link_row_s=self.link.row_s,
            link_queue_s=self.link.queue_s,
            used_pages=cache.layers.used_pages,
            fenced_windows=cache.fenced_windows,
            fenced_rows=cache.fenced_rows,
            skipped_rows=self.skipped_rows,
            draft_row_s=self._drafts.cost.row_s,
            non_finite_steps=cache.nan_guard.events,
        )


def _far_slots(ran: StepOutput) -> int:
    return int(np.maximum(ran.rows.slots[ran.computed] - NEAR_SLOTS, 0).sum())
