"""Calibration: a small network that says how likely each top-k token is, and that none of them is right."""

import numpy as np

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inner, kernel
from relay.speculation.drafters.distilled.file import TOP_K
from relay.speculation.drafters.distilled.kernels.constants import (
    MARGIN,
    MAX_LOG_SHARPNESS,
    NONE,
    SHARPNESS,
    UNIT,
)
from relay.speculation.drafters.distilled.kernels.parts import DOUBTS, HIDDEN, ODDS, Bank, project


@kernel
def choose(
    bank: Bank, expected: Floats, tokens: Ints, signals: Floats, chosen: Ints, chances: Floats
) -> None:
    """Fill `chosen` and `chances` with the top-k tokens and their chances, best first."""
    doubts = project(bank, DOUBTS, expected, 1)  # A few numbers that say how far to trust the expected state.
    hidden = project(bank, HIDDEN, np.hstack((signals, doubts)), 1)
    odds = project(bank, ODDS, np.maximum(hidden, np.float32(0)), 1)
    for row in range(len(odds)):
        _share_out(odds[row], signals[row])
        for choice in range(TOP_K):
            best = 0
            for place in range(TOP_K):
                best = place if odds[row, place] > odds[row, best] else best
            chosen[row, choice], chances[row, choice] = tokens[row, best], odds[row, best]
            odds[row, best] = -np.inf


@inner
def _share_out(odds: Floats, signals: Floats) -> None:
    """Turn one row of the network's outputs into a chance for each token, counting its margin too."""
    sharpness, top = UNIT * np.exp(min(odds[SHARPNESS], MAX_LOG_SHARPNESS)), odds[NONE]
    for place in range(TOP_K):
        odds[place] += signals[MARGIN + place] * sharpness
        top = max(top, odds[place])
    total = 0.0
    for place in range(NONE + 1):
        odds[place] = np.exp(odds[place] - top)
        total += odds[place]
    for place in range(TOP_K):
        # Broken states must not put a NaN in the scheduler's order.
        odds[place] = odds[place] / total if total > 0 else 0
