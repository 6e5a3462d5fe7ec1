"""Turns a page of an old usage log into pages of today's, in the same way on every gateway. No I/O.

The versions stay, so a later copy of a usage log replaces an earlier one, as it did. But a copy that had
passed through Relay 0.5 lacked its lines' details after some version. So each usage log becomes up to four:

- its sums;
- its open lines, which count only at the version of those sums;
- its other rows, as far as they have their details;
- the *plain* rows after that, which count only until some gateway has those details.

Each gateway of 0.6 deleted old lines by itself, so two copies at one version may have different ones. The
names of all but the sums therefore end with a *tag* of the copy. All are kept, and their union counts.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby, zip_longest
from operator import itemgetter

import msgspec
from msgspec import Struct, field

from relay.accounts.pages import Page
from relay.accounts.totals import IMPORTED_ROW, IMPORTED_USAGE_LOG, Counts, Entry, Heading, Row
from relay.migrations.accounts.rows import SUM, Detail, OldRow

_SUMS, _DETAILED, _PLAIN = "/sums", "/detailed", "/plain"
_TAG = "@"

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
    usage_log: str, tag: str, after: int, version: int, detailed: int, entries: list[OldEntry]
) -> Iterator[Page]:
    name = IMPORTED_USAGE_LOG + usage_log
    # Twice the versions, so that open lines with their details can follow the same ones without.
    sums = Page(name + _SUMS, 2 * after, 2 * version + (detailed >= version), [])
    open_lines = Page(name + _SUMS + _TAG + tag, sums.after, sums.version, [])
    with_details = Page(name + _DETAILED + _TAG + tag, after, detailed, [])
    plain = Page(name + _PLAIN + _TAG + tag, 0, version, [])
    for written, old in entries:
        if old.line == SUM or old.is_open:
            (sums if old.line == SUM else open_lines).entries.append((2 * written, _row_of(old)))
        else:
            (with_details if written <= detailed else plain).entries.append((written, _row_of(old)))
    yield from (sums, open_lines)
    if after < detailed:
        yield with_details
    if detailed < version:
        yield plain


def _row_of(old: OldRow) -> Row:
    if old.line == SUM:
        return Row(old.heading, old.counts)
    packed = msgspec.msgpack.encode(old)
    return Row(old.heading, Counts(), IMPORTED_ROW + old.line, old.is_open, imported=packed)


def tags_in(names: Iterable[str]) -> dict[str, str]:
    """By old usage log."""
    tagged = (name.removeprefix(IMPORTED_USAGE_LOG).rpartition("/") for name in names)
    return {usage_log: kind.partition(_TAG)[2] for usage_log, _, kind in tagged if _TAG in kind}


def rows_of_the_union(rows: Iterable[tuple[str, Entry]], versions: Mapping[str, int]) -> Iterator[Row]:
    """The latest of each row's copies, which must be adjacent. No plain row whose details are here."""
    furthest = {_untagged(name): version for name, version in sorted(versions.items(), key=itemgetter(1))}
    stale = {
        name for name in versions if _SUMS + _TAG in name and versions[name] != versions.get(_untagged(name))
    }
    current = (each for each in rows if each[0] not in stale)
    for _, copies in groupby(current, lambda each: (each[1][1].name, each[1][1].heading)):
        latest = {_untagged(name): entry for name, entry in sorted(copies, key=itemgetter(1))}
        for usage_log, (written, row) in sorted(latest.items()):
            detailed = usage_log.removesuffix(_PLAIN) + _DETAILED
            if not (usage_log.endswith(_PLAIN) and written <= furthest.get(detailed, 0)):
                yield row


def _untagged(name: str) -> str:
    usage_log, _, kind = name.rpartition("/")
    return f"{usage_log}/{kind.partition(_TAG)[0]}"
