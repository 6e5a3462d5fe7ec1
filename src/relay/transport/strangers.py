"""Bounds the time that strangers take from the event loop, which also sends the node's heartbeats.

Whatever a stranger sends waits its turn before TLS sees it. A turn is of few bytes, at most two run in a pass
of the loop, hosts get equally many, and all of them together get a fixed share of the time.

When more call than can be served, no turn should go to a caller that will have left before its handshake
ends: it would only call again. So a handshake that has begun goes first, each host's newest caller is its
next, and a host whose newest has waited long gives way to those with newer.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import cast

from relay.transport.allowance import Allowance

SHUTDOWN_S = 2.0
TURN_BYTES = 2 << 10
MAX_HANDSHAKE_BYTES = 12 << 10  # Ours take under 3 KB. OpenSSL would parse a chain of 100 KB in one call.
MAX_REQUESTS_BYTES = 64 << 10  # After a handshake with no certificate.
REQUEST_S_PER_BYTE = 2e-6  # Requests are answered in tasks of their own, which are not timed.
# Beginning a handshake earns these: one for the hello, one for its end, and one in case either is split.
EARNED_TURNS = 3

Turn = Callable[[], None]


class HandshakeQueue:
    """Of the strangers at one port."""

    def __init__(self, share: float, fresh_s: float) -> None:
        self.allowance, self._fresh_s, self._loop = Allowance(share), fresh_s, asyncio.get_running_loop()
        self._waiting: dict[
            str, dict[Turn, float]
        ] = {}  # By host, the next first, with when each was asked for.
        self._earned: dict[Turn, None] = {}
        self._is_scheduled = False

    def ask(self, host: str, turn: Turn) -> None:
        if turn not in self._earned:
            self._waiting.setdefault(host, {}).setdefault(turn, self._loop.time())
        self._schedule()

    def ask_for_earned(self, turn: Turn) -> None:
        self._earned[turn] = None
        self._schedule()

    def cancel(self, host: str, turn: Turn) -> None:
        self._earned.pop(turn, None)
        if turn in (turns := self._waiting.get(host, {})):
            del turns[turn]
            if not turns:
                del self._waiting[host]

    def _schedule(self) -> None:
        if (self._waiting or self._earned) and not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_later(self.allowance.wait_s, self._run)

    def _run(self) -> None:
        try:
            with self.allowance.charging():
                if self._earned:
                    self._pop_earned()()
                if self._waiting and not self._earned:
                    self._pop_waiting()()
        finally:
            self._is_scheduled = False
            self._schedule()

    def _pop_earned(self) -> Turn:
        turn = next(iter(self._earned))
        del self._earned[turn]
        return turn

    def _pop_waiting(self) -> Turn:
        host = self._next_host()
        turns = self._waiting.pop(host)
        newest, _ = turns.popitem()
        if turns:
            self._waiting[host] = turns
        return newest

    def _next_host(self) -> str:
        """Not simply the one that called last: a single address could always be that."""
        fresh_from_s = self._loop.time() - self._fresh_s
        for host in self._waiting:
            if self._last_asked_s(host) >= fresh_from_s:
                return host
        return max(self._waiting, key=self._last_asked_s)

    def _last_asked_s(self, host: str) -> float:
        return next(reversed(self._waiting[host].values()))


class _EarlyData(asyncio.Protocol):
    """Keeps what comes with the end of a handshake."""

    def __init__(self) -> None:
        self.data = b""

    def data_received(self, data: bytes) -> None:
        self.data += data


class Stranger(asyncio.BufferedProtocol):
    """Stands between a connection's socket and its TLS, until the caller is known."""

    _socket: asyncio.Transport

    def __init__(self, host: str, hello: bytes, turns: HandshakeQueue) -> None:
        self._host, self._turns = host, turns
        self._tls: asyncio.BufferedProtocol | None = None
        self._buffer, self._unread = bytearray(TURN_BYTES), hello
        self._bytes_left, self._is_served, self._is_lost = MAX_HANDSHAKE_BYTES - len(hello), False, False
        self._early, self._turns_taken = _EarlyData(), 0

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
            self._ask_for_turn()

    def _ask_for_turn(self) -> None:
        if self._turns_taken < EARNED_TURNS:
            self._turns.ask_for_earned(self._take_turn)
        else:
            self._turns.ask(self._host, self._take_turn)

    def _take_turn(self) -> None:
        self._turns_taken += 1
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
            self._ask_for_turn()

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
