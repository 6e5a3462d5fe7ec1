"""What the imported usage logs add up to: what Relay 0.6 would show with the lines of all the copies."""

from threading import Lock
from typing import NamedTuple

from relay.accounts.database import Database
from relay.accounts.totals import Counts, Heading, Scope, Subtotal, add_up, is_imported
from relay.migrations.accounts.answers import answers_in
from relay.migrations.accounts.attempts import serial_of
from relay.migrations.accounts.closings import with_closings
from relay.migrations.accounts.rows import OLD_LINES, STUBS, Ending, OldRow
from relay.migrations.accounts.stubs import forgotten
from relay.migrations.accounts.usage_logs import old_row_in, rows_of_the_union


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
    return {name: version for name, version in database.versions().items() if is_imported(name)}


class _Summed(NamedTuple):
    """A line that is in a sum already, as most are. It stays packed unless another may pair with it."""

    serial: str
    digest: str
    body: bytes
    packed: bytes


def _of_lines(database: Database, versions: dict[str, int]) -> dict[Heading, Counts]:
    closings, stubs, lines, summed = list[OldRow](), list[OldRow](), list[OldRow](), list[_Summed]()
    for row in rows_of_the_union(database.imported_rows(), versions):
        old = old_row_in(row.imported)
        if old.line == OLD_LINES:
            closings.append(old)
        elif old.line.startswith(STUBS):
            stubs.append(old)
        elif old.is_summed and old.detail:
            summed.append(_Summed(serial_of(old.line), old.digest, old.detail.body, row.imported))
        else:
            lines.append(old)
    lines += _those_paired(summed, lines)
    answers = add_up(answers_in([*lines, *forgotten(lines, stubs)]))
    return dict(with_closings(answers, lines, closings))


def _those_paired(summed: list[_Summed], lines: list[OldRow]) -> list[OldRow]:
    """Every choice of each request that one of the lines may resume, or that may be its retry."""
    digests, serials = {row.digest for row in lines}, {serial_of(row.line) for row in lines}
    failed = {row.detail.body for row in lines if row.detail and row.detail.ending == Ending.RETRIABLE}
    serials |= {each.serial for each in summed if each.digest in digests or each.body in failed}
    return [old_row_in(each.packed) for each in summed if each.serial in serials]
