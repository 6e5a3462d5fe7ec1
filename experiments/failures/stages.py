"""Stages in trouble, and stages that run stale rows as if nothing could spare them."""

import numpy as np

from relay.backend.interface import Rows
from relay.ring.interface import Step
from relay.ring.later_stages import LastStage, MiddleStage
from relay.ring.stage_cache import StepOutput

SLOWNESS = 3  # Times the cost of a row.
PAUSE_ROWS, PAUSE_EVERY_S = 12_500, 3.0  # Half a second, at 40 us a row.


class SlowStage(MiddleStage):
    def step(self, now_s):
        step = super().step(now_s)
        return step and Step(SLOWNESS * step.rows)


class PausingStage(MiddleStage):
    _pause_s = PAUSE_EVERY_S

    def step(self, now_s):
        step = super().step(now_s)
        if step is None or now_s < self._pause_s:
            return step
        self._pause_s = now_s + PAUSE_EVERY_S
        return Step(step.rows + PAUSE_ROWS)


class UnskippingLastStage(LastStage):
    """Pays for the rows that it knows to be wrong. Its `skipped_rows` are those that it could have spared."""

    def step(self, now_s):
        before = self._load_meter.skipped_rows
        if (step := super().step(now_s)) is None:
            return None
        wrong = self._load_meter.skipped_rows - before
        taken, verification, ran, began_s = self._running
        computed = len(ran.computed)
        column = np.zeros(len(ran.outputs) + wrong, np.int32)
        paid = StepOutput(column, Rows(column, column, column), column[: computed + wrong])
        self._running = taken, verification, paid, began_s
        return Step(step.rows + wrong)


def unfenced(kind: type) -> type:
    """A rollback waits its turn, so the stale windows queued ahead of it are run. The output is the same."""

    class Unfenced(kind):
        def receive(self, message, now_s):
            effects = super().receive(message, now_s)
            for window in message.windows:
                if state := self._cache.sequences.get(window.sequence):
                    state.fence_epoch = 0
            return effects

    return Unfenced
