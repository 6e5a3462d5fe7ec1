"""What a gateway tells one machine of the pools, as a function of the roster. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from relay.cluster.catalog import Phase
from relay.cluster.cell_gateways import gateways_of
from relay.cluster.joining.messages import Duties, PoolDuty, SpecSource
from relay.cluster.refusals import refusal_of
from relay.cluster.roster import Roster


class DutyTable:
    """What is the same for every machine is worked out once for each roster."""

    def __init__(self, roster: Roster) -> None:
        self.roster, catalog = roster, roster.catalog
        self._pools = {machine: catalog.pool_of(machine) for machine in roster.workers}
        self._sizes, self._departed = Counter(self._pools.values()), defaultdict[str, list[str]](list)
        self._gateways = {id: gateways_of(roster, id) for id in catalog.live}
        self._refusals = {id: refusal_of(pool, catalog) for id, pool in catalog.live.items()}
        for machine, assignment in sorted(catalog.assignments.items()):
            if self._pools.get(machine) != assignment.former:
                self._departed[assignment.former].append(machine)

    def of(self, machine: str, sources: Mapping[str, SpecSource], *, is_synced: bool) -> Duties:
        """A machine that only runs a worker is told of its own pool alone."""
        roster, catalog = self.roster, self.roster.catalog
        own, has_front = catalog.pool_of(machine), machine in roster.gateways or machine in roster.fronts
        nearest = roster.gateways_for(machine)

        def duty(id: str) -> PoolDuty:
            holders, names = self._gateways[id], catalog.names_of(id)
            others = [each for at, each in nearest.items() if at != machine and at in holders]
            size, departed = self._sizes[id], tuple(self._departed[id])
            coordinators = tuple(each.coordinator for each in others if each.coordinator)
            spec = catalog.pools[id].spec
            if not has_front:
                return PoolDuty(id, spec, coordinators=coordinators)
            return PoolDuty(
                id, spec, names, coordinators, machine in holders, size, departed, self._refusals[id]
            )

        pools = tuple(map(duty, catalog.live if has_front else filter(None, [own])))
        next_spec = self._next_spec(own) if own and machine in self._pools else ""
        needed = {id: sources[id] for id in (*(each.spec for each in pools), next_spec) if id in sources}
        return Duties(
            catalog.version,
            is_synced,
            own,
            pools,
            needed,
            catalog.settings.options,
            catalog.times_assigned(machine),
            own is not None and catalog.takes_over_streams(own),
            next_spec,
            may_go_back=own is not None and not has_front and catalog.pools[own].phase < Phase.OPEN,
        )

    def _next_spec(self, own: str) -> str:
        catalog = self.roster.catalog
        coming = (pool for pool in catalog.unconfirmed.values() if pool.may_interrupt)
        ranked = sorted(coming, key=lambda pool: (pool.lineage == catalog.pools[own].lineage, pool.stamp))
        return ranked[-1].spec if ranked else ""
