"""One link between a front and a coordinator. What is said in one pass of the loop leaves as one frame."""

import asyncio
import math
from collections import deque
from collections.abc import Iterable
from typing import Any, Generic, TypeVar
from weakref import WeakSet

import msgspec
from msgspec.structs import replace

from relay.gateway.protocol.messages import PART_BYTES, Answer, Ask, Close, Start, ToCoordinator, ToFront
from relay.ring.messages import ProtocolError
from relay.ring.scheduling.fair_queue import FairQueue
from relay.transport.connection import Connection

MAX_WAITING_BYTES = 256 * 2**20  # On a link that shares no `Backlog`.
BYTES_A_MESSAGE = 64  # Of memory, besides its own.
MAX_MESSAGES = 2**15  # In a frame. None is under 8 bytes, so fewer fill `PART_BYTES`.
FULL_PAUSE_S = 0.002

Heard = TypeVar("Heard")

FROM_FRONT = msgspec.msgpack.Decoder(list[ToCoordinator])
FROM_COORDINATOR = msgspec.msgpack.Decoder(list[ToFront])
_encode = msgspec.msgpack.Encoder().encode
_MAY_BE_PASSED = Start, Close, Ask, Answer
_COUNT_BYTES = {b"\xdc": 2, b"\xdd": 4}  # After these, MessagePack gives the length of a long list.


def decode(decoder: "msgspec.msgpack.Decoder[list[Heard]]", frame: bytes) -> list[Heard]:
    """Raises ProtocolError."""
    count_bytes = _COUNT_BYTES.get(frame[:1], 0)
    if int.from_bytes(frame[1 : 1 + count_bytes]) > MAX_MESSAGES:
        raise ProtocolError(f"a frame may have {MAX_MESSAGES} messages")
    try:
        return decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"frame does not decode: {error}") from None


class Backlog:
    """What may wait to be sent on some links together. Beyond that, the one with the most is dropped."""

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes, self.channels = limit_bytes, WeakSet["Channel[Any]"]()

    def check(self) -> None:
        while sum(each.held_bytes for each in self.channels) > self.limit_bytes:
            max(self.channels, key=lambda each: each.held_bytes).drop()


class Channel(Generic[Heard]):
    def __init__(
        self,
        connection: Connection,
        decoder: "msgspec.msgpack.Decoder[list[Heard]]",
        loop: asyncio.AbstractEventLoop,
        backlog: Backlog | None = None,
    ) -> None:
        self._backlog = backlog or Backlog(MAX_WAITING_BYTES)
        self._backlog.channels.add(self)
        self.connection, self._decoder, self._loop = connection, decoder, loop
        self._waiting: deque[bytes] = deque()
        self._bulk: deque[bytes] = deque()  # The parts of long bodies, which all else passes.
        # These pass only those parts. Each is encoded as it leaves, since until then choices share a prompt.
        self._starts: dict[int, Start] = {}  # By ticket.
        self._turns = FairQueue[int]()  # The same tickets.
        self._waiting_bytes, self._is_flushing = 0, False
        self._checked_bytes = 0  # What it held when the backlog was last checked, or the least since.

    def decode(self, frame: bytes) -> list[Heard]:
        return decode(self._decoder, frame)

    def send(self, message: ToCoordinator | ToFront) -> None:
        if not self.connection.is_open:
            return
        if not self._is_flushing:
            self._is_flushing = True
            self._loop.call_soon(self._flush)
        if isinstance(message, _MAY_BE_PASSED):
            self._queue(message)
        else:
            self._waiting.append(encoded := _encode(message))
            self._waiting_bytes += len(encoded)
        if (held_bytes := self.held_bytes) >= self._checked_bytes + PART_BYTES:
            self._checked_bytes = held_bytes
            self._backlog.check()  # Now, since one frame can ask for any number.

    @property
    def held_bytes(self) -> int:
        return self._waiting_bytes + BYTES_A_MESSAGE * len(self._waiting)

    def drop(self) -> None:
        self._waiting, self._bulk, self._waiting_bytes = deque(), deque(), 0
        self.connection.refuse(ProtocolError("the peer is not reading"))

    def _queue(self, message: Start | Close | Ask | Answer) -> None:
        if isinstance(message, Start):
            self._starts[message.ticket] = message
            head_start = math.inf if message.was_running else 0
            self._turns.add(message.ticket, message.job.tenant, 1, (not message.was_running,), head_start)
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
            connection.send(_encode(list(map(msgspec.Raw, self._take_frame()))))
        self._checked_bytes = min(self._checked_bytes, self.held_bytes)
        self._is_flushing = self._has_more
        if self._is_flushing:
            self._loop.call_later(FULL_PAUSE_S, self._flush)

    def _take_frame(self) -> Iterable[bytes]:
        if self._waiting_bytes <= PART_BYTES and not (self._starts or self._bulk):
            all_waiting, self._waiting, self._waiting_bytes = self._waiting, deque(), 0
            return all_waiting
        parts, frame_bytes = [], 0
        while self._has_more and frame_bytes < PART_BYTES:
            parts.append(part := self._take())
            frame_bytes += len(part)
        return parts

    def _take(self) -> bytes:
        if self._starts and not self._waiting:
            return _encode(self._starts.pop(self._turns.pop()))
        self._waiting_bytes -= len(part := (self._waiting or self._bulk).popleft())
        return part
