"""The chance that a draft is right, learned from the verdicts.

A source's own claim is corrected twice: by how drafts of its kind have fared on this ring, and by
how that source has fared for this request.
"""

from bisect import bisect_right
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Sampling
from relay.backend.kernels.jit import inline
from relay.speculation.ngram import EVEN_MATCH

_MIN_CHANCE, _MAX_CHANCE = 1e-4, 0.9995
_MATCH_STEPS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128)  # Each begins a kind of match.
_HEAT_STEPS = (0.1, 0.35, 0.7, 1.25)
_TRUST = 4.0  # A claim counts for this many hits and misses of evidence.
_RING_FADE, _REQUEST_FADE = 0.999, 0.98  # Of the evidence, with each draft.
_MATCHES, _DRAFTER = range(2)

_COUNTS = np.dtype([(name, "f8") for name in ("hits", "misses", "expected_hits", "expected_misses")])
Counts = Any  # One such record.


class AcceptanceStats(NamedTuple):
    """One request's view."""

    by_kind: NDArray[np.void]  # Of match. Shared with the ring's other requests of like heat.
    by_source: NDArray[np.void]


class MatchTable:
    """How often the n-gram index is right on this ring, by sampling heat and match length."""

    def __init__(self) -> None:
        self._counts = np.zeros((len(_HEAT_STEPS) + 1, len(_MATCH_STEPS)), _COUNTS)

    def for_request(self, sampling: Sampling) -> AcceptanceStats:
        return AcceptanceStats(
            self._counts[bisect_right(_HEAT_STEPS, sampling.temperature)], np.zeros(2, _COUNTS)
        )


@inline
def prior_of_long_match(length: int) -> float:
    return length / (length + EVEN_MATCH)


@inline
def chance_of_match(acceptance: AcceptanceStats, length: int, prior: float) -> float:
    """Of the likeliest follower, after a match this long."""
    on_ring = _correct(acceptance.by_kind[_kind_of(length)], prior)
    return max(_correct(acceptance.by_source[_MATCHES], on_ring), _MIN_CHANCE)


@inline
def observe_match(acceptance: AcceptanceStats, length: int, prior: float, hit: bool) -> None:
    kind = acceptance.by_kind[_kind_of(length)]
    _observe(acceptance.by_source[_MATCHES], _correct(kind, prior), hit, _REQUEST_FADE)
    _observe(kind, prior, hit, _RING_FADE)


@inline
def chance_of_claim(acceptance: AcceptanceStats, claim: float) -> float:
    """Drafters state their own chances, from their margin under the noise."""
    return _correct(acceptance.by_source[_DRAFTER], claim)


@inline
def observe_claim(acceptance: AcceptanceStats, claim: float, hit: bool) -> None:
    _observe(acceptance.by_source[_DRAFTER], claim, hit, _REQUEST_FADE)


@inline
def _kind_of(length: int) -> int:
    kind = len(_MATCH_STEPS) - 1
    while kind and length < _MATCH_STEPS[kind]:
        kind -= 1
    return kind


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
