"""Which of its two neighbours a stage has stopped hearing. No I/O.

It only reports. Whether that is a death, a broken link or an outage is for the planner to say.
"""

from relay.cluster.plan import Peer, Suspicion
from relay.placement.timing import HeartbeatTimer, Timing

# The previous stage also sends heartbeats on a second connection, since one connection may stall by itself.
# But a live stage whose windows never come is no use, so it is suspected after this many times the usual
# silence.
_STALLED_LINK = 3.0


class FailureDetector:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._generation = 0
        self._previous: Peer | None = None
        self._neighbours: dict[Peer, HeartbeatTimer] = {}  # On any link.
        self._on_ring_link = HeartbeatTimer(0)

    def guard(self, generation: int, previous: Peer | None, following: Peer | None, now_s: float) -> None:
        """Watch these neighbours. One that stays through a change of generation keeps its timer."""
        if previous != self._previous:
            self._on_ring_link = HeartbeatTimer(now_s, self._timing.first_contact_s)
        self._neighbours = {
            peer: self._neighbours.get(peer) or HeartbeatTimer(now_s, self._timing.first_contact_s)
            for peer in (previous, following)
            if peer
        }
        self._generation, self._previous = generation, previous

    def hear_caller(self, peer: Peer, now_s: float) -> None:
        """On a link that `peer` dialled, as the stage before us does to send its windows."""
        if peer == self._previous:
            self._on_ring_link.hear(now_s)
        self.hear(peer, now_s)

    def hear(self, peer: Peer, now_s: float) -> None:
        if timer := self._neighbours.get(peer):
            timer.hear(now_s)

    @property
    def is_uneasy(self) -> bool:
        """Whether a neighbour is late. The fault may be that we are deaf, which only gateways can tell."""
        return any(timer.seconds >= self._timing.uneasy_s for timer in self._neighbours.values())

    def tick(self, now_s: float) -> tuple[Suspicion, ...]:
        """Call at every heartbeat. Returns the suspicions to publish."""
        stalled = self._on_ring_link.tick(now_s) >= _STALLED_LINK * self._timing.suspect_s
        return tuple(
            Suspicion(self._generation, peer)
            for peer, timer in self._neighbours.items()
            if timer.tick(now_s) >= self._timing.suspect_s or (stalled and peer == self._previous)
        )
