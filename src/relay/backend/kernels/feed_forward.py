"""A layer's feed-forward half: an MLP that every row goes through, a mixture of experts, or both."""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.experts import Router, blend, route
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.maths import clamped_swiglu, gelu, sigmoid, silu
from relay.backend.kernels.products import Matrices, Routes, multiply, plain_routes
from relay.backend.kernels.rowwise import norm_rows, row_threads
from relay.backend.kernels.simd import LANES, fma, load, splat, store, sum_lanes
from relay.backend.kernels.thread_pool import for_each

# Its matrices, in order. An MLP has three: the gate, up and down. Those that a model lacks have no outputs.
MLP, EXPERTS, ROUTER = 0, 3, 6
TO_ROUTER, TO_EXPERTS, FROM_EXPERTS, FROM_MLP = range(4)  # As `model.config.GAINS_APART` lists them.
SILU, GELU, CLAMPED = range(3)  # As `model.config.Activation` lists them.


class FeedForward(NamedTuple):
    activation: int
    router: Router
    shared_gates: (
        Floats  # [layer, width], if beside experts the MLP's share is a sigmoid of the row times this.
    )
    inner_floats: int  # What a row needs of `Scratch.inner`, in the layer that needs most.
    epsilon: float
    gains_apart: Floats  # [layer, norm, width], if the experts are `normed_apart`. Else it has no columns...
    expert_scales: Floats  # ...and nor has this, [layer, expert].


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
def _norm_apart(weights: FeedForward, layer: int, which: int, x: Floats, out: Floats, threads: int) -> None:
    if weights.gains_apart.shape[2]:
        norm_rows(
            row_threads(x, threads), len(x), (x, weights.gains_apart[layer, which], weights.epsilon, out)
        )


@kernel
def feed_forward(
    weights: FeedForward,
    layer: int,
    matrices: Matrices,
    unnormed: Floats,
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
    read = out if weights.gains_apart.shape[2] else x  # Nothing is put out until the experts have run.
    _norm_apart(weights, layer, TO_ROUTER, unnormed, read, threads)
    multiply(matrices[ROUTER:], read, every, scores, threads)
    choices, into, within = route(scores, weights.router, layer, threads)
    for row in range(len(x) if weights.expert_scales.shape[1] else 0):
        for choice in range(weights.router.used):
            choices.shares[row, choice] *= weights.expert_scales[layer, choices.experts[row, choice]]
    routed, shared = outputs[: choices.places.size], outputs[: len(x)]
    _norm_apart(weights, layer, TO_EXPERTS, unnormed, read, threads)
    _mlp(matrices[EXPERTS:], activation, read, (into, within), inner, routed, threads)
    blend(choices, routed, out, threads)
    _norm_apart(weights, layer, FROM_EXPERTS, out, out, threads)
    if matrices[MLP]["outputs"]:
        _mlp(matrices[MLP:], activation, x, (every, every), inner, shared, threads)
        _norm_apart(weights, layer, FROM_MLP, shared, shared, threads)
        _add_shared(row_threads(x, threads), len(x), (x, weights.shared_gates[layer], outputs, out))
