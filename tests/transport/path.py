"""Two ends of a link, and the path between them, in virtual time."""

import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random

from relay.testbed.emulator.network import Line
from relay.transport.datagrams.formats import Offer
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import Link

OFFER = Offer(b"link-1", b"d" * 32, b"l" * 32)
STREAM_BYTES_PER_S = 4e6
STREAM_BUFFER_S = 0.02


@dataclass
class End:
    link: Link
    line: Line  # Leads away from it.
    clock_offset_s: float
    received: list[tuple[float, bytes]] = field(default_factory=list)
    sent_packets: list[bytes] = field(default_factory=list)
    taken_packets: list[bytes] = field(default_factory=list)
    dropped_by_queue: int = 0
    stream_free_s: float = 0
    last_arrival_s: float = 0

    @property
    def frames(self) -> list[bytes]:
        return [frame for _, frame in self.received]


class Path:
    def __init__(self, mbit_s: float = 1000, delay_s: float = 0.06, seed: int = 0) -> None:
        self.now_s, self.random = 0.0, Random(seed)
        self.is_cut = False  # For the stream too, which loses nothing by it.
        self.reorder_share = 0.0
        self.near, self.far = (
            End(
                Link(OFFER, offset_s, is_dialer=is_dialer),
                Line(delay_s, 0, mbit_s * 1e6 / 8, self.random),
                offset_s,
            )
            for is_dialer, offset_s in ((True, 0), (False, 1000))
        )
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self.set(mtu_bytes=1500)

    def set(self, **conditions: float) -> None:
        for end, (name, value) in itertools.product((self.near, self.far), conditions.items()):
            setattr(end.line, name, value)

    def send(self, frame: bytes, priority: Priority = Priority.NORMAL) -> None:
        self.near.link.send(frame, priority)

    def run(self, for_s: float) -> None:
        until_s = self.now_s + for_s
        while self.now_s < until_s:
            self._poll(self.near, self.far)
            self._poll(self.far, self.near)
            wakes_s = [end.link.wake_s - end.clock_offset_s for end in (self.near, self.far)]
            next_s = min(
                until_s, self.now_s + 0.01, self._events[0][0] if self._events else math.inf, *wakes_s
            )
            self.now_s = max(next_s, self.now_s + 0.0005)
            while self._events and self._events[0][0] <= self.now_s and not self.is_cut:
                heapq.heappop(self._events)[2]()

    def stream(self, frame_bytes: int, every_s: float, for_s: float) -> list[float]:
        """Send frames at that pace, and check that they all come. Returns how late each was."""
        first, sent = len(self.far.received), []
        for _ in range(round(for_s / every_s)):
            sent.append((self.now_s, self.random.randbytes(8) * (frame_bytes // 8)))
            self.send(sent[-1][1])
            self.run(every_s)
        deadline_s = self.now_s + 30
        while len(self.far.received) < first + len(sent) and self.now_s < deadline_s:
            self.run(0.01)
        assert self.far.frames[first:] == [frame for _, frame in sent]
        pairs = zip(sent, self.far.received[first:], strict=True)
        return [arrived_s - sent_s - self.near.line.delay_s for (sent_s, _), (arrived_s, _) in pairs]

    def lose_the_stream(self) -> None:
        """As when TCP has backed off: nothing that it holds will come in time to matter."""
        self._events.clear()
        self.near.stream_free_s = self.far.stream_free_s = math.inf

    def _poll(self, source: End, target: End) -> None:
        has_room = source.stream_free_s < self.now_s + STREAM_BUFFER_S
        output = source.link.poll(self.now_s + source.clock_offset_s, has_room * 64_000)
        for record in output.records:
            source.stream_free_s = max(source.stream_free_s, self.now_s) + len(record) / STREAM_BYTES_PER_S
            self._at(source.stream_free_s + source.line.delay_s, partial(self._take_record, target, record))
        for packet in itertools.chain(*output.bursts):
            source.sent_packets.append(packet)
            if self.is_cut or len(packet) + 28 > source.line.mtu_bytes or source.line.loses():
                continue
            if not source.line.has_room(self.now_s):
                source.dropped_by_queue += 1
                continue
            source.last_arrival_s = max(source.last_arrival_s, source.line.book(len(packet) + 28, self.now_s))
            detour_s = 0.01 * (self.random.random() < self.reorder_share)
            self._at(source.last_arrival_s + detour_s, partial(self._arrive, target, packet))

    def _at(self, time_s: float, event: Callable[[], None]) -> None:
        heapq.heappush(self._events, (time_s, next(self._order), event))

    def _take_record(self, end: End, record: bytes) -> None:
        frames = end.link.on_record(record, self.now_s + end.clock_offset_s)
        end.received += [(self.now_s, frame) for frame in frames]

    def _arrive(self, end: End, packet: bytes) -> None:
        end.taken_packets.append(packet)
        self.take_packet(end, packet)

    def take_packet(self, end: End, packet: bytes) -> None:
        frames = end.link.on_packets([packet], self.now_s + end.clock_offset_s)
        end.received += [(self.now_s, frame) for frame in frames]
