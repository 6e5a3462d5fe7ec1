"""One link between a front and a core. Whatever is said in one pass of the event loop leaves as one frame."""

import asyncio
from collections import deque
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from relay.gateway.protocol.messages import PART_BYTES, Answer, Ask, Close, ToCore, ToFront
from relay.ring.messages import ProtocolError
from relay.transport.connection import Connection

MAX_WAITING_BYTES = 256 * 2**20  # A peer that lets more pile up loses its link.
FULL_PAUSE_S = 0.002

Heard = TypeVar("Heard")

FROM_FRONT = msgspec.msgpack.Decoder(list[ToCore])
FROM_CORE = msgspec.msgpack.Decoder(list[ToFront])
_encode = msgspec.msgpack.Encoder().encode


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
        self._waiting_bytes = 0

    def decode(self, frame: bytes) -> list[Heard]:
        """Raises ProtocolError."""
        try:
            return self._decoder.decode(frame)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ProtocolError(f"frame does not decode: {error}") from None

    def send(self, message: ToCore | ToFront) -> None:
        if not self._waiting_bytes:
            self._loop.call_soon(self._flush)
        if isinstance(message, (Ask, Answer)) and len(body := message.body) > PART_BYTES:
            for start in range(0, len(body), PART_BYTES):
                stop = start + PART_BYTES
                part = replace(message, body=body[start:stop], offset=start, has_more=stop < len(body))
                self._bulk.append(_encode(part))
                self._waiting_bytes += len(self._bulk[-1])
        else:
            is_after_its_parts = self._bulk and isinstance(message, Close)
            (self._bulk if is_after_its_parts else self._waiting).append(encoded := _encode(message))
            self._waiting_bytes += len(encoded)

    def _flush(self) -> None:
        connection = self.connection
        while self._waiting_bytes and connection.unsent_bytes < PART_BYTES:
            lane, parts, frame_bytes = self._waiting or self._bulk, [], 0
            while lane and frame_bytes < PART_BYTES:
                parts.append(msgspec.Raw(part := lane.popleft()))
                frame_bytes += len(part)
            self._waiting_bytes -= frame_bytes
            connection.send(_encode(parts))
        if self._waiting_bytes > MAX_WAITING_BYTES:
            connection.refuse(ProtocolError("the peer is not reading"))
        if self._waiting_bytes:
            self._loop.call_later(FULL_PAUSE_S, self._flush)
