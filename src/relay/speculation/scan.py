"""The steps of attending over one of the early head's planes: score, exponentiate, and mix.

Their time goes on reading, so queries share each read in twos, and values of negligible weight are
not read at all (journal/guess-time.md). Nothing here need be exact, so sums run in the order of the
slots, not of the path. `distill.recall` holds the plain version, which is the test oracle.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Ints
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import exp
from relay.backend.kernels.simd import (
    LANES,
    PAIR,
    fma,
    if_above,
    lane,
    load,
    max_lanes,
    maximum,
    peek,
    prefetch,
    splat,
    store,
    sum_lanes,
)
from relay.backend.kernels.slots import KEYS, VALUES, Slots, locate
from relay.speculation.plane import Plane, unpack

NEGLIGIBLE = 1e-4  # A weight, as a share of its query's largest.
PREFETCH_PAGES, PREFETCH_VALUES = 3, 24


class Lookup(NamedTuple):
    """Finds one head's keys and values in a run of one sequence's pages. Slots count from the first."""

    planes: Floats
    table: Ints
    head: int  # Counting the key heads of earlier planes too.
    words: int


class Scratch(NamedTuple):
    """One thread's memory for a pair of queries."""

    seen: Floats  # For each slot, whether it is on the row's path.
    weights: Floats  # [query, slot]
    heavy: Ints  # The slots whose values are worth reading.
    sums: Floats  # [query, column]


@kernel
def new_scratch(plane: Plane, most_slots: int) -> Scratch:
    slots = -(-most_slots // PAGE_SLOTS) * PAGE_SLOTS
    return Scratch(
        np.empty(slots, np.float32),
        np.empty((2, slots), np.float32),
        np.empty(slots, np.int32),
        np.empty((2, 2 * plane.words), np.float32),
    )


@kernel
def look_up(plane: Plane, cache: Slots, sequence: int, head: int, first_page: int) -> Lookup:
    place = plane.number * cache.planes.shape[2] + head * plane.spacing
    return Lookup(cache.planes, cache.tables[sequence, first_page:], place, plane.words)


@inner
def mark_path(cache: Slots, sequence: int, first_page: int, slot: int, scratch: Scratch) -> int:
    """Mark the slot and its ancestors as seen: the rest may hold anything. Returns the count of pages."""
    first, pages = first_page * PAGE_SLOTS, slot // PAGE_SLOTS + 1 - first_page
    scratch.seen[: pages * PAGE_SLOTS] = 0
    while slot >= first and cache.lags[locate(cache.tables, sequence, slot)]:
        scratch.seen[slot - first] = 1
        slot -= cache.backs[locate(cache.tables, sequence, slot)]
    scratch.seen[: max(slot + 1 - first, 0)] = 1
    return pages


@inner
def score(lookup: Lookup, a: Floats, b: Floats, scale: float, pages: int, scratch: Scratch) -> None:
    """Score each slot against the queries `a` and `b`. One that is not seen gets minus infinity."""
    planes, words = lookup.planes, lookup.words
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
def exponentiate(scores: Floats, pages: int, top: float) -> float:
    """Turn scores into weights, one for a score of `top` and zero where negligible. Returns their sum."""
    total = splat(0.0, LANES)
    for at in range(0, pages * LANES, LANES):
        weights = exp(load(scores, at, LANES) - top)
        weights = if_above(weights, NEGLIGIBLE, weights, 0.0)
        store(scores, at, weights)
        total = total + weights
    result: float = sum_lanes(total)
    return result


@inner
def list_heavy(scratch: Scratch, pages: int) -> int:
    """List the slots to which either query gives any weight, and return their count."""
    a, b, count = scratch.weights[0], scratch.weights[1], 0
    for first in range(0, pages * LANES, LANES):
        if max_lanes(maximum(load(a, first, LANES), load(b, first, LANES))) > 0:
            for slot in range(first, first + LANES):
                scratch.heavy[np.uint64(count)] = slot
                count += peek(a, slot) + peek(b, slot) > 0  # Without a branch, which could not be predicted.
    return count


@inner
def mix(lookup: Lookup, count: int, scratch: Scratch) -> None:
    """Sum the values of the first `count` heavy slots."""
    planes, a, b = lookup.planes, scratch.weights[0], scratch.weights[1]
    for column in range(0, lookup.words, PAIR):
        a0 = a1 = b0 = b1 = splat(0.0, PAIR)
        for index in range(count):
            ahead = _value(lookup, peek(scratch.heavy, min(index + PREFETCH_VALUES, count - 1))) + column
            prefetch(planes, ahead)
            prefetch(planes, ahead + LANES)
            # A narrower head reads on into its neighbour, in lanes that nobody uses.
            slot = peek(scratch.heavy, index)
            first, second = unpack(load(planes, _value(lookup, slot) + column, PAIR))
            a0, a1 = fma(first, peek(a, slot), a0), fma(second, peek(a, slot), a1)
            b0, b1 = fma(first, peek(b, slot), b0), fma(second, peek(b, slot), b1)
        for query, (first, second) in enumerate(((a0, a1), (b0, b1))):
            for at in range(min(PAIR, lookup.words - column)):
                scratch.sums[query, column + at] = lane(first, at)
                scratch.sums[query, lookup.words + column + at] = lane(second, at)


@inline
def _start(lookup: Lookup, page: int, part: int) -> int:
    """Where the keys or the values of a page start."""
    _, planes, heads, parts, part_floats = lookup.planes.shape
    start: int = ((peek(lookup.table, page) * planes * heads + lookup.head) * parts + part) * part_floats
    return start


@inline
def _value(lookup: Lookup, slot: int) -> int:
    stride: int = lookup.planes.shape[4] // PAGE_SLOTS
    return _start(lookup, slot // PAGE_SLOTS, VALUES) + slot % PAGE_SLOTS * stride
