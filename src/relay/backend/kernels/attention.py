"""Attention over a tree of slots.

A query scores every slot up to its own. Its ancestors' scores are then gathered into position order,
and the softmax and the sum of values run in that order. So its bits do not depend on where the
slots lie, and unrelated slots may hold anything.

Queries of one sequence that share a key head go four at a time, sharing each read of the cache.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import exp, largest
from relay.backend.kernels.simd import (
    LANES,
    PAIR,
    fma,
    load,
    peek,
    prefetch,
    splat,
    store,
    sum_lanes,
)
from relay.backend.kernels.slots import KEYS, VALUES, Slots, locate
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together

assert PAGE_SLOTS == LANES

TILE = 4  # Queries.
TASK_ROWS = 16
PREFETCH_PAGES = 2
# Below this many slots times query floats, waking threads costs more than it saves.
THREADED_PRODUCTS = 150_000


class Scratch(NamedTuple):
    """One thread's memory for a tile, a row for each query."""

    queries: Floats
    weights: Floats  # By slot at first, then by position.
    paths: Ints  # The slot at each position, past the straight ones.
    spans: NDArray[np.int64]  # How many of the path's slots are straight, and how many there are in all.
    totals: Floats
    sums: Floats


class Lookup(NamedTuple):
    """Finds one sequence's keys and values for one head of one plane."""

    planes: Floats
    table: Ints
    offset: int  # Of the head within a page.
    page_floats: int
    head_width: int


@inline
def _start(lookup: Lookup, page: int, part: int) -> int:
    base: int = peek(lookup.table, page) * lookup.page_floats + lookup.offset
    return base + part * PAGE_SLOTS * lookup.head_width


@inner
def _score(lookup: Lookup, queries: Floats, last_page: int, scores: Floats) -> None:
    planes, width, stride = lookup.planes, lookup.head_width, scores.shape[1]
    for page in range(0, last_page + 1, 2):
        left, right = _start(lookup, page, KEYS), _start(lookup, min(page + 1, last_page), KEYS)
        next_left = _start(lookup, min(page + PREFETCH_PAGES, last_page), KEYS)
        next_right = _start(lookup, min(page + PREFETCH_PAGES + 1, last_page), KEYS)
        a0 = a1 = a2 = a3 = b0 = b1 = b2 = b3 = splat(0.0, LANES)
        for at in range(width):
            prefetch(planes, next_left + at * LANES)
            prefetch(planes, next_right + at * LANES)
            a, b = load(planes, left + at * LANES, LANES), load(planes, right + at * LANES, LANES)
            q0, q1 = peek(queries, at), peek(queries, width + at)
            q2, q3 = peek(queries, 2 * width + at), peek(queries, 3 * width + at)
            a0, a1, a2, a3 = fma(a, q0, a0), fma(a, q1, a1), fma(a, q2, a2), fma(a, q3, a3)
            b0, b1, b2, b3 = fma(b, q0, b0), fma(b, q1, b1), fma(b, q2, b2), fma(b, q3, b3)
        for query, (a, b) in enumerate(((a0, b0), (a1, b1), (a2, b2), (a3, b3))):
            store(scores, query * stride + page * LANES, a)
            store(scores, query * stride + page * LANES + LANES, b)


@inner
def _gather(cache: Slots, sequence: int, slot: int, scratch: Scratch, query: int) -> None:
    """Find the path to `slot`, and bring its scores into position order."""
    length = slot - cache.lags[locate(cache.tables, sequence, slot)] + 1
    straight = length
    while straight > 0 and slot >= straight:
        straight -= 1
        scratch.paths[query, straight] = slot
        slot -= cache.backs[locate(cache.tables, sequence, slot)]
    for position in range(straight, length):
        scratch.weights[query, position] = scratch.weights[query, scratch.paths[query, position]]
    scratch.spans[query, 0], scratch.spans[query, 1] = straight, length


@inner
def _exponentiate(scores: Floats, start: int, stop: int) -> float:
    store(scores, stop, splat(-np.inf, LANES))
    top = largest(scores, start, stop)
    total = splat(0.0, LANES)
    for at in range(start, stop, LANES):
        weights = exp(load(scores, at, LANES) - top)
        store(scores, at, weights)
        total = total + weights
    result: float = sum_lanes(total)
    return result


@inner
def _mix_shared(lookup: Lookup, weights: Floats, length: int, column: int, sums: Floats) -> None:
    """Sum `PAIR` columns of the straight values that all the tile's queries see."""
    planes, width, stride = lookup.planes, lookup.head_width, weights.shape[1]
    last_page = (length - 1) // PAGE_SLOTS
    s0 = s1 = s2 = s3 = splat(0.0, PAIR)
    for page in range(last_page + 1):
        values = _start(lookup, page, VALUES) + column
        ahead = _start(lookup, min(page + 2 * PREFETCH_PAGES, last_page), VALUES) + column
        for offset in range(min(PAGE_SLOTS, length - page * PAGE_SLOTS)):
            prefetch(planes, ahead + offset * width)
            prefetch(planes, ahead + offset * width + LANES)
            # A narrower head reads on into its neighbour, in lanes that nobody uses.
            v, at = load(planes, values + offset * width, PAIR), page * PAGE_SLOTS + offset
            s0, s1 = fma(v, peek(weights, at), s0), fma(v, peek(weights, stride + at), s1)
            s2, s3 = fma(v, peek(weights, 2 * stride + at), s2), fma(v, peek(weights, 3 * stride + at), s3)
    for query, total in enumerate((s0, s1, s2, s3)):
        store(sums, query * sums.shape[1] + column, total)


