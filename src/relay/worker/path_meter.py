"""How much slower a stage's paths to its two neighbours are than they need be. No I/O.

A path is compared with those to the neighbour's *stand-ins*: the workers in its city that could take its
place. They are timed at the same moment, so nothing is remembered of what a path once was, and a delay that
a replacement would share counts for nothing.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from functools import partial

from relay.cluster.plan import Peer
from relay.placement.pings import LEAST_DETOUR_S, LONGEST_ROUND_TRIP_S

PING_EVERY_S = 0.25
# A link to a stand-in costs its heartbeats, so one is kept only while the neighbour's path is in doubt.
_USUAL_ROUND_TRIP_S = 0.2
_RECENT_ECHOES = 3  # The quickest counts, since a pause or a lost packet only ever adds to a round trip.


class PathMeter:
    def __init__(self) -> None:
        self._stand_ins: Mapping[Peer, Sequence[Peer]] = {}  # By neighbour.
        self._echoes_s: dict[Peer, deque[float]] = defaultdict(partial(deque, maxlen=_RECENT_ECHOES))
        self._least_s: dict[Peer, float] = {}
        self._pinged_s = -math.inf

    def watch(self, stand_ins: Mapping[Peer, Sequence[Peer]]) -> None:
        """These neighbours, each with its stand-ins."""
        self._stand_ins = stand_ins
        self._least_s = {peer: self._least_s.get(peer, _USUAL_ROUND_TRIP_S) for peer in stand_ins}

    @property
    def peers(self) -> list[Peer]:
        """Whom to time."""
        doubtful = (peer for peer in self._stand_ins if self._is_in_doubt(peer))
        return [*self._stand_ins, *(each for peer in doubtful for each in self._stand_ins[peer])]

    def to_ping(self, now_s: float) -> list[Peer]:
        """Call at every heartbeat."""
        if now_s - self._pinged_s < PING_EVERY_S:
            return []
        self._pinged_s, peers = now_s, dict.fromkeys(self.peers)
        for peer in self._echoes_s.keys() - peers.keys():
            del self._echoes_s[peer]
        return list(peers)

    def on_echo(self, peer: Peer, sent_s: float, now_s: float) -> None:
        self._echoes_s[peer].append(round_trip_s := max(now_s - sent_s, 0))
        if peer in self._least_s:
            self._least_s[peer] = min(self._least_s[peer], round_trip_s)

    def detour_s(self, neighbour: Peer | None) -> float:
        """How much of the round trip to it a replacement would save."""
        if not neighbour or neighbour not in self._stand_ins or not self._is_in_doubt(neighbour):
            return 0
        others_s = map(self._round_trip_s, self._stand_ins[neighbour])
        return max(self._round_trip_s(neighbour) - min(others_s, default=LONGEST_ROUND_TRIP_S), 0)

    def _is_in_doubt(self, neighbour: Peer) -> bool:
        return self._least_s[neighbour] + LEAST_DETOUR_S < self._round_trip_s(neighbour) < math.inf

    def _round_trip_s(self, peer: Peer) -> float:
        return min(self._echoes_s.get(peer, ()), default=math.inf)
