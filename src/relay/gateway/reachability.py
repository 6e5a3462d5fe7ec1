"""Which workers a gateway can hear, and how late their answers to its pings come. No I/O."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable
from statistics import median_low

from relay.control.heartbeat import FIRST_CONTACT_S, HeartbeatTimer
from relay.control.plan import Peer

PING_EVERY_S = 0.23  # Out of step with anything that happens once a second.
PING_LOST_S = 2.0
_RECENT_ECHOES = 8


class _Contact:
    def __init__(self, now_s: float) -> None:
        self.timer = HeartbeatTimer(now_s, FIRST_CONTACT_S)
        self.pinged_s, self.least_s = -math.inf, math.inf
        self.awaits_echo = False
        self.echoes_s: deque[float] = deque(maxlen=_RECENT_ECHOES)  # How long each took.


class Reachability:
    def __init__(self, unheard_after_s: float) -> None:
        self._unheard_after_s = unheard_after_s
        self._contacts: dict[Peer, _Contact] = {}

    @property
    def workers(self) -> Iterable[Peer]:
        return self._contacts

    @property
    def unheard_s(self) -> dict[Peer, float]:
        timers = ((peer, contact.timer.seconds) for peer, contact in self._contacts.items())
        return {peer: seconds for peer, seconds in timers if seconds >= self._unheard_after_s}

    def timer(self, worker: Peer) -> HeartbeatTimer:
        return self._contacts[worker].timer

    def lateness_s(self, *, over_tcp: bool) -> dict[Peer, float]:
        """How much longer each worker's echoes take than its own quickest ever, and than its neighbours'.

        A city is only a claim, so a neighbour can excuse a worker, but never accuse it. Its second slowest
        echo counts: one that is late may have met an outage, but a worker that keeps pausing has several.
        Over TCP every lost packet makes one late, so there it takes most of them.
        """
        by_site: dict[str, dict[Peer, float]] = defaultdict(dict)
        for peer, contact in self._contacts.items():
            if len(contact.echoes_s) > 1 and contact.timer.seconds < PING_LOST_S:
                by_site[peer.site][peer] = (
                    median_low(contact.echoes_s) if over_tcp else sorted(contact.echoes_s)[-2]
                )
        lateness_s: dict[Peer, float] = {}
        for echoes_s in by_site.values():
            usual_s = min(echoes_s.values()) if len(echoes_s) > 1 else 0
            for peer, echo_s in echoes_s.items():
                lateness_s[peer] = echo_s - max(usual_s, self._contacts[peer].least_s)
        return lateness_s

    def watch(self, workers: Iterable[Peer], now_s: float) -> None:
        self._contacts = {peer: self._contacts.get(peer) or _Contact(now_s) for peer in workers}

    def hear(self, worker: Peer, now_s: float) -> None:
        if contact := self._contacts.get(worker):
            contact.timer.hear(now_s)

    def on_echo(self, worker: Peer, sent_s: float, now_s: float) -> None:
        if (contact := self._contacts.get(worker)) and sent_s == contact.pinged_s:
            round_trip_s, contact.awaits_echo = now_s - sent_s, False
            contact.echoes_s.append(round_trip_s)
            contact.least_s = min(round_trip_s, contact.least_s)

    def tick(self, now_s: float) -> None:
        for contact in self._contacts.values():
            contact.timer.tick(now_s)

    def should_ping(self, worker: Peer, now_s: float) -> bool:
        """If so, the caller does."""
        contact = self._contacts[worker]
        if now_s - contact.pinged_s < (PING_LOST_S if contact.awaits_echo else PING_EVERY_S):
            return False
        contact.pinged_s, contact.awaits_echo = now_s, True
        return True
