"""Takes the centres out of a row's keys, and evens out their dimensions: see `key_balance`.

A centre's part of a query's scores is the same throughout a segment. It is the dot product of the query's
*terms* with the cosines and sines of the segment's first position. A row's terms follow its projections.
"""

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.attention_scratch import Attention
from relay.backend.kernels.jit import inline, inner
from relay.backend.kernels.simd import LANES, fma, load, splat, store, sum_lanes


@inline
def _terms_at(how: Attention, row: Floats, head: int) -> int:
    return len(row) - (how.heads - head) * how.head_width


@inner
def take_centres(how: Attention, row: Floats, centres: Floats, turns: Floats) -> None:
    """From a row's rotated projections. `turns` are those of its segment's first position."""
    width, half, scale = how.head_width, turns.shape[1], np.float32(how.scale * how.piece)
    for head in range(how.heads):
        query, terms = row[head * width :], row[_terms_at(how, row, head) :]
        centre = centres[head * how.key_heads // how.heads * width :]
        for pair in range(half):
            a, b, c, d = query[pair] * scale, query[half + pair] * scale, centre[pair], centre[half + pair]
            terms[pair], terms[half + pair] = a * c + b * d, b * c - a * d
    for head in range(how.key_heads):
        key, centre = row[(how.heads + head) * width :], centres[head * width :]
        for pair in range(half):
            c, d, cos, sin = centre[pair], centre[half + pair], turns[0, pair], turns[1, pair]
            key[pair] -= c * cos - d * sin
            key[half + pair] -= d * cos + c * sin
        for at in range(2 * half, width):
            key[at] -= centre[at]


@inner
def apply_factors(how: Attention, row: Floats, factors: Floats) -> None:
    width, keys = how.head_width, row[how.heads * how.head_width :]
    for head in range(how.heads):
        query, own = row[head * width :], factors[head * how.key_heads // how.heads * width :]
        for at in range(0, width, LANES):
            store(query, at, load(query, at, LANES) / load(own, at, LANES))
    for at in range(0, len(factors), LANES):
        store(keys, at, load(keys, at, LANES) * load(factors, at, LANES))


@inline
def centre_score(how: Attention, row: Floats, head: int, segment: int) -> np.float32:
    """What the segment's scores lack."""
    turns, terms, total = how.turns[segment * how.segment], _terms_at(how, row, head), splat(0.0, LANES)
    for at in range(0, turns.size // LANES * LANES, LANES):
        total = fma(load(row, terms + at, LANES), load(turns, at, LANES), total)
    return np.float32(sum_lanes(total))
