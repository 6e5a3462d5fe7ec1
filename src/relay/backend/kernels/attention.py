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

from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.kernels.attention_plan import Plan, plan_reads
from relay.backend.kernels.attention_scratch import (
    IN_PLACE,
    PLACE,
    START,
    STOP,
    TOP,
    TOTAL,
    Attention,
    Scratch,
    gather,
    new_scratch,
)
from relay.backend.kernels.balance import centre_score
from relay.backend.kernels.byte_attention import mix_bytes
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
    peek,
    prefetch,
    splat,
    store,
    sum_lanes,
    to_bits,
    to_float,
)
from relay.backend.kernels.slots import Slots, locate, position_of
from relay.backend.kernels.thread_pool import Tickets, for_each, take_tickets, together

TASK_ROWS, TASK_QUERIES = 16, 64  # A bundle has up to the first many rows, or more to reach the second.
MERGED_HEADS = 8  # Of a row, by one thread at a time.
CLAIMS = 8  # Each thread takes its share of the tasks in about this many runs of heads.
# The first is for each sequence, and is passed only to keep a bundle's rows together.
PARTIAL_FLOATS, MAX_PARTIAL_FLOATS = 2**21, 2**25
# Below this many slots times query floats, waking threads costs more than it saves.
THREADED_PRODUCTS = 150_000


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
    words = min(how.head_width, how.head_width * how.tiles.number_bytes // 4 + 2)  # Of a prepared query.
    for query, number in enumerate(tile):
        index, within = divmod(number, group)
        row, head = task.rows[index], task.first_head + within
        bounds[query, PLACE] = row * group + within
        needed = _find_path(how, cache, rows, row, task.segment, scratch, query)
        start, shared = min(start, bounds[query, START]), min(shared, bounds[query, IN_PLACE])
        last_slot = max(last_slot, needed)
        given, own = row * x.shape[1] + head * how.head_width, query * scratch.queries.shape[1]
        for at in range(words // LANES * LANES, words):
            store(scratch.queries, own + at, peek(x, given + at))
        for at in range(0, words // LANES * LANES, LANES):
            store(scratch.queries, own + at, load(x, given + at, LANES))
        for at in range(0, how.value_width, LANES):
            store(scratch.sums, own + at, splat(0.0, LANES))
        for at in range(0, words * task.is_followed, LANES):
            prefetch(x, given + group * how.head_width + at)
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
        # Memory is kept busy, in the order of its addresses: the next head's values are fetched while keys
        # are scored, and then its keys.
        to_values = (part_bytes if task.is_followed else -part_bytes) if first == 0 else 0
        to_next = 3 * part_bytes if task.is_followed and tile.stop == count else 0
        call_tile(how.tiles.score, (*head, len(tile), *pages, queries, *weights, value_scales, to_values))
        if how.piece:
            mix_bytes(how, head, len(tile), last_slot, to_next, scratch, partials)
            continue
        for query in range(len(tile)):
            gather(scratch, query)
            top = _largest_score(scratch, query)
            if how.tiles.is_whole:
                total = _weigh_and_round(scratch, query, start, top)
            else:
                total = _weigh(scratch, query, start, top)
            partial = partials[bounds[query, PLACE]]
            for at in range(0, len(partial), LANES):
                prefetch(partial, at)
            partial[TOP], partial[TOTAL] = top, total
        if start < shared:
            call_tile(
                how.tiles.mix, (*head, len(tile), start, shared, address(scratch.sums, 0), *mixed_by, to_next)
            )
        for query in range(len(tile)):
            partial = partials[bounds[query, PLACE]]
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
            _attend_task(how, cache, rows, x, task, scratch, partials[task.segment, first_head // how.group])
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
    _walk_tasks(how, cache, rows, x, partials, plan, new_scratch(how, last_slot), claim, tickets)


@inline
def _prefetch_partials(how: Attention, row: int, heads: range, partials: Floats, out: Floats) -> None:
    """Other cores wrote them, and each would be waited for in turn."""
    for head in heads:
        for segment in range(len(partials)):
            partial = partials[segment, head // how.group, row * how.group + head % how.group]
            for at in range(0, len(partial), LANES):
                prefetch(partial, at)
        for at in range(0, how.value_width, LANES):
            prefetch(out, head * how.value_width + at)


@for_each
def _merge(
    index: int, how: Attention, cache: Slots, rows: Rows, x: Floats, partials: Floats, out: Floats
) -> None:
    """Merge the segments' partial results, for some of a row's heads."""
    (part, row), width = divmod(index, len(out)), how.value_width
    position = position_of(cache, rows, row)
    first, stop = _first_position(how, position) // how.segment, position // how.segment + 1
    heads = range(part * MERGED_HEADS, min((part + 1) * MERGED_HEADS, how.heads))
    _prefetch_partials(how, row, heads, partials[first:stop], out[row])
    for head in heads:
        group, place = head // how.group, row * how.group + head % how.group
        for segment in range(first, stop if len(how.turns) else first):
            partials[segment, group, place, TOP] += centre_score(how, x[row], head, segment)
        sums = partials[first, group, place]
        top, total = sums[TOP], sums[TOTAL]
        for segment in range(first + 1, stop):
            partial = partials[segment, group, place]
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
        for at in range(0, width // LANES * LANES, LANES):
            store(result, at, load(sums, at, LANES) / total)
        for at in range(width // LANES * LANES, width):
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
    partials = np.empty((shape[1], groups, batch * how.group, shape[2]), np.float32)  # A task's lie together.
    for start in range(0, len(x), max(1, batch)):
        stop = min(start + batch, len(x))
        some = Rows(rows.sequences[start:stop], rows.slots[start:stop], rows.parent_offsets[start:stop])
        plan = plan_reads(cache, tables, some, how.segment, how.window, task_rows)
        claim = max(1, min(groups, len(plan.segments) * groups // (CLAIMS * threads)))
        work = how, cache, some, x[start:stop], partials, plan, last_slot, claim
        _attend_tasks(threads, (*work, np.zeros(1, np.int64)))
        count = (stop - start) * -(-how.heads // MERGED_HEADS)
        _merge(
            row_threads(partials, threads),
            count,
            (how, cache, some, x[start:stop], partials, out[start:stop]),
        )
