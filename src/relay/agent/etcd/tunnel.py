"""Carries etcd's peer traffic between gateways inside Relay's own TLS, so no part of etcd faces the network.

etcd listens on loopback alone. It knows its peers by addresses in IPv6's discard prefix, which lead nowhere,
and is told to dial through our proxy. That finds the true address in the roster, and the agent there lets in
only another gateway. etcd's own TLS runs inside, and keeps out this machine's other users.

etcd opens a connection for each renewal that a follower passes to the leader. So that those cost no handshake
of ours, a *carrier* between two agents takes one of etcd's connections after another.
"""

import asyncio
import hashlib
import socket
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from ipaddress import IPv6Network

from relay.agent.roster.gossip import Gossiper
from relay.system.processes import LOOPBACK
from relay.transport import tcp
from relay.transport.accepting import Acceptor
from relay.transport.door import HANDSHAKE_S, Door
from relay.transport.tls import Credentials, holder_of

NOWHERE = IPv6Network("100::/64")
CONNECTIONS_PER_GATEWAY = 64
CHUNK_BYTES = 2**16
# etcd dials a member that is not running some 50 times a second, and each would cost both agents a handshake.
REDIAL_S = 0.5
KEPT_S = 15.0  # From when a carrier opened, it may be given another connection. Its far end waits twice that.
MAX_IDLE_CARRIERS = 8  # To one gateway.
PARTING_S = 5.0  # For the far end to agree that a connection is over.
_LENGTH_BYTES = 4  # Before each chunk. A length of zero ends the connection, in that direction.

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class _Carriers:
    """Those to one gateway that are idle."""

    def __init__(self) -> None:
        self._idle: dict[Stream, tuple[float, asyncio.TimerHandle]] = {}

    def take(self) -> tuple[Stream, float] | None:
        """With when it opened."""
        while self._idle:
            (reader, writer), (opened_s, timer) = self._idle.popitem()
            timer.cancel()
            if not (reader.at_eof() or writer.is_closing()):
                return (reader, writer), opened_s
            writer.close()
        return None

    def keep(self, far: Stream, opened_s: float) -> None:
        left_s = opened_s + KEPT_S - time.monotonic()
        if left_s <= 0 or len(self._idle) == MAX_IDLE_CARRIERS:
            return far[1].close()
        self._idle[far] = opened_s, asyncio.get_running_loop().call_later(left_s, self._drop, far)

    def _drop(self, far: Stream) -> None:
        del self._idle[far]
        far[1].close()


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
    dialler, tasks = _Dialler(credentials, gossiper), set[asyncio.Task[None]]()

    def start(carrying: Coroutine[None, None, None]) -> None:
        """Once its connection is lost, nothing else holds a task, and it could be collected unfinished."""
        tasks.add(task := asyncio.create_task(carrying))
        task.add_done_callback(tasks.discard)

    _, port = tcp.split_address(gossiper.roster.gateways[gossiper.name].peer_url)
    inward = partial(_serve_carrier, gossiper, etcd_port)
    door = Door(
        tcp.listen_on(bind, port),
        credentials.server_context(),
        lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(), lambda *far: start(inward(far))),
        CONNECTIONS_PER_GATEWAY,
        lambda: gossiper.roster.removed,
    )
    with (
        closing(door),
        closing(Acceptor(tcp.listen_on(LOOPBACK, proxy_port), lambda sock, _: start(dialler.carry(sock)))),
    ):
        yield


class _Dialler:
    def __init__(self, credentials: Credentials, gossiper: Gossiper) -> None:
        self._context, self._gossiper = credentials.client_context(), gossiper
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._carriers = defaultdict[str, _Carriers](_Carriers)  # By address.
        # When each peer's agent last let us in, and its etcd said nothing.
        self._unanswered_s: dict[str, float] = {}

    async def carry(self, sock: socket.socket) -> None:
        """A connection that our etcd has made to its proxy."""
        reader, writer = await asyncio.open_connection(sock=sock)
        with closing(writer), suppress(OSError, EOFError, LookupError, asyncio.LimitOverrunError):
            async with asyncio.timeout(HANDSHAKE_S):
                target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode("latin-1")
                if time.monotonic() < self._unanswered_s.get(target, -REDIAL_S) + REDIAL_S:
                    return
                gateways = self._gossiper.roster.current_gateways.values()
                urls = {inner_url(each.peer_url): each.peer_url for each in gateways}
                address = urls[f"https://{target}"].removeprefix("https://")
                far, opened_s = self._carriers[address].take() or await self._open(address, reader)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            if not await _splice((reader, writer), far):
                self._unanswered_s[target] = time.monotonic()
            if not far[1].is_closing():
                self._carriers[address].keep(far, opened_s)

    async def _open(self, address: str, etcd: asyncio.StreamReader) -> tuple[Stream, float]:
        sock = (await tcp.connect(address, None)).socket
        if etcd.at_eof():  # It has stopped waiting, so spare both agents the handshake.
            sock.close()
            raise EOFError
        opened_s = time.monotonic()
        return await asyncio.open_connection(sock=sock, ssl=self._context, server_hostname=""), opened_s


async def _serve_carrier(gossiper: Gossiper, etcd_port: int, far: Stream) -> None:
    reader, writer = far
    with closing(writer), suppress(OSError, EOFError):
        name = holder_of(writer.get_extra_info("ssl_object").getpeercert(binary_form=True)).name
        until_s = asyncio.get_running_loop().time() + 2 * KEPT_S
        while not writer.is_closing() and asyncio.get_running_loop().time() < until_s:
            async with asyncio.timeout_at(until_s):
                hello = await _next_chunk(reader)
            if not hello or name in gossiper.roster.removed:
                return
            near = await asyncio.open_connection(LOOPBACK, etcd_port)
            near[1].write(hello)
            await _splice(near, far)


async def _next_chunk(far: asyncio.StreamReader) -> bytes:
    """Raises OSError or EOFError."""
    if (length := int.from_bytes(await far.readexactly(_LENGTH_BYTES))) > CHUNK_BYTES:
        raise ConnectionError("a chunk is too long")
    return await far.readexactly(length)


async def _splice(near: Stream, far: Stream) -> bool:
    """Returns whether the far end sent anything. `far` stays open only if it can take another connection."""
    has_answered = is_clean = False

    async def send() -> None:
        with suppress(OSError):
            while (chunk := await near[0].read(CHUNK_BYTES)) and not far[1].is_closing():
                far[1].write(len(chunk).to_bytes(_LENGTH_BYTES) + chunk)
                await far[1].drain()
        if not far[1].is_closing():
            far[1].write(bytes(_LENGTH_BYTES))
        parting.reschedule(asyncio.get_running_loop().time() + PARTING_S)

    async def receive() -> None:
        nonlocal has_answered
        while chunk := await _next_chunk(far[0]):
            has_answered = True
            if not near[1].is_closing():
                near[1].write(chunk)
                with suppress(OSError):
                    await near[1].drain()
        near[1].close()

    try:
        async with asyncio.timeout(None) as parting, asyncio.TaskGroup() as tasks:
            tasks.create_task(send())
            tasks.create_task(receive())
        is_clean = True
    except* (OSError, EOFError):
        pass
    finally:
        near[1].close()
        if not is_clean:
            far[1].transport.abort()
    return has_answered
