"""Accepts TLS connections, and bounds how many any one caller holds. Every TLS port has one.

A caller is a *stranger* until it has shown a certificate, and a removed machine's counts as none. Strangers
share a fixed part of the process's descriptors, and the holder of a certificate has a number of its own. Past
a bound the oldest connection goes, not the newest, so that whoever fills the places cannot keep them.
`strangers` bounds their time. Nothing is kept of a connection that has closed.
"""

import asyncio
import resource
import socket
import ssl
from collections.abc import Callable, Container
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from relay.transport.accepting import Acceptor, Arrival
from relay.transport.strangers import HandshakeQueue, Stranger
from relay.transport.tcp import allow_many_connections, ask_for_bbr
from relay.transport.tls import holder_of

HANDSHAKE_S = 5.0
STRANGER_S = 12.0  # Where no certificate is needed, a connection without one lasts this long.
STRANGERS_SHARE = 0.2  # Of the descriptors.
FRESH_SHARE = 0.25  # Of a port's `late_s`. A caller that has waited less still has time for its handshake.


class Policy(NamedTuple):
    """For the strangers at a port."""

    max_strangers: int
    time_share: float  # Of the event loop's.
    handshake_s: float = HANDSHAKE_S
    late_s: float = (
        HANDSHAKE_S  # A caller whose handshake has not begun this long after its hello is dropped.
    )
    is_public: bool = False  # A caller needs no certificate, and after its handshake the protocol bounds it.


WORKERS_PORT = Policy(max_strangers=256, time_share=0.2)
# Every node calls it after a power cut, and some wait only two seconds.
AGENTS_PORT = Policy(max_strangers=256, time_share=0.4, late_s=2.0)
# A handshake's time includes its waits for turns, so it must cover a full queue with a large RSA key.
API_PORT = Policy(max_strangers=2048, time_share=0.5, handshake_s=60.0, late_s=60.0, is_public=True)


class _Places:
    """Strangers that can be sent away."""

    def __init__(self) -> None:
        self._by_host: dict[str, dict[Arrival | asyncio.Task[None], None]] = {}  # Oldest first.
        self.count = 0

    def add(self, host: str, stranger: Arrival | asyncio.Task[None]) -> None:
        self._by_host.setdefault(host, {})[stranger] = None
        self.count += 1

    def discard(self, host: str, stranger: Arrival | asyncio.Task[None]) -> None:
        if stranger in self._by_host.get(host, ()):
            del self._by_host[host][stranger]
            self.count -= 1
            if not self._by_host[host]:
                del self._by_host[host]

    def drop_one(self) -> None:
        """The oldest of the busiest host."""
        host = max(self._by_host, key=lambda each: len(self._by_host[each]))
        stranger = next(iter(self._by_host[host]))
        self.discard(host, stranger)
        stranger.cancel()


class _Watched(asyncio.Protocol):
    """Passes everything on to a protocol, and tells of the connection's end."""

    def __init__(self, protocol: asyncio.Protocol, on_lost: Callable[[], None]) -> None:
        self._protocol, self._on_lost = protocol, on_lost

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._protocol.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        self._protocol.data_received(data)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_lost()
        self._protocol.connection_lost(exc)


class Door:
    def __init__(
        self,
        listener: socket.socket,
        context: ssl.SSLContext,
        make_protocol: Callable[[], asyncio.Protocol],
        per_holder: int = 0,
        shut_out: Callable[[], Container[str]] = tuple,
        policy: Policy = AGENTS_PORT,
    ) -> None:
        allow_many_connections()
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_strangers = min(policy.max_strangers, STRANGERS_SHARE * descriptors)
        self._policy, self._turns = policy, HandshakeQueue(policy.time_share, FRESH_SHARE * policy.late_s)
        self._context, self._make_protocol = context, make_protocol
        self._per_holder, self._shut_out = per_holder, shut_out
        self._waiting, self._begun = _Places(), _Places()
        self._held: dict[str, list[asyncio.Transport]] = {}  # By name, oldest first.
        ask_for_bbr(listener)  # Every connection that it accepts has the same.
        self._acceptor = Acceptor(listener, self._take)

    def close(self) -> None:
        """Those who have shown a certificate keep their connections."""
        self._acceptor.close()
        for places in self._waiting, self._begun:
            while places.count:
                places.drop_one()

    def _take(self, sock: socket.socket, host: str) -> None:
        if self._waiting.count + self._begun.count >= self._max_strangers:
            # From the larger group, so that a flood of arrivals cannot cut short every handshake.
            max(self._waiting, self._begun, key=lambda places: places.count).drop_one()
        silent_s, late_s = self._policy.handshake_s, self._policy.late_s
        on_leaving = partial(self._waiting.discard, host)
        self._waiting.add(host, Arrival(sock, host, self._turns, silent_s, late_s, self._begin, on_leaving))

    def _begin(self, arrival: Arrival) -> None:
        task = asyncio.create_task(self._admit(arrival))
        self._begun.add(arrival.host, task)
        task.add_done_callback(partial(self._begun.discard, arrival.host))

    async def _admit(self, arrival: Arrival) -> None:
        with suppress(OSError):
            stranger = Stranger(arrival.host, arrival.hello, self._turns)
            transport = await stranger.shake_hands(arrival.socket, self._context, self._policy.handshake_s)
            certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            is_member = bool(certificate) and (name := holder_of(certificate).name) not in self._shut_out()
            if not is_member and self._context.verify_mode == ssl.CERT_REQUIRED:
                return transport.abort()
            protocol = self._make_protocol()
            if is_member:
                self._hold(name, transport)
                protocol = _Watched(protocol, partial(self._release, name, transport))
            is_known = is_member or self._policy.is_public
            stranger.serve(transport, protocol, is_known=is_known)
            if not is_known:
                try:
                    await asyncio.sleep(STRANGER_S)
                finally:
                    transport.abort()

    def _hold(self, name: str, transport: asyncio.Transport) -> None:
        held = self._held[name] = [each for each in self._held.get(name, ()) if not each.is_closing()]
        held.append(transport)
        while len(held) > self._per_holder:
            held.pop(0).abort()

    def _release(self, name: str, transport: asyncio.Transport) -> None:
        self._held[name] = [each for each in self._held.get(name, ()) if each is not transport]
        if not self._held[name]:
            del self._held[name]
