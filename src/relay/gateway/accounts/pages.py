"""The messages by which books are copied. No I/O."""

from collections.abc import Iterable
from itertools import zip_longest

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

    @classmethod
    def of(cls, book: str, after: int, version: int, entries: Iterable[Entry]) -> "Page":
        page = cls(book, after, version, [], [], [])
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


class Books(Struct, frozen=True):
    """What a gateway's agent is told, and answers."""

    versions: dict[str, int]  # Of every book that the sender has.
    pages: list[Page] = []  # Some of what the receiver was last known to lack.
    wants_pages: bool = True
    unwritten: dict[str, int] = {}  # How far that gateway's own core has got, if it cannot write its book.
