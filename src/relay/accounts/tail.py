"""The end of a coordinator's usage log, in memory. It brings up any copy that is not far behind. No I/O.

What must always hold: it has every open row, and every other that was written after `floor`.
"""

from itertools import takewhile

from relay.accounts.pages import PAGE_ROWS, Page
from relay.accounts.totals import SUM, Counts, Entry, Heading, Row

DAYS_IN_MEMORY = 3  # Of sums. A day that comes back after that, by a wrong clock, begins further rows.

_Key = tuple[str, Heading]


class Tail:
    def __init__(self, usage_log: str) -> None:
        self.usage_log, self.floor = usage_log, 0
        self.version, self._is_published = 0, True  # A version takes changes until it is given out.
        self._recent: dict[_Key, Entry] = {}  # In the order of their versions.
        self._open: dict[_Key, Entry] = {}
        self._sums: dict[str, tuple[str, dict[Heading, Counts]]] = {}  # By day, with the name of its rows.
        self._days_begun = 0

    @property
    def open_rows(self) -> int:
        return len(self._open)

    def put(self, line: Row) -> None:
        last = self._recent.get((line.name, line.heading))
        if last is None or last[1].recency <= line.recency:
            self._put(line)

    def add_to_sum(self, line: Row) -> None:
        """The line leaves in the same version."""
        heading = line.heading
        if heading.day not in self._sums:
            self._days_begun += 1
        name, sums = self._sums.pop(heading.day, (f"{SUM}{self._days_begun}", {}))
        self._sums[heading.day] = name, sums
        if len(self._sums) > DAYS_IN_MEMORY:
            del self._sums[next(iter(self._sums))]
        sums[heading] = line.counts.plus(sums.get(heading, Counts()))
        self._put(Row(heading, sums[heading], name))
        self._put(Row(heading, Counts(), line.name))

    def _put(self, row: Row) -> None:
        self.version, self._is_published = self.version + self._is_published, False
        for rows in (self._recent, self._open):
            rows.pop(key := (row.name, row.heading), None)
        self._recent[key] = self.version, row
        if row.is_open:
            self._open[key] = self.version, row

    def changed(self, after: int) -> list[Entry]:
        """Up to `version`, the earliest first."""
        assert after >= self.floor, (after, self.floor)
        self._is_published = True
        return list(takewhile(lambda entry: entry[0] > after, reversed(self._recent.values())))[::-1]

    def page(self, after: int) -> Page:
        closed = [entry for entry in self.changed(after) if not (entry[1].is_open or entry[1].is_gone)]
        version = closed[PAGE_ROWS][0] if len(closed) > PAGE_ROWS else self.version
        entries = [*(each for each in closed if each[0] <= version), *self._open.values()]
        return Page(self.usage_log, after, version, entries)

    def forget(self, version: int) -> None:
        """The closed rows up to that version."""
        self.floor = max(self.floor, version)
        for key in list(takewhile(lambda key: self._recent[key][0] <= version, self._recent)):
            del self._recent[key]
