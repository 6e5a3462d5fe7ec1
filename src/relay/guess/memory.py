"""The early head's memory: keys and values for every row, in one extra plane of the stage's cache.

The last key head is made from the row's *parent*, so that one look can find what followed a like
context. The tail's feedback is added once the row is verified; the last value says whether it has
been, so it is never added twice.

The plane has the layout of the model's own, so it is rewound, shared and exported with them. But
neighbouring key heads may be *joined* into one wider head, which guesses better. And since reading
the memory is most of a guess's time, each float of the plane is a *word* that holds two bfloat16s:
a column from the first half of a joined head, and one from the second.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.guess.parts import Linear, Tensors, normed, project
from relay.guess.shape import FEEDBACK_STEPS, Shape
from relay.model.interface import PAGE_CELLS, Floats, Rows
from relay.model.kernels.cells import KEYS, VALUES, Cells, locate, rotate
from relay.model.kernels.jit import inline, inner, kernel
from relay.model.kernels.simd import Vector, from_bits, to_bits
from relay.model.layers import LayerRange

HALF_BITS = 16
UPPER_HALF, ROUNDING = 0xFFFF0000, 0x8000


class Plane(NamedTuple):
    """Where the memory lies. A joined head takes the place of the first of its key heads."""

    number: int  # Among the cache's planes.
    heads: int  # Joined ones.
    joined: int  # Key heads in each.
    words: int  # In one cell's key, or value, for one joined head.


class Memory(NamedTuple):
    plane: Plane
    rotary: Floats
    own: Linear
    parent: Linear
    feedback_gain: Floats

    @staticmethod
    def load(tensors: Tensors, shape: Shape, layers: LayerRange) -> "Memory":
        config, joined = layers.checkpoint.config, shape.joined_heads
        return Memory(
            Plane(layers.count, config.key_heads // joined, joined, joined * config.head_width // 2),
            layers.weights.rotary,
            Linear.load(tensors, "own"),
            Linear.load(tensors, "parent"),
            tensors["feedback_gain"] / np.float32(FEEDBACK_STEPS),
        )


@kernel
def note(memory: Memory, cache: Cells, rows: Rows, states: Floats, threads: int) -> None:
    own = project(memory.own, normed(states), threads)
    parents = project(memory.parent, normed(_parent_outputs(cache, rows)), threads)
    entries, head_width = _blank(memory.plane, rows), parents.shape[1]
    own_keys = entries.shape[1] // 2 - head_width
    for row in range(len(entries)):
        for at in range(own.shape[1]):
            entries[row, at if at < own_keys else at + head_width] = own[row, at]
        for at in range(head_width):
            entries[row, own_keys + at] = parents[row, at]
    rotate(cache, rows, memory.rotary, entries, cache.planes.shape[2])
    for row in range(len(entries)):
        _write(memory.plane, cache, rows.sequences[row], rows.cells[row], entries[row])


@kernel
def skip(plane: Plane, cache: Cells, rows: Rows) -> None:
    entries = _blank(plane, rows)
    for row in range(len(entries)):
        _write(plane, cache, rows.sequences[row], rows.cells[row], entries[row])


@kernel
def absorb(memory: Memory, cache: Cells, rows: Rows, feedback: NDArray[np.int8]) -> None:
    changes = _blank(memory.plane, rows)
    unreached = changes.shape[1] - feedback.shape[1]
    for row in range(len(changes)):
        for at in range(feedback.shape[1]):
            changes[row, unreached + at] = feedback[row, at] * memory.feedback_gain[at]
        changes[row, -1] = 1
    rotate(cache, rows, memory.rotary, changes, cache.planes.shape[2])
    entry = np.empty(changes.shape[1], np.float32)
    for row in range(len(changes)):
        _read(memory.plane, cache, rows.sequences[row], rows.cells[row], entry)
        if entry[-1] == 0:
            for at in range(len(entry)):
                entry[at] += changes[row, at]
            _write(memory.plane, cache, rows.sequences[row], rows.cells[row], entry)


@inline
def unpack(words: Vector) -> tuple[Vector, Vector]:
    """Columns from the first half of a head, and from the second."""
    bits = to_bits(words)
    return from_bits(bits & UPPER_HALF), from_bits(bits << HALF_BITS)


@kernel
def _blank(plane: Plane, rows: Rows) -> Floats:
    """An *entry* for each row: all its keys, then all its values."""
    return np.zeros((len(rows.cells), 2 * plane.heads * 2 * plane.words), np.float32)


@kernel
def _parent_outputs(cache: Cells, rows: Rows) -> Floats:
    """What the stage returned for each row's parent; zeros for a sequence's first row."""
    out = np.zeros((len(rows.cells), cache.outputs.shape[2]), np.float32)
    for row in range(len(out)):
        parent = rows.cells[row] - rows.backs[row]
        if parent >= 0:
            page, slot = locate(cache.tables, rows.sequences[row], parent)
            for at in range(out.shape[1]):
                out[row, at] = cache.outputs[page, slot, at]
    return out


@inline
def _to_word(first: float, second: float) -> np.float32:
    upper = (np.float32(first).view(np.uint32) + ROUNDING) & UPPER_HALF
    lower = (np.float32(second).view(np.uint32) + ROUNDING) >> HALF_BITS
    return np.uint32(upper | lower).view(np.float32)


@inline
def _from_word(word: float) -> tuple[np.float32, np.float32]:
    bits = np.float32(word).view(np.uint32)
    return np.uint32(bits & UPPER_HALF).view(np.float32), np.uint32(bits << HALF_BITS).view(np.float32)


@inner
def _write(plane: Plane, cache: Cells, sequence: int, cell: int, entry: Floats) -> None:
    page, slot = locate(cache.tables, sequence, cell)
    for head in range(plane.heads):
        parts = cache.planes[page, plane.number, head * plane.joined]
        first_value = slot * (parts.shape[1] // PAGE_CELLS)
        for at in range(plane.words):
            key, value = 2 * head * plane.words + at, 2 * (plane.heads + head) * plane.words + at
            parts[KEYS, at * PAGE_CELLS + slot] = _to_word(entry[key], entry[key + plane.words])
            parts[VALUES, first_value + at] = _to_word(entry[value], entry[value + plane.words])


@inner
def _read(plane: Plane, cache: Cells, sequence: int, cell: int, entry: Floats) -> None:
    page, slot = locate(cache.tables, sequence, cell)
    for head in range(plane.heads):
        parts = cache.planes[page, plane.number, head * plane.joined]
        first_value = slot * (parts.shape[1] // PAGE_CELLS)
        for at in range(plane.words):
            key, value = 2 * head * plane.words + at, 2 * (plane.heads + head) * plane.words + at
            entry[key], entry[key + plane.words] = _from_word(parts[KEYS, at * PAGE_CELLS + slot])
            entry[value], entry[value + plane.words] = _from_word(parts[VALUES, first_value + at])
