"""What is done to each row between matrix products. Widths are whole vectors."""

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import INFINITY_BITS
from relay.backend.kernels.simd import LANES, fma, load, max_lanes, maximum, splat, store, sum_lanes, to_bits
from relay.backend.kernels.thread_pool import for_each

THREADED_FLOATS = 4_096  # With fewer floats than this in all rows, one thread is quicker.


@inner
def row_threads(x: Floats, threads: int) -> int:
    return threads if x.size >= THREADED_FLOATS else 1


@inner
def norm(x: Floats, start: int, gains: Floats, epsilon: float, out: Floats) -> None:
    """The RMS norm of as many of `x`'s floats as there are gains, into the same place in `out`."""
    squares = splat(0.0, LANES)
    for at in range(start, start + len(gains), LANES):
        squares = fma(load(x, at, LANES), load(x, at, LANES), squares)
    scale = 1.0 / np.sqrt(np.float64(sum_lanes(squares)) / len(gains) + epsilon)
    for at in range(0, len(gains), LANES):
        store(out, start + at, load(x, start + at, LANES) * scale * load(gains, at, LANES))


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


@for_each
def _check(row: int, x: Floats, finite: NDArray[np.bool_]) -> None:
    sizes = to_bits(splat(0.0, LANES))
    for at in range(row * x.shape[1], (row + 1) * x.shape[1], LANES):
        sizes = maximum(to_bits(load(x, at, LANES)) & 0x7FFFFFFF, sizes)
    finite[row] = max_lanes(sizes) < INFINITY_BITS


@kernel
def finite_rows(x: Floats, threads: int) -> NDArray[np.bool_]:
    finite = np.empty(len(x), np.bool_)
    _check(row_threads(x, threads), len(x), (x, finite))
    return finite


@inner
def rotate_heads(row: Floats, heads: int, head_width: int, turns: Floats) -> None:
    """Apply RoPE to the start of each of the row's first heads, pairing its first half with its second."""
    cosines, sines, half = turns[0], turns[1], turns.shape[1]
    for head in range(heads):
        first, second = row[head * head_width :], row[head * head_width + half :]
        for pair in range(half):
            a, b, cos, sin = first[pair], second[pair], cosines[pair], sines[pair]
            first[pair], second[pair] = a * cos - b * sin, b * cos + a * sin
