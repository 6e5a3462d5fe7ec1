"""Puts right an etcd that has gone back in time, because it started afresh or from an old disk. No I/O.

Nodes never go back to an earlier plan, so such an etcd must be brought level with them. A gateway writes
back the plans that it remembers, word for word, and their rings notice nothing. If no gateway remembers, the
stages say that they are ahead, and etcd's own plan is given a later generation than any that they have seen.

A gateway that has just started has only the plans that it saved. Those may be old, so they are written only
into an etcd that has no others, which is then as if it had started from an old disk.
"""

from collections.abc import Container, Iterator, Mapping

from msgspec.structs import replace

from relay.cluster.plan import Peer, Plan, View
from relay.control.plan_checks import flaw
from relay.control.planner.decision import MAX_CHANGED_RINGS


class PlanMemory:
    def __init__(self, horizon: int, saved: Mapping[int, Plan]) -> None:
        self._horizon, self._saved = horizon, saved
        self._known: dict[int, Plan] = {}  # The latest that etcd has ever shown, by ring.

    def corrections(self, view: View, unheard: Container[Peer]) -> list[Plan]:
        """What must be written before anything is decided. Call on every view."""
        if not view.plans.items() <= self._saved.items():
            self._saved = {}
        if missing := [plan for ring, plan in self._saved.items() if ring not in view.plans]:
            return missing[:MAX_CHANGED_RINGS]
        plans, outdated = {ring: plan for ring, plan in view.plans.items() if not flaw(plan)}, set[int]()
        for ring, plan in plans.items():
            if ring not in self._known or _follows(plan, self._known[ring]):
                self._known[ring] = plan
        for ring, known in self._known.items():
            if ring not in view.plans or (ring in plans and _is_better(known, plans[ring], unheard)):
                plans[ring] = known
            elif plans.get(ring, known) != known:
                outdated.add(ring)
        merged = replace(view, plans=view.plans | plans)
        is_restoring = merged.plans != view.plans
        written = merged.written_version
        outdated |= {r for r, plan in plans.items() if merged.seen_by_stages(plan, self._horizon) > written}
        if not (is_restoring or outdated):
            return []
        latest = max(plan.version for plan in self._known.values())
        version = max(latest, merged.latest_version(plans.values(), self._horizon))
        changes = (
            plan for plan in _reconciled(plans, outdated, version) if plan != view.plans.get(plan.ring)
        )
        return list(changes)[:MAX_CHANGED_RINGS]


def _follows(plan: Plan, known: Plan) -> bool:
    """Whether one unbroken history of etcd could have led from `known` to `plan`."""
    is_later = plan.version > known.version
    return is_later and (plan.generation > known.generation or _is_the_same_generation(plan, known))


def _is_the_same_generation(one: Plan, other: Plan) -> bool:
    return (one.generation, one.work) == (other.generation, other.work)


def _is_better(known: Plan, found: Plan, unheard: Container[Peer]) -> bool:
    """A gateway that was long cut off may remember a dead ring, which must not displace a live one."""
    is_alive = bool(known.stages) and not any(spec.worker in unheard for spec in known.stages)
    return is_alive and _follows(known, found)


def _reconciled(plans: Mapping[int, Plan], outdated: Container[int], version: int) -> Iterator[Plan]:
    """Plans from two histories may share a worker or a generation. The later plan keeps it."""
    placed, generations = set[Peer](), set[int]()
    for plan in sorted(plans.values(), key=lambda plan: (plan.ring in outdated, -plan.version)):
        stages = () if any(spec.worker in placed for spec in plan.stages) else plan.stages
        placed |= {spec.worker for spec in stages}
        if plan.ring in outdated or plan.generation in generations or stages != plan.stages:
            version += 1
            yield replace(plan, version=version, generation=version, stages=stages)
        else:
            generations.add(plan.generation)
            yield plan
