"""Takes a tile of queries from scores to partial results, over a KV cache of 8 bits.

`tiles.byte_attention` has the arithmetic.
"""

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats
from relay.backend.kernels.attention_scratch import (
    IN_PLACE,
    PLACE,
    START,
    STOP,
    TOP,
    Attention,
    Scratch,
    gather,
)
from relay.backend.kernels.jit import inline
from relay.backend.kernels.simd import (
    LANES,
    address,
    call_tile,
    load,
    peek_as,
    prefetch,
    store,
)
from relay.backend.tiles.byte_attention import BLOCK_POSITIONS, SEGMENT_BLOCKS


@inline
def mix_bytes(
    how: Attention,
    head: tuple[int, int, int],
    count: int,
    last_slot: int,
    to_next: int,
    scratch: Scratch,
    partials: Floats,
) -> None:
    """From a tile's scores to its partial results. Blocks that are in place are summed for all at once."""
    first_block, stop_block = last_slot, 0
    for query in range(count):
        bounds = scratch.bounds[query]
        own_stop = _weigh_bytes(how, scratch, query, partials[bounds[PLACE]])
        first_block, stop_block = (
            min(first_block, bounds[START] // BLOCK_POSITIONS),
            max(stop_block, own_stop),
        )
    blocks, levels = (first_block, stop_block, last_slot // PAGE_SLOTS), scratch.levels
    weights = address(levels, 0), levels.strides[0], address(scratch.units, 0)
    call_tile(how.tiles.mix, (*head, count, *blocks, address(scratch.sums, 0), *weights, to_next))
    for query in range(count):
        bounds, sums = scratch.bounds[query], scratch.sums[query]
        if bounds[IN_PLACE] < bounds[STOP]:
            _mix_branch(how, head, scratch, query)
        partial = partials[bounds[PLACE]]
        for at in range(0, how.value_width, LANES):
            store(partial, at, load(sums, at, LANES))


@inline
def _weigh_bytes(how: Attention, scratch: Scratch, query: int, partial: Floats) -> int:
    """Returns where its blocks that are in place stop. The others' units move to `own_units`."""
    bounds, scales, units = scratch.bounds[query], scratch.value_scales, scratch.units[query]
    start, in_place, stop = bounds[START], bounds[IN_PLACE], bounds[STOP]
    if in_place < stop:
        gather(scratch, query)
        for at in range(start, in_place, LANES):
            store(scales[1], at, load(scales, at, LANES))
        for position in range(in_place, stop):
            scales[1, position] = scales[0, scratch.paths[query, position]]
    for at in range(0, len(partial), LANES):
        prefetch(partial, at)
    given = address(scratch.weights[query], 0), address(scales[1 if in_place < stop else 0], 0)
    results = address(scratch.levels[query], 0), address(units, 0), address(partial, len(partial) + TOP)
    call_tile(how.tiles.weigh, (start, stop, *given, *results))
    if in_place == stop:
        return int((stop - 1) // BLOCK_POSITIONS + 1)
    for index in range(in_place // BLOCK_POSITIONS % SEGMENT_BLOCKS, SEGMENT_BLOCKS):
        scratch.own_units[query, index], units[index] = units[index], 0
    return int(in_place // BLOCK_POSITIONS)


@inline
def _mix_branch(how: Attention, head: tuple[int, int, int], scratch: Scratch, query: int) -> None:
    """Add a query's blocks that are not wholly in place."""
    bounds, entries, path = scratch.bounds[query], scratch.entries, scratch.paths[query]
    in_place, stop = bounds[IN_PLACE], bounds[STOP]
    for block in range(in_place // BLOCK_POSITIONS, (stop - 1) // BLOCK_POSITIONS + 1):
        position, count = max(block * BLOCK_POSITIONS, bounds[START]), 0
        while position < min(stop, (block + 1) * BLOCK_POSITIONS):
            slot, word = position, peek_as(scratch.levels[query], position // 4 * 2, np.uint32)
            if position % 4 == 0 and position + 4 <= in_place:
                position += 4
            else:
                slot = position if position < in_place else path[position]
                word = np.uint32((word >> 8 * (position % 4) & 255) << 8 * (slot % 4))
                position += 1
            entries[count, 0], entries[count, 1] = slot // 4, word
            count += 1
        unit = address(scratch.own_units[query], block % SEGMENT_BLOCKS)
        call_tile(
            how.tiles.mix_path, (*head, 1, address(entries, 0), count, address(scratch.sums[query], 0), unit)
        )
