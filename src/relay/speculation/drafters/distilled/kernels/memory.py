"""The drafter's own KV cache. It lies in the stage's pages, so it is rolled back and shared with them.

Reading it is much of a draft's time, so each float is a *word* that holds two bfloat16s: a column from the
first half of a vector, and the same column from the second. In order, a slot has:

- keys: one for each attention head, then the correction's, then the correction's flag (a plain float);
- values: one for each head, then the correction's error, then each head's half of a key for the row's
  children.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.drafter_slots import HEAD_WIDTH, attention_heads, correction_key_width, error_words
from relay.backend.interface import Floats, Rows
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.simd import Vector, from_bits, to_bits
from relay.backend.kernels.slots import Slots, locate
from relay.model.config import Config

HEAD_WORDS = HEAD_WIDTH // 2
HALF_BITS = 16
UPPER_HALF, ROUNDING = 0xFFFF0000, 0x8000


class Layout(NamedTuple):
    """Where each part starts among a slot's words."""

    heads: int
    correction: int  # The same in keys and in values.
    flag: int
    for_children: int

    @staticmethod
    def of(config: Config) -> "Layout":
        heads = attention_heads(config)
        start = heads * HEAD_WORDS
        return Layout(heads, start, start + correction_key_width(config) // 2, start + error_words(config))


@kernel
def clear(cache: Slots, rows: Rows) -> None:
    for row in range(len(rows.slots)):
        page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
        cache.drafter_keys[page, :, offset] = 0
        cache.drafter_values[page, offset] = 0


@inner
def write(vector: Floats, words: Floats) -> None:
    """Round a vector to bfloat16, and pack it into the leading `words`."""
    count = len(vector) // 2
    for at in range(count):
        upper = (np.float32(vector[at]).view(np.uint32) + ROUNDING) & UPPER_HALF
        lower = (np.float32(vector[count + at]).view(np.uint32) + ROUNDING) >> HALF_BITS
        words[at] = np.uint32(upper | lower).view(np.float32)


@inner
def read(words: Floats, vector: Floats) -> None:
    count = len(vector) // 2
    for at in range(count):
        bits = np.float32(words[at]).view(np.uint32)
        vector[at] = np.uint32(bits & UPPER_HALF).view(np.float32)
        vector[count + at] = np.uint32(bits << HALF_BITS).view(np.float32)


@inline
def unpack(words: Vector) -> tuple[Vector, Vector]:
    """Columns from the first half of a vector, and from the second."""
    bits = to_bits(words)
    return from_bits(bits & UPPER_HALF), from_bits(bits << HALF_BITS)
