"""Hindsight: the early head corrects a draft by the errors that it made in like places in the same request.

Each draft leaves its features, and a key made from them, in a plane of their own. When the row is
verified, the feedback brings the model's true final state, and the features give way to their *error*.
A later draft attends over those keys, and adds the errors that it finds to its own features. So the
head adapts to each request as it goes, though no weight changes (journal/hindsight.md).

A slot's *flag*, in the last column of its key, says how far it has come. It starts at zero.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import PAGE_SLOTS, Floats, Rows
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import largest, log
from relay.backend.kernels.simd import LANES, if_above, lane_numbers, load, maximum, splat, store, to_float
from relay.backend.kernels.slots import Slots, locate
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together
from relay.backend.layers import LayerRange
from relay.speculation.parts import Linear, Tensors, project
from relay.speculation.plane import Plane, blank_entries, read_entry, read_flag, write_entry
from relay.speculation.scan import (
    Scratch,
    exponentiate,
    list_heavy,
    look_up,
    mark_path,
    mix,
    new_scratch,
    score,
)
from relay.speculation.shape import FEEDBACK_STEPS, HINDSIGHT_SLOTS, MAX_LOG_SHARPNESS, TRUTH_RANGE

DRAFTED, VERIFIED = 1.0, 2.0

# The *knobs*, which each draft sets from its own features.
GATE = 0  # The log-odds of how much of the correction to take.
SHARPEN = 1  # The logarithm of the score of a key that is just like its own.
NOTHING = 2  # How alike a key must be to weigh as much as making no correction.
RECENCY = 3  # A key's weight falls as its age to this power.
KNOBS = 4

THREADED_ROWS = 16


class Hindsight(NamedTuple):
    plane: Plane  # Keys take its first head only, and values as many as they need.
    key: Linear
    knobs: Linear
    knob_bias: Floats
    guess_gain: Floats  # From features to the final state that they stand for.
    error_gain: Floats

    @staticmethod
    def load(tensors: Tensors, layers: LayerRange, plane: int) -> "Hindsight":
        config = layers.checkpoint.config
        return Hindsight(
            Plane(plane, config.key_heads, 1, config.head_width),
            Linear.load(tensors, "key"),
            Linear.load(tensors, "knobs"),
            *(tensors[name] for name in ("knobs.bias", "guess_gain", "error_gain")),
        )


@kernel
def correct(hindsight: Hindsight, cache: Slots, rows: Rows, features: Floats, threads: int) -> None:
    """Correct the rows' features in place, and keep them as they were, to be judged by their feedback."""
    entries = _entries(hindsight, features, threads)
    knobs, tickets = project(hindsight.knobs, features, threads), np.zeros(1, np.int64)
    for row, knob in np.ndindex(knobs.shape):
        knobs[row, knob] += hindsight.knob_bias[knob]
    worthwhile = len(features) >= THREADED_ROWS
    _correct_tasks(threads if worthwhile else 1, (hindsight, cache, rows, entries, knobs, features, tickets))


