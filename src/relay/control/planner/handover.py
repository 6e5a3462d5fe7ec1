"""Replaces stages that still work: those that are draining, stragglers, too small, or away from their city.
A stage that is long in loading gives way too, to a spare that has loaded first.

A planned move fills its successor first, and then switches. The worker is named as the stage's *successor*,
so that it loads the layers and is sent the pages, and gets the stage once the stage says that it has them.
Unless the stage's own worker is leaving, the other is no smaller, or in place of a straggler, at least has
room for more than the ring's KV cache. To move a stage to another city, change its `home`.

A ring's twin is filled already, and a ring that has one switches to that: it is marked as draining,
which has the gateways move its streams across, and the two twins take turns. A turn lasts until the ring is
whole again, so a worker that is leaving serves on while the twin waits for one of its own.
"""

import math
from collections.abc import Container, Iterator

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Member, Peer, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.repair import has_failed_to_load, is_broken, is_ready, replacement, with_worker
from relay.control.planner.sizing import ABOUT_AS_LARGE, affordable_pages, lacks_grammars, spec_for
from relay.placement.backups import is_filled
from relay.placement.stragglers import SLOW_RATIO, TYPICAL_STEP_ROWS
from relay.store.copies import Backup


def lacks_a_worker(decision: Decision, plan: Plan) -> bool:
    """One that has left counts at once, though the ring is not yet seen to be broken."""
    has_all = all(decision.liveness.member(spec.worker) for spec in plan.stages)
    return not has_all or is_broken(decision, plan.ring)


def hand_over(decision: Decision, ring: int, draining_for_s: float, awaited: Container[int]) -> bool:
    """Do what can be done now. Returns whether the ring should be draining.

    The `awaited` rings lack a worker, which may soon be back.
    """
    heirs = _heirs(decision, decision.plans[ring], may_go_home=True)
    _name_successors(decision, ring, heirs)
    plan, seen = decision.plans[ring], decision.liveness.seen
    is_leaving = any(decision.liveness.is_draining(spec.worker) for spec in plan.stages)
    if is_leaving and plan.twin in awaited and not lacks_a_worker(decision, plan):
        return False
    is_idle = plan.generation in seen.idle
    if plan.twin is None:
        moved = _reassigned(decision, plan, _due(decision, plan, heirs))
        larger = _with_largest_cache(decision, moved)
        decision.put(larger if is_idle or _is_worth_a_pause(decision, plan, larger) else moved)
        return _must_run_dry(decision, moved)
    wanted = _with_largest_cache(decision, _reassigned(decision, plan, heirs))
    # Its pages go to its twin, so its stages go home only once its streams have.
    urgent = wanted if is_idle else _reassigned(decision, plan, _heirs(decision, plan, may_go_home=False))
    twin = decision.plans[plan.twin] if plan.twin in decision.rings else None
    if twin is None or is_broken(decision, twin.ring):
        decision.put(urgent)
        return _must_run_dry(decision, decision.plans[ring])
    if twin.draining and (not plan.draining or twin.ring < ring):
        return False
    if _regroup(decision, plan, twin):
        return False
    is_covered = seen.is_answering(twin)
    if plan.draining and is_covered and (is_idle or draining_for_s >= decision.settings.timing.drain_s):
        decision.put(urgent)
        if urgent != plan:
            return _has_draining_worker(decision, urgent)
    return (plan.draining or is_covered) and (wanted != plan or _has_draining_worker(decision, plan))


def _regroup(decision: Decision, plan: Plan, twin: Plan) -> bool:
    """Bring stages back to their home cities when there are no spares. Returns whether it did.

    Each twin may hold the worker that the other needs, so that neither can go home alone. This ring then
    takes its twin's workers for its displaced stages, and the twin is formed afresh. They have those stages'
    pages, so the streams pause only for as long as it takes to place them again.
    """
    if len(plan.stages) != len(twin.stages):  # One has been split again in this decision.
        return False
    specs, liveness = (*plan.stages, *twin.stages), decision.liveness
    pairs = enumerate(zip(plan.stages, twin.stages, strict=True))
    wanted = {stage: other.worker for stage, (spec, other) in pairs if spec.worker.site != spec.home}
    would_fit = sorted(spec.worker.site for spec in specs) == sorted(spec.home for spec in specs)
    if not (wanted and would_fit and all(map(liveness.seen.is_answering, (plan, twin)))):
        return False
    members = {stage: member for stage, peer in wanted.items() if (member := liveness.member(peer))}
    able = (
        stage
        for stage, member in members.items()
        if _is_better_placed(decision, member, plan, plan.stages[stage])
    )
    is_mirrored = min(map(liveness.age_s, (plan, twin))) >= 2 * decision.settings.timing.distrust_s
    if len(list(able)) < len(wanted) or not is_mirrored:
        return False
    decision.dissolve(twin.ring)
    for stage, member in members.items():
        decision.put(with_worker(decision, decision.plans[plan.ring], stage, member))
    return True


def _has_draining_worker(decision: Decision, plan: Plan) -> bool:
    """One whose successor is being filled goes on serving meanwhile."""
    return any(decision.liveness.is_draining(spec.worker) for spec in _with_no_successor(decision, plan))


