"""Accepts TLS connections, and bounds how many any one caller holds. Every port between machines has one.

A caller is a *stranger* until it has shown a certificate. Strangers share a fixed part of the process's
descriptors, and the holder of a certificate has a number of its own. Past a bound the oldest connection
goes, not the newest, so that whoever fills the places cannot keep them.
"""

import asyncio
import resource
import socket
import ssl
from collections.abc import Callable, Container
from contextlib import suppress

from relay.transport.tcp import allow_many_connections, ask_for_bbr
from relay.transport.tls import holder_of

HANDSHAKE_S, SHUTDOWN_S = 5.0, 2.0
STRANGER_S = 12.0  # Where no certificate is needed, a connection without one lasts this long.
MAX_STRANGERS = 256  # Each can make us hold half a megabyte before its handshake ends.
STRANGERS_SHARE = 0.2  # Of the descriptors.


class Door:
    def __init__(
        self,
        listener: socket.socket,
        context: ssl.SSLContext,
        make_protocol: Callable[[], asyncio.Protocol],
        per_holder: int,
        shut_out: Callable[[], Container[str]] = tuple,
    ) -> None:
        allow_many_connections()
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_strangers = min(MAX_STRANGERS, STRANGERS_SHARE * descriptors)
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
            sock, (host, *_) = self._listener.accept()
            if sum(map(len, self._strangers.values())) >= self._max_strangers:
                max(self._strangers.values(), key=len).pop(0).cancel()
            task = self._loop.create_task(self._admit(sock))
            self._strangers.setdefault(host, []).append(task)
            task.add_done_callback(lambda _: self._forget(host, task))

    def _forget(self, host: str, task: asyncio.Task[None]) -> None:
        self._strangers[host] = [each for each in self._strangers.get(host, ()) if each is not task]
        if not self._strangers[host]:
            del self._strangers[host]

    async def _admit(self, sock: socket.socket) -> None:
        with suppress(OSError):
            transport, _ = await self._loop.connect_accepted_socket(
                self._make_protocol,
                sock,
                ssl=self._context,
                ssl_handshake_timeout=HANDSHAKE_S,
                ssl_shutdown_timeout=SHUTDOWN_S,
            )
            if transport.is_closing():
                return
            if certificate := transport.get_extra_info("ssl_object").getpeercert(binary_form=True):
                return self._hold(holder_of(certificate).name, transport)
            try:
                await asyncio.sleep(STRANGER_S)
            finally:
                transport.abort()

    def _hold(self, name: str, transport: asyncio.Transport) -> None:
        held = self._held[name] = [each for each in self._held.get(name, ()) if not each.is_closing()]
        held.append(transport)
        while len(held) > (0 if name in self._shut_out() else self._per_holder):
            held.pop(0).abort()
