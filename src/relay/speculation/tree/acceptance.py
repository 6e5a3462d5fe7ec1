"""Calibrates the probability that a draft token is accepted, from the verdicts so far.

Each probability is corrected twice: by how its like have fared on this ring, and then by how its source has
fared in this request. N-gram matches are alike if they are as long. A drafter's stated probabilities, its
*claims*, are alike if they are as deep in the tree, since a head grows worse with each level that it drafts
from its own states.
"""

from bisect import bisect_right
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Sampling
from relay.backend.kernels.jit import inline
from relay.speculation.prompt_lookup.ngram import EVEN_MATCH

_MIN_PROBABILITY, _MAX_PROBABILITY = 1e-4, 0.9995
_MATCH_STEPS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128)  # Match lengths and depths, in buckets.
_TEMPERATURE_STEPS = (0.1, 0.35, 0.7, 1.25)  # Temperatures, in buckets.
_TRUST = 4.0  # The prior: a claim weighs as much as this many observed hits and misses.
_RING_FADE, _REQUEST_FADE = 0.999, 0.98  # The counts decay by these with each draft.
_MATCHES, _DRAFTER = range(2)

_COUNTS = np.dtype([(name, "f8") for name in ("hits", "misses", "expected_hits", "expected_misses")])
Counts = Any  # One such record.


class AcceptanceStats(NamedTuple):
    """The counts that one request reads and updates."""

    by_length: NDArray[np.void]  # By match length. Shared by the ring's requests of a like temperature.
    by_depth: NDArray[np.void]  # Likewise, for the drafter's first and second choice at each depth.
    totals: NDArray[np.int64]  # The ring's hits and trials, of the drafter's first choice.
    by_source: NDArray[np.void]  # This request's own: for n-gram matches, and for the drafter.


class MatchTable:
    """How often the n-gram index and the drafter are right on this ring."""

    def __init__(self) -> None:
        self._counts = np.zeros((len(_TEMPERATURE_STEPS) + 1, 3, len(_MATCH_STEPS)), _COUNTS)
        self.totals = np.zeros(2, np.int64)

    def for_request(self, sampling: Sampling) -> AcceptanceStats:
        counts = self._counts[bisect_right(_TEMPERATURE_STEPS, sampling.temperature)]
        return AcceptanceStats(counts[0], counts[1:], self.totals, np.zeros(2, _COUNTS))


@inline
def probability_of_match(acceptance: AcceptanceStats, length: int) -> float:
    """The calibrated probability of the n-gram index's hint, after a match of this length."""
    on_ring = _correct(acceptance.by_length[_bucket_of(length)], _prior(length))
    return max(_correct(acceptance.by_source[_MATCHES], on_ring), _MIN_PROBABILITY)


@inline
def observe_match(acceptance: AcceptanceStats, length: int, hit: bool) -> None:
    bucket, prior = acceptance.by_length[_bucket_of(length)], _prior(length)
    _observe(acceptance.by_source[_MATCHES], _correct(bucket, prior), hit, _REQUEST_FADE)
    _observe(bucket, prior, hit, _RING_FADE)


@inline
def probability_of_claim(acceptance: AcceptanceStats, depth: int, claim: float) -> float:
    """The calibrated probability of the drafter's best candidate."""
    on_ring = _correct(acceptance.by_depth[0, _bucket_of(depth + 1)], claim)
    return _correct(acceptance.by_source[_DRAFTER], on_ring)


@inline
def observe_claim(acceptance: AcceptanceStats, depth: int, claim: float, hit: bool) -> None:
    bucket = acceptance.by_depth[0, _bucket_of(depth + 1)]
    _observe(acceptance.by_source[_DRAFTER], _correct(bucket, claim), hit, _REQUEST_FADE)
    _observe(bucket, claim, hit, _RING_FADE)
    acceptance.totals[0] += hit
    acceptance.totals[1] += 1


@inline
def probability_of_second(acceptance: AcceptanceStats, depth: int, share: float) -> float:
    """The calibrated probability of a runner-up if the best is wrong.

    It claims this `share` of what the best leaves.
    """
    return _correct(acceptance.by_depth[1, _bucket_of(depth + 1)], share)


@inline
def observe_second(acceptance: AcceptanceStats, depth: int, share: float, hit: bool) -> None:
    _observe(acceptance.by_depth[1, _bucket_of(depth + 1)], share, hit, _RING_FADE)


@inline
def _prior(length: int) -> float:
    return length / (length + EVEN_MATCH)


@inline
def _bucket_of(length: int) -> int:
    bucket = len(_MATCH_STEPS) - 1
    while bucket and length < _MATCH_STEPS[bucket]:
        bucket -= 1
    return bucket


@inline
def _correct(seen: Counts, claim: float) -> float:
    """Scale the odds by observed over expected hits, and by expected over observed misses."""
    more_hits = (seen.hits + _TRUST) / (seen.expected_hits + _TRUST)
    scaled: float = claim * more_hits * (seen.expected_misses + _TRUST) / (seen.misses + _TRUST)
    return min(scaled / (scaled + 1 - claim), _MAX_PROBABILITY)


@inline
def _observe(seen: Counts, claim: float, hit: bool, fade: float) -> None:
    seen.hits = seen.hits * fade + hit
    seen.misses = seen.misses * fade + (not hit)
    seen.expected_hits = seen.expected_hits * fade + claim
    seen.expected_misses = seen.expected_misses * fade + 1 - claim
