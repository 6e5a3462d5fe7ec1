"""The pieces that both heads are built from, on the model's kernels. `distill.parts` holds their twins."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.dense import add, matmul, pack, rms_norm, swiglu
from relay.backend.kernels.jit import kernel
from relay.speculation.shape import EPSILON

Tensors = Mapping[str, Floats]


def under(tensors: Tensors, name: str) -> Tensors:
    """The tensors of one part, by their names within it."""
    prefix = f"{name}."
    return {key.removeprefix(prefix): tensor for key, tensor in tensors.items() if key.startswith(prefix)}


def count_weights(tensors: Tensors) -> int:
    return sum(tensor.size for tensor in tensors.values())


class Linear(NamedTuple):
    packed: Floats
    outputs: int

    @staticmethod
    def load(tensors: Tensors, name: str) -> "Linear":
        weight = tensors[f"{name}.weight"]
        return Linear(pack(weight), len(weight))


class Mlp(NamedTuple):
    gate_up: Linear
    down: Linear

    @staticmethod
    def load(tensors: Tensors) -> "Mlp":
        return Mlp(Linear.load(tensors, "gate_up"), Linear.load(tensors, "down"))


def kernel_floats(x: Floats) -> Floats:
    """A copy in the one form that kernels are compiled for."""
    return np.array(x, np.float32, order="C")


@kernel
def normed(x: Floats) -> Floats:
    out = np.empty(x.shape, np.float32)
    rms_norm(x, np.ones(x.shape[1], np.float32), EPSILON, out)
    return out


@kernel
def project(linear: Linear, x: Floats, threads: int) -> Floats:
    out = np.empty((len(x), linear.outputs), np.float32)
    matmul(x, linear.packed, out, threads)
    return out


@kernel
def add_mlp(mlp: Mlp, x: Floats, threads: int) -> None:
    gated = np.empty((len(x), mlp.gate_up.outputs // 2), np.float32)
    swiglu(project(mlp.gate_up, normed(x), threads), gated)
    add(x, project(mlp.down, gated, threads))
