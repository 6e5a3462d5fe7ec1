"""Runs whichever stage a worker is assigned, one step at a time, each lasting at least its modelled cost.

No I/O and no clock: the shell calls `advance` whenever it has delivered something, and at `wake_s`.
"""

import math
from collections.abc import Callable

from relay.backend.constraint import Constraints
from relay.control.wire import ToStage
from relay.ring.cache import Cache
from relay.ring.first_stage import FirstStage
from relay.ring.last_stage import LastStage
from relay.ring.machine import Effect, GatewayId, Machine, Reply, ToTwin
from relay.ring.messages import Admission, Batch, Cancel, Cost, Pages, Submit, Verdicts
from relay.ring.solo import Solo
from relay.ring.soundness import Soundness
from relay.ring.speculation import Speculation
from relay.ring.stage import Stage
from relay.worker.assignment import Assignment, Shard
from relay.worker.loading import Loaded
from relay.worker.mirror import Mirror
from relay.worker.modelled_cost import least_times


class StageRunner:
    def __init__(
        self,
        load: Callable[[range, int], Loaded],
        speculation: Speculation,
        layer_cost: Cost,
        constraints: Constraints,
    ) -> None:
        """`load` takes layers and a capacity in pages. `layer_cost` is the least that a layer takes."""
        self.loaded: Loaded | None = None
        self.soundness, self._constraints = Soundness(), constraints
        self._load, self._speculation, self._layer_cost = load, speculation, layer_cost
        self._assignment: Assignment | None = None
        self._shard: Shard | None = None
        self._cache: Cache | None = None
        self._machine: Machine | None = None
        self._first_stage: FirstStage | None = None
        self._busy_until_s: float | None = None
        self._began_s: float | None = None  # Of a step whose follow-up is still due.
        self._free_s = -math.inf
        self._may_step = False
        self._mirror: Mirror | None = None
        self.twin_is_behind = False  # Set by the shell, from any thread. Pages then wait in the cache.

    def prepare(self, shard: Shard | None) -> None:
        """The slow part of taking a seat. Layers that serve are kept, and with them the prefix cache."""
        if shard and not (self._shard and self._shard.serves(shard)):
            self._leave()
            self.loaded = self._assignment = None  # So that two sets are never in memory together.
            self.loaded, self._shard = self._load(*shard), shard
            self._constraints.prepare(shard.layers)

    def assign(self, assignment: Assignment | None, now_s: float) -> None:
        """Call after `prepare`. A new generation starts with no sequences: the gateways place them again."""
        before, self._assignment = self._assignment, assignment
        if assignment is None:
            self._leave()
            return
        if not self._machine or not before or before.plan.generation != assignment.plan.generation:
            self._leave()
            self._take_seat(assignment, now_s)
        elif before.seat.twin == assignment.seat.twin:
            return
        assert self._cache
        self._mirror = Mirror(self._cache, assignment.seat.layers, now_s) if assignment.seat.twin else None

    def change_drafter(self, loaded: Loaded) -> None:
        """`loaded` is a new drafter with the layers that it was made for, which we may no longer have."""
        if self.loaded and self.loaded.layers is loaded.layers:
            self._follow_up()
            self.loaded = loaded
            if self._first_stage:
                self._first_stage.use_drafter(loaded.drafter)

    def _leave(self) -> None:
        if self._cache:
            self._cache.close()
        self._cache = self._machine = self._first_stage = self._mirror = self._busy_until_s = (
            self._began_s
        ) = None

    def _take_seat(self, assignment: Assignment, now_s: float) -> None:
        assert self.loaded
        plan, cost = assignment.plan, assignment.seat.cost
        cache = self._cache = Cache(self.loaded.layers, self.soundness)
        if assignment.stage == 0:
            costs = [seat.cost for seat in plan.seats]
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
            )
            self._machine = (
                self._first_stage
                if len(plan.seats) > 1
                else Solo(self._first_stage, cache, self._constraints)
            )
        elif assignment.stage == len(plan.seats) - 1:
            self._machine = LastStage(plan.generation, cache, cost, self._constraints)
        else:
            self._machine = Stage(plan.generation, cache, cost)

    def receive(self, message: ToStage, source: GatewayId, now_s: float) -> list[Effect]:
        """`source` numbers the connection. Raises ProtocolError."""
        self._follow_up()
        self._may_step = True
        match message:
            case Batch() | Verdicts() if self._machine:
                return self._machine.receive(message, now_s)
            case Submit():
                if (
                    self._first_stage
                    and self._assignment
                    and message.generation == self._assignment.plan.generation
                ):
                    return self._first_stage.submit(source, message, now_s)
                return [Reply(source, Admission(message.ticket, "stale"))]
            case Cancel() if self._first_stage:
                self._first_stage.cancel(source, message.ticket)
            case Pages() if self._mirror:
                return [ToTwin(pages) for pages in self._mirror.receive(message)]
        return []

    def disconnect(self, source: GatewayId) -> None:
        self._follow_up()
        if self._first_stage:
            self._first_stage.drop_gateway(source)

    @property
    def idle(self) -> bool:
        """It holds no sequence. Safe to read from another thread."""
        cache = self._cache
        return cache is None or not cache.sequences

    @property
    def wake_s(self) -> float:
        if not self._machine:
            return math.inf
        if self._began_s is not None:
            return self._began_s
        if self._busy_until_s is not None:
            return min(self._busy_until_s, self._machine.wake_s)
        return min(self._free_s, self._machine.wake_s) if self._may_step else self._machine.wake_s

    def advance(self, now_s: float) -> list[Effect]:
        """Do the one thing that is most overdue, so that its effects leave before the next is begun."""
        if not self._machine:
            return []
        if self._busy_until_s is not None and now_s >= self._busy_until_s:
            self._busy_until_s, self._may_step = None, True
            return self._machine.finish(now_s)
        if self.is_mid_step:
            self._began_s = None
            self._follow_up()
            return self._mirror_pages(now_s)
        if now_s < self.wake_s:
            return []
        self._may_step = True
        if now_s >= self._machine.wake_s:
            return self._machine.tick(now_s)
        self._begin_step(self._machine, now_s)
        return []

    def _begin_step(self, machine: Machine, now_s: float) -> None:
        assert self.loaded
        if (step := machine.step(now_s)) is None:
            self._may_step = False
            return
        least = least_times(step, self.loaded, self._layer_cost)
        self._busy_until_s = now_s + least.layers_s
        self._free_s, self._began_s = self._busy_until_s + least.drafter_s, now_s

    @property
    def is_mid_step(self) -> bool:
        """The layers have run. A shell that advances before it delivers lets the windows leave sooner."""
        return self._began_s is not None

    def _follow_up(self) -> None:
        if self._machine and self.loaded:
            self._free_s += least_times(self._machine.follow_up(), self.loaded, self._layer_cost).drafter_s

    def _mirror_pages(self, now_s: float) -> list[Effect]:
        assert self._cache
        sealed = self._cache.take_sealed()
        if not self._mirror:
            return []
        if self._first_stage:
            self._mirror.on_sealed_first(sealed, *self._first_stage.serials)
        else:
            self._mirror.on_sealed(sealed)
        return [] if self.twin_is_behind else [ToTwin(pages) for pages in self._mirror.outgoing(now_s)]
