"""Rounds a 16-bit model's queries, keys, values and attention weights to integers, each on its own scale.

Sums of their products are then exact, in any order and on any processor. The scales see to it that none
overflows 32 bits: a query and a key each have a length of `TOP`, and a segment's weights add up to it. What
is not finite gets into the scale, and so is not lost.
"""

from typing import Any

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.jit import inline
from relay.backend.kernels.maths import ROUNDER
from relay.backend.kernels.simd import (
    LANES,
    Vector,
    fma,
    if_above,
    lane_numbers,
    load,
    splat,
    sum_lanes,
    to_bits,
    to_float,
)

TOP = 32_000  # It leaves room for every number to have been rounded up.
SMALLEST = 1e-15  # Anything smaller is scaled as this would be.


@inline
def scale_for(size: float | np.float32, top: int) -> np.float32:
    """NaN for an infinity."""
    scale = (np.float32(size) + np.float32(SMALLEST)) / np.float32(top)
    return scale + np.float32(0) * scale


@inline
def scale_by_length(x: Floats, start: int, width: int) -> np.float32:
    """It may read a little past the end."""
    squares = splat(0.0, LANES)
    for at in range(0, width, LANES):
        some = if_above(width - at, to_float(lane_numbers()), load(x, start + at, LANES), 0.0)
        squares = fma(some, some, squares)
    return scale_for(np.sqrt(sum_lanes(squares)), TOP)


@inline
def scale_by_largest(x: Floats) -> np.float32:
    top: Any = 0
    for at in range(len(x)):  # Compared as integers, a NaN is the largest.
        top = max(top, np.int64(np.float32(x[at]).view(np.int32)) & 0x7FFFFFFF)
    return scale_for(np.int32(top).view(np.float32), TOP)


@inline
def level(x: float, inverse: np.float32) -> np.uint16:
    """The bits of the nearest integer to their product."""
    return np.uint16(np.float32(np.float32(x) * inverse + np.float32(ROUNDER)).view(np.uint32))


@inline
def levels(x: Vector, inverse: np.float32) -> Vector:
    """Likewise, in the low half of each lane."""
    return to_bits(x * inverse + ROUNDER)
