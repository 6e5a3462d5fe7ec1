"""The rotary tables, from correctly rounded operations alone: `pow`, `sin` and `cos` differ between machines.

Frequencies and angles are rounded to single precision where `transformers` rounds them, since
models were trained on those values.
"""

import functools
import math
from decimal import Context, Decimal

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats
from relay.backend.memory import reserve
from relay.model.config import Config, Llama3Scaling, Rope

TAYLOR_TERMS = 12  # Exact to 1e-12 between -pi and pi.
BLOCK_POSITIONS = 256
FILLED_AT_FIRST = 2048


class Rotary:
    """A table that is filled only as far as it is used: Llama 3's would take 67 MB and a second."""

    def __init__(self, rope: Rope, head_width: int, context: int, gain: float = 1.0) -> None:
        self._frequencies, self._gain, self._filled = _frequencies(rope, head_width), gain, 0
        self.table = reserve((context, 2, head_width // 2), np.float32)  # [position, cosine or sine, pair]
        self.reach(FILLED_AT_FIRST - 1)

    def reach(self, position: int) -> None:
        while (start := self._filled) <= min(position, len(self.table) - 1):
            block = self.table[start : start + BLOCK_POSITIONS]
            angles = np.arange(start, start + len(block), dtype=np.float32)[:, None] * self._frequencies
            cos, sin = _cos_sin(angles.astype(np.float64))
            block[:, 0], block[:, 1] = self._gain * cos, self._gain * sin
            self._filled = start + len(block)


@functools.cache
def rotary(config: Config, rope: Rope) -> Rotary:
    return Rotary(rope, config.rotary_width or config.head_width, config.context, config.rotary_gain)


def _frequencies(rope: Rope, head_width: int) -> Floats:
    exponents = [Decimal(pair / head_width) for pair in range(0, head_width, 2)]
    periods = [float(Context(prec=30).power(Decimal(rope.theta), power)) for power in exponents]
    frequencies = np.reciprocal(np.array(periods, np.float32))
    if isinstance(rope.scaling, Llama3Scaling):
        return _stretch(frequencies, rope.scaling)
    return np.asarray(frequencies / np.array(rope.scaling or 1, np.float32), np.float32)


def _stretch(frequencies: Floats, scaling: Llama3Scaling) -> Floats:
    turns = scaling.original_max_position_embeddings / (math.tau / frequencies)
    band = scaling.high_freq_factor - scaling.low_freq_factor
    kept = ((turns - scaling.low_freq_factor) / band).clip(0, 1)
    return np.asarray((1 - kept) * frequencies / scaling.factor + kept * frequencies, np.float32)


def _cos_sin(angles: NDArray[np.float64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    x = angles - np.rint(angles / math.tau) * math.tau
    square, cos, sin = x * x, np.ones_like(x), np.ones_like(x)
    for n in range(2 * TAYLOR_TERMS, 0, -2):
        cos = 1 - cos * square / (n * (n - 1))
        sin = 1 - sin * square / (n * (n + 1))
    return cos, sin * x
