"""A step through a range of decoder layers, as one call that never takes the GIL.

Every architecture is this one layer, with the parts that it does not have left empty.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.formats import PANEL
from relay.backend.interface import Floats, Rows
from relay.backend.kernels.attention import Attention, attend
from relay.backend.kernels.experts import blend, route
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import to_bfloat16
from relay.backend.kernels.products import Matrices, multiply, plain_routes
from relay.backend.kernels.rowwise import gate, norm, rotate_heads, row_threads
from relay.backend.kernels.simd import LANES, load, store
from relay.backend.kernels.slots import Slots, link_rows, locate, position_of, write_head, write_output
from relay.backend.kernels.thread_pool import Tickets, for_each, take_tickets, together

# A layer's matrices, in order. Those that multiply the same input are neighbours.
QUERY, KEY, VALUE, ATTENTION_OUT, GATE, UP, DOWN, ROUTER = range(8)
# Every thread can keep a layer of this size in its cache. Threads then share out the rows, and meet once
# a layer, where sharing out each matrix has them meet ten times (journal/real-time.md).
CACHED_LAYER_BYTES = 2**20
SLICES_A_THREAD = 3


class Weights(NamedTuple):
    """A range's weights. Fields from `matrices` on have a row for each layer. *Gains* are norms' weights."""

    attention: Attention  # For layer 0 with no sliding window; `forward` adjusts it for each layer.
    window: int
    epsilon: float
    use_gelu: bool
    experts_used: int  # Zero for a plain MLP.
    normalised_experts: bool
    rotary: Floats
    window_rotary: Floats
    matrices: Matrices
    windowed: NDArray[np.bool_]
    attention_gains: Floats
    qkv_bias: Floats
    query_gains: Floats
    key_gains: Floats
    post_attention_gains: Floats
    mlp_gains: Floats
    post_mlp_gains: Floats


@for_each
def _norm(row: int, x: Floats, gains: Floats, epsilon: float, out: Floats) -> None:
    norm(x, row * x.shape[1], gains, epsilon, out)


@for_each
def _gate(row: int, gate_up: Floats, use_gelu: bool, out: Floats) -> None:
    gate(row, gate_up, use_gelu, out)


@for_each
def _add(row: int, x: Floats, change: Floats, gains: Floats, epsilon: float, rounded: bool) -> None:
    """`x += change`, which is normed first if there are gains."""
    start = row * x.shape[1]
    if len(gains):
        norm(change, start, gains, epsilon, change)
    for at in range(start, start + x.shape[1], LANES):
        total = load(x, at, LANES) + load(change, at, LANES)
        store(x, at, to_bfloat16(total) if rounded else total)


@for_each
def _store_keys(row: int, weights: Weights, layer: int, cache: Slots, rows: Rows, qkv: Floats) -> None:
    """Bias, norm and rotate a row's queries and keys, and write its keys and values to its slot."""
    how, own, bias = weights.attention, qkv[row], weights.qkv_bias[layer]
    width, turned = how.head_width, how.heads + how.key_heads
    for at in range(len(bias)):
        own[at] += bias[at]
    for head in range(turned if weights.query_gains.shape[1] else 0):
        gains = weights.query_gains[layer] if head < how.heads else weights.key_gains[layer]
        norm(qkv, row * len(own) + head * width, gains, weights.epsilon, qkv)
    rotary = weights.window_rotary if weights.windowed[layer] else weights.rotary
    rotate_heads(qkv, row, turned, rotary, position_of(cache, rows, row))
    page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
    for head in range(how.key_heads):
        keys, values = (how.heads + head) * width, (turned + head) * width
        place = layer * how.key_heads + head
        write_head(cache, page, offset, place, own[keys : keys + width], own[values : values + width])


class _Scratch(NamedTuple):
    """Shared by layers: the allocator returns large arrays to the system, and each page then faults anew."""

    normed: Floats
    change: Floats
    mixed: Floats
    gate_up: Floats  # These three have a row for each expert that a row uses.
    gated: Floats
    from_experts: Floats


@kernel
def _new_scratch(weights: Weights, count: int, width: int) -> _Scratch:
    routed, mlp_width = count * max(1, weights.experts_used), weights.matrices[0, GATE]["outputs"]
    return _Scratch(
        np.empty((count, width), np.float32),
        np.empty((count, width), np.float32),
        np.empty((count, weights.attention.heads * weights.attention.head_width), np.float32),
        np.empty((routed, 2 * mlp_width), np.float32),
        np.empty((routed, mlp_width), np.float32),
        np.empty((count * weights.experts_used, width), np.float32),
    )


@kernel
def _begin_layer(
    weights: Weights,
    layer: int,
    cache: Slots,
    rows: Rows,
    x: Floats,
    qkv: Floats,
    scratch: _Scratch,
    threads: int,
) -> None:
    """As far as writing the rows' keys and values, which other rows' attention must wait for."""
    count, normed = len(x), scratch.normed
    _norm(row_threads(x, threads), count, (x, weights.attention_gains[layer], weights.epsilon, normed))
    multiply(weights.matrices[layer, QUERY:ATTENTION_OUT], normed, plain_routes(count), qkv, threads)
    _store_keys(row_threads(qkv, threads), count, (weights, layer, cache, rows, qkv))


