"""Gives each ring a twin: a second ring with the same layers in the same cities, which mirrors its KV cache.

Rings 0 and 1 are twins, as are 2 and 3, and so on. Both serve: neither is a passive standby.
`--standby` asks for twins. Without it, one ring or three whose every stage has a spare make those a twin,
since they then serve too. Should either twin lose a worker for good, the rest of it are spares again,
or else one of the `stopgaps`.
"""

from collections.abc import Container, Mapping
from functools import partial

from msgspec.structs import replace

from relay.cluster.plan import Member, Plan, StageSpec, twin_of
from relay.control.planner.decision import Decision
from relay.control.planner.forming import AWAIT_SITES_S
from relay.control.planner.handover import is_as_large, is_settled
from relay.control.planner.repair import is_ready
from relay.control.planner.sizing import (
    affordable_pages,
    can_hold,
    first_that_leaves_enough,
    lacks_grammars,
    spec_for,
)
from relay.placement.states import State
from relay.placement.stragglers import SLOW_RATIO

# Twins keep each other's pages, which halves their caches. Beside more rings, one more gains too little.
MOST_PAIRED_RINGS = 3


def form_twins(decision: Decision, rings: list[int]) -> None:
    for ring in rings:
        plan = decision.plans[ring]
        if twin_of(ring) not in decision.rings and not (decision.is_full or decision.is_short(plan)):
            _form_twin(decision, plan)


def twin_with_spares(decision: Decision) -> None:
    """If they would complete the last pair. So every stage that loses its spare gains a twin."""
    plans = [decision.plans[ring] for ring in decision.rings]
    odd = [plan for plan in plans if twin_of(plan.ring) not in decision.rings]
    if len(odd) != 1 or len(plans) > MOST_PAIRED_RINGS or decision.is_full:
        return
    (plan,), free = odd, {each.peer: each for each in decision.spares() if is_settled(decision, each)}
    chosen = {spec: free[spec.spare] for spec in plan.stages if spec.spare in free}
    alike = [spec for spec, spare in chosen.items() if _is_as_good(decision, spare, plan, spec)]
    if len(alike) == len(plan.stages) and all(_may_pair(decision, each) for each in plans):
        for each in (*plans, _twin_of(decision, plan, chosen)):
            decision.put(replace(each, may_part=True))


def is_at_rest(decision: Decision, plan: Plan) -> bool:
    """Whether it is whole, at home and answering, with no change on its way."""
    is_home = all(spec.worker.site == spec.home and not spec.successor for spec in plan.stages)
    return (
        is_home and not (decision.is_short(plan) or plan.next) and decision.liveness.seen.is_answering(plan)
    )


def _may_pair(decision: Decision, plan: Plan) -> bool:
    """Whether it is at rest, and the ring that would be its twin, if there is one, could stand in for it."""
    if not is_at_rest(decision, plan):
        return False
    if twin_of(plan.ring) not in decision.rings:
        return True
    theirs = decision.plans[twin_of(plan.ring)].stages
    if [(spec.layers, spec.home) for spec in theirs] != [(spec.layers, spec.home) for spec in plan.stages]:
        return False
    others = (decision.liveness.member(spec.worker) for spec in theirs)
    pairs = zip(others, plan.stages, strict=True)
    return all(other and _is_as_good(decision, other, plan, spec) for other, spec in pairs)


def _is_as_good(decision: Decision, spare: Member, plan: Plan, spec: StageSpec) -> bool:
    return is_ready(spare, spec) and could_stand_in(decision, spare, plan, spec)


def could_stand_in(decision: Decision, spare: Member, plan: Plan, spec: StageSpec) -> bool:
    """Twins share streams by their speeds, so it may be slower. But one day it must carry them all."""
    own = decision.liveness.member(spec.worker)
    is_quick_enough = own is not None and spare.rated_layer_s <= SLOW_RATIO * own.rated_layer_s
    return is_quick_enough and is_as_large(decision, spare, plan, spec)


def release_unstarted_twin(decision: Decision, ring: int) -> None:
    """For a broken ring. Spares that have failed to begin serving as its twin are still its spares."""
    plan, liveness = decision.plans[ring], decision.liveness
    if plan.may_part and plan.twin is not None and not decision.is_full:
        twin = decision.plans[plan.twin]
        is_starting = liveness.seen.states.get(twin.generation) is State.STARTING
        if is_starting and any(liveness.may_be_gone(spec.worker) for spec in twin.stages):
            decision.dissolve(twin.ring)


def part_twins(decision: Decision, beyond_repair: Container[int]) -> None:
    """`beyond_repair` are generations."""
    seen = decision.liveness.seen
    for plan in [decision.plans[ring] for ring in decision.rings]:
        twin = decision.plans.get(twin_of(plan.ring))
        is_spent = plan.generation in beyond_repair or (plan.draining and plan.generation in seen.idle)
        is_covered = twin and twin.stages and not twin.draining and seen.is_answering(twin)
        if plan.may_part and is_spent and is_covered and not decision.is_full:
            decision.dissolve(plan.ring)


def introduce_twins(decision: Decision) -> None:
    """Tell each stage who its twin is. That changes no generation."""
    for ring in decision.rings:
        plan, twin = decision.plans[ring], decision.plans.get(twin_of(ring))
        is_wanted = twin and (decision.settings.standby or (plan.may_part and twin.may_part))
        alike = twin and is_wanted and [s.layers for s in twin.stages] == [s.layers for s in plan.stages]
        peers = [spec.worker for spec in twin.stages] if twin and alike else [None] * len(plan.stages)
        specs = (replace(spec, twin=peer) for spec, peer in zip(plan.stages, peers, strict=True))
        may_part = plan.may_part and bool(alike or (twin and twin.stages and decision.is_short(plan)))
        if not decision.is_full:
            decision.put(replace(plan, stages=tuple(specs), may_part=may_part))


def _form_twin(decision: Decision, plan: Plan) -> None:
    spares = decision.spares()
    chosen: dict[StageSpec, Member] = {}
    for at_home in (True, False):
        for spec in plan.stages:
            able = [spare for spare in spares if _may_take(decision, spare, spec, at_home)]
            able.sort(key=partial(lacks_grammars, layers=spec.layers, settings=decision.settings))
            rest = [other for other in plan.stages if other != spec and other not in chosen]
            if spec not in chosen and (
                worker := first_that_leaves_enough(able, rest, spares, decision.settings)
            ):
                chosen[spec] = worker
                spares.remove(worker)
    if len(chosen) == len(plan.stages):
        decision.put(_twin_of(decision, plan, chosen))


def _twin_of(decision: Decision, plan: Plan, chosen: Mapping[StageSpec, Member]) -> Plan:
    specs = (replace(spec_for(chosen[spec], spec.layers), home=spec.home) for spec in plan.stages)
    pages = (affordable_pages(chosen[spec], spec.layers, decision.settings) for spec in plan.stages)
    return Plan(twin_of(plan.ring), 0, 0, tuple(specs), capacity_pages=min(pages))


def _may_take(decision: Decision, spare: Member, spec: StageSpec, at_home: bool) -> bool:
    """A spare in another city will do, once it is clear that none is coming in the right one."""
    suits = (
        spare.peer.site == spec.home
        if at_home
        else decision.liveness.present_for_s(spare.peer) >= AWAIT_SITES_S
    )
    return suits and can_hold(spare, spec.layers, decision.settings)
