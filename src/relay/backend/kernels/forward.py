"""A step through a range of decoder layers, as one call that never takes the interpreter's lock."""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.kernels.attention import attend
from relay.backend.kernels.dense import add, matmul, rms_norm, swiglu
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.slots import Slots, link_rows, rotate, write_outputs, write_plane


class Weights(NamedTuple):
    """Matrices are packed. All from `attention_gains` on are stacked by layer."""

    epsilon: float
    rotary: Floats
    attention_gains: Floats
    qkv: Floats
    qkv_bias: Floats  # [layer, 1, column]
    attention_out: Floats
    mlp_gains: Floats
    gate_up: Floats
    down: Floats


@kernel
def forward(weights: Weights, cache: Slots, rows: Rows, x: Floats, threads: int) -> None:
    """Turn the rows' inputs `x` into their outputs."""
    count, width = x.shape
    query_width, mlp_width = weights.attention_out.shape[2], weights.down.shape[2]
    turned_heads = query_width // (cache.planes.shape[4] // PAGE_SLOTS) + cache.planes.shape[2]
    normed = np.empty((count, width), np.float32)
    change = np.empty((count, width), np.float32)
    qkv = np.empty((count, weights.qkv_bias.shape[2]), np.float32)
    mixed = np.empty((count, query_width), np.float32)
    gate_up = np.empty((count, 2 * mlp_width), np.float32)
    gated = np.empty((count, mlp_width), np.float32)
    link_rows(cache, rows, len(weights.rotary))
    for layer in range(len(weights.qkv)):
        rms_norm(x, weights.attention_gains[layer], weights.epsilon, normed)
        matmul(normed, weights.qkv[layer], qkv, threads)
        add(qkv, weights.qkv_bias[layer])
        rotate(cache, rows, weights.rotary, qkv, turned_heads)
        write_plane(cache, rows, layer, qkv)
        attend(cache, rows, layer, qkv, mixed, threads)
        matmul(mixed, weights.attention_out[layer], change, threads)
        add(x, change)
        rms_norm(x, weights.mlp_gains[layer], weights.epsilon, normed)
        matmul(normed, weights.gate_up[layer], gate_up, threads)
        swiglu(gate_up, gated)
        matmul(gated, weights.down[layer], change, threads)
        add(x, change)
    write_outputs(cache, rows, x)