@kernel
def learn(hindsight: Hindsight, cache: Slots, rows: Rows, truths: NDArray[np.int8]) -> None:
    """Turn the drafts made after these rows into errors."""
    entry, flag = blank_entries(hindsight.plane, 1)[0], hindsight.key.outputs
    values = entry[len(entry) // 2 :]
    for row in range(len(truths)):
        if read_flag(hindsight.plane, cache, rows.sequences[row], rows.slots[row]) == DRAFTED:
            read_entry(hindsight.plane, cache, rows, row, entry)
            entry[flag] = VERIFIED
            for at in range(truths.shape[1]):
                values[at] = truths[row, at] * (TRUTH_RANGE / FEEDBACK_STEPS) - values[at]
            write_entry(hindsight.plane, cache, rows, row, entry)


@kernel
def _entries(hindsight: Hindsight, features: Floats, threads: int) -> Floats:
    """For each row: a key of unit length, its flag, and the final state that it has drafted."""
    keys, entries = project(hindsight.key, features, threads), blank_entries(hindsight.plane, len(features))
    for row in range(len(entries)):
        squares = 0.0
        for at in range(keys.shape[1]):
            squares += keys[row, at] ** 2
        for at in range(keys.shape[1]):
            entries[row, at] = keys[row, at] * squares**-0.5
        entries[row, keys.shape[1]] = DRAFTED
        for at, gain in enumerate(hindsight.guess_gain):
            draft = min(max(features[row, at] * gain, -TRUTH_RANGE), TRUTH_RANGE)
            entries[row, entries.shape[1] // 2 + at] = draft
    return entries


@together
def _correct_tasks(
    hindsight: Hindsight,
    cache: Slots,
    rows: Rows,
    entries: Floats,
    knobs: Floats,
    features: Floats,
    tickets: Tickets,
) -> None:
    plane, flag, gains = hindsight.plane, hindsight.key.outputs, hindsight.error_gain
    scratch = new_scratch(plane, HINDSIGHT_SLOTS + PAGE_SLOTS)
    # Queries come in twos. The second reads each slot's flag.
    query, flag_query = np.zeros(flag + 1, np.float32), np.zeros(flag + 1, np.float32)
    flag_query[flag] = 1
    row = take_ticket(tickets)
    while row < len(features):
        sequence, slot = rows.sequences[row], rows.slots[row]
        first_page = _first_page(plane, cache, sequence, slot)
        pages = mark_path(cache, sequence, first_page, slot, scratch)
        for at in range(flag):
            query[at] = entries[row, at]
        score(look_up(plane, cache, sequence, 0, first_page), query, flag_query, 1.0, pages, scratch)
        first_age = slot - cache.lags[locate(cache.tables, sequence, slot)] - first_page * PAGE_SLOTS
        share = _weigh(knobs[row], first_age, pages, scratch)
        heavy = list_heavy(scratch, pages)
        for head, first in enumerate(range(0, len(gains), 2 * plane.words)):
            mix(look_up(plane, cache, sequence, head, first_page), heavy, scratch)
            for at in range(min(2 * plane.words, len(gains) - first)):
                features[row, first + at] += scratch.sums[0, at] * gains[first + at] * share
        # Other threads give it no weight, before or after. It may be verified if its page is a shared one.
        if read_flag(plane, cache, sequence, slot) != VERIFIED:
            write_entry(plane, cache, rows, row, entries[row])
        row = take_ticket(tickets)


@inner
def _first_page(plane: Plane, cache: Slots, sequence: int, slot: int) -> int:
    """Of those worth scanning. Nothing is drafted in a prompt, so its pages are not."""
    first = max(slot - HINDSIGHT_SLOTS + 1, 0)
    while first < slot and read_flag(plane, cache, sequence, first) != VERIFIED:
        first += 1
    return first // PAGE_SLOTS


@inner
def _weigh(knobs: Floats, first_age: int, pages: int, scratch: Scratch) -> float:
    """Turn likenesses into weights. Returns the share of their weighted sum of errors to take."""
    scores, flags = scratch.weights[0], scratch.weights[1]
    sharpness = np.exp(min(knobs[SHARPEN], MAX_LOG_SHARPNESS))
    for at in range(0, pages * LANES, LANES):
        ages = maximum((first_age - at) - to_float(lane_numbers()), 1.0)
        likeness = load(scores, at, LANES) - knobs[NOTHING]
        wanted = likeness * sharpness - log(ages) * knobs[RECENCY]
        store(scores, at, if_above(load(flags, at, LANES), DRAFTED, wanted, -np.inf))
        store(flags, at, splat(0.0, LANES))
    top = max(largest(scores, 0, pages * LANES), 0.0)  # Making no correction scores zero.
    share: float = 2 / (1 + np.exp(-knobs[GATE])) / (exponentiate(scores, pages, top) + np.exp(-top))
    return share
