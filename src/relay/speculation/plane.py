"""How the early head stores things for each slot: in extra planes of the stage's cache.

They have the layout of the model's own planes, so they are rewound, shared and exported with them.
But reading them is most of a draft's time, so each float is a *word* that holds two bfloat16s: a
column from the first half of a head, and one from the second. A slot's *entry* is all its keys and
then all its values, unpacked.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.simd import Vector, from_bits, to_bits
from relay.backend.kernels.slots import KEYS, VALUES, Slots, locate

HALF_BITS = 16
UPPER_HALF, ROUNDING = 0xFFFF0000, 0x8000


class Plane(NamedTuple):
    number: int  # Among the cache's planes.
    heads: int
    spacing: int  # In the model's key heads, from one of these heads to the next.
    words: int  # In one head of a slot's keys, or of its values.


@kernel
def blank_entries(plane: Plane, count: int) -> Floats:
    return np.zeros((count, 2 * plane.heads * 2 * plane.words), np.float32)


@kernel
def clear(plane: Plane, cache: Slots, rows: Rows) -> None:
    entry = blank_entries(plane, 1)[0]
    for row in range(len(rows.slots)):
        write_entry(plane, cache, rows, row, entry)


@inner
def write_entry(plane: Plane, cache: Slots, rows: Rows, row: int, entry: Floats) -> None:
    page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
    for head in range(plane.heads):
        parts = cache.planes[page, plane.number, head * plane.spacing]
        first_value = offset * (parts.shape[1] // PAGE_SLOTS)
        for at in range(plane.words):
            key, value = _columns(plane, head, at)
            parts[KEYS, at * PAGE_SLOTS + offset] = _to_word(entry[key], entry[key + plane.words])
            parts[VALUES, first_value + at] = _to_word(entry[value], entry[value + plane.words])


@inner
def read_entry(plane: Plane, cache: Slots, rows: Rows, row: int, entry: Floats) -> None:
    page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
    for head in range(plane.heads):
        parts = cache.planes[page, plane.number, head * plane.spacing]
        first_value = offset * (parts.shape[1] // PAGE_SLOTS)
        for at in range(plane.words):
            key, value = _columns(plane, head, at)
            entry[key], entry[key + plane.words] = _from_word(parts[KEYS, at * PAGE_SLOTS + offset])
            entry[value], entry[value + plane.words] = _from_word(parts[VALUES, first_value + at])


@inline
def read_flag(plane: Plane, cache: Slots, sequence: int, slot: int) -> float:
    """The last column of the first head's key, without the cost of reading the whole entry."""
    page, offset = locate(cache.tables, sequence, slot)
    return float(_from_word(cache.planes[page, plane.number, 0, KEYS, _flag_word(plane, offset)])[1])


@kernel
def clear_flags(plane: Plane, cache: Slots, rows: Rows) -> None:
    """The rest of these entries then means nothing."""
    for row in range(len(rows.slots)):
        page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
        cache.planes[page, plane.number, 0, KEYS, _flag_word(plane, offset)] = 0


@inline
def unpack(words: Vector) -> tuple[Vector, Vector]:
    """Columns from the first half of a head, and from the second."""
    bits = to_bits(words)
    return from_bits(bits & UPPER_HALF), from_bits(bits << HALF_BITS)


@inline
def _columns(plane: Plane, head: int, word: int) -> tuple[int, int]:
    """Where in an entry the first half of a head's key word is, and of its value word."""
    return 2 * head * plane.words + word, 2 * (plane.heads + head) * plane.words + word


@inline
def _flag_word(plane: Plane, offset: int) -> int:
    return (plane.words - 1) * PAGE_SLOTS + offset


@inline
def _to_word(first: float, second: float) -> np.float32:
    upper = (np.float32(first).view(np.uint32) + ROUNDING) & UPPER_HALF
    lower = (np.float32(second).view(np.uint32) + ROUNDING) >> HALF_BITS
    return np.uint32(upper | lower).view(np.float32)


@inline
def _from_word(word: float) -> tuple[np.float32, np.float32]:
    bits = np.float32(word).view(np.uint32)
    return np.uint32(bits & UPPER_HALF).view(np.float32), np.uint32(bits << HALF_BITS).view(np.float32)
