"""Replaces stages that still work: those that are draining, stragglers, or away from their own city.

A new generation ends every sequence on its ring. So a ring with a twin is first marked as draining,
which has the gateways move its streams across, and the two twins take turns.
"""

from msgspec.structs import replace

from relay.control.plan import Member, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.repair import is_broken, replacement, with_worker
from relay.control.planner.sizing import affordable_pages, spec_for
from relay.placement.stragglers import SLOW_RATIO, TYPICAL_STEP_ROWS


def hand_over(decision: Decision, ring: int, draining_for_s: float) -> bool:
    """Do what can be done now. Returns whether the ring should be draining."""
    plan, seen = decision.plans[ring], decision.liveness.seen
    is_idle = plan.generation in seen.idle
    twin = decision.plans[plan.twin] if plan.twin in decision.rings and plan.twin is not None else None
    if twin is None or is_broken(decision, twin.ring):
        decision.put(_reassigned(decision, plan, may_go_home=is_idle))
        return _has_draining_worker(decision, decision.plans[ring])
    if twin.draining and (not plan.draining or twin.ring < ring):
        return False
    if _regroup(decision, plan, twin):
        return False
    wanted, is_covered = _reassigned(decision, plan, may_go_home=True), seen.is_answering(twin)
    if plan.draining and is_covered and (is_idle or draining_for_s >= decision.settings.timing.drain_s):
        # Going home is never worth a gap in the streams, so only an idle ring does it.
        reassigned = _reassigned(decision, plan, may_go_home=is_idle)
        decision.put(reassigned)
        if reassigned != plan:
            return _has_draining_worker(decision, reassigned)
    return (plan.draining or is_covered) and (wanted != plan or _has_draining_worker(decision, plan))


def _regroup(decision: Decision, plan: Plan, twin: Plan) -> bool:
    """Bring stages back to their home cities when there are no spares. Returns whether it did.

    Each twin may hold the worker that the other needs, so that neither can go home alone. This ring then
    takes its twin's workers for its displaced stages, and the twin is formed afresh. They have those stages'
    pages, so the streams pause only for as long as it takes to place them again.
    """
    specs, liveness = (*plan.stages, *twin.stages), decision.liveness
    pairs = enumerate(zip(plan.stages, twin.stages, strict=True))
    wanted = {stage: other.worker for stage, (spec, other) in pairs if spec.worker.site != spec.home}
    would_fit = sorted(spec.worker.site for spec in specs) == sorted(spec.home for spec in specs)
    if not (wanted and would_fit and all(map(liveness.seen.is_answering, (plan, twin)))):
        return False
    members = {stage: member for stage, peer in wanted.items() if (member := liveness.member(peer))}
    able = (stage for stage, member in members.items() if _is_at_home(decision, member, plan.stages[stage]))
    is_mirrored = min(map(liveness.age_s, (plan, twin))) >= 2 * decision.settings.timing.distrust_s
    if len(list(able)) < len(wanted) or not is_mirrored:
        return False
    decision.dissolve(twin.ring)
    for stage, member in members.items():
        decision.put(with_worker(decision, decision.plans[plan.ring], stage, member))
    return True


def _has_draining_worker(decision: Decision, plan: Plan) -> bool:
    return any(decision.liveness.is_draining(spec.worker) for spec in plan.stages)


def _reassigned(decision: Decision, plan: Plan, may_go_home: bool) -> Plan:
    liveness, taken = decision.liveness, list[Member]()
    for stage, spec in enumerate(plan.stages):
        able = (s for s in decision.spares() if s not in taken and _is_better(decision, s, spec))
        is_away = may_go_home and spec.worker.site != spec.home
        is_leaving = is_away or liveness.is_draining(spec.worker) or liveness.is_straggler(spec.worker)
        if is_leaving and (worker := replacement(decision, plan, spec, list(able))):
            taken.append(worker)
            plan = with_worker(decision, plan, stage, worker)
    return _with_largest_cache(decision, plan) if may_go_home else plan


def _is_better(decision: Decision, spare: Member, spec: StageSpec) -> bool:
    if decision.liveness.is_straggler(spec.worker):
        spare_s, own_s = (each.cost.of(TYPICAL_STEP_ROWS) for each in (spec_for(spare, spec.layers), spec))
        return spare_s <= SLOW_RATIO * own_s
    return decision.liveness.is_draining(spec.worker) or _is_at_home(decision, spare, spec)


def _with_largest_cache(decision: Decision, plan: Plan) -> Plan:
    """A repair never enlarges the KV cache, because the stages that survived might have to load again."""
    members = [(decision.liveness.member(spec.worker), spec.layers) for spec in plan.stages]
    pages = min(affordable_pages(each, layers, decision.settings) if each else 0 for each, layers in members)
    return replace(plan, capacity_pages=max(pages, plan.capacity_pages))


def _is_at_home(decision: Decision, spare: Member, spec: StageSpec) -> bool:
    """Whether the spare is in the stage's home city, and that city has been healthy for a while."""
    peer, liveness = spare.peer, decision.liveness
    settled = liveness.present_for_s(peer) >= decision.settings.timing.distrust_s
    return peer.site == spec.home and settled and not liveness.live_culprits(peer.site)
