"""Whether a stage should suspect the one before it. No I/O.

A false alarm stalls every stream on the ring, so silence is checked against two things. That stage
beats on a second connection, which carries nothing else: one connection may stall by itself. And the
stage after us is a witness: if it has fallen silent too, the fault is probably the network's.
"""

from relay.cluster.plan import Peer, Suspicion
from relay.cluster.silence import FIRST_CONTACT_S, Silence

# Both are times the silence after which a stage is suspected.
_STALLED_LINK = 3.0  # A stage that lives, but whose windows do not come, is no use in the end.
_LOST_WITNESS = 0.5  # Less than one, because an outage does not reach every link at the same moment.


class Sentry:
    def __init__(self, suspect_after_s: float) -> None:
        self._suspect_after_s = suspect_after_s
        self._generation = 0
        self._previous: Peer | None = None
        self._witness: Peer | None = None
        self._on_any_link = self._on_ring_link = self._from_witness = Silence(0)

    def guard(self, generation: int, previous: Peer | None, following: Peer | None, now_s: float) -> None:
        """A neighbour that stays through a change of generation gets no fresh start."""
        witness = following if following != previous else None
        if previous != self._previous:
            self._start_afresh(now_s)
        if witness != self._witness:
            self._from_witness = Silence(now_s, FIRST_CONTACT_S)
        self._generation, self._previous, self._witness = generation, previous, witness

    def hear_caller(self, peer: Peer, now_s: float) -> None:
        """On a link that `peer` dialled, as the stage before us does to send its windows."""
        if peer == self._previous:
            self._on_ring_link.hear(now_s)
            self._on_any_link.hear(now_s)

    def hear_callee(self, peer: Peer, now_s: float) -> None:
        """On a link that we dialled."""
        if peer == self._previous:
            self._on_any_link.hear(now_s)
        elif peer == self._witness:
            if self._is_alone and self._on_ring_link.seconds >= _LOST_WITNESS * self._suspect_after_s:
                self._start_afresh(now_s)  # An outage has ended, but each link has its own back-off.
            self._from_witness.hear(now_s)

    def tick(self, now_s: float) -> tuple[Suspicion, ...]:
        """Call at every beat. Returns what to publish."""
        silent = self._on_any_link.tick(now_s) >= self._suspect_after_s
        stalled = self._on_ring_link.tick(now_s) >= _STALLED_LINK * self._suspect_after_s
        self._from_witness.tick(now_s)
        if self._previous and (silent or stalled):
            return (Suspicion(self._generation, self._previous, doubtful=self._is_alone),)
        return ()

    @property
    def _is_alone(self) -> bool:
        lost = self._from_witness.seconds >= _LOST_WITNESS * self._suspect_after_s
        return self._witness is not None and lost

    def _start_afresh(self, now_s: float) -> None:
        self._on_any_link = Silence(now_s, FIRST_CONTACT_S)
        self._on_ring_link = Silence(now_s, FIRST_CONTACT_S)
