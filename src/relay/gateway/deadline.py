"""How long a request has gone without progress of its own. No I/O.

Only a token resets it: a ring may be in good health, and still never answer one request. Time in a first
stage's queue is not counted, but that excuse has to be renewed, which a stage does only while it sends rows.
"""

import math

from relay.control.heartbeat import HeartbeatTimer

ADMISSION_LIMIT_S = 10.0
_PATIENCES = 3  # A slow ring's limit is stretched to this many of its longest trips...
_MAX_STRETCH = 10  # ...but never to more than this many times the usual limit.
_MIN_EXCUSE_S = 2.0


class Deadline:
    def __init__(self, now_s: float) -> None:
        self._stalled = HeartbeatTimer(now_s)
        self._excused_until_s = -math.inf

    def on_token(self, now_s: float) -> None:
        self._stalled.hear(now_s)
        self._excused_until_s = -math.inf

    def on_queued(self, patience_s: float, now_s: float) -> None:
        """It is waiting its turn, behind others that are being served."""
        self._excused_until_s = now_s + max(_MIN_EXCUSE_S, patience_s)

    def has_passed(self, limit_s: float, patience_s: float, now_s: float) -> bool:
        """Call at every beat. `patience_s` is the longest that a token should take on its ring."""
        if now_s < self._excused_until_s:
            self._stalled.skip(now_s)
            return False
        return self._stalled.tick(now_s) > min(max(limit_s, _PATIENCES * patience_s), _MAX_STRETCH * limit_s)
