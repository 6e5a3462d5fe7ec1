"""Matrices and norms, as the drafter's kernels use them."""

from typing import NamedTuple

import numpy as np

from relay.backend.drafter.constants import EPSILON
from relay.backend.interface import Floats
from relay.backend.kernels.dense import matmul, pack, rms_norm
from relay.backend.kernels.jit import kernel
from relay.model.drafter import Tensors


class Linear(NamedTuple):
    packed: Floats
    bias: Floats

    @staticmethod
    def load(tensors: Tensors, name: str) -> "Linear":
        matrix = tensors[name]
        return Linear(pack(matrix), tensors.get(f"{name}_bias", np.zeros(len(matrix), np.float32)))


@kernel
def project(linear: Linear, x: Floats, threads: int) -> Floats:
    out = np.empty((len(x), len(linear.bias)), np.float32)
    matmul(x, linear.packed, out, threads)
    for row in range(len(out)):
        for at in range(out.shape[1]):
            out[row, at] += linear.bias[at]
    return out


@kernel
def normed(x: Floats) -> Floats:
    out = np.empty(x.shape, np.float32)
    rms_norm(x, np.ones(x.shape[1], np.float32), EPSILON, out)
    return out
