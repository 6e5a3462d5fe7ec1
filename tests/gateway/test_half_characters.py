"""Half a character in a body is read as U+FFFD, in little more memory than a whole one (P96)."""

import json
import tracemalloc

import pytest

from relay.front.body.fields import read_json


@pytest.mark.parametrize(
    ("written", "read"),
    [
        (rb"\ud83d \ude00", "\ufffd \ufffd"),
        (rb"\uD83D\uD83D\uDE00\uDE00", "\ufffd\U0001f600\ufffd"),
        (rb"\\ud83d\\\ude00", "\\ud83d\\\ufffd"),
    ],
)
def test_only_halves_are_replaced(written: bytes, read: str) -> None:
    assert read_json(b'"%b"' % written) == (read, True)


def test_one_beside_a_large_picture_costs_a_few_copies_of_it() -> None:
    body = json.dumps({"picture": "QUJD" * 2**20, "text": "\U0001f600\ud83d"}).encode()

    tracemalloc.start()
    try:
        read_json(body)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert peak_bytes < 5 * len(body)
