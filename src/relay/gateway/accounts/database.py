"""A gateway's SQLite file: every core's book, and the records of its own core's requests.

The core writes its own book, and the agent copies in the others'. Every method blocks, and raises
`sqlite3.Error` or OSError. Rows go in as one JSON text, since each step of a statement waits for the GIL.

What must always hold: a book's copy has every closed row that was last written at or before its version, and
no open row that had left by then.
"""

import os
import secrets
import sqlite3
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec import Struct

from relay.gateway.accounts.records import Part
from relay.gateway.accounts.totals import OLD_LINES, SUM, Counts, Heading, Row, Usage, add_up, answers_in

FILE = "accounts.sqlite"
LOCK_TIMEOUT_S = 10.0
PAGE_ROWS = 5000  # Copying so many holds up the core's writes for some tens of milliseconds.
# The latest are kept. Refusals are apart, so that no stranger's flood can push out the others.
MAX_RECORDS = {"served": 200_000, "refused": 50_000}

_COUNTS = ", ".join(Counts._fields)
_ROW = f"day, tenant, model, {_COUNTS}, line, digest, resumed_tokens, is_open, is_complete"
_IS_LINE = f"line > '{OLD_LINES}'"
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA temp_store = MEMORY;
    CREATE TABLE IF NOT EXISTS books (book TEXT PRIMARY KEY, version INTEGER) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS counts (
        book TEXT, version INTEGER, day TEXT, tenant TEXT, model TEXT,
        requests INTEGER, prompt_tokens INTEGER, cached_tokens INTEGER, output_tokens INTEGER,
        line TEXT, digest TEXT, resumed_tokens INTEGER, is_open INTEGER, is_complete INTEGER,
        PRIMARY KEY (line, day, tenant, model, book)
    ) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS by_version ON counts (book, is_open, version);
""" + "".join(
    f"""
    CREATE TABLE IF NOT EXISTS {table} (number INTEGER PRIMARY KEY, name UNIQUE, request_id TEXT, part TEXT);
    CREATE INDEX IF NOT EXISTS {table}_by_id ON {table} (request_id);
    """
    for table in MAX_RECORDS
)


def _fields(*paths: str) -> str:
    return ", ".join(f"json_extract(value, '${path}')" for path in paths)


_ROW_PATHS = (
    *(f"[0][{n}]" for n in range(3)),
    *(f"[1][{n}]" for n in range(4)),
    *(f"[{n}]" for n in range(2, 7)),
)
_PUT = f"""
    INSERT INTO counts SELECT ?, {_fields("[0]", *(f"[1]{path}" for path in _ROW_PATHS))}
    FROM json_each(?) WHERE true ON CONFLICT (line, day, tenant, model, book)
    DO UPDATE SET version = excluded.version, is_open = excluded.is_open, is_complete = excluded.is_complete,
"""
_RAISE = _PUT + ", ".join(f"{name} = max({name}, excluded.{name})" for name in Counts._fields)
_ADD = _PUT + ", ".join(f"{name} = {name} + excluded.{name}" for name in Counts._fields)


@dataclass(slots=True)
class Changes:
    """To a core's own book. They are written all together, or not at all."""

    lines: dict[str, Row] = field(default_factory=dict)
    summed: list[str] = field(default_factory=list)  # The lines that leave, for...
    sums: dict[Heading, Counts] = field(default_factory=dict)  # ...these, which are added.
    records: dict[str, dict[str, Part]] = field(default_factory=dict)  # By table, and then by any name.

    def __bool__(self) -> bool:
        return bool(self.lines or self.sums or self.records)


class Page(Struct, frozen=True):
    """What brings a book's copy from one version to a later one. Each row comes with its own version."""

    book: str
    after: int
    version: int
    rows: list[tuple[int, Row]]  # The closed rows between those versions, and all the open ones.


