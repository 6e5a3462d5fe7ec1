"""Which workers a gateway hears, which of them hear it, and how late their answers to its pings come.

Only a first stage is sure to speak unasked. Any other worker's silence counts from when an answer was due.
"""

import math
from collections import deque
from collections.abc import Iterable, Mapping

from relay.cluster.plan import Peer
from relay.placement.timing import HEARTBEAT_S, Timing

LEAST_DETOUR_S = 0.1  # A path that is slow by less is left alone, however short the trip.
LONGEST_ROUND_TRIP_S = (
    0.5  # Half way round the Earth and back. The measure of a path with no other beside it.
)
_RECENT_ECHOES = 8
_AWAITED_ECHOES = 16
_FLUKES = 1  # So many of them may have met an outage or a lost packet. A worker that keeps pausing has more.


class Contact:
    def __init__(self, timing: Timing, now_s: float) -> None:
        self._timing = timing
        self._heard_s = self._echoed_s = now_s + timing.first_contact_s
        self._timed_s = -math.inf
        self._round_trips_s: deque[float] = deque(maxlen=_RECENT_ECHOES)
        self._baseline: deque[tuple[float, float]] = deque()  # When each came, and its round trip.
        self._awaited_s: deque[float] = deque()  # When the oldest unanswered pings were sent.
        self._lead_s = HEARTBEAT_S  # How long before its echo was due it is taken to have fallen silent.
        self._speaks_unasked = False
        self.pinged_s = -math.inf
        self.was_heard = False  # On its present link.
        self.least_s = math.inf  # Its quickest echo of the last few seconds.
        # How much longer its echoes take than that, which shows pauses. A route that stays longer soon counts
        # for nothing, as it may be ours alone.
        self.late_s = 0.0

    def silent_s(self, now_s: float) -> float:
        if self._speaks_unasked:
            return now_s - self._heard_s
        return now_s - max(self._heard_s, self._due_s - self._lead_s) if self._awaited_s else 0

    def deaf_s(self, now_s: float) -> float:
        """How long it has answered no ping, if it went on sending. Unacknowledged, its link soon stops."""
        return now_s - self._hearing_s if self.is_deaf else 0

    @property
    def is_deaf(self) -> bool:
        return bool(self._awaited_s) and self._heard_s - self._hearing_s >= self._timing.unheard_s

    @property
    def _due_s(self) -> float:
        """When the first of the awaited echoes should have come."""
        return self._awaited_s[0] + (self.least_s if self._baseline else 0)

    @property
    def _hearing_s(self) -> float:
        """Until about then it heard us."""
        return max(self._echoed_s, self._due_s - self._timing.ping_s) + self._timing.ping_s / 2

    def expect_heartbeats(self, are_expected: bool, now_s: float) -> None:
        """A new first stage must first learn that it is one."""
        if are_expected and not self._speaks_unasked and self.silent_s(now_s) < self._timing.unheard_s:
            self._heard_s = max(self._heard_s, now_s + min(self.least_s, self._timing.unheard_s) / 2)
            self._echoed_s = max(self._echoed_s, self._heard_s)
        self._speaks_unasked = are_expected

    def on_ping(self, now_s: float, *, is_alarm: bool) -> None:
        """If an alarm's ping goes unanswered, the silence most likely began with the alarm's cause."""
        if not self._awaited_s:
            self._lead_s = self._timing.uneasy_s if is_alarm else HEARTBEAT_S
        self.pinged_s = now_s
        if len(self._awaited_s) < _AWAITED_ECHOES:
            self._awaited_s.append(now_s)

    @property
    def is_timed(self) -> bool:
        return len(self._round_trips_s) > _FLUKES

    def hear(self, now_s: float) -> None:
        if self.silent_s(now_s) > self._timing.unheard_s and not self.is_deaf:
            self._echoed_s = now_s  # Our pings were cut off too.
        self._heard_s, self.was_heard = now_s, True

    def on_link_lost(self) -> None:
        """It may have died with the stage that it would replace."""
        self.was_heard = False

    def on_echo(self, sent_s: float, now_s: float) -> None:
        self._echoed_s = now_s
        while self._awaited_s and self._awaited_s[0] <= sent_s:
            self._awaited_s.popleft()
            self._lead_s = HEARTBEAT_S
        if self._timed_s <= sent_s <= now_s:  # One at a time, so that an outage makes only one late.
            self._timed_s = now_s
            self._round_trips_s.append(now_s - sent_s)
            self._baseline.append((now_s, now_s - sent_s))
            while self._baseline[0][0] < now_s - self._timing.confirm_s:
                self._baseline.popleft()
            self.least_s = min(round_trip_s for _, round_trip_s in self._baseline)
            if self.is_timed:
                self.late_s = max(sorted(self._round_trips_s)[-1 - _FLUKES] - self.least_s, 0)


def detour_s(peer: Peer, contacts: Mapping[Peer, Contact]) -> float:
    """How much longer our route to a worker is than that to the others in its city."""
    if not contacts[peer].is_timed or contacts[peer].least_s <= LEAST_DETOUR_S:
        return 0
    others_s = (each.least_s for other, each in contacts.items() if other.site == peer.site and other != peer)
    return max(contacts[peer].least_s - min(others_s, default=LONGEST_ROUND_TRIP_S), 0)


def lateness_s(contacts: Iterable[tuple[Peer, Contact]]) -> dict[Peer, float]:
    """Each worker's, less what all in its city share, since a replacement there would share that too."""
    own_s = {peer: contact.late_s for peer, contact in contacts if contact.is_timed}
    by_site: dict[str, list[float]] = {}
    for peer, late_s in own_s.items():
        by_site.setdefault(peer.site, []).append(late_s)
    shared_s = {site: min(each) if len(each) > 1 else 0 for site, each in by_site.items()}
    return {peer: late_s - shared_s[peer.site] for peer, late_s in own_s.items()}
