"""Reads the lines of a gateway's file as answers. Those of the open days might not all fit in memory.

Requests are *linked* if they may bear on each other: by a resume, a retry, or a closing of Relay 0.5.
Those that resumes link are a *group*, and are read together. Only the others are *held* until the end.

What must always hold: the answers are those of `answers_in`, given every line at once.
"""

import json
import sqlite3
import sys
from collections.abc import Iterator
from heapq import merge
from itertools import groupby, islice

from relay.gateway.accounts import schema
from relay.gateway.accounts.answers import Answer, answers_in
from relay.gateway.accounts.attempts import serial_of
from relay.gateway.accounts.schema import IS_LINE, MAY_PAIR
from relay.gateway.accounts.stubs import forgotten
from relay.gateway.accounts.totals import OLD_LINES, STUBS, Row
from relay.gateway.protocol.details import Ending

STUB_ROWS_A_LINE = (
    4  # Each batch of groups reads all stubs, so it has a line for every so many of their rows.
)

HAS_STUBS = f"line > '{STUBS}' AND line < '{OLD_LINES}'"
_TENANTS_IN_DOUBT = f"""SELECT DISTINCT tenant FROM counts WHERE {IS_LINE} AND (day, tenant, model) IN
    (SELECT day, tenant, model FROM counts WHERE line = '{OLD_LINES}' AND NOT is_complete)"""
_CHOICE = "substr(line, 1, instr(line, '/'))"


class Lines:
    """For one reading, within one transaction."""

    def __init__(self, sql: sqlite3.Connection) -> None:
        self._sql = sql
        details = (row.detail for row in self._rows(f"{IS_LINE} AND {MAY_PAIR}") if row.detail)
        self._bodies = {each.body for each in details if each.ending == Ending.RETRIABLE}
        self._tenants = {tenant for (tenant,) in sql.execute(_TENANTS_IN_DOUBT)}
        choices = sql.execute(f"SELECT DISTINCT {_CHOICE} FROM counts WHERE {IS_LINE}")
        self._choices = [each for (each,) in choices]
        self.held: list[Row] = []  # Whole once `answers` has ended.

    def answers(self, *, only_linked: bool = False) -> Iterator[Answer]:
        (stub_rows,) = self._sql.execute(f"SELECT count(*) FROM counts WHERE {HAS_STUBS}").fetchone()
        batch: list[Row] = []
        for lines in self._groups():
            (self.held if any(map(self._is_held, lines)) else batch).extend(lines)
            if len(batch) * STUB_ROWS_A_LINE > stub_rows:
                yield from self._with_stubs(batch)
                batch = []
        for lines in self._requests():
            is_held = any(map(self._is_held, lines))
            if (only_linked and not is_held) or any(self._is_paired(row.digest) for row in lines):
                continue
            if is_held:
                self.held += lines
            else:
                yield from answers_in(lines)
        names = {row.line for row in self.held}
        retries = self._rows(f"{IS_LINE} AND is_summed") if self._bodies else ()
        self.held += [row for row in retries if self._may_be_a_retry(row) and row.line not in names]
        yield from self._with_stubs(batch + self.held)

    def _with_stubs(self, lines: list[Row]) -> Iterator[Answer]:
        return answers_in([*lines, *forgotten(lines, self._rows(HAS_STUBS))])

    def _is_held(self, row: Row) -> bool:
        return self._may_be_a_retry(row) or row.heading.tenant in self._tenants

    def _may_be_a_retry(self, row: Row) -> bool:
        return row.detail is not None and row.detail.body in self._bodies

    def _is_paired(self, digest: str) -> bool:
        return any(
            self._sql.execute(f"SELECT 1 FROM counts WHERE digest = ? AND {MAY_PAIR} LIMIT 1", [digest])
        )

    def _groups(self) -> Iterator[list[Row]]:
        ahead: set[str] = set()  # Digests that have yet to come, and whose group has been given.
        query = f"SELECT DISTINCT digest FROM counts WHERE {MAY_PAIR} ORDER BY digest"
        for (digest,) in self._sql.execute(query):
            if digest not in ahead:
                digests, lines = self._group_of(digest)
                ahead |= digests
                yield lines
            ahead.remove(digest)

    def _group_of(self, digest: str) -> tuple[set[str], list[Row]]:
        digests, unread, serials, lines = set[str](), {digest}, set[str](), list[Row]()
        while unread:
            digests.add(digest := unread.pop())
            alike = self._sql.execute(f"SELECT line FROM counts WHERE digest = ? AND +{IS_LINE}", [digest])
            serials |= (new := {serial_of(name) for (name,) in alike} - serials)
            lines += (rows := list(self._lines_of(new)))
            unread.update(filter(self._is_paired, {row.digest for row in rows} - digests))
        return digests, lines

    def _lines_of(self, serials: set[str]) -> Iterator[Row]:
        names = "SELECT choice.value || serial.value FROM json_each(?) AS choice, json_each(?) AS serial"
        choices, unread = json.dumps(self._choices), iter(serials)
        while some := list(islice(unread, schema.ROWS_A_STATEMENT)):
            yield from self._rows(f"line IN ({names})", choices, json.dumps(some))

    def _requests(self) -> Iterator[list[Row]]:
        """The lines of each, but for those in a sum. The file has them by choice, and then by serial."""
        of_one = f"line BETWEEN ? AND ? AND {_CHOICE} = ? AND NOT is_summed AND +{IS_LINE} ORDER BY line"
        runs = [self._rows(of_one, each, each + chr(sys.maxunicode), each) for each in self._choices]
        return (list(rows) for _, rows in groupby(merge(*runs, key=_serial), _serial))

    def _rows(self, condition: str, *values: object) -> Iterator[Row]:
        return (schema.entry_of(each)[1] for each in schema.read(self._sql, "counts", condition, *values))


def _serial(row: Row) -> str:
    return serial_of(row.line)
