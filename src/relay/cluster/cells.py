"""How one model's machines are shared out among cells. No I/O. See journal/cells.md.

A joiner goes to the smallest cell. Machines beyond a cell's quota go on serving there, until between them
they are enough for a new one. Each change follows from the roster and from who is up, and from no earlier
change. So whatever gateways have done at the same time, later steps put it right.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from relay.cluster.joining.messages import ClusterSpec
from relay.cluster.plan import View
from relay.cluster.roster import Roster, site_of

CELL_RINGS = 24
MOST_FLAT_RINGS = 35  # `--rings` up to this makes one pool.
SEED_RINGS = 3  # A new cell begins with machines for this many.
ANYWHERE = ""  # Stands for every site that `--sites` does not name.

Members = Mapping[str, Sequence[str]]  # Each cell's machines. The first cell is first.


class Shape(NamedTuple):
    """What a spec asks of its machines."""

    stages: int
    rings: int | None = None  # In all its cells.
    sites: tuple[str, ...] = ()
    standby: bool = False

    @classmethod
    def of(cls, spec: ClusterSpec) -> "Shape":
        return cls(
            spec.layout.stages, spec.layout.rings, spec.layout.sites, bool(spec.options.get("standby"))
        )

    def place_of(self, machine: str) -> str:
        return site if (site := site_of(machine)) in self.sites else ANYWHERE

    def by_place(self, machines: Iterable[str]) -> Counter[str]:
        return Counter(map(self.place_of, machines))

    def machines_for(self, rings: int) -> Counter[str]:
        """By place. Rings take a machine from each named site in turn."""
        places = self.sites or (ANYWHERE,)
        turns = Counter(itertools.islice(itertools.cycle(places), max(self.stages, len(places))))
        wanted = rings * self.stages * (1 + self.standby)
        return Counter({place: math.ceil(wanted * count / turns.total()) for place, count in turns.items()})

    @property
    def most_cells(self) -> int | None:
        return self.rings and (1 if self.rings <= MOST_FLAT_RINGS else math.ceil(self.rings / CELL_RINGS))

    def share_of(self, cell: str) -> int:
        """Which share of `--rings` it has. An id is never used again, but a share is."""
        return _number(cell) % self.most_cells if self.most_cells else _number(cell)

    def rings_in(self, cell: str) -> int | None:
        """The most that its planner forms."""
        return self.rings and len(range(self.share_of(cell), self.rings, self.most_cells or 1))

    def quota(self, cell: str, machines: Iterable[str]) -> Counter[str]:
        """With a ring's worth of spares. Other sites have the places that named ones leave empty."""
        wanted = self.machines_for((self.rings_in(cell) or CELL_RINGS) + 1)
        if self.sites:
            wanted[ANYWHERE] = (wanted - self.by_place(machines)).total()
        return wanted


def members_of(roster: Roster, pool: str) -> Members:
    """Of that pool and its fellow cells."""
    catalog = roster.catalog
    members: dict[str, list[str]] = {id: [] for id in catalog.cells_of(pool)}
    for machine in sorted(roster.workers):
        members.get(catalog.pool_of(machine) or "", []).append(machine)
    return members


def cell_for_joiner(members: Members, machine: str, sites: Collection[str]) -> str:
    """The one with the fewest of its site, if rings must pass through that. Otherwise the smallest."""
    named = {site_of(machine)}.intersection(sites)
    return min(
        members, key=lambda id: (sum(site_of(each) in named for each in members[id]), len(members[id]))
    )


def in_order_of_need(view: View, machines: Iterable[str], rings: int) -> list[str]:
    """Those that are up: the stages of the first `rings` rings, then spares, then the other rings, whole."""
    plans = [plan for _, plan in sorted(view.plans.items()) if plan.stages]
    ranks = {spec.worker.name: rank for rank, plan in enumerate(plans) for spec in plan.stages}
    up = (each for each in machines if each in view.members and not view.members[each].draining)
    return sorted(up, key=lambda machine: ranks.get(machine, rings - 0.5))


def regroup(
    shape: Shape, members: Members, up: Members, used_ids: Collection[str], most_moves: int | None = None
) -> dict[str, list[str]]:
    """The machines that should move, by the cell that they go to, which may be new.

    `up` has those that may, the most needed first. A cell that is left with none is to be closed.
    """
    if shape.most_cells == 1:
        return {}
    return share_surplus(shape, members, up, used_ids, most_moves) or _rescue(shape, members, up)


def share_surplus(
    shape: Shape, members: Members, up: Members, used_ids: Collection[str], most_moves: int | None = None
) -> dict[str, list[str]]:
    surplus = [machine for id in members for machine in _beyond(shape, shape.quota(id, up[id]), up[id])]
    surplus.reverse()
    moves = dict[str, list[str]]()
    for id in itertools.chain(
        sorted(members, key=lambda id: len(members[id])), _new_ids(shape, members, used_ids)
    ):
        if len(moves) == most_moves or (id not in members and not _can_found(shape, surplus)):
            break
        own = members.get(id, ())
        left = _beyond(shape, shape.quota(id, [*own, *surplus]) - shape.by_place(own), surplus)
        if taken := sorted(set(surplus).difference(left)):
            moves[id], surplus = taken, left
    return moves


def _can_found(shape: Shape, machines: Iterable[str]) -> bool:
    seed, places = shape.machines_for(SEED_RINGS), shape.by_place(machines)
    stand_ins = places[ANYWHERE] if shape.sites else 0
    return (seed - places).total() <= stand_ins


def _rescue(shape: Shape, members: Members, up: Members) -> dict[str, list[str]]:
    """A cell that has too few for a ring is given up. The first is given some of another's instead."""
    first, *others = members
    lacking = next((id for id in reversed([*members]) if len(members[id]) < shape.stages), None)
    if not (others and lacking):
        return {}
    if lacking != first:
        return {first: list(members[lacking])}
    donor, wanted = max(others, key=lambda id: len(up[id])), shape.machines_for(SEED_RINGS).total()
    ring = shape.machines_for(1).total()
    kept = ring * max(1, len(up[donor]) // ring // 2)  # Machines serve nobody while they move.
    return {first: list(given)} if (given := up[donor][kept:][-wanted:]) else {}


def within_quota(shape: Shape, cell: str, machines: Sequence[str], but_for: Collection[str]) -> list[str]:
    beyond = set(_beyond(shape, shape.quota(cell, machines), machines)).difference(but_for)
    return [each for each in machines if each not in beyond]


def _beyond(shape: Shape, quota: Counter[str], machines: Iterable[str]) -> list[str]:
    """Those that are left once the first have filled the quota."""
    turns = defaultdict[str, "itertools.count[int]"](itertools.count)
    return [each for each in machines if next(turns[shape.place_of(each)]) >= quota[shape.place_of(each)]]


def _new_ids(shape: Shape, members: Members, used_ids: Collection[str]) -> Iterable[str]:
    """Every gateway would choose the same, so two that found a cell at once found one between them."""
    first, shares = next(iter(members)).partition(".")[0], set(map(shape.share_of, members))
    for id in (f"{first}.{number}" for number in itertools.count(1)):
        if len(shares) == shape.most_cells:
            return
        if id not in used_ids and shape.share_of(id) not in shares:
            shares.add(shape.share_of(id))
            yield id


def _number(cell: str) -> int:
    return int(cell.partition(".")[2] or 0)
