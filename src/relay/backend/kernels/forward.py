"""A step through a range of decoder layers, as one call that never takes the GIL.

A layer is a *mixer*, by which a row sees those before it, and then a *feed-forward*. Each reads the row
through a norm, and adds its result to it. The mixer lies between two products.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.formats import PANEL
from relay.backend.interface import Floats, Rows
from relay.backend.kernels.delta_net import DeltaNetWeights, delta_net
from relay.backend.kernels.feed_forward import ROUTER, FeedForward, feed_forward
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.latent_attention import latent_attention
from relay.backend.kernels.maths import to_bfloat16
from relay.backend.kernels.products import Matrices, multiply, plain_routes
from relay.backend.kernels.rowwise import norm, row_threads
from relay.backend.kernels.self_attention import AttentionWeights, self_attention, store_keys
from relay.backend.kernels.simd import LANES, load, store
from relay.backend.kernels.slots import Slots, link_rows, locate, write_output
from relay.backend.kernels.thread_pool import Tickets, borrowed, for_each, take_tickets, together
from relay.backend.recurrent_plan import Recurrence

# A layer's matrices: up to four into the mixer, three within it, one out of it, and then the feed-forward's.
MIXER_WITHIN, MIXER_OUT, FEED_FORWARD = 4, 7, 8
MATRICES = FEED_FORWARD + ROUTER + 1
ATTENTION, DELTA_NET, LATENT = range(3)  # The mixers.
# Every thread can keep a layer of this size in its cache. Threads then share out the rows, and meet once
# a layer, where sharing out each matrix has them meet ten times (journal/real-time.md).
CACHED_LAYER_BYTES = 2**20
SLICES_A_THREAD = 3


class Weights(NamedTuple):
    """A range's weights. Fields from `matrices` on have a row for each layer. *Gains* are norms' weights."""

    attention: AttentionWeights
    delta_net: DeltaNetWeights
    feed_forward: FeedForward
    epsilon: float
    projected_width: int  # Of the mixer whose projections are the widest.
    matrices: Matrices
    mixers: NDArray[np.int64]
    mixed_widths: NDArray[np.int64]  # Of its mixer's result.
    places: NDArray[np.int64]  # Its index among the range's layers with that mixer.
    kept_at: NDArray[np.int64]  # The place of its output among a slot's `outputs`, if it is...
    is_kept: NDArray[np.bool_]  # ...the last layer, or one that a drafter taps.
    mixer_gains: Floats
    post_mixer_gains: Floats
    mlp_gains: Floats
    post_mlp_gains: Floats


class Step(NamedTuple):
    """Some rows on their way through the layers, and what they can see of the rows before them."""

    cache: Slots
    recurrence: Recurrence
    rows: Rows
    x: Floats
    projected: Floats
    mixer_input: (
        Floats  # An EAGLE-3 head's mixer reads this, and not the normed row. Otherwise it has no columns.
    )


class Scratch(NamedTuple):
    """Kept between steps. The allocator would return it to the system, and each page then faults anew."""

    normed: Floats
    change: Floats
    mixed: Floats  # This and the next are flat, since their widths differ from layer to layer.
    inner: Floats
    outputs: Floats


@for_each
def _norm(row: int, x: Floats, gains: Floats, epsilon: float, out: Floats) -> None:
    norm(x, row * x.shape[1], gains, epsilon, out)


@for_each
def _add(row: int, x: Floats, change: Floats, gains: Floats, epsilon: float, rounded: bool) -> None:
    """`x += change`, which is normed first if there are gains."""
    start = row * x.shape[1]
    if len(gains):
        norm(change, start, gains, epsilon, change)
    for at in range(start, start + x.shape[1], LANES):
        total = load(x, at, LANES) + load(change, at, LANES)
        store(x, at, to_bfloat16(total) if rounded else total)


@kernel
def new_scratch(weights: Weights, count: int, width: int) -> Scratch:
    return Scratch(
        np.empty((count, width), np.float32),
        np.empty((count, width), np.float32),
        np.empty(count * weights.mixed_widths.max(), np.float32),
        np.empty(count * weights.feed_forward.inner_floats, np.float32),
        np.empty((count * weights.feed_forward.router.used, width), np.float32),
    )


@kernel
def _begin_layer(weights: Weights, layer: int, step: Step, normed: Floats, threads: int) -> None:
    """As far as writing the rows' keys and values, which other rows' attention must wait for."""
    cache, _, rows, x, projected, mixer_input = step
    _norm(row_threads(x, threads), len(x), (x, weights.mixer_gains[layer], weights.epsilon, normed))
    read = mixer_input if mixer_input.shape[1] else normed
    multiply(weights.matrices[layer, :MIXER_WITHIN], read, plain_routes(len(x)), projected, threads)
    if weights.mixers[layer] == ATTENTION:
        arguments = weights.attention, weights.places[layer], cache, rows, projected
        store_keys(row_threads(projected, threads), len(x), arguments)


@kernel
def _finish_layer(weights: Weights, layer: int, step: Step, scratch: Scratch, threads: int) -> None:
    cache, recurrence, rows, x, projected, _ = step
    count, epsilon, few, matrices = len(x), weights.epsilon, row_threads(x, threads), weights.matrices[layer]
    normed, change, place = scratch.normed[:count], scratch.change[:count], weights.places[layer]
    mixed = scratch.mixed[: count * weights.mixed_widths[layer]].reshape(count, -1)
    if weights.mixers[layer] == DELTA_NET:
        delta_net(weights.delta_net, place, recurrence, projected, mixed, threads)
    elif weights.mixers[layer] == LATENT:
        own = matrices[MIXER_WITHIN:MIXER_OUT]
        latent_attention(weights.attention, place, own, cache, rows, projected, mixed, threads)
    else:
        self_attention(weights.attention, place, cache, rows, projected, mixed, threads)
    multiply(matrices[MIXER_OUT:FEED_FORWARD], mixed, plain_routes(count), change, threads)
    _add(few, count, (x, change, weights.post_mixer_gains[layer], epsilon, False))
    _norm(few, count, (x, weights.mlp_gains[layer], epsilon, normed))
    feed_forward(weights.feed_forward, layer, matrices[FEED_FORWARD:], normed, change, *scratch[-2:], threads)
    # A range may end after any layer, so every layer rounds its output as the wire would.
    _add(few, count, (x, change, weights.post_mlp_gains[layer], epsilon, cache.number_bytes == 2))
    for row in range(count if weights.is_kept[layer] else 0):
        page, offset = locate(cache.tables, rows.sequences[row], rows.slots[row])
        write_output(cache, page, offset, weights.kept_at[layer], x[row])


@kernel
def _advance(weights: Weights, layers: range, step: Step, scratch: Scratch, threads: int) -> None:
    """For each of `layers`, finish the layer before it, and begin it."""
    for layer in layers:
        if layer > 0:
            _finish_layer(weights, layer - 1, step, scratch, threads)
        if layer < len(weights.matrices):
            _begin_layer(weights, layer, step, scratch.normed[: len(step.x)], threads)


@together
def _advance_slices(weights: Weights, layer: int, step: Step, slice_rows: int, tickets: Tickets) -> None:
    cache, recurrence, rows, x, projected, mixer_input = step
    start = take_tickets(tickets, slice_rows)
    while start < len(x):
        own = slice(start, start + slice_rows)
        some = Rows(rows.sequences[own], rows.slots[own], rows.parent_offsets[own])
        part = Step(cache, recurrence, some, x[own], projected[own], mixer_input[own])
        _advance(weights, range(layer, layer + 1), part, new_scratch(weights, len(part.x), x.shape[1]), 1)
        start = take_tickets(tickets, slice_rows)


@inner
def _slice_rows(weights: Weights, count: int, threads: int) -> int:
    """How many rows one thread takes through a layer alone. All of them, if threads share each matrix."""
    matrices, layer_bytes = weights.matrices[0], 0
    for index in range(MATRICES):
        layer_bytes += matrices[index]["panel_bytes"] * matrices[index]["outputs"] // PANEL
    tile_rows = matrices[FEED_FORWARD]["tile_rows"]
    if (
        threads == 1
        or weights.feed_forward.router.used
        or len(weights.delta_net.gains)
        or weights.mixers[0] == LATENT
        or layer_bytes > CACHED_LAYER_BYTES
        or count < threads * tile_rows
    ):
        return count
    return int(-(-count // (SLICES_A_THREAD * threads * tile_rows)) * tile_rows)


@kernel
def forward(weights: Weights, step: Step, scratch: Scratch, start: int, stop: int, threads: int) -> None:
    """Take the rows through these layers. After the last, `step.x` has their outputs."""
    weights, step, scratch = borrowed(weights), borrowed(step), borrowed(scratch)
    if start == 0:
        link_rows(step.cache, step.rows, len(weights.attention.rotary))
    layers, slice_rows = range(start + (start > 0), stop + 1), _slice_rows(weights, len(step.x), threads)
    if slice_rows < len(step.x):
        for layer in layers:
            _advance_slices(threads, (weights, layer, step, slice_rows, np.zeros(1, np.int64)))
    else:
        _advance(weights, layers, step, scratch, threads)
