"""A mixture of experts: which experts each row goes through, and how their outputs are blended.

Rows are sorted by expert only so that each expert's weights are read once. A row's blend runs in the order
of its own choices, so the other rows cannot change it.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.maths import exp_of
from relay.backend.kernels.products import Routes, routes_by_expert
from relay.backend.kernels.rowwise import row_threads
from relay.backend.kernels.simd import LANES, fma, load, splat, store
from relay.backend.kernels.thread_pool import for_each

THREADED_ROWS = 8


class Choices(NamedTuple):
    """The experts that the router chose, as `[row, choice]`, best first."""

    experts: Ints
    shares: Floats
    places: Ints  # Each choice's index, once all rows' choices are sorted by expert.


@for_each
def _choose(row: int, scores: Floats, normalised: bool, choices: Choices) -> None:
    """Pick a row's top experts, overwriting its scores. Of equal scores, the first wins."""
    experts, shares, top, total = choices.experts[row], choices.shares[row], np.float32(0), np.float32(0)
    for choice in range(len(experts)):
        best, best_score = 0, scores[row, 0]
        for expert in range(scores.shape[1]):
            if scores[row, expert] > best_score or np.isnan(scores[row, expert]):
                best, best_score = expert, scores[row, expert]
        top = top if choice else best_score
        experts[choice], shares[choice], scores[row, best] = best, exp_of(best_score - top), -np.inf
        total += shares[choice]
    for expert in range(0 if normalised else scores.shape[1]):
        total += exp_of(scores[row, expert] - top)
    for choice in range(len(shares)):
        shares[choice] /= total


@kernel
def route(scores: Floats, used: int, normalised: bool, threads: int) -> tuple[Choices, Routes, Routes]:
    """From the router's scores. Returns also the routes into the experts, and those within them."""
    shape = len(scores), used
    choices = Choices(np.empty(shape, np.int32), np.empty(shape, np.float32), np.empty(shape, np.int32))
    _choose(threads if len(scores) >= THREADED_ROWS else 1, len(scores), (scores, normalised, choices))
    starts = np.zeros(scores.shape[1] + 1, np.int32)
    for row in range(len(scores)):
        for choice in range(used):
            choices.places[row, choice] = starts[choices.experts[row, choice] + 1]
            starts[choices.experts[row, choice] + 1] += 1
    for expert in range(scores.shape[1]):
        starts[expert + 1] += starts[expert]
    within, sources = routes_by_expert(starts), np.empty(len(scores) * used, np.int32)
    for row in range(len(scores)):
        for choice in range(used):
            choices.places[row, choice] += starts[choices.experts[row, choice]]
            sources[choices.places[row, choice]] = row
    return choices, Routes(sources, within.runs), within


@for_each
def _blend(row: int, choices: Choices, outputs: Floats, out: Floats) -> None:
    width = out.shape[1]
    for column in range(0, width, LANES):
        total = splat(0.0, LANES)
        for choice in range(choices.places.shape[1]):
            output = load(outputs, choices.places[row, choice] * width + column, LANES)
            total = fma(output, choices.shares[row, choice], total)
        store(out, row * width + column, total)


@kernel
def blend(choices: Choices, outputs: Floats, out: Floats, threads: int) -> None:
    _blend(row_threads(outputs, threads), len(out), (choices, outputs, out))
