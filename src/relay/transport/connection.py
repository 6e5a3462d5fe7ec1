"""Framed connections over mutual TLS, accepted or dialled. Call everything from the loop's thread.

Frames on one connection arrive whole, and in order but for their priority. Those in flight when it breaks
are lost, and nothing here sends them again. No callback ever runs for a peer whose certificate was refused.

If the dialer's first frame is an `Offer`, the connection is a `Link`: its frames go in datagrams wherever
those get through, and it can be moved to another path. Otherwise they simply follow each other on the
stream, and priorities mean nothing.

A peer with no part in our work is *paced*: its stream waits, and its datagrams are dropped, while it has had
its share of the loop's time. So it cannot hold up our heartbeats.
"""

import asyncio
import socket
import time
from abc import ABC, abstractmethod
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import TypedDict, Unpack, cast

import structlog

from relay.transport import tcp, udp
from relay.transport.allowance import Allowance
from relay.transport.backoff import Backoff
from relay.transport.datagrams.formats import Offer
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import LinkStats
from relay.transport.door import WORKERS_PORT, Door
from relay.transport.frames import MAX_FRAME_BYTES, FrameError, FrameReader, check_size, header
from relay.transport.link_shell import LinkShell, Port, UdpPath
from relay.transport.tls import Credentials, Holder, holder_of

__all__ = ["MAX_FRAME_BYTES", "MAX_UNSENT_BYTES", "Connection", "Dialer", "Priority", "listen"]