@inner
def _mix_rest(lookup: Lookup, scratch: Scratch, query: int, start: int, column: int) -> None:
    """Carry one query's sum on from `start` to the end of its path, and normalise it."""
    at = query * scratch.sums.shape[1] + column
    total = load(scratch.sums, at, PAIR)
    for position in range(start, scratch.spans[query, 1]):
        slot = position if position < scratch.spans[query, 0] else scratch.paths[query, position]
        values = _start(lookup, slot // PAGE_SLOTS, VALUES) + slot % PAGE_SLOTS * lookup.head_width
        total = fma(load(lookup.planes, values + column, PAIR), scratch.weights[query, position], total)
    store(scratch.sums, at, total / scratch.totals[query])


@inner
def _attend_rows(
    cache: Slots,
    rows: Rows,
    plane: int,
    x: Floats,
    out: Floats,
    span: tuple[int, int],
    head: int,
    scratch: Scratch,
) -> None:
    """For a span of rows of one sequence, all the queries that share one key head."""
    _, planes, heads, _, part_floats = cache.planes.shape
    width, sequence, stride = part_floats // PAGE_SLOTS, rows.sequences[span[0]], scratch.weights.shape[1]
    offset, page_floats = (plane * heads + head) * 2 * part_floats, planes * heads * 2 * part_floats
    lookup = Lookup(cache.planes, cache.tables[sequence], offset, page_floats, width)
    group, scale = out.shape[1] // (heads * width), np.float32(1 / np.sqrt(width))
    for first in range(span[0] * group, span[1] * group, TILE):
        count, last_slot, shared = min(TILE, span[1] * group - first), 0, stride
        for query in range(count):
            row, column = (first + query) // group, (head * group + (first + query) % group) * width
            last_slot = max(last_slot, rows.slots[row])
            for at in range(width):
                scratch.queries[query, at] = peek(x, row * x.shape[1] + column + at) * scale
        _score(lookup, scratch.queries, last_slot // PAGE_SLOTS, scratch.weights)
        for query in range(count):
            _gather(cache, sequence, rows.slots[(first + query) // group], scratch, query)
            shared = min(shared, scratch.spans[query, 0])
            stop = query * stride + scratch.spans[query, 1]
            scratch.totals[query] = _exponentiate(scratch.weights, query * stride, stop)
        for column in range(0, width, PAIR):
            _mix_shared(lookup, scratch.weights, shared, column, scratch.sums)
            for query in range(count):
                _mix_rest(lookup, scratch, query, shared, column)
        for query in range(count):
            row, column = (first + query) // group, (head * group + (first + query) % group) * width
            for at in range(width):
                out[row, column + at] = scratch.sums[query, at]


@kernel
def _new_scratch(rows: Rows, head_width: int) -> Scratch:
    last_slot = 0
    for slot in rows.slots:
        last_slot = max(last_slot, slot)
    stride = (last_slot // PAIR + 2) * PAIR
    return Scratch(
        np.zeros((TILE, head_width), np.float32),
        np.empty((TILE, stride), np.float32),
        np.empty((TILE, stride), np.int32),
        np.empty((TILE, 2), np.int64),
        np.empty(TILE, np.float32),
        np.empty((TILE, head_width + PAIR), np.float32),
    )


@together
def _attend_tasks(cache: Slots, rows: Rows, plane: int, x: Floats, out: Floats, tickets: Tickets) -> None:
    """Every thread walks the same list of tasks, and does those whose ticket it draws."""
    scratch = _new_scratch(rows, cache.planes.shape[4] // PAGE_SLOTS)
    task, ticket, start = 0, take_ticket(tickets), 0
    for stop in range(1, len(out) + 1):
        if stop < min(len(out), start + TASK_ROWS) and rows.sequences[stop] == rows.sequences[start]:
            continue
        for head in range(cache.planes.shape[2]):
            if task == ticket:
                _attend_rows(cache, rows, plane, x, out, (start, stop), head, scratch)
                ticket = take_ticket(tickets)
            task += 1
        start = stop


@kernel
def attend(cache: Slots, rows: Rows, plane: int, x: Floats, out: Floats, threads: int) -> None:
    """Each row of `x` starts with its queries, as wide as `out`. The rows' own slots are already written."""
    tickets, seen = np.zeros(1, np.int64), 0
    for slot in rows.slots:
        seen += slot
    worthwhile = seen * out.shape[1] >= THREADED_PRODUCTS
    _attend_tasks(threads if worthwhile else 1, (cache, rows, plane, x, out, tickets))
