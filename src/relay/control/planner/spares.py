"""Names, for each stage with no twin, the spare in its site that is to hold its layers and its pages."""

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.control.plan import Member, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.repair import replacement
from relay.control.planner.sizing import affordable_pages
from relay.store.outlets import LINK


def introduce_spares(decision: Decision) -> None:
    """That changes no generation. A spare covers one stage, and keeps to it for as long as it can."""
    plans = [decision.plans[ring] for ring in decision.rings]
    successors = {spec.successor for plan in plans for spec in plan.stages if spec.successor != spec.spare}
    free = {member.peer: member for member in decision.unassigned() if member.peer not in successors}
    kept = {
        spec.worker: free.pop(spec.spare)
        for plan in plans
        for spec in plan.stages
        if spec.spare in free and _suits(decision, plan, spec, free[spec.spare])
    }
    for plan in plans:
        specs = []
        for spec in plan.stages:
            able = (member for member in free.values() if _suits(decision, plan, spec, member))
            if spare := kept.get(spec.worker) or replacement(decision, plan, spec, list(able)):
                free.pop(spare.peer, None)
            specs.append(replace(spec, spare=spare.peer if spare else None))
        if not decision.is_full:
            decision.put(replace(plan, stages=tuple(specs)))


def _suits(decision: Decision, plan: Plan, spec: StageSpec, spare: Member) -> bool:
    """It holds the pages as prefix cache, which takes less than half of the plan's capacity."""
    settings = decision.settings
    return (
        spec.twin is None
        and spare.peer.site == spec.worker.site
        and LINK.beats_computing(
            PAGE_SLOTS * settings.footprint.with_drafter().slot_bytes(spec.layers), spec.cost.row_s
        )
        and 2 * affordable_pages(spare, spec.layers, settings) >= plan.capacity_pages
    )