MAX_UNSENT_BYTES = 4 * MAX_FRAME_BYTES  # Unsent, on an open connection.
MAX_QUEUED_BYTES = MAX_FRAME_BYTES  # Waiting for a dialer to connect.
MAX_QUEUED_FRAMES = 16384
MAX_UNTRUSTED_BYTES = 2 << 20  # Of unfinished frames, from a peer that has no business sending large ones.
LINKS_PER_NODE = 8
PACED_SHARE = 0.1  # Of the loop's time, for all of one node's links.
PACED_SLICE_BYTES = 4 << 10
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
    _allowance: Allowance

    def __init__(
        self,
        credentials: Credentials,
        on_open: OnChange,
        on_frame: OnFrame,
        on_close: OnChange,
        route: UdpPath | None,
        allowances: Mapping[str, Allowance],
        *,
        is_movable: bool = False,
    ) -> None:
        """`allowances` are by name, and outlast connections. A movable one is a link, route or none."""
        self._credentials, self._route, self._allowances = credentials, route, allowances
        self._unread = b""  # It waits for the peer's allowance.
        self._shell: LinkShell | None = None
        self._may_be_offered = not (is_movable or (route and route.peer))
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_close = on_close
        self._reader = FrameReader()
        self.is_open = False
        self.sent_bytes = 0
        # Whether the peer may send large frames, just now.
        self.is_trusted: Callable[[], bool] = lambda: True
        # Neither may refer to this connection, or its buffers would wait for the garbage collector.
        self.is_paced: Callable[[], bool] = lambda: False

    @property
    def unsent_bytes(self) -> int:
        """Sent by us, but not yet taken by the kernel."""
        if not self.is_open:
            return 0
        waiting_bytes = self._shell.link.waiting_bytes if self._shell else 0
        return waiting_bytes + self._transport.get_write_buffer_size()

    @property
    def stats(self) -> LinkStats | None:
        return self._shell.stats if self._shell else None

    @property
    def shell(self) -> LinkShell | None:
        return self._shell

    @property
    def forwarder(self) -> str | None:
        """The node through which it sends just now, if it does through any."""
        return self._shell.other_ways.forwarder if self._shell and self._shell.other_ways else None

    @property
    def is_reversed(self) -> bool:
        """Whether it sends by a connection that the peer made, since the peer's port does not answer."""
        return bool(self._shell and self._shell.other_ways and self._shell.other_ways.is_reversed)

    def is_behind_by(self, seconds: float) -> bool:
        """Whether its path is so thin that frames have waited that long, and the last will as long again."""
        link = self._shell.link if self._shell else None
        return bool(link and link.oldest_s < time.monotonic() - seconds and link.clearing_s > seconds)

    @property
    def is_tcp_alone(self) -> bool:
        """Of one that we have dialled. One that a call opened goes by whatever its trunks do."""
        return self._route is None and self._transport.get_extra_info("socket") is not None

    @property
    def has_used_datagrams(self) -> bool:
        return self._shell is not None and self._shell.link.stats.data_packets > 0

    @property
    def holder(self) -> Holder:
        """To whom the peer's certificate was issued."""
        return holder_of(self._transport.get_extra_info("ssl_object").getpeercert(binary_form=True))

    @property
    def local_host(self) -> str:
        return str(self._transport.get_extra_info("sockname")[0])

    def hand_over(self, on_frame: OnFrame, on_close: OnChange) -> None:
        self._on_frame, self._on_close = on_frame, on_close

    def end_when_unanswered(self) -> None:
        """For one that has no heartbeats."""
        tcp.end_when_unanswered(self._transport.get_extra_info("socket"))

    def send(self, frame: bytes, priority: Priority = Priority.NORMAL) -> None:
        """Never blocks: a peer that has stopped reading loses its connection instead."""
        self.send_together([frame], priority)

    def send_together(self, frames: list[bytes], priority: Priority = Priority.NORMAL) -> None:
        """Small frames then share a packet."""
        if not self.is_open:
            return
        size_bytes = sum(map(len, frames))
        if self.unsent_bytes + size_bytes > MAX_UNSENT_BYTES:
            _log.warning("link dropped: the peer is not reading", unsent_bytes=self.unsent_bytes)
            self.abort()
            return
        self.sent_bytes += size_bytes
        if self._shell:
            check_size(max(map(len, frames)))
            self._shell.send(frames, priority)
        else:
            # One write, or the length would travel in a TLS record and a packet of its own.
            self._transport.write(b"".join(part for frame in frames for part in (header(frame), frame)))

    def close(self) -> None:
        """Deliver no more frames, and give those already sent a moment to leave."""
        if self.is_open:
            if self._shell:
                self._shell.send_the_rest()
            self._stop()
            self._transport.close()

    def abort(self) -> None:
        if self.is_open:
            self._stop()
            self._transport.abort()

    def _stop(self) -> None:
        self.is_open = False
        if self._shell:
            self._shell.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport = cast(asyncio.Transport, transport)
        if self._credentials.has_expired(
            transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        ):
            self.hand_over(lambda *_: None, lambda _: None)
            return transport.abort()
        tcp.tune(transport.get_extra_info("socket"))
        self._open(transport)
        if not self._may_be_offered:
            offer = Offer.draw()
            self.send(offer.encode())
            self._become_link(offer, is_dialer=True)
        self._on_open(self)

    def open_with_keys(self, transport: asyncio.Transport, offer: Offer, *, is_dialer: bool) -> None:
        """For a link whose handshake was made elsewhere. `on_open` is not called."""
        self._route = None
        self._open(transport)
        self._become_link(offer, is_dialer=is_dialer)

    def _open(self, transport: asyncio.Transport) -> None:
        self._transport, self.is_open = transport, True
        self._allowance = self._allowances[self.holder.name]

    def _become_link(self, offer: Offer, *, is_dialer: bool) -> None:
        callbacks = self._deliver, self.refuse, self._pace
        self._shell = LinkShell(offer, self._route, self._transport, *callbacks, is_dialer=is_dialer)

    def _pace(self) -> Allowance | None:
        return self._allowance if self.is_paced() else None

    def data_received(self, data: bytes) -> None:
        if not self.is_open:
            return
        if self._unread:
            self._unread += data
        elif self.is_paced():
            self._unread += data
            self._read_paced()
        else:
            self._read(data)

    def _read_paced(self, *, was_paused: bool = False) -> None:
        """At most one slice in a pass of the loop. What it holds may show that the peer need not be paced."""
        if self.is_open and self.is_paced() and not self._allowance.wait_s:
            data, self._unread = self._unread[:PACED_SLICE_BYTES], self._unread[PACED_SLICE_BYTES:]
            with self._allowance.charging():
                self._read(data)
        if self.is_open and self._unread and not self.is_paced():
            data, self._unread = self._unread, b""
            self._read(data)
        if self.is_open and self._unread:
            self._transport.pause_reading()
            later = partial(self._read_paced, was_paused=True)
            asyncio.get_running_loop().call_later(self._allowance.wait_s, later)
        elif self.is_open and was_paused:
            self._transport.resume_reading()

    def _read(self, data: bytes) -> None:
        try:
            frames = self._reader.feed(data)
            if frames and self._may_be_offered and self.is_open:
                self._may_be_offered = False
                if offer := Offer.decode(frames[0]):
                    self._become_link(offer, is_dialer=False)
                    del frames[0]
            if self._shell:
                self._shell.on_records(frames)
                self._check_held()
            else:
                self._deliver(frames)
        except FrameError as error:
            self.refuse(error)

    def _deliver(self, frames: list[bytes]) -> None:
        for frame in frames:
            if self.is_open:
                self._on_frame(self, frame)
        self._check_held()

    def _check_held(self) -> None:
        """After frames have been delivered, since they may be what makes the peer trusted."""
        if self.is_open and not self.is_trusted():
            held_bytes = self._reader.held_bytes + (self._shell.link.held_bytes if self._shell else 0)
            if held_bytes > MAX_UNTRUSTED_BYTES:
                self.refuse(FrameError("its frames are too large for its role"))

    def refuse(self, error: Exception) -> None:
        """The peer has broken the protocol."""
        if self.is_open:
            _log.warning("link dropped", peer=self.holder.name, reason=str(error))
            self.abort()

    def pause_writing(self) -> None:
        if self._shell:
            self._shell.set_stream_full(True)

    def resume_writing(self) -> None:
        if self._shell:
            self._shell.set_stream_full(False)

    def eof_received(self) -> None:
        self._stop()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stop()
        self._on_close(self)


