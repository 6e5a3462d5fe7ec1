"""Accepts TLS connections, and bounds how many any one caller holds. Every TLS port has one.

A caller is a *stranger* until it has shown a certificate. Strangers share a fixed part of the process's
descriptors, and the holder of a certificate has a number of its own. Past a bound the oldest connection
goes, not the newest, so that whoever fills the places cannot keep them. `strangers` bounds their time.
"""

import asyncio
import math
import resource
import socket
import ssl
from collections.abc import Callable, Container
from contextlib import suppress
from typing import NamedTuple

from relay.transport.strangers import HandshakeQueue, Stranger
from relay.transport.tcp import allow_many_connections, ask_for_bbr
from relay.transport.tls import holder_of

HANDSHAKE_S = 5.0
STRANGER_S = 12.0  # Where no certificate is needed, a connection without one lasts this long.
STRANGERS_SHARE = 0.2  # Of the descriptors.


class Policy(NamedTuple):
    """For the strangers at a port."""

    max_strangers: int
    time_share: float  # Of the event loop's.
    handshake_s: float = HANDSHAKE_S
    accepts_a_pass: int = 1
    late_s: float = math.inf  # A caller that has waited this long for a turn goes behind those that have not.
    is_public: bool = False  # A caller needs no certificate, and after its handshake the protocol bounds it.


WORKERS_PORT = Policy(max_strangers=256, time_share=0.2)
# Every node calls it after a power cut, and some wait only two seconds. The kernel's queue knows no lateness.
AGENTS_PORT = Policy(max_strangers=256, time_share=0.4, accepts_a_pass=4, late_s=0.5)
# A handshake's time includes its waits for turns, so it must cover a full queue with a large RSA key.
API_PORT = Policy(max_strangers=2048, time_share=0.5, handshake_s=60.0, accepts_a_pass=32, is_public=True)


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
        self._policy, self._turns = policy, HandshakeQueue(policy.time_share, policy.late_s)
        self._listener, self._context, self._make_protocol = listener, context, make_protocol
        self._per_holder, self._shut_out = per_holder, shut_out
        self._strangers: dict[str, list[asyncio.Task[None]]] = {}  # By host, oldest first.
        self._held: dict[str, list[asyncio.Transport]] = {}  # By name, likewise.
        self._loop = asyncio.get_running_loop()
        listener.setblocking(False)
        ask_for_bbr(listener)  # Every connection that it accepts has the same.
        self._loop.add_reader(listener, self._accept)

    def close(self) -> None:
        """Those who have shown a certificate keep their connections."""
        self._loop.remove_reader(self._listener)
        self._listener.close()
        for tasks in self._strangers.values():
            for task in tasks:
                task.cancel()

    def _accept(self) -> None:
        with suppress(OSError):
            for _ in range(self._policy.accepts_a_pass):
                sock, (host, *_) = self._listener.accept()
                self._take(sock, host)

    def _take(self, sock: socket.socket, host: str) -> None:
        if sum(map(len, self._strangers.values())) >= self._max_strangers:
            max(self._strangers.values(), key=len).pop(0).cancel()
        task = self._loop.create_task(self._admit(sock, host))
        self._strangers.setdefault(host, []).append(task)
        task.add_done_callback(lambda _: self._forget(host, task))

    def _forget(self, host: str, task: asyncio.Task[None]) -> None:
        self._strangers[host] = [each for each in self._strangers.get(host, ()) if each is not task]
        if not self._strangers[host]:
            del self._strangers[host]

    async def _admit(self, sock: socket.socket, host: str) -> None:
        with suppress(OSError):
            stranger = Stranger(host, self._turns)
            transport = await stranger.shake_hands(sock, self._context, self._policy.handshake_s)
            certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            if certificate and (name := holder_of(certificate).name) in self._shut_out():
                return transport.abort()
            if certificate:
                self._hold(name, transport)
            is_known = bool(certificate) or self._policy.is_public
            stranger.serve(transport, self._make_protocol(), is_known=is_known)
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
