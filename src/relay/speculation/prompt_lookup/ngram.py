"""An incremental n-gram index that finds what followed the same tokens earlier in a text.

Only committed tokens are indexed, so a reject has nothing to undo. To look up a path of the draft tree, the
caller first writes the path's tokens into `text`, after the committed ones.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Ints
from relay.backend.kernels.jit import inner, kernel

LONGEST_MATCH = 32
EVEN_MATCH = 3.5  # A match of this many tokens goes on about half the time.
_BUCKETS = 1024
_MAX_CANDIDATES = 512


class NgramIndex(NamedTuple):
    """A hash chain, as in LZ77 compressors: each position links to the previous one in its token's bucket."""

    text: Ints
    length: Ints  # One number: how much of the text is committed.
    previous: Ints  # This and `latest` hold the position after an occurrence, which is never zero.
    latest: Ints


def index_text(tokens: Sequence[int], limit: int) -> NgramIndex:
    """Index `tokens`. The text, with any draft path written after it, may grow to `limit` tokens."""
    index = NgramIndex(*(np.zeros(size, np.int32) for size in (limit, 1, limit + 1, _BUCKETS)))
    _extend(index, np.array(tokens, np.int32))
    return index


def hints_along(tokens: Ints) -> tuple[Ints, Ints]:
    """For each prefix of `tokens`: what followed its longest earlier match, and that match's length."""
    followers, lengths = np.zeros_like(tokens), np.zeros_like(tokens)
    _hints_along(index_text([], len(tokens)), tokens, followers, lengths)
    return followers, lengths


@kernel
def append(index: NgramIndex, token: int) -> None:
    after, bucket = index.length[0] + 1, token % _BUCKETS
    index.text[after - 1], index.length[0] = token, after
    index.previous[after], index.latest[bucket] = index.latest[bucket], after


@kernel
def longest_match(index: NgramIndex, end: int) -> tuple[int, int]:
    """Find the longest earlier match of the end of `text[:end]`; of equally long ones, the latest.

    Returns the position just after the match, and its length.
    """
    text, best, source = index.text, 0, 0
    for after in range(end - 1, index.length[0], -1):  # The path is not indexed, and short.
        matched = _match_length(text, after, end) if best < LONGEST_MATCH else 0
        if matched > best:
            best, source = matched, after
    after = index.latest[text[end - 1] % _BUCKETS]
    for _ in range(_MAX_CANDIDATES):
        if after == 0 or best == LONGEST_MATCH:
            break
        matched = _match_length(text, after, end) if after < end else 0
        if matched > best:
            best, source = matched, after
        after = index.previous[after]
    return source, best


@kernel
def _extend(index: NgramIndex, tokens: Ints) -> None:
    for token in tokens:
        append(index, token)


@kernel
def _hints_along(index: NgramIndex, tokens: Ints, followers: Ints, lengths: Ints) -> None:
    for last, token in enumerate(tokens):
        append(index, token)
        source, lengths[last] = longest_match(index, last + 1)
        followers[last] = index.text[source] if lengths[last] else 0


@inner
def _match_length(text: Ints, after: int, end: int) -> int:
    matched = 0
    while matched < min(after, LONGEST_MATCH) and text[after - 1 - matched] == text[end - 1 - matched]:
        matched += 1
    return matched
