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
from relay.model.config import Config, Llama3Scaling

TAYLOR_TERMS = 12  # Exact to 1e-12 between -pi and pi.
BLOCK_POSITIONS = 1024


@functools.lru_cache(maxsize=4)
def rotary_table(config: Config) -> Floats:
    """`[position, cosine or sine, pair]`"""
    frequencies = _frequencies(config)
    table = np.empty((config.context, 2, len(frequencies)), np.float32)
    for start in range(0, config.context, BLOCK_POSITIONS):
        block = table[start : start + BLOCK_POSITIONS]
        angles = np.arange(start, start + len(block), dtype=np.float32)[:, None] * frequencies
        block[:, 0], block[:, 1] = _cos_sin(angles.astype(np.float64))
    return table


def _frequencies(config: Config) -> Floats:
    exponents = [Decimal(pair / config.head_width) for pair in range(0, config.head_width, 2)]
    periods = [float(Context(prec=30).power(Decimal(config.rope_theta), power)) for power in exponents]
    frequencies = np.reciprocal(np.array(periods, np.float32))
    if isinstance(config.rope_scaling, Llama3Scaling):
        return _stretch(frequencies, config.rope_scaling)
    return np.asarray(frequencies / np.array(config.rope_scaling or 1, np.float32), np.float32)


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
