"""Reads the lines of a gateway's file as answers. Those of the open days might not all fit in memory.

Requests are *linked* if they may bear on each other: by a resume, a retry, or a closing of Relay 0.5. Only
those are held together.

What must always hold: the answers are those of `answers_in`, given every line at once.
"""

import sqlite3
import sys
from collections.abc import Iterator
from heapq import merge
from itertools import groupby

from relay.gateway.accounts import schema
from relay.gateway.accounts.answers import Answer, answers_in
from relay.gateway.accounts.attempts import serial_of
from relay.gateway.accounts.schema import IS_LINE
from relay.gateway.accounts.stubs import forgotten
from relay.gateway.accounts.totals import OLD_LINES, STUBS, Row

HAS_STUBS = f"line > '{STUBS}' AND line < '{OLD_LINES}'"
_UNSUMMED = f"FROM counts WHERE {IS_LINE} AND NOT is_summed"
_MATTERS = f"""(
    NOT is_summed OR body IN (SELECT body {_UNSUMMED})
    OR digest IN (SELECT digest {_UNSUMMED} AND (resumed_tokens OR body IS NOT NULL))
)"""  # A line that is in a sum does only if it may be a retry, or may have been resumed.
_MAY_PAIR = "(body IS NOT NULL OR resumed_tokens OR detail IS NULL)"
_TENANTS_IN_DOUBT = f"""SELECT DISTINCT tenant FROM counts WHERE {IS_LINE} AND (day, tenant, model) IN
    (SELECT day, tenant, model FROM counts WHERE line = '{OLD_LINES}' AND NOT is_complete)"""
_CHOICE = "substr(line, 1, instr(line, '/'))"


class Lines:
    """For one reading, within one transaction."""

    def __init__(self, sql: sqlite3.Connection) -> None:
        self._sql = sql
        pairing = list(self._rows(f"{IS_LINE} AND {_MAY_PAIR} AND {_MATTERS}"))
        details = [row.detail for row in pairing if row.detail]
        self._digests, self._bodies = {row.digest for row in pairing}, {each.body for each in details}
        self._serials = {*map(_serial, pairing), *(each.answer for each in details)}
        self._tenants = {tenant for (tenant,) in sql.execute(_TENANTS_IN_DOUBT)}
        self.linked = [row for row in pairing if row.is_summed]  # Whole once `answers` has ended.

    def answers(self, *, only_linked: bool = False) -> Iterator[Answer]:
        for lines in self._requests():
            if any(map(self._is_linked, lines)):
                self.linked += lines
            elif not only_linked:
                yield from answers_in(lines)
        self.linked += list(forgotten(self.linked, self._rows(HAS_STUBS)))
        yield from answers_in(self.linked)

    def _is_linked(self, row: Row) -> bool:
        may_be_resumed = row.digest in self._digests or _serial(row) in self._serials
        may_be_a_retry = row.detail is not None and row.detail.body in self._bodies
        return may_be_resumed or may_be_a_retry or row.heading.tenant in self._tenants

    def _requests(self) -> Iterator[list[Row]]:
        """The lines of each, but for those in a sum. The file has them by choice, and then by serial."""
        choices = self._sql.execute(f"SELECT DISTINCT {_CHOICE} {_UNSUMMED}").fetchall()
        of_one = f"line BETWEEN ? AND ? AND {_CHOICE} = ? AND NOT is_summed AND +{IS_LINE} ORDER BY line"
        runs = [self._rows(of_one, each, each + chr(sys.maxunicode), each) for (each,) in choices]
        return (list(rows) for _, rows in groupby(merge(*runs, key=_serial), _serial))

    def _rows(self, condition: str, *values: object) -> Iterator[Row]:
        return (schema.entry_of(each)[1] for each in schema.read(self._sql, "counts", condition, *values))


def _serial(row: Row) -> str:
    return serial_of(row.line)
