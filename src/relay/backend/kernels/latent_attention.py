"""DeepSeek's latent attention, with the KV cache left compressed (journal/large-open-models.md).

A row's projections are its compressed query, its *latent* and one key to be rotated. Each head's keys and
values are matrices times the latent. We never make them: the first matrix is applied to the head's query, and
the second to its sum of latents. So `attention.attend` sees one wide key head, which all heads share.

The latent is cached before its norm's gains, which are moved likewise. It shares one scale with the rotated
key, and with small gains would be left few bits.
"""

import numpy as np

from relay.backend.interface import Floats, Rows
from relay.backend.kernels.attention import prepare_query
from relay.backend.kernels.byte_heads import spread
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.products import Matrices, Routes, multiply, plain_routes, routes_by_expert
from relay.backend.kernels.rowwise import norm, row_threads
from relay.backend.kernels.self_attention import AttentionWeights, self_attention
from relay.backend.kernels.simd import LANES, load, store
from relay.backend.kernels.slots import Slots, locate, position_of, write_head
from relay.backend.kernels.thread_pool import for_each

QUERIES, KEYS, VALUES = range(3)  # Its matrices. The last two have an expert for each head.
BATCH_ROWS = 32  # A row takes 1 MB on its way through DeepSeek V3's heads.


@inner
def _copy(source: Floats, out: Floats) -> None:
    for at in range(0, len(out), LANES):
        store(out, at, load(source, at, LANES))


@inner
def _rotate(source: Floats, turns: Floats, out: Floats) -> None:
    """RoPE, on pairs that are neighbours."""
    for pair in range(turns.shape[1]):
        a, b, cos, sin = source[2 * pair], source[2 * pair + 1], turns[0, pair], turns[1, pair]
        out[2 * pair], out[2 * pair + 1] = a * cos - b * sin, b * cos + a * sin


@for_each
def _store_latent(
    row: int, weights: AttentionWeights, layer: int, cache: Slots, rows: Rows, projected: Floats, out: Floats
) -> None:
    """Also norms the row's compressed query, into `out`."""
    how, key = weights.shape, projected[row, out.shape[1] :][: weights.shape.head_width]
    norm(projected[row], 0, weights.query_gains[layer], weights.epsilon, out[row])
    norm(key, 0, weights.ones, weights.epsilon, key)
    _rotate(key[how.value_width :], weights.rotary[position_of(cache, rows, row)], key[how.value_width :])
    if how.piece:
        spread(key, how.piece)
    page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
    write_head(
        cache.kv[page, weights.first_heads[layer]], offset, cache.kv_number_bytes, key, key[: how.value_width]
    )


@for_each
def _scale(index: int, x: Floats, gains: Floats) -> None:
    for at in range(0, len(gains), LANES):
        store(x[index], at, load(x[index], at, LANES) * load(gains, at, LANES))


@for_each
def _take_starts(index: int, wide: Floats, narrow: Floats) -> None:
    _copy(wide[index], narrow[index])


@for_each
def _join(
    index: int, weights: AttentionWeights, cache: Slots, rows: Rows, raw: Floats, by_head: Floats, out: Floats
) -> None:
    """One head's query: what meets the latent, and then the rotated end of `raw`."""
    how, (row, head), query = weights.shape, divmod(index, weights.shape.heads), out[index]
    turns = weights.rotary[position_of(cache, rows, row)]
    _copy(by_head[head * len(rows.slots) + row], query[: how.value_width])
    _rotate(raw[index, raw.shape[1] - turns.size :], turns, query[how.value_width :])
    prepare_query(how, query)


@for_each
def _order_by_row(index: int, routes: Routes, by_head: Floats, out: Floats) -> None:
    _copy(by_head[index], out[routes.sources[index]])


@kernel
def _routes_by_head(rows: int, heads: int) -> Routes:
    """For inputs that have each row's heads together. The outputs have each head's rows together."""
    starts = np.empty(heads + 1, np.int32)
    for head in range(heads + 1):
        starts[head] = head * rows
    routes = routes_by_expert(starts)
    for index in range(rows * heads):
        routes.sources[index] = index % rows * heads + index // rows
    return routes


@kernel
def latent_attention(
    weights: AttentionWeights,
    layer: int,
    matrices: Matrices,
    cache: Slots,
    rows: Rows,
    projected: Floats,
    out: Floats,
    threads: int,
) -> None:
    how, compressed = weights.shape, np.empty((len(out), weights.query_gains.shape[1]), np.float32)
    _store_latent(
        row_threads(projected, threads), len(out), (weights, layer, cache, rows, projected, compressed)
    )
    for start in range(0, len(out), BATCH_ROWS):
        own = slice(start, start + BATCH_ROWS)
        some = Rows(rows.sequences[own], rows.slots[own], rows.parent_offsets[own])
        count, uses = len(some.slots), len(some.slots) * how.heads
        routes, raw = (
            _routes_by_head(count, how.heads),
            np.empty((uses, matrices[QUERIES]["outputs"] // how.heads), np.float32),
        )
        plain = np.empty((uses, raw.shape[1] - (how.head_width - how.value_width)), np.float32)
        latents, queries = (
            np.empty((uses, how.value_width), np.float32),
            np.empty((uses, how.head_width), np.float32),
        )
        values, few = np.empty((uses, matrices[VALUES]["outputs"]), np.float32), row_threads(queries, threads)
        multiply(matrices[:KEYS], compressed[own], plain_routes(count), raw.reshape(count, -1), threads)
        _take_starts(few, uses, (raw, plain))
        multiply(matrices[KEYS:VALUES], plain, routes, latents, threads)
        _scale(few, uses, (latents, weights.key_gains[layer]))
        _join(few, uses, (weights, cache, some, raw, latents, queries))
        self_attention(
            weights, layer, cache, some, queries.reshape(count, -1), latents.reshape(count, -1), threads
        )
        _scale(few, uses, (latents, weights.key_gains[layer]))
        multiply(matrices[VALUES:], latents, routes, values, threads)
        _order_by_row(few, uses, (routes, values, out[own].reshape(values.shape)))
