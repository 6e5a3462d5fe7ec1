"""The changes to the catalog by which a model grows into cells, and each cell keeps its gateways."""

from collections.abc import Collection, Mapping, Set
from functools import reduce

from relay.control.joining.catalog import Catalog, Phase
from relay.control.joining.cell_gateways import share_out
from relay.control.joining.cells import (
    CELL_RINGS,
    Shape,
    cell_for_joiner,
    in_order_of_need,
    members_of,
    regroup,
)
from relay.control.joining.roster import Roster
from relay.control.plan import View


def admission(roster: Roster, machine: str, sites: Collection[str]) -> Catalog:
    """A joiner goes to the oldest model. Another that lacks a machine then takes it from there."""
    catalog = roster.catalog
    if (first := catalog.pool_of(machine)) is None:
        return Catalog()
    cell = cell_for_joiner(members_of(roster, first), machine, sites)
    return Catalog() if cell == first else catalog.post([machine], cell)


def may_regroup(roster: Roster, pool: str, shape: Shape) -> bool:
    """Whether there would be a change if every machine were up. Only then need etcd be read."""
    members = members_of(roster, pool)
    return bool(regroup(shape, members, members, roster.catalog.pools))


def regrouping(roster: Roster, pool: str, shape: Shape, views: Mapping[str, View]) -> Catalog:
    catalog, members, up = roster.catalog, members_of(roster, pool), {}
    for id, machines in members.items():
        up[id] = in_order_of_need(
            views[id], machines, (shape.rings_in(id) or CELL_RINGS) * (1 + shape.standby)
        )
    moves = regroup(shape, members, up, catalog.pools)
    moved = {machine for machines in moves.values() for machine in machines}
    emptied = (id for id in list(members)[1:] if id not in moves and moved.issuperset(members[id]))
    founded = Catalog({id: catalog.pools[pool] for id in moves if id not in members})
    postings = (catalog.post(machines, id) for id, machines in moves.items())
    return reduce(Catalog.merge, postings, founded.merge(catalog.advance(emptied, Phase.CLOSED)))


def staffing_with_gateways(roster: Roster, pool: str, live: Set[str]) -> Catalog:
    """The first cell begins with them all, and a new one takes its few from the others."""
    catalog, cells = roster.catalog, roster.catalog.cells_of(pool)
    recorded = {id: set(catalog.holders[id].gateways) for id in cells if id in catalog.holders}
    if len(cells) == 1 and not recorded:
        return Catalog()
    shared = share_out({id: recorded.get(id, live if id == pool else ()) for id in cells}, live)
    return catalog.hold({id: own for id, own in shared.items() if own != recorded.get(id)})
