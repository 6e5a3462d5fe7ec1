"""The least time that a step must take, so that a small model can stand in for a large one.

By default there is none. The drafter is charged as the share of one layer's weights that it runs.
"""

from typing import NamedTuple

from relay.ring.machine import Step
from relay.ring.messages import Cost
from relay.worker.loading import Loaded


class LeastTimes(NamedTuple):
    layers_s: float  # Until the step's windows may leave.
    drafter_s: float  # From then until the next step may begin.


def least_times(step: Step, loaded: Loaded, layer_cost: Cost) -> LeastTimes:
    def pass_s(layers: float, rows: int) -> float:
        return layers * layer_cost.of(rows) if rows else 0

    drafter = loaded.drafter
    drafter_s = (
        pass_s(drafter.note_share, step.noted) + pass_s(drafter.draft_share, step.drafted) if drafter else 0
    )
    return LeastTimes(pass_s(loaded.layers.count, step.rows), drafter_s)
