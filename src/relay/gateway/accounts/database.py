"""A gateway's SQLite file: every core's book, and the records of its own core's requests.

The core writes its own book, and the agent copies in the others'. Every method blocks, and raises
`sqlite3.Error` or OSError.

What must always hold: a book's copy has every closed row that was last written at or before its version, and
no open row that had left by then. No damaged row is ever returned.
"""

import os
import secrets
import sqlite3
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from relay.gateway.accounts import schema
from relay.gateway.accounts.attempts import serial_of
from relay.gateway.accounts.closings import with_closings
from relay.gateway.accounts.lines import HAS_STUBS, Lines
from relay.gateway.accounts.pages import PAGE_ROWS, Books, Held, Page
from relay.gateway.accounts.records import Part
from relay.gateway.accounts.schema import IS_LINE, MAX_RECORDS, DamageError
from relay.gateway.accounts.totals import OLD_LINES, SUM, Counts, Entry, Heading, Row, Usage, add_up

FILE = "accounts.sqlite"
LOCK_TIMEOUT_S, LOCK_POLL_S = 10.0, 0.01
CHECKPOINT_TIMEOUT_S = 0.5  # Writers wait while it waits for readers.
MAX_SUMMED_LINES = 200_000  # Of finished choices, the latest keep a line. The rest have only a stub.

Records = dict[str, dict[str, Part]]  # By table, and then by any name.

_failed_syncs: set[Path] = set()  # Folders whose log may have a hole on disk.


