"""Makes a twin's survivors a short ring, a *stopgap*, if the other twin is crowded without them.

Until then they are its spares, and keep its pages. Once the twin could be whole again, the stopgap drains, so
that no stream pauses. Its workers are then spares, which `twins` pairs as it does any.
See journal/unequal-twins.md.
"""

from msgspec.structs import replace

from relay.cluster.plan import Member, Plan, twin_of
from relay.control.planner.decision import Decision
from relay.control.planner.forming import in_this_order
from relay.control.planner.handover import is_settled
from relay.control.planner.twins import could_stand_in, is_at_rest
from relay.control.stopwatch import Stopwatch


class Stopgaps:
    def __init__(self) -> None:
        self._alone = Stopwatch[int]()  # The generations of crowded rings that have lost their twins.

    def form(self, decision: Decision, now_s: float) -> None:
        parted = (plan.ring for plan in decision.plans.values() if plan.may_part and not plan.stages)
        others = [decision.plans[twin_of(ring)] for ring in parted if twin_of(ring) in decision.rings]
        crowded = [plan for plan in others if plan.generation in decision.liveness.seen.crowded]
        self._alone.observe((plan.generation for plan in crowded), now_s)
        overdue = self._alone.past(decision.settings.timing.distrust_s)  # A restart takes less.
        for plan in crowded:
            if plan.generation in overdue and is_at_rest(decision, plan) and not decision.is_full:
                _form_beside(decision, plan)


def _form_beside(decision: Decision, plan: Plan) -> None:
    promised = decision.promised()
    free = {each.peer: each for each in decision.spares() if each.peer not in promised}
    workers = [free.pop(spec.spare) for spec in plan.stages if spec.spare in free]
    is_most_of_a_ring = decision.settings.stages / 2 < len(workers) < decision.settings.stages
    if not is_most_of_a_ring or _could_be_its_twin(decision, plan, [*workers, *free.values()]):
        return
    if short := in_this_order(twin_of(plan.ring), workers, decision.settings):
        decision.put(replace(short, may_part=True, is_reordered=False))


def should_give_way(decision: Decision, plan: Plan) -> bool:
    """Whether it is a stopgap that a twin should replace, or one of whose workers is leaving."""
    other = decision.plans.get(twin_of(plan.ring))
    if not (plan.may_part and decision.is_short(plan) and other):
        return False
    own = [*filter(None, (decision.liveness.member(spec.worker) for spec in plan.stages))]
    if any(each.draining for each in own):
        return True
    settled = [each for each in decision.spares() if is_settled(decision, each)]
    return is_at_rest(decision, other) and _could_be_its_twin(decision, other, [*own, *settled])


def _could_be_its_twin(decision: Decision, plan: Plan, workers: list[Member]) -> bool:
    left = [each for each in workers if each.failed_layer is None]
    for spec in plan.stages:
        near = (each for each in left if each.peer.site == spec.worker.site)
        if not (worker := next((each for each in near if could_stand_in(decision, each, plan, spec)), None)):
            return False
        left.remove(worker)
    return True
