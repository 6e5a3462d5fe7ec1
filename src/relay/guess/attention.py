"""The early head's attention over its memory.

Its time goes on reading, so queries share each read in twos, and values of negligible weight are
not read at all (journal/guess-time.md). `distill.network` holds the plain version, its test oracle.
"""

from typing import NamedTuple

import numpy as np

from relay.guess.memory import Memory, Plane, unpack
from relay.guess.parts import Linear, Tensors, normed, project
from relay.model.interface import PAGE_CELLS, Floats, Ints, Rows
from relay.model.kernels.attention import THREADED_PRODUCTS
from relay.model.kernels.cells import KEYS, VALUES, Cells, locate, rotate
from relay.model.kernels.crew import Tickets, take_ticket, together
from relay.model.kernels.dense import add
from relay.model.kernels.jit import inline, inner, kernel
from relay.model.kernels.maths import exp, largest
from relay.model.kernels.simd import (
    LANES,
    PAIR,
    fma,
    if_above,
    load,
    max_lanes,
    maximum,
    peek,
    prefetch,
    splat,
    store,
    sum_lanes,
)

NEGLIGIBLE = 1e-4  # A weight, as a share of its query's largest.
TASK_ROWS = 4  # Neighbouring rows often read the same pages, which then stay in one core's cache.
PREFETCH_PAGES, PREFETCH_VALUES = 3, 24


class Attention(NamedTuple):
    query: Linear
    gate: Linear
    out: Linear

    @staticmethod
    def load(tensors: Tensors) -> "Attention":
        return Attention(*(Linear.load(tensors, name) for name in Attention._fields))


class Lookup(NamedTuple):
    """Finds one sequence's keys and values for one joined head."""

    planes: Floats
    table: Ints
    head: int  # Counting the key heads of earlier planes too.
    words: int


class Scratch(NamedTuple):
    """One thread's memory for a pair of queries."""

    seen: Floats  # For each cell, whether it is on the row's path.
    weights: Floats  # [query, cell]
    heavy: Ints  # The cells whose values are worth reading.
    sums: Floats  # [query, half of the head, word]


@kernel
def add_attention(
    attention: Attention, memory: Memory, cache: Cells, rows: Rows, x: Floats, threads: int
) -> None:
    inputs = normed(x)
    queries, gates = project(attention.query, inputs, threads), project(attention.gate, inputs, threads)
    rotate(cache, rows, memory.rotary, queries, gates.shape[1] * memory.plane.joined)
    mixed = np.empty(queries.shape, np.float32)
    worthwhile = len(x) > TASK_ROWS and rows.cells.sum() * queries.shape[1] >= THREADED_PRODUCTS
    tickets = np.zeros(1, np.int64)
    _attend_tasks(threads if worthwhile else 1, (memory.plane, cache, rows, queries, gates, mixed, tickets))
    add(x, project(attention.out, mixed, threads))


@inner
def _mark_path(cache: Cells, sequence: int, cell: int, seen: Floats) -> None:
    """One for the cell and its ancestors, and zero for the rest, which may hold anything."""
    seen[:] = 0
    while cell >= 0 and cache.lags[locate(cache.tables, sequence, cell)]:
        seen[cell] = 1
        cell -= cache.backs[locate(cache.tables, sequence, cell)]
    seen[: cell + 1] = 1


@inline
def _start(lookup: Lookup, page: int, part: int) -> int:
    """Where the keys or the values of the sequence's `page` start."""
    _, planes, heads, parts, part_floats = lookup.planes.shape
    start: int = ((peek(lookup.table, page) * planes * heads + lookup.head) * parts + part) * part_floats
    return start


@inner
def _score(lookup: Lookup, a: Floats, b: Floats, pages: int, scratch: Scratch) -> None:
    planes, words, scale = lookup.planes, lookup.words, 1 / np.sqrt(len(a))
    for page in range(pages):
        keys, ahead = _start(lookup, page, KEYS), _start(lookup, min(page + PREFETCH_PAGES, pages - 1), KEYS)
        a0 = a1 = b0 = b1 = splat(0.0, LANES)
        for at in range(words):
            prefetch(planes, ahead + at * LANES)
            first, second = unpack(load(planes, keys + at * LANES, LANES))
            a0, a1 = fma(first, peek(a, at), a0), fma(second, peek(a, words + at), a1)
            b0, b1 = fma(first, peek(b, at), b0), fma(second, peek(b, words + at), b1)
        seen = load(scratch.seen, page * LANES, LANES)
        store(scratch.weights[0], page * LANES, if_above(seen, 0.0, (a0 + a1) * scale, -np.inf))
        store(scratch.weights[1], page * LANES, if_above(seen, 0.0, (b0 + b1) * scale, -np.inf))


