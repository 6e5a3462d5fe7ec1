"""HTTP connections towards etcd, which outlive a slow answer.

A TLS handshake costs a server as much as several calls. If each late answer cost one, a server that had once
fallen behind would never catch up. So a call that its caller gives up runs on, and leaves its connection for
the next. Only the kernel ends one early, when the other machine acknowledges nothing.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

import aiohttp

UNREACHABLE_S = 2.0  # For a machine to acknowledge what it was sent.
CALL_TIMEOUT_S = 3.0
ABANDON_S = 10.0  # For a call that nobody waits for.
# Less than a control server keeps one. Those of one slow spell then serve in the next.
IDLE_CONNECTION_S = 60.0

assert UNREACHABLE_S < CALL_TIMEOUT_S < ABANDON_S

Answer = TypeVar("Answer")


class LateError(TimeoutError):
    """The server has not answered in time, though nothing shows that it cannot be reached."""


def open_session(context: ssl.SSLContext, proxy: str | None = None) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=context, limit=0, keepalive_timeout=IDLE_CONNECTION_S, socket_factory=_new_socket
        ),
        proxy=proxy and f"http://{proxy}",
        headers={"Grpc-Metadata-hasleader": "true"},  # Without a leader, refuse rather than wait.
        timeout=aiohttp.ClientTimeout(connect=ABANDON_S),
    )


async def post(session: aiohttp.ClientSession, url: str, body: bytes) -> tuple[int, bytes]:
    """The status and the content. Raises aiohttp.ClientError or OSError."""
    if session.closed:
        raise aiohttp.ClientConnectionError("closed")
    async with asyncio.timeout(ABANDON_S), session.post(url, data=body) as response:
        return response.status, await response.read()


def _new_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    sock = socket.socket(*address[:3])
    with suppress(OSError, AttributeError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(UNREACHABLE_S * 1000))
    return sock


class Calls:
    """Those that are under way to one server."""

    def __init__(self, most: int) -> None:
        self._places = asyncio.Semaphore(most)
        self._running: set[asyncio.Task[Any]] = set()

    async def make(self, call: Callable[[], Coroutine[None, None, Answer]]) -> Answer:
        """Raises LateError, or what `call` does. One that has had no place by then is never made."""
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                await self._places.acquire()
                self._running.add(task := asyncio.create_task(call()))
                task.add_done_callback(self._forget)
                await asyncio.wait([task])
        except TimeoutError:
            raise LateError("no answer in time") from None
        return task.result()

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._places.release()
        self._running.discard(task)
        if not task.cancelled():
            task.exception()  # Its caller may have gone.
