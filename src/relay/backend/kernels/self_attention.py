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
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import log, sigmoid
from relay.backend.kernels.rowwise import norm, rotate_heads, row_threads
from relay.backend.kernels.simd import LANES, fma, lane, load, splat, store
from relay.backend.kernels.slots import Slots, locate, position_of, write_head
from relay.backend.kernels.thread_pool import for_each


class AttentionWeights(NamedTuple):
    """Fields from `windowed` on have a row for each attention layer of the range."""

    shape: Attention  # For the first of them, with no sliding window.
    window_shape: Attention  # Likewise with one, which may have other heads.
    epsilon: float
    gated: bool
    norms_whole: bool  # Gains span all heads, and not one.
    norms_values: bool
    growth_rate: float  # See `model.config.QueryGrowth`. Zero if there is none.
    growth_positions: int
    rotary: Floats
    window_rotary: Floats
    ones: Floats  # As many as a latent has numbers, or the widest head's values.
    windowed: NDArray[np.bool_]
    rotated: NDArray[np.bool_]
    first_heads: NDArray[np.int64]
    sinks: Floats
    query_gains: Floats
    key_gains: Floats
    key_factors: Floats  # See `key_balance`.
    key_centres: Floats


@inner
def _norm_heads(weights: AttentionWeights, layer: int, how: Attention, own: Floats) -> None:
    width, turned, normed = how.head_width, how.heads + how.key_heads, 0
    while weights.query_gains.shape[1] and normed < turned * width:
        gains = weights.query_gains[layer] if normed < how.heads * width else weights.key_gains[layer]
        gains = gains[: len(gains) if weights.norms_whole else width]
        norm(own, normed, gains, weights.epsilon, own)
        normed += len(gains)
    for head in range(turned, turned + how.key_heads * weights.norms_values):
        norm(own, head * width, weights.ones[:width], weights.epsilon, own)


@for_each
def store_keys(
    row: int, weights: AttentionWeights, layer: int, cache: Slots, rows: Rows, qkv: Floats
) -> None:
    """Norm and rotate a row's queries and keys, and write its keys and values to its slot."""
    how, own = weights.window_shape if weights.windowed[layer] else weights.shape, qkv[row]
    width, turned, position = how.head_width, how.heads + how.key_heads, position_of(cache, rows, row)
    _norm_heads(weights, layer, how, own)
    rotary = weights.window_rotary if weights.windowed[layer] else weights.rotary
    if weights.rotated[layer]:
        rotate_heads(own, turned, width, rotary[position])
    if weights.growth_rate:
        stretches = splat(np.float32(1 + position // weights.growth_positions), LANES)
        growth = lane(fma(log(stretches), weights.growth_rate, 1.0), 0)
        for at in range(how.heads * width):
            own[at] *= growth
    if weights.key_centres.shape[1]:
        take_centres(how, own, weights.key_centres[layer], rotary[position - position % how.segment])
    if weights.key_factors.shape[1]:
        apply_factors(how, own, weights.key_factors[layer, : how.key_heads * width])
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
    shape = weights.window_shape if weights.windowed[layer] else weights.shape
    rotary = weights.window_rotary if weights.windowed[layer] else weights.rotary
    turns = rotary if weights.key_centres.shape[1] else shape.turns
    how = Attention(*shape[:-3], weights.first_heads[layer], weights.sinks[layer], turns)
    attend(how, cache, rows, projected, out, threads)
    if weights.gated:
        first_gate = (shape.heads + 2 * shape.key_heads) * shape.head_width
        _gate(row_threads(out, threads), len(out), (projected, first_gate, out))
