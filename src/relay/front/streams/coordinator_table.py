"""What a front knows of each coordinator of one pool, and which of them it should use.

What must always hold: every coordinator that is used for one spec has the same fingerprint, so no stream
mixes the tokens of two models. A gateway's own front uses only coordinators that take the same keys as its
own.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from relay.cluster.protocols import SPOKEN
from relay.control.fingerprint import differences
from relay.control.node_config import PoolConfig
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.pool_load import PoolLoad
from relay.placement.timing import HeartbeatTimer

LINKED_COORDINATORS = 4  # So three share the streams of one that is lost. The first are at different sites.


@dataclass(slots=True, eq=False)
class Home:
    """What a front's links to all its pools have in common."""

    timing: FrontTiming
    address: str | None = None  # Of the coordinator on its own machine.
    # Only that coordinator takes it. By it, commands there need no key of the cluster's.
    key: str | None = None
    keys_file: bytes | None = None  # That coordinator's.


@dataclass(slots=True, eq=False)
class Spec:
    """What the cells of one spec have in common."""

    fingerprint: str  # A front does no arithmetic, so it takes that part from the spec's first coordinator...
    vocabulary: int
    is_settled: bool = False  # ...and then this is set.
    names: tuple[str, ...] = ()  # The last that it had.
    # For each stream that loses or leaves a coordinator, and goes on.
    on_carried: Callable[[], None] = lambda: None


class Fitness(NamedTuple):
    hears_us: bool = False
    is_synced: bool = False
    is_ready: bool = False
    hears_a_ring: bool = False


class Drawbacks(NamedTuple):
    """What counts against a coordinator, gravest first. Of those with the least, the earliest is chosen."""

    is_silent: bool
    is_behind_on_keys: bool
    lags: bool  # As one does that is draining, or cut off from the rings.


@dataclass(slots=True, eq=False)
class Coordinator:
    cell: "CoordinatorTable"
    address: str
    silence: HeartbeatTimer
    standing: Standing | None = None  # None while there is no link.
    fit_s: float = -math.inf  # When it last did as well as any other.
    is_silent: bool = False
    down_s: float = 0  # By its last `Standing`, which this outlasts.

    @property
    def useless_s(self) -> float:
        """How long its streams have been stalled, as far as we know."""
        return self.down_s + self.silence.seconds

    @property
    def fitness(self) -> Fitness:
        if (standing := self.standing) is None or self.is_silent:
            return Fitness()
        return Fitness(standing.hears_us, standing.is_synced, standing.is_ready, standing.hears_a_ring)


