"""The early head's memory: keys and values for every row, which its attention reads.

The last key head is made from the row's *parent*, so that one look can find what followed a like
context. Neighbouring key heads may be *joined* into one wider head, which drafts better. The tail's
feedback is added once the row is verified; the last value says whether it has been, so it is never
added twice.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats, Rows
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.slots import Slots, locate, read_output, rotate
from relay.backend.layers import LayerRange
from relay.speculation.parts import Linear, Tensors, normed, project
from relay.speculation.plane import Plane, blank_entries, read_entry, write_entry
from relay.speculation.shape import FEEDBACK_STEPS, Shape


class Memory(NamedTuple):
    plane: Plane
    rotary: Floats
    own: Linear
    parent: Linear
    feedback_gain: Floats

    @staticmethod
    def load(tensors: Tensors, shape: Shape, layers: LayerRange, plane: int) -> "Memory":
        config, joined = layers.checkpoint.config, shape.joined_heads
        return Memory(
            Plane(plane, config.key_heads // joined, joined, joined * config.head_width // 2),
            layers.weights.rotary,
            Linear.load(tensors, "own"),
            Linear.load(tensors, "parent"),
            tensors["feedback_gain"] / np.float32(FEEDBACK_STEPS),
        )


@kernel
def note(memory: Memory, cache: Slots, rows: Rows, states: Floats, threads: int) -> None:
    own = project(memory.own, normed(states), threads)
    parents = project(memory.parent, normed(_parent_outputs(cache, rows)), threads)
    entries, head_width = blank_entries(memory.plane, len(rows.slots)), parents.shape[1]
    own_keys = entries.shape[1] // 2 - head_width
    for row in range(len(entries)):
        for at in range(own.shape[1]):
            entries[row, at if at < own_keys else at + head_width] = own[row, at]
        for at in range(head_width):
            entries[row, own_keys + at] = parents[row, at]
    rotate(cache, rows, memory.rotary, entries, cache.planes.shape[2])
    for row in range(len(entries)):
        write_entry(memory.plane, cache, rows, row, entries[row])


@kernel
def absorb(memory: Memory, cache: Slots, rows: Rows, feedback: NDArray[np.int8]) -> None:
    changes = blank_entries(memory.plane, len(rows.slots))
    unreached = changes.shape[1] - feedback.shape[1]
    for row in range(len(changes)):
        for at in range(feedback.shape[1]):
            changes[row, unreached + at] = feedback[row, at] * memory.feedback_gain[at]
        changes[row, -1] = 1
    rotate(cache, rows, memory.rotary, changes, cache.planes.shape[2])
    entry = np.empty(changes.shape[1], np.float32)
    for row in range(len(changes)):
        read_entry(memory.plane, cache, rows, row, entry)
        if entry[-1] == 0:
            for at in range(len(entry)):
                entry[at] += changes[row, at]
            write_entry(memory.plane, cache, rows, row, entry)


@kernel
def _parent_outputs(cache: Slots, rows: Rows) -> Floats:
    """What the stage returned for each row's parent; zeros for a sequence's first row."""
    out = np.zeros((len(rows.slots), cache.outputs.shape[2] // cache.number_bytes), np.float32)
    for row in range(len(out)):
        parent = rows.slots[row] - rows.backs[row]
        if parent >= 0:
            page, offset = locate(cache.tables, rows.sequences[row], parent)
            read_output(cache, page, offset, out[row])
    return out
