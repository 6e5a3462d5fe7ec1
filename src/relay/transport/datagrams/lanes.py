"""Frames wait in lanes, by priority, and leave in blocks. A block may hold several frames, or part of one.

Within a lane, frames keep their order. A frame passes only those of less urgent lanes, even one that
has begun to leave.
"""

import struct
from collections import deque
from enum import IntEnum

from relay.transport.frames import FrameError, check_size

_CHUNK = struct.Struct("!B?I")  # Its lane, whether it ends a frame, and its length.


class Priority(IntEnum):
    URGENT = 0
    NORMAL = 1
    BULK = 2  # Yields to other links' traffic too.


class FrameQueue:
    def __init__(self) -> None:
        self.waiting_bytes = 0
        self._lanes: list[deque[memoryview]] = [deque() for _ in Priority]

    def put(self, frame: bytes, priority: Priority) -> None:
        self._lanes[priority].append(memoryview(frame))
        self.waiting_bytes += _CHUNK.size + len(frame)

    @property
    def has_only_bulk(self) -> bool:
        return bool(self._lanes[Priority.BULK]) and not self.has(Priority.NORMAL)

    def has(self, down_to: Priority) -> bool:
        return any(self._lanes[: down_to + 1])

    def cut(self, block_bytes: int, down_to: Priority) -> bytes:
        """The next block, of at most this size, from the lanes down to that one."""
        parts: list[bytes | memoryview] = []
        for priority, lane in enumerate(self._lanes[: down_to + 1]):
            while lane and (room := block_bytes - _CHUNK.size) > 0:
                chunk, rest = lane[0][:room], lane[0][room:]
                parts += _CHUNK.pack(priority, not rest, len(chunk)), chunk
                block_bytes = room - len(chunk)
                self.waiting_bytes -= len(chunk)
                if rest:
                    lane[0] = rest
                else:
                    lane.popleft()
                    self.waiting_bytes -= _CHUNK.size
        return b"".join(parts)


class Inbox:
    def __init__(self) -> None:
        self.chunks = 0  # Read so far.
        self._begun = [bytearray() for _ in Priority]

    @property
    def held_bytes(self) -> int:
        return sum(map(len, self._begun))

    def feed(self, block: bytes) -> list[bytes]:
        """The frames that the next block completes. Raises FrameError."""
        frames, start, view = [], 0, memoryview(block)
        while start < len(block):
            if (body := start + _CHUNK.size) > len(block):
                raise FrameError("a block ends inside a header")
            priority, is_last, length = _CHUNK.unpack_from(block, start)
            if priority >= len(Priority) or (start := body + length) > len(block):
                raise FrameError("a block holds a chunk that does not fit it")
            self.chunks += 1
            begun = self._begun[priority]
            check_size(len(begun) + length)
            if is_last:
                frames.append(b"".join((begun, view[body:start])))
                begun.clear()
            else:
                begun += view[body:start]
        return frames
