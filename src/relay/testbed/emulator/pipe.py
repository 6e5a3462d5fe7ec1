"""One direction of one emulated connection, and the socket at each end of it.

Bytes leave a pipe in the order they came, and never before their time. A cut holds them, the close
included, as TCP would while it retransmits. A pipe that is full stops reading, so its sender feels it.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from relay.testbed.emulator.network import MAX_CHUNK_BYTES, Line

# How far ahead one connection may book its line. Short, so that a bulk sender makes a heartbeat on
# another connection wait about as long as a router's queue would; long enough to keep the line busy.
MAX_BOOKED_S = 0.010

_READ_BUFFER = memoryview(bytearray(MAX_CHUNK_BYTES))  # Shared: each read is copied out at once.


class Segment(NamedTuple):
    arrival_s: float
    data: bytes  # Empty for the close.


class Pipe:
    def __init__(
        self, source: asyncio.Transport, target: asyncio.Transport, line: Line, is_cut: Callable[[], bool]
    ) -> None:
        self.chunk_bytes = line.chunk_bytes
        self._window_bytes = line.window_bytes
        self._source = source
        self._target = target
        self._line = line
        self._is_cut = is_cut
        self._loop = asyncio.get_running_loop()
        self._chunks: deque[Segment] = deque()
        self._flight_bytes = 0
        self._delivery: asyncio.TimerHandle | None = None
        self._line_wait: asyncio.TimerHandle | None = None
        self._held_by_cut = False
        self._target_full = False

    def carry(self, data: bytes) -> None:
        now_s = self._loop.time()
        self._chunks.append(
            Segment(self._line.book(len(data), now_s) + self._line.resending_s(len(data)), data)
        )
        self._flight_bytes += len(data)
        if self._line.free_s > now_s + MAX_BOOKED_S and self._line_wait is None:
            self._line_wait = self._loop.call_at(self._line.free_s - MAX_BOOKED_S / 2, self._line_cleared)
        self._advance()

    def set_target_full(self, full: bool) -> None:
        self._target_full = full
        if not full:
            self._loop.call_soon(self._advance)  # The transport is in the middle of a write of its own.

    def retransmit(self) -> None:
        """If a cut has ended, what it held makes the whole trip again."""
        if self._held_by_cut and not self._is_cut():
            self._held_by_cut = False
            now_s = self._loop.time()
            self._chunks = deque(Segment(self._line.book(len(data), now_s), data) for _, data in self._chunks)
            self._advance()

    def _advance(self) -> None:
        if self._delivery is None:
            self._deliver()
        if self._flight_bytes >= self._window_bytes or self._line_wait is not None:
            self._source.pause_reading()
        else:
            self._source.resume_reading()

    def _deliver(self) -> None:
        now_s = self._loop.time()
        while self._chunks and not self._target_full:
            # Only the first chunk is looked at, so one with little jitter waits for one with much.
            arrival_s, data = self._chunks[0]
            if arrival_s > now_s:
                self._delivery = self._loop.call_at(arrival_s, self._arrived)
                return
            if self._is_cut():
                self._held_by_cut = True
                return
            self._chunks.popleft()
            self._flight_bytes -= len(data)
            if not data:
                self._target.close()
            elif not self._target.is_closing():
                self._target.write(data)

    def _arrived(self) -> None:
        self._delivery = None
        self._advance()

    def _line_cleared(self) -> None:
        self._line_wait = None
        self._advance()


class Socket(asyncio.BufferedProtocol):
    """A node's socket: what it writes goes into `outward`, and `inward` writes to it."""

    def __init__(self, outward: Pipe, inward: Pipe, on_lost: Callable[[], None]) -> None:
        self._outward = outward
        self._inward = inward
        self._on_lost = on_lost

    def get_buffer(self, sizehint: int) -> memoryview:
        return _READ_BUFFER[: self._outward.chunk_bytes]

    def buffer_updated(self, nbytes: int) -> None:
        self._outward.carry(bytes(_READ_BUFFER[:nbytes]))

    def pause_writing(self) -> None:
        self._inward.set_target_full(True)

    def resume_writing(self) -> None:
        self._inward.set_target_full(False)

    def connection_lost(self, exc: Exception | None) -> None:
        self._inward.set_target_full(False)
        self._outward.carry(b"")
        self._on_lost()
