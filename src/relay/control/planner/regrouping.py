"""Gathers the slow machines of two twins in one of them, since a ring is only as quick as its slowest stage.

Twin stages have each other's layers and pages, so an exchange costs every stream one short gap.
See journal/unequal-twins.md.
"""

from itertools import pairwise

from msgspec.structs import replace

from relay.cluster.plan import Plan, Replaced
from relay.control.planner.decision import Decision
from relay.control.planner.twins import is_at_rest
from relay.control.stopwatch import Stopwatch
from relay.placement.backups import is_filled
from relay.placement.speed import CLEARLY_SLOWER
from relay.store.copies import Backup


class Regrouper:
    def __init__(self) -> None:
        self._worthwhile = Stopwatch[tuple[int, int]]()  # By the twins' generations.

    def regroup(self, decision: Decision, now_s: float) -> None:
        plans, timing = decision.plans, decision.settings.timing
        rings = [plans[ring] for ring, later in pairwise(decision.rings) if plans[ring].twin == later]
        pairs = {(plan.generation, plans[plan.ring + 1].generation): plan for plan in rings}
        better = {key: _better_exchange(decision, plan, plans[plan.ring + 1]) for key, plan in pairs.items()}
        self._worthwhile.observe((key for key, stages in better.items() if stages), now_s)
        for key in self._worthwhile.past(timing.trial_s):
            pair = pairs[key], plans[pairs[key].ring + 1]
            if all(_can_pause(decision, each) for each in pair) and not decision.is_full:
                _exchange(decision, *pair, better[key])


def _better_exchange(decision: Decision, plan: Plan, twin: Plan) -> set[int]:
    """The stages whose exchange would let a crowded pair carry clearly more rows. There may be none."""
    seen = decision.liveness.seen
    ours, theirs = ([seen.rows_s.get(spec.worker, 0) for spec in each.stages] for each in (plan, twin))
    is_crowded = plan.generation in seen.crowded or twin.generation in seen.crowded
    if not (is_crowded and all((*ours, *theirs)) and _are_alike(decision, plan, twin)):
        return set()
    quickest_s = max(map(min, ours, theirs))
    now, regrouped = 1 / max(ours) + 1 / max(theirs), 1 / quickest_s + 1 / max(*ours, *theirs)
    slow = {stage for stage, row_s in enumerate(ours) if row_s > quickest_s}
    return slow if regrouped > CLEARLY_SLOWER * now else set()


def _are_alike(decision: Decision, plan: Plan, twin: Plan) -> bool:
    """In their cities, and in the longest stream that they hold."""
    sites, others = ([spec.worker.site for spec in each.stages] for each in (plan, twin))
    least, most = sorted((plan.capacity_pages, twin.capacity_pages))
    return sites == others and least >= min(most, decision.settings.context_pages)


def _can_pause(decision: Decision, plan: Plan) -> bool:
    liveness = decision.liveness
    is_mirrored = all(is_filled(liveness.seen.backups.get(spec.worker, Backup())) for spec in plan.stages)
    is_old = liveness.age_s(plan) >= decision.settings.timing.memory_s
    is_unchanged = plan == decision.view.plans[plan.ring] and not plan.draining
    return is_mirrored and is_old and is_unchanged and is_at_rest(decision, plan)


def _exchange(decision: Decision, plan: Plan, twin: Plan, stages: set[int]) -> None:
    """Both get the smaller KV cache, or a worker might have to load again, and lose its pages."""
    pages = min(plan.capacity_pages, twin.capacity_pages)
    decision.dissolve(twin.ring)
    for own, other in ((plan, twin), (twin, plan)):
        specs = list(own.stages)
        for at in stages:
            specs[at] = replace(other.stages[at], replaced=Replaced(specs[at].worker.name, "moved"))
        decision.put(replace(own, stages=tuple(specs), capacity_pages=pages))
