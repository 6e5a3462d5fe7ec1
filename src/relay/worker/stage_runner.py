"""Runs whichever stage a worker is assigned, one step at a time.

No I/O and no clock: the shell calls `advance` whenever it has delivered something, and at `wake_s`.

A step is `step`, `finish` and `follow_up`, back to back. If a `ModelledCost` makes it last longer, its output
waits in the shell, so that drafting and reading messages meanwhile cannot make it late.
"""

import math
from collections.abc import Callable
from typing import Literal, NamedTuple

from relay.backend.nan_guard import NanGuard
from relay.control.wire import ToStage
from relay.grammar.constraint import Constraints
from relay.ring.first_stage import FirstStage
from relay.ring.interface import Effect, GatewayId, Respond, Stage
from relay.ring.later_stages import LastStage, MiddleStage
from relay.ring.messages import Admission, Batch, Cached, Cancel, Lookup, Submit, Verdicts
from relay.ring.meters.timer import Stopwatch, timeless
from relay.ring.single_stage import SingleStage
from relay.ring.stage_cache import StageCache
from relay.speculation.config import SpeculationConfig
from relay.store.copies import Pages
from relay.store.files import DiskAnswer, FileIndex, Found, Listed
from relay.store.page_store import PageStore
from relay.system.processes import return_freed_memory
from relay.worker.assignment import Assignment, Shard
from relay.worker.loading import Loaded
from relay.worker.modelled_cost import ModelledCost

# A modelled step may be backdated by at most this share of its fixed cost. A worker that wakes later than
# that is slow, and its step times must show it.
_FORGIVEN_SHARE = 0.5


class Outgoing(NamedTuple):
    effects: list[Effect]
    not_before_s: float = -math.inf


