"""Small networks in float32, such as a drafter's: matrix products and norms.

Each output of a product is one chain of fused multiply-adds in the order of the inputs, so
tiles and threads may be cut anywhere. Rows given to `rms_norm` are whole vectors wide.
"""

import numpy as np
from numba.core.registry import cpu_target

from relay.backend.interface import Floats
from relay.backend.kernels.jit import aligned, inline, kernel
from relay.backend.kernels.rowwise import norm
from relay.backend.kernels.simd import (
    LANES,
    PAIR,
    Vector,
    fma,
    lane,
    load,
    peek,
    prefetch,
    splat,
    store,
)
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together

PANEL = PAIR  # Columns of weights that are stored together.
TILE_ROWS = 6
# A tile's sums must fit in the registers.
TILE_COLUMNS = PANEL if "+avx512f" in cpu_target.target_context.codegen().magic_tuple()[2] else LANES
TASK_ROWS, TASK_PANELS = 8 * TILE_ROWS, 4
PREFETCH_FLOATS = 1024
# Below this many multiply-adds, waking threads costs more than it saves.
THREADED_PRODUCTS = 4_000_000
FETCH_ROWS = 16  # Fetching a weight from memory takes about as long as using it on this many rows.


def pack(weights: Floats) -> Floats:
    """Lay `weights[..., output, input]` out for `matmul`, as `[..., panel, input, column]`."""
    *stack, outputs, inputs = weights.shape
    if outputs % PANEL:
        weights = np.pad(weights, [(0, 0)] * len(stack) + [(0, -outputs % PANEL), (0, 0)])
    packed = aligned(*stack, weights.shape[-2] // PANEL, inputs, PANEL)
    packed[...] = weights.reshape(*stack, -1, PANEL, inputs).swapaxes(-1, -2)
    return packed


@inline
def _put(out: Floats, row: int, column: int, sums: Vector) -> None:
    if row >= out.shape[0]:
        return
    if column + TILE_COLUMNS <= out.shape[1]:
        store(out, row * out.shape[1] + column, sums)
        return
    for at in range(column, out.shape[1]):
        out[row, at] = lane(sums, at - column)


@inline
def _tile(x: Floats, packed: Floats, out: Floats, row: int, column: int) -> None:
    last, inputs = x.shape[0] - 1, x.shape[1]
    # Past the last row we compute it again, and `_put` drops the copies.
    x0, x1, x2 = row * inputs, min(row + 1, last) * inputs, min(row + 2, last) * inputs
    x3, x4, x5 = min(row + 3, last) * inputs, min(row + 4, last) * inputs, min(row + 5, last) * inputs
    s0 = s1 = s2 = s3 = s4 = s5 = splat(0.0, TILE_COLUMNS)
    at = column // PANEL * inputs * PANEL + column % PANEL
    for k in range(inputs):
        prefetch(packed, at + k * PANEL + PREFETCH_FLOATS)
        prefetch(packed, at + k * PANEL + PREFETCH_FLOATS + LANES)
        w = load(packed, at + k * PANEL, TILE_COLUMNS)
        s0, s1, s2 = fma(w, peek(x, x0 + k), s0), fma(w, peek(x, x1 + k), s1), fma(w, peek(x, x2 + k), s2)
        s3, s4, s5 = fma(w, peek(x, x3 + k), s3), fma(w, peek(x, x4 + k), s4), fma(w, peek(x, x5 + k), s5)
    for offset, sums in enumerate((s0, s1, s2, s3, s4, s5)):
        _put(out, row + offset, column, sums)


@together
def _matmul_tasks(x: Floats, packed: Floats, out: Floats, tickets: Tickets) -> None:
    rows, columns = out.shape
    row_tasks = -(-rows // TASK_ROWS)
    while True:
        task = take_ticket(tickets)
        first_row, first_column = task % row_tasks * TASK_ROWS, task // row_tasks * TASK_PANELS * PANEL
        if first_column >= columns:
            return
        for column in range(first_column, min(first_column + TASK_PANELS * PANEL, columns), TILE_COLUMNS):
            for row in range(first_row, min(first_row + TASK_ROWS, rows), TILE_ROWS):
                _tile(x, packed, out, row, column)


@kernel
def matmul(x: Floats, packed: Floats, out: Floats, threads: int) -> None:
    """`out = x @ weights.T`, where `packed = pack(weights)`."""
    worthwhile = (len(x) + FETCH_ROWS) * packed.size >= THREADED_PRODUCTS
    if len(x):
        _matmul_tasks(threads if worthwhile else 1, (x, packed, out, np.zeros(1, np.int64)))


@kernel
def rms_norm(x: Floats, gains: Floats, epsilon: float, out: Floats) -> None:
    for row in range(len(x)):
        norm(x, row * x.shape[1], gains, epsilon, out)


@kernel
def add(x: Floats, addend: Floats) -> None:
    """`x += addend`, which has a row for each of `x`'s or one for them all."""
    for row in range(x.shape[0]):
        source = min(row, addend.shape[0] - 1)
        for column in range(x.shape[1]):
            x[row, column] += addend[source, column]
