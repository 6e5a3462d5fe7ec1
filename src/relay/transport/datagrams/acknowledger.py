"""When a receiver sends acks. Each wakes both processes, so they are rare unless a repair is needed."""

import math

from relay.transport.datagrams.encryption import WINDOW_PACKETS, Opener
from relay.transport.datagrams.formats import Ack
from relay.transport.datagrams.receiver import Receiver

_PAUSE_S = 0.025
_URGENT_PAUSE_S = 0.003
_MAX_UNACKED_PACKETS = 160
_GAPS_TOLD_S = 2.0  # Acks are lost too, so each gap is told for at least this long.


class Acknowledger:
    def __init__(self, opener: Opener, receiver: Receiver) -> None:
        self._opener, self._receiver = opener, receiver
        self._newest = self._unacked = self._probe_bytes = self._received_bytes = 0
        self._arrived_s, self._acked_s = 0.0, -math.inf
        self._first_told = self._next_first_told = 0  # Gaps are told from this packet on.
        self._moves_on_s = -math.inf

    @property
    def wake_s(self) -> float:
        if not self._unacked:
            return math.inf
        if self._probe_bytes or self._unacked >= _MAX_UNACKED_PACKETS:
            return self._arrived_s
        return self._acked_s + (_URGENT_PAUSE_S if self._receiver.is_held_up else _PAUSE_S)

    def on_packet(self, number: int, packet_bytes: int, now_s: float) -> None:
        """Call for every packet that is not itself an ack."""
        self._unacked += 1
        self._received_bytes += packet_bytes
        if number >= self._newest:
            self._newest, self._arrived_s = number, now_s

    def on_probe(self, probe_bytes: int) -> None:
        self._probe_bytes = max(self._probe_bytes, probe_bytes)

    def make(self, now_s: float) -> Ack:
        gaps = self._opener.gaps >> (self._opener.next_number - 1 - self._newest)
        if now_s >= self._moves_on_s:
            self._first_told, self._next_first_told = self._next_first_told, self._newest
            self._moves_on_s = now_s + _GAPS_TOLD_S
        gaps &= (1 << min(self._newest + 1 - self._first_told, WINDOW_PACKETS)) - 1
        ack = Ack(
            self._newest,
            self._arrived_s,
            held_s=max(now_s - self._arrived_s, 0),
            received_bytes=self._received_bytes,
            gaps=gaps.to_bytes((gaps.bit_length() + 7) // 8),
            next_block=self._receiver.next_block,
            missing=self._receiver.missing(),
            probe_bytes=self._probe_bytes,
        )
        self._unacked, self._probe_bytes, self._acked_s = 0, 0, now_s
        return ack
