"""Rewrites `accounts/` in today's format: the SQLite file in one transaction, and then the spare copy.

What must always hold: the old spare is replaced only once the file has all that it had.
"""

import hashlib
import secrets
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from relay.accounts import schema
from relay.accounts.database import FILE, LOCK_TIMEOUT_S, Database, set_aside
from relay.accounts.pages import PAGE_ROWS, Page
from relay.accounts.spare import SPARE_FILE, Spare, packed_pages
from relay.accounts.totals import Counts, Heading
from relay.errors import UserError
from relay.migrations.accounts.rows import Detail, OldRow
from relay.migrations.accounts.usage_logs import OldEntry, OldPage, pages_of, tags_in

_CHECKSUMMED = "books", "counts", "plain"  # Relay 0.5 had no checksums, and no third table.
_OLD_LINES = "SELECT line, version FROM old_counts WHERE book = ? ORDER BY line, version"
_TAG_BYTES = 8
_decode_detail = msgspec.msgpack.Decoder(Detail).decode


def migrate_accounts(folder: Path, tell: Callable[[str], None] = print) -> None:
    """Raises UserError or OSError."""
    if _is_old(folder / FILE):
        tell("Converting the accounts of an earlier release. Large ones take a minute.")
    try:
        try:
            _migrate(folder)
        except sqlite3.Error as error:
            if not schema.is_damage(error):
                raise
            _restore(folder)
    except sqlite3.Error as error:
        raise UserError(f"{folder} cannot be upgraded ({error}); make room there, and start again") from None


def _migrate(folder: Path) -> None:
    if _is_old(folder / FILE):
        with closing(sqlite3.connect(folder / FILE, LOCK_TIMEOUT_S, isolation_level=None)) as sql, sql:
            sql.text_factory = partial(str, encoding="utf-8", errors="replace")
            for setting in ("temp_store=MEMORY", "recursive_triggers=ON"):  # The checksums need the second.
                sql.execute(f"PRAGMA {setting}")
            sql.execute("BEGIN IMMEDIATE")
            _rewrite(sql)
    if any(_old_spare(folder, {})):  # In a backup, it may have more than the file.
        with closing(Database(folder)) as database:
            database.merge(_old_spare(folder, tags_in(database.versions())))
            Spare(folder).follow(database)


def _is_old(file: Path) -> bool:
    """On a full disk SQLite cannot make its index of the log, so there the file is read alone.

    One that cannot be read either way is left to the agent, which restores it.
    """
    for way in ("mode=rw", "immutable=1"):
        uri = f"{file.absolute().as_uri()}?{way}"
        with suppress(sqlite3.Error), closing(sqlite3.connect(uri, uri=True)) as sql:
            return schema.needs_migration(sql)
    return False


def _restore(folder: Path) -> None:
    damaged = set_aside(folder)
    folder.mkdir(0o700)
    with suppress(FileNotFoundError):
        (folder / SPARE_FILE).hardlink_to(damaged / SPARE_FILE)
    _migrate(folder)
    with closing(Database(folder)) as database:
        database.salvage_records(damaged)


def _old_spare(folder: Path, tags: Mapping[str, str]) -> Iterator[Page]:
    """Up to any damage. A spare of today's gives none. It extends the file's copies, by their tags."""
    own_tag = secrets.token_hex(_TAG_BYTES)
    with suppress(msgspec.DecodeError):
        for packed, _ in packed_pages(folder / SPARE_FILE):
            old = msgspec.msgpack.decode(packed, type=OldPage)
            yield from pages_of(
                old.usage_log,
                tags.get(old.usage_log, own_tag),
                old.after,
                old.version,
                old.detailed,
                old.entries,
            )


def _rewrite(sql: sqlite3.Connection) -> None:
    has_checksums = "seal" in schema.columns_in(sql)
    schema.check(sql, _CHECKSUMMED if has_checksums else ())
    versions = dict(sql.execute("SELECT book, version FROM books"))
    plain_after = (
        dict(sql.execute("SELECT book, version FROM plain")) if has_checksums else dict.fromkeys(versions, 0)
    )
    for (trigger,) in sql.execute("SELECT name FROM sqlite_master WHERE type = 'trigger'").fetchall():
        sql.execute(f"DROP TRIGGER {trigger}")
    for table in ("books", "plain", "seals"):
        sql.execute(f"DROP TABLE IF EXISTS {table}")
    sql.execute("ALTER TABLE counts RENAME TO old_counts")
    sql.execute("DROP INDEX by_version")
    sql.execute("CREATE INDEX old_by_book ON old_counts (book)")
    schema.create(sql)
    for usage_log, version in versions.items():
        tag = _tag_of(sql.execute(_OLD_LINES, [usage_log]))
        rows, is_read = sql.execute("SELECT * FROM old_counts WHERE book = ?", [usage_log]), False
        while not is_read:
            entries = list(map(_entry_of, rows.fetchmany(PAGE_ROWS)))
            for page in pages_of(usage_log, tag, 0, version, plain_after.get(usage_log, version), entries):
                columns = (schema.columns_of(page.usage_log, entry) for entry in page.entries)
                schema.put(sql, "counts", columns)
                schema.put(sql, "books", [(page.usage_log, page.version)])
            is_read = len(entries) < PAGE_ROWS
    sql.execute("DROP TABLE old_counts")


def _tag_of(lines: Iterable[tuple[str, int]]) -> str:
    """Copies with the same lines get the same, so that only one of them is kept."""
    digest = hashlib.blake2b(digest_size=_TAG_BYTES)
    for line in lines:
        digest.update(msgspec.msgpack.encode(line))
    return digest.hexdigest()


def _entry_of(columns: tuple[Any, ...]) -> OldEntry:
    line, digest, resumed, is_open, is_complete = columns[9:14]
    detail, _, is_summed = columns[14:17] or (None, None, False)
    rest = bool(is_open), bool(is_complete), detail and _decode_detail(detail), bool(is_summed)
    return columns[1], OldRow(Heading(*columns[2:5]), Counts(*columns[5:9]), line, digest, resumed, *rest)
