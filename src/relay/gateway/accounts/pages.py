"""The messages by which books are copied. No I/O.

A gateway of protocol 10 keeps a book without its details and summed lines, and passes that *plain* copy on.
It is taken, since it may be the only one, and is replaced as soon as any gateway has the details.
"""

from collections.abc import Iterable
from itertools import zip_longest
from typing import NamedTuple

from msgspec import Struct

from relay.gateway.accounts.totals import Counts, Entry, Heading, Row
from relay.gateway.protocol.details import Detail

PAGE_ROWS = 5000  # Copying so many holds up the core's writes for some tens of milliseconds.
COPY_EVERY_S = 2.0
PARTNERS = 3  # The gateways that each one calls. They are at different sites, if there are any.

_PlainRow = tuple[Heading, Counts, str, str, int, bool, bool]  # All of a `Row` that protocol 10 can read.


class Page(Struct, frozen=True):
    """What brings a book's copy from one version to a later one.

    It has the closed rows between those versions, and all the open ones.
    """

    book: str
    after: int
    version: int
    rows: list[tuple[int, _PlainRow]]
    details: list[Detail | None] = []  # Of those.
    summed: list[Entry] = []
    detailed: int = 0  # Rows that are later than this version may be plain.

    @classmethod
    def of(cls, book: str, after: int, version: int, detailed: int, entries: Iterable[Entry]) -> "Page":
        page = cls(book, after, version, [], [], [], detailed)
        for written, row in entries:
            if row.is_summed:
                page.summed.append((written, row))
            else:
                page.rows.append((written, row[:7]))
                page.details.append(row.detail)
        return page

    @property
    def entries(self) -> list[Entry]:
        paired = zip_longest(self.rows, self.details[: len(self.rows)])
        return [
            *((written, Row._make((*plain, detail, False))) for (written, plain), detail in paired),
            *self.summed,
        ]


class Held(NamedTuple):
    """How far a copy of one book has got."""

    version: int
    detailed: int  # As in `Page`.

    def with_page(self, page: Page) -> "Held":
        version = max(self.version, page.version) if page.after <= self.version else self.version
        detailed = max(self.detailed, page.detailed) if page.after <= self.detailed else self.detailed
        return Held(version, detailed)

    def covers(self, other: "Held") -> bool:
        return self.version >= other.version and self.detailed >= other.detailed


class Books(Struct, frozen=True):
    """What a gateway's agent is told, and answers."""

    versions: dict[str, int]  # Of every book that the sender has.
    pages: list[Page] = []  # Some of what the receiver was last known to lack.
    wants_pages: bool = True
    unwritten: dict[str, int] = {}  # How far that gateway's own core has got, if it cannot write its book.
    plain: dict[str, int] | None = None  # The version after which each such copy is. None from protocol 10.

    def held(self, book: str) -> Held:
        version = self.versions.get(book, 0)
        return Held(version, (self.plain or {}).get(book, version))

    def covers(self, other: "Books") -> bool:
        """Whether this has all that it could get from the other."""
        if other.plain is None:
            other = Books(other.versions, plain=dict.fromkeys(other.versions, 0))
        return all(self.held(book).covers(other.held(book)) for book in other.versions)

    def note(self, page: Page) -> None:
        assert self.plain is not None
        self.versions[page.book], self.plain[page.book] = self.held(page.book).with_page(page)
