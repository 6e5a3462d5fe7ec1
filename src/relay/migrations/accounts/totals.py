"""What the imported books add up to: the totals that Relay 0.6 would show from the same copies."""

from collections.abc import Callable, Iterator
from threading import Lock

from relay.gateway.accounts.database import Database
from relay.gateway.accounts.totals import Counts, Heading, Scope, Subtotal, add_up, is_imported
from relay.migrations.accounts.answers import answers_in
from relay.migrations.accounts.attempts import serial_of
from relay.migrations.accounts.books import is_superseded, old_row_in
from relay.migrations.accounts.closings import with_closings
from relay.migrations.accounts.rows import OLD_LINES, STUBS, Ending, OldRow
from relay.migrations.accounts.stubs import forgotten


class ImportedUsage:
    """Of one gateway's file. Its old lines are matched again only when more of them have come."""

    def __init__(self) -> None:
        self._lock = Lock()
        self._versions: dict[str, int] = {}
        self._of_lines: dict[Heading, Counts] = {}

    def subtotal(self, database: Database, scope: Scope) -> Subtotal:
        with self._lock:
            while True:
                of_sums = database.subtotal(_imported_versions(database), scope)
                if of_sums.versions == self._versions:
                    sums = [*of_sums.sums, *scope.add_up(self._of_lines.items()).items()]
                    return Subtotal(of_sums.versions, sums, [])
                of_lines = _of_lines(database, of_sums.versions)
                if _imported_versions(database) == of_sums.versions:  # Or a page came meanwhile.
                    self._versions, self._of_lines = of_sums.versions, of_lines


def _imported_versions(database: Database) -> dict[str, int]:
    return {book: version for book, version in database.versions().items() if is_imported(book)}


def _of_lines(database: Database, versions: dict[str, int]) -> dict[Heading, Counts]:
    def rows() -> Iterator[OldRow]:
        for book, (written, row) in database.imported_rows():
            if not is_superseded(book, written, versions):
                yield old_row_in(row.imported)

    lines = _lines_that_matter(rows)
    stubs = (row for row in rows() if row.line.startswith(STUBS))
    answers = add_up(answers_in([*lines, *forgotten(lines, stubs)]))
    return dict(with_closings(answers, lines, (row for row in rows() if row.line == OLD_LINES)))


def _lines_that_matter(rows: Callable[[], Iterator[OldRow]]) -> list[OldRow]:
    """Most lines are in a sum already. They matter only if a resume or a retry may pair with them."""
    lines = [row for row in rows() if _is_line(row) and not row.is_summed]
    digests, serials = {row.digest for row in lines}, {serial_of(row.line) for row in lines}
    failed = {row.detail.body for row in lines if row.detail and row.detail.ending == Ending.RETRIABLE}
    for row in filter(_is_line, rows()):
        if row.digest in digests or (row.detail and row.detail.body in failed):
            serials.add(serial_of(row.line))
    return lines + [
        row for row in rows() if _is_line(row) and row.is_summed and serial_of(row.line) in serials
    ]


def _is_line(row: OldRow) -> bool:
    return row.line != OLD_LINES and not row.line.startswith(STUBS)
