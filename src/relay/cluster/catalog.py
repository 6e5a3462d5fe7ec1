"""Which pools a cluster has, which answers to each model's name, and which each machine is in. No I/O.

It is a part of the roster, and a CRDT like the rest. A pool's phase only rises, and all else is derived. So
the one write that switches to a pool also retires the pool that it replaces, and the one that ends a pool
also sends its machines on. No merge of two gateways' steps leaves a model without a pool.
"""

import hashlib
from collections.abc import Iterable, Mapping
from enum import IntEnum
from functools import cached_property
from itertools import product
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from relay.cluster.merging import greatest
from relay.cluster.settings import Settings, noting

POOL_PATTERN = r"[0-9a-z.]{1,32}"
PoolId = Annotated[str, Meta(pattern=rf"\A{POOL_PATTERN}\Z")]
TOKENS_DIGITS = 7  # Specs that give the same tokens have ids that begin alike, for so long.
_SHRINKS = "smaller cache "  # A note, with a pool's id.
SpecId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,16}\Z")]


def give_same_tokens(spec: str, other: str) -> bool:
    return spec[:TOKENS_DIGITS] == other[:TOKENS_DIGITS]


class Phase(IntEnum):
    """Of two that gateways wrote at once, or of which one was long in spreading, the higher holds."""

    STARTING = 0
    SWITCHING = 1  # It has its names, but the pool before it could still have them back.
    CANCELLED = 2  # A gateway may have switched to it meanwhile, so it too finishes its streams.
    ABANDONED = 3
    OPEN = 4  # It has served, and most gateways have switched, so the pool before it may close.
    REMOVED = 5  # It has no name, and only finishes its streams.
    CLOSED = 6


class Pool(Struct, frozen=True, order=True, omit_defaults=True):
    phase: Phase
    stamp: int  # When it was asked for. The cells of one model have the same.
    spec: SpecId
    names: tuple[str, ...]
    lineage: int = 0  # A pool has that of the pool which it replaces. That of `relay serve` is 0.
    may_interrupt: bool = False  # It may take the last ring of the pool that it replaces.
    is_from_serve: bool = False
    failure: str = ""  # Why it was abandoned, unless that was asked for.

    @property
    def id(self) -> str:
        """That of its first cell."""
        return hashlib.sha256(f"{self.spec} {self.stamp}".encode()).hexdigest()[:8]

    @property
    def is_addition(self) -> bool:
        return self.lineage == self.stamp

    def is_same_model(self, other: "Pool") -> bool:
        """Whether they differ at most in settings that decide no token."""
        has_its_name = self.lineage == other.lineage and not set(self.names).isdisjoint(other.names)
        return has_its_name and give_same_tokens(self.spec, other.spec)


class Assignment(Struct, frozen=True, order=True, omit_defaults=True):
    stamp: int
    pool: PoolId
    former: str = ""  # The pool that it was taken from, whose rings must not wait for it.


def suffix_of(id: str) -> str:
    """What a later cell's id adds to the first's, such as `.2`."""
    return "".join(id.partition(".")[1:])


class Holding(Struct, frozen=True, order=True, omit_defaults=True):
    stamp: int
    gateways: tuple[str, ...]  # The machines whose coordinators hold a cell.


