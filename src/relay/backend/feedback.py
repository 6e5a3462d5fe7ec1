"""Encodes an accepted row's final hidden state, which the last stage sends back to the drafter.

The encoding needs no weights, so only the first stage ever loads a drafter. Each number of the normed state
travels as one signed byte that holds its square root. Real models have a few huge outlier dimensions, and on
a linear scale those would round all others to zero.
"""

import numpy as np

from relay.backend.interface import Floats

LEVELS = 127
EPSILON = 1e-5


def encode_feedback(states: Floats) -> bytes:
    """One byte for each column of each row."""
    with np.errstate(all="ignore"):  # A broken state is caught elsewhere.
        unit = states / np.sqrt(np.square(states).sum(axis=1, keepdims=True) + EPSILON)
        return bytes(np.rint(np.copysign(np.sqrt(np.abs(unit)), unit) * LEVELS).astype(np.int8))


def decode_feedback(feedback: bytes, width: int) -> Floats:
    """The states, normed to a mean square of one. Raises ValueError if there is part of a row."""
    roots = np.frombuffer(feedback, np.int8).reshape(-1, width).astype(np.float32)
    states: Floats = roots * np.abs(roots) * np.float32(width**0.5 / LEVELS**2)
    return states