@inner
def _exponentiate(scores: Floats, pages: int) -> float:
    """Turn scores into weights, of which the largest is one and the negligible zero. Returns their sum."""
    top, total = largest(scores, 0, pages * LANES), splat(0.0, LANES)
    for at in range(0, pages * LANES, LANES):
        weights = exp(load(scores, at, LANES) - top)
        weights = if_above(weights, NEGLIGIBLE, weights, 0.0)
        store(scores, at, weights)
        total = total + weights
    result: float = sum_lanes(total)
    return result


@inner
def _list_heavy(scratch: Scratch, pages: int) -> int:
    a, b, count = scratch.weights[0], scratch.weights[1], 0
    for first in range(0, pages * LANES, LANES):
        if max_lanes(maximum(load(a, first, LANES), load(b, first, LANES))) > 0:
            for cell in range(first, first + LANES):
                scratch.heavy[np.uint64(count)] = cell
                count += peek(a, cell) + peek(b, cell) > 0  # Without a branch, which could not be predicted.
    return count


@inline
def _value(lookup: Lookup, cell: int) -> int:
    stride: int = lookup.planes.shape[4] // PAGE_CELLS
    return _start(lookup, cell // PAGE_CELLS, VALUES) + cell % PAGE_CELLS * stride


@inner
def _mix(lookup: Lookup, count: int, scratch: Scratch) -> None:
    """Sum the values of the first `count` heavy cells."""
    planes, a, b = lookup.planes, scratch.weights[0], scratch.weights[1]
    for column in range(0, lookup.words, PAIR):
        a0 = a1 = b0 = b1 = splat(0.0, PAIR)
        for index in range(count):
            ahead = _value(lookup, peek(scratch.heavy, min(index + PREFETCH_VALUES, count - 1))) + column
            prefetch(planes, ahead)
            prefetch(planes, ahead + LANES)
            # A narrower head reads on into its neighbour, in lanes that nobody uses.
            cell = peek(scratch.heavy, index)
            first, second = unpack(load(planes, _value(lookup, cell) + column, PAIR))
            a0, a1 = fma(first, peek(a, cell), a0), fma(second, peek(a, cell), a1)
            b0, b1 = fma(first, peek(b, cell), b0), fma(second, peek(b, cell), b1)
        for place, sums in enumerate((a0, a1, b0, b1)):
            store(scratch.sums, place * scratch.sums.shape[2] + column, sums)


@inner
def _attend_head(
    lookup: Lookup, pages: int, queries: Floats, gates: Floats, out: Floats, scratch: Scratch
) -> None:
    """One row's queries of one joined head. An odd one out is paired with itself."""
    for first in range(0, len(queries), 2):
        pair = first, min(first + 1, len(queries) - 1)
        _score(lookup, queries[pair[0]], queries[pair[1]], pages, scratch)
        totals = _exponentiate(scratch.weights[0], pages), _exponentiate(scratch.weights[1], pages)
        _mix(lookup, _list_heavy(scratch, pages), scratch)
        for place, query in enumerate(pair):
            scale = 2 / (1 + np.exp(-gates[query])) / totals[place]
            for half in range(2):
                for at in range(lookup.words):
                    out[query, half * lookup.words + at] = scratch.sums[place, half, at] * scale


@kernel
def _new_scratch(plane: Plane, rows: Rows) -> Scratch:
    cells = PAGE_CELLS
    for cell in rows.cells:
        cells = max(cells, (cell // PAGE_CELLS + 1) * PAGE_CELLS)
    return Scratch(
        np.empty(cells, np.float32),
        np.empty((2, cells), np.float32),
        np.empty(cells, np.int32),
        np.empty((2, 2, plane.words + PAIR), np.float32),
    )


@together
def _attend_tasks(
    plane: Plane, cache: Cells, rows: Rows, queries: Floats, gates: Floats, out: Floats, tickets: Tickets
) -> None:
    scratch, group = _new_scratch(plane, rows), gates.shape[1] // plane.heads
    by_head = len(out), plane.heads, group, 2 * plane.words
    asked, opened, found = queries.reshape(by_head), gates.reshape(by_head[:3]), out.reshape(by_head)
    first = take_ticket(tickets) * TASK_ROWS
    while first < len(out):
        for row in range(first, min(first + TASK_ROWS, len(out))):
            sequence, pages = rows.sequences[row], rows.cells[row] // PAGE_CELLS + 1
            _mark_path(cache, sequence, rows.cells[row], scratch.seen[: pages * PAGE_CELLS])
            for head in range(plane.heads):
                place = plane.number * cache.planes.shape[2] + head * plane.joined
                lookup = Lookup(cache.planes, cache.tables[sequence], place, plane.words)
                _attend_head(lookup, pages, asked[row, head], opened[row, head], found[row, head], scratch)
        first = take_ticket(tickets) * TASK_ROWS
