"""The two ways in which a reply leaves: as server-sent events, or whole.

A stream of events ends in `[DONE]` or in an error. It never just ends: clients would take that for success.
"""

import asyncio
from typing import Protocol

import msgspec
from starlette.types import Send

from relay.gateway.api.parsing import Choice, Order
from relay.gateway.api.replies import Piece, Reply
from relay.gateway.errors import ApiError

_encode = msgspec.json.Encoder().encode
_EVENT_HEADERS = {
    "content-type": "text/event-stream; charset=utf-8",
    "cache-control": "no-cache",
    "x-accel-buffering": "no",  # Or nginx holds tokens back.
}


class Outlet(Protocol):
    async def open(self) -> None:
        """Every choice has been admitted."""

    async def put(self, choice: Choice, piece: Piece) -> None: ...

    async def finish(self) -> None: ...

    async def fail(self, error: ApiError) -> None: ...


class EventOutlet:
    def __init__(self, order: Order, reply: Reply, send: Send) -> None:
        self._include_usage = order.body.stream_options.include_usage
        self._reply = reply
        self._send = send
        self._unsent: list[bytes] = []  # At most one event for each choice, and the ending.
        self._turn = asyncio.Lock()

    async def open(self) -> None:
        await _start(self._send, 200, {**_EVENT_HEADERS, "x-request-id": self._reply.id})

    async def put(self, choice: Choice, piece: Piece) -> None:
        # An empty piece is sent too. It keeps a stalled stream alive, where a comment crashes some clients.
        await self._event(_encode(self._reply.chunk(choice, piece)))

    async def finish(self) -> None:
        if self._include_usage:
            await self._event(_encode(self._reply.usage_chunk()))
        await self._event(b"[DONE]", last=True)

    async def fail(self, error: ApiError) -> None:
        await self._event(_encode(error.body(self._reply.committed())), last=True)

    async def _event(self, data: bytes, *, last: bool = False) -> None:
        # A choice that is waiting for a slow reader is cancelled when another fails. Its event is
        # already part of the committed prefix, so it must still go out, ahead of the error.
        self._unsent.append(b"data: %b\n\n" % data)
        async with self._turn:
            events = b"".join(self._unsent) if last else self._unsent[0]
            await self._send({"type": "http.response.body", "body": events, "more_body": not last})
            del self._unsent[0]


class WholeOutlet:
    def __init__(self, order: Order, reply: Reply, send: Send) -> None:
        self._pieces = [Piece() for _ in order.choices]
        self._reply = reply
        self._send = send

    async def open(self) -> None:
        """Nothing is sent yet, because the status depends on how the choices end."""

    async def put(self, choice: Choice, piece: Piece) -> None:
        self._pieces[choice.index].extend(piece)

    async def finish(self) -> None:
        await self._respond(200, {}, _encode(self._reply.whole(self._pieces)))

    async def fail(self, error: ApiError) -> None:
        await self._respond(error.status, error.headers, _encode(error.body(self._reply.committed())))

    async def _respond(self, status: int, headers: dict[str, str], body: bytes) -> None:
        content = {"content-type": "application/json", "content-length": str(len(body))}
        await _start(self._send, status, {**headers, **content, "x-request-id": self._reply.id})
        await self._send({"type": "http.response.body", "body": body})


async def _start(send: Send, status: int, headers: dict[str, str]) -> None:
    raw = [(name.encode(), value.encode()) for name, value in headers.items()]
    await send({"type": "http.response.start", "status": status, "headers": raw})
