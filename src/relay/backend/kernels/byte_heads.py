"""Rounds one head's query, key or value to 8 bits, for `--kv-cache-dtype int8`. See journal/int8-kv-cache.md.

Each is first rotated by a Hadamard transform, which is additions in a fixed order. That spreads a key's few
large dimensions over all, and changes no score. A sum of rotated values is rotated back at the end.
"""

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.jit import inline, inner
from relay.backend.kernels.rounding import levels, scale_for
from relay.backend.kernels.simd import (
    LANES,
    Vector,
    fma,
    lane_numbers,
    load,
    low_bytes,
    max_lanes,
    maximum,
    splat,
    store,
    sum_lanes,
    swapped,
    to_bits,
    to_float,
)

TOP = 127
KEY_OFFSET = 128  # A key's bytes are unsigned, and this much too high.


@inline
def _signs(bit: int) -> Vector:
    return 1.0 - to_float(lane_numbers() & bit) * (2 / bit)


@inner
def spread(x: Floats, piece: int) -> None:
    """Rotate each `piece` of numbers. That also makes them longer, by the root of `piece`."""
    for at in range(0, len(x), LANES):
        some = load(x, at, LANES)
        some = fma(some, _signs(1), swapped(some, 1))
        some = fma(some, _signs(2), swapped(some, 2))
        some = fma(some, _signs(4), swapped(some, 4))
        store(x, at, fma(some, _signs(8), swapped(some, 8)))
    apart = LANES
    while apart < piece:
        for at in range(0, len(x), LANES):
            if not at & apart:
                a, b = load(x, at, LANES), load(x, at + apart, LANES)
                store(x, at, a + b)
                store(x, at + apart, a - b)
        apart *= 2


@inline
def byte_scale(x: Floats, bounds_pairs: bool) -> np.float32:
    """A query's also bounds each two neighbours' sum, since AVX2 adds their products with 255 in 16 bits."""
    top = to_bits(splat(0.0, LANES))
    for at in range(0, len(x), LANES):  # Compared as integers, a NaN is the largest.
        some = load(x, at, LANES)
        top = maximum(to_bits(some) & 0x7FFFFFFF, top)
        if bounds_pairs:
            top = maximum(to_bits(some + swapped(some, 1)) & 0x7FFFFFFF, top)
    return scale_for(np.int32(max_lanes(top)).view(np.float32), TOP)


@inner
def round_query(query: Floats) -> None:
    """Replace it with its bytes. Then come their scale, and what makes up for `KEY_OFFSET`."""
    scale = byte_scale(query, True)
    inverse, total = np.float32(1) / scale, to_bits(splat(0.0, LANES))
    for at in range(0, len(query), LANES):
        whole = levels(load(query, at, LANES), inverse) - levels(splat(0.0, LANES), np.float32(0))
        store(query, at // 4, low_bytes(whole))
        total = total + whole
    query[len(query) // 4] = scale
    store(query, len(query) // 4 + 1, np.int32(-KEY_OFFSET * sum_lanes(total)))
