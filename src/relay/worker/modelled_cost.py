"""The least time that a step must take, so that a small model can stand in for a large one.

`--layer-step-ms` and `--layer-row-us` set it, and by default there is none. The drafter is charged as the
share of one layer's weights that it runs.
"""

from typing import NamedTuple

from relay.ring.interface import Step
from relay.ring.messages import Cost
from relay.worker.loading import Loaded


class LeastTimes(NamedTuple):
    layers_s: float  # Until the step's windows may leave.
    drafter_s: float  # From then until the next step may begin.


class ModelledCost(NamedTuple):
    layer: Cost  # The least that one layer takes.

    def least_times(self, step: Step, loaded: Loaded) -> LeastTimes:
        layers_s = self._pass_s(step.share * loaded.layers.count, step.rows)
        if not (drafter := loaded.drafter):
            return LeastTimes(layers_s, 0)
        noting_s = self._pass_s(drafter.note_share, step.noted)
        drafting_s = self._pass_s(drafter.draft_share, step.drafted)
        return LeastTimes(layers_s, noting_s + drafting_s)

    def _pass_s(self, layers: float, rows: int) -> float:
        return layers * self.layer.of(rows) if rows else 0