class Database:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(0o700, exist_ok=True)
        self._sql = sqlite3.connect(folder / FILE, LOCK_TIMEOUT_S, isolation_level=None)
        self._sql.text_factory = partial(str, encoding="utf-8", errors="replace")  # Then its seal fails.
        self._use_a_log()
        for each in ("synchronous=NORMAL", "temp_store=MEMORY", "recursive_triggers=ON"):
            self._sql.execute(f"PRAGMA {each}")
        if schema.format_of(self._sql) < schema.FORMAT:
            with self._transaction():
                schema.migrate(self._sql)

    def _use_a_log(self) -> None:
        """The core and the agent may both be making a new file, and for this lock SQLite does not wait."""
        deadline_s = time.monotonic() + LOCK_TIMEOUT_S
        while True:
            try:
                self._sql.execute("PRAGMA journal_mode=WAL")
                return
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or time.monotonic() > deadline_s:
                    raise
            time.sleep(LOCK_POLL_S)

    def close(self) -> None:
        self._sql.close()

    @contextmanager
    def _transaction(self, kind: str = "IMMEDIATE") -> Iterator[None]:
        with self._sql:
            self._sql.execute(f"BEGIN {kind}")
            yield

    def write(self, book: str, after: int, version: int, changed: list[Entry], records: Records) -> int:
        """For a core's own book. Returns the version that this copy has now, which may still be earlier."""
        with self._transaction():
            if after <= (held := self._version_of(book)) < version:
                self._put(book, held := version, changed)
            for table, parts in records.items():
                fields = ", ".join(f"json_extract(value, '$[{n}]')" for n in range(3))
                self._sql.execute(
                    f"REPLACE INTO {table} SELECT NULL, {fields} FROM json_each(?)",
                    [_json([(name, each.record.request_id, _json(each)) for name, each in parts.items()])],
                )
                last = f"(SELECT max(number) FROM {table})"
                self._sql.execute(f"DELETE FROM {table} WHERE number <= {last} - {MAX_RECORDS[table]}")
        return held

    def _put(self, book: str, version: int, entries: Iterable[Entry]) -> None:
        schema.put(self._sql, "counts", (schema.columns_of(book, each) for each in entries))
        schema.put(self._sql, "books", [(book, version)])

    def _delete(self, lines: list[str]) -> None:
        self._sql.execute("DELETE FROM counts WHERE line IN (SELECT value FROM json_each(?))", [_json(lines)])

    def _version_of(self, book: str) -> int:
        return sum(version for _, version in schema.read(self._sql, "books", "book = ?", book))

    def versions(self) -> dict[str, int]:
        return {row[0]: row[1] for row in schema.read(self._sql, "books", "true")}

    def _books(self, condition: str = "true", *values: object) -> Books:
        versions, plain = (
            {row[0]: row[1] for row in schema.read(self._sql, table, condition, *values)}
            for table in ("books", "plain")
        )
        return Books(versions, plain=plain)

    def books(self) -> Books:
        with self._transaction("DEFERRED"):
            return self._books()

    def pages_for(self, theirs: Books) -> list[Page]:
        """Some of what that copy lacks."""
        pages, room = list[Page](), PAGE_ROWS
        with self._transaction("DEFERRED"):
            for book in (books := self._books()).versions:
                if room > 0 and not (held := theirs.held(book)).covers(ours := books.held(book)):
                    after = held.detailed if held.detailed < ours.detailed else held.version
                    pages.append(self._page(book, after, ours, room))
                    room -= len(pages[-1].rows) + len(pages[-1].summed)
        return pages

    def _page(self, book: str, after: int, ours: Held, room: int) -> Page:
        closed = "book = ? AND is_open = 0 AND version > ?"
        query = f"SELECT version FROM counts WHERE {closed} ORDER BY version LIMIT 1 OFFSET ?"
        (version,) = self._sql.execute(query, (book, after, room)).fetchone() or (ours.version,)
        rows = [*self._rows(f"{closed} AND version <= ?", book, after, version)]
        rows += self._rows("book = ? AND is_open = 1", book)
        return Page.of(book, after, version, min(version, ours.detailed), rows)

    def merge(self, pages: Iterable[Page]) -> None:
        for page in pages:
            with self._transaction():
                held = self._books("book = ?", page.book).held(page.book)
                if (now := held.with_page(page)) != held:
                    self._merge(page, held, now)

    def _merge(self, page: Page, held: Held, now: Held) -> None:
        """A page may bring later rows, or the details of those that we have, or both."""
        book, entries = page.book, page.entries
        if now.detailed > held.detailed:  # A line that it lacks has gone into a closed day.
            replaced = f"book = ? AND is_open = 0 AND version > ? AND version <= ? AND {IS_LINE}"
            self._sql.execute(f"DELETE FROM counts WHERE {replaced}", (book, held.detailed, now.detailed))
        else:
            entries = [(version, row) for version, row in entries if row.is_open or version > held.version]
        if page.version == now.version:
            self._sql.execute("DELETE FROM counts WHERE book = ? AND is_open = 1", [book])
        else:
            later = self._rows("book = ? AND version > ?", book, now.detailed)
            kept = {(row.line, row.heading) for _, row in later}
            entries = [
                (at, row) for at, row in entries if not (row.is_open or (row.line, row.heading) in kept)
            ]
        self._put(book, now.version, entries)
        self._sql.execute("DELETE FROM plain WHERE book = ?", [book])
        if now.detailed < now.version:
            schema.put(self._sql, "plain", [(book, now.detailed)])

    def open_rows(self) -> int:
        query = "SELECT count(*) FROM counts WHERE book IN (SELECT book FROM books) AND is_open = 1"
        return int(self._sql.execute(query).fetchone()[0])

    def _rows(self, condition: str, *values: object) -> Iterator[Entry]:
        return map(schema.entry_of, schema.read(self._sql, "counts", condition, *values))

    def _sums(self, since: str, until: str) -> Iterator[tuple[Heading, Counts]]:
        rows = schema.read(self._sql, "counts", "line = ? AND day BETWEEN ? AND ?", SUM, since, until)
        return ((Heading(*row[2:5]), Counts(*row[5:9])) for row in rows)

    def _closings(self, since: str, until: str) -> list[Row]:
        return [row for _, row in self._rows("line = ? AND day BETWEEN ? AND ?", OLD_LINES, since, until)]

    def usage(self, since: str = "", until: str = "9", *, by_day: bool = False) -> list[Usage]:
        """From one day to another, with both."""
        with self._transaction("DEFERRED"):
            lines = Lines(self._sql)
            answers = add_up(answer[:2] for answer in lines.answers())
            of_lines = (row[:2] for row in with_closings(answers, lines.held, self._closings(since, until)))
            totals = add_up(
                (heading if by_day else Heading("", heading.tenant, heading.model), counts)
                for rows in (self._sums(since, until), of_lines)
                for heading, counts in rows
                if since <= heading.day <= until and any(counts)
            )
        in_order = sorted(totals.items())
        return [Usage(tenant, model, *counts, day or None) for (day, tenant, model), counts in in_order]

    def close_days(self, until: str) -> None:
        """Replace the lines of answers that began on or before that day with what they come to.

        Call it only with every gateway's lines: any that came later would not be added.
        """
        with self._transaction("DEFERRED"):
            lines, known = Lines(self._sql), set(self._closings("", until))
            totals, old = defaultdict[Heading, Counts](Counts), list[list[str]]()
            for heading, counts, names in (each for each in lines.answers() if each.heading.day <= until):
                totals[heading] = totals[heading].plus(counts)
                old.append(names)
        if news := set(with_closings(totals, lines.held, known)) - known:
            with self._transaction():
                self._put(new_book(), 1, [(1, row) for row in news])
        for start in range(0, len(old), PAGE_ROWS):
            self._delete([line for names in old[start : start + PAGE_ROWS] for line in names])
        self._sql.execute(f"DELETE FROM counts WHERE {HAS_STUBS} AND day <= ?", [until])

    def forget_summed(self, until: str, most: int = MAX_SUMMED_LINES) -> None:
        """Those that nothing has followed, if they began on or before that day, or are too many."""
        with self._transaction("DEFERRED"):
            answers = (each.lines for each in Lines(self._sql).answers(only_linked=True))
            followed = {line for names in answers if len(set(map(serial_of, names))) > 1 for line in names}
        rows = (row for _, row in self._rows(f"{IS_LINE} AND is_summed") if row.line not in followed)
        lines = sorted((row.heading.day, row.detail.began_ms, row.line) for row in rows if row.detail)
        surplus = len(lines) - most
        old = [line for place, (day, _, line) in enumerate(lines) if day <= until or place < surplus]
        for start in range(0, len(old), PAGE_ROWS):
            self._delete(old[start : start + PAGE_ROWS])

    def check(self) -> None:
        """Reads all of the file, and raises at any damage."""
        with self._transaction("DEFERRED"):
            if (verdict := self._sql.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                raise DamageError(" ".join(verdict.split()))
            for table in schema.SEALED:
                all(schema.read(self._sql, table, "true"))
            seals = " + ".join(f"(SELECT coalesce(sum(seal), 0) FROM {table})" for table in schema.SEALED)
            if self._sql.execute(f"SELECT total = {seals} FROM seals").fetchall() != [(1,)]:
                raise DamageError("rows of usage are missing, or are of another time")

    def parts(self, request_id: str | None, most: int) -> list[Part]:
        """The latest of each table: of the requests with this id, or of all."""
        condition, parts = "? IS NULL" if request_id is None else "request_id = ?", []
        for table in MAX_RECORDS:
            query = f"SELECT part FROM {table} WHERE {condition} ORDER BY number DESC LIMIT {most}"
            for (text,) in self._sql.execute(query, [request_id]):
                with suppress(msgspec.DecodeError):  # A damaged one must not hide the rest.
                    parts.append(msgspec.json.decode(text, type=Part))
        return parts

    def salvage_records(self, damaged: Path) -> None:
        """They have no other copy. Takes those before the first damage, and those after the last."""
        with suppress(sqlite3.Error):
            self._sql.execute("ATTACH ? AS damaged", [str(damaged / FILE)])
        for table in MAX_RECORDS:
            rows: list[tuple[object, ...]] = []
            for order in ("ASC", "DESC"):
                with suppress(sqlite3.Error):
                    rows.extend(self._sql.execute(f"SELECT * FROM damaged.{table} ORDER BY number {order}"))
                    break
            with self._transaction("DEFERRED"):
                self._sql.executemany(f"INSERT OR IGNORE INTO main.{table} VALUES (?, ?, ?, ?)", rows)


def new_book() -> str:
    return secrets.token_hex(8)


def sync(folder: Path) -> None:
    """Make what has been committed survive a power cut. Unlike SQLite's own sync, this holds up no writer.

    Linux takes the pages of a failed sync for written. So the next one also moves the log into the file.
    """
    for path in (folder / f"{FILE}-wal", folder, folder.parent):  # SQLite keeps no lock on these.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError:
            _failed_syncs.add(folder)
            raise
        finally:
            os.close(descriptor)
    if folder in _failed_syncs:
        with closing(sqlite3.connect(folder / FILE, CHECKPOINT_TIMEOUT_S)) as sql:
            if sql.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise OSError("a sync has failed, and its log is too busy to be written again")
        _failed_syncs.discard(folder)


def those_set_aside(folder: Path) -> list[Path]:
    return sorted(folder.parent.glob(f"{folder.name}.damaged-*"))


def set_aside(folder: Path) -> Path:
    """For a damaged file. It may be the only copy, which a person could still repair."""
    return folder.rename(folder.with_suffix(f".damaged-{time.time_ns()}"))


def damage_notice(aside: Path) -> str:
    return (
        f"Damaged accounts are in {aside}. Usage was restored from the spare copy and from other gateways, "
        "and any that neither had is missing from the totals. Move that away to end this notice."
    )


def _json(value: object) -> str:
    return msgspec.json.encode(value).decode()
