"""Products with pruned matrices, which multiply only the weights that were kept.

The rows go across a vector's lanes, so a kept weight costs one multiply-add for sixteen rows, wherever in its
matrix it lies.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.simd import LANES, Vector, fma, load, peek, splat, store

CHAINS = 4  # Sums that run side by side, so that no multiply-add waits for the one before.


class Sparse(NamedTuple):
    """Compressed sparse rows. An output's weights run up to the next start, padded to whole `CHAINS`."""

    starts: Ints
    places: Ints  # Of the input that each weight multiplies, in the transposed rows.
    weights: Floats

    @staticmethod
    def of(matrices: Sequence[Floats]) -> "Sparse":
        """Their outputs are numbered straight through."""
        starts, inputs, weights = [0], list[int](), list[float]()
        for output in (output for matrix in matrices for output in matrix):
            kept = output.nonzero()[0]
            padding = [0] * (-len(kept) % CHAINS)
            inputs += kept.tolist() + padding
            weights += output[kept].tolist() + padding
            starts.append(len(inputs))
        return Sparse(
            np.array(starts, np.int32), np.array(inputs, np.int32) * LANES, np.array(weights, np.float32)
        )


@kernel
def multiply_sparse(sparse: Sparse, first_output: int, x: Floats, out: Floats) -> None:
    columns, sums = np.zeros((x.shape[1], LANES), np.float32), np.empty((out.shape[1], LANES), np.float32)
    for first in range(0, len(x), LANES):
        count = min(LANES, len(x) - first)
        for row in range(count):
            for at in range(x.shape[1]):
                store(columns, at * LANES + row, peek(x, (first + row) * x.shape[1] + at))
        _sum_outputs(sparse, first_output, columns, sums)
        for row in range(count):
            for at in range(out.shape[1]):
                store(out, (first + row) * out.shape[1] + at, peek(sums, at * LANES + row))


@inner
def _sum_outputs(sparse: Sparse, first_output: int, columns: Floats, sums: Floats) -> None:
    for output in range(len(sums)):
        a = b = c = d = splat(0.0, LANES)
        at, stop = peek(sparse.starts, first_output + output), peek(sparse.starts, first_output + output + 1)
        while at < stop:
            a, b = _add_term(sparse, at, columns, a), _add_term(sparse, at + 1, columns, b)
            c, d = _add_term(sparse, at + 2, columns, c), _add_term(sparse, at + 3, columns, d)
            at += CHAINS
        store(sums, output * LANES, (a + b) + (c + d))


@inline
def _add_term(sparse: Sparse, at: int, columns: Floats, total: Vector) -> Vector:
    return fma(load(columns, peek(sparse.places, at), LANES), peek(sparse.weights, at), total)
