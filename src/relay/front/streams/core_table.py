"""What a front knows of each core of one pool, and which of them it should use.

What must always hold: every core that is used for one spec has the same fingerprint, so no stream mixes the
tokens of two models. A gateway's own front uses only cores that take the same keys as its own.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from relay.cluster.protocols import SPOKEN
from relay.control.fingerprint import differences
from relay.control.orders import PoolOrder
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.pool_load import PoolLoad
from relay.placement.timing import HeartbeatTimer

LINKED_CORES = 4  # So three share the streams of one that is lost. The first are at different sites.


@dataclass(slots=True, eq=False)
class Home:
    """What a front's links to all its pools have in common."""

    timing: FrontTiming
    address: str | None = None  # Of the core on its own machine.
    key: str | None = None  # Only that core takes it. By it, commands there need no key of the cluster's.
    keys_file: bytes | None = None  # That core's.


@dataclass(slots=True, eq=False)
class Spec:
    """What the cells of one spec have in common."""

    fingerprint: str  # A front does no arithmetic, so it takes that part from the spec's first core...
    vocabulary: int
    is_settled: bool = False  # ...and then this is set.
    names: tuple[str, ...] = ()  # The last that it had.
    on_carried: Callable[[], None] = lambda: None  # For each stream that loses or leaves a core, and goes on.


class Fitness(NamedTuple):
    hears_us: bool = False
    is_synced: bool = False
    is_ready: bool = False
    hears_a_ring: bool = False


class Drawbacks(NamedTuple):
    """What counts against a core, gravest first. Of those with the least, the first in order is chosen."""

    is_silent: bool
    is_behind_on_keys: bool
    lags: bool  # As one does that is draining, or cut off from the rings.


@dataclass(slots=True, eq=False)
class Core:
    cell: "CoreTable"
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


class CoreTable:
    def __init__(self, order: PoolOrder, spec: Spec, home: Home) -> None:
        self.order, self.spec, self._home = order, spec, home
        self.cores: dict[str, Core] = {}  # Those to have links to, in the order of preference.
        self.standing: Standing | None = None  # The latest from a core that was the best at the time.
        self.load = PoolLoad()  # Likewise, while there are links.
        self.unreported = 0  # Streams that we have sent since then.
        self.lost_s = -math.inf  # When a core last closed its link, or fell silent.
        self.named_s = -math.inf  # When a change of orders gave it a name, unless it has served since.
        self.lacks_spares_until_s = -math.inf  # A change of pools has them on the move.
        self._up_s = -math.inf  # When it last had a ring that was heard.
        self._served_s = -math.inf  # Likewise, but it is kept when no core is ready.
        self._dialled_s = math.inf  # When we began to dial it. Minus infinity once a core has answered.

    @property
    def timing(self) -> FrontTiming:
        return self._home.timing

    def _choose_links(self, now_s: float) -> None:
        """Those before the last that is needed stay too, so that they are used again once they are back."""
        known, self.cores, hopeful = self.cores, {}, 0
        self._dialled_s = min(self._dialled_s, now_s)
        for address in self.order.cores:
            if hopeful == LINKED_CORES:
                break
            core = self.cores[address] = known.get(address) or Core(self, address, HeartbeatTimer(now_s))
            hopeful += not core.is_silent if core.standing else core.silence.seconds < self.timing.dial_s

    def unlink(self) -> None:
        """Until the next `tick`."""
        self.cores, self.load, self._dialled_s = {}, PoolLoad(), math.inf

    def is_dialling(self, now_s: float) -> bool:
        """Or it has no links, and will be dialled when it is wanted."""
        return now_s - self._dialled_s < self.timing.dial_s

    def is_up(self, now_s: float) -> bool:
        return now_s - self._up_s <= self.timing.lag_s

    def is_awaited(self, now_s: float) -> bool:
        """A core may be restarting, the others repairing a lost city's rings, or new workers loading."""
        return now_s - self.lost_s < self.timing.hold_s or self.is_coming_up(now_s)

    def is_coming_up(self, now_s: float) -> bool:
        """It has just been named, or has lost a stage while its spares are still on their way."""
        awaits_a_spare = now_s < self.lacks_spares_until_s and not self.is_up(now_s)
        return (
            now_s - max(self.named_s, self._served_s if awaits_a_spare else -math.inf) < self.timing.stall_s
        )

    @property
    def most_slots(self) -> int:
        return max(self.standing.cache_slots, default=0) if self.standing else 0

    def on_standing(self, core: Core, standing: Standing, now_s: float) -> None:
        core.standing, core.down_s, spec = standing, standing.down_s, self.spec
        if core.address == self._home.address and not differences(spec.fingerprint, [standing.fingerprint]):
            self._home.keys_file = standing.keys_file
        if not self.objections(core):
            spec.fingerprint, spec.is_settled, self._dialled_s = standing.fingerprint, True, -math.inf
            self._compare(now_s)
        if core is self.best(now_s):
            self.standing, self.load, self.unreported = standing, standing.load, 0
        fittest = max((each.fitness for each in self.usable), default=Fitness())
        if not fittest.is_ready:
            self._up_s = -math.inf
        elif all(core.fitness) and all(fittest):
            self._up_s, self._served_s, self.named_s = now_s, now_s, -math.inf

    def hear(self, core: Core, now_s: float) -> None:
        core.silence.hear(now_s)
        core.is_silent = False

    def on_link_lost(self, core: Core, now_s: float) -> None:
        if core.standing and not core.is_silent:
            self.lost_s = now_s
        core.standing, core.fit_s = None, -math.inf

    def tick(self, now_s: float) -> None:
        self._choose_links(now_s)
        for core in self.cores.values():
            if core.silence.tick(now_s) > self._silent_s and not core.is_silent:
                core.is_silent, self.lost_s = True, now_s if core.standing else self.lost_s
        self._compare(now_s)

    def is_dead(self, core: Core) -> bool:
        return core.silence.seconds > self._silent_s + self.timing.redial_s

    @property
    def _silent_s(self) -> float:
        return max(self.timing.silent_s, 3 * self.timing.standing_s)

    def objections(self, core: Core) -> list[str]:
        """Why it may not be used, in words."""
        if core.standing is None:
            return ["link"]
        standing, ours = core.standing, self.spec.fingerprint
        is_same = standing.fingerprint == ours
        found = [] if is_same else differences(ours, [standing.fingerprint])
        if not (is_same or found) and self.spec.is_settled:  # It has a part that the first core lacked.
            found = ["fingerprint"]
        has_other_keys = self._home.address is not None and standing.keys_file != self._home.keys_file
        return SPOKEN.differences(standing.protocols) + found + ["--api-keys"] * has_other_keys

    @property
    def usable(self) -> list[Core]:
        return [core for core in self.cores.values() if not self.objections(core)]

    def _compare(self, now_s: float) -> None:
        usable = self.usable
        fittest = max((core.fitness for core in usable), default=Fitness())
        for core in usable:
            if core.fitness == fittest or not fittest.is_ready:
                core.fit_s = now_s

    def drawbacks(self, core: Core, now_s: float) -> Drawbacks:
        return Drawbacks(core.is_silent, not core.fitness.is_synced, now_s - core.fit_s > self.timing.lag_s)

    def best(self, now_s: float) -> Core | None:
        return min(self.usable, key=lambda core: self.drawbacks(core, now_s), default=None)

    @property
    def own(self) -> Core | None:
        return next((core for core in self.usable if core.address == self._home.address), None)
