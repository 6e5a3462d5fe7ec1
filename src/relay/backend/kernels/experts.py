"""A mixture of experts: which experts each row goes through, and how their outputs are blended.

Rows are sorted by expert only so that each expert's weights are read once. A row's blend runs in the order
of its own choices, so the other rows cannot change it.
"""

from typing import NamedTuple

import numpy as np

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import exp_of, sigmoid
from relay.backend.kernels.products import Routes, routes_by_expert
from relay.backend.kernels.rowwise import row_threads
from relay.backend.kernels.simd import LANES, fma, lane, load, splat, store
from relay.backend.kernels.thread_pool import for_each

THREADED_ROWS = 8
TINY = 1e-20  # Keeps a sum of sigmoids above zero.


class Choices(NamedTuple):
    """The experts that the router chose, as `[row, choice]`, best first."""

    experts: Ints
    shares: Floats
    places: Ints  # Each choice's index, once all rows' choices are sorted by expert.


class Router(NamedTuple):
    """See `model.config.Experts`."""

    used: int  # Zero if the model has no experts.
    normalised: bool
    groups: int
    groups_used: int
    scale: float
    corrections: Floats  # [layer, expert], or no columns.


@inner
def _take_best(scores: Floats) -> tuple[int, float]:
    """Its place and its score, which is then struck out. Of equal scores, the first wins."""
    best, top = 0, scores[0]
    for at in range(len(scores)):
        if scores[at] > top or np.isnan(scores[at]):
            best, top = at, scores[at]
    scores[best] = -np.inf
    return best, top


@for_each
def _choose(row: int, scores: Floats, router: Router, choices: Choices) -> None:
    """By a softmax of the row's scores, which it overwrites."""
    experts, shares, top, total = choices.experts[row], choices.shares[row], np.float32(0), np.float32(0)
    for choice in range(len(experts)):
        experts[choice], score = _take_best(scores[row])
        top = top if choice else np.float32(score)
        shares[choice] = exp_of(score - top)
        total += shares[choice]
    for expert in range(0 if router.normalised else scores.shape[1]):
        total += exp_of(scores[row, expert] - top)
    for choice in range(len(shares)):
        shares[choice] /= total


@for_each
def _choose_corrected(
    row: int, scores: Floats, router: Router, layer: int, spare: Floats, choices: Choices
) -> None:
    """A group counts for the sum of its best two."""
    own, size, shares, total = (
        scores[row],
        scores.shape[1] // router.groups,
        choices.shares[row],
        np.float32(TINY),
    )
    ranks, groups = spare[row, : len(own)], spare[row, len(own) :]
    for expert in range(len(own)):
        own[expert] = lane(sigmoid(splat(own[expert], LANES)), 0)
        ranks[expert] = own[expert] + router.corrections[layer, expert]
    for group in range(router.groups):
        members = ranks[group * size : (group + 1) * size]
        groups[group] = _take_best(members)[1] + _take_best(members)[1]
        members[:] = -np.inf
    for _ in range(router.groups_used):
        first = _take_best(groups)[0] * size
        for expert in range(first, first + size):
            ranks[expert] = own[expert] + router.corrections[layer, expert]
    for choice in range(router.used):
        choices.experts[row, choice] = expert = _take_best(ranks)[0]
        shares[choice] = own[expert]
        total += own[expert]
    for choice in range(router.used):
        shares[choice] = (shares[choice] / total if router.normalised else shares[choice]) * np.float32(
            router.scale
        )


@kernel
def route(scores: Floats, router: Router, layer: int, threads: int) -> tuple[Choices, Routes, Routes]:
    """From the router's scores. Returns also the routes into the experts, and those within them."""
    used, threads = router.used, threads if len(scores) >= THREADED_ROWS else 1
    shape = len(scores), used
    choices = Choices(np.empty(shape, np.int32), np.empty(shape, np.float32), np.empty(shape, np.int32))
    if router.corrections.shape[1]:
        spare = np.empty((len(scores), scores.shape[1] + router.groups), np.float32)
        _choose_corrected(threads, len(scores), (scores, router, layer, spare, choices))
    else:
        _choose(threads, len(scores), (scores, router, choices))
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
