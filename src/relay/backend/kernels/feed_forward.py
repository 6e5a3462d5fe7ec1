"""A layer's feed-forward half: an MLP that every row goes through, a mixture of experts, or both."""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.experts import blend, route
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.maths import sigmoid
from relay.backend.kernels.products import Matrices, Routes, multiply, plain_routes
from relay.backend.kernels.rowwise import gate, row_threads
from relay.backend.kernels.simd import LANES, fma, load, splat, store, sum_lanes
from relay.backend.kernels.thread_pool import for_each

# Its matrices, in order. An MLP has three: the gate, up and down. Those that a model lacks have no outputs.
MLP, EXPERTS, ROUTER = 0, 3, 6


class FeedForward(NamedTuple):
    use_gelu: bool
    experts_used: int  # Zero for a plain MLP.
    normalised_experts: bool
    shared_gates: (
        Floats  # [layer, width]. Beside experts, the MLP's share is a sigmoid of the row times this.
    )


class MlpScratch(NamedTuple):
    """With a row for each time that a row goes through the MLP."""

    gate_up: Floats
    gated: Floats
    out: Floats


@kernel
def new_mlp_scratch(matrices: Matrices, rows: int) -> MlpScratch:
    return MlpScratch(
        np.empty((rows, 2 * matrices[0]["outputs"]), np.float32),
        np.empty((rows, matrices[0]["outputs"]), np.float32),
        np.empty((rows, matrices[2]["outputs"]), np.float32),
    )


@for_each
def _gate(row: int, gate_up: Floats, use_gelu: bool, out: Floats) -> None:
    gate(row, gate_up, use_gelu, out)


@kernel
def _mlp(
    matrices: Matrices,
    use_gelu: bool,
    x: Floats,
    into: Routes,
    within: Routes,
    scratch: MlpScratch,
    threads: int,
) -> None:
    gate_up, gated, out = scratch
    multiply(matrices[:2], x, into, gate_up, threads)
    _gate(row_threads(gate_up, threads), len(gated), (gate_up, use_gelu, gated))
    multiply(matrices[2:3], gated, within, out, threads)


@for_each
def _add_shared(row: int, x: Floats, gates: Floats, shared: Floats, out: Floats) -> None:
    products = splat(0.0, LANES)
    for at in range(0, len(gates), LANES):
        products = fma(load(x[row], at, LANES), load(gates, at, LANES), products)
    share = sigmoid(splat(sum_lanes(products), LANES))
    for at in range(row * len(gates), (row + 1) * len(gates), LANES):
        store(out, at, fma(load(shared, at, LANES), share, load(out, at, LANES)))


@kernel
def feed_forward(
    weights: FeedForward,
    layer: int,
    matrices: Matrices,
    x: Floats,
    out: Floats,
    plain: MlpScratch,
    routed: MlpScratch,
    threads: int,
) -> None:
    every = plain_routes(len(x))
    if not weights.experts_used:
        _mlp(matrices[MLP:], weights.use_gelu, x, every, every, MlpScratch(*plain[:2], out), threads)
        return
    scores = np.empty((len(x), matrices[ROUTER]["outputs"]), np.float32)
    multiply(matrices[ROUTER:], x, every, scores, threads)
    choices, into, within = route(scores, weights.experts_used, weights.normalised_experts, threads)
    _mlp(matrices[EXPERTS:], weights.use_gelu, x, into, within, routed, threads)
    blend(choices, routed.out, out, threads)
    if matrices[MLP]["outputs"]:
        _mlp(matrices[MLP:], weights.use_gelu, x, every, every, plain, threads)
        _add_shared(row_threads(x, threads), len(x), (x, weights.shared_gates[layer], plain.out, out))
