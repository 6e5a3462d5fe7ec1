"""Damage to `accounts/` is found, reported and undone, and a backup of it restores (P289, P290)."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest

from relay.accounts.database import FILE, Database, sync, those_set_aside
from relay.accounts.spare import SPARE_FILE
from relay.accounts.totals import Counts, Heading, Row, Usage
from relay.agent.usage.accounts_folder import AccountsFolder
from tests.gateway.billing import gateways, total, usage, write

pytestmark = pytest.mark.untimed

TENANTS = [f"team{number:03}" for number in range(150)]
USAGE = [Usage(tenant, "toy", 1, 5, 0, 9) for tenant in TENANTS]


def serve(database: Database, tenants: list[str]) -> None:
    for tenant in tenants:
        write(database, "book", Row(Heading("2027-01-01", tenant, "toy"), Counts(1, 5, 0, 9)))


def usage_after_a_start(folder: Path) -> list[Usage]:
    return asyncio.run(AccountsFolder(folder, "gateway").use(usage))


@pytest.fixture
def folder(tmp_path) -> Path:
    """As a power cut leaves it, with the later half only in SQLite's log."""
    with closing(Database(live := tmp_path / "live")) as database:
        serve(database, TENANTS[:100])
    with closing(Database(live)) as database:
        serve(database, TENANTS[100:])
        asyncio.run(AccountsFolder(live, "gateway").close())
        return shutil.copytree(live, tmp_path / "accounts")


def flip(file: Path, offset: int) -> None:
    (content := bytearray(file.read_bytes()))[offset] ^= 1
    file.write_bytes(content)


def test_a_power_cut_is_no_damage(folder):
    assert usage_after_a_start(folder) == USAGE and not those_set_aside(folder)


def test_a_sync_after_one_that_failed_saves_what_the_disk_had_dropped(tmp_path):
    Database(live := tmp_path / "live").close()
    with closing(Database(live)) as database:
        serve(database, TENANTS)
        with patch("os.fsync", side_effect=OSError("I/O error")), pytest.raises(OSError, match="I/O"):
            sync(live)
        dropped = (live / f"{FILE}-wal").read_bytes()  # Linux now takes these for written.
        sync(live)
        after_a_power_cut = shutil.copytree(live, tmp_path / "accounts")
    log = after_a_power_cut / f"{FILE}-wal"
    log.write_bytes(log.read_bytes().replace(dropped, bytes(len(dropped))))

    assert usage_after_a_start(after_a_power_cut) == USAGE


def test_a_flipped_bit_in_a_name_bills_nobody_else(folder):
    Database(folder).close()  # That empties the log into the file.
    (file := folder / FILE).write_bytes(file.read_bytes().replace(b"team002toy", b"team002tox"))

    assert usage_after_a_start(folder) == USAGE and those_set_aside(folder)


def test_a_flipped_bit_in_the_log_erases_nothing(folder):
    flip(folder / f"{FILE}-wal", 5000)

    assert usage_after_a_start(folder) == USAGE and those_set_aside(folder)


def test_a_file_that_is_cut_to_nothing_is_not_taken_for_a_new_one(folder):
    (folder / FILE).write_bytes(b"")

    assert usage_after_a_start(folder) == USAGE and those_set_aside(folder)


def test_a_damaged_spare_is_written_afresh(folder):
    flip(folder / SPARE_FILE, 50)
    asyncio.run(AccountsFolder(folder, "gateway").close())

    (folder / FILE).write_bytes(b"rubbish" * 1000)
    assert usage_after_a_start(folder) == USAGE


@pytest.mark.long
def test_no_flipped_bit_changes_a_total(folder, tmp_path):
    rng = Random(0)
    for number in range(300):
        copy = shutil.copytree(folder, tmp_path / f"copy{number}" / "accounts")
        file = copy / rng.choice([FILE, FILE, FILE, f"{FILE}-wal", SPARE_FILE])
        flip(file, offset := rng.choice([at for at, byte in enumerate(file.read_bytes()) if byte]))

        assert usage_after_a_start(copy) == USAGE, (file.name, offset)
        shutil.rmtree(copy.parent)


def test_a_backup_whose_files_are_of_different_times_has_all_from_before_it_began(tmp_path):
    (backup := tmp_path / "accounts").mkdir()
    with closing(Database(live := tmp_path / "live")) as database:
        serve(database, TENANTS)
        asyncio.run(AccountsFolder(live, "gateway").close())
        for file in sorted(live.iterdir()):
            shutil.copy(file, backup)
            with closing(sqlite3.connect(live / FILE)) as sql:
                sql.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            serve(database, ["zebra"])

    assert usage_after_a_start(backup)[: len(USAGE)] == USAGE


@pytest.mark.long
def test_a_coordinator_gives_its_last_rows_to_the_file_that_replaces_a_damaged_one(tmp_path):
    async def story() -> None:
        async with gateways(tmp_path, 1) as cluster:
            await cluster.answer()
            await cluster.bill()
            folder = AccountsFolder(cluster.folders[0], "gateway")
            with closing(sqlite3.connect(folder.path / FILE, timeout=60)) as sql, sql:
                while not sql.execute("SELECT * FROM served").fetchall():  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
                sql.execute("UPDATE counts SET output_tokens = 1")

            assert await folder.use(lambda database: database.parts(None, 9))
            async with asyncio.timeout(120):
                while await folder.use(total) != Counts(1, 10, 0, 100):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
                while "Damaged accounts" not in str(cluster.coordinators[0].usage_log.notices):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)

    asyncio.run(story())
