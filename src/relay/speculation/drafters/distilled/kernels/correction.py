"""Residual correction: a draft is corrected by the errors made in similar places in the same request.

Each draft leaves its features, and a key folded from them, in its slot. When the row is verified, the
feedback brings the model's true final state, and the features give way to their *error*. A later draft
attends over those keys, and adds the errors that it finds to its own features. So the drafter adapts to each
request as it goes, though no weight changes (journal/residual-correction.md).

A slot's *flag* says how far it has come. It starts at zero.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import brief, inner, kernel
from relay.backend.kernels.maths import largest, log
from relay.backend.kernels.simd import (
    LANES,
    if_above,
    lane_numbers,
    load,
    max_lanes,
    maximum,
    splat,
    store,
    to_float,
)
from relay.backend.kernels.slots import Slots, locate, position_of
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together
from relay.speculation.drafters.distilled.file import (
    CORRECTION_WINDOW,
    GATE,
    MAX_LOG_SHARPNESS,
    NOTHING,
    RECENCY,
    SHARPEN,
)
from relay.speculation.drafters.distilled.kernels.memory import Layout, read, write
from relay.speculation.drafters.distilled.kernels.parts import KNOBS, Bank, project
from relay.speculation.drafters.distilled.kernels.scan import (
    Scratch,
    exponentiate,
    mark_path,
    mix,
    new_scratch,
    score,
)

DRAFTED, VERIFIED = 1.0, 2.0
THREADED_NUMBERS = 2048  # Of features.


class Correction(NamedTuple):
    layout: Layout
    key_gain: Floats
    draft_gain: Floats  # From features to the final state that they stand for.
    error_gain: Floats


@kernel
def correct(
    correction: Correction, bank: Bank, cache: Slots, rows: Rows, features: Floats, threads: int
) -> None:
    """Correct the rows' features in place, and keep them as they were, to be compared with their feedback."""
    knobs, tickets = project(bank, KNOBS, features, threads), np.zeros(1, np.int64)
    worthwhile = features.size >= THREADED_NUMBERS
    _correct_tasks(threads if worthwhile else 1, (correction, cache, rows, knobs, features, tickets))


@brief
def learn(layout: Layout, cache: Slots, sequences: Ints, slots: Ints, truths: Floats) -> None:
    """Turn the drafts made after these rows into errors."""
    error = np.empty(2 * (layout.for_children - layout.correction), np.float32)
    for row in range(len(truths)):
        page, offset = locate(cache.tables, sequences[row], slots[row])
        if cache.drafter_keys[page, layout.flag, offset] == DRAFTED:
            cache.drafter_keys[page, layout.flag, offset] = VERIFIED
            words = cache.drafter_values[page, offset, layout.correction :]
            read(words, error)
            for at in range(truths.shape[1]):
                error[at] = truths[row, at] - error[at]
            write(error, words)


@together
def _correct_tasks(
    correction: Correction, cache: Slots, rows: Rows, knobs: Floats, features: Floats, tickets: Tickets
) -> None:
    layout, row = correction.layout, take_ticket(tickets)
    key = np.empty(2 * (layout.flag - layout.correction), np.float32)
    draft = np.zeros(2 * (layout.for_children - layout.correction), np.float32)
    scratch = new_scratch(CORRECTION_WINDOW, len(draft))
    while row < len(features):
        sequence, slot = rows.sequences[row], rows.slots[row]
        start = _first_page(layout, cache, sequence, slot) * PAGE_SLOTS
        pages = cache.tables[sequence, start // PAGE_SLOTS : slot // PAGE_SLOTS + 1]
        _fold(features[row], correction.key_gain, key)
        mark_path(cache, sequence, start, slot, scratch)
        score(cache.drafter_keys, pages, layout.correction, key, key, scratch)
        share = _weigh(knobs[row], layout, cache, pages, position_of(cache, rows, row) - start, scratch)
        mix(cache.drafter_values, pages, layout.correction, scratch)
        for at in range(features.shape[1]):
            draft[at] = features[row, at] * correction.draft_gain[at]
            features[row, at] += scratch.sums[0, at] * correction.error_gain[at] * np.float32(share)
        # Other threads give the slot no weight, before or after. In a shared page it may be verified already.
        page, offset = locate(cache.tables, sequence, slot)
        if cache.drafter_keys[page, layout.flag, offset] != VERIFIED:
            cache.drafter_keys[page, layout.flag, offset] = DRAFTED
            write(key, cache.drafter_keys[page, layout.correction :, offset])
            write(draft, cache.drafter_values[page, offset, layout.correction :])
        row = take_ticket(tickets)


@inner
def _fold(features: Floats, gains: Floats, key: Floats) -> None:
    """Wrap the features round the key, which takes no matrix, and give it unit length."""
    key[:] = 0
    for start in range(0, len(features), len(key)):
        for at in range(min(len(key), len(features) - start)):
            key[at] += features[start + at] * gains[start + at]
    squares = np.float32(1e-20)
    for at in range(len(key)):
        squares += key[at] * key[at]
    scale = 1 / np.sqrt(squares)
    for at in range(len(key)):
        key[at] *= scale


@inner
def _flags_start(layout: Layout, cache: Slots, page: int) -> int:
    start: int = (page * cache.drafter_keys.shape[1] + layout.flag) * LANES
    return start


@inner
def _first_page(layout: Layout, cache: Slots, sequence: int, slot: int) -> int:
    """The first page worth scanning. Nothing is drafted in a prompt, so its pages are passed over."""
    for index in range(max(slot - CORRECTION_WINDOW + 1, 0) // PAGE_SLOTS, slot // PAGE_SLOTS):
        flags = load(cache.drafter_keys, _flags_start(layout, cache, cache.tables[sequence, index]), LANES)
        if max_lanes(flags) > DRAFTED:
            return index
    return slot // PAGE_SLOTS


@inner
def _weigh(
    knobs: Floats, layout: Layout, cache: Slots, pages: Ints, first_age: int, scratch: Scratch
) -> float:
    """Turn similarities into weights. Returns the share of their weighted sum of errors to take."""
    scores, sharpness = scratch.weights[0], np.exp(min(knobs[SHARPEN], MAX_LOG_SHARPNESS))
    for index in range(len(pages)):
        at, flags = index * LANES, load(cache.drafter_keys, _flags_start(layout, cache, pages[index]), LANES)
        ages = maximum((first_age - at) - to_float(lane_numbers()), 1.0)
        wanted = (load(scores, at, LANES) - knobs[NOTHING]) * sharpness - log(ages) * knobs[RECENCY]
        store(scores, at, if_above(flags, DRAFTED, wanted, -np.inf))
        store(scratch.weights[1], at, splat(0.0, LANES))
    top = max(largest(scores, 0, len(pages) * LANES), 0.0)  # Making no correction scores zero.
    total = exponentiate(scores, len(pages), top) + np.exp(-top)
    share: float = 2 / (1 + np.exp(-knobs[GATE])) / total
    return share
