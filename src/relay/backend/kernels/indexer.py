"""DeepSeek's indexer, which chooses the keys that a row attends to (journal/sparse-attention.md).

Each row leaves one small key in the KV cache. A later row has a query and a *share* for each of the indexer's
heads, and scores that key by the sum of `share * max(query @ key, 0)`. It chooses the best of its own path,
and of equals the earlier. So its choice depends on its path alone.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.byte_heads import round_query, spread
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.products import Matrices, multiply, plain_routes
from relay.backend.kernels.rowwise import norm, rotate_heads, rotate_neighbours, row_threads
from relay.backend.kernels.simd import (
    LANES,
    address,
    call_tile,
    if_above,
    load,
    splat,
    store,
    sum_lanes,
    to_bits,
)
from relay.backend.kernels.slots import Slots, locate, position_of, write_key
from relay.backend.kernels.thread_pool import for_each
from relay.backend.tiles.indexer import BROKEN_RANK, LEAST_RANK

KEY_EPSILON = 1e-6
TASK_PAGES = 128  # Their keys stay in a core's cache while a batch's rows take turns at them.


class IndexerWeights(NamedTuple):
    """Fields from `first_words` on have a row for each layer of the range."""

    tile: int
    heads: int
    width: int
    piece: int  # How many of a head's numbers are rotated together, if they are rounded to bytes.
    adjacent_pairs: bool
    first_words: NDArray[np.int64]  # Where its keys start in a page.
    gains: Floats
    biases: Floats


@inner
def _turn(weights: IndexerWeights, head: Floats, turns: Floats) -> None:
    if weights.adjacent_pairs:
        rotate_neighbours(head, turns, head)
    else:
        rotate_heads(head, 1, weights.width, turns)
    if weights.piece:
        spread(head, weights.piece)


@for_each
def store_index_key(
    row: int, weights: IndexerWeights, layer: int, cache: Slots, rows: Rows, rotary: Floats, projected: Floats
) -> None:
    """Each row of `projected` ends with its key, and then its shares."""
    key, total = projected[row, -weights.heads - weights.width : -weights.heads], splat(0.0, LANES)
    for at in range(0, len(key), LANES):
        total = total + load(key, at, LANES)
    mean = sum_lanes(total) / np.float32(len(key))
    for at in range(0, len(key), LANES):
        store(key, at, load(key, at, LANES) - mean)
    norm(key, 0, weights.gains[layer], KEY_EPSILON, key)
    for at in range(0, len(key), LANES):
        store(key, at, load(key, at, LANES) + load(weights.biases[layer], at, LANES))
    _turn(weights, key, rotary[position_of(cache, rows, row)])
    page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
    place = cache.index_keys[page, weights.first_words[layer], 4 * offset :]
    write_key(place, 4 * PAGE_SLOTS, 1 if weights.piece else 4, key)


@for_each
def _prepare_queries(
    row: int,
    weights: IndexerWeights,
    cache: Slots,
    rows: Rows,
    rotary: Floats,
    projected: Floats,
    queries: Floats,
) -> None:
    """A rounded query's scale goes into its share."""
    shares = projected[row, -weights.heads :]
    for head in range(weights.heads):
        query = queries[row, head * weights.width : (head + 1) * weights.width]
        _turn(weights, query, rotary[position_of(cache, rows, row)])
        if weights.piece:
            round_query(query)
            shares[head] *= query[len(query) // 4]


@for_each
def _rank(
    index: int,
    weights: IndexerWeights,
    layer: int,
    cache: Slots,
    rows: Rows,
    projected: Floats,
    queries: Floats,
    most: int,
    ranks: Ints,
) -> None:
    """Some pages for one row, by slot. Slots that are not on its path get ranks that are never read."""
    task, row = divmod(index, len(ranks))
    first, last = task * TASK_PAGES, min((task + 1) * TASK_PAGES - 1, rows.slots[row] // PAGE_SLOTS)
    if position_of(cache, rows, row) >= most:
        keys = address(cache.index_keys[0, weights.first_words[layer]], 0), cache.index_keys.strides[0]
        pages = address(cache.tables[rows.sequences[row]], 0), first, last
        given = address(queries[row], 0), address(projected[row, -weights.heads :], 0)
        call_tile(weights.tile, (*keys, *pages, *given, address(ranks[row], 0)))


@inline
def _count_above(ranks: Ints, stop: int, threshold: int) -> int:
    counts = to_bits(splat(0.0, LANES))
    for at in range(0, stop, LANES):
        counts = counts + if_above(load(ranks, at, LANES), threshold, 1, 0)
    return int(sum_lanes(counts))


@inline
def _threshold(ranks: Ints, stop: int, count: int) -> tuple[int, int]:
    """The best `count` are those above the first number, and so many of those that equal it."""
    low, high, above = LEAST_RANK, BROKEN_RANK, 0
    while high - low > 1 and above < count:
        middle = (low + high) // 2
        found = _count_above(ranks, stop, middle)
        if found > count:
            low = middle
        else:
            high, above = middle, found
    return high, count - above


@for_each
def _pick(
    row: int, cache: Slots, rows: Rows, all_ranks: Ints, paths: Ints, compressed: Floats, chosen: Ints
) -> None:
    ranks, path, out = all_ranks[row], paths[row], chosen[row]
    slot, stop = rows.slots[row], position_of(cache, rows, row) + 1
    in_place, threshold, ties, count = stop, LEAST_RANK, stop, 0
    while in_place > 0 and slot >= in_place:
        in_place -= 1
        path[in_place] = slot
        slot -= cache.parent_offsets[locate(cache.tables, rows.sequences[row], slot)]
    if stop > len(out):
        for position in range(in_place, stop):
            ranks[position] = ranks[path[position]]
        ranks[stop : stop + LANES] = LEAST_RANK
        threshold, ties = _threshold(ranks, stop, len(out))
        if _count_above(ranks, stop, BROKEN_RANK - 1):  # The row's output must show it: see `nan_guard`.
            compressed[row, 0] = np.nan
    for position in range(stop):
        if ranks[position] > threshold or (ranks[position] == threshold and ties > 0):
            ties -= ranks[position] == threshold
            out[count] = position if position < in_place else path[position]
            count += 1


@kernel
def choose(
    weights: IndexerWeights,
    layer: int,
    matrices: Matrices,
    cache: Slots,
    rows: Rows,
    rotary: Floats,
    projected: Floats,
    compressed: Floats,
    chosen: Ints,
    threads: int,
) -> None:
    """Each row of `chosen` gets slots, in the order of their positions. A short path is chosen whole."""
    count, most, tasks = len(chosen), chosen.shape[1], rows.slots.max() // (TASK_PAGES * PAGE_SLOTS) + 1
    room = np.empty((2, count, tasks * TASK_PAGES * PAGE_SLOTS + LANES), np.int32)
    is_needed = rows.slots.max() >= most
    if is_needed:
        queries = np.empty((count, weights.heads * weights.width), np.float32)
        multiply(matrices, compressed, plain_routes(count), queries, threads)
        few = row_threads(queries, threads)
        _prepare_queries(few, count, (weights, cache, rows, rotary, projected, queries))
        _rank(threads, tasks * count, (weights, layer, cache, rows, projected, queries, most, room[0]))
    _pick(threads if is_needed else 1, count, (cache, rows, room[0], room[1], compressed, chosen))
