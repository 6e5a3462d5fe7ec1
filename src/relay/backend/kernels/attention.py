"""Paged tree attention, whose bits do not depend on where a sequence's rows lie in the KV cache.

A query scores slots a page at a time. Its ancestors' scores are then gathered into position order, and the
softmax and the sum of values run in that order. So unrelated slots may hold anything.

As in flash decoding, positions are cut into *segments* of a fixed length. Each gets a softmax of its own, and
these are merged in order. So all threads can work for one long sequence, and the bits do not depend on how
many did.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.attention_plan import Plan, plan_reads
from relay.backend.kernels.byte_heads import round_query, spread
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import EXP_RANGE, exp, exp_of, largest
from relay.backend.kernels.rounding import TOP as TOP_LEVEL
from relay.backend.kernels.rounding import level, levels, scale_by_length, scale_for
from relay.backend.kernels.rowwise import row_threads
from relay.backend.kernels.simd import (
    LANES,
    address,
    call_tile,
    fma,
    lane,
    load,
    low_halves,
    peek_as,
    prefetch,
    splat,
    store,
    sum_lanes,
    to_bits,
    to_float,
)
from relay.backend.kernels.slots import Slots, locate, position_of
from relay.backend.kernels.thread_pool import Tickets, for_each, take_tickets, together
from relay.backend.tiles.attention import MAX_SCORED_PAGES, AttentionTiles
from relay.backend.tiles.byte_attention import BLOCK_POSITIONS, SEGMENT_BLOCKS

TASK_ROWS, TASK_QUERIES = 16, 64  # A bundle has up to the first many rows, or more to reach the second.
CLAIMS = 8  # Each thread takes its share of the tasks in about this many runs of heads.
# The first is for each sequence, and is passed only to keep a bundle's rows together.
PARTIAL_FLOATS, MAX_PARTIAL_FLOATS = 2**21, 2**25
# Below this many slots times query floats, waking threads costs more than it saves.
THREADED_PRODUCTS = 150_000
TOP, TOTAL = -2, -1  # A partial result is its sums, and ends with its largest score and its total weight.
# The columns of `Scratch.bounds`: a query's row and head, and its range of positions within the segment.
# Below `IN_PLACE`, each position is in the slot of the same number.
ROW, HEAD, START, IN_PLACE, STOP = range(5)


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


class Task(NamedTuple):
    """The queries of a run of rows for one group of heads, over one segment. See `attention_plan`."""

    rows: NDArray[np.int64]
    first_head: int
    segment: int
    is_followed: bool  # Whether this thread goes on to the next heads.


@inner
def prepare_query(how: Attention, query: Floats) -> None:
    """Scale it, and if the keys are integers replace it with its own, followed by their scale."""
    for at in range(len(query)):
        query[at] *= np.float32(how.scale)
    if how.piece:
        spread(query, how.piece)
        round_query(query)
    elif how.tiles.is_whole:
        scale = scale_by_length(query, 0, len(query))
        inverse = np.float32(1) / scale
        in_vectors = len(query) // LANES * LANES
        for at in range(0, in_vectors, LANES):
            store(query, at // 2, low_halves(levels(load(query, at, LANES), inverse)))
        for pair in range(in_vectors // 2, len(query) // 2):
            low, high = level(query[2 * pair], inverse), level(query[2 * pair + 1], inverse)
            store(query, pair, np.uint32(low | high << 16))
        query[len(query) // 2] = scale


@inline
def _first_position(how: Attention, position: int) -> int:
    return max(0, position + 1 - how.window)


@inline
def _find_path(
    how: Attention, cache: Slots, rows: Rows, row: int, segment: int, scratch: Scratch, query: int
) -> int:
    """Fill in the query's bounds and path. Returns the last slot that it needs."""
    sequence, slot, position = rows.sequences[row], rows.slots[row], position_of(cache, rows, row)
    start = max(segment * how.segment, _first_position(how, position))
    stop, in_place = min((segment + 1) * how.segment, position + 1), position + 1
    while in_place > start and slot >= in_place:
        in_place -= 1
        scratch.paths[query, in_place] = slot
        slot -= cache.parent_offsets[locate(cache.tables, sequence, slot)]
    bounds = scratch.bounds[query]
    bounds[START], bounds[IN_PLACE], bounds[STOP] = start, min(in_place, stop), stop
    return int(scratch.paths[query, stop - 1] if in_place < stop else stop - 1)


@inline
def _gather(scratch: Scratch, query: int) -> None:
    """Bring a query's scores into position order."""
    weights, bounds = scratch.weights[query], scratch.bounds[query]
    for position in range(bounds[IN_PLACE], bounds[STOP]):
        weights[position] = weights[scratch.paths[query, position]]


