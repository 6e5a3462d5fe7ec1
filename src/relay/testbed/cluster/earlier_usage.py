"""Brings in the usage of machines that were gateways in an earlier run of `relay up`, and are none now."""

import sqlite3
from collections.abc import Container
from contextlib import closing
from pathlib import Path

from relay.accounts.database import FILE, Database
from relay.agent.host.state_folder import StateFolder
from relay.errors import UserError
from relay.migrations.accounts.folder import migrate_accounts


def gather_usage(state_dir: Path, first: StateFolder, gateways: Container[str]) -> None:
    """Raises UserError."""
    for folder in map(StateFolder, state_dir.glob("*/")):
        if folder.path.name not in gateways and (folder.accounts / FILE).exists():
            try:
                _copy(folder.accounts, first.accounts)
            except (sqlite3.Error, OSError) as error:
                raise UserError(
                    f"cannot take in the usage in {folder.accounts} ({error}); "
                    "start once with as many --gateways as before"
                ) from None


def _copy(source: Path, target: Path) -> None:
    for folder in source, target:
        migrate_accounts(folder)
    with closing(Database(source)) as theirs, closing(Database(target)) as ours:
        while pages := theirs.pages_after(dict.fromkeys(theirs.versions(), 0) | ours.versions()):
            ours.merge(pages)
