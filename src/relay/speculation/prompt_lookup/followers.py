"""Ranks the *followers* of a path: the tokens that have followed its last token earlier in the text.

Each follower is described by a few features, and a softmax over the followers and "none of these" gives its
chance. One feature is the follower's sampling noise, which is known in advance. See journal/followers.md.
"""

import math
from typing import Any

import numpy as np

from relay.backend.kernels.gumbel import noise_lanes
from relay.backend.kernels.jit import inline, inner
from relay.backend.kernels.simd import lane
from relay.speculation.prompt_lookup.ngram import NgramIndex, bucket_of, match_length

MAX_FOLLOWERS = 16
FEATURES = 8
# From `python -m experiments.followers`, in the order of `_describe`.
WEIGHTS = (-2.45, 0.45, -0.43, 1.0, -0.35, 0.75, -0.18, 0.52)
_MAX_OCCURRENCES = 64
_FULL_SUPPORT = 8  # A longer match than this adds no more support.
_NEAR = 64  # An occurrence about this far back counts twice.

FOLLOWER = np.dtype(
    [
        ("token", "i4"),
        ("matched", "i4"),  # The longest match that it followed...
        ("distance", "i4"),  # ...and how far back it last followed any.
        ("support", "f4"),
        ("features", "f4", FEATURES),
        ("chance", "f4"),
    ],
    align=True,
)
Followers = Any  # An array of `MAX_FOLLOWERS` of `FOLLOWER`.


@inner
def find_followers(
    index: NgramIndex, end: int, source: int, key: np.uint64, heat: float, out: Followers
) -> int:
    """Fill `out` with the followers of `index.text[:end]`, and return how many there are.

    `source` is the position after the longest match. `key` names the noise at the next position, and `heat`
    says how much that counts, from zero to one.
    """
    count = _tally(index, end, source, out, 0)
    after = index.latest[bucket_of(index.text[end - 1])]
    for _ in range(_MAX_OCCURRENCES):
        if after == 0:
            break
        if after < end and after != source:
            count = _tally(index, end, after, out, count)
        after = index.previous[after]
    _describe(out, count, key, heat)
    _share_out(out, count)
    return count


@inline
def _tally(index: NgramIndex, end: int, after: int, out: Followers, count: int) -> int:
    """Count one occurrence for the token after it. Returns how many followers there now are."""
    matched, place = match_length(index.text, after, end), 0
    while place < count and out[place].token != index.text[after]:
        place += 1
    if not matched or place == len(out):
        return count
    follower, distance = out[place], end - after
    if place == count:
        follower.token, follower.distance = index.text[after], distance
        follower.matched = follower.support = 0
    follower.matched, follower.distance = max(follower.matched, matched), min(follower.distance, distance)
    follower.support += min(matched, _FULL_SUPPORT) ** 2 * (1 + _NEAR / (distance + _NEAR / 4))
    return max(count, place + 1)


@inline
def _describe(out: Followers, count: int, key: np.uint64, heat: float) -> None:
    support = 0.0
    for place in range(count):
        support += out[place].support
    for place in range(count):
        follower = out[place]
        features = follower.features
        features[0] = 1
        features[1] = heat * lane(noise_lanes(key, follower.token), 0)
        features[2] = math.log1p(follower.matched)
        features[3] = math.log1p(follower.support)
        features[4] = math.log1p(max(support - follower.support, 0))  # Its rivals'.
        features[5] = place == 0  # It followed the longest match.
        features[6] = math.log(follower.distance)
        features[7] = math.log1p(out[0].matched)


@inline
def _share_out(out: Followers, count: int) -> None:
    whole = 1.0
    for place in range(count):
        score = 0.0
        for feature in range(FEATURES):
            score += WEIGHTS[feature] * out[place].features[feature]
        out[place].chance = math.exp(score)
        whole += out[place].chance
    for place in range(count):
        out[place].chance /= whole
