"""Framed connections over mutual TLS, accepted or dialled. Call everything from the loop's thread.

Frames on one connection arrive whole and in order. Those in flight when it breaks are lost, and
nothing here sends them again. No callback ever runs for a peer whose certificate was refused.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import cast

import structlog

from relay.transport import tcp
from relay.transport.backoff import Backoff
from relay.transport.frames import MAX_FRAME_BYTES, FrameError, FrameReader, header
from relay.transport.tls import Credentials, Holder, holder_of

__all__ = ["MAX_BACKLOG_BYTES", "MAX_FRAME_BYTES", "Connection", "Dialer", "listen"]

MAX_BACKLOG_BYTES = 4 * MAX_FRAME_BYTES  # Unsent, on an open connection.
MAX_QUEUED_BYTES = MAX_FRAME_BYTES  # Waiting for a dialer to connect.
MAX_QUEUED_FRAMES = 16384
CONNECT_TIMEOUT_S = 4.0
CLOSE_TIMEOUT_S = 2.0
MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 0.5

OnFrame = Callable[["Connection", bytes], None]
OnChange = Callable[["Connection"], None]

_log = structlog.get_logger()


class Connection(asyncio.Protocol):
    """One authenticated peer. `on_close` runs once, from the loop, whichever side ended it."""

    _transport: asyncio.Transport

    def __init__(self, on_open: OnChange, on_frame: OnFrame, on_close: OnChange) -> None:
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_close = on_close
        self._reader = FrameReader()
        self.is_open = False
        self.sent_bytes = 0

    @property
    def backlog_bytes(self) -> int:
        """Sent by us, but not yet taken by the kernel."""
        return self._transport.get_write_buffer_size() if self.is_open else 0

    @property
    def holder(self) -> Holder:
        """To whom the peer's certificate was issued."""
        return holder_of(self._transport.get_extra_info("ssl_object").getpeercert(binary_form=True))

    def send(self, frame: bytes) -> None:
        """Never blocks: a peer that has stopped reading loses its connection instead."""
        if not self.is_open:
            return
        if self.backlog_bytes + len(frame) > MAX_BACKLOG_BYTES:
            _log.warning("link dropped: the peer is not reading", backlog_bytes=self.backlog_bytes)
            self.abort()
            return
        self.sent_bytes += len(frame)
        # One write, or the length would travel in a TLS record and a packet of its own.
        self._transport.write(header(frame) + frame)

    def close(self) -> None:
        """Deliver no more frames, and give those already sent a moment to leave."""
        if self.is_open:
            self.is_open = False
            self._transport.close()

    def abort(self) -> None:
        if self.is_open:
            self.is_open = False
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        tcp.tune(transport.get_extra_info("socket"))
        self.is_open = True
        self._on_open(self)

    def data_received(self, data: bytes) -> None:
        try:
            frames = self._reader.feed(data)
        except FrameError as error:
            _log.warning("link dropped", reason=str(error))
            self.abort()
            return
        for frame in frames:
            if self.is_open:
                self._on_frame(self, frame)

    def eof_received(self) -> None:
        self.is_open = False

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._on_close(self)


async def listen(
    host: str, port: int, credentials: Credentials, on_frame: OnFrame, on_close: OnChange
) -> asyncio.Server:
    return await asyncio.get_running_loop().create_server(
        lambda: Connection(lambda _: None, on_frame, on_close),
        host,
        port,
        ssl=credentials.server_context(),
        ssl_handshake_timeout=CONNECT_TIMEOUT_S,
        ssl_shutdown_timeout=CLOSE_TIMEOUT_S,
    )


class Dialer:
    """Keeps one connection to an address open, from now until `close`."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        proxy: str | None,
        *,
        on_open: OnChange,
        on_frame: OnFrame,
        on_close: OnChange,
    ) -> None:
        self.address = address
        self._context = credentials.client_context()
        self._proxy = proxy
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_close = on_close
        self._connection: Connection | None = None
        self._queue: deque[bytes] = deque()
        self._queued_bytes = 0
        self._lost = asyncio.Event()
        self._closed = False
        self._task = asyncio.get_running_loop().create_task(self._keep_dialling())

    @property
    def backlog_bytes(self) -> int:
        return self._queued_bytes + (self._connection.backlog_bytes if self._connection else 0)

    def send(self, frame: bytes) -> None:
        """While not connected, the newest frames wait and the oldest are lost."""
        if self._connection is not None and self._connection.is_open:
            self._connection.send(frame)
            return
        self._queue.append(frame)
        self._queued_bytes += len(frame)
        while self._queued_bytes > MAX_QUEUED_BYTES or len(self._queue) > MAX_QUEUED_FRAMES:
            self._queued_bytes -= len(self._queue.popleft())

    def reset(self) -> None:
        """Drop the connection, if there is one, and dial again."""
        if self._connection is not None:
            self._connection.abort()

    def close(self) -> None:
        """No callback runs after this."""
        self._closed = True
        self._task.cancel()
        if self._connection is not None:
            self._connection.close()

    async def _keep_dialling(self) -> None:
        loop = asyncio.get_running_loop()
        backoff = Backoff(MIN_BACKOFF_S, MAX_BACKOFF_S)
        while not self._closed:
            began_s = loop.time()
            await self._dial()
            # Opening proves little: under TLS 1.3 a refused client learns so only afterwards.
            if loop.time() - began_s > 2 * MAX_BACKOFF_S:
                backoff.reset()
            await backoff.wait()

    async def _dial(self) -> None:
        """Returns when the attempt has failed, or its connection has ended."""
        self._lost.clear()
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(
                    lambda: Connection(self._opened, self._on_frame, self._ended),
                    sock=await tcp.connect(self.address, self._proxy),
                    ssl=self._context,
                    server_hostname="",
                    ssl_shutdown_timeout=CLOSE_TIMEOUT_S,
                )
        except (OSError, ValueError):  # Whoever depends on this peer notices its silence.
            self.reset()
        if self._connection is not None:
            await self._lost.wait()

    def _opened(self, connection: Connection) -> None:
        if self._closed:
            connection.abort()
            return
        self._connection = connection
        self._on_open(connection)
        while self._queue:
            connection.send(self._queue.popleft())
        self._queued_bytes = 0

    def _ended(self, connection: Connection) -> None:
        self._connection = None
        self._lost.set()
        if not self._closed:
            self._on_close(connection)
