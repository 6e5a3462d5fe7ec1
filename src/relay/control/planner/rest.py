"""Lets the planner skip a decision while every ring is sound and nothing has changed."""

from relay.cluster.plan import View
from relay.placement.monitor import Observation

# Some changes wait for a time that began with the last change, and none may be later than this share of that.
LATENESS = 0.02
LONGEST_S = 5.0
LEAST_PER_RING_S = 0.04  # A decision takes about a hundredth of this.


class Rest:
    def __init__(self) -> None:
        self._known: object = None
        self._since_s = self._until_s = 0.0

    def lasts(self, view: View, seen: Observation, now_s: float) -> bool:
        known = view, seen.idle, seen.crowded, seen.stragglers, set(seen.unheard_s)
        if known != self._known or not _is_sound(view, seen):
            self._known, self._since_s = known, now_s
        elif now_s < self._until_s:
            return True
        least_s = LEAST_PER_RING_S * len(view.plans)
        self._until_s = now_s + min(max(LATENESS * (now_s - self._since_s), least_s), LONGEST_S)
        return False

    def end(self) -> None:
        """A change has been decided, and its commit may fail."""
        self._known = None


def _is_sound(view: View, seen: Observation) -> bool:
    rings = [plan for plan in view.plans.values() if plan.stages]
    is_moving = any(
        plan.draining or plan.next or any(spec.successor for spec in plan.stages) for plan in rings
    )
    return bool(rings) and all(map(seen.is_answering, rings)) and not is_moving
