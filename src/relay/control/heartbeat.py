"""How long a peer has gone unheard, counting only time in which we could have heard it."""

BEAT_S = 0.1
FIRST_CONTACT_S = 1.5  # Extra time for a new peer, which must learn its stage and connect.
DEAD_LINK_S = 5.0  # After a long cut, a new connection is quicker than TCP's backed-off retransmission.
DEAD_DATAGRAM_LINK_S = 20.0  # Datagrams do not back off, so their link is kept for longer.
_LONGEST_TICK_S = 2.5 * BEAT_S  # A longer gap between ticks was our own pause, and says nothing of the peer.


class HeartbeatTimer:
    """Counts the seconds since `hear`. Call `tick` at every beat: time between distant ticks is left out."""

    def __init__(self, now_s: float, grace_s: float = 0) -> None:
        self.seconds = -grace_s
        self._counted_s = now_s

    @property
    def is_in_grace(self) -> bool:
        """Never heard, but not yet expected to have been."""
        return self.seconds < 0

    def hear(self, now_s: float) -> None:
        self.seconds, self._counted_s = 0, now_s

    def skip(self, now_s: float) -> None:
        """In place of a tick, when the time since the last one is not to count."""
        self._counted_s = now_s

    def tick(self, now_s: float) -> float:
        self.seconds += min(max(now_s - self._counted_s, 0), _LONGEST_TICK_S)
        self._counted_s = now_s
        return self.seconds
