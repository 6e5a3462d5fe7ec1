"""Matrices and norms, as the drafter's kernels use them."""

from typing import NamedTuple

import numpy as np

from relay.backend.drafter.constants import EPSILON
from relay.backend.formats import BLOCK, Bytes, to_q8_0
from relay.backend.interface import Floats
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.products import Matrices, multiply_plain
from relay.backend.kernels.rowwise import rms_norm
from relay.backend.matrix import Matrix
from relay.model.drafter import Tensors

ROUNDED_WEIGHTS = 2**17  # A matrix of this many is kept in eight bits, and is then twice as quick.


class Linear(NamedTuple):
    record: Matrices
    packed: Bytes  # Keeps alive what the record points to.
    bias: Floats

    @staticmethod
    def load(tensors: Tensors, name: str) -> "Linear":
        weights = np.ascontiguousarray(tensors[name], np.float32)
        rounded = weights.size >= ROUNDED_WEIGHTS and weights.shape[1] % BLOCK == 0
        matrix = (
            Matrix.pack("Q8_0", to_q8_0(weights)) if rounded else Matrix.pack("F32", weights.view(np.uint8))
        )
        no_bias = np.zeros(len(weights), np.float32)
        return Linear(matrix.record, matrix.packed, tensors.get(f"{name}_bias", no_bias))


@kernel
def project(linear: Linear, x: Floats, threads: int) -> Floats:
    out = np.empty((len(x), len(linear.bias)), np.float32)
    multiply_plain(linear.record, x, out, threads)
    for row in range(len(out)):
        for at in range(out.shape[1]):
            out[row, at] += linear.bias[at]
    return out


@kernel
def normed(x: Floats) -> Floats:
    out = np.empty(x.shape, np.float32)
    rms_norm(x, np.ones(x.shape[1], np.float32), EPSILON, out)
    return out