@inline
def _largest_score(scratch: Scratch, query: int) -> float:
    weights, bounds = scratch.weights[query], scratch.bounds[query]
    store(weights, bounds[STOP], splat(-np.inf, LANES))
    return largest(weights, bounds[START], bounds[STOP])


@inline
def _weigh(scratch: Scratch, query: int, tile_start: int, top: float) -> float:
    """Exponentiate a query's scores. Returns their total."""
    weights, bounds, total = scratch.weights[query], scratch.bounds[query], splat(0.0, LANES)
    for position in range(tile_start, bounds[START]):
        weights[position] = 0  # Another query's window starts earlier. Adding nothing changes no bit.
    for at in range(bounds[START], bounds[STOP], LANES):
        exponentials = exp(load(weights, at, LANES) - top)
        store(weights, at, exponentials)
        total = total + exponentials
    result: float = sum_lanes(total)
    return result


@inline
def _weigh_and_round(scratch: Scratch, query: int, tile_start: int, top: float) -> float:
    """Likewise for integers, into `levels` and `units`."""
    weights, bounds, out = scratch.weights[query], scratch.bounds[query], scratch.levels[query]
    start, in_place, stop, scales = bounds[START], bounds[IN_PLACE], bounds[STOP], scratch.value_scales
    by_position = start + (in_place - start) // LANES * LANES  # Before it, scales are read where they lie.
    store(scales[1], by_position, load(scales, by_position, LANES))
    for position in range(in_place, stop):
        scales[1, position] = scales[0, scratch.paths[query, position]]
    store(scales[1], stop, splat(0.0, LANES))
    total = scaled_total = splat(0.0, LANES)
    for at in range(start, stop, LANES):
        exponentials = exp(load(weights, at, LANES) - top)
        scaled = exponentials * load(scales, at + scales.shape[1] * (at >= by_position), LANES)
        store(weights, at, scaled)
        total, scaled_total = total + exponentials, scaled_total + scaled
    scratch.units[query, 0] = unit = scale_for(sum_lanes(scaled_total), TOP_LEVEL)
    inverse = np.float32(1) / unit
    for position in range(tile_start, start):
        out[position] = 0
    for at in range(start, stop, LANES):
        store(out, at, low_halves(levels(load(weights, at, LANES), inverse)))
    result: float = sum_lanes(total)
    return result


