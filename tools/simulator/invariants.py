"""What must hold at every moment of a run, checked by rules of the simulator's own.

The protocol mends most mistakes by itself, so one that would rarely show in the tokens is caught here.
"""

from relay.cluster.plan import View
from relay.ring.interface import Effect, Forward
from relay.ring.messages import Batch
from tools.simulator.virtual_time import SimulationError

FINGERPRINT = "weights=simulated"


def check_plans(view: View) -> None:
    placed = [spec.worker for plan in view.plans.values() for spec in plan.stages]
    if len(set(placed)) < len(placed):
        raise SimulationError(f"a worker is in two places: {view.plans}")
    fingerprints = {member.fingerprint for member in view.members.values() if member.peer in placed}
    if len(fingerprints) > 1 or any(FINGERPRINT not in each.split() for each in fingerprints):
        raise SimulationError(f"a worker was given a stage, though it has other weights: {view.plans}")


class WindowOrder:
    """Each window that a stage hands on begins exactly where the last one ended, or opens a later epoch."""

    def __init__(self, name: str) -> None:
        self._name = name
        # Epoch and next slot, by generation and sequence.
        self._latest: dict[tuple[int, int], tuple[int, int]] = {}

    def check(self, effects: list[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Forward) and isinstance(effect.message, Batch):
                self._check_batch(effect.message)

    def _check_batch(self, batch: Batch) -> None:
        for window in batch.windows:
            epoch, slot = self._latest.get((batch.generation, window.sequence), (-1, 0))
            opens = window.epoch > epoch and window.rollback is not None
            if not opens and (window.epoch, window.start) != (epoch, slot):
                raise SimulationError(f"after slot {slot} of epoch {epoch}, {self._name} ran {window}")
            self._latest[batch.generation, window.sequence] = window.epoch, window.start + len(window.tokens)
