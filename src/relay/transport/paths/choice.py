"""Which way one end of a link sends by. No I/O.

A sound link on its own sockets costs nothing here. Once a block is late, or while the link goes another way,
it probes all ways at once, in *rounds*. They are timed together, so a peer that is busy or paused makes all
of them slow and moves nothing.

A way that the link fills looks slower than an idle one, however thin that is. So a move from the direct way
is a *trial*. If the slowness comes along, the link goes back, and stays for as long as it gets through.
"""

import math
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

Way = str  # The name of the node whose trunk is used: the peer itself, or a forwarder.
OWN: Way = ""  # The link's own sockets.

ROUND_S = 1.0  # A later echo counts for nothing.
STEADY_ROUNDS = 3  # A link that is getting through moves only if this many agree.
LATE_BY_S, ALWAYS_LATE_S = 0.15, 0.3
# When this many rounds running find no quick way, one end is busy, and probes only add to its work.
BUSY_ROUNDS, BUSY_REST_S = 2, 3.0
# Once a direct way has failed, another is taken by choice only if it has been sound for this long. That
# doubles each time the direct way soon fails again.
FIRST_HOLD_S, LONGEST_HOLD_S, RELAPSE_S = 10.0, 320.0, 60.0
TRIAL_S, STAY_S = 30.0, 120.0


def far_slower_s(round_trip_s: float) -> float:
    return 1.5 * round_trip_s + 0.03


def _slower_s(round_trip_s: float) -> float:
    return 1.15 * round_trip_s + 0.015


class Backlog(NamedTuple):
    """What the link knows of its own sending."""

    delivered: int  # Blocks.
    oldest_s: float  # When the oldest that is not was first sent. Infinite if there is none.
    round_trip_s: float
    gets_through_until_s: float  # It is taken to, since something has arrived.
    is_thin: bool = False  # Its own path has overflowed with very little in flight...
    is_held_back: bool = False  # ...and so frames wait with us, where no probe meets them.


class _Trial(NamedTuple):
    ends_s: float = -math.inf
    promised_s: float = 0.0  # The round trip of the way that was taken, while it was idle.


class Action(Enum):
    PROBE = auto()  # By every way, with the number `round`.
    RESEND = auto()  # Whatever is undelivered, by `way`.


@dataclass(slots=True)
class _Round:
    began_s: float
    backlog: Backlog
    echoes_s: dict[Way, float] = field(default_factory=dict)  # Round trips.
    has_resent: bool = False


