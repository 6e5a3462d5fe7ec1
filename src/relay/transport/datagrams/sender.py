"""Sends blocks as shards with parity, and more parity for any block that an ack shows to be short."""

import math
from dataclasses import dataclass

from relay.transport.datagrams import parity
from relay.transport.datagrams.congestion import Congestion
from relay.transport.datagrams.encryption import OVERHEAD_BYTES, Cipher
from relay.transport.datagrams.flight import Burst, Flight
from relay.transport.datagrams.formats import PROBE, SHARD, SHARD_HEADER, UNSEEN, Ack
from relay.transport.datagrams.loss import LossMeter
from relay.transport.datagrams.thin_path import PATIENCE_S

_MAX_PARITY_SHARDS = parity.MAX_SHARDS - parity.MAX_DATA_SHARDS
_MIN_STALL_S = 0.4  # Half the silence after which a stage is suspected.
_STALL_ROUND_TRIPS = 3.5  # Time for a block, and for two repairs.
_TAIL_PROBE_MARGIN_S = 0.05


@dataclass(slots=True)
class _Block:
    data: bytes
    count: int
    sent_shards: int = 0
    stop_packet: int = 0  # One past the last that carried any of it.
    was_resent: bool = False

    def next_indices(self, wanted: int) -> list[int]:
        """Data, then parity that has not been sent yet. When that runs out, it all goes round again."""
        total = self.count + _MAX_PARITY_SHARDS
        turns = (turn % total for turn in range(self.sent_shards, self.sent_shards + wanted))
        self.sent_shards += wanted
        return [turn if turn < self.count else turn - self.count + parity.MAX_DATA_SHARDS for turn in turns]


@dataclass(slots=True)
class Totals:
    data_packets: int = 0
    parity_packets: int = 0
    lost_packets: int = 0
    resent_blocks: int = 0  # Parity was not enough, so they took another round trip.