class Database:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(0o700, exist_ok=True)
        self._sql = sqlite3.connect(folder / FILE, LOCK_TIMEOUT_S, isolation_level=None)
        self._sql.executescript(_SCHEMA)

    def close(self) -> None:
        self._sql.close()

    @contextmanager
    def _transaction(self, kind: str = "IMMEDIATE") -> Iterator[None]:
        with self._sql:
            self._sql.execute(f"BEGIN {kind}")
            yield

    def write(self, book: str, version: int, changes: Changes) -> None:
        """After an error it may be called again with the same, even if the first call took effect."""
        with self._transaction():
            if (changes.lines or changes.sums) and self._version_of(book) < version:
                self._put(_ADD, book, version, [(version, Row(*each)) for each in changes.sums.items()])
                self._put(_RAISE, book, version, [(version, row) for row in changes.lines.values()])
                self._delete(changes.summed)
            for table, parts in changes.records.items():
                self._sql.execute(
                    f"REPLACE INTO {table} SELECT NULL, {_fields('[0]', '[1]', '[2]')} FROM json_each(?)",
                    [_json([(name, each.record.request_id, _json(each)) for name, each in parts.items()])],
                )
                last = f"(SELECT max(number) FROM {table})"
                self._sql.execute(f"DELETE FROM {table} WHERE number <= {last} - {MAX_RECORDS[table]}")

    def _put(self, statement: str, book: str, version: int, rows: list[tuple[int, Row]]) -> None:
        self._sql.execute(statement, (book, _json(rows)))
        self._sql.execute("REPLACE INTO books VALUES (?, ?)", (book, version))

    def _delete(self, lines: list[str]) -> None:
        self._sql.execute("DELETE FROM counts WHERE line IN (SELECT value FROM json_each(?))", [_json(lines)])

    def _version_of(self, book: str) -> int:
        found = self._sql.execute("SELECT version FROM books WHERE book = ?", [book]).fetchone()
        return int(found[0]) if found else 0

    def versions(self) -> dict[str, int]:
        return dict(self._sql.execute("SELECT book, version FROM books"))

    def pages_for(self, theirs: Mapping[str, int]) -> list[Page]:
        """Some of what a copy with these versions lacks."""
        pages, room = list[Page](), PAGE_ROWS
        with self._transaction("DEFERRED"):
            for book, version in self.versions().items():
                if room > 0 and (after := theirs.get(book, 0)) < version:
                    pages.append(self._page(book, after, version, room))
                    room -= len(pages[-1].rows)
        return pages

    def _page(self, book: str, after: int, version: int, room: int) -> Page:
        closed = "book = ? AND is_open = 0 AND version > ?"
        query = f"SELECT version FROM counts WHERE {closed} ORDER BY version LIMIT 1 OFFSET ?"
        (version,) = self._sql.execute(query, (book, after, room)).fetchone() or (version,)
        rows = [*self._rows(f"{closed} AND version <= ?", book, after, version)]
        return Page(book, after, version, [*rows, *self._rows("book = ? AND is_open = 1", book)])

    def merge(self, pages: Iterable[Page]) -> list[str]:
        """Returns the books that have advanced."""
        advanced = []
        for page in pages:
            with self._transaction():
                if page.after <= self._version_of(page.book) < page.version:
                    self._sql.execute("DELETE FROM counts WHERE book = ? AND is_open = 1", [page.book])
                    self._put(_RAISE, page.book, page.version, page.rows)
                    advanced.append(page.book)
        return advanced

    def open_rows(self) -> int:
        query = "SELECT count(*) FROM counts WHERE book IN (SELECT book FROM books) AND is_open = 1"
        return int(self._sql.execute(query).fetchone()[0])

    def _rows(self, condition: str, *values: object) -> Iterator[tuple[int, Row]]:
        for row in self._sql.execute(f"SELECT version, {_ROW} FROM counts WHERE {condition}", values):
            heading, counts = Heading(*row[1:4]), Counts(*row[4:8])
            yield row[0], Row(heading, counts, row[8], row[9], row[10], bool(row[11]), bool(row[12]))

    def _lines(self) -> Iterator[Row]:
        order = "digest, resumed_tokens, line, day, tenant, model"
        return (row for _, row in self._rows(f"{_IS_LINE} ORDER BY {order}"))

    def _grouped(self, line: str, since: str, until: str, *, by_day: bool) -> dict[Heading, Counts]:
        counts = ", ".join(f"{'sum' if line == SUM else 'max'}({name})" for name in Counts._fields)
        query = f"""
            SELECT CASE WHEN ? THEN day ELSE '' END, tenant, model, {counts} FROM counts
            WHERE line = ? AND day BETWEEN ? AND ? GROUP BY 1, 2, 3
        """
        found = self._sql.execute(query, (by_day, line, since, until))
        return {Heading(*row[:3]): Counts(*row[3:]) for row in found}

    def usage(self, since: str = "", until: str = "9", *, by_day: bool = False) -> list[Usage]:
        """From one day to another, with both."""
        with self._transaction("DEFERRED"):
            sums = self._grouped(SUM, since, until, by_day=by_day)
            lines = add_up(answer[:2] for answer in answers_in(self._lines()))
            for heading, counts in self._grouped(OLD_LINES, since, until, by_day=True).items():
                lines[heading] = counts.at_least(lines.get(heading, Counts()))
        wanted = (
            (heading if by_day else heading._replace(day=""), counts)
            for heading, counts in lines.items()
            if since <= heading.day <= until
        )
        totals = sorted(add_up([*sums.items(), *wanted]).items())
        return [Usage(tenant, model, *counts, day or None) for (day, tenant, model), counts in totals]

    def close_days(self, until: str) -> None:
        """Replace the lines of answers that began on or before that day with what they come to."""
        old = [answer for answer in answers_in(self._lines()) if answer.heading.day <= until]
        known = self._grouped(OLD_LINES, "", until, by_day=True)
        totals = add_up(answer[:2] for answer in old).items()
        if news := [Row(*each, OLD_LINES) for each in totals if each not in known.items()]:
            with self._transaction():
                self._put(_RAISE, new_book(), 1, [(1, row) for row in news])
        for start in range(0, len(old), PAGE_ROWS):
            self._delete([line for answer in old[start : start + PAGE_ROWS] for line in answer.lines])

    def parts(self, request_id: str | None, most: int) -> list[Part]:
        """The latest of each table: of the requests with this id, or of all."""
        condition = "? IS NULL" if request_id is None else "request_id = ?"
        queries = (f"SELECT part FROM {each} WHERE {condition} ORDER BY number DESC" for each in MAX_RECORDS)
        found = (row for query in queries for row in self._sql.execute(f"{query} LIMIT {most}", [request_id]))
        return [msgspec.json.decode(text, type=Part) for (text,) in found]


def new_book() -> str:
    return secrets.token_hex(8)


def sync(folder: Path) -> None:
    """Make what has been committed survive a power cut. Unlike SQLite's own sync, this holds up no writer."""
    for path in (folder / f"{FILE}-wal", folder, folder.parent):  # SQLite keeps no lock on these.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorname", "").startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))


def those_set_aside(folder: Path) -> list[Path]:
    return sorted(folder.parent.glob(f"{folder.name}.damaged-*"))


def set_aside(folder: Path) -> Path:
    """For a damaged file. It may be the only copy, which a person could still repair."""
    return folder.rename(folder.with_suffix(f".damaged-{time.time_ns()}"))


def _json(value: object) -> str:
    return msgspec.json.encode(value).decode()