class Chooser:
    def __init__(self, peer: str, way: Way) -> None:
        self.way, self.round = way, 0
        self.round_trip_s = 0.0  # Of `way`, as last probed.
        self._direct = (OWN, peer) if way == OWN else (peer,)  # The best first.
        self._round: _Round | None = None
        self._sound_since_s: dict[Way, float] = {}
        self._hold_s, self._returned_s = 0.0, -math.inf
        self._favourite, self._favoured_rounds = way, 0
        self._busy_rounds, self._ended_s = 0, -math.inf
        self._trial, self._stays_until_s = _Trial(), -math.inf

    def wake_s(self, backlog: Backlog) -> float:
        if now := self._round:
            if not self._is_failing(now, backlog):
                return now.began_s + ROUND_S
            usual_s = max(min(now.echoes_s.values()), self.round_trip_s if self.way != OWN else 0)
            return now.began_s + min(far_slower_s(usual_s), ROUND_S)
        if self.way != self._direct[0]:
            return -math.inf
        late_s = backlog.oldest_s + min(backlog.round_trip_s + LATE_BY_S, ALWAYS_LATE_S)
        # On a thin path some block is always late, and probes take the room of data.
        stays_until_s = math.inf if backlog.is_thin and not backlog.is_held_back else self._stays_until_s
        late_s = -math.inf if backlog.is_held_back else late_s
        late_s = max(late_s, min(stays_until_s, backlog.gets_through_until_s))
        return max(late_s, self._ended_s + BUSY_REST_S) if self._busy_rounds >= BUSY_ROUNDS else late_s

    def poll(self, backlog: Backlog, now_s: float) -> Action | None:
        """Call at `wake_s`."""
        if now_s < self.wake_s(backlog):
            return None
        if (now := self._round) is None:
            self._round, self.round = _Round(now_s, backlog), self.round + 1
            return Action.PROBE
        if self._is_failing(now, backlog):
            return self._move(self._best(now, now_s), now, now_s)
        self._round = None
        return self._end(now, now_s)

    def on_echo(self, way: Way, number: int, backlog: Backlog, now_s: float) -> Action | None:
        if (now := self._round) is None or number != self.round or way in now.echoes_s:
            return None
        now.echoes_s[way] = now_s - now.began_s
        if way != self.way:
            return None
        self.round_trip_s = now.echoes_s[way]
        # Trunks keep order, so what this probe has passed was dropped.
        return Action.RESEND if way != OWN and not now.has_resent and self._is_stuck(now, backlog) else None

    def _is_failing(self, now: _Round, backlog: Backlog) -> bool:
        return bool(now.echoes_s) and self.way not in now.echoes_s and self._is_stuck(now, backlog)

    @staticmethod
    def _is_stuck(now: _Round, backlog: Backlog) -> bool:
        return backlog.oldest_s <= now.began_s and backlog.delivered == now.backlog.delivered

    def _end(self, ended: _Round, now_s: float) -> Action | None:
        limit_s = far_slower_s(ended.echoes_s.get(self.way, math.inf))
        sound = (way for way, round_trip_s in ended.echoes_s.items() if round_trip_s <= limit_s)
        self._sound_since_s = {way: self._sound_since_s.get(way, ended.began_s) for way in sound}
        best = self._best(ended, now_s) if ended.echoes_s else self.way
        self._favoured_rounds = self._favoured_rounds + 1 if best == self._favourite else 1
        self._favourite = best
        is_busy = best == self.way and min(ended.echoes_s.values(), default=math.inf) > ALWAYS_LATE_S
        earlier = self._busy_rounds if ended.began_s - self._ended_s < 2 * BUSY_REST_S else 0
        self._busy_rounds, self._ended_s = earlier + 1 if is_busy else 0, now_s
        is_due = best != self.way and self._favoured_rounds >= STEADY_ROUNDS
        return self._move(best, ended, now_s) if is_due else None

    def _best(self, now: _Round, now_s: float) -> Way:
        """A forwarder must be proven too: the way to it may be the very path that flaps."""
        if self._has_failed_its_trial(now):
            return self._direct[0]
        hold_s = 0 if self.way == self._direct[0] else self._hold_s
        proven_s = {
            way: round_trip_s + ROUND_S * (now.backlog.is_held_back and way in self._direct)
            for way, round_trip_s in now.echoes_s.items()
            if way == self.way or now_s - self._sound_since_s.get(way, now_s) >= hold_s
        } or now.echoes_s
        fastest = min(proven_s, key=proven_s.__getitem__)
        for way in self._direct:
            if proven_s.get(way, math.inf) <= far_slower_s(proven_s[fastest]):
                return way
        return self.way if proven_s.get(self.way, math.inf) <= _slower_s(proven_s[fastest]) else fastest

    def _has_failed_its_trial(self, now: _Round) -> bool:
        """The direct way is quick now that it is idle, and the present one no longer is."""
        limit_s = far_slower_s(max(now.echoes_s.get(self._direct[0], math.inf), self._trial.promised_s))
        return now.began_s < self._trial.ends_s and now.echoes_s.get(self.way, math.inf) > limit_s

    def _move(self, way: Way, by: _Round, now_s: float) -> Action:
        self._stays_until_s = now_s + STAY_S if self._has_failed_its_trial(by) else -math.inf
        if way == self._direct[0]:
            self._returned_s, self._trial = now_s, _Trial()
        elif self.way in self._direct:
            self._trial = _Trial() if way in self._direct else _Trial(now_s + TRIAL_S, by.echoes_s[way])
            has_relapsed = now_s - self._returned_s < RELAPSE_S
            self._hold_s = min(max(2 * self._hold_s * has_relapsed, FIRST_HOLD_S), LONGEST_HOLD_S)
            self._sound_since_s = {}
        self.way, self.round_trip_s, by.has_resent = way, by.echoes_s[way], True
        return Action.RESEND