class StageRunner:
    def __init__(
        self,
        load: Callable[[range, int], Loaded],
        speculation: SpeculationConfig,
        floor: ModelledCost,
        constraints: Constraints,
        disk_bytes: int = 0,
        fingerprint: str = "",
        stopwatch: Stopwatch = timeless,
    ) -> None:
        """`load` takes layers and a capacity in pages. Only pages of this `fingerprint` are loaded."""
        self.files, self._fingerprint = FileIndex(disk_bytes), fingerprint
        self.store: PageStore | None = None
        self.loaded: Loaded | None = None
        self.nan_guard, self._constraints = NanGuard(), constraints
        self._load, self._speculation, self._floor = load, speculation, floor
        self._stopwatch = stopwatch
        self._assignment: Assignment | None = None
        self._shard: Shard | None = None
        self._cache: StageCache | None = None
        self._stage: Stage | None = None
        self._first_stage: FirstStage | None = None
        self._next_part: Literal["finish", "follow_up"] | None = None  # Of the step that is under way.
        self.leaves_s = self._free_s = -math.inf  # When its output may leave, and the next step begin.
        self._ready_s = -math.inf  # When the last thing happened that the next step could depend on.
        self._may_step = self._owes_a_step = False

    def holds(self, shard: Shard | None) -> bool:
        """Whether those layers are loaded, or with None, any. Any thread may ask."""
        return bool(self.loaded and self._shard and (shard is None or self._shard.serves(shard)))

    def prepare(self, shard: Shard | None) -> None:
        """Load the layers, which is slow. If those in memory will do, they stay, with their prefix cache."""
        if shard and not self.holds(shard):
            self._leave()
            self.loaded = self.store = self._assignment = None  # So two sets are never in memory together.
            self._constraints.prepare(shard.layers, shard.grammar_bytes)
            self.loaded, self._shard = self._load(shard.layers, shard.capacity_pages), shard
            self.nan_guard.plain_value = self.loaded.plain_value
            self.store = PageStore(self.loaded.layers, shard.layers, self.files, self._fingerprint)
            return_freed_memory()
        if shard and self.store:
            self.store.price(shard.prices)

    def assign(self, assignment: Assignment | None, now_s: float) -> None:
        """Call after `prepare`. A new generation starts with no sequences: the gateways place them again."""
        before, self._assignment = self._assignment, assignment
        if assignment is None:
            self._leave()
            return
        if not self._stage or not before or before.plan.generation != assignment.plan.generation:
            self._leave()
            self._start_stage(assignment, now_s)
        elif (before.spec.partner, before.spec.twin) == (assignment.spec.partner, assignment.spec.twin):
            return
        assert self._cache and self.store
        self.store.serve(self._cache.sequences)
        if partner := assignment.spec.partner:
            self.store.supply(partner.incarnation, now_s, is_twin=partner == assignment.spec.twin)

    def change_drafter(self, loaded: Loaded) -> None:
        """`loaded` is a new drafter with the layers that it was made for, which we may no longer have."""
        if self.loaded and self.loaded.layers is loaded.layers:
            self.loaded = loaded
            if self._first_stage:
                self._first_stage.use_drafter(loaded.drafter)

    def _leave(self) -> None:
        if self._cache:
            self._cache.close()
        if self.store:
            self.store.serve(None)
        self._cache = self._stage = self._first_stage = self._next_part = None

    def _start_stage(self, assignment: Assignment, now_s: float) -> None:
        assert self.loaded
        plan, cost = assignment.plan, assignment.spec.cost
        cache = self._cache = StageCache(self.loaded.layers, self.nan_guard, self.store)
        if assignment.stage == 0:
            costs = [spec.cost for spec in plan.stages]
            speculation, drafter = self._speculation, self.loaded.drafter
            self._first_stage = FirstStage(
                plan.ring,
                plan.generation,
                cache,
                costs,
                plan.capacity_pages,
                speculation,
                drafter,
                self._constraints,
                now_s,
                self._stopwatch,
            )
            self._stage = (
                self._first_stage
                if len(plan.stages) > 1
                else SingleStage(self._first_stage, cache, self._constraints)
            )
        elif assignment.stage == len(plan.stages) - 1:
            self._stage = LastStage(plan.generation, cache, cost, self._constraints)
        else:
            self._stage = MiddleStage(plan.generation, cache, cost)

    def receive(self, message: ToStage, source: GatewayId, now_s: float) -> list[Effect]:
        """`source` numbers the connection. Raises ProtocolError."""
        assert not self.is_mid_step
        self._may_step, self._ready_s = True, max(self._ready_s, now_s)
        match message:
            case Batch() | Verdicts() if self._stage:
                if self.store and isinstance(message, Batch):
                    self.store.spare = message.spare
                return self._stage.receive(message, now_s)
            case Submit():
                if (
                    self._first_stage
                    and self._assignment
                    and message.generation == self._assignment.plan.generation
                ):
                    return self._first_stage.submit(source, message, now_s)
                return [Respond(source, Admission(message.ticket, "stale"))]
            case Cancel() if self._first_stage:
                self._first_stage.cancel(source, message.ticket)
            case Lookup():
                pages = self.store.held_pages(message.keys) if self.store else 0
                return [Respond(source, Cached(message.name, pages))]
            case Pages() if self.store:
                return [Respond(source, reply) for reply in self.store.receive(message, now_s)]
        return []

    def on_disk(self, answer: DiskAnswer, now_s: float) -> list[Effect]:
        if not isinstance(answer, Found):
            self.files.on_answer(answer, now_s)
        elif self.store:
            self.store.loads.on_found(answer, now_s)
        is_due = isinstance(answer, Listed) or (self.files.is_clearing and not self.files.is_busy)
        return [*self.files.update([], now_s)] if is_due else []

    def disconnect(self, source: GatewayId) -> None:
        if self._first_stage:
            self._first_stage.drop_gateway(source)

    @property
    def idle(self) -> bool:
        """It holds no sequence. Safe to read from another thread."""
        cache = self._cache
        return cache is None or not cache.sequences

    @property
    def is_mid_step(self) -> bool:
        """While this holds, the shell may call nothing but `advance`."""
        return self._next_part is not None

    @property
    def wake_s(self) -> float:
        store_s = min(self.store.wake_s, self.store.loads.wake_s) if self.store else math.inf
        return min(self._stage_wake_s, store_s)

    @property
    def _stage_wake_s(self) -> float:
        if not self._stage:
            return math.inf
        if self.is_mid_step:
            return -math.inf
        return min(self._free_s, self._stage.wake_s) if self._may_step else self._stage.wake_s

    def advance(self, now_s: float) -> Outgoing:
        """Do the one thing that is next, so that its effects leave before another is begun."""
        is_steps_turn = self.is_mid_step or (self._owes_a_step and now_s >= self._stage_wake_s)
        if self.store and not is_steps_turn and now_s >= self.store.loads.wake_s:
            self._owes_a_step = True  # Or a quick disk would keep it taking in pages until the last.
            return Outgoing([*self.store.loads.outgoing(now_s)])
        if self.store and not self.is_mid_step and now_s >= self.store.wake_s:
            return Outgoing(self._store_pages(now_s), self.leaves_s)  # Not ahead of the last step's pages.
        if not self._stage or now_s < self._stage_wake_s:
            return Outgoing([])
        self._may_step = True
        if self._next_part == "finish":
            self._next_part, self.leaves_s = "follow_up", max(self.leaves_s, now_s)
            self._ready_s = self.leaves_s
            return Outgoing(self._stage.finish(self.leaves_s), self.leaves_s)
        if self._next_part == "follow_up":
            self._next_part = None
            assert self.loaded
            self._free_s += self._floor.least_times(self._stage.follow_up(), self.loaded).drafter_s
            return Outgoing(self._store_pages(now_s), self.leaves_s)
        if now_s >= self._stage.wake_s:
            self._ready_s = max(self._ready_s, now_s)
            return Outgoing(self._stage.tick(now_s))
        self._begin_step(self._stage, now_s)
        return Outgoing([])

    def _begin_step(self, stage: Stage, now_s: float) -> None:
        """A step's modelled time runs from when the stage was free and had its inputs, not from when we woke.

        So reading messages overlaps a modelled step, as a host's work overlaps its accelerator's.
        """
        assert self.loaded
        self._owes_a_step = False
        forgiven_s = _FORGIVEN_SHARE * self.loaded.layers.count * self._floor.layer.step_s
        began_s = max(self._free_s, self._ready_s, now_s - forgiven_s)
        if (step := stage.step(began_s)) is None:
            self._may_step = False
            return
        least = self._floor.least_times(step, self.loaded)
        self._next_part, self.leaves_s = "finish", began_s + least.layers_s
        self._free_s = self.leaves_s + least.drafter_s

    def _store_pages(self, now_s: float) -> list[Effect]:
        assert self.store
        if first := self._first_stage:
            self.store.spare = first.spare
        return [*self.store.outgoing(first.serials if first else None, now_s)]
