"""The changes to the catalog by which a model grows into cells, and each cell keeps its gateways."""

from collections.abc import Iterable, Mapping, Sequence, Set
from functools import reduce

from relay.cluster.catalog import Catalog, Phase, suffix_of
from relay.cluster.cell_gateways import share_out
from relay.cluster.cells import (
    CELL_RINGS,
    Members,
    Shape,
    cell_for_joiner,
    in_order_of_need,
    members_of,
    regroup,
    share_surplus,
    within_quota,
)
from relay.cluster.plan import View
from relay.cluster.roster import Roster, machine_of
from relay.control.changes.sight import Sight


def admission(roster: Roster, machine: str, shape: Shape, newcomers: Sequence[str]) -> Catalog:
    """A joiner goes to the oldest model, whose `shape` this is. Another that lacks one takes it from there.

    `newcomers` have just been admitted too. A crowd founds its cells now, before its workers have started.
    """
    if (first := roster.catalog.pool_of(machine)) is None:
        return Catalog()
    moves = _seats(roster.catalog, members_of(roster, first), shape, [machine], newcomers)
    moves[first] = [each for each in moves.get(first, ()) if each != machine]  # It is there by default.
    return _moving(roster.catalog, first, moves)


def bequest(id: str, machines: Sequence[str], sight: Sight) -> Catalog:
    """Sends on a retiring pool's machines: to the cell that replaces it, or else as joiners would go."""
    catalog = sight.catalog
    if (heir := catalog.heir_of(id)) is None:
        return Catalog()
    is_of_its_model = catalog.pools[heir].lineage == catalog.pools[id].lineage
    if (is_of_its_model and suffix_of(heir) == suffix_of(id)) or not (shape := sight.shape_of(heir)):
        return catalog.post(machines, heir)
    members = {cell: sight.assigned_to(cell) for cell in catalog.cells_of(heir)}
    return _moving(catalog, heir, _seats(catalog, members, shape, machines, newcomers=()))


def _seats(
    catalog: Catalog, cells: Members, shape: Shape, joiners: Sequence[str], newcomers: Sequence[str]
) -> dict[str, list[str]]:
    """The joiners, and any newcomers that move, by the cell that they go to, which may be new."""
    members, seats = {id: list(own) for id, own in cells.items()}, dict[str, str]()
    for machine in joiners:
        seats[machine] = cell_for_joiner(members, machine, shape.sites)
        members[seats[machine]].append(machine)
    if _is_settled(catalog, next(iter(members))):
        turns = {each: at for at, each in enumerate([*newcomers, *joiners])}
        in_turn = {id: sorted(own, key=lambda each: turns.get(each, -1)) for id, own in members.items()}
        # Others may be down, or in rings, so it is for `regrouping` to move them.
        up = {id: within_quota(shape, id, own, but_for=turns) for id, own in in_turn.items()}
        for id, moved in share_surplus(shape, members, up, catalog.pools).items():
            seats |= dict.fromkeys(moved, id)
    return {id: [each for each in seats if seats[each] == id] for id in dict.fromkeys(seats.values())}


def _is_settled(catalog: Catalog, pool: str) -> bool:
    """No change of models is about to bring it machines, or to take some."""
    own = catalog.pools[pool]
    is_inheriting = any(each.lineage == own.lineage for each in catalog.retiring.values())
    return own.phase is Phase.OPEN and not (catalog.starting or is_inheriting)


def _moving(catalog: Catalog, pool: str, moves: Mapping[str, Sequence[str]]) -> Catalog:
    founded = Catalog({id: catalog.pools[pool] for id in moves if id not in catalog.pools})
    return reduce(Catalog.merge, (catalog.post(machines, id) for id, machines in moves.items()), founded)


def opening(catalog: Catalog, pool: str, shape: Shape) -> Catalog:
    """With a cell for each of the pool that it replaces, so that their machines do not all come to one.

    But no two have the same share of `--rings`, or there would be more rings than were asked for.
    """
    old = (id for id, each in catalog.retiring.items() if each.lineage == catalog.pools[pool].lineage)
    opened = catalog.advance([pool], Phase.OPEN).pools[pool]
    cells = [pool, *(opened.id + suffix_of(id) for id in old)]
    by_share = {shape.share_of(id): id for id in reversed(cells)}
    return Catalog(dict.fromkeys(by_share.values(), opened))


def may_regroup(roster: Roster, pool: str, shape: Shape) -> bool:
    """Whether there would be a change if every machine were up. Only then need etcd be read."""
    members = members_of(roster, pool)
    return _is_settled(roster.catalog, pool) and bool(
        regroup(shape, members, members, roster.catalog.pools, most_moves=1)
    )


def regrouping(roster: Roster, pool: str, shape: Shape, views: Mapping[str, View]) -> Catalog:
    catalog, members, up = roster.catalog, members_of(roster, pool), {}
    for id, machines in members.items():
        up[id] = in_order_of_need(
            views[id], machines, (shape.rings_in(id) or CELL_RINGS) * (1 + shape.standby)
        )
    moves = regroup(shape, members, up, catalog.pools) if _is_settled(catalog, pool) else {}
    if not moves:
        return Catalog()
    moved = {machine for machines in moves.values() for machine in machines}
    emptied = (id for id in list(members)[1:] if id not in moves and moved.issuperset(members[id]))
    return _moving(catalog, pool, moves).merge(catalog.advance(emptied, Phase.CLOSED))


def draining_gateways(views: Iterable[View]) -> set[str]:
    members = (member for view in views for member in view.members.values())
    return {machine_of(each.peer.name) for each in members if each.role == "gateway" and each.draining}


def staffing_with_gateways(
    roster: Roster, pool: str, live: Set[str], drained: Set[str] = frozenset()
) -> Catalog:
    """The first cell begins with them all, and a new one takes its few from the others.

    Those that are `drained` keep their cells, for the streams that they still have, but do not count.
    """
    catalog, cells = roster.catalog, roster.catalog.cells_of(pool)
    recorded = {id: set(catalog.holders[id].gateways) for id in cells if id in catalog.holders}
    if len(cells) == 1 and not recorded:
        return Catalog()
    held = {id: recorded.get(id, live if id == pool else set()) for id in cells}
    serving = (live - drained) or live
    shared = {id: own | (held[id] & (live - serving)) for id, own in share_out(held, serving).items()}
    return catalog.hold({id: own for id, own in shared.items() if own != recorded.get(id)})
