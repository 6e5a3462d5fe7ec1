"""Replaces the lost workers of a ring. The layers are split again only if nothing else will make it whole."""

import math
from collections.abc import Container, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Member, Plan, Replaced, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.forming import split_again
from relay.control.planner.sizing import (
    affordable_pages,
    can_fill,
    can_hold,
    first_that_leaves_enough,
    lacks_grammars,
    spec_for,
)
from relay.store.copies import Backup

GAP_BOUND_S = 20.0  # Between a stream's tokens, when a machine is lost and there is no spare.
LIGHT_WORK_S = 5.0  # Streams that are computed again in this long keep that bound after the whole wait.


def is_broken(decision: Decision, ring: int) -> bool:
    return any(decision.liveness.is_lost(spec.worker) for spec in decision.plans[ring].stages)


def repair(decision: Decision, ring: int) -> None:
    """Make the ring whole if that can be done. If not, leave it as it is: a paused stage may come back."""
    old = decision.plans[ring]
    if not is_broken(decision, ring) or (plan := _mended(decision, old, decision.unassigned())) is None:
        return
    decision.put(plan)
    for stage, spec in enumerate(plan.stages):
        # A new generation is being paid for anyway, so whoever else is about to go does so now.
        member = decision.liveness.member(spec.worker)
        is_gone = not member or decision.liveness.fell_with(spec.worker, old)
        able = [each for each in decision.spares() if is_gone or is_ready(each, spec)]
        leaving = is_gone or decision.liveness.is_draining(spec.worker)
        if leaving and (worker := replacement(decision, plan, spec, able)):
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


def patience_s(decision: Decision, plan: Plan) -> float:
    """How long a ring that no spare can fix waits for its own machines, before it is split again.

    One that comes back saves two splits, so the wait is cut short only where that decides whether the
    streams' gap keeps its bound. Even then a silence may be a short pause. A closed link is none.
    """
    seen, timing = decision.liveness.seen, decision.settings.timing
    is_decisive = LIGHT_WORK_S < _recomputing_s(decision, plan) <= GAP_BOUND_S
    if not is_decisive or any(map(seen.is_answering, decision.plans.values())):
        return timing.distrust_s
    lost = (spec.worker for spec in plan.stages if decision.liveness.is_lost(spec.worker))
    return 0 if all(peer in seen.unmet for peer in lost) else timing.confirm_s


def _recomputing_s(decision: Decision, plan: Plan) -> float:
    """How long the longest stage of an even split among its survivors would take over the streams' rows."""
    liveness, layers = decision.liveness, decision.settings.layers
    pages = max(liveness.seen.backups.get(spec.worker, Backup()).pages for spec in plan.stages)
    survivors = sum(not liveness.is_lost(spec.worker) for spec in plan.stages)
    longest_share = math.ceil(layers / max(survivors, 1)) / layers
    return pages * PAGE_SLOTS * longest_share * sum(spec.cost.row_s for spec in plan.stages)


def is_booting(decision: Decision, plan: Plan, removed: Container[str]) -> bool:
    """Whether all its machines have stopped, as in a power cut, and only some are back so far."""
    workers = [spec.worker for spec in plan.stages if spec.worker.name not in removed]
    are_back = [each.name in decision.view.members and not decision.liveness.member(each) for each in workers]
    return any(are_back) and not all(are_back) and not _heard(decision, plan.ring)


def reshape(decision: Decision, beyond_repair: Sequence[int]) -> None:
    """Split the layers again, among a ring's survivors, the spares and if need be the last rings' survivors.

    If those are too few, the ring has fewer stages. Every stage may have to fetch other layers. So a ring
    whose twin serves waits instead, and stays like it.
    """
    still = [ring for ring in beyond_repair if ring in decision.rings and is_broken(decision, ring)]
    while still and not decision.is_full:
        ring, donors = still.pop(0), list[int]()
        twin = decision.plans[ring].twin
        if twin is not None and twin in decision.rings and not is_broken(decision, twin):
            continue
        others = decision.spares()
        plan = split_again(decision, ring, _heard(decision, ring), others)
        while (not plan or decision.is_short(plan)) and len(donors) < len(still):
            donors.append(still[-1 - len(donors)])
            others += _heard(decision, donors[-1])
            plan = split_again(decision, ring, _heard(decision, ring), others)
        if plan:
            for donor in donors:
                still.remove(donor)
                decision.dissolve(donor)
            old = decision.plans[ring]  # A stopgap stays one, or it would grow into a ring with no twin.
            decision.put(replace(plan, may_part=old.may_part and decision.is_short(old)))


def _heard(decision: Decision, ring: int) -> list[Member]:
    return [member for member in _survivors(decision, ring) if not decision.liveness.may_be_gone(member.peer)]


def _survivors(decision: Decision, ring: int) -> list[Member]:
    members = filter(None, (decision.liveness.member(spec.worker) for spec in decision.plans[ring].stages))
    return [
        member for member in members if not member.draining and not decision.liveness.is_lost(member.peer)
    ]