class Catalog(Struct, frozen=True, dict=True, omit_defaults=True):
    pools: dict[PoolId, Pool] = {}
    # By machine. See `pool_of`. Rosters on disk have it under the name given here.
    assignments: dict[str, Assignment] = field(name="postings", default_factory=dict)
    settings: Settings = Settings()  # Of every pool.
    holders: dict[PoolId, Holding] = {}  # See `cell_gateways`.

    def merge(self, other: "Catalog") -> "Catalog":
        if other == Catalog():
            return self
        pools, settings = greatest(self.pools, other.pools), self.settings.merge(other.settings)
        due = settings.due({id for id, pool in pools.items() if pool.phase is Phase.OPEN})
        return Catalog(
            pools,
            greatest(self.assignments, other.assignments),
            settings.merge(due),
            greatest(self.holders, other.holders),
        )

    def giving_way_to(self, cluster: "Catalog") -> "Catalog":
        """A change that closes our only pool, if the cluster has only later ones. Both are whole catalogs.

        A disk from before there were pools makes one of the last `relay serve` that it heard of. As the
        oldest, that would get every machine that has no assignment.
        """
        is_stray = len(self.pools) == 1 and bool(cluster.current)
        pairs = product(self.pools.values(), cluster.pools.values())
        is_earlier = is_stray and all(ours.stamp < theirs.stamp for ours, theirs in pairs)
        return self.advance(self.pools, Phase.CLOSED) if is_earlier else Catalog()

    @cached_property
    def last_stamp(self) -> int:
        return max([self.settings.last_stamp, *(pool.stamp for pool in self.pools.values())])

    @cached_property
    def version(self) -> int:
        """Any merge that changes a phase, an assignment, a holding or a setting raises it."""
        assignments = sum(1 + each.stamp for each in self.assignments.values())
        assignments += sum(1 + each.stamp for each in self.holders.values())
        return assignments + sum(1 + each.phase for each in self.pools.values()) + self.settings.version

    @cached_property
    def live(self) -> dict[str, Pool]:
        """The oldest model's first, and of one model's the oldest."""
        ordered = sorted(self.pools.items(), key=lambda each: (each[1].lineage, each[1].stamp, each[0]))
        return {id: pool for id, pool in ordered if pool.phase not in (Phase.ABANDONED, Phase.CLOSED)}

    @cached_property
    def starting(self) -> dict[str, Pool]:
        return {id: pool for id, pool in self.live.items() if pool.phase is Phase.STARTING}

    @cached_property
    def unconfirmed(self) -> dict[str, Pool]:
        """Those that could still be cancelled, but for new cells of a model that is served."""
        served = {pool.id for pool in self.live.values() if pool.phase is Phase.OPEN}
        early = ((id, pool) for id, pool in self.live.items() if pool.phase < Phase.CANCELLED)
        return {id: pool for id, pool in early if pool.id not in served}

    @cached_property
    def open(self) -> dict[str, Pool]:
        return {id: pool for id, pool in self.live.items() if pool.phase is not Phase.STARTING}

    @cached_property
    def current(self) -> dict[str, Pool]:
        """Those that new requests go to: of each lineage, the latest to have opened.

        A cell that was founded as its model was being removed goes with the first.
        """
        latest = {pool.lineage: pool.id for pool in self.open.values() if pool.phase is not Phase.CANCELLED}
        named = ((id, pool) for id, pool in self.open.items() if pool.phase in (Phase.SWITCHING, Phase.OPEN))
        kept = ((id, pool) for id, pool in named if self.pools.get(pool.id, pool).phase < Phase.REMOVED)
        return {id: pool for id, pool in kept if pool.id == latest[pool.lineage]}

    @property
    def wanted(self) -> dict[str, Pool]:
        """Those that new requests go to, or are to."""
        return self.current | self.starting

    @cached_property
    def retiring(self) -> dict[str, Pool]:
        """Those that only finish their streams."""
        return {id: pool for id, pool in self.open.items() if id not in self.current}

    @property
    def needs_tending(self) -> bool:
        """Whether a change is under way, or one model's pool might need another's spares."""
        is_changing = self.retiring or any(each.phase is not Phase.OPEN for each in self.live.values())
        return bool(is_changing) or len({each.lineage for each in self.live.values()}) > 1

    @cached_property
    def _lineages(self) -> dict[str, int]:
        """By name. Of two models that were given one name at once, the earlier has it."""
        return {name: pool.lineage for pool in reversed(self.current.values()) for name in pool.names}

    def names_of(self, id: str) -> tuple[str, ...]:
        """Those that it answers to now."""
        pool = self.current.get(id)
        return tuple(name for name in pool.names if self._lineages[name] == pool.lineage) if pool else ()

    def takes_over_streams(self, id: str) -> bool:
        """Whether it is being switched to, and can go on with the streams of every pool that it replaces."""
        pool = self.pools[id]
        return (
            pool.phase is Phase.SWITCHING
            and not pool.is_addition
            and not self.settings.stamp_of(_SHRINKS + id)
            and all(pool.is_same_model(x) for x in self.retiring.values() if x.lineage == pool.lineage)
        )

    def cells_of(self, id: str) -> list[str]:
        """That pool and its fellow cells. The first cell is first."""
        return [each for each in self.live if each.partition(".")[0] == id.partition(".")[0]]

    def pool_of(self, machine: str) -> str | None:
        """If its own has ended: in that lineage, the cell of the same number or the oldest; else any."""
        if (assignment := self.assignments.get(machine)) is None:
            return self._oldest
        if assignment.pool in self.live:
            return assignment.pool
        last, like = self.pools.get(assignment.pool), suffix_of(assignment.pool)
        heirs = (id for id, pool in self.open.items() if last and pool.lineage == last.lineage)
        return min(heirs, key=lambda id: suffix_of(id) != like, default=self._oldest)

    def heir_of(self, id: str) -> str | None:
        """The current pool that a retiring one's machines are for, if possible the cell of its number."""
        kin = (at for at, pool in self.current.items() if pool.lineage == self.pools[id].lineage)
        oldest = next(iter(self.current), None)
        return min(kin, key=lambda at: suffix_of(at) != suffix_of(id), default=oldest)

    @cached_property
    def _oldest(self) -> str | None:
        return next(iter(self.open or self.live), None)

    def times_assigned(self, machine: str) -> int:
        """Or more. It rises with each assignment."""
        return self.assignments[machine].stamp + 1 if machine in self.assignments else 0

    def advance(self, ids: Iterable[str], phase: Phase, failure: str = "") -> "Catalog":
        """This and the next three return a change, to be merged."""
        return Catalog({id: replace(self.pools[id], phase=phase, failure=failure) for id in ids})

    def shrink(self, id: str) -> "Catalog":
        """Notes that its KV cache may not hold every stream of the pool that it replaces."""
        return Catalog(settings=noting([_SHRINKS + id], self.pools[id].stamp))

    def post(self, machines: Iterable[str], id: str) -> "Catalog":
        """It is stamped with how far the pools have come, so one that spreads late undoes no later one."""
        progress = (
            sum(1 + each.phase for id, each in self.pools.items() if not suffix_of(id)) - 1 - Phase.OPEN
        )

        def assignment(machine: str) -> Assignment:
            return Assignment(max(self.times_assigned(machine), progress), id, self.pool_of(machine) or "")

        return Catalog(assignments={machine: assignment(machine) for machine in machines})

    def hold(self, gateways: Mapping[str, Iterable[str]]) -> "Catalog":
        """One stamp for all, so that of two gateways' changes, one mostly wins whole."""
        stamp = 1 + max((each.stamp for each in self.holders.values()), default=0)
        return Catalog(holders={id: Holding(stamp, tuple(sorted(own))) for id, own in gateways.items()})
