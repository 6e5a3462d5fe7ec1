"""The early head's attention over its memory. Each query has a gate on what it finds."""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.kernels.attention import THREADED_PRODUCTS
from relay.backend.kernels.dense import add
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import largest
from relay.backend.kernels.slots import Slots, rotate
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together
from relay.speculation.memory import Memory
from relay.speculation.parts import Linear, Tensors, normed, project
from relay.speculation.plane import Plane
from relay.speculation.scan import (
    Lookup,
    Scratch,
    exponentiate,
    list_heavy,
    look_up,
    mark_path,
    mix,
    new_scratch,
    score,
)

TASK_ROWS = 4  # Neighbouring rows often read the same pages, which then stay in one core's cache.


class Attention(NamedTuple):
    query: Linear
    gate: Linear
    out: Linear

    @staticmethod
    def load(tensors: Tensors) -> "Attention":
        return Attention(*(Linear.load(tensors, name) for name in Attention._fields))


@kernel
def add_attention(
    attention: Attention, memory: Memory, cache: Slots, rows: Rows, x: Floats, threads: int
) -> None:
    inputs = normed(x)
    queries, gates = project(attention.query, inputs, threads), project(attention.gate, inputs, threads)
    rotate(cache, rows, memory.rotary, queries, gates.shape[1] * memory.plane.spacing)
    mixed = np.empty(queries.shape, np.float32)
    worthwhile = len(x) > TASK_ROWS and rows.slots.sum() * queries.shape[1] >= THREADED_PRODUCTS
    tickets = np.zeros(1, np.int64)
    _attend_tasks(threads if worthwhile else 1, (memory.plane, cache, rows, queries, gates, mixed, tickets))
    add(x, project(attention.out, mixed, threads))


@together
def _attend_tasks(
    plane: Plane, cache: Slots, rows: Rows, queries: Floats, gates: Floats, out: Floats, tickets: Tickets
) -> None:
    scratch = new_scratch(plane, cache.tables.shape[1] * PAGE_SLOTS)
    by_head = len(out), plane.heads, gates.shape[1] // plane.heads, 2 * plane.words
    asked, opened, found = queries.reshape(by_head), gates.reshape(by_head[:3]), out.reshape(by_head)
    first = take_ticket(tickets) * TASK_ROWS
    while first < len(out):
        for row in range(first, min(first + TASK_ROWS, len(out))):
            pages = mark_path(cache, rows.sequences[row], 0, rows.slots[row], scratch)
            for head in range(plane.heads):
                lookup = look_up(plane, cache, rows.sequences[row], head, 0)
                _attend_head(lookup, pages, asked[row, head], opened[row, head], found[row, head], scratch)
        first = take_ticket(tickets) * TASK_ROWS


@inner
def _attend_head(
    lookup: Lookup, pages: int, queries: Floats, gates: Floats, out: Floats, scratch: Scratch
) -> None:
    """One row's queries of one head, in twos. An odd one out is paired with itself."""
    count, width = queries.shape
    for first in range(0, count, 2):
        pair = first, min(first + 1, count - 1)
        score(lookup, queries[pair[0]], queries[pair[1]], width**-0.5, pages, scratch)
        totals = _weigh(scratch.weights[0], pages), _weigh(scratch.weights[1], pages)
        mix(lookup, list_heavy(scratch, pages), scratch)
        for place, query in enumerate(pair):
            share = 2 / (1 + np.exp(-gates[query])) / totals[place]
            for at in range(width):
                out[query, at] = scratch.sums[place, at] * share


@inner
def _weigh(scores: Floats, pages: int) -> float:
    return exponentiate(scores, pages, largest(scores, 0, pages * PAGE_SLOTS))
