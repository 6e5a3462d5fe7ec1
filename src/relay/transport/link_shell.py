"""The sockets and the timer around a `Link`. Call everything from the loop's thread."""

import asyncio
import math
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from relay.transport import udp
from relay.transport.allowance import BURST_S, Allowance
from relay.transport.datagrams.encryption import ID_BYTES
from relay.transport.datagrams.formats import Offer
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import Link, LinkStats
from relay.transport.frames import FrameError, header

NOTE_MARK = b"\xc1"  # Begins a note of `OtherWays`, and no record.

_STREAM_ROOM_BYTES = 64 << 10
_MAX_PACED_CHUNKS = 2048  # That one late block may release: the heartbeats of a minute's cut.
_TIMER_GRAIN_S = 0.001  # uvloop's. It would run a shorter timer at once, again and again.


class Port:
    """A UDP socket, and the links that share it. Each packet begins with its link's id."""

    def __init__(self, family: socket.AddressFamily, address: Any) -> None:
        """Raises OSError."""
        self.links: dict[bytes, LinkShell] = {}
        self.socket = udp.UdpSocket(family, address, self._sort)

    def _sort(self, packets: list[bytes], sender: udp.Address) -> None:
        by_link = defaultdict(list)
        for packet in packets:
            by_link[packet[:ID_BYTES]].append(packet)
        for link_id, its_packets in by_link.items():
            if shell := self.links.get(link_id):
                shell.on_packets(its_packets, sender)


class UdpPath(NamedTuple):
    port: Port
    peer: udp.Address | None  # None for a listener. Each end answers to wherever the newest packet came from.


class OtherWays(Protocol):
    """What moves a link to a trunk and back: see `paths`. The link's own sockets carry its notes too."""

    id: bytes  # Each note begins with it.

    @property
    def forwarder(self) -> str | None: ...

    @property
    def is_reversed(self) -> bool: ...

    @property
    def stats(self) -> LinkStats: ...

    @property
    def room_bytes(self) -> int: ...

    @property
    def wake_s(self) -> float: ...

    def poll(self) -> None: ...

    def write(self, records: list[bytes]) -> None: ...

    def on_note(self, note: bytes, reply: Callable[[bytes], None]) -> None:
        """Raises FrameError."""

    def close(self) -> None: ...


