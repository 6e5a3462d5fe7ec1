"""Bounds the time that strangers take from the event loop, which also sends the node's heartbeats.

Whatever a stranger sends waits its turn before TLS sees it. A turn is of few bytes, one runs in a pass of the
loop, hosts get equally many, and all of them together get a fixed share of the time.
"""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable
from typing import cast

from relay.transport.allowance import Allowance

SHUTDOWN_S = 2.0
TURN_BYTES = 2 << 10
MAX_HANDSHAKE_BYTES = 12 << 10  # Ours take under 3 KB. OpenSSL would parse a chain of 100 KB in one call.
MAX_REQUESTS_BYTES = 64 << 10  # After a handshake with no certificate.
REQUEST_S_PER_BYTE = 2e-6  # Requests are answered in tasks of their own, which are not timed.

Turn = Callable[[], None]


class HandshakeQueue:
    """Of the strangers at one port."""

    def __init__(self, share: float) -> None:
        self.allowance, self._loop = Allowance(share), asyncio.get_running_loop()
        self._waiting: dict[str, deque[Turn]] = {}  # By host, the next first.
        self._is_scheduled = False

    def ask(self, host: str, turn: Turn) -> None:
        if turn not in (turns := self._waiting.setdefault(host, deque())):
            turns.append(turn)
        self._schedule()

    def cancel(self, host: str, turn: Turn) -> None:
        if turn in (turns := self._waiting.get(host, deque())):
            turns.remove(turn)
            if not turns:
                del self._waiting[host]

    def _schedule(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_later(self.allowance.wait_s, self._run)

    def _run(self) -> None:
        try:
            if (host := next(iter(self._waiting), None)) is not None:
                turn = (turns := self._waiting.pop(host)).popleft()
                if turns:
                    self._waiting[host] = turns
                with self.allowance.charging():
                    turn()
        finally:
            self._is_scheduled = False
            self._schedule()


class _EarlyData(asyncio.Protocol):
    """Keeps what comes with the end of a handshake."""

    def __init__(self) -> None:
        self.data = b""

    def data_received(self, data: bytes) -> None:
        self.data += data


class Stranger(asyncio.BufferedProtocol):
    """Stands between a connection's socket and its TLS, until the caller is known."""

    _socket: asyncio.Transport

    def __init__(self, host: str, turns: HandshakeQueue) -> None:
        self._host, self._turns = host, turns
        self._tls: asyncio.BufferedProtocol | None = None
        self._buffer, self._unread = bytearray(TURN_BYTES), b""
        self._bytes_left, self._is_served, self._is_lost = MAX_HANDSHAKE_BYTES, False, False
        self._early = _EarlyData()

    async def shake_hands(
        self, sock: socket.socket, context: ssl.SSLContext, limit_s: float
    ) -> asyncio.Transport:
        """Raises OSError. Before anything else is awaited, call `serve` or abort the transport."""
        loop = asyncio.get_running_loop()
        await loop.connect_accepted_socket(lambda: self, sock)
        if self._socket.is_closing():
            raise ConnectionResetError
        loop.call_soon(self._step_between)  # `start_tls` puts TLS in our place, and reads only after this.
        transport = await loop.start_tls(
            self._socket,
            self._early,
            context,
            server_side=True,
            ssl_handshake_timeout=limit_s,
            ssl_shutdown_timeout=SHUTDOWN_S,
        )
        if transport is None or self._is_lost:
            raise ConnectionResetError
        return transport

    def serve(self, transport: asyncio.Transport, protocol: asyncio.Protocol, *, is_known: bool) -> None:
        """A caller that is not known goes on waiting its turns."""
        self._is_served, self._bytes_left = True, MAX_REQUESTS_BYTES
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        if self._early.data:
            protocol.data_received(self._early.data)
        if is_known and self._tls:
            self._turns.cancel(self._host, self._take_turn)
            self._socket.set_protocol(self._tls)
            self._pass_on()

    def _step_between(self) -> None:
        if not self._socket.is_closing():
            self._tls = cast(asyncio.BufferedProtocol, self._socket.get_protocol())
            self._socket.set_protocol(self)
            if self._unread:
                self._turns.ask(self._host, self._take_turn)

    def _take_turn(self) -> None:
        if self._is_served:
            self._turns.allowance.charge(REQUEST_S_PER_BYTE * len(self._unread))
        self._pass_on()

    def _pass_on(self) -> None:
        assert self._tls
        data, self._unread = self._unread, b""
        if not self._socket.is_closing():
            self._socket.resume_reading()
            if data:
                memoryview(self._tls.get_buffer(len(data)))[: len(data)] = data
                self._tls.buffer_updated(len(data))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> bytearray:
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._unread += self._buffer[:nbytes]
        self._bytes_left -= nbytes
        if self._bytes_left < 0:
            return self._socket.abort()
        self._socket.pause_reading()
        if self._tls:
            self._turns.ask(self._host, self._take_turn)

    def pause_writing(self) -> None:
        if self._tls:
            self._tls.pause_writing()

    def resume_writing(self) -> None:
        if self._tls:
            self._tls.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_lost = True
        self._turns.cancel(self._host, self._take_turn)
        if self._tls:
            self._tls.connection_lost(exc)
