"""The attention mixer: what is done to a row's projections before and after `attention.attend`.

A row's projections are its queries, keys, values and, if the model has them, gates.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats, Rows
from relay.backend.kernels.attention import attend, prepare_query
from relay.backend.kernels.attention_scratch import Attention
from relay.backend.kernels.balance import apply_factors, take_centres
from relay.backend.kernels.byte_heads import spread
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.maths import sigmoid
from relay.backend.kernels.rowwise import norm, rotate_heads, row_threads
from relay.backend.kernels.simd import LANES, load, store
from relay.backend.kernels.slots import Slots, locate, position_of, write_head
from relay.backend.kernels.thread_pool import for_each


class AttentionWeights(NamedTuple):
    """Fields from `windowed` on have a row for each attention layer of the range."""

    shape: Attention  # For the first of them, with no sliding window.
    window: int
    epsilon: float
    gated: bool
    rotary: Floats
    window_rotary: Floats
    ones: Floats  # As many as a latent has numbers.
    windowed: NDArray[np.bool_]
    rotated: NDArray[np.bool_]
    first_heads: NDArray[np.int64]
    sinks: Floats
    query_gains: Floats
    key_gains: Floats
    key_factors: Floats  # See `key_balance`.
    key_centres: Floats


@for_each
def store_keys(
    row: int, weights: AttentionWeights, layer: int, cache: Slots, rows: Rows, qkv: Floats
) -> None:
    """Norm and rotate a row's queries and keys, and write its keys and values to its slot."""
    how, own = weights.shape, qkv[row]
    width, turned = how.head_width, how.heads + how.key_heads
    normed = 0
    while weights.query_gains.shape[1] and normed < turned * width:  # Gains span one head, or all.
        gains = weights.query_gains[layer] if normed < how.heads * width else weights.key_gains[layer]
        norm(own, normed, gains, weights.epsilon, own)
        normed += len(gains)
    rotary = weights.window_rotary if weights.windowed[layer] else weights.rotary
    position = position_of(cache, rows, row)
    if weights.rotated[layer]:
        rotate_heads(own, turned, width, rotary[position])
    if weights.key_centres.shape[1]:
        take_centres(how, own, weights.key_centres[layer], rotary[position - position % how.segment])
    if weights.key_factors.shape[1]:
        apply_factors(how, own, weights.key_factors[layer])
    if how.piece:
        spread(own[how.heads * width : (turned + how.key_heads) * width], how.piece)
    for head in range(how.heads):
        prepare_query(how, own[head * width : (head + 1) * width])
    kv, tables = (
        (cache.window_kv, cache.window_tables) if weights.windowed[layer] else (cache.kv, cache.tables)
    )
    page, offset = locate(tables, rows.sequences[row], rows.slots[row])
    for head in range(how.key_heads):
        keys, values = (how.heads + head) * width, (turned + head) * width
        place = kv[page, weights.first_heads[layer] + head]
        write_head(
            place, offset, cache.kv_number_bytes, own[keys : keys + width], own[values : values + width]
        )


@for_each
def _gate(row: int, projected: Floats, first_gate: int, out: Floats) -> None:
    gates, mixed = projected[row, first_gate:], out[row]
    for at in range(0, len(mixed), LANES):
        store(mixed, at, load(mixed, at, LANES) * sigmoid(load(gates, at, LANES)))


@kernel
def self_attention(
    weights: AttentionWeights,
    layer: int,
    cache: Slots,
    rows: Rows,
    projected: Floats,
    out: Floats,
    threads: int,
) -> None:
    """After `store_keys` has been run for all the rows."""
    shape = weights.shape
    window = weights.window if weights.windowed[layer] else shape.window
    rotary = weights.window_rotary if weights.windowed[layer] else weights.rotary
    turns = rotary if weights.key_centres.shape[1] else shape.turns
    how = Attention(
        *shape[:-5], window, weights.windowed[layer], weights.first_heads[layer], weights.sinks[layer], turns
    )
    attend(how, cache, rows, projected, out, threads)
    if weights.gated:
        first_gate = (shape.heads + 2 * shape.key_heads) * shape.head_width
        _gate(row_threads(out, threads), len(out), (projected, first_gate, out))
