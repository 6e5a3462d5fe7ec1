"""Frames survive any cutting of the stream, and a claimed length costs nothing."""

import struct
import tracemalloc
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.transport.frames import MAX_FRAME_BYTES, FrameError, FrameReader, header


@settings(deadline=None)
@given(st.lists(st.binary(max_size=40)), st.lists(st.integers(0, 400)))
def test_frames_come_out_whole_however_the_stream_is_cut(frames: list[bytes], cuts: list[int]) -> None:
    stream = b"".join(header(frame) + frame for frame in frames)
    reader = FrameReader()

    pieces = [stream[start:stop] for start, stop in pairwise([0, *sorted(cuts), None])]

    assert [frame for piece in pieces for frame in reader.feed(piece)] == frames


def test_a_frame_over_the_limit_is_refused_on_its_length_alone() -> None:
    with pytest.raises(FrameError):
        FrameReader().feed(struct.pack("!I", MAX_FRAME_BYTES + 1))


def test_a_frame_over_the_limit_cannot_be_sent() -> None:
    with pytest.raises(FrameError):
        header(bytes(MAX_FRAME_BYTES + 1))


def test_a_claimed_length_allocates_nothing() -> None:
    tracemalloc.start()
    frames = FrameReader().feed(struct.pack("!I", MAX_FRAME_BYTES) + b"x")
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert frames == []
    assert peak_bytes < MAX_FRAME_BYTES // 32
