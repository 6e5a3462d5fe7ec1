"""A gateway's SQLite file: the usage logs that it holds, and the records of its own coordinator's requests.

The coordinator writes its own usage log, and the agent copies in the others'. In SQL, a usage log is a
`book`. Every method blocks, and raises `sqlite3.Error` or OSError.

What must always hold: a usage log's copy has every closed row that was last written at or before its version,
and no open row that had left by then. No damaged row is ever returned.
"""

import os
import sqlite3
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec

from relay.accounts import schema, write_log
from relay.accounts.pages import PAGE_ROWS, Page
from relay.accounts.records import Part
from relay.accounts.schema import MAX_RECORDS, name_begins
from relay.accounts.totals import (
    IMPORTED_ROW,
    LINE,
    OUTPUTS,
    SUM,
    Counts,
    Entry,
    Heading,
    Row,
    Scope,
    Subtotal,
    brought_up,
    outputs_in,
    packed,
)

FILE = "accounts.sqlite"
LOCK_TIMEOUT_S, LOCK_POLL_S = 10.0, 0.01

Records = dict[str, dict[str, Part]]  # By table, and then by any name.

_LISTED = "(SELECT value FROM json_each(?))"  # Not for a client's text: SQLite may cut a string at U+0000.

_failed_syncs: set[Path] = set()  # Folders whose log may have a hole on disk.