def _with_no_successor(decision: Decision, plan: Plan) -> Iterator[StageSpec]:
    for spec in plan.stages:
        heir = spec.successor and decision.liveness.member(spec.successor)
        if not spec.successor or (heir and has_failed_to_load(heir, spec)):
            yield spec


def _must_run_dry(decision: Decision, plan: Plan) -> bool:
    """Whether a worker is stopping with no successor. One that can stay serves on until there is one."""
    members = (decision.liveness.member(spec.worker) for spec in _with_no_successor(decision, plan))
    return any(member and member.draining and not member.can_stay for member in members)


def _name_successors(decision: Decision, ring: int, heirs: list[Member | None]) -> None:
    """That changes no generation. One that is named stays so, or it might load other layers again."""
    plan = decision.plans[ring]
    specs = []
    for spec, worker in zip(plan.stages, heirs, strict=True):
        is_named = worker and (not spec.twin or worker.peer == spec.successor or not is_ready(worker, spec))
        specs.append(replace(spec, successor=worker.peer if worker and is_named else None))
    decision.put(replace(plan, stages=tuple(specs)))


def _due(decision: Decision, plan: Plan, heirs: list[Member | None]) -> list[Member | None]:
    """Those that should take over now. Every switch is a gap, so moves that can wait are made together."""
    pairs = list(zip(plan.stages, heirs, strict=True))
    is_due = {spec.worker: _is_due(decision, plan, spec, heir) for spec, heir in pairs if heir}
    can_wait = [worker for worker in is_due if not decision.liveness.fault_of(worker)]
    is_due |= dict.fromkeys(can_wait, all(is_due[worker] for worker in can_wait))
    return [heir if is_due.get(spec.worker) else None for spec, heir in pairs]


def _is_due(decision: Decision, plan: Plan, spec: StageSpec, heir: Member) -> bool:
    liveness, seen, timing = decision.liveness, decision.liveness.seen, decision.settings.timing
    if not is_ready(heir, spec):
        return False
    if _is_long_in_loading(decision, plan, spec):
        return heir.first_layer == spec.first_layer
    if liveness.is_straggler(spec.worker):
        return True  # It would be as slow to send its pages, and its spare has them anyway.
    backup, is_idle = seen.backups.get(spec.worker, Backup()), plan.generation in seen.idle
    has_its_streams_back = is_idle or liveness.age_s(plan) >= timing.confirm_s
    is_synced = backup.partner == heir.peer.incarnation and backup.is_synced and has_its_streams_back
    if (own := liveness.member(spec.worker)) and own.draining:
        is_down = seen.policy(plan).left_by == "recover"
        pages = affordable_pages(heir, spec.layers, decision.settings)
        if own.can_stay and might_fail_a_stream(decision, plan, pages, liveness.draining_for_s(spec.worker)):
            return is_down
        return is_synced or is_down or liveness.draining_for_s(spec.worker) >= timing.drain_s
    if is_room_wanted(decision) and _limits_context(decision, plan, spec):
        return True
    # Otherwise only an idle ring uses a larger worker's memory, as its other stages may have to load again.
    # And while false alarms go on at home, the next might undo a move that the ring's streams had paid for.
    is_way_home = spec.worker.site != spec.home == heir.peer.site
    gains_now = is_idle or (is_way_home and not liveness.hindsight.expects_false_alarms(spec.home))
    return is_synced and is_filled(backup) and gains_now


def _reassigned(decision: Decision, plan: Plan, heirs: list[Member | None]) -> Plan:
    for stage, worker in enumerate(heirs):
        if worker and is_ready(worker, plan.stages[stage]):
            plan = with_worker(decision, plan, stage, worker)
    return plan


def _heirs(decision: Decision, plan: Plan, may_go_home: bool) -> list[Member | None]:
    """For each stage, the spare that should have it, ready or not. Stages that are leaving choose first."""
    liveness, heirs = decision.liveness, dict[Peer, Member]()
    for spec in sorted(plan.stages, key=lambda spec: not liveness.is_draining(spec.worker)):
        if not _wants_another(decision, plan, spec, may_go_home):
            continue
        is_leaving = liveness.is_draining(spec.worker)
        promised = {
            other.successor
            for each in decision.plans.values()
            for other in each.stages
            if other.worker != spec.worker and (liveness.is_draining(other.worker) or not is_leaving)
        }
        free = (s for s in decision.spares() if s.peer not in promised and s not in heirs.values())
        able = [spare for spare in free if _is_better(decision, spare, plan, spec)]
        if worker := replacement(decision, plan, spec, able):
            heirs[spec.worker] = worker
    return [heirs.get(spec.worker) for spec in plan.stages]


def _wants_another(decision: Decision, plan: Plan, spec: StageSpec, may_go_home: bool) -> bool:
    is_misplaced = spec.worker.site != spec.home or _limits_context(decision, plan, spec)
    liveness = decision.liveness
    return (
        (may_go_home and is_misplaced)
        or liveness.is_draining(spec.worker)
        or liveness.is_straggler(spec.worker)
        or _is_long_in_loading(decision, plan, spec)
    )