@inline
def _begin_tile(
    how: Attention, cache: Slots, rows: Rows, x: Floats, task: Task, tile: range, scratch: Scratch
) -> tuple[int, int, int]:
    """Load a tile's queries. Returns the range of slots that they all share, and the last slot needed."""
    start = shared = scratch.weights.shape[1]
    last_slot, bounds, group = 0, scratch.bounds, how.group
    for query, number in enumerate(tile):
        row, head = task.rows[number // group], task.first_head + number % group
        bounds[query, ROW], bounds[query, HEAD] = row, head
        needed = _find_path(how, cache, rows, row, task.segment, scratch, query)
        start, shared = min(start, bounds[query, START]), min(shared, bounds[query, IN_PLACE])
        last_slot = max(last_slot, needed)
        given, own, sums = x[row, head * how.head_width :], scratch.queries[query], scratch.sums[query]
        for at in range(how.head_width):
            own[at] = given[at]
        for at in range(how.head_width):
            sums[at] = 0
    paired = 1 + how.tiles.is_whole  # Integer values lie in pairs of slots.
    return start // paired * paired, shared // paired * paired, last_slot


@inline
def _attend_task(
    how: Attention, cache: Slots, rows: Rows, x: Floats, task: Task, scratch: Scratch, partials: Floats
) -> None:
    """Compute one task's partial results, a tile of queries at a time."""
    kv, tables = (cache.window_kv, cache.window_tables) if how.windowed else (cache.kv, cache.tables)
    count, table = len(task.rows) * how.group, tables[rows.sequences[task.rows[0]]]
    key_head, part_bytes = task.first_head * how.key_heads // how.heads, kv.shape[3]
    head = address(kv[0, how.first_head + key_head], 0), kv.strides[0], address(table, 0)
    weights, bounds = (address(scratch.weights, 0), scratch.weights.strides[0]), scratch.bounds
    mixed_by = (address(scratch.levels, 0), scratch.levels.strides[0]) if how.tiles.is_whole else weights
    for first in range(0, count, how.tiles.queries):
        tile = range(first, min(first + how.tiles.queries, count))
        start, shared, last_slot = _begin_tile(how, cache, rows, x, task, tile, scratch)
        pages = start // PAGE_SLOTS, last_slot // PAGE_SLOTS
        queries, value_scales = address(scratch.queries, 0), address(scratch.value_scales, 0)
        # Memory is kept busy: values are fetched while keys are scored, and then the next head's keys.
        to_values = -part_bytes if first == 0 else 0
        to_next = 3 * part_bytes if task.is_followed and tile.stop == count else 0
        call_tile(how.tiles.score, (*head, len(tile), *pages, queries, *weights, value_scales, to_values))
        if how.piece:
            _mix_bytes(how, head, len(tile), task.segment, last_slot, to_next, scratch, partials)
            continue
        for query in range(len(tile)):
            _gather(scratch, query)
            top = _largest_score(scratch, query)
            if how.tiles.is_whole:
                total = _weigh_and_round(scratch, query, start, top)
            else:
                total = _weigh(scratch, query, start, top)
            partial = partials[bounds[query, ROW], bounds[query, HEAD], task.segment]
            for at in range(0, len(partial), LANES):
                prefetch(partial, at)
            partial[TOP], partial[TOTAL] = top, total
        if start < shared:
            call_tile(
                how.tiles.mix, (*head, len(tile), start, shared, address(scratch.sums, 0), *mixed_by, to_next)
            )
        for query in range(len(tile)):
            partial = partials[bounds[query, ROW], bounds[query, HEAD], task.segment]
            _finish(how, head, scratch, query, shared, partial)


@inline
def _finish(
    how: Attention, head: tuple[int, int, int], scratch: Scratch, query: int, shared: int, partial: Floats
) -> None:
    """Add the values on one query's own branch, past the slots that the tile shares."""
    bounds, path, sums = scratch.bounds[query], scratch.paths[query], scratch.sums[query]
    rest = max(shared, bounds[START])
    for position in range(rest, bounds[IN_PLACE]):
        path[position] = position
    if rest < bounds[STOP]:
        is_whole, slots = how.tiles.is_whole, address(path, rest)
        weights = address(scratch.levels[query], rest) if is_whole else address(scratch.weights[query], rest)
        call_tile(how.tiles.mix_path, (*head, 1, slots, bounds[STOP] - rest, address(sums, 0), weights))
    for at in range(0, how.value_width, LANES):
        some = load(sums, at, LANES)
        store(partial, at, to_float(to_bits(some)) * scratch.units[query, 0] if how.tiles.is_whole else some)


@inline
def _mix_bytes(
    how: Attention,
    head: tuple[int, int, int],
    count: int,
    segment: int,
    last_slot: int,
    to_next: int,
    scratch: Scratch,
    partials: Floats,
) -> None:
    """From a tile's scores to its partial results. Blocks that are in place are summed for all at once."""
    first_block, stop_block = last_slot, 0
    for query in range(count):
        bounds = scratch.bounds[query]
        own_stop = _weigh_bytes(how, scratch, query, partials[bounds[ROW], bounds[HEAD], segment])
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
        partial = partials[bounds[ROW], bounds[HEAD], segment]
        for at in range(0, how.value_width, LANES):
            store(partial, at, load(sums, at, LANES))


@inline
def _weigh_bytes(how: Attention, scratch: Scratch, query: int, partial: Floats) -> int:
    """Returns where its blocks that are in place stop. The others' units move to `own_units`."""
    bounds, scales, units = scratch.bounds[query], scratch.value_scales, scratch.units[query]
    start, in_place, stop = bounds[START], bounds[IN_PLACE], bounds[STOP]
    if in_place < stop:
        _gather(scratch, query)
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


@kernel
def _new_scratch(how: Attention, last_slot: int) -> Scratch:
    slots = (last_slot // PAGE_SLOTS + MAX_SCORED_PAGES + 1 | 1) * PAGE_SLOTS
    queries, whole_slots = how.tiles.queries, slots * how.tiles.is_whole
    return Scratch(
        np.zeros((queries, how.head_width), np.float32),
        np.empty((queries, slots), np.float32),
        np.empty((queries, slots), np.int32),
        np.empty((queries, 5), np.int64),
        np.zeros((queries + LANES, how.head_width), np.float32),  # Read in whole vectors.
        np.empty((2, whole_slots), np.float32),
        np.empty((queries, whole_slots), np.uint16),
        np.zeros((queries, SEGMENT_BLOCKS), np.float32),
        np.empty((queries, SEGMENT_BLOCKS), np.float32),
        np.empty((BLOCK_POSITIONS, 2), np.int32),
    )


@inner
def _walk_tasks(
    how: Attention,
    cache: Slots,
    rows: Rows,
    x: Floats,
    partials: Floats,
    plan: Plan,
    scratch: Scratch,
    claim: int,
    tickets: Tickets,
) -> None:
    """A ticket is for one bundle and one group of heads. A thread draws `claim` at a time."""
    ticket, groups = take_tickets(tickets, claim), how.heads // how.group
    while ticket < len(plan.segments) * groups:
        (bundle, first_head), has_more = divmod(ticket * how.group, how.heads), (ticket + 1) % claim != 0
        is_followed = has_more and first_head + how.heads // how.key_heads < how.heads
        for run in range(plan.bundles[bundle], plan.bundles[bundle + 1]):
            own = plan.rows[plan.runs[run] : plan.runs[run + 1]]
            task = Task(own, first_head, plan.segments[bundle], is_followed)
            _attend_task(how, cache, rows, x, task, scratch, partials)
        ticket = ticket + 1 if has_more else take_tickets(tickets, claim)


@together
def _attend_tasks(
    how: Attention,
    cache: Slots,
    rows: Rows,
    x: Floats,
    partials: Floats,
    plan: Plan,
    last_slot: int,
    claim: int,
    tickets: Tickets,
) -> None:
    _walk_tasks(how, cache, rows, x, partials, plan, _new_scratch(how, last_slot), claim, tickets)


@for_each
def _merge(index: int, how: Attention, cache: Slots, rows: Rows, partials: Floats, out: Floats) -> None:
    """Merge the segments' partial results, for one group of a row's heads."""
    (row, first_head), width = divmod(index * how.group, how.heads), how.value_width
    position = position_of(cache, rows, row)
    first, stop = _first_position(how, position) // how.segment, position // how.segment + 1
    for head in range(first_head, first_head + how.group):
        sums = partials[row, head, first]
        top, total = sums[TOP], sums[TOTAL]
        for segment in range(first + 1, stop):
            partial = partials[row, head, segment]
            new_top = partial[TOP] if partial[TOP] > top else top
            kept, added = exp_of(top - new_top), exp_of(partial[TOP] - new_top)
            for at in range(0, width, LANES):
                store(sums, at, fma(load(partial, at, LANES), added, load(sums, at, LANES) * kept))
            top, total = new_top, lane(fma(splat(partial[TOTAL], LANES), added, total * kept), 0)
        if len(how.sinks):
            total += exp_of(min(how.sinks[head] - top, np.float32(EXP_RANGE)))
        if how.piece:
            spread(sums[:width], how.piece)
            total *= np.float32(how.piece)
        result = out[row, head * width :]
        for at in range(width):
            result[at] = sums[at] / total


@kernel
def attend(how: Attention, cache: Slots, rows: Rows, x: Floats, out: Floats, threads: int) -> None:
    """Each row of `x` starts with its prepared queries. The rows' own slots are already written."""
    last_slot = seen = sequences = 0
    for row, slot in enumerate(rows.slots):
        last_slot, seen = max(last_slot, slot), seen + min(slot, how.window)
        sequences += row == 0 or rows.sequences[row] != rows.sequences[row - 1]
    threads = threads if seen * out.shape[1] >= THREADED_PRODUCTS else 1
    groups, task_rows = how.heads // how.group, max(TASK_ROWS, TASK_QUERIES // how.group * how.tiles.is_whole)
    tables = cache.window_tables if how.windowed else cache.tables
    # Rows go in batches, which bounds the memory for their segments' partial results.
    shape = how.heads, last_slot // how.segment + 1, -(-how.value_width // LANES) * LANES + LANES
    row_floats = shape[0] * shape[1] * shape[2]
    whole_tasks = task_rows * max(1, sequences * PARTIAL_FLOATS // (task_rows * row_floats))
    batch = min(len(x), whole_tasks, max(1, MAX_PARTIAL_FLOATS // row_floats))
    partials = np.empty((batch, shape[0], shape[1], shape[2]), np.float32)
    for start in range(0, len(x), max(1, batch)):
        stop = min(start + batch, len(x))
        some = Rows(rows.sequences[start:stop], rows.slots[start:stop], rows.parent_offsets[start:stop])
        plan = plan_reads(cache, tables, some, how.segment, how.window, task_rows)
        claim = max(1, min(groups, len(plan.segments) * groups // (CLAIMS * threads)))
        work = how, cache, some, x[start:stop], partials, plan, last_slot, claim
        _attend_tasks(threads, (*work, np.zeros(1, np.int64)))
        count = (stop - start) * how.heads // how.group
        _merge(row_threads(partials, threads), count, (how, cache, some, partials, out[start:stop]))
