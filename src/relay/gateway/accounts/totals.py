"""What the books hold, and how it adds up to each tenant's usage. No I/O.

Each life of a core writes its own *book*, and no other. Nearly every request ends as a part of that book's
sums. One that another core may know of, or that may yet be resumed, stays as *lines* of its own. Copies of a
line are not added up: the greatest counts.

What must always hold: any set of books, each of any age, adds up to no more than clients were sent.
"""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct

SUM = ""  # In place of a line's name: the book's own sum.
OLD_LINES = "*"  # Likewise: what all books' lines of a past day came to, before they were deleted.


class Counts(NamedTuple):
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0  # They are among the prompt's.
    output_tokens: int = 0

    def plus(self, other: "Counts") -> "Counts":
        return Counts(*map(int.__add__, self, other))

    def at_least(self, other: "Counts") -> "Counts":
        return Counts(*map(max, self, other))


class Heading(NamedTuple):
    day: str  # In UTC, as 2026-01-31.
    tenant: str
    model: str


class Row(NamedTuple):
    heading: Heading
    counts: Counts
    line: str = SUM
    digest: str = ""
    resumed_tokens: int = 0
    is_open: bool = False  # It may yet leave, for the book's sum.
    is_complete: bool = False  # Its client was sent the whole answer.


class Usage(Struct, frozen=True, omit_defaults=True, gc=False):
    """One row of `/admin/usage`."""

    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    day: str | None = None


class Answer(NamedTuple):
    """A stream, with those that resumed it."""

    heading: Heading  # That of its first day.
    counts: Counts
    lines: list[str]


def add_up(entries: Iterable[tuple[Heading, Counts]]) -> dict[Heading, Counts]:
    totals: dict[Heading, Counts] = {}
    for heading, counts in entries:
        totals[heading] = totals[heading].plus(counts) if heading in totals else counts
    return totals


def answers_in(lines: Iterable[Row]) -> Iterator[Answer]:
    """`lines` are in the order of digest, resumed tokens, line and heading.

    Any client can say that it resumes. So one that follows no known stream is an answer of its own.
    """
    for _, alike in groupby(lines, lambda row: row.digest):
        chains: list[_Chain] = []  # The shortest first.
        for _, copies in groupby(alike, lambda row: row.line):
            first, *others = copies
            row = first._replace(counts=_greatest([first, *others])) if others else first
            if not row.resumed_tokens and any(each.is_complete for each in (first, *others)):
                yield _answer([row])  # As if it were in a sum.
                continue
            is_sequel = row.resumed_tokens and chains
            tokens, rows = chains.pop(_nearest(chains, row.resumed_tokens)) if is_sequel else _Chain(0, [])
            rows.append(row)
            insort(chains, _Chain(max(tokens, row.counts.output_tokens), rows), key=_length)
        yield from (_answer(chain.rows) for chain in chains)


class _Chain(NamedTuple):
    tokens: int  # As far as any of its rows got.
    rows: list[Row]


_length = attrgetter("tokens")


def _nearest(chains: list[_Chain], resumed_tokens: int) -> int:
    """Of streams that asked the same, a resume follows the one that broke closest to where it begins."""
    after = bisect_left(chains, resumed_tokens, key=_length)
    neighbours = range(max(after - 1, 0), min(after + 1, len(chains)))
    return min(neighbours, key=lambda place: abs(chains[place].tokens - resumed_tokens))


def _answer(chain: list[Row]) -> Answer:
    """Tokens that were on their way when a stream broke are sent again, and count once.

    At most the answer's own length is forgiven so, or one stream could be resumed for ever at no charge.
    """
    counts, sent = _greatest(chain), sum(row.counts.output_tokens - row.resumed_tokens for row in chain)
    counts = counts.at_least(Counts(output_tokens=sent - counts.output_tokens))
    return Answer(min(row.heading for row in chain), counts, [row.line for row in chain])


def _greatest(rows: list[Row]) -> Counts:
    return Counts(*map(max, Counts(), *(row.counts for row in rows)))
