"""The Gated DeltaNet mixer, as the plain recurrence: each row turns its parent's state into its own.

For one value head, with a state `S` of `[key dimension, value dimension]`:

    u = beta * (v - decay * S'k)        S = decay * S + k u'        output = S'q

There is no chunked form, so a state's bits depend on its path alone, however it was reached. Which states a
step starts from and keeps is decided in `backend.recurrent_plan`.

A row's projections are its queries, keys and values, then each value head's beta and time step, and last the
gates. All but the gates are what the *log* keeps, from which a row's update can be replayed.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import exp, sigmoid, silu, softplus
from relay.backend.kernels.rowwise import norm
from relay.backend.kernels.simd import LANES, Vector, fma, load, peek, prefetch, splat, store
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together
from relay.backend.recurrent_plan import COPY, INPUT, SOURCE, TARGET, Recurrence

UNIT_EPSILON = 1e-6  # Added to the squared length of a query or a key, before it is made a unit vector.
CHAINS = 4  # A sum over the key dimensions is this many interleaved chains, so that they overlap in time.
AHEAD_FLOATS = 2048  # A lone row's state comes from memory, and is fetched this far ahead.
THREADED_FLOATS = 2**16  # With fewer floats of state to update than this, one thread is quicker.


class DeltaNetWeights(NamedTuple):
    """Fields from `taps` on have a row for each recurrent layer of the range."""

    key_heads: int
    value_heads: int
    tiled: bool
    epsilon: float
    unit_gains: Floats  # [query or key, dimension]: they make an RMS norm give the length that each needs.
    taps: Floats  # [layer, tap, channel], the oldest row's first.
    rates: Floats
    step_bias: Floats
    gains: Floats


@inline
def _convolve(
    taps: Floats, raw: Floats, channels: range, at: int, old: Floats, new: Floats, out: Floats
) -> None:
    """Into `out` from `at`. A state opens with these channels of the last rows, as `[row, len(out)]`."""
    last = len(taps) - 1
    for channel in channels:
        total = splat(0.0, LANES)
        for tap in range(last + 1):
            x = load(old, tap * len(out) + at, LANES) if tap < last else load(raw, channel, LANES)
            total = fma(x, load(taps[tap], channel, LANES), total)
            if tap:
                store(new, (tap - 1) * len(out) + at, x)
        store(out, at, silu(total))
        at += LANES


@inline
def _write(old: Floats, new: Floats, at: int, decay: Vector, key: float, change: Vector) -> Vector:
    prefetch(old, at + AHEAD_FLOATS)
    updated = fma(change, key, load(old, at, LANES) * decay)
    store(new, at, updated)
    return updated


@inline
def _recur(
    old: Floats, new: Floats, q: Floats, k: Floats, value: Vector, decay: Vector, beta: Vector
) -> Vector:
    """One vector of value dimensions, whose part of the state is `[key dimension, lane]`."""
    a = b = c = d = splat(0.0, LANES)
    for i in range(0, len(k), CHAINS):
        a = fma(load(old, i * LANES, LANES), peek(k, i), a)
        b = fma(load(old, (i + 1) * LANES, LANES), peek(k, i + 1), b)
        c = fma(load(old, (i + 2) * LANES, LANES), peek(k, i + 2), c)
        d = fma(load(old, (i + 3) * LANES, LANES), peek(k, i + 3), d)
    change = (value - ((a + c) + (b + d)) * decay) * beta
    a = b = c = d = splat(0.0, LANES)
    for i in range(0, len(k), CHAINS):
        a = fma(_write(old, new, i * LANES, decay, peek(k, i), change), peek(q, i), a)
        b = fma(_write(old, new, (i + 1) * LANES, decay, peek(k, i + 1), change), peek(q, i + 1), b)
        c = fma(_write(old, new, (i + 2) * LANES, decay, peek(k, i + 2), change), peek(q, i + 2), c)
        d = fma(_write(old, new, (i + 3) * LANES, decay, peek(k, i + 3), change), peek(q, i + 3), d)
    return (a + c) + (b + d)


@inline
def _value_head(weights: DeltaNetWeights, key_head: int, index: int) -> int:
    """The number of one of the value heads that share this key head."""
    group = weights.value_heads // weights.key_heads
    return index * weights.key_heads + key_head if weights.tiled else key_head * group + index


@inner
def _update(
    weights: DeltaNetWeights, layer: int, key_head: int, raw: Floats, old: Floats, new: Floats, qkv: Floats
) -> None:
    """One row, for one key head and its value heads. Their outputs take the place of the values in `qkv`."""
    taps, key_width, value_width = weights.taps[layer], weights.unit_gains.shape[1], weights.gains.shape[1]
    for part in range(2):
        first = (part * weights.key_heads + key_head) * key_width
        _convolve(taps, raw, range(first, first + key_width, LANES), part * key_width, old, new, qkv)
        norm(qkv, part * key_width, weights.unit_gains[part], UNIT_EPSILON / key_width, qkv)
    q, k, in_state = qkv[:key_width], qkv[key_width : 2 * key_width], (len(taps) - 1) * len(qkv)
    for index in range(weights.value_heads // weights.key_heads):
        head, start = _value_head(weights, key_head, index), 2 * key_width + index * value_width
        first = 2 * weights.key_heads * key_width + head * value_width
        _convolve(taps, raw, range(first, first + value_width, LANES), start, old, new, qkv)
        beta = sigmoid(splat(raw[taps.shape[1] + head], LANES))
        step = splat(raw[taps.shape[1] + weights.value_heads + head], LANES) + weights.step_bias[layer, head]
        decay = exp(softplus(step) * weights.rates[layer, head])
        for at in range(start, start + value_width, LANES):
            store(qkv, at, _recur(old[in_state:], new[in_state:], q, k, load(qkv, at, LANES), decay, beta))
            in_state += key_width * LANES


@inner
def _emit(weights: DeltaNetWeights, layer: int, key_head: int, qkv: Floats, raw: Floats, out: Floats) -> None:
    """Norm and gate the outputs that `_update` left."""
    gains, gates = weights.gains[layer], raw[weights.taps.shape[2] + 2 * weights.value_heads :]
    for index in range(weights.value_heads // weights.key_heads):
        start = 2 * weights.unit_gains.shape[1] + index * len(gains)
        column = _value_head(weights, key_head, index) * len(gains)
        norm(qkv, start, gains, weights.epsilon, qkv)
        for at in range(0, len(gains), LANES):
            store(out, column + at, load(qkv, start + at, LANES) * silu(load(gates, column + at, LANES)))


@inner
def _copy(source: Floats, target: Floats) -> None:
    for at in range(len(target)):
        target[at] = source[at]


@inner
def _run_task(
    weights: DeltaNetWeights,
    layer: int,
    plan: Recurrence,
    task: int,
    projected: Floats,
    scratch: Floats,
    qkv: Floats,
    out: Floats,
) -> None:
    """All of one sequence's updates, for one key head."""
    (sequence, key_head), stored = divmod(task, weights.key_heads), len(plan.states)
    for update in range(plan.starts[sequence], plan.starts[sequence + 1]):
        row, source, target = (
            plan.updates[update, INPUT],
            plan.updates[update, SOURCE],
            plan.updates[update, TARGET],
        )
        raw = projected[row] if row < len(projected) else plan.log[row - len(projected), layer]
        old = plan.states[source, layer, key_head] if source < stored else scratch[source - stored]
        new = plan.states[target, layer, key_head] if target < stored else scratch[target - stored]
        _update(weights, layer, key_head, raw, old, new, qkv)
        if row < len(projected):
            _emit(weights, layer, key_head, qkv, raw, out[row])
        if plan.updates[update, COPY] != target:
            _copy(new, plan.states[plan.updates[update, COPY], layer, key_head])


@together
def _run_tasks(
    weights: DeltaNetWeights, layer: int, plan: Recurrence, projected: Floats, out: Floats, tickets: Tickets
) -> None:
    scratch = np.empty((plan.scratch_states, plan.states.shape[3]), np.float32)
    qkv = np.empty(weights.taps.shape[2] // weights.key_heads, np.float32)
    task = take_ticket(tickets)
    while task < (len(plan.starts) - 1) * weights.key_heads:
        _run_task(weights, layer, plan, task, projected, scratch, qkv, out)
        task = take_ticket(tickets)


@kernel
def delta_net(
    weights: DeltaNetWeights, layer: int, plan: Recurrence, projected: Floats, out: Floats, threads: int
) -> None:
    floats = len(plan.updates) * weights.key_heads * plan.states.shape[3]
    threads = threads if floats >= THREADED_FLOATS else 1
    _run_tasks(threads, (weights, layer, plan, projected, out, np.zeros(1, np.int64)))
    # Only now, since an entry that this step replayed for the last time may have been given to a new row.
    for index in range(len(plan.logged)):
        _copy(projected[plan.logged[index, 0]], plan.log[plan.logged[index, 1], layer])
