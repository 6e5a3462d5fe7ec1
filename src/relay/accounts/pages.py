"""The messages by which books are copied. No I/O."""

from msgspec import Struct

from relay.accounts.totals import Entry

PAGE_ROWS = 2000  # Copying so many holds up the coordinator's writes for some tens of milliseconds.
COPY_EVERY_S = 2.0


class Page(Struct, frozen=True):
    """What brings a book's copy from one version to a later one.

    It has the closed rows between those versions, and all the open ones.
    """

    book: str
    after: int
    version: int
    entries: list[Entry]


class Books(Struct, frozen=True):
    """What a gateway's agent is told, and answers."""

    versions: dict[str, int]  # Of every book that the sender has.
    pages: list[Page] = []  # Some of what the receiver was last known to lack.
    # How far that gateway's own coordinator has got, if it cannot write its book.
    unwritten: dict[str, int] = {}

    def note(self, page: Page) -> None:
        if page.after <= self.versions.get(page.book, 0) < page.version:
            self.versions[page.book] = page.version
