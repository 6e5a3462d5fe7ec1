"""Addresses, and plain TCP connections to them: direct, or through an HTTP CONNECT proxy."""

import asyncio
import ipaddress
import re
import resource
import socket
from contextlib import suppress
from typing import Any, NamedTuple

MAX_PROXY_REPLY_BYTES = 4096
MAX_OPEN_FILES = 65536
MAX_PORT = 65535
CONNECT_AGAIN_S, MAX_CONNECT_TRIES = 0.25, 16
KEEPALIVE_IDLE_S, UNANSWERED_S = 2, 5
# What the kernel may hold unsent. The rest waits with us, where it can be counted.
MAX_UNSENT_BYTES = 128 << 10
# Linux's number for it. A Python that was built with old headers, as conda's is, lacks the name.
TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
# A proxy that will pass datagrams to the same peer says where, as the link emulator does.
DATAGRAM_PORT_HEADER = b"Relay-Datagram-Port"


class Dialed(NamedTuple):
    socket: socket.socket  # Non-blocking.
    datagram_port: int | None  # At the same host.


def split_address(address: str) -> tuple[str, int]:
    """The host and port of `host:port` or `[ipv6]:port`. Raises ValueError."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > MAX_PORT:
        raise ValueError(f"{address!r} is not HOST:PORT")
    return host.strip("[]"), int(port)


def listen_on(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server(
        (host, port), family=family, backlog=socket.SOMAXCONN, dualstack_ipv6=host == "::"
    )


def tune(sock: socket.socket) -> None:
    """Settings of this socket alone, so they need no root. A kernel that lacks one goes without."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)  # Ends links to vanished machines.
    ask_for_bbr(sock)
    with suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)


def end_when_unanswered(sock: socket.socket) -> None:
    """Have the kernel probe an idle connection, and end one that has been silent for a few seconds."""
    with suppress(OSError, AttributeError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNANSWERED_S * 1000)


def allow_many_connections() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = MAX_OPEN_FILES if hard == resource.RLIM_INFINITY else min(hard, MAX_OPEN_FILES)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, wanted), hard))


def ask_for_bbr(sock: socket.socket) -> None:
    """Use BBR. CUBIC takes every loss for congestion: at 0.1% loss a ring keeps a seventh of its speed."""
    with suppress(OSError, AttributeError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_own(host: str) -> bool:
    """Whether it is one of this machine's names or addresses, which are all that can be bound."""
    for family in (socket.AF_INET, socket.AF_INET6):
        with suppress(OSError, ValueError), socket.socket(family) as sock:
            sock.bind((host, 0))
            return bool(host)
    return False


async def connect(address: str, proxy: str | None) -> Dialed:
    """To a peer that waits for us to speak first. Raises OSError."""
    sock = await _connect_directly(proxy or address)
    try:
        return Dialed(sock, split_address(address)[1] if proxy is None else await _open_tunnel(sock, address))
    except BaseException:
        sock.close()
        raise


async def _connect_directly(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    failure = OSError(f"{address} has no address")
    for family, _, _, _, target in await loop.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM):
        try:
            return await _connect_insistently(family, target)
        except OSError as error:
            failure = error
    raise failure


async def _connect_insistently(family: int, target: tuple[Any, ...]) -> socket.socket:
    """Race several tries, since the kernel waits a second or more to resend a lost SYN."""
    tries: list[asyncio.Task[socket.socket]] = []
    winner = None
    try:
        while winner is None:
            if len(tries) < MAX_CONNECT_TRIES:
                tries.append(asyncio.create_task(_connect_once(family, target)))
            done, _ = await asyncio.wait(tries, timeout=CONNECT_AGAIN_S, return_when=asyncio.FIRST_COMPLETED)
            winner = next(iter(done), None)
        return winner.result()
    finally:
        for loser in tries:
            if loser is not winner and not loser.cancel() and not loser.exception():
                loser.result().close()


async def _connect_once(family: int, target: tuple[Any, ...]) -> socket.socket:
    sock = socket.socket(family)
    sock.setblocking(False)
    try:
        await asyncio.get_running_loop().sock_connect(sock, target)
    except BaseException:
        sock.close()
        raise
    return sock


async def _open_tunnel(sock: socket.socket, address: str) -> int | None:
    """Returns the proxy's port for datagrams, if it has one."""
    loop = asyncio.get_running_loop()
    await loop.sock_sendall(sock, f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n\r\n".encode())
    reply = b""
    while not reply.endswith(b"\r\n\r\n"):
        data = await loop.sock_recv(sock, MAX_PROXY_REPLY_BYTES)
        reply += data
        if not data or len(reply) > MAX_PROXY_REPLY_BYTES:
            raise ConnectionError(f"the proxy gave no proper answer for {address}")
    if reply.split()[1:2] != [b"200"]:
        raise ConnectionRefusedError(f"the proxy could not reach {address}")
    found = re.search(DATAGRAM_PORT_HEADER + rb": (\d{1,5})\r", reply)
    return int(found[1]) if found and int(found[1]) <= MAX_PORT else None
