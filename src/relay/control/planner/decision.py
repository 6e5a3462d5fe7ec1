"""One decision in the making: the rings' plans as they would be, and which workers are still free.

Every change goes through `put`, which is what keeps a worker in at most one place.
"""

from functools import cached_property
from itertools import count

from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan, View, twin_of
from relay.control.planner.geography import Geography, geography_of
from relay.control.planner.liveness import Liveness
from relay.control.planner.settings import Settings

MAX_CHANGED_RINGS = 96  # etcd takes 128 writes a transaction. The rest waits for the next decision.


def eligible_workers(view: View, settings: Settings) -> list[Member]:
    """Those that may be given a stage. They all speak one protocol, so any of them can be neighbours."""
    members = [member for _, member in sorted(view.members.items())]
    alike = [each for each in members if each.role == "worker" and each.fingerprint == settings.fingerprint]
    protocol = settings.protocols.commonest([each.protocols for each in alike])
    return [each for each in alike if protocol in each.protocols and not each.draining]


class Decision:
    def __init__(self, view: View, liveness: Liveness, settings: Settings) -> None:
        self.view = view
        self.liveness = liveness
        self.settings = settings
        self.plans = dict(sorted(view.plans.items()))
        self._changed: set[int] = set()
        self._eligible = eligible_workers(view, settings)
        self._assigned = {spec.worker for plan in self.plans.values() for spec in plan.stages}

    @cached_property
    def geography(self) -> Geography:
        return geography_of(self.view.members.values())

    @property
    def rings(self) -> list[int]:
        return sorted(ring for ring, plan in self.plans.items() if plan.stages)

    @property
    def unused_ring(self) -> int:
        used = {*self.rings, *(twin_of(ring) for ring in self.rings if self.settings.standby)}
        return next(ring for ring in count() if ring not in used)

    @property
    def is_full(self) -> bool:
        return len(self._changed) >= MAX_CHANGED_RINGS

    def unassigned(self) -> list[Member]:
        return [member for member in self._eligible if member.peer not in self._assigned]

    def spares(self) -> list[Member]:
        """The unassigned workers that are heard, and have not lately been blamed."""
        return [member for member in self.unassigned() if self.liveness.is_trusted(member.peer)]

    def promised(self, but_for: int | None = None) -> set[Peer]:
        """The workers that are being made ready for a stage, in any ring but that one."""
        plans = [plan for plan in self.plans.values() if plan.ring != but_for]
        successors = {spec.successor for plan in plans for spec in plan.stages if spec.successor}
        return successors | {spec.worker for plan in plans for spec in plan.next_stages}

    def is_short(self, plan: Plan) -> bool:
        return len(plan.stages) < self.settings.stages

    def put(self, plan: Plan) -> None:
        """Set a ring's plan. Versions are given later."""
        if plan == self.plans.get(plan.ring):
            return
        for spec in self.plans[plan.ring].stages if plan.ring in self.plans else ():
            self._assigned.discard(spec.worker)
        for spec in plan.stages:
            assert spec.worker not in self._assigned, spec
            self._assigned.add(spec.worker)
        self.plans[plan.ring] = plan
        self._changed.add(plan.ring)

    def dissolve(self, ring: int) -> None:
        self.put(replace(self.plans[ring], stages=(), draining=False, next=None, former=()))

    def changes(self) -> list[Plan]:
        """The plans that have changed, numbered.

        One whose workers or layers changed gets a new generation.
        """
        changed = [self.plans[r] for r in sorted(self._changed) if self.plans[r] != self.view.plans.get(r)]
        versions = count(
            self.view.latest_version(changed, self.settings.version_horizon) + 1 if changed else 0
        )
        return [self._numbered(plan, version) for plan, version in zip(changed, versions, strict=False)]

    def _numbered(self, plan: Plan, version: int) -> Plan:
        old = self.view.plans.get(plan.ring)
        if old and old.work == plan.work:
            return replace(plan, version=version, generation=old.generation)
        return replace(plan, version=version, generation=version, earlier_pages=old.most_pages if old else 0)
