"""The one rule for outages: while most workers are unheard, and for as long again, nobody is at fault.

Silence then says nothing about any one worker. It goes on saying nothing for a while afterwards,
because a connection that has been backing off comes back that much later, and so does what
was on its way to etcd.
"""

import math
from collections.abc import Mapping

from relay.control.heartbeat import DEAD_LINK_S, FIRST_CONTACT_S
from relay.control.plan import Peer, View

GONE_S = 10.0  # A worker that is this long unheard, and has lost its lease, is gone rather than cut off.


class Outage:
    def __init__(self) -> None:
        self._clear_s: float | None = None  # When we last heard most workers.
        self._over_s = -math.inf

    def is_on(self, view: View, unheard_s: Mapping[Peer, float], now_s: float) -> bool:
        """Call at every decision."""
        workers = {member.peer for member in view.members.values() if member.role == "worker"}
        workers |= {peer for peer, seconds in unheard_s.items() if seconds < GONE_S}
        if self._clear_s is None or 2 * len(workers & unheard_s.keys()) <= len(workers):
            self._clear_s = now_s
        else:
            self._over_s = max(
                self._over_s, now_s + min(now_s - self._clear_s, DEAD_LINK_S) + FIRST_CONTACT_S
            )
        return now_s < self._over_s
