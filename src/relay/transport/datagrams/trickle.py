"""Notices a *trickle*: a path so thin that a round has too few packets to show that it is full.

So it looks at several rounds together. One blip, however many packets it loses, is not enough.
"""

import math
from collections import deque
from typing import NamedTuple

_ROUNDS = 8
_LOST_SHARE, _LOST_PACKETS = 0.15, 12  # More than any path's random loss, and than chance.
_LONG_QUEUE_S = 0.045  # No jitter lasts as long.
_FEW_PACKETS = 200  # A path that carries more in a round has room for parity, whatever its queue.
_REMEMBERED_S = 30.0


class _Round(NamedTuple):
    packets: int
    suspect_losses: int  # Of a round that showed some sign of a full path.
    has_long_queue: bool


class Trickle:
    def __init__(self) -> None:
        self._rounds: deque[_Round] = deque(maxlen=_ROUNDS)
        self._full_until_s = -math.inf
        self.overflows = False

    def observe(self, packets: int, suspect_losses: int, queue_s: float, now_s: float) -> None:
        self._rounds.append(
            _Round(packets, suspect_losses, queue_s > _LONG_QUEUE_S and packets < _FEW_PACKETS)
        )
        lost = [each.suspect_losses for each in self._rounds]
        least = max(_LOST_SHARE * sum(each.packets for each in self._rounds), _LOST_PACKETS)
        self.overflows = _are_most([each > 0 for each in lost]) and sum(lost) >= least
        if self.overflows or _are_most([each.has_long_queue for each in self._rounds]):
            self._full_until_s = now_s + _REMEMBERED_S

    def is_full(self, now_s: float) -> bool:
        """Then parity would take the place of data, and cost more time than the repairs that it saves."""
        return now_s < self._full_until_s


def _are_most(rounds: list[bool]) -> bool:
    return sum(rounds) > _ROUNDS / 2