class Listener:
    """A TCP port, and the UDP port of the same number."""

    def __init__(self, sock: socket.socket, door: Door, credentials: Credentials, *, trusting: bool) -> None:
        self.sockets, self._door, self._credentials = [sock], door, credentials
        self._trusting, self._allowances = trusting, allowances()
        self.route: UdpPath | None = None
        try:
            if udp.IS_AVAILABLE:
                self.route = UdpPath(Port(self.sockets[0].family, self.sockets[0].getsockname()), None)
        except OSError as error:
            _log.warning("no UDP port, so links to this node will use TCP", reason=error.strerror)

    def connection(self, on_frame: OnFrame, on_close: OnChange) -> Connection:
        connection = Connection(
            self._credentials, lambda _: None, on_frame, on_close, self.route, self._allowances
        )
        connection.is_trusted, connection.is_paced = lambda: self._trusting, lambda: not self._trusting
        return connection

    def close(self) -> None:
        self._door.close()
        if self.route:
            self.route.port.socket.close()


async def listen(
    host: str,
    port: int,
    credentials: Credentials,
    on_frame: OnFrame,
    on_close: OnChange,
    *,
    trusting: bool = True,
) -> Listener:
    """Unless `trusting`, no caller is trusted, and each is paced, until its connection is told otherwise."""

    def accept() -> Connection:
        return listener.connection(on_frame, on_close)

    sock, context = tcp.listen_on(host, port), credentials.links_server_context
    door = Door(sock, context, accept, LINKS_PER_NODE, credentials.removed, WORKERS_PORT)
    listener: Listener = Listener(sock, door, credentials, trusting=trusting)
    return listener


def allowances() -> Mapping[str, Allowance]:
    return defaultdict(partial(Allowance, PACED_SHARE))


def _route_beside(stream: tcp.Dialed) -> UdpPath | None:
    """A UDP socket of our own, and where to send from it."""
    if udp.IS_AVAILABLE and stream.datagram_port is not None:
        with suppress(OSError):
            family, (host, _, *more) = stream.socket.family, stream.socket.getpeername()
            peer = udp.pack_address(family, (host, stream.datagram_port, *more))
            return UdpPath(Port(family, ("", 0)), peer)
    return None


