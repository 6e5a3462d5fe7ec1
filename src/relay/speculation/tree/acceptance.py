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

_MAX_PROBABILITY = 0.9995
_MATCH_STEPS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128)  # Match lengths and depths, in buckets.
_TEMPERATURE_STEPS = (0.1, 0.35, 0.7, 1.25)  # Temperatures, in buckets.
_TRUST = 4.0  # The prior: a claim weighs as much as this many observed hits and misses.
# But a match's claim is a guess, where a drafter's was fitted. Some rings' matches are ten times worse.
_MATCH_TRUST = 1.0
_RING_FADE, _REQUEST_FADE = 0.999, 0.98  # The counts decay by these with each draft.
MATCH, FIRST, SECOND = range(3)  # Sources: the n-gram index, and the drafter's first and later choices.

_COUNTS = np.dtype([(name, "f8") for name in ("hits", "misses", "expected_hits", "expected_misses")])
Counts = Any  # One such record.


class AcceptanceStats(NamedTuple):
    """The counts that one request reads and updates."""

    on_ring: NDArray[np.void]  # By source and bucket. Shared by the ring's requests of a like temperature.
    totals: NDArray[np.int64]  # The ring's hits and trials, of the drafter's first choice.
    by_source: NDArray[np.void]  # This request's own. `SECOND` has too few outcomes for that.


class MatchTable:
    """How often the n-gram index and the drafter are right on this ring."""

    def __init__(self) -> None:
        self._counts = np.zeros((len(_TEMPERATURE_STEPS) + 1, 3, len(_MATCH_STEPS)), _COUNTS)
        self.totals = np.zeros(2, np.int64)

    def for_request(self, sampling: Sampling) -> AcceptanceStats:
        counts = self._counts[bisect_right(_TEMPERATURE_STEPS, sampling.temperature)]
        return AcceptanceStats(counts, self.totals, np.zeros(3, _COUNTS))


@inline
def calibrated(acceptance: AcceptanceStats, source: int, extent: int, claim: float) -> float:
    """`extent` is a match's length, or a draft's depth. `SECOND` claims a share of what `FIRST` leaves."""
    on_ring = _correct(acceptance.on_ring[source, _bucket_of(extent)], claim, _trust_in(source))
    return _correct(acceptance.by_source[source], on_ring, _TRUST)


@inline
def observe(acceptance: AcceptanceStats, source: int, extent: int, claim: float, hit: bool) -> None:
    bucket = acceptance.on_ring[source, _bucket_of(extent)]
    if source != SECOND:
        _observe(acceptance.by_source[source], _correct(bucket, claim, _trust_in(source)), hit, _REQUEST_FADE)
    _observe(bucket, claim, hit, _RING_FADE)
    if source == FIRST:
        acceptance.totals[0] += hit
        acceptance.totals[1] += 1


@inline
def claim_of_match(length: int) -> float:
    return length / (length + EVEN_MATCH)


@inline
def _bucket_of(length: int) -> int:
    bucket = len(_MATCH_STEPS) - 1
    while bucket and length < _MATCH_STEPS[bucket]:
        bucket -= 1
    return bucket


@inline
def _trust_in(source: int) -> float:
    return _MATCH_TRUST if source == MATCH else _TRUST


@inline
def _correct(seen: Counts, claim: float, trust: float) -> float:
    """Scale the odds by observed over expected hits, and by expected over observed misses."""
    more_hits = (seen.hits + trust) / (seen.expected_hits + trust)
    scaled: float = claim * more_hits * (seen.expected_misses + trust) / (seen.misses + trust)
    return min(scaled / (scaled + 1 - claim), _MAX_PROBABILITY)


@inline
def _observe(seen: Counts, claim: float, hit: bool, fade: float) -> None:
    seen.hits = seen.hits * fade + hit
    seen.misses = seen.misses * fade + (not hit)
    seen.expected_hits = seen.expected_hits * fade + claim
    seen.expected_misses = seen.expected_misses * fade + 1 - claim
