"""The tables of a gateway's SQLite file, and the seals that show damage to them.

SQLite notices only a broken structure. So each row of usage has a checksum, its *seal*, and triggers keep the
sum of all seals, which shows a row that is missing or stale.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Any

import msgspec

from relay.gateway.accounts.totals import OLD_LINES, Counts, Entry, Heading, Row
from relay.gateway.protocol.details import Detail, Ending

FORMAT = 3
# The latest are kept. Refusals are apart, so that no stranger's flood can push out the others.
MAX_RECORDS = {"served": 200_000, "refused": 50_000}
SEALED = "books", "counts", "plain"
IS_LINE = f"line > '{OLD_LINES}'"
MAY_PAIR = "NOT is_summed AND (resumed_tokens OR body IS NOT NULL)"  # A resume, or what may be retried.
ROWS_A_STATEMENT = 50  # Each step of one waits for the GIL, and an old SQLite takes only 999 values.

_FIRST_FORMAT = [
    "CREATE TABLE IF NOT EXISTS books (book TEXT PRIMARY KEY, version INTEGER) WITHOUT ROWID",
    """CREATE TABLE IF NOT EXISTS counts (
        book TEXT, version INTEGER, day TEXT, tenant TEXT, model TEXT,
        requests INTEGER, prompt_tokens INTEGER, cached_tokens INTEGER, output_tokens INTEGER,
        line TEXT, digest TEXT, resumed_tokens INTEGER, is_open INTEGER, is_complete INTEGER,
        PRIMARY KEY (line, day, tenant, model, book)
    ) WITHOUT ROWID""",
    "CREATE INDEX IF NOT EXISTS by_version ON counts (book, is_open, version)",
    *(
        f"""CREATE TABLE IF NOT EXISTS {table}
        (number INTEGER PRIMARY KEY, name UNIQUE, request_id TEXT, part TEXT)"""
        for table in MAX_RECORDS
    ),
    *(f"CREATE INDEX IF NOT EXISTS {table}_by_id ON {table} (request_id)" for table in MAX_RECORDS),
]
_SEALS = [
    *(f"ALTER TABLE counts ADD {each}" for each in ("detail BLOB", "body BLOB", "is_summed DEFAULT 0")),
    *(f"ALTER TABLE {table} ADD seal DEFAULT 0" for table in ("books", "counts")),
    "CREATE TABLE seals AS SELECT 0 AS total",
]
_PLAIN = "CREATE TABLE plain (book TEXT PRIMARY KEY, version INTEGER, seal) WITHOUT ROWID"  # As in `Books`.
_BY_DIGEST = [
    "CREATE INDEX IF NOT EXISTS by_digest ON counts (digest)",
    f"CREATE INDEX IF NOT EXISTS pairing ON counts (digest) WHERE {MAY_PAIR}",
]
_TRIGGERS = [
    f"""CREATE TRIGGER IF NOT EXISTS {table}_{event} AFTER {event} ON {table}
    BEGIN UPDATE seals SET total = total {change}; END"""
    for table in SEALED
    for event, change in (("insert", "+ new.seal"), ("delete", "- old.seal"))
]
_decode_detail = msgspec.msgpack.Decoder(Detail).decode


class DamageError(sqlite3.DatabaseError):
    """What SQLite itself did not notice."""


def is_damage(error: Exception) -> bool:
    name = getattr(error, "sqlite_errorname", "")
    is_misnamed = name == "SQLITE_ERROR" and any(word in str(error) for word in ("column", "table", "format"))
    is_ours = isinstance(error, DamageError)
    return is_ours or is_misnamed or name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))


def format_of(sql: sqlite3.Connection) -> int:
    return int(sql.execute("PRAGMA user_version").fetchone()[0])


def migrate(sql: sqlite3.Connection) -> None:
    """In a transaction. A new file goes the same way as one of Relay 0.5, which had no seals."""
    if (found := format_of(sql)) >= FORMAT:
        return
    if found < 2:
        _to_second_format(sql, found)
    for statement in (*_BY_DIGEST, f"PRAGMA user_version = {FORMAT}"):
        sql.execute(statement)


def _to_second_format(sql: sqlite3.Connection, found: int) -> None:
    for statement in (*(() if found else (*_FIRST_FORMAT, *_SEALS)), _PLAIN, *_TRIGGERS):
        sql.execute(statement)
    for table in () if found else SEALED:
        put(sql, table, [row[:-1] for row in sql.execute(f"SELECT * FROM {table}")])
    whole = f"SELECT book FROM counts WHERE {IS_LINE} GROUP BY book HAVING count(detail) = count(*)"
    put(sql, "plain", sql.execute(f"SELECT book, 0 FROM books WHERE book NOT IN ({whole})").fetchall())


def put(sql: sqlite3.Connection, table: str, rows: Iterable[Sequence[object]]) -> None:
    """Seals them. Each replaces any with the same key."""
    sealed = ((*row, _seal(row)) for row in rows)
    while some := list(islice(sealed, ROWS_A_STATEMENT)):
        values = ",".join([f"({','.join('?' * len(some[0]))})"] * len(some))
        sql.execute(f"REPLACE INTO {table} VALUES {values}", list(chain.from_iterable(some)))


def read(sql: sqlite3.Connection, table: str, condition: str, *values: object) -> Iterator[tuple[Any, ...]]:
    """Checks their seals."""
    for row in sql.execute(f"SELECT * FROM {table} WHERE {condition}", values):
        if _seal(content := row[:-1]) != row[-1]:
            raise DamageError(f"a row of {table} fails its checksum")
        yield content


def columns_of(book: str, entry: Entry) -> tuple[object, ...]:
    version, row = entry
    # As try and retry, or as answer and resume.
    may_pair = row.detail and (row.is_summed or row.detail.is_resume or row.detail.ending == Ending.RETRIABLE)
    detail = (
        row.detail and msgspec.msgpack.encode(row.detail),
        row.detail.body if row.detail and may_pair else None,
    )
    line = row.line, row.digest, row.resumed_tokens, int(row.is_open), int(row.is_complete)
    return book, version, *row.heading, *row.counts, *line, *detail, int(row.is_summed)


def entry_of(columns: tuple[Any, ...]) -> Entry:
    line, digest, resumed, is_open, is_complete, detail, _, is_summed = columns[9:]
    rest = bool(is_open), bool(is_complete), detail and _decode_detail(detail), bool(is_summed)
    return columns[1], Row(Heading(*columns[2:5]), Counts(*columns[5:9]), line, digest, resumed, *rest)


def _seal(row: Sequence[object]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(row))
