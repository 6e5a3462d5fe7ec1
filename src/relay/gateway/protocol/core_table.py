"""What a front knows of each core, and which of them it should use.

What must always hold: every core that one front uses has the same fingerprint, so no stream mixes the tokens
of two models. A gateway's own front uses only cores that take the same keys as its own.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from relay.control.fingerprint import differences
from relay.gateway.protocol.messages import Standing
from relay.options import ApiOptions, ServingOptions
from relay.placement.timing import HeartbeatTimer

LINKED_CORES = 3  # The first are at different sites, if there are any.


@dataclass(frozen=True, slots=True)
class FrontTiming:
    silent_s: float = ServingOptions.suspect_after_s  # A core that is silent this long is left for another.
    stall_s: float = ServingOptions.stall_s  # A stream that no core takes for this long ends with an error.
    notice_s: float = ApiOptions.shutdown_delay_s  # A front that stops fails only /health, for this long.

    standing_s: float = 0.2  # Between a core's heartbeats...
    hello_s: float = 0.35  # ...and between a front's.
    lag_s: float = 1.0  # A core that does worse than another for this long is left for it.
    dial_s: float = 2.0  # A core that has not answered by then is not counted on.
    redial_s: float = 5.0  # Beyond `silent_s`. A new connection is then quicker than TCP's retransmission.
    forget_s: float = 10.0  # A core frees the streams of a front that is silent this long.
    hold_s: float = 15.0  # After a core's loss, new requests wait this long for one to be ready.

    def __post_init__(self) -> None:
        # Cores hear of a ring's repair at different moments, which must not count as lagging.
        assert 2 * max(self.standing_s, self.hello_s) < self.lag_s < self.dial_s < self.redial_s
        assert self.redial_s < self.forget_s < self.hold_s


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
    address: str
    silence: HeartbeatTimer
    standing: Standing | None = None  # None while there is no link.
    fit_s: float = -math.inf  # When it last did as well as any other.
    is_silent: bool = False

    @property
    def fitness(self) -> Fitness:
        if (standing := self.standing) is None or self.is_silent:
            return Fitness()
        return Fitness(standing.hears_us, standing.is_synced, standing.is_ready, standing.hears_a_ring)


class CoreTable:
    def __init__(
        self, fingerprint: str, home: str | None, timing: FrontTiming, home_key: str | None = None
    ) -> None:
        """A front does no arithmetic, so it takes that part of its `fingerprint` from its first core.

        `home` is the address of the core on its own machine, which is then that first core. No other core
        takes `home_key`, by which commands on that machine need no key of the cluster's.
        """
        self.fingerprint, self.home, self.timing = fingerprint, home, timing
        self.home_key = home_key
        self.cores: dict[str, Core] = {}  # Those to have links to, in the order of preference.
        self.standing: Standing | None = None  # The latest from a core that was the best at the time.
        self.lost_s = -math.inf  # When a core last closed its link, or fell silent.
        self._keys_file: bytes | None = None  # The home core's.

    def choose_links(self, addresses: Sequence[str], now_s: float) -> None:
        """Those before the last that is needed stay too, so that they are used again once they are back."""
        known, self.cores, hopeful = self.cores, {}, 0
        for address in dict.fromkeys([*filter(None, [self.home]), *addresses]):
            if hopeful == LINKED_CORES:
                break
            core = self.cores[address] = known.get(address) or Core(address, HeartbeatTimer(now_s))
            hopeful += not core.is_silent if core.standing else core.silence.seconds < self.timing.dial_s

    def on_standing(self, core: Core, standing: Standing, now_s: float) -> None:
        core.standing = standing
        if core.address == self.home and not differences(self.fingerprint, [standing.fingerprint]):
            self._keys_file = standing.keys_file
        if not self.objections(core):
            self.fingerprint = standing.fingerprint
            self._compare(now_s)
        if core is self.best(now_s):
            self.standing = standing

    def hear(self, core: Core, now_s: float) -> None:
        core.silence.hear(now_s)
        core.is_silent = False

    def on_link_lost(self, core: Core, now_s: float) -> None:
        if core.standing and not core.is_silent:
            self.lost_s = now_s
        core.standing, core.fit_s = None, -math.inf

    def tick(self, now_s: float) -> None:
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
        is_same = core.standing.fingerprint == self.fingerprint
        found = [] if is_same else differences(self.fingerprint, [core.standing.fingerprint])
        if not (is_same or found) and self.standing:  # It has a part that the first core lacked.
            found = ["fingerprint"]
        return found + ["--api-keys"] * (self.home is not None and core.standing.keys_file != self._keys_file)

    @property
    def is_home_retired(self) -> bool:
        home = self.cores.get(self.home or "")
        return bool(home and home.standing and home.standing.is_retired)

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
        return next((core for core in self.usable if core.address == self.home), None)
