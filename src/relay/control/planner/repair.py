"""Replaces the lost workers of a ring. A repair keeps the ring's layer ranges and their order."""

from collections.abc import Sequence

from msgspec.structs import replace

from relay.control.plan import Member, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.sizing import affordable_pages, can_hold, spec_for


def is_broken(decision: Decision, ring: int) -> bool:
    return any(decision.liveness.is_lost(spec.worker) for spec in decision.plans[ring].stages)


def repair(decision: Decision, ring: int) -> None:
    """Make the ring whole if that can be done. If not, leave it as it is: a paused stage may come back."""
    if (
        not is_broken(decision, ring)
        or (plan := _mended(decision, decision.plans[ring], decision.unassigned())) is None
    ):
        return
    decision.put(plan)
    for stage, spec in enumerate(plan.stages):
        # A new generation is being paid for anyway, so whoever else is about to go does so now.
        member = decision.liveness.member(spec.worker)
        leaving = not member or member.draining or decision.liveness.fell_with_its_site(spec.worker)
        if leaving and (worker := replacement(decision, plan, spec, decision.spares())):
            decision.put(with_worker(decision, decision.plans[ring], stage, worker))


def merge(decision: Decision, beyond_repair: Sequence[int]) -> None:
    """With no spares, dissolve the last of these rings so that their survivors can repair the first."""
    waiting = list(beyond_repair)
    while waiting and not decision.is_full:
        ring = waiting.pop(0)
        if len(_survivors(decision, ring)) >= decision.settings.stages:
            decision.dissolve(ring)  # It had a machine for drafting, and can be formed afresh without one.
            continue
        donors: list[int] = []
        workers = decision.unassigned()
        while _mended(decision, decision.plans[ring], workers) is None:
            if not waiting:
                return
            donors.append(waiting.pop())
            workers += _survivors(decision, donors[-1])
        for donor in donors:
            decision.dissolve(donor)
        repair(decision, ring)


def _survivors(decision: Decision, ring: int) -> list[Member]:
    members = filter(None, (decision.liveness.member(spec.worker) for spec in decision.plans[ring].stages))
    return [
        member for member in members if not member.draining and not decision.liveness.is_lost(member.peer)
    ]


def _mended(decision: Decision, plan: Plan, workers: Sequence[Member]) -> Plan | None:
    left = list(workers)
    for stage, spec in enumerate(plan.stages):
        if decision.liveness.is_lost(spec.worker):
            worker = replacement(decision, plan, spec, left)
            if worker is None:
                return None
            left.remove(worker)
            plan = with_worker(decision, plan, stage, worker)
    return plan


def replacement(decision: Decision, plan: Plan, spec: StageSpec, workers: Sequence[Member]) -> Member | None:
    """The likeliest to work; then one that cuts no answer short, the nearest, and one with its pages."""
    settings = decision.settings
    needed_pages = min(plan.capacity_pages, settings.context_pages)

    def rank(worker: Member) -> tuple[tuple[bool, float, bool], int, float, bool, bool]:
        lacking = max(needed_pages - affordable_pages(worker, spec.layers, settings), 0)
        distance_ms = decision.geography.round_trip_ms(spec.home, worker.peer.site)
        doubt = decision.liveness.doubt(worker.peer)
        return doubt, lacking, distance_ms, worker.peer != spec.spare, worker.first_layer != spec.first_layer

    able = (worker for worker in workers if can_hold(worker, spec.layers, decision.settings))
    hopeful = (worker for worker in able if not decision.liveness.is_hopeless(worker.peer))
    return min(hopeful, key=rank, default=None)


def with_worker(decision: Decision, plan: Plan, stage: int, worker: Member) -> Plan:
    specs = list(plan.stages)
    layers = specs[stage].layers
    specs[stage] = replace(spec_for(worker, layers), twin=specs[stage].twin, home=specs[stage].home)
    capacity_pages = min(plan.capacity_pages, affordable_pages(worker, layers, decision.settings))
    return replace(plan, stages=tuple(specs), capacity_pages=capacity_pages)
