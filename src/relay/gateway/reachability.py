"""Which workers a gateway can hear, and how late their answers to its pings come. No I/O."""

import math
from collections.abc import Iterable

from relay.control.heartbeat import FIRST_CONTACT_S, HeartbeatTimer
from relay.control.plan import Peer

PING_EVERY_S = 0.23  # Out of step with anything that happens once a second.
PING_LOST_S = 2.0
_BLEND = 0.2


class _Contact:
    def __init__(self, now_s: float) -> None:
        self.timer = HeartbeatTimer(now_s, FIRST_CONTACT_S)
        self.pinged_s = -math.inf
        self.awaits_echo = False
        self.round_trip_s = 0.0


class Reachability:
    def __init__(self, unheard_after_s: float) -> None:
        self._unheard_after_s = unheard_after_s
        self._contacts: dict[Peer, _Contact] = {}
        self._least_s: dict[str, float] = {}  # The shortest round trip to each site.

    @property
    def workers(self) -> Iterable[Peer]:
        return self._contacts

    @property
    def unheard_s(self) -> dict[Peer, float]:
        timers = ((peer, contact.timer.seconds) for peer, contact in self._contacts.items())
        return {peer: seconds for peer, seconds in timers if seconds >= self._unheard_after_s}

    def timer(self, worker: Peer) -> HeartbeatTimer:
        return self._contacts[worker].timer

    def lateness_s(self, worker: Peer) -> float:
        """How much longer its echoes have lately taken than the quickest from its city."""
        contact = self._contacts.get(worker)
        return max(contact.round_trip_s - self._least_s.get(worker.site, 0), 0) if contact else 0

    def watch(self, workers: Iterable[Peer], now_s: float) -> None:
        self._contacts = {peer: self._contacts.get(peer) or _Contact(now_s) for peer in workers}

    def hear(self, worker: Peer, now_s: float) -> None:
        if contact := self._contacts.get(worker):
            contact.timer.hear(now_s)

    def on_echo(self, worker: Peer, sent_s: float, now_s: float) -> None:
        if (contact := self._contacts.get(worker)) and sent_s == contact.pinged_s:
            round_trip_s, contact.awaits_echo = now_s - sent_s, False
            contact.round_trip_s += _BLEND * (round_trip_s - contact.round_trip_s)
            self._least_s[worker.site] = min(round_trip_s, self._least_s.get(worker.site, math.inf))

    def tick(self, now_s: float) -> None:
        for contact in self._contacts.values():
            contact.timer.tick(now_s)

    def should_ping(self, worker: Peer, now_s: float) -> bool:
        """If so, the caller does."""
        contact = self._contacts[worker]
        if now_s - contact.pinged_s < (PING_LOST_S if contact.awaits_echo else PING_EVERY_S):
            return False
        if contact.awaits_echo:
            contact.round_trip_s += _BLEND * (PING_LOST_S - contact.round_trip_s)
        contact.pinged_s, contact.awaits_echo = now_s, True
        return True