def _mended(decision: Decision, plan: Plan, workers: Sequence[Member]) -> Plan | None:
    """A stage is not given away while the ring would stay broken anyway, since its own machine may return."""
    liveness = decision.liveness
    left = [worker for worker in workers if not liveness.is_hopeless(worker.peer)]
    lost = [stage for stage, spec in enumerate(plan.stages) if liveness.is_lost(spec.worker)]
    down = {*lost, *(at for at, spec in enumerate(plan.stages) if liveness.may_be_gone(spec.worker))}
    if len(down) > len(workers) or not can_fill([plan.stages[at] for at in lost], left, decision.settings):
        return None
    # Those whose own machines or cities are back choose first, or another stage might take them.
    names, sites = {each.peer.name for each in workers}, {each.peer.site for each in workers}
    specs = plan.stages
    lost.sort(key=lambda at: (specs[at].home not in sites, specs[at].worker.name not in names))
    while lost:
        ranked = _ranked(decision, plan, specs[stage := lost.pop(0)], left)
        returned = {specs[at].worker.name for at in lost}
        ranked.sort(key=lambda each: each.peer.name in returned)  # An exchange would make both fetch layers.
        worker = first_that_leaves_enough(ranked, [specs[at] for at in lost], left, decision.settings)
        assert worker, "can_fill said so"
        left.remove(worker)
        plan = with_worker(decision, plan, stage, worker)
    return plan


def is_restarting(decision: Decision, ring: int) -> bool:
    """Whether its own machines are coming back, and a repair now would leave a late one out."""
    old, free, liveness = decision.plans[ring], decision.unassigned(), decision.liveness
    is_one_back = any(spec.worker.name == member.peer.name for spec in old.stages for member in free)
    if not (is_one_back and (plan := _mended(decision, old, free))):
        return False
    return any(
        liveness.may_be_gone(was.worker) or not liveness.member(was.worker)
        if new.worker == was.worker
        else new.worker.name not in (was.worker.name, was.spare and was.spare.name)
        for was, new in zip(old.stages, plan.stages, strict=True)
    )


def is_ready(worker: Member, spec: StageSpec) -> bool:
    """Whether it could run the stage at once."""
    return not worker.loading and worker.first_layer in (None, spec.first_layer)


def has_failed_to_load(worker: Member, spec: StageSpec) -> bool:
    """It keeps trying while it is wanted for that stage, but nothing waits for it."""
    return worker.failed_layer == spec.first_layer


def replacement(decision: Decision, plan: Plan, spec: StageSpec, workers: Sequence[Member]) -> Member | None:
    return next(iter(_ranked(decision, plan, spec, workers)), None)


class _Drawbacks(NamedTuple):
    """What counts against giving a stage to a worker, gravest first."""

    doubt: tuple[float, ...]
    has_failed_to_load: bool
    lacks_grammars: bool
    lacking_context_pages: int
    must_fetch_layers: bool
    lacks_open_streams: bool
    distance_ms: float
    is_not_its_spare: bool
    is_not_its_machine: bool
    has_other_layers: bool


def _ranked(decision: Decision, plan: Plan, spec: StageSpec, workers: Sequence[Member]) -> list[Member]:
    settings, backup = decision.settings, decision.liveness.seen.backups.get(spec.worker, Backup())
    needed_pages = min(plan.capacity_pages, settings.context_pages)

    def rank(worker: Member) -> _Drawbacks:
        peer, is_its_machine = worker.peer, worker.peer.name == spec.worker.name
        has_the_pages = backup.copied > 0 and backup.partner == peer.incarnation
        return _Drawbacks(
            doubt=decision.liveness.doubt(peer, has_the_pages=has_the_pages),
            has_failed_to_load=has_failed_to_load(worker, spec),
            lacks_grammars=lacks_grammars(worker, spec.layers, settings),
            lacking_context_pages=max(needed_pages - affordable_pages(worker, spec.layers, settings), 0),
            must_fetch_layers=not (is_ready(worker, spec) or is_its_machine),
            lacks_open_streams=not has_the_pages,
            distance_ms=decision.geography.round_trip_ms(spec.home, peer.site),
            is_not_its_spare=peer != spec.spare,
            is_not_its_machine=not is_its_machine,
            has_other_layers=worker.first_layer != spec.first_layer,
        )

    able = (worker for worker in workers if can_hold(worker, spec.layers, decision.settings))
    hopeful = (worker for worker in able if not decision.liveness.is_hopeless(worker.peer))
    return sorted(hopeful, key=rank)


def with_worker(decision: Decision, plan: Plan, stage: int, worker: Member) -> Plan:
    specs = list(plan.stages)
    old, layers = specs[stage], specs[stage].layers
    is_way_home = old.worker.site != old.home == worker.peer.site
    why = decision.liveness.fault_of(old.worker) or ("home" if is_way_home else "moved")
    replaced = Replaced(old.worker.name, why)
    specs[stage] = replace(spec_for(worker, layers), twin=old.twin, home=old.home, replaced=replaced)
    capacity_pages = min(plan.capacity_pages, affordable_pages(worker, layers, decision.settings))
    return replace(plan, stages=tuple(specs), capacity_pages=capacity_pages)
