"""What the usage logs hold, and how it adds up to each tenant's usage. No I/O.

Each life of a coordinator writes its own *usage log*, and no other. An open request has a *line* there, with
its whole counts so far. When it ends, it joins the usage log's sums, unless another coordinator may have a
line of it too. Then the lines stay, and the latest of them counts. No clock decides whether anything counts,
but only under which day.

What must always hold: any set of usage logs, each of any age, adds up to no more than clients were sent.
"""

import heapq
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from itertools import chain, groupby, islice
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec import Struct

from relay.gateway.protocol.bills import Line

SUM, IMPORTED_ROW, OUTPUTS, LINE = "#", "*", "+", "/"  # How the name of each kind of row begins.
# Likewise, for a usage log that a migration made. Only the migration can add those up.
IMPORTED_USAGE_LOG = "imported/"
LINES_A_BATCH = 200


class Counts(NamedTuple):
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0  # They are among the prompt's.
    output_tokens: int = 0

    def plus(self, other: "Counts") -> "Counts":
        return Counts(*map(int.__add__, self, other))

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
    name: str = SUM
    is_open: bool = False  # It may yet leave, for the usage log's sum.
    is_final: bool = False  # As in `Line`.
    imported: bytes = b""

    @property
    def is_gone(self) -> bool:
        """It only says that the line of this name has joined the sum."""
        return self.name.startswith(LINE) and not (self.is_open or self.is_final or any(self.counts))

    @property
    def recency(self) -> tuple[bool, int, Counts]:
        """Of two lines of one request, the later has the greater."""
        return self.is_final, self.counts.output_tokens, self.counts


Entry = tuple[int, Row]  # With the version of its usage log in which it was last written.


class Usage(Struct, frozen=True, omit_defaults=True, gc=False):
    """One row of `/admin/usage`."""

    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    output_tokens: int
    day: str | None = None
    may_lack: tuple[str, ...] = ()  # The machines whose usage may not all be in it.


class Gap(Struct, frozen=True):
    """Usage that a total lacks, or may."""

    gateway: str  # Or a machine with only a front.
    reason: str
    is_certain: bool = False
    since: str = ""  # The first day that it concerns, and the last. Empty if there is no such bound.
    until: str = ""

    def concerns(self, since: str, until: str) -> bool:
        """Whether it may be of any of these days."""
        return self.since <= until and (not self.until or since <= self.until)

    def __str__(self) -> str:
        days = f" from {self.since}" * bool(self.since) + f" until {self.until}" * bool(self.until)
        return f"usage of {self.gateway}{days}: {self.reason}"


class UsageReport(Struct, frozen=True):
    usage: list[Usage]
    gaps: list[Gap]


class Scope(Struct, frozen=True):
    """Which usage is wanted."""

    since: str = ""  # The first day, and the last.
    until: str = "9"
    tenant: str | None = None
    by_day: bool = False

    def add_up(self, entries: Iterable[tuple[Heading, Counts]]) -> dict[Heading, Counts]:
        return add_up(
            (heading if self.by_day else Heading("", heading.tenant, heading.model), counts)
            for heading, counts in entries
            if self.since <= heading.day <= self.until and self.tenant in (None, heading.tenant)
        )


class Subtotal(Struct, frozen=True):
    """What some usage logs have, within a scope."""

    versions: dict[str, int]
    sums: list[tuple[Heading, Counts]]
    # From `packed`. Of any day, since another coordinator's clock may have dated the request differently.
    lines: list[bytes]


def packed(lines: Iterable[Row]) -> list[bytes]:
    """They must come in the order of their names. There may be too many to hold as objects."""
    batches, rest = list[bytes](), iter(lines)
    while batch := list(islice(rest, LINES_A_BATCH)):
        batches.append(msgspec.msgpack.encode(batch))
    return batches


def _unpacked(batches: list[bytes]) -> Iterator[Row]:
    for batch in batches:
        yield from msgspec.msgpack.decode(batch, type=list[Row])


def total(subtotals: Sequence[Subtotal], scope: Scope) -> list[Usage]:
    """No usage log may be in two of them."""
    lines = heapq.merge(*(_unpacked(each.lines) for each in subtotals), key=attrgetter("name"))
    of_lines = scope.add_up(_once_each(lines))
    in_order = sorted(add_up(chain(of_lines.items(), *(each.sums for each in subtotals))).items())
    return [
        Usage(tenant, model, *counts, day or None) for (day, tenant, model), counts in in_order if any(counts)
    ]


def _once_each(lines: Iterable[Row]) -> Iterator[tuple[Heading, Counts]]:
    """Each request's latest counts, under the first day that any line gives. Lines come in order of name."""
    for _, group in groupby(lines, attrgetter("name")):
        rows = list(group)
        yield min(row.heading for row in rows), max(rows, key=lambda row: row.recency).counts


def add_up(entries: Iterable[tuple[Heading, Counts]]) -> dict[Heading, Counts]:
    totals: dict[Heading, Counts] = {}
    for heading, counts in entries:
        totals[heading] = totals[heading].plus(counts) if heading in totals else counts
    return totals


def outputs_row(outputs: Mapping[str, int]) -> Row:
    """The output tokens of a usage log's open lines, by name, where those have grown since they were written.

    Every stream's count is saved twice a second, and one row for them all costs far less than one for each.
    """
    return Row(Heading("", "", ""), Counts(), OUTPUTS, is_open=True, imported=msgspec.msgpack.encode(outputs))


def outputs_in(row: Row) -> dict[str, int]:
    return msgspec.msgpack.decode(row.imported, type=dict[str, int])


def brought_up(line: Row, outputs: Mapping[str, int]) -> Row:
    """To the count that its own usage log's `outputs_row` has for it."""
    is_behind = line.is_open and not line.is_final and outputs.get(line.name, 0) > line.counts.output_tokens
    return line._replace(counts=line.counts._replace(output_tokens=outputs[line.name])) if is_behind else line


def counts_in(line: Line | None) -> Counts:
    if line is None or not line.prompt_tokens:
        return Counts()
    return Counts(1, line.prompt_tokens, line.cached_tokens, line.output_tokens)


def is_imported(usage_log: str) -> bool:
    return usage_log.startswith(IMPORTED_USAGE_LOG)


def day_of(at_s: float, days_later: int = 0) -> str:
    return (datetime.fromtimestamp(at_s, UTC) + timedelta(days_later)).date().isoformat()
