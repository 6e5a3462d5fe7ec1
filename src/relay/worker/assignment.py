"""A worker's place in the cluster: which stage the plans give it, and so whom it talks to and guards.

Plans name one life of a process, so a worker that restarts has no place until it is given one. One
that wakes from a pause still believes in its old stage, but the others' generation has moved on.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import asdict, replace

from relay.cluster.plan import Member, Peer, Plan, StageSpec
from relay.control.planner.footprint import Footprint
from relay.placement.timing import Timing
from relay.store.outlets import Prices
from relay.worker.failure_detector import FailureDetector

MAX_EARLY_SPARES = 2  # Links are opened to this many, since the first may have died unnoticed.

Footprints = Callable[[int], Footprint]  # The model's, in a ring of so many stages.


class Shard(NamedTuple):
    """What a worker keeps loaded: some layers, and a KV cache for them."""

    layers: range
    capacity_pages: int
    grammar_bytes: float = math.inf  # What they leave of its memory.
    prices: Prices = Prices()

    def serves(self, wanted: "Shard") -> bool:
        return self.layers == wanted.layers and self.capacity_pages >= wanted.capacity_pages


class Assignment(NamedTuple):
    plan: Plan
    stage: int

    @property
    def spec(self) -> StageSpec:
        return self.plan.stages[self.stage]

    @property
    def shard(self) -> Shard:
        slowest = max((spec.cost for spec in self.plan.stages), key=lambda cost: cost.row_s)
        prices = Prices(self.spec.cost.row_s, slowest.row_s, slowest.far_slot_s)
        return Shard(self.spec.layers, self.plan.capacity_pages, prices=prices)

    def neighbour(self, offset: int) -> StageSpec | None:
        specs = self.plan.stages
        return specs[(self.stage + offset) % len(specs)] if len(specs) > 1 else None


class Assignments:
    def __init__(self, me: Member, footprints: Footprints, timing: Timing) -> None:
        self.assignment: Assignment | None = None
        self._covered: list[Assignment] = []  # As a spare, the stages whose pages it is sent.
        self._coming: Assignment | None = None  # Its stage in a ring's next split.
        self.detector = FailureDetector(timing)
        self.workers: Sequence[Peer] = ()  # Who is registered. Only a hint.
        self._me, self._memory_bytes, self._footprints = me.peer, me.memory_bytes, footprints
        self._plans: dict[int, Plan] = {}

    def learn(self, plan: Plan, now_s: float) -> bool:
        """Take a plan, from a coordinator or from a peer. True if the assignment has changed."""
        if plan.ring in self._plans and plan.version <= self._plans[plan.ring].version:
            return False
        self._plans[plan.ring] = plan
        before, self.assignment = self.assignment, self._find(lambda spec: spec.worker)
        self._covered = [*self._find_all(lambda spec: None if spec.twin else spec.partner)]
        self._coming = next(self._in_next_splits(), None)
        if self.assignment == before:
            return False
        generation = self.assignment.plan.generation if self.assignment else 0
        self.detector.guard(generation, self.previous_stage, self.next_stage, now_s)
        return True

    def shard_to_hold(self, held: Shard | None) -> Shard | None:
        """The layers to keep loaded. A spare preloads those of a stage in its city, to take over sooner."""
        if self.assignment:
            return self._shard_of(self.assignment, self.assignment.plan.capacity_pages)
        if self._coming:
            return self._shard_of(self._coming, self._coming.plan.capacity_pages)
        vacated = self._find(lambda spec: self._me if spec.worker.name == self._me.name else None)
        expected = vacated or self._find(lambda spec: spec.successor) or self._find(lambda spec: spec.spare)
        if expected and (shard := self._affordable(expected)):
            return shard
        if any(peer.name == self._me.name for plan in self._plans.values() for peer in plan.former):
            return held  # Its ring will grow back, which a load of other layers would hold up.
        stages = [Assignment(plan, at) for plan in self._plans.values() for at in range(len(plan.stages))]
        local = [each for each in stages if each.spec.home == self._me.site]
        candidates, able = local if any(map(self._affordable, local)) else stages, set[Shard]()
        for shard in filter(None, map(self._affordable, candidates)):
            if held and held.serves(shard):
                return held
            able.add(shard)
        if not (shards := sorted(able, key=lambda shard: shard.layers.start)):
            return held
        earlier_spares = sum(peer.name < self._me.name for peer in self._spares(self._me.site))
        return shards[earlier_spares % len(shards)]

    def _in_next_splits(self) -> Iterator[Assignment]:
        for plan in self._plans.values():
            for at, spec in enumerate(plan.next_stages):
                if plan.next and spec.worker == self._me:
                    yield Assignment(replace(plan, **asdict(plan.next)), at)

    @property
    def next_layers(self) -> range | None:
        """Those that a ring's next split gives it."""
        return self._coming.spec.layers if self._coming else None

    @property
    def neighbours_layers(self) -> list[int]:
        """With its own. If its ring loses a stage that has no partner, its new ones are among these."""
        if not (ours := self.assignment):
            return []
        specs = ours.plan.stages
        if all(spec.partner for spec in specs):
            return []
        return [layer for spec in specs[max(ours.stage - 1, 0) : ours.stage + 2] for layer in spec.layers]

    def _affordable(self, stage: Assignment) -> Shard | None:
        """Another's stage, with the cache that the planner would give us for it. None if it does not fit."""
        pages = self._footprints(len(stage.plan.stages)).pages_in(self._memory_bytes, stage.spec.layers)
        return self._shard_of(stage, min(pages, stage.plan.capacity_pages)) if pages > 0 else None

    def _shard_of(self, stage: Assignment, pages: int) -> Shard:
        footprint, layers = self._footprints(len(stage.plan.stages)), stage.spec.layers
        grammar_bytes = footprint.left_for_grammars(self._memory_bytes or math.inf, layers, pages)
        return stage.shard._replace(capacity_pages=pages, grammar_bytes=grammar_bytes)

    @property
    def plans(self) -> list[Plan]:
        return list(self._plans.values())

    def is_in_ring(self, peer: Peer, ring: int) -> bool:
        """By the latest plan that we hold."""
        return ring in self._plans and any(spec.worker == peer for spec in self._plans[ring].stages)

    def sends_windows(self, peer: Peer) -> bool:
        return peer == self.previous_stage

    def _find(self, named: Callable[[StageSpec], Peer | None]) -> Assignment | None:
        return next(self._find_all(named), None)

    def _find_all(self, named: Callable[[StageSpec], Peer | None]) -> Iterator[Assignment]:
        for plan in sorted(self._plans.values(), key=lambda plan: -plan.version):
            yield from (
                Assignment(plan, at) for at, spec in enumerate(plan.stages) if named(spec) == self._me
            )

    @property
    def previous_stage(self) -> Peer | None:
        previous = self.assignment and self.assignment.neighbour(-1)
        return previous.worker if previous else None

    @property
    def next_stage(self) -> Peer | None:
        following = self.assignment and self.assignment.neighbour(1)
        return following.worker if following else None

    @property
    def twin(self) -> Peer | None:
        return self.assignment.spec.twin if self.assignment else None

    @property
    def partner(self) -> Peer | None:
        """To whom its stage sends its pages."""
        return self.assignment.spec.partner if self.assignment else None

    @property
    def partners(self) -> list[Peer]:
        """With whom it exchanges pages and receipts: a stage's partner, or the stages that a spare covers."""
        if self.assignment:
            return [self.partner] if self.partner else []
        return [each.spec.worker for each in self._covered]

    @property
    def near_partners(self) -> list[Peer]:
        """Those in its own site, unless its windows go there too."""
        return [peer for peer in self.partners if peer.site == self._me.site and peer != self.next_stage]

    @property
    def downstream(self) -> list[Peer]:
        """The next stage and its likeliest replacements, so that a failover need not wait for a link."""
        following = self.assignment and self.assignment.neighbour(1)
        if not following:
            return []
        return [following.worker, *self._spares(following.worker.site)[:MAX_EARLY_SPARES]]

    @property
    def stand_ins(self) -> dict[Peer, list[Peer]]:
        """For each neighbour, the workers in its city that would take its streams or its place."""
        neighbours = filter(None, map(self.assignment.neighbour, (-1, 1))) if self.assignment else ()
        return {
            spec.worker: [
                peer
                for peer in (spec.partner, *self._spares(spec.worker.site)[:MAX_EARLY_SPARES])
                if peer and peer.site == spec.worker.site
            ]
            for spec in neighbours
        }

    def _spares(self, site: str) -> list[Peer]:
        """The spares at a site, in the order in which the planner takes them."""
        placed = {spec.worker for plan in self._plans.values() for spec in plan.stages}
        spares = (peer for peer in self.workers if peer.site == site and peer not in placed)
        return sorted(spares, key=lambda peer: peer.name)

    @property
    def peers(self) -> list[Peer]:
        """Whom to keep a link to. The link to the stage before us is only for its heartbeats."""
        return list(filter(None, (*self.downstream, *self.partners, self.previous_stage)))
