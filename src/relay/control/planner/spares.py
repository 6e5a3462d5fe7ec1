"""Names, for each stage with no twin, the spare in its site that is to hold its layers and its pages."""

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.control.plan import Member, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.repair import replacement
from relay.store.outlets import LINK


def introduce_spares(decision: Decision) -> None:
    """That changes no generation. A spare covers one stage, and keeps to it for as long as it can."""
    free = {member.peer: member for member in decision.unassigned()}
    plans = [decision.plans[ring] for ring in decision.rings]
    kept = {
        spec: free.pop(spec.spare, None)
        for plan in plans
        for spec in plan.stages
        if spec.spare and not spec.twin
    }
    for plan in plans:
        specs = []
        for spec in plan.stages:
            spare = kept.get(spec) or _choose(decision, plan, spec, list(free.values()))
            specs.append(replace(spec, spare=spare.peer if spare else None))
            if spare:
                free.pop(spare.peer, None)
        if not decision.is_full:
            decision.put(replace(plan, stages=tuple(specs)))


def _choose(decision: Decision, plan: Plan, spec: StageSpec, free: list[Member]) -> Member | None:
    page_bytes = PAGE_SLOTS * decision.settings.footprint.slot_bytes(spec.layers)
    if spec.twin or not LINK.beats_computing(page_bytes, spec.cost.row_s):
        return None
    local = [each for each in free if each.peer.site == spec.worker.site]
    return replacement(decision, plan, spec, local)
