"""Frames on a byte stream: a four-byte length, then that many bytes.

Memory grows only with the bytes that have really arrived, never with the length a peer claims.
"""

import struct

MAX_FRAME_BYTES = 32 << 20

_HEADER = struct.Struct("!I")


class FrameError(ValueError):
    """A frame is over the limit."""


def header(frame: bytes) -> bytes:
    """What goes on the wire before `frame`."""
    check_size(len(frame))
    return _HEADER.pack(len(frame))


class FrameReader:
    """Puts frames together again, however the stream was cut up."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    @property
    def held_bytes(self) -> int:
        return len(self._buffer)

    def feed(self, data: bytes) -> list[bytes]:
        """The frames that `data` completes. Raises FrameError, after which the stream is useless."""
        self._buffer += data
        frames = []
        start = 0
        with memoryview(self._buffer) as view:
            while (body := start + _HEADER.size) <= len(view):
                (frame_bytes,) = _HEADER.unpack_from(view, start)
                check_size(frame_bytes)
                if body + frame_bytes > len(view):
                    break
                start = body + frame_bytes
                frames.append(bytes(view[body:start]))
        del self._buffer[:start]
        return frames


def check_size(frame_bytes: int) -> None:
    if frame_bytes > MAX_FRAME_BYTES:
        raise FrameError(f"frame is {frame_bytes} bytes; limit is {MAX_FRAME_BYTES}")
