"""The end of a core's own book, in memory, from which any copy that is not far behind is brought up. No I/O.

What must always hold: it has every open row, and every other that was written after `floor`.
"""

from itertools import takewhile

from relay.gateway.accounts.attempts import recency
from relay.gateway.accounts.pages import PAGE_ROWS, Page
from relay.gateway.accounts.stubs import Stubs
from relay.gateway.accounts.totals import Counts, Entry, Heading, Row

_Key = tuple[str, Heading]


class Tail:
    def __init__(self, book: str) -> None:
        self.book, self.floor = book, 0
        self.version, self._is_published = 0, True  # A version takes changes until it is given out.
        self._recent: dict[_Key, Entry] = {}  # In the order of their versions.
        self._open: dict[_Key, Entry] = {}
        self._sums: dict[str, dict[Heading, Counts]] = {}  # By day.
        self._stubs = Stubs()

    def put(self, row: Row) -> None:
        """A line. One that `is_summed` is added to the book's sum too."""
        if (last := self._recent.get((row.line, row.heading))) and (
            last[1].is_summed or recency(last[1]) > recency(row)
        ):
            return
        self._put(row)
        if row.is_summed:
            sums = self._sums.setdefault(row.heading.day, {})
            sums[row.heading] = row.counts.plus(sums.get(row.heading, Counts()))
            self._put(Row(row.heading, sums[row.heading]))
            self._put(self._stubs.add(row))

    def _put(self, row: Row) -> None:
        self.version, self._is_published = self.version + self._is_published, False
        for rows in (self._recent, self._open):
            rows.pop(key := (row.line, row.heading), None)
        self._recent[key] = self.version, row
        if row.is_open:
            self._open[key] = self.version, row

    def changed(self, after: int) -> list[Entry]:
        """Up to `version`, the earliest first."""
        assert after >= self.floor, (after, self.floor)
        self._is_published = True
        return list(takewhile(lambda entry: entry[0] > after, reversed(self._recent.values())))[::-1]

    def page(self, after: int) -> Page:
        closed = [entry for entry in self.changed(after) if not entry[1].is_open]
        version = closed[PAGE_ROWS][0] if len(closed) > PAGE_ROWS else self.version
        entries = [*(each for each in closed if each[0] <= version), *self._open.values()]
        return Page.of(self.book, after, version, version, entries)

    def forget(self, version: int, day: str) -> None:
        """The closed rows up to that version, and the sums of days before that, which take no more."""
        self.floor = max(self.floor, version)
        for key in list(takewhile(lambda key: self._recent[key][0] <= version, self._recent)):
            del self._recent[key]
        self._sums = {each: sums for each, sums in self._sums.items() if each >= day}
