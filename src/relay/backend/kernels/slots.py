"""The cache's layout in memory, and the kernels that write and move its slots."""

from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import inline, kernel

VALUES, KEYS = 0, 1


class Slots(NamedTuple):
    """A range's cache, as kernels see it. A *plane* is one layer's keys and values, or a drafter's."""

    # [page, plane, head, VALUES or KEYS, PAGE_SLOTS * head width]. Values lie slot by slot. Keys lie
    # dimension by dimension, so that one vector scores a page.
    planes: Floats
    outputs: Floats  # [page, slot, width]
    lags: Ints  # [page, slot]: the slot minus its position. Zero when it is straight.
    backs: Ints  # [page, slot]
    tables: Ints  # [sequence, slot // PAGE_SLOTS] is a page.


@inline
def locate(tables: Ints, sequence: int, slot: int) -> tuple[int, int]:
    return tables[sequence, slot // PAGE_SLOTS], slot % PAGE_SLOTS


@kernel
def link_rows(cache: Slots, rows: Rows, context: int) -> None:
    """Record where each row hangs in its tree."""
    for row in range(len(rows.slots)):
        sequence, slot, back = rows.sequences[row], rows.slots[row], rows.backs[row]
        assert 1 <= back <= slot + 1, "a row's parent is outside its sequence"
        lag = back - 1
        if back <= slot:
            lag += cache.lags[locate(cache.tables, sequence, slot - back)]
        assert 0 <= slot - lag < context, "a row's position is outside the context"
        cache.lags[locate(cache.tables, sequence, slot)] = lag
        cache.backs[locate(cache.tables, sequence, slot)] = back


@kernel
def rotate(cache: Slots, rows: Rows, rotary: Floats, x: Floats, heads: int) -> None:
    """Turn the first `heads` heads of each row of `x` by the row's position."""
    half = rotary.shape[2]
    for row in range(len(x)):
        position = rows.slots[row] - cache.lags[locate(cache.tables, rows.sequences[row], rows.slots[row])]
        for head in range(heads):
            for pair in range(half):
                at = 2 * half * head + pair
                cos, sin = rotary[position, 0, pair], rotary[position, 1, pair]
                a, b = x[row, at], x[row, at + half]
                x[row, at], x[row, at + half] = a * cos - b * sin, b * cos + a * sin


@kernel
def write_plane(cache: Slots, rows: Rows, plane: int, x: Floats) -> None:
    """Each row of `x` ends with its keys, then its values."""
    heads, head_width = cache.planes.shape[2], cache.planes.shape[4] // PAGE_SLOTS
    for row in range(len(x)):
        page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
        for head in range(heads):
            keys, values = (
                x.shape[1] - (2 * heads - head) * head_width,
                x.shape[1] - (heads - head) * head_width,
            )
            for at in range(head_width):
                cache.planes[page, plane, head, KEYS, at * PAGE_SLOTS + offset] = x[row, keys + at]
                cache.planes[page, plane, head, VALUES, offset * head_width + at] = x[row, values + at]


@kernel
def write_outputs(cache: Slots, rows: Rows, x: Floats) -> None:
    for row in range(len(x)):
        page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
        for at in range(x.shape[1]):
            cache.outputs[page, offset, at] = x[row, at]


@kernel
def straighten(cache: Slots, sequence: int, start: int, moved: Ints) -> None:
    """Move the slots `moved` to their positions, which run from `start`."""
    planes, head_width = cache.planes, cache.planes.shape[4] // PAGE_SLOTS
    for index in range(len(moved)):
        page, offset = locate(cache.tables, sequence, start + index)
        old_page, old_offset = locate(cache.tables, sequence, moved[index])
        for plane in range(planes.shape[1]):
            for head in range(planes.shape[2]):
                for at in range(head_width):
                    key = planes[old_page, plane, head, KEYS, at * PAGE_SLOTS + old_offset]
                    value = planes[old_page, plane, head, VALUES, old_offset * head_width + at]
                    planes[page, plane, head, KEYS, at * PAGE_SLOTS + offset] = key
                    planes[page, plane, head, VALUES, offset * head_width + at] = value
        for at in range(cache.outputs.shape[2]):
            cache.outputs[page, offset, at] = cache.outputs[old_page, old_offset, at]
        cache.lags[page, offset], cache.backs[page, offset] = 0, 1
