"""Encodes the hidden states of an accepted row, which the ring sends back to the drafter.

The encoding needs no weights, so only the first stage ever loads a drafter. Each number of the normed state
travels as one signed byte that holds its square root. Real models have a few huge outlier dimensions, and on
a linear scale those would round all others to zero.
"""

import numpy as np

from relay.backend.formats import Bytes
from relay.backend.interface import Floats
from relay.backend.kernels.jit import brief

LEVELS = 127
EPSILON = 1e-5
_SIZE_BYTES = 4


def encode_feedback(states: Floats) -> bytes:
    """One byte for each column of each row."""
    return encode_taps(states)[:, _SIZE_BYTES:].tobytes()


def decode_feedback(feedback: bytes, width: int) -> Floats:
    """The states, normed to a mean square of one. Raises ValueError if there is part of a row."""
    roots = np.frombuffer(feedback, np.uint8).reshape(-1, width)
    return decode_taps(np.hstack([np.ones((len(roots), 1), np.float32).view(np.uint8), roots]), 1, width)[
        :, 0
    ]


def encode_taps(states: Floats) -> Bytes:
    """For each row, its root mean square as a float32, and then its `encode_feedback`."""
    return _encode(np.array(states, np.float32, order="C"))


def decode_taps(taps: Bytes, count: int, width: int) -> Floats:
    """`[row, tap, column]`. Raises ValueError unless each row has `count` taps."""
    coded = taps.reshape(len(taps) * count, _SIZE_BYTES + width).copy()
    return _decode(coded).reshape(len(taps), count, width)


@brief
def _encode(states: Floats) -> Bytes:
    taps = np.zeros((len(states), _SIZE_BYTES + states.shape[1]), np.uint8)
    for row in range(len(states)):
        state, roots, squares = states[row], taps[row, _SIZE_BYTES:].view(np.int8), np.float32(0)
        for at in range(len(state)):
            squares += state[at] * state[at]
        if not np.isfinite(squares):  # A broken state is caught elsewhere.
            continue
        taps[row, :_SIZE_BYTES].view(np.float32)[0] = np.sqrt(squares / len(state))
        scale = np.float32(LEVELS**2 / np.sqrt(squares + EPSILON))
        for at in range(len(state)):
            roots[at] = np.rint(np.copysign(np.sqrt(abs(state[at]) * scale), state[at]))
    return taps


@brief
def _decode(taps: Bytes) -> Floats:
    width = taps.shape[1] - _SIZE_BYTES
    states, scale = np.empty((len(taps), width), np.float32), np.float32(width**0.5 / LEVELS**2)
    for row in range(len(taps)):
        size, roots = taps[row, :_SIZE_BYTES].view(np.float32)[0], taps[row, _SIZE_BYTES:].view(np.int8)
        for at in range(width):
            root = np.float32(roots[at])
            number = root * abs(root) * scale * size
            states[row, at] = number if np.isfinite(number) else np.float32(0)
    return states
