"""The sockets and the timer around a `Link`. Call everything from the loop's thread."""

import asyncio
import math
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from relay.transport import udp
from relay.transport.allowance import BURST_S, Allowance
from relay.transport.datagrams.encryption import ID_BYTES
from relay.transport.datagrams.formats import Offer
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import Link
from relay.transport.frames import FrameError, header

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
    peer: udp.Address | None  # None for a listener, which answers to wherever the newest packet came from.


class LinkShell:
    def __init__(
        self,
        offer: Offer,
        route: UdpPath | None,
        stream: asyncio.Transport,
        on_frames: Callable[[list[bytes]], None],
        on_error: Callable[[FrameError], None],
        allowance: Callable[[], Allowance | None],
    ) -> None:
        """Without a route, the stream carries everything. `allowance` is the peer's, while it is paced."""
        self._allowance = allowance
        self._port = route.port if route and offer.link_id not in route.port.links else None
        self._peer = route.peer if route else None
        self._id, self._is_dialer = offer.link_id, self._peer is not None
        self.link = Link(offer, time.monotonic(), is_dialer=self._is_dialer, has_socket=bool(self._port))
        self._stream, self._on_frames, self._on_error = stream, on_frames, on_error
        self._stream_is_full = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        stream.set_write_buffer_limits(_STREAM_ROOM_BYTES)
        if self._port:
            self._port.links[self._id] = self
        self._set_timer()

    def send(self, frames: list[bytes], priority: Priority) -> None:
        for frame in frames:
            self.link.send(frame, priority)
        self._flush()

    def set_stream_full(self, is_full: bool) -> None:
        self._stream_is_full = is_full
        if not is_full:
            asyncio.get_running_loop().call_soon(self._flush)  # The stream is in the middle of a write.

    def on_records(self, records: list[bytes]) -> None:
        """Raises FrameError."""
        for record in records:
            max_chunks = _MAX_PACED_CHUNKS if self._allowance() else math.inf
            self._on_frames(self.link.on_record(record, time.monotonic(), max_chunks))
        self._flush()

    def on_packets(self, packets: list[bytes], sender: udp.Address) -> None:
        """One packet can complete a block whose parity is slow to decode, so a paced peer's go singly."""
        if (allowance := self._allowance()) is None:
            self._take(packets, sender, math.inf)
            return self._flush()
        if allowance.wait_s:
            return None
        until_s = time.monotonic() + BURST_S
        for packet in packets:
            with allowance.charging():
                self._take([packet], sender, _MAX_PACED_CHUNKS)
            if allowance.wait_s or self._is_closed or time.monotonic() > until_s:
                break
        with allowance.charging():
            return self._flush()

    def _take(self, packets: list[bytes], sender: udp.Address, max_chunks: float) -> None:
        heard = self.link.packets_heard
        try:
            frames = self.link.on_packets(packets, time.monotonic(), max_chunks)
        except FrameError as error:
            return self._on_error(error)
        if self.link.packets_heard > heard and not self._is_dialer:
            self._peer = sender
        self._on_frames(frames)

    def send_the_rest(self) -> None:
        self._write(self.link.last_records(time.monotonic()))

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()
        if self._port:
            del self._port.links[self._id]
            if self._is_dialer:
                self._port.socket.close()
            self._port = None

    def _flush(self) -> None:
        while not self._is_closed and not self._stream.is_closing():
            output = self.link.poll(time.monotonic(), 0 if self._stream_is_full else _STREAM_ROOM_BYTES)
            if self._port and self._peer:
                for burst in output.bursts:
                    self._port.socket.send(burst, self._peer)
            if not output.records:
                return self._set_timer()
            self._write(output.records)

    def _write(self, records: list[bytes]) -> None:
        self._stream.write(b"".join(part for record in records for part in (header(record), record)))

    def _set_timer(self) -> None:
        """A timer that is too early is left to run: that costs less than moving it for every packet."""
        if (wake_s := self.link.wake_s) < self._timer_s - _TIMER_GRAIN_S:
            if self._timer:
                self._timer.cancel()
            wait_s = max(wake_s - time.monotonic(), _TIMER_GRAIN_S)
            self._timer, self._timer_s = asyncio.get_running_loop().call_later(wait_s, self._wake), wake_s

    def _wake(self) -> None:
        self._timer, self._timer_s = None, math.inf
        if self._port:
            self._port.socket.read()  # If we have been paused, the acks that seem overdue are waiting there.
        self._flush()
