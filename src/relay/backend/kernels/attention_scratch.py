"""A layer's settings for attention, and the memory in which a thread attends."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Floats, Ints
from relay.backend.kernels.jit import inline, kernel
from relay.backend.kernels.simd import (
    LANES,
)
from relay.backend.tiles.attention import MAX_SCORED_PAGES, AttentionTiles
from relay.backend.tiles.byte_attention import BLOCK_POSITIONS, SEGMENT_BLOCKS

TOP, TOTAL = -2, -1  # A partial result is its sums, and ends with its largest score and its total weight.
# The columns of `Scratch.bounds`: where a query's partial result is, and its range of positions within the
# segment. Below `IN_PLACE`, each position is in the slot of the same number.
PLACE, START, IN_PLACE, STOP = range(4)


class Attention(NamedTuple):
    """The settings of one layer's attention."""

    tiles: AttentionTiles
    heads: int
    key_heads: int
    head_width: int
    value_width: int
    group: int  # How many heads a task has. They share a key head.
    scale: float
    piece: int  # How many of a head's numbers are rotated together, if they are rounded to bytes.
    segment: int  # How many positions a segment has.
    window: int  # How many positions a query sees at most.
    windowed: bool  # Whether its keys and values are in `Slots.window_kv`.
    first_head: int  # Where this layer's key heads start in a page.
    sinks: Floats  # For each head, if the model has them.
    turns: Floats  # The rotary table, if the keys have lost their centres. See `balance`.


class Scratch(NamedTuple):
    """One thread's memory, with a row for each query of a tile."""

    queries: Floats
    weights: Floats  # By slot at first, then by position.
    paths: Ints  # The slot at each position, past those that are in place.
    bounds: NDArray[np.int64]
    sums: Floats
    # The rest is for integers only.
    value_scales: Floats  # By slot, and then by position for one query.
    levels: NDArray[np.uint16]  # The weights, each times its value's scale, rounded...
    units: Floats  # ...to multiples of this. Bytes have one for each block of the segment, and...
    own_units: Floats  # ...these for the blocks that are not in place, whose...
    entries: Ints  # ...slots are listed here.


@kernel
def new_scratch(how: Attention, last_slot: int) -> Scratch:
    slots = (last_slot // PAGE_SLOTS + MAX_SCORED_PAGES + 1 | 1) * PAGE_SLOTS
    queries, whole_slots = how.tiles.queries, slots * how.tiles.is_whole
    return Scratch(
        np.zeros((queries, how.head_width), np.float32),
        np.empty((queries, slots), np.float32),
        np.empty((queries, slots), np.int32),
        np.empty((queries, 4), np.int64),
        np.zeros((queries + LANES, how.head_width), np.float32),  # Read in whole vectors.
        np.empty((2, whole_slots), np.float32),
        np.empty((queries, whole_slots), np.uint16),
        np.zeros((queries, SEGMENT_BLOCKS), np.float32),
        np.empty((queries, SEGMENT_BLOCKS), np.float32),
        np.empty((BLOCK_POSITIONS, 2), np.int32),
    )


@inline
def gather(scratch: Scratch, query: int) -> None:
    """Bring a query's scores into position order."""
    weights, bounds = scratch.weights[query], scratch.bounds[query]
    for position in range(bounds[IN_PLACE], bounds[STOP]):
        weights[position] = weights[scratch.paths[query, position]]
