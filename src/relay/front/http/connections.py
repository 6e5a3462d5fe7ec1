"""What one HTTP connection may cost the gateway before any route sees it, with or without a key.

Uvicorn bounds neither the size of a request's head nor the time that it takes. It also stops reading when
requests are pipelined, and so never sees such a client hang up. Here a connection has one request at a time.
"""

import asyncio
from collections.abc import Callable
from http import HTTPStatus
from typing import Any, ClassVar

import httptools
import msgspec
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

from relay.front.http.outlet import Outlet
from relay.gateway.errors import ApiError

MAX_HEAD_BYTES = 32 * 2**10
MAX_HEADERS = 128
MAX_HEAD_S = 10.0  # From a request's first byte to the end of its headers.
MAX_BODY_PIECES = 16_384  # Each is a call into Python, and a chunked body can make one of every six bytes.
IDLE_S = 75  # Longer than clients keep a connection, so that we do not close it as they reuse it.
MAX_IDLE_CONNECTIONS = 2048  # Those without a whole request, or closing. Beyond this the oldest goes.
FEED_BYTES = 8 * 2**10  # The limits are checked after each such slice of what has arrived.
NO_PROXY = ApiError(400, "invalid_http", "This is no proxy.")


class _Pipelined(Exception):
    """Stops the parser, which has no other way to be stopped."""


class BoundedConnection(HttpToolsProtocol):
    _idle: ClassVar[dict["BoundedConnection", asyncio.TimerHandle]] = {}  # Oldest first.

    transport: Outlet
    _head_bytes = 0  # Read since the last piece of a body or the end of a request. Trailers count too.
    _body_pieces = 0
    _is_pipelined = False

    def __init__(self, *args: Any, answer_to_probe: Callable[[], ApiError] = lambda: NO_PROXY) -> None:
        """A load balancer's *probe* is a CONNECT, which is refused at once. The status says how we are."""
        super().__init__(*args)
        self._answer_to_probe = answer_to_probe

    def is_sending(self, cycle: RequestResponseCycle | None) -> bool:
        """Whether some of that request's reply has yet to reach the kernel."""
        if cycle is None or cycle is not self.cycle or self not in self.connections:
            return False
        return not cycle.response_complete or self.transport.get_write_buffer_size() > 0

    def is_delivering(self, cycle: RequestResponseCycle | None) -> bool:
        """Whether some has yet to reach the client. A container's network ends with its last process."""
        return self.is_sending(cycle) or self.transport.is_on_its_way()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(Outlet(transport, self))
        self._await_head(IDLE_S)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport.on_lost()
        self._stop_waiting()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        start = 0
        while start < len(data) and not (self._is_pipelined or self.transport.is_closing()):
            piece = data[start : start + min(FEED_BYTES, MAX_HEAD_BYTES - self._head_bytes)]
            start += len(piece)
            self._head_bytes += len(piece)
            self._feed(piece)
            if self._head_bytes >= MAX_HEAD_BYTES or len(self.headers or ()) > MAX_HEADERS:
                limits = f"A request may have {MAX_HEADERS} headers, of {MAX_HEAD_BYTES} bytes in all."
                self._refuse(ApiError(431, "headers_too_large", limits))
            elif self._body_pieces > MAX_BODY_PIECES:
                self._refuse(ApiError(413, "body_too_large", f"A body may come in {MAX_BODY_PIECES} chunks."))

    def _feed(self, piece: bytes | memoryview) -> None:
        """The parser skips the body of a request that offers an upgrade, as Java's and curl's offer HTTP/2.

        We take up no offer, so a new parser reads that request again without it.
        """
        try:
            self.parser.feed_data(piece)
        except httptools.HttpParserError:
            self.send_400_response("Invalid HTTP request received.")
        except httptools.HttpParserUpgrade as offer:
            if (method := self.parser.get_method()) == b"CONNECT":
                return self._refuse(self._answer_to_probe())
            lines = [b"%b %b HTTP/%b" % (method, self.url, self.parser.get_http_version().encode())]
            lines += [b"%b: %b" % header for header in self.headers if header[0] != b"upgrade"]
            self.parser = httptools.HttpRequestParser(self)
            self.parser.set_dangerous_leniencies(lenient_data_after_close=True)  # As uvicorn's has.
            self._feed(b"\r\n".join([*lines, b"", bytes(piece[offer.args[0] :])]))

    def on_message_begin(self) -> None:
        if self.cycle is not None and not self.cycle.response_complete:
            # HTTP lets a server close after any response; the client then sends the rest again.
            self._is_pipelined, self.cycle.keep_alive = True, False
            raise _Pipelined
        super().on_message_begin()
        self._body_pieces = 0
        self._await_head(MAX_HEAD_S)

    def send_400_response(self, msg: str) -> None:
        if not self._is_pipelined:
            self._refuse(ApiError(400, "invalid_http", msg))

    def on_headers_complete(self) -> None:
        if not self.parser.should_upgrade():
            self._stop_waiting()
            self.scope["outlet"] = self.transport  # type: ignore[typeddict-unknown-key]
            super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        self._head_bytes = 0
        self._body_pieces += 1
        super().on_body(body)

    def on_message_complete(self) -> None:
        if not self.parser.should_upgrade():
            self._head_bytes = 0
            super().on_message_complete()

    def on_response_complete(self) -> None:
        self.cycle.body = bytearray()  # A refused request leaves its body unread.
        self.flow.resume_reading()
        self._await_head_if_idle()

    def resume_writing(self) -> None:
        super().resume_writing()
        self._await_head_if_idle()

    def _await_head_if_idle(self) -> None:
        """Unlike uvicorn's timer, this one begins once the reply is sent, and no trickle puts it off."""
        if self in self.connections and not (self.is_sending(self.cycle) or self in self._idle):
            self._await_head(IDLE_S)

    def _await_head(self, limit_s: float) -> None:
        self._stop_waiting()
        self._idle[self] = self.loop.call_later(limit_s, self.transport.close)
        if len(self._idle) > MAX_IDLE_CONNECTIONS:
            next(iter(self._idle))._evict()

    def _stop_waiting(self) -> None:
        if timer := self._idle.pop(self, None):
            timer.cancel()

    def _evict(self) -> None:
        self._stop_waiting()
        self.transport.evict()

    def _refuse(self, error: ApiError) -> None:
        if self.transport.is_closing():
            return
        if self.cycle is None or self.cycle.response_complete or not self.cycle.response_started:
            body = msgspec.json.encode(error.body())
            head = f"HTTP/1.1 {error.status} {HTTPStatus(error.status).phrase}\r\nconnection: close\r\n"
            head += f"content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n"
            self.transport.write(head.encode() + body)
        self.transport.abort()  # Closing would wait for a client that does not read.
