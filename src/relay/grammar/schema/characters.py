"""Characters as ranges of code points, and what the first bytes of one may still become."""

import re
from collections.abc import Iterable
from functools import lru_cache

Ranges = tuple[tuple[int, int], ...]  # Each is closed.

QUOTE, BACKSLASH = b'"\\'
LAST = 0x10FFFF
ALL: Ranges = ((0, 0xD7FF), (0xE000, LAST))  # No text holds a surrogate.
MUST_ESCAPE: Ranges = ((0, 0x1F), (QUOTE, QUOTE), (BACKSLASH, BACKSLASH))
NEED_HEX: Ranges = ((0, 0x07), (0x0B, 0x0B), (0x0E, 0x1F))  # They have no short escape.

_ESCAPES = dict(zip(b'"\\/bfnrt', b'"\\/\b\f\n\r\t', strict=True))
_HEX_ESCAPES = re.compile(rb"(\\u[0-9a-fA-F]{4})?(\\(u[0-9a-fA-F]{0,4})?)?")
HIGH_HALVES, LOW_HALVES = ((0xD800, 0xDBFF),), ((0xDC00, 0xDFFF),)
_LEAST_BY_SIZE = {2: 0x80, 3: 0x800, 4: 0x10000}


def common(first: Ranges, second: Ranges) -> Ranges:
    return tuple((max(a, c), min(b, d)) for a, b in first for c, d in second if a <= d and c <= b)


def all_but(ranges: Iterable[tuple[int, int]]) -> Ranges:
    found, low = [], 0
    for first, last in (*sorted(ranges), (LAST + 1, LAST + 1)):
        if low < first:
            found.append((low, first - 1))
        low = max(low, last + 1)
    return tuple(found)


@lru_cache(4096)
def of_escape(written: bytes) -> int | Ranges:
    """The character that a JSON escape stands for, or those that its beginning may become."""
    if len(written) == 1:
        return ALL
    if len(written) == 2 and written[1] in _ESCAPES:
        return _ESCAPES[written[1]]
    if not _HEX_ESCAPES.fullmatch(written):
        return ()
    first = _of_hex(written[2:6])
    alone = common(first, ALL)
    if alone and len(written) == 6:
        return alone[0][0]
    paired = tuple(
        (of_halves(a, c), of_halves(b, d))
        for a, b in common(first, HIGH_HALVES)
        for c, d in common(_of_hex(written[8:]), LOW_HALVES)
    )
    return paired[0][0] if paired and len(written) == 12 else alone + paired


@lru_cache(4096)
def of_utf8(written: bytes) -> int | Ranges:
    """The character that these bytes are, or those that they may become."""
    if (lead := written[0]) < 0x80:
        return lead
    size = 2 if 0xC2 <= lead < 0xE0 else 3 if 0xE0 <= lead < 0xF0 else 4 if 0xF0 <= lead < 0xF5 else 0
    if not size or any(each >> 6 != 2 for each in written[1:]):
        return ()
    code, missing_bits = lead & 0x7F >> size, 6 * (size - len(written))
    for each in written[1:]:
        code = code << 6 | each & 0x3F
    reached = ((code << missing_bits, (code + 1 << missing_bits) - 1),)
    ranges = common(common(reached, ((_LEAST_BY_SIZE[size], LAST),)), ALL)
    return code if ranges and not missing_bits else ranges


def first_bytes(ranges: Ranges) -> set[int]:
    """Those with which JSON's usual spellings of these characters begin, and maybe a few more."""
    found = {BACKSLASH} if common(ranges, MUST_ESCAPE) else set()
    for first, last in ranges:
        found.update(range(chr(first).encode()[0], chr(last).encode()[0] + 1))
    return found


def of_halves(high: int, low: int) -> int:
    return 0x10000 + (high - 0xD800 << 10) + low - 0xDC00


def _of_hex(digits: bytes) -> Ranges:
    return ((int(digits.ljust(4, b"0"), 16), int(digits.ljust(4, b"f"), 16)),)
