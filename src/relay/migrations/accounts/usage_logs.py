"""Turns a page of an old usage log into pages of today's, in the same way on every gateway. No I/O.

The versions stay, so a later copy of a usage log replaces an earlier one, as it did. But a copy that had
passed through Relay 0.5 lacked its lines' details after some version. So each usage log becomes up to three:

- its sums and its open lines, which change together;
- its other rows, as far as they have their details;
- the *plain* rows after that, which count only until some gateway has those details.
"""

from collections.abc import Iterator, Mapping
from itertools import zip_longest

import msgspec
from msgspec import Struct, field

from relay.accounts.pages import Page
from relay.accounts.totals import IMPORTED_ROW, IMPORTED_USAGE_LOG, Counts, Heading, Row
from relay.migrations.accounts.rows import SUM, Detail, OldRow

_SUMS, _DETAILED, _PLAIN = "/sums", "/detailed", "/plain"

OldEntry = tuple[int, OldRow]  # With the version in which it was last written.

old_row_in = msgspec.msgpack.Decoder(OldRow).decode


class OldPage(Struct, frozen=True):
    """As in the spare copy of Relay 0.6."""

    usage_log: str = field(name="book")  # Its stored name.
    after: int
    version: int
    rows: list[tuple[int, tuple[Heading, Counts, str, str, int, bool, bool]]]
    details: list[Detail | None]  # Of those.
    summed: list[OldEntry]
    detailed: int  # Rows that are later than this version may be plain.

    @property
    def entries(self) -> list[OldEntry]:
        paired = zip_longest(self.rows, self.details)
        rows = [(version, OldRow(*plain)._replace(detail=detail)) for (version, plain), detail in paired]
        return rows + self.summed


def pages_of(
    usage_log: str, after: int, version: int, detailed: int, entries: list[OldEntry]
) -> Iterator[Page]:
    name = IMPORTED_USAGE_LOG + usage_log
    # Twice the versions, so that open lines with their details can follow the same ones without.
    sums = Page(name + _SUMS, 2 * after, 2 * version + (detailed >= version), [])
    with_details, plain = Page(name + _DETAILED, after, detailed, []), Page(name + _PLAIN, 0, version, [])
    for written, old in entries:
        if old.line == SUM or old.is_open:
            sums.entries.append((2 * written, _row_of(old)))
        else:
            (with_details if written <= detailed else plain).entries.append((written, _row_of(old)))
    yield sums
    if after < detailed:
        yield with_details
    if detailed < version:
        yield plain


def _row_of(old: OldRow) -> Row:
    if old.line == SUM:
        return Row(old.heading, old.counts)
    packed = msgspec.msgpack.encode(old)
    return Row(old.heading, Counts(), IMPORTED_ROW + old.line, old.is_open, imported=packed)


def is_superseded(usage_log: str, written: int, versions: Mapping[str, int]) -> bool:
    """Whether this row is plain, and from a part of its usage log that is here with its details."""
    detailed = usage_log.removesuffix(_PLAIN) + _DETAILED
    return usage_log.endswith(_PLAIN) and written <= versions.get(detailed, 0)