async def connect(
    address: str,
    credentials: Credentials,
    proxy: str | None,
    make: Callable[[UdpPath | None], Connection],
    *,
    datagrams: bool,
) -> None:
    """Try once. Whoever depends on this peer notices a failure by its silence."""
    route = None
    try:
        with suppress(OSError, ValueError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                stream = await tcp.connect(address, proxy)
                route = _route_beside(stream) if datagrams else None
                await asyncio.get_running_loop().create_connection(
                    partial(make, route),
                    sock=stream.socket,
                    ssl=credentials.links_context,
                    server_hostname="",
                    ssl_shutdown_timeout=CLOSE_TIMEOUT_S,
                )
    finally:
        if route and not route.port.links:  # Otherwise it is its link's to close.
            route.port.socket.close()


class Callbacks(TypedDict):
    on_open: OnChange
    on_frame: OnFrame
    on_close: OnChange


class Redialer(ABC):
    """Keeps one connection open, from now until `close`."""

    wants_datagrams = is_movable = False

    def __init__(self, on_open: OnChange, on_frame: OnFrame, on_close: OnChange) -> None:
        self._on_open = on_open
        self._on_frame = on_frame
        self._on_close = on_close
        self._connection: Connection | None = None
        self._queue: deque[tuple[bytes, Priority]] = deque()
        self._queued_bytes = 0
        self._lost = asyncio.Event()
        self._closed = False
        self._task = asyncio.get_running_loop().create_task(self._keep_dialling())

    @property
    def unsent_bytes(self) -> int:
        return self._queued_bytes + (self._connection.unsent_bytes if self._connection else 0)

    @property
    def stats(self) -> LinkStats | None:
        return self._connection.stats if self._connection else None

    def send(self, frame: bytes, priority: Priority = Priority.NORMAL) -> None:
        """While not connected, the newest frames wait and the oldest are lost."""
        if self._connection is not None and self._connection.is_open:
            self._connection.send(frame, priority)
            return
        self._queue.append((frame, priority))
        self._queued_bytes += len(frame)
        while self._queued_bytes > MAX_QUEUED_BYTES or len(self._queue) > MAX_QUEUED_FRAMES:
            self._queued_bytes -= len(self._queue.popleft()[0])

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
            self._lost.clear()
            if self._connection is None:
                await self._connect()
            if self._connection is not None:
                await self._lost.wait()
            # Opening proves little: under TLS 1.3 a refused client learns so only afterwards.
            if loop.time() - began_s > 2 * MAX_BACKOFF_S:
                backoff.reset()
            await backoff.wait()

    @abstractmethod
    async def _connect(self) -> None:
        """Try once. A connection that opens must call `_opened`, `_on_frame` and in the end `_ended`."""

    def _opened(self, connection: Connection) -> None:
        if self._closed:
            connection.abort()
            return
        self._connection = connection
        self._on_open(connection)
        while self._queue:
            connection.send(*self._queue.popleft())
        self._queued_bytes = 0

    def _ended(self, connection: Connection) -> None:
        self._connection = None
        self._lost.set()
        if not self._closed:
            self._on_close(connection)


class Dialer(Redialer):
    """Over a socket, with mutual TLS."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        proxy: str | None,
        *,
        datagrams: bool = True,
        is_movable: bool = False,
        **callbacks: Unpack[Callbacks],
    ) -> None:
        self.address, self._proxy = address, proxy
        self.wants_datagrams, self.is_movable = datagrams, is_movable
        self._credentials, self._allowances = credentials, allowances()
        self.is_shaking_hands = False  # Something has answered at the address.
        super().__init__(**callbacks)

    def connection(self, route: UdpPath | None) -> Connection:
        callbacks = self._opened, self._on_frame, self._ended
        return Connection(self._credentials, *callbacks, route, self._allowances, is_movable=self.is_movable)

    async def _connect(self) -> None:
        def on_answered(route: UdpPath | None) -> Connection:
            self.is_shaking_hands = True
            return self.connection(route)

        await connect(
            self.address, self._credentials, self._proxy, on_answered, datagrams=self.wants_datagrams
        )
        self.is_shaking_hands = False
