"""Decides which rows read a segment of the KV cache together, so that a shared prefix is read once a step.

Rows whose pages of a segment are the same form a *run*, and their queries go through the same tiles, as in
Hydragen. Runs that only begin with the same page form a *bundle*: one thread takes them in turn, and finds
what they share in its core's cache. No bit of a row depends on either (journal/shared-prefixes.md).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Ints, Rows
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.slots import Slots, locate, position_of

MAX_BUNDLE_RUNS = 8  # One head's segments of so many fit in a core's cache.
# A sorting key holds two page numbers and a row's. Pages that agree in these bits are told apart later.
BITS = 20
MASK = 2**BITS - 1


class Plan(NamedTuple):
    """`runs` and `bundles` hold where each begins in the array above, and then where the last one ends."""

    rows: NDArray[np.int64]  # Each appears once for every segment that it sees.
    runs: NDArray[np.int64]
    bundles: NDArray[np.int64]
    segments: NDArray[np.int64]  # Of each bundle.


@kernel
def plan_reads(cache: Slots, tables: Ints, rows: Rows, length: int, window: int, most_rows: int) -> Plan:
    """For segments of this `length`. A bundle has up to `most_rows` rows."""
    spans, count = np.empty((len(rows.slots), 3), np.int64), 0
    for row in range(len(spans)):
        position = position_of(cache, rows, row)
        first, stop = max(0, position + 1 - window) // length, position // length + 1
        spans[row, 0], spans[row, 1], spans[row, 2] = first, stop, _in_place(cache, rows, row) // length
        count += stop - first
    room = np.empty((4, count + 1), np.int64)
    plan = Plan(room[0], room[1], room[2], room[3])
    bundles = _fill(plan, tables, rows.sequences, spans, length // PAGE_SLOTS, most_rows)
    return Plan(plan.rows, plan.runs, plan.bundles, plan.segments[:bundles])


@inline
def _in_place(cache: Slots, rows: Rows, row: int) -> int:
    """How many positions at the start of its path are in the slots of the same numbers."""
    sequence, slot = rows.sequences[row], rows.slots[row]
    while slot >= 0 and cache.lags[locate(cache.tables, sequence, slot)]:
        slot -= cache.parent_offsets[locate(cache.tables, sequence, slot)]
    return int(slot + 1)


@inner
def _fill(
    plan: Plan, tables: Ints, sequences: Ints, spans: NDArray[np.int64], pages: int, most_rows: int
) -> int:
    """A row's span is its first segment, its stop, and how many are wholly in place. Counts the bundles."""
    segments = stop = runs = bundles = 0
    for row in range(len(spans)):
        segments = max(segments, spans[row, 1])
    for segment in range(segments):
        start, first_page = stop, segment * pages
        for row in range(len(spans)):
            if spans[row, 0] <= segment < spans[row, 1]:
                table, is_past = tables[sequences[row]], segment < spans[row, 2]
                end = table[first_page + pages - 1] & MASK if is_past else MASK + 1 + sequences[row]
                plan.rows[stop] = ((table[first_page] & MASK) << BITS + 1 | end) << BITS | row
                stop += 1
        _sort(plan.rows[start:stop])
        for at in range(start, stop):
            row = plan.rows[at] = plan.rows[at] & MASK
            before = plan.rows[max(at - 1, start)]
            own, other = tables[sequences[row], first_page:], tables[sequences[before], first_page:]
            has_room = at > start and at - plan.runs[plan.bundles[bundles - 1]] < most_rows
            are_past = segment < min(spans[row, 2], spans[before, 2])
            if has_room and (sequences[row] == sequences[before] or (are_past and _agree(own, other, pages))):
                continue
            if not (has_room and own[0] == other[0] and runs - plan.bundles[bundles - 1] < MAX_BUNDLE_RUNS):
                plan.bundles[bundles], plan.segments[bundles] = runs, segment
                bundles += 1
            plan.runs[runs] = at
            runs += 1
    plan.runs[runs], plan.bundles[bundles] = stop, runs
    return bundles


@inline
def _agree(table: Ints, other: Ints, pages: int) -> bool:
    differences = 0
    for page in range(pages):
        differences |= table[page] ^ other[page]
    return differences == 0


@inline
def _sort(keys: NDArray[np.int64]) -> None:
    """Shell's sort. NumPy's would take seconds to compile."""
    for gap in (57, 23, 10, 4, 1):
        for index in range(gap, len(keys)):
            key, at = keys[index], index
            while at >= gap and keys[at - gap] > key:
                keys[at] = keys[at - gap]
                at -= gap
            keys[at] = key
