"""What the books hold, and how it adds up to each tenant's usage. No I/O.

Each life of a core writes its own *book*, and no other. Each choice of a request has a *line* there, with its
whole counts so far. A finished request that no other core knows of joins the book's sums. The other lines are
not simply added up: see `answers`.

What must always hold: any set of books, each of any age, adds up to no more than clients were sent.
"""

from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from msgspec import Struct

from relay.gateway.protocol.details import Detail

OPEN_DAYS = 3  # An answer that is resumed later than this counts again.
SUM = ""  # In place of a line's name: the book's own sum.
OLD_LINES = "*"  # Likewise: what all books' lines of a past day came to, before they were deleted.
STUBS = "#"  # Begins the name of a row of `stubs`, and of a line that is made again from one.


class Counts(NamedTuple):
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0  # They are among the prompt's.
    output_tokens: int = 0

    def plus(self, other: "Counts") -> "Counts":
        return Counts(*map(int.__add__, self, other))

    def at_least(self, other: "Counts") -> "Counts":
        return Counts(*map(max, self, other))

    def __str__(self) -> str:
        tokens = f"{self.prompt_tokens:,} prompt tokens and {self.output_tokens:,} output tokens"
        return f"{self.requests:,} request{'s' * (self.requests != 1)}, with {tokens}"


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
    detail: Detail | None = None  # Protocol 10 has neither this nor the next.
    is_summed: bool = False  # It is in the book's sum, and is kept only in case it is resumed.


Entry = tuple[int, Row]  # With the version of its book in which it was last written.


class Usage(Struct, frozen=True, omit_defaults=True, gc=False):
    """One row of `/admin/usage`."""

    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    day: str | None = None
    may_lack: tuple[str, ...] = ()  # The gateways whose usage may not all be in it.


class Gap(Struct, frozen=True):
    """Usage that a total lacks, or may."""

    gateway: str
    reason: str
    is_certain: bool = False


class UsageReport(Struct, frozen=True):
    usage: list[Usage]
    gaps: list[Gap]


def add_up(entries: Iterable[tuple[Heading, Counts]]) -> dict[Heading, Counts]:
    totals: dict[Heading, Counts] = {}
    for heading, counts in entries:
        totals[heading] = totals[heading].plus(counts) if heading in totals else counts
    return totals


def day_of(at_s: float, days_later: int = 0) -> str:
    return (datetime.fromtimestamp(at_s, UTC) + timedelta(days_later)).date().isoformat()
