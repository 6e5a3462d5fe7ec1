"""Names, for each stage with no twin, the spare in its site that is to hold its layers and its pages."""

from collections import defaultdict
from itertools import product

from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan, StageSpec
from relay.control.planner.decision import Decision
from relay.control.planner.repair import replacement
from relay.control.planner.sizing import affordable_pages

MAX_COVERED = 4  # Stages that may share a spare. It has one cache and one link for all their pages.


def introduce_spares(decision: Decision) -> None:
    """That changes no generation.

    A stage keeps its spare for as long as it can. Stages with the same layers share one if they must, and
    each gets its own as soon as there are enough. While the cell is unsettled none gets a new one, since that
    would only be taken for the next ring or repair, and every plan be written again.
    """
    plans = [decision.plans[ring] for ring in decision.rings]
    stages = [(plan, spec) for plan in plans for spec in plan.stages if spec.twin is None]
    successors = {spec.successor for plan in plans for spec in plan.stages if spec.successor != spec.spare}
    successors |= {spec.worker for plan in plans for spec in plan.next_stages}
    by_site: dict[str, list[Member]] = defaultdict(list)
    for member in decision.unassigned():
        by_site[member.peer.site] += [] if member.peer in successors else [member]
    choices = (False,) if decision.liveness.is_unsettled else (False, True)
    chosen: dict[Peer, Peer] = {}
    covered: dict[Peer, list[range]] = defaultdict(list)
    for most, may_change in product(range(1, MAX_COVERED + 1), choices):
        for plan, spec in (each for each in stages if each[1].worker not in chosen):
            near = (each for each in by_site[spec.worker.site] if may_change or each.peer == spec.spare)
            free = (each for each in near if len(covered[each.peer]) < most)
            able = [each for each in free if _suits(decision, plan, spec, each, covered[each.peer])]
            if able and (spare := replacement(decision, plan, spec, able) if may_change else able[0]):
                chosen[spec.worker] = spare.peer
                covered[spare.peer].append(spec.layers)
    for _, spec in stages:  # A lease that has lapsed may be etcd's trouble, and the pages are still there.
        if spec.spare and spec.spare.name not in decision.view.members:
            chosen.setdefault(spec.worker, spec.spare)
    for plan in plans:
        if not decision.is_full:
            specs = (replace(spec, spare=chosen.get(spec.worker)) for spec in plan.stages)
            decision.put(replace(plan, stages=tuple(specs)))


def _suits(decision: Decision, plan: Plan, spec: StageSpec, spare: Member, covered: list[range]) -> bool:
    has_room = 2 * affordable_pages(spare, spec.layers, decision.settings) >= plan.capacity_pages
    return has_room and all(layers == spec.layers for layers in covered)