class LinkShell:
    def __init__(
        self,
        offer: Offer,
        route: UdpPath | None,
        stream: asyncio.Transport,
        on_frames: Callable[[list[bytes]], None],
        on_error: Callable[[FrameError], None],
        allowance: Callable[[], Allowance | None],
        *,
        is_dialer: bool,
    ) -> None:
        """Without a route, the stream carries everything. `allowance` is the peer's, while it is paced."""
        self.offer, self.allowance, self.is_dialer = offer, allowance, is_dialer
        self.other_ways: OtherWays | None = None
        self._port = route.port if route and offer.link_id not in route.port.links else None
        self._peer = route.peer if route else None
        self._id = offer.link_id
        self.link = Link(offer, time.monotonic(), is_dialer=is_dialer, has_socket=bool(self._port))
        self._stream, self._on_frames, self._on_error = stream, on_frames, on_error
        self._stream_is_full = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        stream.set_write_buffer_limits(_STREAM_ROOM_BYTES)
        if self._port:
            self._port.links[self._id] = self
        self._set_timer()

    @property
    def stats(self) -> LinkStats:
        return self._trunk.stats if self._trunk else self.link.stats

    @property
    def _trunk(self) -> OtherWays | None:
        return self.other_ways if self.link.is_by_trunk else None

    def steer_by(self, other_ways: OtherWays) -> None:
        self.other_ways = other_ways
        if self._port:
            self._port.links.setdefault(other_ways.id, self)

    def write_note(self, note: bytes) -> None:
        if not self._stream_is_full:
            self._write([note])

    def send_note(self, note: bytes) -> None:
        """Only while the link's packets get through, since it stands for them."""
        if self._port and self._peer and self.link.stats.packet_bytes:
            self._port.socket.send([note], self._peer)

    def send(self, frames: list[bytes], priority: Priority) -> None:
        for frame in frames:
            self.link.send(frame, priority)
        self.flush()

    def set_stream_full(self, is_full: bool) -> None:
        self._stream_is_full = is_full
        if not is_full:
            asyncio.get_running_loop().call_soon(self.flush)  # The stream is in the middle of a write.

    def on_records(self, records: list[bytes]) -> None:
        """Raises FrameError."""
        for record in records:
            if not record.startswith(NOTE_MARK):
                self.take_record(record)
            elif self.other_ways and not self._is_closed:
                self.other_ways.on_note(record, self.write_note)
        self.flush()

    def take_record(self, record: bytes) -> None:
        """Raises FrameError."""
        max_chunks = _MAX_PACED_CHUNKS if self.allowance() else math.inf
        self._on_frames(self.link.on_record(record, time.monotonic(), max_chunks))

    def on_packets(self, packets: list[bytes], sender: udp.Address) -> None:
        """One packet can complete a block whose parity is slow to decode, so a paced peer's go singly."""
        if (allowance := self.allowance()) is None:
            self._take(packets, sender, math.inf)
            return self.flush()
        if allowance.wait_s:
            return None
        until_s = time.monotonic() + BURST_S
        for packet in packets:
            with allowance.charging():
                self._take([packet], sender, _MAX_PACED_CHUNKS)
            if allowance.wait_s or self._is_closed or time.monotonic() > until_s:
                break
        with allowance.charging():
            return self.flush()

    def _take(self, packets: list[bytes], sender: udp.Address, max_chunks: float) -> None:
        heard = self.link.packets_heard
        try:
            if self.other_ways and not packets[0].startswith(self._id):
                for note in packets:
                    self.other_ways.on_note(note, self.send_note)
                return None
            frames = self.link.on_packets(packets, time.monotonic(), max_chunks)
        except FrameError as error:
            return self._on_error(error)
        if self.link.packets_heard > heard:
            self._peer = sender  # So either end's address may change.
        self._on_frames(frames)

    def send_the_rest(self) -> None:
        self._write(records := self.link.last_records(time.monotonic()))
        if self._trunk:
            self._trunk.write(records)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()
        if other_ways := self.other_ways:
            self.other_ways = None  # It refers to us, so our buffers would wait for the garbage collector.
            other_ways.close()
            if self._port and self._port.links[other_ways.id] is self:
                del self._port.links[other_ways.id]
        if self._port:
            del self._port.links[self._id]
            if self.is_dialer:
                self._port.socket.close()
            self._port = None

    def flush(self) -> None:
        while not self._is_closed and not self._stream.is_closing():
            trunk, stream_room_bytes = self._trunk, 0 if self._stream_is_full else _STREAM_ROOM_BYTES
            output = self.link.poll(time.monotonic(), trunk.room_bytes if trunk else stream_room_bytes)
            if self._port and self._peer:
                for burst in output.bursts:
                    self._port.socket.send(burst, self._peer)
            if not output.records:
                return self._set_timer()
            (trunk.write if trunk else self._write)(output.records)

    def _write(self, records: list[bytes]) -> None:
        self._stream.write(b"".join(part for record in records for part in (header(record), record)))

    def _set_timer(self) -> None:
        """A timer that is too early is left to run: that costs less than moving it for every packet."""
        wake_s = min(self.link.wake_s, self.other_ways.wake_s if self.other_ways else math.inf)
        if wake_s < self._timer_s - _TIMER_GRAIN_S:
            if self._timer:
                self._timer.cancel()
            wait_s = max(wake_s - time.monotonic(), _TIMER_GRAIN_S)
            self._timer, self._timer_s = asyncio.get_running_loop().call_later(wait_s, self._wake), wake_s

    def _wake(self) -> None:
        self._timer, self._timer_s = None, math.inf
        if self._port:
            self._port.socket.read()  # If we have been paused, the acks that seem overdue are waiting there.
        if self.other_ways:
            self.other_ways.poll()
        self.flush()