@kernel
def _finish_layer(
    weights: Weights,
    layer: int,
    cache: Slots,
    rows: Rows,
    x: Floats,
    qkv: Floats,
    scratch: _Scratch,
    threads: int,
) -> None:
    count, shape, epsilon, matrices = len(x), weights.attention, weights.epsilon, weights.matrices[layer]
    window = weights.window if weights.windowed[layer] else shape.window
    normed, change, mixed, few = scratch.normed, scratch.change, scratch.mixed, row_threads(x, threads)
    attend(Attention(*shape[:-2], window, layer * shape.key_heads), cache, rows, qkv, mixed, threads)
    multiply(matrices[ATTENTION_OUT:GATE], mixed, plain_routes(count), change, threads)
    _add(few, count, (x, change, weights.post_attention_gains[layer], epsilon, False))
    _norm(few, count, (x, weights.mlp_gains[layer], epsilon, normed))
    _mlp(weights, matrices, normed, change, scratch, threads)
    # A range may end after any layer, so every layer rounds its output as the wire would.
    _add(few, count, (x, change, weights.post_mlp_gains[layer], epsilon, cache.number_bytes == 2))


@kernel
def _mlp(
    weights: Weights, matrices: Matrices, x: Floats, out: Floats, scratch: _Scratch, threads: int
) -> None:
    gate_up, gated, from_experts = scratch.gate_up, scratch.gated, scratch.from_experts
    routed, plain = len(gated), plain_routes(len(x))
    if weights.experts_used:
        scores = np.empty((len(x), matrices[ROUTER]["outputs"]), np.float32)
        multiply(matrices[ROUTER:], x, plain, scores, threads)
        choices, into, within = route(scores, weights.experts_used, weights.normalised_experts, threads)
        multiply(matrices[GATE:DOWN], x, into, gate_up, threads)
        _gate(row_threads(gate_up, threads), routed, (gate_up, weights.use_gelu, gated))
        multiply(matrices[DOWN:ROUTER], gated, within, from_experts, threads)
        blend(choices, from_experts, out, threads)
    else:
        multiply(matrices[GATE:DOWN], x, plain, gate_up, threads)
        _gate(row_threads(gate_up, threads), routed, (gate_up, weights.use_gelu, gated))
        multiply(matrices[DOWN:ROUTER], gated, plain, out, threads)


@kernel
def _advance(
    weights: Weights, layers: range, cache: Slots, rows: Rows, x: Floats, qkv: Floats, threads: int
) -> None:
    """For each of `layers`, finish the layer before it, and begin it. One past the last writes the output."""
    scratch = _new_scratch(weights, len(x), x.shape[1])
    for layer in layers:
        if layer > 0:
            _finish_layer(weights, layer - 1, cache, rows, x, qkv, scratch, threads)
        if layer < len(weights.matrices):
            _begin_layer(weights, layer, cache, rows, x, qkv, scratch, threads)
        else:
            for row in range(len(x)):
                page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
                write_output(cache, page, offset, x[row])


@together
def _advance_slices(
    weights: Weights,
    layer: int,
    cache: Slots,
    rows: Rows,
    x: Floats,
    qkv: Floats,
    slice_rows: int,
    tickets: Tickets,
) -> None:
    start = take_tickets(tickets, slice_rows)
    while start < len(x):
        own = slice(start, start + slice_rows)
        some = Rows(rows.sequences[own], rows.slots[own], rows.parent_offsets[own])
        _advance(weights, range(layer, layer + 1), cache, some, x[own], qkv[own], 1)
        start = take_tickets(tickets, slice_rows)


@inner
def _slice_rows(weights: Weights, count: int, threads: int) -> int:
    """How many rows one thread takes through a layer alone. All of them, if threads share each matrix."""
    matrices, layer_bytes = weights.matrices[0], 0
    for index in range(ROUTER):
        layer_bytes += matrices[index]["panel_bytes"] * matrices[index]["outputs"] // PANEL
    tile_rows = matrices[GATE]["tile_rows"]
    if (
        threads == 1
        or weights.experts_used
        or layer_bytes > CACHED_LAYER_BYTES
        or count < threads * tile_rows
    ):
        return count
    return int(-(-count // (SLICES_A_THREAD * threads * tile_rows)) * tile_rows)


@kernel
def forward(weights: Weights, cache: Slots, rows: Rows, x: Floats, threads: int) -> None:
    """Turn the rows' inputs `x` into their outputs."""
    shape, slice_rows = weights.attention, _slice_rows(weights, len(x), threads)
    qkv = np.empty((len(x), (shape.heads + 2 * shape.key_heads) * shape.head_width), np.float32)
    link_rows(cache, rows, len(weights.rotary))
    layers = range(len(weights.matrices) + 1)
    if slice_rows < len(x):
        for layer in layers:
            _advance_slices(threads, (weights, layer, cache, rows, x, qkv, slice_rows, np.zeros(1, np.int64)))
    else:
        _advance(weights, layers, cache, rows, x, qkv, threads)
