"""Calibrates the chance that a draft token is accepted, from the verdicts so far.

A drafter's own stated chance, its *claim*, is corrected by how its claims have fared in this request. An
n-gram match's chance is corrected twice: by how matches of that length have fared on this ring, and then by
how all matches have fared in this request.
"""

from bisect import bisect_right
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Sampling
from relay.backend.kernels.jit import inline

_MIN_CHANCE, _MAX_CHANCE = 1e-4, 0.9995
_MATCH_STEPS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128)  # Match lengths, in buckets.
_TEMPERATURE_STEPS = (0.1, 0.35, 0.7, 1.25)  # Temperatures, in buckets.
_TRUST = 4.0  # The prior: a claim weighs as much as this many observed hits and misses.
_RING_FADE, _REQUEST_FADE = 0.999, 0.98  # The counts decay by these with each draft.
_MATCHES, _DRAFTER = range(2)

_COUNTS = np.dtype([(name, "f8") for name in ("hits", "misses", "expected_hits", "expected_misses")])
Counts = Any  # One such record.


class AcceptanceStats(NamedTuple):
    """The counts that one request reads and updates."""

    by_length: NDArray[np.void]  # By match length. Shared by the ring's requests of a like temperature.
    by_source: NDArray[np.void]  # This request's own: for n-gram matches, and for the drafter.


class MatchTable:
    """How often the n-gram index is right on this ring, by temperature and match length."""

    def __init__(self) -> None:
        self._counts = np.zeros((len(_TEMPERATURE_STEPS) + 1, len(_MATCH_STEPS)), _COUNTS)

    def for_request(self, sampling: Sampling) -> AcceptanceStats:
        return AcceptanceStats(
            self._counts[bisect_right(_TEMPERATURE_STEPS, sampling.temperature)], np.zeros(2, _COUNTS)
        )


@inline
def chance_of_match(acceptance: AcceptanceStats, length: int, prior: float) -> float:
    """The calibrated chance of the n-gram index's best candidate, after a match of this length."""
    on_ring = _correct(acceptance.by_length[_bucket_of(length)], prior)
    return max(_correct(acceptance.by_source[_MATCHES], on_ring), _MIN_CHANCE)


@inline
def observe_match(acceptance: AcceptanceStats, length: int, prior: float, hit: bool) -> None:
    bucket = acceptance.by_length[_bucket_of(length)]
    _observe(acceptance.by_source[_MATCHES], _correct(bucket, prior), hit, _REQUEST_FADE)
    _observe(bucket, prior, hit, _RING_FADE)


@inline
def chance_of_claim(acceptance: AcceptanceStats, claim: float) -> float:
    """The calibrated chance of the drafter's best candidate."""
    return _correct(acceptance.by_source[_DRAFTER], claim)


@inline
def observe_claim(acceptance: AcceptanceStats, claim: float, hit: bool) -> None:
    _observe(acceptance.by_source[_DRAFTER], claim, hit, _REQUEST_FADE)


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
    return min(scaled / (scaled + 1 - claim), _MAX_CHANCE)


@inline
def _observe(seen: Counts, claim: float, hit: bool, fade: float) -> None:
    seen.hits = seen.hits * fade + hit
    seen.misses = seen.misses * fade + (not hit)
    seen.expected_hits = seen.expected_hits * fade + claim
    seen.expected_misses = seen.expected_misses * fade + 1 - claim
