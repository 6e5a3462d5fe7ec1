"""POSTs over TLS, on connections that are kept. One costs a tenth of what it would through httpx.

What must always hold: a connection carries one call at a time, and is used again only after a whole reply.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple, cast

import httptools

from relay.transport.tcp import split_address

# After it opened. A server keeps one for longer, and the next shows a certificate that has been renewed.
KEPT_S = 60.0


class Posted(NamedTuple):
    status: int
    headers: list[tuple[bytes, bytes]]
    content: bytes


class Posts:
    def __init__(self, context: Callable[[], Awaitable[ssl.SSLContext]], headers: Mapping[str, str]) -> None:
        """`context` gives that of each new connection."""
        self._context = context
        self._headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self._idle = defaultdict[str, list[_Connection]](list)

    async def post(self, address: str, path: str, body: bytes, silent_s: float | None = None) -> Posted:
        """It waits until it is cancelled, or no more of the reply has come for so long. Raises OSError."""

        def on_data() -> None:
            if silent_s and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + silent_s)

        head = (
            f"POST /{path} HTTP/1.1\r\nHost: {address}\r\n{self._headers}Content-Length: {len(body)}\r\n\r\n"
        )
        async with asyncio.timeout(silent_s) as timeout:
            connection = self._find_idle(address) or await self._connect(address)
            try:
                reply = await connection.ask(head.encode() + body, on_data)
            except BaseException:
                connection.transport.abort()
                raise
        if connection.is_kept:
            self._idle[address].append(connection)
        return reply

    def close(self) -> None:
        """Its idle connections. Each would also close by itself, in time."""
        while self._idle:
            for connection in self._idle.popitem()[1]:
                connection.transport.abort()

    def _find_idle(self, address: str) -> "_Connection | None":
        idle = self._idle[address] = [each for each in self._idle[address] if each.is_kept]
        return idle.pop() if idle else None

    async def _connect(self, address: str) -> "_Connection":
        try:
            host, port = split_address(address)
        except ValueError as error:
            raise OSError(str(error)) from None
        loop, context = asyncio.get_running_loop(), await self._context()
        return (await loop.create_connection(_Connection, host, port, ssl=context))[1]


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.is_kept = True
        self._reply: asyncio.Future[Posted] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._parser: Any = httptools.HttpResponseParser(cast(Any, self))
        self._expiry = asyncio.get_running_loop().call_later(KEPT_S, self._retire)

    async def ask(self, request: bytes, on_data: Callable[[], None]) -> Posted:
        if not self.is_kept or self.transport.is_closing():
            raise ConnectionError("the connection was closed")
        self._headers, self._parts = list[tuple[bytes, bytes]](), list[bytes]()
        self._reply, self._on_data = asyncio.get_running_loop().create_future(), on_data
        self.transport.write(request)
        return await self._reply

    def _retire(self) -> None:
        self.is_kept = False
        if self._reply is None:
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        if self._reply is None or self._reply.done():  # Nobody waits for this.
            return self._retire()
        self._on_data()
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.transport.abort()

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers.append((name, value))

    def on_body(self, body: bytes) -> None:
        self._parts.append(body)

    def on_message_complete(self) -> None:
        reply, self._reply = self._reply, None
        if reply and not reply.done():
            reply.set_result(Posted(self._parser.get_status_code(), self._headers, b"".join(self._parts)))
        self._parts = []
        if not (self.is_kept and self._parser.should_keep_alive()):
            self._retire()

    def eof_received(self) -> None:
        self.is_kept = False

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_kept, self._parser = False, None  # It refers to us.
        self._expiry.cancel()
        if self._reply and not self._reply.done():
            self._reply.set_exception(ConnectionError(str(exc or "the connection was closed")))
