"""The packets that have been sent, until an ack tells what became of them."""

from collections import deque
from typing import NamedTuple

from relay.transport.datagrams.encryption import WINDOW_PACKETS

REORDER_S = 0.012  # A packet is counted lost only once one that was sent this much later has come.
_MAX_BURSTS = 4096  # Probes that nobody answers must not pile up.


class Burst(NamedTuple):
    """Packets with consecutive numbers, sent together."""

    first: int
    stop: int
    sent_s: float
    sent_bytes: int
    is_probe: bool  # It may be too large for the path, so its loss means nothing.


class Fates(NamedTuple):
    """What became of some packets: how many there were, and the length of each run of lost ones."""

    packets: int
    lost_runs: list[int]
    sent_s: float  # Of the earliest.


class Flight:
    def __init__(self) -> None:
        self.flying_bytes = 0
        self._flying: deque[Burst] = deque()
        self._passed: deque[Burst] = deque()  # A later packet has come. One that is missing still may.

    def add(self, burst: Burst) -> None:
        if len(self._flying) >= _MAX_BURSTS:
            self.flying_bytes -= self._flying.popleft().sent_bytes
        self._flying.append(burst)
        self.flying_bytes += burst.sent_bytes

    def pass_up_to(self, newest: int) -> float | None:
        """Note that packet `newest` has arrived. Returns when it was sent, or None for an old ack."""
        while self._flying and (burst := self._flying[0]).first <= newest:
            if newest + 1 < burst.stop:
                return burst.sent_s
            self._flying.popleft()
            self.flying_bytes -= burst.sent_bytes
            if not burst.is_probe:
                self._passed.append(burst)
            if newest < burst.stop:
                return burst.sent_s
        return None

    def settle(self, newest: int, gaps: int, newest_sent_s: float) -> Fates | None:
        """The fates of packets that are past their time for reordering. Bit n of `gaps` is `newest - n`."""
        settled = []
        while self._passed and self._passed[0].sent_s <= newest_sent_s - REORDER_S:
            if newest - (burst := self._passed.popleft()).first < WINDOW_PACKETS // 2:
                settled.append(burst)
        if not settled:
            return None
        lost = packets = 0
        for burst in settled:
            count = burst.stop - burst.first
            lost = lost << count | gaps >> (newest + 1 - burst.stop) & ((1 << count) - 1)
            packets += count
        return Fates(packets, [len(run) for run in f"{lost:b}".split("0") if run], settled[0].sent_s)
