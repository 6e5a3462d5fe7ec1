"""How much padding a new connection should carry, so that TCP's window is open before it is needed.

Slow start takes about five round trips to pass one batch of prompts. A replaced stage has two new
links, and without padding the second would begin only when the first had finished.
See journal/warm-links.md.
"""

FIRST_QUOTA_BYTES = 12 << 10  # Within TCP's first window.
LAST_QUOTA_BYTES = 384 << 10  # Which leaves the window open for the largest batch.


class WarmUp:
    """The quota doubles each round trip, as the window does, so no frame waits long behind padding."""

    def __init__(self) -> None:
        self._quota_bytes = FIRST_QUOTA_BYTES
        self._due_bytes = 0

    @property
    def is_done(self) -> bool:
        return self._quota_bytes > LAST_QUOTA_BYTES

    def padding_bytes(self, sent_bytes: int) -> int:
        """Call once a round trip, with all that has been sent. Real frames count towards the quota."""
        assert not self.is_done
        self._due_bytes += self._quota_bytes
        self._quota_bytes *= 2
        return max(self._due_bytes - sent_bytes, 0)
