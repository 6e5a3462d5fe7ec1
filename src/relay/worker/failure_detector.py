"""Whether a stage should suspect the one before it. No I/O.

A false alarm stalls every stream on the ring, so silence is checked against two things. That stage
beats on a second connection, which carries nothing else: one connection may stall by itself. And the
stage after us is a witness: if it has fallen silent too, the fault is probably the network's.
"""

import math

from relay.control.plan import Peer, Suspicion
from relay.control.silence import DEAD_LINK_S, FIRST_CONTACT_S, Silence

# Both are times the silence after which a stage is suspected.
_STALLED_LINK = 3.0  # A stage that lives, but whose windows do not come, is no use in the end.
_LOST_WITNESS = 0.5  # Less than one, because an outage does not reach every link at the same moment.


class FailureDetector:
    def __init__(self, suspect_after_s: float) -> None:
        self._suspect_after_s = suspect_after_s
        self._generation = 0
        self._previous: Peer | None = None
        self._witness: Peer | None = None
        self._on_any_link = self._on_ring_link = self._from_witness = Silence(0)
        self._excused_until_s = -math.inf

    def guard(self, generation: int, previous: Peer | None, following: Peer | None, now_s: float) -> None:
        """A neighbour that stays through a change of generation gets no fresh start."""
        witness = following if following != previous else None
        if previous != self._previous:
            self._on_any_link = Silence(now_s, FIRST_CONTACT_S)
            self._on_ring_link = Silence(now_s, FIRST_CONTACT_S)
            self._excused_until_s = -math.inf
        if witness != self._witness:
            self._from_witness = Silence(now_s, FIRST_CONTACT_S)
        self._generation, self._previous, self._witness = generation, previous, witness

    def hear_caller(self, peer: Peer, now_s: float) -> None:
        """On a link that `peer` dialled, as the stage before us does to send its windows."""
        if peer == self._previous:
            self._excuse_outage(now_s)
            self._on_ring_link.hear(now_s)
            self._on_any_link.hear(now_s)

    def hear_callee(self, peer: Peer, now_s: float) -> None:
        """On a link that we dialled."""
        if peer == self._previous:
            self._excuse_outage(now_s)
            self._on_any_link.hear(now_s)
        elif peer == self._witness:
            self._excuse_outage(now_s)
            self._from_witness.hear(now_s)

    def tick(self, now_s: float) -> tuple[Suspicion, ...]:
        """Call at every beat. Returns what to publish."""
        silent = self._on_any_link.tick(now_s) >= self._suspect_after_s
        stalled = self._on_ring_link.tick(now_s) >= _STALLED_LINK * self._suspect_after_s
        self._from_witness.tick(now_s)
        if self._previous and (silent or stalled) and now_s >= self._excused_until_s:
            return (Suspicion(self._generation, self._previous, doubtful=self._is_alone),)
        return ()

    @property
    def _is_alone(self) -> bool:
        lost = self._from_witness.seconds >= _LOST_WITNESS * self._suspect_after_s
        return self._witness is not None and lost

    def _excuse_outage(self, now_s: float) -> None:
        """If we had been hearing nobody, an outage has ended. Other links may back off for as long again."""
        outage_s = min(self._on_any_link.seconds, self._from_witness.seconds)
        if self._witness and outage_s >= _LOST_WITNESS * self._suspect_after_s:
            patience_s = min(outage_s, DEAD_LINK_S) + FIRST_CONTACT_S + self._suspect_after_s
            self._excused_until_s = now_s + patience_s
