"""Gives each ring a twin: a second ring with the same layers in the same cities, which mirrors its KV cache.

Rings 0 and 1 are twins, as are 2 and 3, and so on. Both serve: neither is a passive standby.
"""

from functools import partial

from msgspec.structs import replace

from relay.control.plan import Member, Plan, StageSpec, twin_of
from relay.control.planner.decision import Decision
from relay.control.planner.forming import AWAIT_SITES_S
from relay.control.planner.sizing import (
    affordable_pages,
    can_hold,
    first_that_leaves_enough,
    lacks_grammars,
    spec_for,
)


def form_twins(decision: Decision, rings: list[int]) -> None:
    for ring in rings:
        if twin_of(ring) not in decision.rings and not decision.is_full:
            _form_twin(decision, decision.plans[ring])


def introduce_twins(decision: Decision) -> None:
    """Tell each stage who its twin is. That changes no generation."""
    for ring in decision.rings:
        plan, twin = (
            decision.plans[ring],
            decision.plans.get(twin_of(ring)) if decision.settings.standby else None,
        )
        alike = twin and [spec.layers for spec in twin.stages] == [spec.layers for spec in plan.stages]
        peers = [spec.worker for spec in twin.stages] if twin and alike else [None] * len(plan.stages)
        specs = (replace(spec, twin=peer) for spec, peer in zip(plan.stages, peers, strict=True))
        if not decision.is_full:
            decision.put(replace(plan, stages=tuple(specs)))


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
        specs = (replace(spec_for(chosen[spec], spec.layers), home=spec.home) for spec in plan.stages)
        pages = (affordable_pages(chosen[spec], spec.layers, decision.settings) for spec in plan.stages)
        decision.put(Plan(twin_of(plan.ring), 0, 0, tuple(specs), capacity_pages=min(pages)))


def _may_take(decision: Decision, spare: Member, spec: StageSpec, at_home: bool) -> bool:
    """A spare in another city will do, once it is clear that none is coming in the right one."""
    suits = (
        spare.peer.site == spec.home
        if at_home
        else decision.liveness.present_for_s(spare.peer) >= AWAIT_SITES_S
    )
    return suits and can_hold(spare, spec.layers, decision.settings)