class Sender:
    def __init__(self, cipher: Cipher, now_s: float) -> None:
        self.congestion, self.loss, self.totals = Congestion(now_s), LossMeter(), Totals()
        self._cipher, self._flight = cipher, Flight()
        self._blocks: dict[int, _Block] = {}  # In order. They are kept until the receiver has them.
        self._due: dict[int, list[int]] = {}  # By block, the shards that are yet to be sent.
        self._progress = 0, b""  # The receiver's next block, and what that lacks.
        self._progress_s = self._sent_s = now_s

    @property
    def flying_bytes(self) -> int:
        return self._flight.flying_bytes

    def has_room(self, *, is_bulk: bool) -> bool:
        return self.flying_bytes < self.congestion.most_flying_bytes(is_bulk=is_bulk)

    @property
    def has_shards_due(self) -> bool:
        return bool(self._due)

    @property
    def stalled_s(self) -> float:
        """When the path is to be given up, unless the oldest block gets further."""
        least_s = 2 * PATIENCE_S if self.congestion.thin_path.has_overflowed else _MIN_STALL_S
        timeout_s = max(_STALL_ROUND_TRIPS * self.congestion.round_trip_s, least_s)
        # Parity of blocks that have arrived can fill the window, and then no new block starts the timer.
        is_waiting = self._blocks or not self.has_room(is_bulk=True)
        return self._progress_s + timeout_s if is_waiting else math.inf

    @property
    def tail_probe_s(self) -> float:
        """When to ask for an ack. If the last packets sent were lost, the receiver knows of no gap."""
        is_waiting = self._blocks or self.flying_bytes
        return self._sent_s + self.congestion.round_trip_s + _TAIL_PROBE_MARGIN_S if is_waiting else math.inf

    def add_block(self, number: int, data: bytes, packet_bytes: int, now_s: float) -> None:
        if not self._blocks:
            self._progress_s = now_s
        count = math.ceil(len(data) / (packet_bytes - OVERHEAD_BYTES - SHARD_HEADER.size))
        self._blocks[number] = _Block(data, count)
        self._make_due(number, count, now_s)

    def _make_due(self, number: int, needed: int, now_s: float) -> None:
        is_thin = self.congestion.thin_path.is_thin(now_s)
        spare = 0 if is_thin else min(self.loss.parity_for(needed), _MAX_PARITY_SHARDS)
        self._due[number] = self._blocks[number].next_indices(needed + spare)
        self.totals.data_packets += needed
        self.totals.parity_packets += spare

    def send_burst(self, now_s: float) -> list[bytes]:
        """Of the oldest block that has shards due."""
        number = min(self._due)
        block, due = self._blocks[number], self._due.pop(number)
        size, count = len(block.data), block.count
        indices = due[: self.congestion.burst_bytes // parity.shard_bytes(size, count) or 1]
        if rest := due[len(indices) :]:
            self._due[number] = rest
        shards = zip(indices, parity.shards_of(block.data, count, indices), strict=True)
        plaintexts = [SHARD_HEADER.pack(SHARD, number, size, count, index) + shard for index, shard in shards]
        block.stop_packet = self._cipher.next_number + len(plaintexts)
        return self._send(plaintexts, now_s, is_probe=False)

    def send_probe(self, packet_bytes: int, now_s: float) -> list[bytes]:
        return self._send([bytes([PROBE]).ljust(packet_bytes - OVERHEAD_BYTES, b"\0")], now_s, is_probe=True)

    def _send(self, plaintexts: list[bytes], now_s: float, *, is_probe: bool) -> list[bytes]:
        first, packets = self._cipher.next_number, self._cipher.encrypt(plaintexts)
        sent_bytes = 0 if is_probe else len(packets) * len(packets[0])
        self._flight.add(Burst(first, first + len(packets), now_s, sent_bytes, is_probe))
        self.congestion.on_send(sent_bytes, self.flying_bytes, now_s)
        self._sent_s = now_s
        return packets

    def on_ack(self, ack: Ack, now_s: float) -> None:
        flying_bytes = self.flying_bytes
        if (sent_s := self._flight.pass_up_to(ack.newest)) is None:
            return
        if fates := self._flight.settle(ack.newest, int.from_bytes(ack.gaps), sent_s):
            self.totals.lost_packets += sum(fates.lost_runs)
            self.congestion.on_fates(*fates)
        self.congestion.bottleneck.observe(ack.arrived_s, ack.received_bytes, now_s)
        round_trip_s, acked_bytes = max(now_s - sent_s - ack.held_s, 0), flying_bytes - self.flying_bytes
        if ended := self.congestion.on_ack(round_trip_s, ack.arrived_s - sent_s, acked_bytes, now_s):
            self.loss.observe(ended.packets, ended.lost_runs, now_s, overflowed=ended.overflowed)
            if self.congestion.thin_path.is_thin(now_s):
                self.loss.forget()
        if (progress := (ack.next_block, ack.missing[:1].strip(bytes([UNSEEN])))) != self._progress:
            self._progress, self._progress_s = progress, now_s
        self._find_repairs(ack, now_s)

    def _find_repairs(self, ack: Ack, now_s: float) -> None:
        for number, block in list(self._blocks.items()):
            place = number - ack.next_block
            missing = 0 if place < 0 else ack.missing[place] if place < len(ack.missing) else UNSEEN
            if not missing:
                del self._blocks[number]
                self._due.pop(number, None)
            elif number not in self._due and block.stop_packet <= ack.newest + 1:
                self.totals.resent_blocks += not block.was_resent
                block.was_resent = True
                if missing >= block.count:
                    block.sent_shards = 0  # Data is cheaper than parity, to make and to use.
                self._make_due(number, min(missing, block.count), now_s)

    def forget(self, now_s: float) -> None:
        """The path has been given up, and the blocks will go another way."""
        self._flight, self._blocks, self._due = Flight(), {}, {}
        self.congestion.restart(now_s)
