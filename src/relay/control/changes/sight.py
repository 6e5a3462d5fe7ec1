"""All that one gateway goes by when it carries a change of pools forward."""

from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field
from functools import cached_property

from relay.cluster.catalog import Catalog
from relay.cluster.cells import Shape
from relay.cluster.plan import Member, Plan, View
from relay.cluster.roster import machine_of
from relay.control.planner.settings import Settings


@dataclass(frozen=True)
class Sight:
    catalog: Catalog
    workers: Set[str]  # The machines that run one, by the roster.
    views: Mapping[str, View]  # Of each live pool, fresh from etcd.
    planning: Mapping[str, Settings]  # Of each spec whose files this gateway has.
    holdings: Mapping[str, Collection[str]]  # The specs of this gateway, and of each other that answers.
    gateways_of: Mapping[str, Collection[str]]  # By pool, the machines whose coordinators should hold it.
    unsound: Mapping[str, str] = field(default_factory=dict)  # By spec, why nobody could give us its files.

    @cached_property
    def present(self) -> dict[str, Member]:
        """Every worker that is registered, be it still in the pool that it is leaving."""
        members = (member for view in self.views.values() for member in view.members.values())
        return {member.peer.name: member for member in members if member.peer.name in self.workers}

    @cached_property
    def _assigned(self) -> dict[str | None, list[str]]:
        assigned: dict[str | None, list[str]] = {}
        for machine in sorted(self.workers):
            assigned.setdefault(self.catalog.pool_of(machine), []).append(machine)
        return assigned

    def assigned_to(self, pool: str) -> list[str]:
        return self._assigned.get(pool, [])

    def replaced_by(self, pool: str) -> list[str]:
        lineage = self.catalog.pools[pool].lineage
        return [id for id, each in self.catalog.open.items() if each.lineage == lineage and id != pool]

    def shape_of(self, pool: str) -> Shape | None:
        """None while this gateway lacks its files."""
        needs = self.planning.get(self.catalog.pools[pool].spec)
        return Shape(needs.stages, needs.rings, needs.sites, needs.standby) if needs else None

    def arrived_in(self, pool: str) -> list[Member]:
        """Those that it can use."""
        members = (self.views[pool].members.get(machine) for machine in self.assigned_to(pool))
        return [member for member in members if member and not member.draining]

    def sound_rings(self, pool: str) -> list[Plan]:
        """Those whose every stage is loaded, is heard, and is staying."""
        view, ready = self.views[pool], {each.peer for each in self.arrived_in(pool) if not each.loading}
        doubted = {each.generation for member in view.members.values() for each in member.suspicions}
        plans = (plan for _, plan in sorted(view.plans.items()) if plan.generation not in doubted)
        return [plan for plan in plans if plan.stages and all(each.worker in ready for each in plan.stages)]

    def busy_rings(self, pool: str) -> list[Plan]:
        """Those of the sound ones that have a stream, or may get one."""
        gateways = self.views[pool].gateways
        return [x for x in self.sound_rings(pool) if not all(x.generation in each.idle for each in gateways)]

    def may_get_requests(self, pool: str) -> bool:
        return any(each.is_partly_named or not each.is_unnamed for each in self.views[pool].gateways)

    def gateways_using(self, pool: str) -> list[str]:
        """Those that have a stream on it, or may yet."""
        return [
            each.peer.name for each in self.views[pool].gateways if each.has_streams or not each.is_unnamed
        ]

    def missing_coordinators(self, pool: str) -> list[str]:
        """The gateways that are up and have its files, but whose coordinators are not in it."""
        spec, registered = self.catalog.pools[pool].spec, self.views[pool].gateways
        holders = {name for name in self.gateways_of[pool] if spec in self.holdings.get(name, ())}
        return sorted(holders - {machine_of(member.peer.name) for member in registered})

    @cached_property
    def is_at_rest(self) -> bool:
        """Whether every worker is in its own pool, and each stage loaded. Until then more may become free."""
        for pool, view in self.views.items():
            staged = {spec.worker.name for plan in view.plans.values() for spec in plan.stages}
            for machine in self.assigned_to(pool):
                if machine not in view.members or (machine in staged and view.members[machine].loading):
                    return False
        return not self.catalog.retiring and all(map(self.sound_rings, self.catalog.current))