class Database:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(0o700, exist_ok=True)
        self._sql = sqlite3.connect(folder / FILE, LOCK_TIMEOUT_S, isolation_level=None)
        self._sql.text_factory = partial(str, encoding="utf-8", errors="replace")  # Then its checksum fails.
        self._use_a_log()
        for each in ("synchronous=NORMAL", "temp_store=MEMORY", "recursive_triggers=ON"):
            self._sql.execute(f"PRAGMA {each}")
        self._sql.execute(f"PRAGMA journal_size_limit={write_log.KEPT_BYTES}")
        if schema.format_of(self._sql) < schema.FORMAT:
            with self._transaction():
                self._create_tables()

    def _create_tables(self) -> None:
        if schema.needs_migration(self._sql):  # It is not damaged, and must not be set aside.
            raise sqlite3.OperationalError("an earlier release wrote it; start Relay again to upgrade it")
        if not schema.columns_in(self._sql):
            schema.create(self._sql)

    def _use_a_log(self) -> None:
        """The coordinator and the agent may both be making the file, and SQLite won't wait for this lock."""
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

    def write(self, usage_log: str, after: int, version: int, changed: list[Entry], records: Records) -> int:
        """For a coordinator's own usage log. Returns the version that it then has, which may be earlier."""
        with self._transaction():
            if after <= (held := self._version_of(usage_log)) < version:
                self._put(usage_log, held := version, changed)
            for table, parts in records.items():
                fields = ", ".join(f"json_extract(value, '$[{n}]')" for n in range(3))
                self._sql.execute(  # A record keeps its number, since the numbers say which are too old.
                    f"INSERT INTO {table} SELECT NULL, {fields} FROM json_each(?) WHERE true "
                    "ON CONFLICT (name) DO UPDATE SET request_id = excluded.request_id, part = excluded.part",
                    [_json([(name, each.record.request_id, _json(each)) for name, each in parts.items()])],
                )
                last = f"(SELECT max(number) FROM {table})"
                self._sql.execute(f"DELETE FROM {table} WHERE number <= {last} - {MAX_RECORDS[table]}")
        return held

    def _put(self, usage_log: str, version: int, entries: list[Entry]) -> None:
        gone = (row.name for _, row in entries if row.is_gone)
        while names := list(islice(gone, schema.ROWS_A_STATEMENT)):
            marks = ",".join("?" * len(names))
            self._sql.execute(
                f"DELETE FROM counts WHERE name IN ({marks}) AND +book = ?", (*names, usage_log)
            )
        kept = (schema.columns_of(usage_log, entry) for entry in entries if not entry[1].is_gone)
        schema.put(self._sql, "counts", kept)
        schema.put(self._sql, "books", [(usage_log, version)])

    def _version_of(self, usage_log: str) -> int:
        return sum(version for _, version in schema.read(self._sql, "books", "book = ?", usage_log))

    def versions(self) -> dict[str, int]:
        return {row[0]: row[1] for row in schema.read(self._sql, "books", "true")}

    def pages_after(self, versions: Mapping[str, int]) -> list[Page]:
        """Some of what a copy with these versions lacks of these usage logs."""
        pages, room = list[Page](), PAGE_ROWS
        with self._transaction("DEFERRED"):
            for usage_log, ours in self.versions().items():
                if room > 0 and versions.get(usage_log, ours) < ours:
                    pages.append(self._page(usage_log, versions[usage_log], ours, room))
                    room -= len(pages[-1].entries)
        return pages

    def _page(self, usage_log: str, after: int, ours: int, room: int) -> Page:
        closed = "book = ? AND is_open = 0 AND version > ?"
        query = f"SELECT version FROM counts WHERE {closed} ORDER BY version LIMIT 1 OFFSET ?"
        (version,) = self._sql.execute(query, (usage_log, after, room)).fetchone() or (ours,)
        rows = [*self._rows(f"{closed} AND version <= ?", usage_log, after, version)]
        rows += self._rows("book = ? AND is_open = 1", usage_log)
        return Page(usage_log, after, version, rows)

    def merge(self, pages: Iterable[Page]) -> None:
        for page in pages:
            with self._transaction():
                if page.after <= (held := self._version_of(page.usage_log)) < page.version:
                    closed = [each for each in page.entries if not each[1].is_open and each[0] > held]
                    changed = self._clear_open_rows(page)
                    self._put(page.usage_log, page.version, closed + changed)

    def _clear_open_rows(self, page: Page) -> list[Entry]:
        """But for those that the page has as they are, as it has most. Returns its other open rows."""
        fresh = {schema.columns_of(page.usage_log, each): each for each in page.entries if each[1].is_open}
        ours = self._sql.execute("SELECT * FROM counts WHERE book = ? AND is_open = 1", [page.usage_log])
        stale = [(row[9], *row[2:5], row[0]) for row in ours if not fresh.pop(row[:-1], None)]
        self._sql.executemany(
            "DELETE FROM counts WHERE name = ? AND day = ? AND tenant = ? AND model = ? AND book = ?", stale
        )
        return list(fresh.values())

    def drop(self, usage_log: str, version: int) -> None:
        """Deletes a copy, unless it is at another version.

        It goes back a page at a time, so that no writer waits long, and what is left is always a sound copy.
        """
        closed = "FROM counts WHERE book = ? AND is_open = 0"
        while version:
            with self._transaction():
                if self._version_of(usage_log) != version:
                    return
                query = f"SELECT version - 1 {closed} ORDER BY version DESC LIMIT 1 OFFSET {PAGE_ROWS}"
                (version,) = self._sql.execute(query, [usage_log]).fetchone() or (0,)
                self._sql.execute(f"DELETE {closed} AND version > ?", (usage_log, version))
                self._sql.execute("DELETE FROM counts WHERE book = ? AND is_open = 1", [usage_log])
                self._sql.execute("DELETE FROM books WHERE book = ?", [usage_log])
                if version:
                    schema.put(self._sql, "books", [(usage_log, version)])

    def _rows(self, condition: str, *values: object) -> Iterator[Entry]:
        return map(schema.entry_of, schema.read(self._sql, "counts", condition, *values))

    def _rows_by_usage_log(self, condition: str, *values: object) -> Iterator[tuple[str, Row]]:
        rows = schema.read(self._sql, "counts", condition, *values)
        return ((columns[0], schema.entry_of(columns)[1]) for columns in rows)

    def subtotal(self, usage_logs: Iterable[str], scope: Scope) -> Subtotal:
        """Of these usage logs, as far as this file has them."""
        wanted = set(usage_logs)
        of_those, names = f"+book IN {_LISTED}", _json(wanted)
        with self._transaction("DEFERRED"):
            versions = {name: version for name, version in self.versions().items() if name in wanted}
            in_scope = f"{name_begins(SUM)} AND {of_those} AND day BETWEEN ? AND ?"
            rows = schema.read(self._sql, "counts", in_scope, names, scope.since, scope.until)
            sums = scope.add_up((Heading(*row[2:5]), Counts(*row[5:9])) for row in rows)
            in_order = f"{name_begins(LINE)} AND {of_those} ORDER BY name"
            outputs = dict(self._rows_by_usage_log(f"{name_begins(OUTPUTS)} AND {of_those}", names))
            latest = {usage_log: outputs_in(row) for usage_log, row in outputs.items()}
            written = self._rows_by_usage_log(in_order, names)
            lines = packed(brought_up(row, latest.get(usage_log, {})) for usage_log, row in written)
        return Subtotal(versions, list(sums.items()), lines)

    def imported_rows(self) -> Iterator[tuple[str, Entry]]:
        """Each with its usage log, in the order of their names and headings."""
        in_order = f"{name_begins(IMPORTED_ROW)} ORDER BY name, day, tenant, model"
        rows = schema.read(self._sql, "counts", in_order)
        return ((columns[0], schema.entry_of(columns)) for columns in rows)

    def check(self) -> None:
        """Reads all of the file, and raises at any damage."""
        schema.check(self._sql, schema.CHECKSUMMED)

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


def sync(folder: Path) -> None:
    """Make what has been committed survive a power cut. Unlike SQLite's own sync, this holds up no writer.

    Linux takes the pages of a failed sync for written. So the next one also moves the log into the file.
    """
    for path in (write_log.path_of(folder / FILE), folder, folder.parent):  # SQLite keeps no lock on these.
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError:
            _failed_syncs.add(folder)
            raise
        finally:
            os.close(descriptor)
    if folder in _failed_syncs:
        if not write_log.empty(folder / FILE):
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
