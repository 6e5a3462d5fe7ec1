"""The drafter's attention, over a sliding window of the rows that it has noted.

Half of each key comes from the row's parent, so that one query finds what followed a similar context. All the
drafter's blocks read the same keys and values. Each query has a gate on what it finds.
"""

import numpy as np

from relay.backend.drafter_slots import HEAD_WIDTH, QUERIES_A_HEAD
from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import largest
from relay.backend.kernels.rowwise import add
from relay.backend.kernels.slots import Slots, locate, position_of
from relay.backend.kernels.thread_pool import Tickets, for_each, take_ticket, together
from relay.speculation.drafters.distilled.file import ROTARY_SPEEDS, WINDOW
from relay.speculation.drafters.distilled.kernels.memory import HEAD_WORDS, Layout, read, write
from relay.speculation.drafters.distilled.kernels.parts import GATE, NOTE, OUT, QUERY, Bank, normed, project
from relay.speculation.drafters.distilled.kernels.scan import (
    Scratch,
    exponentiate,
    mark_path,
    mix,
    new_scratch,
    score,
)

HALF = HEAD_WIDTH // 2
TASK_ROWS = 4  # Neighbouring rows often read the same pages, which then stay in one core's cache.
THREADED_HEADS, THREADED_NOTES = 16, 96  # Counting each row's heads.


@kernel
def note(bank: Bank, layout: Layout, cache: Slots, rows: Rows, inputs: Floats, threads: int) -> None:
    """Write these rows' keys and values.

    For each head, the matrix gives half of the row's key, half of its children's keys, and its value.
    """
    notes = project(bank, NOTE, inputs, threads).reshape(len(inputs), layout.heads, 2, HEAD_WIDTH)
    turns = np.empty((len(inputs), 2, len(ROTARY_SPEEDS)), np.float32)
    threads = threads if len(inputs) * layout.heads >= THREADED_NOTES else 1
    _write_values(threads, len(inputs), (layout, cache, rows, notes))
    _write_keys(threads, len(inputs), (layout, cache, rows, notes, turns))


@for_each
def _write_values(row: int, layout: Layout, cache: Slots, rows: Rows, notes: Floats) -> None:
    words = cache.drafter_values[locate(cache.tables, rows.sequences[row], rows.slots[row])]
    for head in range(layout.heads):
        write(notes[row, head, 0, HALF:], words[layout.for_children + head * HEAD_WORDS // 2 :])
        write(notes[row, head, 1], words[head * HEAD_WORDS :])


@for_each
def _write_keys(row: int, layout: Layout, cache: Slots, rows: Rows, notes: Floats, turns: Floats) -> None:
    sequence, slot = rows.sequences[row], rows.slots[row]
    (page, offset), parent = locate(cache.tables, sequence, slot), slot - rows.parent_offsets[row]
    _set_turn(position_of(cache, rows, row), turns[row])
    for head in range(layout.heads):
        key, for_children = notes[row, head, 0], layout.for_children + head * HEAD_WORDS // 2
        key[HALF:] = 0
        if parent >= 0:
            read(cache.drafter_values[locate(cache.tables, sequence, parent)][for_children:], key[HALF:])
        _rotate(key, turns[row])
        write(key, cache.drafter_keys[page, head * HEAD_WORDS :, offset])
    cache.drafter_keys[page, layout.flag, offset] = 0


@kernel
def add_attention(bank: Bank, block: int, cache: Slots, rows: Rows, x: Floats, threads: int) -> None:
    inputs = normed(x)
    queries, gates = (
        project(bank, block + QUERY, inputs, threads),
        project(bank, block + GATE, inputs, threads),
    )
    found, worthwhile = np.empty_like(queries), gates.size >= THREADED_HEADS * QUERIES_A_HEAD
    _attend_tasks(threads if worthwhile else 1, (cache, rows, queries, gates, found, np.zeros(1, np.int64)))
    add(x, project(bank, block + OUT, found, threads))


@together
def _attend_tasks(
    cache: Slots, rows: Rows, queries: Floats, gates: Floats, out: Floats, tickets: Tickets
) -> None:
    scratch = new_scratch(rows.slots.max(), HEAD_WIDTH)
    by_head = len(out), gates.shape[1] // QUERIES_A_HEAD, QUERIES_A_HEAD, HEAD_WIDTH
    asked, opened, found = queries.reshape(by_head), gates.reshape(by_head[:3]), out.reshape(by_head)
    turn, first = np.empty((2, len(ROTARY_SPEEDS)), np.float32), take_ticket(tickets) * TASK_ROWS
    while first < len(out):
        for row in range(first, min(first + TASK_ROWS, len(out))):
            sequence, slot, position = rows.sequences[row], rows.slots[row], position_of(cache, rows, row)
            start = max(position - WINDOW + 1, 0)
            mark_path(cache, sequence, start, slot, scratch)
            _set_turn(position, turn)
            turn *= np.float32(HEAD_WIDTH**-0.5)
            _rotate(queries[row], turn)
            pages = cache.tables[sequence, start // PAGE_SLOTS : slot // PAGE_SLOTS + 1]
            for head in range(by_head[1]):
                _attend_head(
                    cache, pages, head, asked[row, head], opened[row, head], found[row, head], scratch
                )
        first = take_ticket(tickets) * TASK_ROWS


@inner
def _attend_head(
    cache: Slots, pages: Ints, head: int, queries: Floats, gates: Floats, out: Floats, scratch: Scratch
) -> None:
    score(cache.drafter_keys, pages, head * HEAD_WORDS, queries[0], queries[1], scratch)
    totals = _weigh(scratch.weights[0], len(pages)), _weigh(scratch.weights[1], len(pages))
    mix(cache.drafter_values, pages, head * HEAD_WORDS, scratch)
    for query, total in enumerate(totals):
        share = np.float32(2 / (1 + np.exp(-gates[query])) / total)
        for at in range(HEAD_WIDTH):
            out[query, at] = scratch.sums[query, at] * share


@inner
def _weigh(scores: Floats, pages: int) -> float:
    return exponentiate(scores, pages, largest(scores, 0, pages * PAGE_SLOTS))


@inner
def _set_turn(position: int, turn: Floats) -> None:
    for at, speed in enumerate(ROTARY_SPEEDS):
        turn[0, at], turn[1, at] = np.cos(position * speed), np.sin(position * speed)


@inner
def _rotate(x: Floats, turn: Floats) -> None:
    pairs = turn.shape[1]
    for start in range(0, len(x), 2 * pairs):
        for at in range(pairs):
            a, b = x[start + at], x[start + pairs + at]
            x[start + at] = a * turn[0, at] - b * turn[1, at]
            x[start + pairs + at] = b * turn[0, at] + a * turn[1, at]
