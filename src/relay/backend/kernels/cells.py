"""The cache's layout in memory, and the kernels that write and move its cells."""

from typing import NamedTuple

from relay.backend.interface import PAGE_CELLS, Floats, Ints, Rows
from relay.backend.kernels.jit import inline, kernel

VALUES, KEYS = 0, 1


class Cells(NamedTuple):
    """A range's cache, as kernels see it. A *plane* is one layer's keys and values, or a guess head's."""

    # [page, plane, head, VALUES or KEYS, PAGE_CELLS * head width]. Values lie cell by cell. Keys lie
    # dimension by dimension, so that one vector scores a page.
    planes: Floats
    outputs: Floats  # [page, cell, width]
    lags: Ints  # [page, cell]: the cell minus its position. Zero when it is straight.
    backs: Ints  # [page, cell]
    tables: Ints  # [sequence, cell // PAGE_CELLS] is a page.


@inline
def locate(tables: Ints, sequence: int, cell: int) -> tuple[int, int]:
    return tables[sequence, cell // PAGE_CELLS], cell % PAGE_CELLS


@kernel
def link_rows(cache: Cells, rows: Rows, context: int) -> None:
    """Record where each row hangs in its tree."""
    for row in range(len(rows.cells)):
        sequence, cell, back = rows.sequences[row], rows.cells[row], rows.backs[row]
        assert 1 <= back <= cell + 1, "a row's parent is outside its sequence"
        lag = back - 1
        if back <= cell:
            lag += cache.lags[locate(cache.tables, sequence, cell - back)]
        assert 0 <= cell - lag < context, "a row's position is outside the context"
        cache.lags[locate(cache.tables, sequence, cell)] = lag
        cache.backs[locate(cache.tables, sequence, cell)] = back


@kernel
def rotate(cache: Cells, rows: Rows, rotary: Floats, x: Floats, heads: int) -> None:
    """Turn the first `heads` heads of each row of `x` by the row's position."""
    half = rotary.shape[2]
    for row in range(len(x)):
        position = rows.cells[row] - cache.lags[locate(cache.tables, rows.sequences[row], rows.cells[row])]
        for head in range(heads):
            for pair in range(half):
                at = 2 * half * head + pair
                cos, sin = rotary[position, 0, pair], rotary[position, 1, pair]
                a, b = x[row, at], x[row, at + half]
                x[row, at], x[row, at + half] = a * cos - b * sin, b * cos + a * sin


@kernel
def write_plane(cache: Cells, rows: Rows, plane: int, x: Floats) -> None:
    """Each row of `x` ends with its keys, then its values."""
    heads, head_width = cache.planes.shape[2], cache.planes.shape[4] // PAGE_CELLS
    for row in range(len(x)):
        page, slot = locate(cache.tables, rows.sequences[row], rows.cells[row])
        for head in range(heads):
            keys, values = (
                x.shape[1] - (2 * heads - head) * head_width,
                x.shape[1] - (heads - head) * head_width,
            )
            for at in range(head_width):
                cache.planes[page, plane, head, KEYS, at * PAGE_CELLS + slot] = x[row, keys + at]
                cache.planes[page, plane, head, VALUES, slot * head_width + at] = x[row, values + at]


@kernel
def write_outputs(cache: Cells, rows: Rows, x: Floats) -> None:
    for row in range(len(x)):
        page, slot = locate(cache.tables, rows.sequences[row], rows.cells[row])
        for at in range(x.shape[1]):
            cache.outputs[page, slot, at] = x[row, at]


@kernel
def straighten(cache: Cells, sequence: int, start: int, moved: Ints) -> None:
    """Move the cells `moved` to their positions, which run from `start`."""
    planes, head_width = cache.planes, cache.planes.shape[4] // PAGE_CELLS
    for index in range(len(moved)):
        page, slot = locate(cache.tables, sequence, start + index)
        old_page, old_slot = locate(cache.tables, sequence, moved[index])
        for plane in range(planes.shape[1]):
            for head in range(planes.shape[2]):
                for at in range(head_width):
                    key = planes[old_page, plane, head, KEYS, at * PAGE_CELLS + old_slot]
                    value = planes[old_page, plane, head, VALUES, old_slot * head_width + at]
                    planes[page, plane, head, KEYS, at * PAGE_CELLS + slot] = key
                    planes[page, plane, head, VALUES, slot * head_width + at] = value
        for at in range(cache.outputs.shape[2]):
            cache.outputs[page, slot, at] = cache.outputs[old_page, old_slot, at]
        cache.lags[page, slot], cache.backs[page, slot] = 0, 1
