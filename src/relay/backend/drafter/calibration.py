"""Calibration: a small network shares a draft's chance out between the shortlist and "none of these"."""

from typing import NamedTuple

import numpy as np

from relay.backend.drafter.constants import MARGIN, MAX_LOG_SHARPNESS, NONE, SHARPNESS, UNIT
from relay.backend.drafter.parts import Linear, project
from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inner, kernel
from relay.model.drafter import TOP_K, Tensors


class Calibration(NamedTuple):
    doubts: Linear  # From the expected state, a few numbers that say how far to trust it.
    hidden: Linear
    odds: Linear

    @staticmethod
    def load(tensors: Tensors) -> "Calibration":
        return Calibration(*(Linear.load(tensors, f"calibration.{name}") for name in Calibration._fields))


@kernel
def choose(calibration: Calibration, expected: Floats, tokens: Ints, evidence: Floats) -> tuple[Ints, Floats]:
    """The shortlist's tokens and their chances, best first."""
    hidden = project(calibration.hidden, np.hstack((evidence, project(calibration.doubts, expected, 1))), 1)
    odds = project(calibration.odds, np.maximum(hidden, np.float32(0)), 1)
    chosen, chances = np.empty_like(tokens), np.empty(tokens.shape, np.float32)
    for row in range(len(odds)):
        _share_out(odds[row], evidence[row])
        for choice in range(TOP_K):
            best = 0
            for place in range(TOP_K):
                best = place if odds[row, place] > odds[row, best] else best
            chosen[row, choice], chances[row, choice] = tokens[row, best], odds[row, best]
            odds[row, best] = -np.inf
    return chosen, chances


@inner
def _share_out(odds: Floats, evidence: Floats) -> None:
    """Turn one row of the network's outputs into a chance for each token, counting its margin too."""
    sharpness, top = UNIT * np.exp(min(odds[SHARPNESS], MAX_LOG_SHARPNESS)), odds[NONE]
    for place in range(TOP_K):
        odds[place] += evidence[MARGIN + place] * sharpness
        top = max(top, odds[place])
    total = 0.0
    for place in range(NONE + 1):
        odds[place] = np.exp(odds[place] - top)
        total += odds[place]
    for place in range(TOP_K):
        # Broken states must not put a NaN in the scheduler's order.
        odds[place] = odds[place] / total if total > 0 else 0
