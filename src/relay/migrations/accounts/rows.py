"""A row of usage as Relay 0.6 stored it. No I/O.

Each choice of a request had a *line*. *Marks* are hashes of a few prefixes of its output.
"""

import hashlib
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

from relay.accounts.totals import Counts, Heading

SUM = ""  # In place of a line's name: the usage log's own sum.
OLD_LINES = "*"  # Likewise: what all usage logs' lines of a past day came to, before they were deleted.
STUBS = "#"  # Begins the name of a row of `stubs`, and of a line that is made again from one.
MARK_BYTES = 4


class Ending(IntEnum):
    """Of two reports of one choice, the one with the greater is the later."""

    OPEN = 0  # Its client may have had more.
    COMPLETE = 1
    BROKEN = 2
    RETRIABLE = 3  # A whole reply that the cluster failed with a 503, which proxies and SDKs send again.


class Detail(Struct, frozen=True, array_like=True, gc=False):
    ending: Ending
    first_choice: int  # Of those that share its prompt.
    prompt_tokens: int  # Whichever of them it is. Zero while it counts for nothing.
    cached_tokens: int
    marks: bytes
    is_resume: bool  # Even with no token.
    body: bytes  # A hash of the request, as it was sent.
    clock: int  # Stands for the machine that gave the next two.
    began_ms: int
    ended_ms: int = 0  # Only of a whole reply that failed.
    began_under: int = 0
    answer: str = ""  # The serial in the id that a resume named.
    max_tokens: int = 0
    seed: bytes = b""  # Tags of its seed, and of its request's.
    request_seed: bytes = b""

    def skew_ms(self, other: "Detail", between_machines_ms: int) -> int:
        """By how much their times may disagree."""
        return 0 if self.clock == other.clock else between_machines_ms


class OldRow(NamedTuple):
    heading: Heading
    counts: Counts
    line: str
    digest: str  # Of its tenant, model, prompt and seed.
    resumed_tokens: int
    is_open: bool
    is_complete: bool
    detail: Detail | None = None  # Relay 0.5 has neither this nor the next. Its lines are *plain*.
    is_summed: bool = False  # It is in the usage log's sum, and was kept only in case it was resumed.


def at_least(counts: Counts, other: Counts) -> Counts:
    return Counts(*map(max, counts, other))


def by_place(marks: bytes, resumed: int, length: int, size: int = MARK_BYTES) -> dict[int, bytes]:
    return dict(zip(_places(resumed, length), _each_of(marks, size), strict=False))


def shortened(marks: bytes, secret: bytes) -> bytes:
    """One byte for each."""
    return bytes(hashlib.blake2b(secret + mark).digest()[0] for mark in _each_of(marks, MARK_BYTES))


def _each_of(marks: bytes, size: int) -> Iterator[bytes]:
    return (marks[start : start + size] for start in range(0, len(marks), size))


def _places(resumed: int, length: int) -> list[int]:
    """Round numbers, denser towards zero and each end, and then those that follow the resumed tokens.

    So a resume that gets as far as its answer had shares a place with it, beyond all that it brought.
    """
    steps = ((end, 1 << shift) for end in (resumed, length) for shift in range(end.bit_length()))
    places = {each for end, step in steps for each in (step, end - end % step, end - end % step - step)}
    onward = {resumed + -resumed % (1 << shift) for shift in range(resumed.bit_length())}
    return [*sorted(places - {0}), *sorted(each for each in onward - places if each <= length)]
