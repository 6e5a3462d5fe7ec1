"""The two ways in which a reply leaves: as server-sent events, or whole.

A stream of events ends in its dialect's last event or in an error. It never just ends: clients would take
that for success.
"""

import time
from collections.abc import Iterable, Mapping

from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.fairness import time_sliced
from relay.gateway.api.replies import Reply, encode
from relay.gateway.api.send_buffer import SendBuffer
from relay.gateway.errors import ApiError

KEEP_ALIVE_S = 5.0
_UNBUFFERED = {"cache-control": "no-cache", "x-accel-buffering": "no"}  # Or nginx holds tokens back.


class EventWriter:
    def __init__(self, reply: Reply, buffer: SendBuffer) -> None:
        self._reply, self._buffer = reply, buffer
        buffer.open(200, {"content-type": "text/event-stream; charset=utf-8", **_UNBUFFERED, **reply.headers})
        buffer.put(reply.first_events())

    def put(self, choice: Choice, piece: Piece) -> None:
        self._buffer.put(self._reply.events(choice, piece))

    async def finish(self) -> None:
        self._buffer.put(self._reply.last_events())

    async def fail(self, error: ApiError) -> None:
        self._buffer.put(self._reply.error_events(error, await self._reply.committed()))


class WholeWriter:
    """The status depends on how the choices end, so it sends nothing for as long as it dares.

    Then it answers 200, and keeps the connection alive with the blank lines that JSON may begin with.
    """

    def __init__(self, reply: Reply, buffer: SendBuffer, quiet_s: float) -> None:
        self._reply, self._buffer, self._due_s = reply, buffer, time.monotonic() + quiet_s

    def put(self, choice: Choice, piece: Piece) -> None:
        self._buffer.hold(self._reply.keep(choice, piece))
        if (now_s := time.monotonic()) >= self._due_s:
            self._due_s = now_s + KEEP_ALIVE_S
            self._buffer.open(200, {"content-type": "application/json", **_UNBUFFERED, **self._reply.headers})
            self._buffer.put(b"\n")

    async def finish(self) -> None:
        self._buffer.release()  # What was kept is counted again as it is put.
        await self._respond(200, {}, self._reply.whole())

    async def fail(self, error: ApiError) -> None:
        body = encode(self._reply.error_body(error, await self._reply.committed()))
        await self._respond(error.status, error.headers, [body])

    async def _respond(self, status: int, headers: Mapping[str, str], parts: Iterable[bytes]) -> None:
        length = 0
        async for part in time_sliced(parts, self._buffer.tenant):
            self._buffer.put(part)
            length += len(part)
        content = {"content-type": "application/json", "content-length": str(length)}
        self._buffer.open(status, {**headers, **content, **self._reply.headers})


Writer = EventWriter | WholeWriter  # Made once every choice has been admitted.