def _is_long_in_loading(decision: Decision, plan: Plan, spec: StageSpec) -> bool:
    """Its ring waits for it alone. Nobody can tell whether it has hung, so a spare loads beside it."""
    liveness = decision.liveness
    if liveness.seen.is_answering(plan) or liveness.age_s(plan) < decision.settings.timing.drain_s:
        return False
    members = filter(None, (liveness.member(each.worker) for each in plan.stages))
    return [each.peer for each in members if each.loading] == [spec.worker]


def _is_better(decision: Decision, spare: Member, plan: Plan, spec: StageSpec) -> bool:
    if decision.liveness.is_draining(spec.worker):
        return True
    own, lacks = decision.liveness.member(spec.worker), lacks_grammars(spare, spec.layers, decision.settings)
    if lacks and own and not lacks_grammars(own, spec.layers, decision.settings):
        return False
    if _is_long_in_loading(decision, plan, spec):
        return is_as_large(decision, spare, plan, spec)
    spare_s, own_s = (each.cost.of(TYPICAL_STEP_ROWS) for each in (spec_for(spare, spec.layers), spec))
    is_as_quick = spare_s <= SLOW_RATIO * own_s
    if decision.liveness.is_straggler(spec.worker):
        has_more_than_the_ring = affordable_pages(spare, spec.layers, decision.settings) > plan.capacity_pages
        return is_as_quick and (has_more_than_the_ring or is_as_large(decision, spare, plan, spec))
    if _limits_context(decision, plan, spec) and is_as_quick and is_settled(decision, spare):
        pages = affordable_pages(spare, spec.layers, decision.settings)
        if pages >= min(_whole_context_pages(decision), plan.capacity_pages / ABOUT_AS_LARGE):
            return True
    return _is_better_placed(decision, spare, plan, spec)


def _is_better_placed(decision: Decision, spare: Member, plan: Plan, spec: StageSpec) -> bool:
    is_way_home = spec.worker.site != spec.home == spare.peer.site
    return is_way_home and is_settled(decision, spare) and is_as_large(decision, spare, plan, spec)


def is_as_large(decision: Decision, spare: Member, plan: Plan, spec: StageSpec) -> bool:
    """It holds as long a context as the stage's own worker, and about as many."""
    context_pages = min(_own_pages(decision, plan, spec), _whole_context_pages(decision))
    pages = affordable_pages(spare, spec.layers, decision.settings)
    return pages >= max(context_pages, ABOUT_AS_LARGE * plan.capacity_pages)


def _limits_context(decision: Decision, plan: Plan, spec: StageSpec) -> bool:
    return _own_pages(decision, plan, spec) <= plan.capacity_pages < _whole_context_pages(decision)


def might_fail_a_stream(decision: Decision, plan: Plan, pages: int, announced_for_s: float) -> bool:
    """Nobody can tell until gateways have heard of the change, and put their paused streams back."""
    seen, has_them_all = decision.liveness.seen, announced_for_s >= decision.settings.timing.confirm_s
    longest_slots = seen.longest_slots.get(plan.generation, math.inf) if has_them_all else math.inf
    return pages < min(plan.capacity_pages, longest_slots / PAGE_SLOTS)


def is_room_wanted(decision: Decision) -> bool:
    """Whether a stream will fail unless some ring's KV cache grows."""
    return any(gateway.lacks_room for gateway in decision.view.gateways)


def _whole_context_pages(decision: Decision) -> int:
    return min(decision.settings.context_pages, decision.settings.capacity_pages)


def _own_pages(decision: Decision, plan: Plan, spec: StageSpec) -> int:
    member = decision.liveness.member(spec.worker)
    return affordable_pages(member, spec.layers, decision.settings) if member else plan.capacity_pages


def _with_largest_cache(decision: Decision, plan: Plan) -> Plan:
    """A repair never enlarges the KV cache, because the stages that survived might have to load again."""
    members = [(decision.liveness.member(spec.worker), spec.layers) for spec in plan.stages]
    pages = min(affordable_pages(each, layers, decision.settings) if each else 0 for each, layers in members)
    return replace(plan, capacity_pages=max(pages, plan.capacity_pages))


def _is_worth_a_pause(decision: Decision, plan: Plan, larger: Plan) -> bool:
    """Requests queue for a cache that is far too small, so its ring might never be idle."""
    is_far_too_small = 2 * plan.capacity_pages <= min(larger.capacity_pages, _whole_context_pages(decision))
    has_waited = decision.liveness.age_s(plan) >= decision.settings.timing.drain_s
    return is_room_wanted(decision) or (is_far_too_small and has_waited)


def is_settled(decision: Decision, spare: Member) -> bool:
    """Whether the spare, and its city, have been healthy for a while."""
    peer, liveness = spare.peer, decision.liveness
    is_new = liveness.present_for_s(peer) < decision.settings.timing.distrust_s
    return not is_new and not liveness.live_culprits(peer.site) and liveness.hindsight.may_return(peer)
