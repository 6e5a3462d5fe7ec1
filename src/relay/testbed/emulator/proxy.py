"""The emulator's HTTP CONNECT proxy: a port for each node, and tunnels only to the cluster's own nodes.

Connecting costs a round trip, as a TCP handshake would, and hangs for as long as either way is cut.
The answer names a UDP port, by which datagrams go the same way for as long as the tunnel lasts.
"""

import asyncio
import socket
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from relay.system.processes import LOOPBACK
from relay.testbed.emulator.datagrams import DatagramRelay
from relay.testbed.emulator.network import Network
from relay.testbed.emulator.pipe import Pipe, Socket
from relay.transport import tcp, udp

MAX_REQUEST_BYTES = 4096
# Left to itself the kernel would take megabytes on our behalf, and hide a full line from its sender.
RECEIVE_BUFFER_BYTES = 256 << 10


@dataclass(eq=False, slots=True)
class Tunnel:
    names: tuple[str, str]
    transports: tuple[asyncio.Transport, asyncio.Transport]
    datagrams: DatagramRelay | None
    pipes: list[Pipe] = field(default_factory=list)


class Dialler(asyncio.Protocol):
    """A connection from a node, until its tunnel is open. Hanging up cancels the attempt."""

    _transport: asyncio.Transport

    def __init__(self, proxy: "Proxy", name: str) -> None:
        self._proxy = proxy
        self._name = name
        self._request = b""
        self._opening: asyncio.Task[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._request += data
        if self._opening is not None or len(self._request) > MAX_REQUEST_BYTES:
            self._transport.abort()
        elif self._request.endswith(b"\r\n\r\n"):
            address = self._request.removeprefix(b"CONNECT ").partition(b" ")[0].decode("latin-1")
            self._opening = asyncio.create_task(self._proxy.open(self._name, address, self._transport))

    def connection_lost(self, exc: Exception | None) -> None:
        if self._opening is not None:
            self._opening.cancel()


class Proxy:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._names = {host.address: host.name for host in network.hosts.values() if host.address}
        self._tunnels: set[Tunnel] = set()
        self._servers: list[asyncio.Server] = []
        self._healed = asyncio.Event()

    async def listen(self) -> None:
        loop = asyncio.get_running_loop()
        for host in self._network.hosts.values():
            if host.proxy_port is not None:
                caller = partial(Dialler, self, host.name)
                self._servers.append(await loop.create_server(caller, LOOPBACK, host.proxy_port))

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for name in self._network.hosts:
            self.reset(name)

    def heal(self, *names: str) -> None:
        self._network.heal(*names)
        self._healed.set()
        self._healed.clear()
        for tunnel in self._tunnels:
            for pipe in tunnel.pipes:
                pipe.retransmit()

    def reset(self, name: str) -> None:
        for tunnel in self._tunnels:
            if name in tunnel.names:
                for transport in tunnel.transports:
                    transport.abort()

    async def open(self, source: str, address: str, near: asyncio.Transport) -> None:
        target = self._names.get(address)
        if target is None:
            _refuse(near, b"403 Forbidden")
            return
        await self._cross(source, target)
        await self._cross(target, source)
        try:
            _, far = await asyncio.get_running_loop().create_connection(Dialled, *tcp.split_address(address))
        except OSError:
            _refuse(near, b"502 Bad Gateway")
            return
        datagrams = DatagramRelay(self._network, source, target, address) if udp.IS_AVAILABLE else None
        offer = b"%s: %d\r\n" % (tcp.DATAGRAM_PORT_HEADER, datagrams.socket.port) if datagrams else b""
        near.write(b"HTTP/1.1 200 OK\r\n" + offer + b"\r\n")
        self._join(Tunnel((source, target), (near, far.transport), datagrams))

    async def _cross(self, source: str, target: str) -> None:
        """One packet of a handshake."""
        while self._network.is_cut(source, target):
            await self._healed.wait()
        now_s = asyncio.get_running_loop().time()
        await asyncio.sleep(self._network.line(source, target).book(0, now_s) - now_s)

    def _join(self, tunnel: Tunnel) -> None:
        for near, far in ((0, 1), (1, 0)):
            path = tunnel.names[near], tunnel.names[far]
            is_cut = partial(self._network.is_cut, *path)
            line = self._network.line(*path)
            tunnel.pipes.append(Pipe(tunnel.transports[near], tunnel.transports[far], line, is_cut))
        for near, far in ((0, 1), (1, 0)):
            transport = tunnel.transports[near]
            sock = transport.get_extra_info("socket")
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            transport.set_protocol(Socket(tunnel.pipes[near], tunnel.pipes[far], partial(self._lost, tunnel)))
            transport.resume_reading()
        self._tunnels.add(tunnel)

    def _lost(self, tunnel: Tunnel) -> None:
        if all(transport.is_closing() for transport in tunnel.transports):
            self._tunnels.discard(tunnel)
            if tunnel.datagrams:
                tunnel.datagrams.socket.close()


class Dialled(asyncio.Protocol):
    """A connection to a node. It is not read until its tunnel is open, so nothing is missed."""

    transport: asyncio.Transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.pause_reading()


def _refuse(transport: asyncio.Transport, status: bytes) -> None:
    transport.write(b"HTTP/1.1 " + status + b"\r\nContent-Length: 0\r\n\r\n")
    transport.close()
