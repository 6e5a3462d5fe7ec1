"""A link's sender and its ways, in virtual time."""

import math
from collections import deque

from relay.transport.datagrams.thin_path import PATIENCE_S
from relay.transport.paths.choice import OWN, Action, Backlog, Chooser, Way

STEP_S = 0.01
CUT = math.inf


class Sender:
    """It sends a block at every step. Each way has a round trip, which holds for whatever is sent then."""

    def __init__(self, **round_trips_s: float) -> None:
        self.chooser, self.now_s, self.probes = Chooser("peer", OWN), 0.0, 0
        self.round_trips_s = {OWN: 0.1, **round_trips_s}
        self.moves: list[tuple[float, Way]] = []
        self.delivered, self._blocks = 0, deque[tuple[float, float]]()  # When each was sent, and is acked.
        self._echoes: list[tuple[float, Way, int]] = []
        self.is_thin = self.is_held_back = False
        self._heard_s = -math.inf  # When a packet was last acked. Some are, on any way that is not cut.

    @property
    def ways(self) -> list[Way]:
        return [way for _, way in self.moves]

    @property
    def _backlog(self) -> Backlog:
        oldest_s = self._blocks[0][0] if self._blocks else math.inf
        return Backlog(
            self.delivered, oldest_s, 0.1, self._heard_s + PATIENCE_S, self.is_thin, self.is_held_back
        )

    def run(self, for_s: float, own_s: float = 0.1, *, is_paused: bool = False) -> None:
        self.round_trips_s[OWN] = own_s
        for _ in range(round(for_s / STEP_S)):
            self.now_s += STEP_S
            self._blocks.append((self.now_s, self.now_s + self.round_trips_s[self.chooser.way]))
            if not is_paused:
                self._hear()
            self._perform(self.chooser.poll(self._backlog, self.now_s))

    def _hear(self) -> None:
        if self.round_trips_s[self.chooser.way] != CUT:
            self._heard_s = self.now_s
        while self._blocks and self._blocks[0][1] <= self.now_s:
            self._blocks.popleft()
            self.delivered += 1
        for echo in [each for each in self._echoes if each[0] <= self.now_s]:
            self._echoes.remove(echo)
            self._perform(self.chooser.on_echo(*echo[1:], self._backlog, self.now_s))

    def _perform(self, action: Action | None) -> None:
        if action is Action.PROBE:
            self.probes += 1
            self._echoes += [
                (self.now_s + s, way, self.chooser.round) for way, s in self.round_trips_s.items()
            ]
        elif action is Action.RESEND:
            self.moves.append((self.now_s, self.chooser.way))
            acked_s = self.now_s + self.round_trips_s[self.chooser.way]
            self._blocks = deque((sent_s, acked_s) for sent_s, _ in self._blocks)
