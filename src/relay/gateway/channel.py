"""One link between a front and a core. Whatever is said in one pass of the event loop leaves as one frame."""

import asyncio
from collections import deque
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from relay.fair_queue import FairQueue
from relay.gateway.protocol.messages import PART_BYTES, Answer, Ask, Close, Start, ToCore, ToFront
from relay.ring.messages import ProtocolError
from relay.transport.connection import Connection

MAX_WAITING_BYTES = 256 * 2**20  # A peer that lets more pile up loses its link.
FULL_PAUSE_S = 0.002

Heard = TypeVar("Heard")

FROM_FRONT = msgspec.msgpack.Decoder(list[ToCore])
FROM_CORE = msgspec.msgpack.Decoder(list[ToFront])
_encode = msgspec.msgpack.Encoder().encode


def decode(decoder: "msgspec.msgpack.Decoder[list[Heard]]", frame: bytes) -> list[Heard]:
    """Raises ProtocolError."""
    try:
        return decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"frame does not decode: {error}") from None


class Channel(Generic[Heard]):
    def __init__(
        self,
        connection: Connection,
        decoder: "msgspec.msgpack.Decoder[list[Heard]]",
        loop: asyncio.AbstractEventLoop,
    ) -> None:
        self.connection, self._decoder, self._loop = connection, decoder, loop
        self._waiting: deque[bytes] = deque()
        self._bulk: deque[bytes] = deque()  # The parts of long bodies, which all else passes.
        # These pass only those parts. Each is encoded as it leaves, since until then choices share a prompt.
        self._starts: dict[int, Start] = {}  # By ticket.
        self._turns = FairQueue[int]()  # The same tickets.
        self._waiting_bytes, self._is_flushing = 0, False

    def decode(self, frame: bytes) -> list[Heard]:
        return decode(self._decoder, frame)

    def send(self, message: ToCore | ToFront) -> None:
        if not self._is_flushing:
            self._is_flushing = True
            self._loop.call_soon(self._flush)
        if isinstance(message, Start):
            self._starts[message.ticket] = message
            self._turns.add(message.ticket, message.job.tenant)
        elif isinstance(message, Close) and message.ticket in self._starts:
            del self._starts[message.ticket]
            self._turns.discard(message.ticket)
        elif isinstance(message, (Ask, Answer)) and len(body := message.body) > PART_BYTES:
            for start in range(0, len(body), PART_BYTES):
                stop = start + PART_BYTES
                part = replace(message, body=body[start:stop], offset=start, has_more=stop < len(body))
                self._bulk.append(_encode(part))
                self._waiting_bytes += len(self._bulk[-1])
        else:
            is_after_its_parts = self._bulk and isinstance(message, Close)
            (self._bulk if is_after_its_parts else self._waiting).append(encoded := _encode(message))
            self._waiting_bytes += len(encoded)

    @property
    def _has_more(self) -> bool:
        return self.connection.is_open and bool(self._waiting_bytes or self._starts)

    def _flush(self) -> None:
        connection = self.connection
        while self._has_more and connection.unsent_bytes < PART_BYTES:
            parts, frame_bytes = [], 0
            while self._has_more and frame_bytes < PART_BYTES:
                parts.append(msgspec.Raw(part := self._take()))
                frame_bytes += len(part)
            connection.send(_encode(parts))
        if self._waiting_bytes > MAX_WAITING_BYTES:
            connection.refuse(ProtocolError("the peer is not reading"))
        self._is_flushing = self._has_more
        if self._is_flushing:
            self._loop.call_later(FULL_PAUSE_S, self._flush)

    def _take(self) -> bytes:
        if self._starts and not self._waiting:
            return _encode(self._starts.pop(self._turns.pop()))
        self._waiting_bytes -= len(part := (self._waiting or self._bulk).popleft())
        return part
