"""The steps of attending over the drafter's memory: score, exponentiate, and mix.

Their time goes on reading, so queries share each read in twos, and values of negligible weight are not read
at all (journal/first-stage-cpu.md). Nothing here need be exact, so sums run in the order of the slots, not
of the path. Slots count from the first of the pages that are scanned.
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
    load,
    max_lanes,
    maximum,
    peek,
    prefetch,
    splat,
    store,
    sum_lanes,
)
from relay.backend.kernels.slots import Slots, locate
from relay.speculation.drafters.distilled.kernels.memory import unpack

NEGLIGIBLE = 3e-4  # A weight, as a share of its query's largest.
PREFETCH_PAGES, PREFETCH_VALUES = 3, 24


class Scratch(NamedTuple):
    """One thread's memory for a pair of queries."""

    seen: Floats  # For each slot, whether it is on the row's path.
    weights: Floats  # [query, slot]
    heavy: Ints  # The slots whose values are worth reading.
    sums: Floats  # [query, column]


@kernel
def new_scratch(most_slots: int, value_width: int) -> Scratch:
    slots = (most_slots // PAGE_SLOTS + 2) * PAGE_SLOTS
    return Scratch(
        np.empty(slots, np.float32),
        np.empty((2, slots), np.float32),
        np.empty(slots, np.int32),
        np.empty((2, value_width), np.float32),
    )


@inner
def mark_path(cache: Slots, sequence: int, start: int, slot: int, scratch: Scratch) -> None:
    """Mark the slot and its ancestors from `start` on as seen. The others may hold anything."""
    first = start - start % PAGE_SLOTS
    scratch.seen[: (slot // PAGE_SLOTS + 1) * PAGE_SLOTS - first] = 0
    while slot >= start and cache.lags[locate(cache.tables, sequence, slot)]:
        scratch.seen[slot - first] = 1
        slot -= cache.parent_offsets[locate(cache.tables, sequence, slot)]
    scratch.seen[start - first : max(slot + 1 - first, 0)] = 1


@inner
def score(keys: Floats, pages: Ints, first_word: int, a: Floats, b: Floats, scratch: Scratch) -> None:
    """Score each slot against the queries `a` and `b`. One that is not seen gets minus infinity."""
    words, page_words = len(a) // 2, keys.shape[1]
    for page in range(len(pages)):
        start = (pages[page] * page_words + first_word) * LANES
        ahead = (pages[min(page + PREFETCH_PAGES, len(pages) - 1)] * page_words + first_word) * LANES
        a0 = a1 = b0 = b1 = splat(0.0, LANES)
        for at in range(words):
            prefetch(keys, ahead + at * LANES)
            first, second = unpack(load(keys, start + at * LANES, LANES))
            a0, a1 = fma(first, peek(a, at), a0), fma(second, peek(a, words + at), a1)
            b0, b1 = fma(first, peek(b, at), b0), fma(second, peek(b, words + at), b1)
        seen = load(scratch.seen, page * LANES, LANES)
        store(scratch.weights[0], page * LANES, if_above(seen, 0.0, a0 + a1, -np.inf))
        store(scratch.weights[1], page * LANES, if_above(seen, 0.0, b0 + b1, -np.inf))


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
def _list_heavy(scratch: Scratch, pages: int) -> int:
    """List the slots to which either query gives any weight, and return their count."""
    a, b, count = scratch.weights[0], scratch.weights[1], 0
    for first in range(0, pages * LANES, LANES):
        if max_lanes(maximum(load(a, first, LANES), load(b, first, LANES))) > 0:
            for slot in range(first, first + LANES):
                scratch.heavy[np.uint64(count)] = slot
                count += peek(a, slot) + peek(b, slot) > 0  # Without a branch, which could not be predicted.
    return count


@inner
def mix(values: Floats, pages: Ints, first_word: int, scratch: Scratch) -> None:
    """Sum the slots' values by each query's weights."""
    a, b, words = scratch.weights[0], scratch.weights[1], scratch.sums.shape[1] // 2
    count = _list_heavy(scratch, len(pages))
    for column in range(0, words, PAIR):
        a0 = a1 = b0 = b1 = splat(0.0, PAIR)
        for index in range(count):
            slot, later = (
                peek(scratch.heavy, index),
                peek(scratch.heavy, min(index + PREFETCH_VALUES, count - 1)),
            )
            ahead = _start_of(values, pages, later) + first_word + column
            prefetch(values, ahead)
            prefetch(values, ahead + LANES)
            first, second = unpack(load(values, _start_of(values, pages, slot) + first_word + column, PAIR))
            a0, a1 = fma(first, peek(a, slot), a0), fma(second, peek(a, slot), a1)
            b0, b1 = fma(first, peek(b, slot), b0), fma(second, peek(b, slot), b1)
        for half, sums in enumerate((a0, a1, b0, b1)):
            store(scratch.sums, half * words + column, sums)


@inline
def _start_of(values: Floats, pages: Ints, slot: int) -> int:
    start: int = (peek(pages, slot // PAGE_SLOTS) * PAGE_SLOTS + slot % PAGE_SLOTS) * values.shape[2]
    return start
