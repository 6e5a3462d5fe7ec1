"""Carries etcd's peer traffic between gateways inside Relay's own TLS, so no part of etcd faces the network.

etcd listens on loopback alone. It knows its peers by addresses in IPv6's discard prefix, which lead nowhere,
and is told to dial through our proxy. That finds the true address in the roster, and the agent there lets in
only another gateway. etcd's own TLS runs inside, and keeps out this machine's other users.
"""

import asyncio
import hashlib
import socket
import ssl
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, closing, suppress
from ipaddress import IPv6Network

from relay.agent.roster.gossip import Gossiper
from relay.system.processes import LOOPBACK
from relay.transport import tcp
from relay.transport.accepting import Acceptor
from relay.transport.door import HANDSHAKE_S, Door
from relay.transport.tls import Credentials

NOWHERE = IPv6Network("100::/64")
CONNECTIONS_PER_GATEWAY = 64
CHUNK_BYTES = 2**16
# etcd dials a member that is not running some 50 times a second, and each would cost both agents a handshake.
REDIAL_S = 0.5

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def inner_host(host: str) -> str:
    return str(NOWHERE[int.from_bytes(hashlib.sha256(host.encode()).digest()[:8])])


def inner_url(peer_url: str) -> str:
    """What etcd calls the member whose agent listens at this URL."""
    host, port = tcp.split_address(peer_url.removeprefix("https://"))
    return f"https://{tcp.join_address(inner_host(host), port)}"


@asynccontextmanager
async def tunnel(
    credentials: Credentials, gossiper: Gossiper, bind: str, etcd_port: int, proxy_port: int
) -> AsyncIterator[None]:
    context = credentials.client_context()
    context.minimum_version = ssl.TLSVersion.TLSv1_3

    tasks: set[asyncio.Task[None]] = set()
    unanswered_s: dict[str, float] = {}  # When each peer's agent last let us in, and its etcd said nothing.

    def start(carrying: Coroutine[None, None, None]) -> None:
        """Once its connection is lost, nothing else holds a task, and it could be collected unfinished."""
        tasks.add(task := asyncio.create_task(carrying))
        task.add_done_callback(tasks.discard)

    async def inward(*near: *Stream) -> None:
        with closing(near[1]), suppress(OSError):
            await _splice(near, await asyncio.open_connection(LOOPBACK, etcd_port))

    async def outward(sock: socket.socket) -> None:
        reader, writer = await asyncio.open_connection(sock=sock)
        with closing(writer), suppress(OSError, EOFError, LookupError, asyncio.LimitOverrunError):
            async with asyncio.timeout(HANDSHAKE_S):
                target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode("latin-1")
                if time.monotonic() < unanswered_s.get(target, -REDIAL_S) + REDIAL_S:
                    return
                urls = {inner_url(g.peer_url): g.peer_url for g in gossiper.roster.current_gateways.values()}
                stream = await tcp.connect(urls[f"https://{target}"].removeprefix("https://"), None)
                if reader.at_eof():  # etcd has stopped waiting, so spare both agents the handshake.
                    return stream.socket.close()
                far = await asyncio.open_connection(sock=stream.socket, ssl=context, server_hostname="")
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            if not await _splice((reader, writer), far):
                unanswered_s[target] = time.monotonic()

    _, port = tcp.split_address(gossiper.roster.gateways[gossiper.name].peer_url)
    door = Door(
        tcp.listen_on(bind, port),
        credentials.server_context(),
        lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(), lambda *near: start(inward(*near))),
        CONNECTIONS_PER_GATEWAY,
        lambda: gossiper.roster.removed,
    )
    with (
        closing(door),
        closing(Acceptor(tcp.listen_on(LOOPBACK, proxy_port), lambda sock, _: start(outward(sock)))),
    ):
        yield


async def _splice(near: Stream, far: Stream) -> bool:
    """Returns whether the far end sent anything."""

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bool:
        has_carried = False
        with closing(writer), suppress(OSError):
            while (chunk := await reader.read(CHUNK_BYTES)) and not writer.is_closing():
                has_carried = True
                writer.write(chunk)
                await writer.drain()
        return has_carried

    _, has_answered = await asyncio.gather(carry(near[0], far[1]), carry(far[0], near[1]))
    return has_answered
