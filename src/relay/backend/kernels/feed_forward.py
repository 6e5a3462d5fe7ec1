"""A layer's feed-forward half: an MLP that every row goes through, a mixture of experts, or both."""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.experts import Router, blend, route
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.maths import clamped_swiglu, gelu, sigmoid, silu
from relay.backend.kernels.products import Matrices, Routes, multiply, plain_routes
from relay.backend.kernels.rowwise import row_threads
from relay.backend.kernels.simd import LANES, fma, load, splat, store, sum_lanes
from relay.backend.kernels.thread_pool import for_each

# Its matrices, in order. An MLP has three: the gate, up and down. Those that a model lacks have no outputs.
MLP, EXPERTS, ROUTER = 0, 3, 6
SILU, GELU, CLAMPED = range(3)  # As `model.config.Activation` lists them.


class FeedForward(NamedTuple):
    activation: int
    router: Router
    shared_gates: (
        Floats  # [layer, width], if beside experts the MLP's share is a sigmoid of the row times this.
    )
    inner_floats: int  # What a row needs of `Scratch.inner`, in the layer that needs most.


@for_each
def _gate(row: int, gate_up: Floats, activation: int, out: Floats) -> None:
    """A row of `gate_up` is its gates, then its values."""
    width = out.shape[1]
    for at in range(0, width, LANES):
        gates, values = load(gate_up[row], at, LANES), load(gate_up[row], width + at, LANES)
        if activation == CLAMPED:
            store(out[row], at, clamped_swiglu(gates, values))
        else:
            store(out[row], at, (gelu(gates) if activation == GELU else silu(gates)) * values)


@kernel
def _mlp(
    matrices: Matrices,
    activation: int,
    x: Floats,
    routes: tuple[Routes, Routes],
    inner: Floats,
    out: Floats,
    threads: int,
) -> None:
    size = len(out) * matrices[0]["outputs"]
    gate_up, gated = inner[: 2 * size].reshape(len(out), -1), inner[2 * size : 3 * size].reshape(len(out), -1)
    multiply(matrices[:2], x, routes[0], gate_up, threads)
    _gate(row_threads(gate_up, threads), len(gated), (gate_up, activation, gated))
    multiply(matrices[2:3], gated, routes[1], out, threads)


@for_each
def _add_shared(row: int, x: Floats, gates: Floats, shared: Floats, out: Floats) -> None:
    products = splat(0.0, LANES)
    for at in range(0, len(gates), LANES):
        products = fma(load(x[row], at, LANES), load(gates, at, LANES), products)
    share = sigmoid(splat(sum_lanes(products), LANES)) if len(gates) else splat(1.0, LANES)
    for at in range(row * x.shape[1], (row + 1) * x.shape[1], LANES):
        store(out, at, fma(load(shared, at, LANES), share, load(out, at, LANES)))


@kernel
def feed_forward(
    weights: FeedForward,
    layer: int,
    matrices: Matrices,
    x: Floats,
    out: Floats,
    inner: Floats,
    outputs: Floats,
    threads: int,
) -> None:
    """`inner` and `outputs` are scratch. The second has a row for each expert of each row."""
    every, activation = plain_routes(len(x)), weights.activation
    if not matrices[ROUTER]["outputs"]:
        _mlp(matrices[MLP:], activation, x, (every, every), inner, out, threads)
        return
    scores = np.empty((len(x), matrices[ROUTER]["outputs"]), np.float32)
    multiply(matrices[ROUTER:], x, every, scores, threads)
    choices, into, within = route(scores, weights.router, layer, threads)
    routed = outputs[: choices.places.size]
    _mlp(matrices[EXPERTS:], activation, x, (into, within), inner, routed, threads)
    blend(choices, routed, out, threads)
    if matrices[MLP]["outputs"]:
        _mlp(matrices[MLP:], activation, x, (every, every), inner, outputs[: len(x)], threads)
        _add_shared(row_threads(x, threads), len(x), (x, weights.shared_gates[layer], outputs, out))