class CoordinatorTable:
    def __init__(self, order: PoolConfig, spec: Spec, home: Home) -> None:
        self.order, self.spec, self._home = order, spec, home
        self.coordinators: dict[str, Coordinator] = {}  # Those to have links to, in the order of preference.
        self.standing: Standing | None = None  # The latest from a coordinator that was the best at the time.
        self.load = PoolLoad()  # Likewise, while there are links.
        self.unreported = 0  # Streams that we have sent since then.
        self.lost_s = -math.inf  # When a coordinator last closed its link, or fell silent.
        self.named_s = -math.inf  # When a change of node config gave it a name, unless it has served since.
        self.lacks_spares_until_s = -math.inf  # A change of pools has them on the move.
        self._up_s = -math.inf  # When it last had a ring that was heard.
        self._served_s = -math.inf  # Likewise, but it is kept when no coordinator is ready.
        # When we began to dial it. Minus infinity once a coordinator has answered.
        self._dialled_s = math.inf

    @property
    def timing(self) -> FrontTiming:
        return self._home.timing

    def _choose_links(self, now_s: float) -> None:
        """Those before the last that is needed stay too, so that they are used again once they are back."""
        known, self.coordinators, hopeful = self.coordinators, {}, 0
        self._dialled_s = min(self._dialled_s, now_s)
        for address in self.order.coordinators:
            if hopeful == LINKED_COORDINATORS:
                break
            coordinator = known.get(address) or Coordinator(self, address, HeartbeatTimer(now_s))
            self.coordinators[address] = coordinator
            may_yet_answer = coordinator.silence.seconds < self.timing.dial_s
            hopeful += not coordinator.is_silent if coordinator.standing else may_yet_answer

    def unlink(self) -> None:
        """Until the next `tick`."""
        self.coordinators, self.load, self._dialled_s = {}, PoolLoad(), math.inf

    def is_dialling(self, now_s: float) -> bool:
        """Or it has no links, and will be dialled when it is wanted."""
        return now_s - self._dialled_s < self.timing.dial_s

    def is_up(self, now_s: float) -> bool:
        return now_s - self._up_s <= self.timing.lag_s

    def is_awaited(self, now_s: float) -> bool:
        """A coordinator may be restarting, others repairing a lost city's rings, or new workers loading."""
        return now_s - self.lost_s < self.timing.hold_s or self.is_coming_up(now_s)

    def is_coming_up(self, now_s: float) -> bool:
        """It has just been named, or has lost a stage while its spares are still on their way."""
        awaits_a_spare = now_s < self.lacks_spares_until_s and not self.is_up(now_s)
        return (
            now_s - max(self.named_s, self._served_s if awaits_a_spare else -math.inf) < self.timing.stall_s
        )

    @property
    def is_late(self) -> bool:
        return bool(self.standing and self.standing.is_late)

    @property
    def most_slots(self) -> int:
        return max(self.standing.cache_slots, default=0) if self.standing else 0

    def on_standing(self, coordinator: Coordinator, standing: Standing, now_s: float) -> None:
        coordinator.standing, coordinator.down_s, spec = standing, standing.down_s, self.spec
        is_own = coordinator.address == self._home.address
        if is_own and not differences(spec.fingerprint, [standing.fingerprint]):
            self._home.keys_file = standing.keys_file
        if not self.objections(coordinator):
            spec.fingerprint, spec.is_settled, self._dialled_s = standing.fingerprint, True, -math.inf
            self._compare(now_s)
        if coordinator is self.best(now_s):
            self.standing, self.load, self.unreported = standing, standing.load, 0
        fittest = max((each.fitness for each in self.usable), default=Fitness())
        if not fittest.is_ready:
            self._up_s = -math.inf
        elif all(coordinator.fitness) and all(fittest):
            self._up_s, self._served_s, self.named_s = now_s, now_s, -math.inf

    def hear(self, coordinator: Coordinator, now_s: float) -> None:
        coordinator.silence.hear(now_s)
        coordinator.is_silent = False

    def on_link_lost(self, coordinator: Coordinator, now_s: float) -> None:
        if coordinator.standing and not coordinator.is_silent:
            self.lost_s = now_s
        coordinator.standing, coordinator.fit_s = None, -math.inf

    def tick(self, now_s: float) -> None:
        self._choose_links(now_s)
        for coordinator in self.coordinators.values():
            if coordinator.silence.tick(now_s) > self._silent_s and not coordinator.is_silent:
                coordinator.is_silent, self.lost_s = True, now_s if coordinator.standing else self.lost_s
        self._compare(now_s)

    def is_dead(self, coordinator: Coordinator) -> bool:
        return coordinator.silence.seconds > self._silent_s + self.timing.redial_s

    @property
    def _silent_s(self) -> float:
        return max(self.timing.silent_s, 3 * self.timing.standing_s)

    def objections(self, coordinator: Coordinator) -> list[str]:
        """Why it may not be used, in words."""
        if coordinator.standing is None:
            return ["link"]
        standing, ours = coordinator.standing, self.spec.fingerprint
        is_same = standing.fingerprint == ours
        found = [] if is_same else differences(ours, [standing.fingerprint])
        # It has a part that the first coordinator lacked.
        if not (is_same or found) and self.spec.is_settled:
            found = ["fingerprint"]
        has_other_keys = self._home.address is not None and standing.keys_file != self._home.keys_file
        return SPOKEN.differences(standing.protocols) + found + ["--api-keys"] * has_other_keys

    @property
    def usable(self) -> list[Coordinator]:
        return [coordinator for coordinator in self.coordinators.values() if not self.objections(coordinator)]

    def _compare(self, now_s: float) -> None:
        usable = self.usable
        fittest = max((coordinator.fitness for coordinator in usable), default=Fitness())
        for coordinator in usable:
            if coordinator.fitness == fittest or not fittest.is_ready:
                coordinator.fit_s = now_s

    def drawbacks(self, coordinator: Coordinator, now_s: float) -> Drawbacks:
        return Drawbacks(
            coordinator.is_silent,
            not coordinator.fitness.is_synced,
            now_s - coordinator.fit_s > self.timing.lag_s,
        )

    def best(self, now_s: float) -> Coordinator | None:
        return min(self.usable, key=lambda coordinator: self.drawbacks(coordinator, now_s), default=None)

    @property
    def own(self) -> Coordinator | None:
        return next((each for each in self.usable if each.address == self._home.address), None)
