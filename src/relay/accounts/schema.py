"""The tables of a gateway's SQLite file, and the checksums that show damage to them.

SQLite notices only a broken structure. So each row of usage has a checksum, and triggers keep the sum of all
checksums, which shows a row that is missing or stale.

The names in SQL are stored ones: a `book` is a usage log, and a `seal` is a checksum.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Any

import msgspec

from relay.accounts.totals import Counts, Entry, Heading, Row

FORMAT = 4
# The latest are kept. Refusals are apart, so that no stranger's flood can push out the others.
MAX_RECORDS = {"served": 200_000, "refused": 50_000}
CHECKSUMMED = "books", "counts"
ROWS_A_STATEMENT = 50  # Each step of one waits for the GIL, and an old SQLite takes only 999 values.
ROWS_A_CHECK = 1000

_TABLES = [
    "CREATE TABLE books (book TEXT PRIMARY KEY, version INTEGER, seal INTEGER) WITHOUT ROWID",
    """CREATE TABLE counts (
        book TEXT, version INTEGER, day TEXT, tenant TEXT, model TEXT,
        requests INTEGER, prompt_tokens INTEGER, cached_tokens INTEGER, output_tokens INTEGER,
        name TEXT, is_open INTEGER, is_final INTEGER, imported BLOB, seal INTEGER,
        PRIMARY KEY (name, day, tenant, model, book)
    ) WITHOUT ROWID""",
    "CREATE INDEX by_version ON counts (book, is_open, version)",
    "CREATE TABLE seals AS SELECT 0 AS total",
    *(
        f"""CREATE TRIGGER {table}_{event} AFTER {event} ON {table}
        BEGIN UPDATE seals SET total = total {change}; END"""
        for table in CHECKSUMMED
        for event, change in (("insert", "+ new.seal"), ("delete", "- old.seal"))
    ),
    *(
        f"""CREATE TABLE IF NOT EXISTS {table}
        (number INTEGER PRIMARY KEY, name UNIQUE, request_id TEXT, part TEXT)"""
        for table in MAX_RECORDS
    ),
    *(f"CREATE INDEX IF NOT EXISTS {table}_by_id ON {table} (request_id)" for table in MAX_RECORDS),
]


class DamageError(sqlite3.DatabaseError):
    """What SQLite itself did not notice."""


def is_damage(error: Exception) -> bool:
    name = getattr(error, "sqlite_errorname", "")
    is_misnamed = name == "SQLITE_ERROR" and any(word in str(error) for word in ("column", "table", "format"))
    is_ours = isinstance(error, DamageError)
    return is_ours or is_misnamed or name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))


def format_of(sql: sqlite3.Connection) -> int:
    return int(sql.execute("PRAGMA user_version").fetchone()[0])


def columns_in(sql: sqlite3.Connection) -> set[str]:
    """Those of the table of usage. A new file has none."""
    return {name for (name,) in sql.execute("SELECT name FROM pragma_table_info('counts')")}


def needs_migration(sql: sqlite3.Connection) -> bool:
    """By its columns, since the number of its format has no checksum."""
    columns = columns_in(sql)
    return bool(columns) and "imported" not in columns


def create(sql: sqlite3.Connection) -> None:
    """In a transaction. Any records stay."""
    for statement in (*_TABLES, f"PRAGMA user_version = {FORMAT}"):
        sql.execute(statement)


def name_begins(kind: str) -> str:
    """A condition that the table's order answers."""
    return f"name >= '{kind}' AND name < '{chr(ord(kind) + 1)}'"


def put(sql: sqlite3.Connection, table: str, rows: Iterable[Sequence[object]]) -> None:
    """With their checksums. Each replaces any with the same key."""
    checksummed = ((*row, _checksum(row)) for row in rows)
    while some := list(islice(checksummed, ROWS_A_STATEMENT)):
        values = ",".join([f"({','.join('?' * len(some[0]))})"] * len(some))
        sql.execute(f"REPLACE INTO {table} VALUES {values}", list(chain.from_iterable(some)))


def read(sql: sqlite3.Connection, table: str, condition: str, *values: object) -> Iterator[tuple[Any, ...]]:
    """Checks their checksums."""
    for row in sql.execute(f"SELECT * FROM {table} WHERE {condition}", values):
        if _checksum(content := row[:-1]) != row[-1]:
            raise DamageError(f"a row of {table} fails its checksum")
        yield content


def check(sql: sqlite3.Connection, checksummed: Sequence[str]) -> None:
    """Reads all of the file, and raises at any damage. In short steps, as a reader makes the log grow."""
    if (verdict := sql.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
        raise DamageError(" ".join(verdict.split()))
    for table in checksummed:
        _check_checksums(sql, table)
    checksums = " + ".join(f"(SELECT coalesce(sum(seal), 0) FROM {table})" for table in checksummed)
    if checksummed and sql.execute(f"SELECT total = {checksums} FROM seals").fetchall() != [(1,)]:
        raise DamageError("rows of usage are missing, or are of another time")


def _check_checksums(sql: sqlite3.Connection, table: str) -> None:
    key = sql.execute("SELECT cid, name FROM pragma_table_info(?) WHERE pk ORDER BY pk", [table]).fetchall()
    names, marks = ", ".join(name for _, name in key), ", ".join("?" * len(key))
    in_order = f"ORDER BY {names} LIMIT {ROWS_A_CHECK}"
    rows = list(read(sql, table, f"true {in_order}"))
    while rows:
        last = [rows[-1][place] for place, _ in key]
        rows = list(read(sql, table, f"({names}) > ({marks}) {in_order}", *last))


def columns_of(usage_log: str, entry: Entry) -> tuple[object, ...]:
    version, row = entry
    flags = int(row.is_open), int(row.is_final)
    return usage_log, version, *row.heading, *row.counts, row.name, *flags, row.imported


def entry_of(columns: tuple[Any, ...]) -> Entry:
    name, is_open, is_final, imported = columns[9:]
    heading, counts = Heading(*columns[2:5]), Counts(*columns[5:9])
    return columns[1], Row(heading, counts, name, bool(is_open), bool(is_final), imported)


def _checksum(row: Sequence[object]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(row))
