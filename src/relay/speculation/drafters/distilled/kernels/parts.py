"""Matrices and norms, as the drafter's kernels use them.

All the matrices lie in one `Bank`, and are known by their numbers. So one compiled pass serves a drafter of
any depth.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.formats import BLOCK
from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import brief, kernel
from relay.backend.kernels.products import Matrices, multiply_plain
from relay.backend.kernels.rowwise import rms_norm
from relay.backend.matrix import Matrix
from relay.speculation.drafters.distilled.file import EPSILON, DrafterFile

ROUNDED_WEIGHTS = 2**17  # A matrix of this many is kept as `INT8`, and is then several times as quick.

# The matrices' numbers. The blocks' come last, each block's counted from its own first.
NOTE, WIDEN, KNOBS, BLOCKS = range(4)
QUERY, GATE, OUT, UP, DOWN, BLOCK_MATRICES = range(6)
_NAMES = "note widen correction.knobs"
_BLOCK_NAMES = "query gate out up down"


class Bank(NamedTuple):
    firsts: Ints  # Where each matrix's outputs begin in `biases`, and where the last's end.
    biases: Floats
    matrices: Matrices


def load_bank(file: DrafterFile) -> tuple[Bank, list[Matrix]]:
    """Returns the bank and its matrices. Keep both: the bank holds only their addresses."""
    blocks = (
        f"block{block}.{name}" for block in range(len(file.label.shape.mlps)) for name in _BLOCK_NAMES.split()
    )
    weights = {
        name: np.ascontiguousarray(file.tensors[name], np.float32) for name in (*_NAMES.split(), *blocks)
    }
    biases = [
        file.tensors.get(f"{name}_bias", np.zeros(len(each), np.float32)) for name, each in weights.items()
    ]
    packed = list(map(_pack, weights.values()))
    firsts = np.cumsum([0, *map(len, biases)], dtype=np.int32)
    return Bank(firsts, np.concatenate(biases), np.concatenate([each.record for each in packed])), packed


def _pack(weights: Floats) -> Matrix:
    is_rounded = weights.size >= ROUNDED_WEIGHTS and weights.shape[1] % BLOCK == 0
    return Matrix.pack("F32", weights.view(np.uint8), rotated=is_rounded)


@kernel
def project(bank: Bank, matrix: int, x: Floats, threads: int) -> Floats:
    first, stop = bank.firsts[matrix], bank.firsts[matrix + 1]
    out, biases = np.empty((len(x), stop - first), np.float32), bank.biases[first:stop]
    multiply_plain(bank.matrices[matrix : matrix + 1], x, out, threads)
    for row in range(len(out)):
        for at in range(out.shape[1]):
            out[row, at] += biases[at]
    return out


@brief
def normed(x: Floats) -> Floats:
    out = np.empty(x.shape, np.float32)
    rms_norm(x, np.ones(x.shape[1], np.float32), EPSILON, out)
    return out
