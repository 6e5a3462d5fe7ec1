"""Brings a state folder that an earlier release wrote into today's form. No other package names a release.

An agent calls `migrate` at its start, with the folder locked, before anything reads the folder or listens.

Each step tells from the files themselves whether it has work to do, since an operator may have put back some
from a backup. With none it writes nothing, so that a machine can start on a full disk. After a crash at any
point, running every step again finishes the job.
"""

from collections.abc import Callable
from pathlib import Path

from relay.migrations.accounts.folder import migrate_accounts


def migrate(folder: Path, tell: Callable[[str], None]) -> None:
    """Raises UserError or OSError. `tell` prints a line for the operator."""
    migrate_accounts(folder / "accounts")
