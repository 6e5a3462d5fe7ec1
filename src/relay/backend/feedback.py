"""Encodes the hidden states of an accepted row, which the ring sends back to the drafter.

The encoding needs no weights, so only the first stage ever loads a drafter. Each number of the normed state
travels as one signed byte that holds its square root. Real models have a few huge outlier dimensions, and on
a linear scale those would round all others to zero.
"""

import numpy as np

from relay.backend.formats import Bytes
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


def encode_taps(states: Floats) -> Bytes:
    """For each row, its root mean square as a float32, and then its `encode_feedback`."""
    with np.errstate(all="ignore"):
        sizes = np.sqrt(np.square(states).mean(axis=1, keepdims=True))
    return np.hstack(
        [sizes.view(np.uint8), np.frombuffer(encode_feedback(states), np.uint8).reshape(states.shape)]
    )


def decode_taps(taps: Bytes, count: int, width: int) -> Floats:
    """`[row, tap, column]`. Raises ValueError unless each row has `count` taps."""
    coded = taps.reshape(len(taps), count, 4 + width)
    with np.errstate(all="ignore"):
        states = decode_feedback(coded[..., 4:].tobytes(), width).reshape(len(taps), count, width)
        return np.nan_to_num(states * coded[..., :4].copy().view(np.float32), posinf=0, neginf=0)
