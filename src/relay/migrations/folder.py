"""The one entry point: brings a whole state folder into today's form.

An agent calls `migrate` at its start, with the folder `locked`, before anything listens.

Each step tells from the files themselves whether it has work to do, since an operator may have put back some
from a backup. With none it writes nothing, so that a machine can start on a full disk. After a crash at any
point, running every step again finishes the job.
"""

import fcntl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from relay.errors import UserError
from relay.migrations.accounts.folder import migrate_accounts
from relay.migrations.keys import migrate_keys
from relay.migrations.roster import migrate_roster
from relay.system.disk import BARRIER, FORMAT, MARK, FolderInUseError, claimed, write_whole
from relay.system.durable import make_folder


@contextmanager
def locked(state_dir: Path) -> Iterator[Path]:
    """As `claimed`, and closed to earlier releases for good. Raises FolderInUseError if one is using it."""
    with claimed(state_dir) as folder:
        try:
            _shut_out_earlier_releases(folder)
        except OSError as error:
            raise UserError(f"cannot write in {folder} ({error.strerror}); make room there") from None
        yield folder


def migrate(folder: Path, keys_file: Path | None, tell: Callable[[str], None]) -> None:
    """Raises UserError or OSError. `keys_file` is that of --api-keys, and `tell` prints a line."""
    migrate_keys(folder, keys_file, tell)  # Before anything saves the roster, which may hold them.
    migrate_roster(folder)
    migrate_accounts(folder / "accounts", tell)


def _shut_out_earlier_releases(folder: Path) -> None:
    """Relay 0.7 reads the format in the mark. Earlier ones stop if they cannot open their lock, as a file."""
    path = folder / BARRIER
    if path.is_file():
        with path.open("a") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise FolderInUseError(f"an earlier Relay is using {folder}; stop it first") from None
            path.unlink()
    make_folder(path)
    write_whole(folder / MARK, str(FORMAT).encode())
