"""Keeps SQLite's write-ahead log short. Every function blocks, and raises OSError or `sqlite3.Error`.

SQLite starts its log again only at a moment when nobody reads it, and by itself never makes the file smaller.

What must always hold: no other gateway's page is written to a log that has passed `FULL_BYTES`. Beyond that
it grows only by the pages under way, and by this gateway's own coordinator until its readers have finished.
"""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

KEPT_BYTES = 16 * 2**20  # The file is cut to this as the log starts again.
FULL_BYTES = 32 * 2**20
READERS_WAIT_S = 0.2  # Writers wait for as long.


def path_of(file: Path) -> Path:
    return file.with_name(f"{file.name}-wal")


def size_of(file: Path) -> int:
    with suppress(FileNotFoundError):
        return path_of(file).stat().st_size
    return 0


def make_room(file: Path) -> None:
    if size_of(file) > FULL_BYTES and not empty(file):
        raise OSError(f"its log has passed {FULL_BYTES >> 20} MB, and is being read")


def empty(file: Path) -> bool:
    """Moves the log into the file. Returns False if a reader or a writer is in the way."""
    with closing(sqlite3.connect(file, READERS_WAIT_S)) as sql:
        sql.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()  # Most of the work, with no writer waiting.
        (is_busy, _, _) = sql.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
    return not is_busy
