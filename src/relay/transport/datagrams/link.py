"""One end of a link: delivers frames in order, by datagrams while those get through, and else over TLS.

Every block is kept until the other end has delivered it. When the link switches between UDP and TLS, the kept
blocks are sent again by the new route, and the receiver drops duplicates. So a frame is lost only with the
whole connection. The same holds when the shell moves it to a trunk, which takes records as the stream does.

The shell calls `poll` after every other call, and at `wake_s`.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from relay.transport.datagrams import formats
from relay.transport.datagrams.acknowledger import Acknowledger
from relay.transport.datagrams.encryption import Cipher, Opener
from relay.transport.datagrams.formats import MAX_BLOCK_BYTES, MAX_BLOCKS_IN_FLIGHT, Block, Delivered, Offer
from relay.transport.datagrams.lanes import FrameQueue, Priority
from relay.transport.datagrams.prober import Prober
from relay.transport.datagrams.receiver import Receiver
from relay.transport.datagrams.sender import Sender
from relay.transport.datagrams.thin_path import PATIENCE_S
from relay.transport.frames import FrameError

STREAM_BLOCK_BYTES = 32 << 10


@dataclass(slots=True)
class Output:
    records: list[bytes] = field(default_factory=list)  # For the stream.
    bursts: list[list[bytes]] = field(default_factory=list)  # The packets of each are of one size.


class LinkStats(NamedTuple):
    """Statistics of the direction in which this end sends."""

    packet_bytes: int  # Zero while the stream carries it.
    round_trip_s: float
    loss: float  # A share of the last few seconds' packets.
    data_packets: int
    parity_packets: int
    lost_packets: int
    resent_blocks: int


class _Kept(NamedTuple):
    data: bytes
    cut_s: float


class Link:
    def __init__(self, offer: Offer, now_s: float, *, is_dialer: bool, has_socket: bool = True) -> None:
        secrets = offer.dialer_secret, offer.listener_secret
        ours, theirs = secrets if is_dialer else reversed(secrets)
        self._cipher, self._opener = Cipher(offer.link_id, ours), Opener(theirs)
        self._outbox, self._sender = FrameQueue(), Sender(self._cipher, now_s)
        self._prober = Prober(now_s if has_socket else math.inf)
        self._receiver = Receiver()
        self._acknowledger = Acknowledger(self._opener, self._receiver)
        self._kept: dict[int, _Kept] = {}
        self._delivered = 0  # Blocks from this one on are kept...
        self._next_block = 0  # ...and from this one on, they have yet to go by the present way.
        self._owes_delivered = False
        self._stream_round_trip_s = 0.0
        self._arrived_bytes = 0  # In packets, by the other end's count.
        self.is_by_trunk = False
        self.gets_through_until_s = -math.inf  # It is taken to, since something has arrived.

    @property
    def delivered(self) -> int:
        return self._delivered

    @property
    def oldest_s(self) -> float:
        """When the oldest block that is not known to be delivered was first sent."""
        return self._kept[self._delivered].cut_s if self._kept else math.inf

    @property
    def undelivered_bytes(self) -> int:
        """Of those that have gone by the present way."""
        return sum(len(self._kept[number].data) for number in range(self._delivered, self._next_block))

    @property
    def round_trip_s(self) -> float:
        return self._sender.congestion.round_trip_s if self._sends_shards else self._stream_round_trip_s

    @property
    def is_thin(self) -> bool:
        return self._sends_shards and self._sender.congestion.thin_path.has_overflowed

    @property
    def clearing_s(self) -> float:
        """How long a thin path will take over all that has yet to be delivered. Zero on any other."""
        bytes_per_s = self.is_thin and self._sender.congestion.bottleneck.recent_bytes_per_s
        return (self.undelivered_bytes + self.waiting_bytes) / bytes_per_s if bytes_per_s else 0

    @property
    def _sends_shards(self) -> bool:
        return self._prober.packet_bytes > 0 and not self.is_by_trunk

    @property
    def waiting_bytes(self) -> int:
        return self._outbox.waiting_bytes

    @property
    def held_bytes(self) -> int:
        return self._receiver.held_bytes

    @property
    def packets_heard(self) -> int:
        """Rises only with an authentic packet that is newer than all before it."""
        return self._opener.next_number

    @property
    def stats(self) -> LinkStats:
        sender, totals, packet_bytes = self._sender, self._sender.totals, self._prober.packet_bytes
        counts = totals.data_packets, totals.parity_packets, totals.lost_packets, totals.resent_blocks
        return LinkStats(packet_bytes, self.round_trip_s, sender.loss.share if packet_bytes else 0, *counts)

    @property
    def wake_s(self) -> float:
        sender = self._sender
        release_s = sender.congestion.release_s if self._has_burst else math.inf
        return min(
            self._prober.wake_s, self._acknowledger.wake_s, sender.stalled_s, sender.tail_probe_s, release_s
        )

    def send(self, frame: bytes, priority: Priority) -> None:
        self._outbox.put(frame, priority)

    def resend(self, now_s: float, *, by_trunk: bool) -> None:
        """Send all that is kept again, and from now on that way."""
        if self._sends_shards:
            self._sender.forget(now_s)
        self.is_by_trunk, self._next_block = by_trunk, self._delivered

    def take_receipt(self) -> bytes | None:
        """The record that answers those that have come, if one is owed."""
        is_owed, self._owes_delivered = self._owes_delivered, False
        return formats.encode_record(Delivered(self._receiver.next_block)) if is_owed else None

    def on_record(self, data: bytes, now_s: float, max_chunks: float = math.inf) -> list[bytes]:
        """Returns the frames that it completes. Raises FrameError."""
        match formats.decode_record(data):
            case Block(number, block):
                self._receiver.put_block(number, block)
                self._owes_delivered = True
            case Delivered(next_block):
                self._prober.on_other_way_working()
                if newest := self._kept.get(next_block - 1):
                    self._stream_round_trip_s = now_s - newest.cut_s
                    self.gets_through_until_s = now_s + PATIENCE_S
                self._release(next_block)
        return self._receiver.take_frames(max_chunks)

    def on_packets(self, packets: list[bytes], now_s: float, max_chunks: float = math.inf) -> list[bytes]:
        """Returns the frames that they complete. Raises FrameError, but only for what the true peer sent."""
        for packet in packets:
            if (opened := self._opener.open(packet)) is None:
                continue
            number, plaintext = opened
            kind = plaintext[0] if plaintext else None
            if kind == formats.SHARD:
                self._receiver.put_shard(plaintext)
            elif kind == formats.PROBE:
                self._acknowledger.on_probe(len(packet))
                self._prober.on_probed(now_s)
            else:
                self._on_ack(formats.decode_ack(plaintext), now_s)
                continue
            self._acknowledger.on_packet(number, len(packet), now_s)
        return self._receiver.take_frames(max_chunks)

    def _on_ack(self, ack: formats.Ack, now_s: float) -> None:
        self._release(ack.next_block)
        self._sender.on_ack(ack, now_s)
        if ack.received_bytes > self._arrived_bytes:
            self._arrived_bytes, self.gets_through_until_s = ack.received_bytes, now_s + PATIENCE_S
        was_up = self._prober.packet_bytes
        self._prober.on_answer(ack.probe_bytes, now_s)
        if self._sends_shards and not was_up:
            self._next_block = self._delivered

    def _release(self, next_block: int) -> None:
        if next_block > self._delivered + len(self._kept):
            raise FrameError(f"block {next_block - 1} is acknowledged, but was never sent")
        while self._delivered < next_block:
            del self._kept[self._delivered]
            self._delivered += 1
        self._next_block = max(self._next_block, self._delivered)

    def poll(self, now_s: float, stream_room_bytes: int) -> Output:
        """What to send now. Blocks go to the stream only while it has room, so that lanes count there too."""
        output = Output()
        if now_s >= self._sender.stalled_s:
            self._give_up_datagrams(now_s)
        if receipt := self.take_receipt():
            output.records.append(receipt)
        if self._sends_shards:
            self._send_shards(output, now_s)
        else:
            self._send_records(output, stream_room_bytes, now_s)
        if now_s >= self._acknowledger.wake_s:
            output.bursts.append(self._cipher.encrypt([formats.encode_ack(self._acknowledger.make(now_s))]))
        tail_probe = [0] if now_s >= self._sender.tail_probe_s else []
        output.bursts += [
            self._sender.send_probe(size, now_s) for size in self._prober.due(now_s) + tail_probe
        ]
        return output

    def last_records(self, now_s: float) -> list[bytes]:
        """What the other end may lack, for the stream to carry as it closes."""
        output = Output()
        if self._prober.packet_bytes or self.is_by_trunk:
            self._give_up_datagrams(now_s)
        self._send_records(output, math.inf, now_s)
        return output.records

    def _give_up_datagrams(self, now_s: float) -> None:
        self._prober.give_up(now_s)
        self._sender.forget(now_s)
        self._next_block = self._delivered

    def _send_records(self, output: Output, room_bytes: float, now_s: float) -> None:
        while room_bytes > 0 and self._has_block(Priority.BULK):
            number, data = self._take_block(STREAM_BLOCK_BYTES, Priority.BULK, now_s)
            output.records.append(formats.encode_record(Block(number, data)))
            room_bytes -= len(data)

    def _send_shards(self, output: Output, now_s: float) -> None:
        sender = self._sender
        while self._has_burst and now_s >= sender.congestion.release_s:
            if not sender.has_shards_due:
                sender.congestion.is_bulk = self._outbox.has_only_bulk
                block_bytes = min(sender.congestion.block_bytes, MAX_BLOCK_BYTES)
                number, data = self._take_block(block_bytes, self._open_lanes, now_s)
                sender.add_block(number, data, self._prober.packet_bytes, now_s)
            output.bursts.append(sender.send_burst(now_s))

    @property
    def _has_burst(self) -> bool:
        sender = self._sender
        has_room = self._sends_shards and sender.has_room(is_bulk=False)
        return has_room and (sender.has_shards_due or self._has_block(self._open_lanes))

    @property
    def _open_lanes(self) -> Priority:
        return Priority.BULK if self._sender.has_room(is_bulk=True) else Priority.NORMAL

    def _has_block(self, down_to: Priority) -> bool:
        is_kept = self._next_block in self._kept
        return is_kept or (len(self._kept) < MAX_BLOCKS_IN_FLIGHT and self._outbox.has(down_to))

    def _take_block(self, block_bytes: int, down_to: Priority, now_s: float) -> tuple[int, bytes]:
        number, self._next_block = self._next_block, self._next_block + 1
        if number not in self._kept:
            self._kept[number] = _Kept(self._outbox.cut(block_bytes, down_to), now_s)
        return number, self._kept[number].data
