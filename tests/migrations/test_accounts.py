"""The accounts of Relay 0.5 and 0.6 open at the totals that 0.6 showed, however their copies meet."""

import shutil
import sqlite3
from collections import defaultdict
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec
import pytest

from relay.accounts import schema
from relay.accounts.database import FILE, Database, those_set_aside
from relay.accounts.spare import SPARE_FILE, Spare
from relay.accounts.totals import Counts, Heading, Row, Scope, Usage, total
from relay.errors import UserError
from relay.migrations.accounts.folder import migrate_accounts
from relay.migrations.accounts.totals import ImportedUsage
from tests.gateway.billing import copy_some, usage, write

pytestmark = pytest.mark.untimed

OLD = Path(__file__).parent / "old_accounts"
LATEST, EARLIER = "day-4-gateway-0", "day-1-gateway-0"
# One of two gateways of Relay 0.5 left this at a power cut. Its own `relay usage` gave these, right or wrong.
USAGE_OF_0_5 = [
    Usage("carried", "toy", 1, 21, 0, 150),
    Usage("choices", "toy", 3, 63, 48, 120),
    Usage("cut", "toy", 1, 21, 0, 229),
    Usage("forged", "toy", 1, 1, 0, 30),
    Usage("left", "toy", 1, 21, 0, 10),
    Usage("plain", "toy", 4, 84, 48, 30),
    Usage("resumed", "toy", 1, 21, 21, 60),
    Usage("unread", "toy", 2, 42, 16, 40),
]


@pytest.fixture
def totals(tmp_path) -> dict[str, dict[str, list[Usage]]]:
    """Unpacks folders of 0.6, and gives its totals by day, from each kind of file. See `write_0_6.py`."""
    shutil.unpack_archive(OLD / "0.6.tar.xz", tmp_path)
    text = (tmp_path / "totals.json").read_bytes()
    return msgspec.json.decode(text, type=dict[str, dict[str, list[Usage]]])


@pytest.fixture
def shown(totals) -> dict[str, list[Usage]]:
    return totals[FILE]


@pytest.fixture
def opened(tmp_path):
    with ExitStack() as stack:

        def migrate_and_open(name: str) -> Database:
            migrate_accounts(tmp_path / name)
            return stack.enter_context(closing(Database(tmp_path / name)))

        yield migrate_and_open


def copy_all(source: Database, target: Database) -> None:
    while copy_some(source, target):
        pass


def test_the_accounts_of_0_5_open_with_the_same_totals_and_records(tmp_path, opened):
    shutil.unpack_archive(OLD / "0.5.tar.xz", tmp_path)
    old, other = opened("accounts"), opened("other")
    old.check()
    copy_all(old, other)

    assert usage(old) == usage(other) == USAGE_OF_0_5 and old.parts(None, 100)


@pytest.mark.parametrize("kept", [[FILE, SPARE_FILE], [FILE], [SPARE_FILE]], ids=" ".join)
def test_any_copies_of_any_ages_add_up_as_they_could_on_0_6_and_alike_in_any_order(
    tmp_path, totals, opened, kept
):
    for file in tmp_path.glob("day-*/*"):
        if file.name not in kept:
            file.unlink()
    migrated = {name: opened(name) for name in totals[FILE] if " " not in name}

    of_0_6, found = defaultdict(list), {}
    for names, total_of_0_6 in totals[kept[0]].items():
        of_0_6[frozenset(names.split())].append(total_of_0_6)

    for number, names in enumerate(totals[kept[0]]):
        merged = opened(f"merged-{number}")
        for name in names.split():
            copy_all(migrated[name], merged)
        merged.check()
        folders, now = frozenset(names.split()), usage(merged, by_day=True)
        assert now == found.setdefault(folders, now) and now in of_0_6[folders], names


def test_a_usage_log_of_many_pages_is_converted_whole(tmp_path, shown, opened, monkeypatch):
    monkeypatch.setattr("relay.migrations.accounts.folder.PAGE_ROWS", 3)
    (tmp_path / LATEST / SPARE_FILE).unlink()
    (database := opened(LATEST)).check()

    assert usage(database, by_day=True) == shown[LATEST]


def test_a_disk_that_turns_up_after_a_total_was_given_joins_it_and_new_usage(shown, opened):
    first, imported, scope = opened(EARLIER), ImportedUsage(), Scope(by_day=True)
    assert total([imported.subtotal(first, scope)], scope) == shown[EARLIER]

    write(first, "new", Row(Heading("2027-02-01", "acme", "toy"), Counts(1, 2, 0, 3)))
    copy_all(opened(late := "day-4-gateway-1"), first)

    expected = [*shown[f"{EARLIER} {late}"], Usage("acme", "toy", 1, 2, 0, 3, "2027-02-01")]
    assert total([imported.subtotal(first, scope), first.subtotal(["new"], scope)], scope) == expected


def test_the_spare_is_rewritten_and_a_second_start_writes_nothing(tmp_path, shown, opened):
    migrate_accounts(folder := tmp_path / LATEST)
    files = {each: each.read_bytes() for each in folder.iterdir()}
    migrate_accounts(folder)
    assert files == {each: each.read_bytes() for each in folder.iterdir()}

    (restored := opened("restored")).merge(Spare(folder).pages())
    assert usage(restored, by_day=True) == shown[LATEST] and restored.versions() == opened(LATEST).versions()


@pytest.mark.parametrize(("of_file", "of_spare"), [(EARLIER, LATEST), (LATEST, EARLIER)])
def test_a_backup_of_files_of_two_times_has_the_later(tmp_path, totals, opened, of_file, of_spare):
    shutil.copy(tmp_path / of_spare / SPARE_FILE, tmp_path / of_file)

    assert usage(opened(of_file), by_day=True) == totals[FILE if of_file == LATEST else SPARE_FILE][LATEST]


@pytest.mark.parametrize("harm", ["UPDATE counts SET tenant = 'acne' WHERE line = ''", None])
def test_a_damaged_file_is_set_aside_and_filled_from_its_old_spare(tmp_path, totals, opened, harm):
    folder = tmp_path / LATEST
    if harm:
        with closing(sqlite3.connect(folder / FILE)) as sql, sql:
            sql.execute(harm)
    else:
        (folder / FILE).write_bytes(b"rubbish" * 1000)

    assert usage(opened(LATEST), by_day=True) == totals[SPARE_FILE][LATEST] and those_set_aside(folder)


def test_a_disk_that_fills_on_the_way_loses_nothing(tmp_path, shown, opened, monkeypatch):
    def fail(*_) -> None:
        raise sqlite3.OperationalError("database or disk is full")

    (tmp_path / LATEST / SPARE_FILE).unlink()
    with monkeypatch.context() as patch, pytest.raises(UserError, match="make room"):
        patch.setattr(schema, "put", fail)
        migrate_accounts(tmp_path / LATEST)

    assert usage(opened(LATEST), by_day=True) == shown[LATEST]


def test_an_old_file_that_was_passed_over_is_not_taken_for_a_damaged_one(tmp_path):
    shutil.unpack_archive(OLD / "0.5.tar.xz", tmp_path)
    with pytest.raises(sqlite3.Error, match="start Relay again") as failure:
        Database(tmp_path / "accounts")

    assert not schema.is_damage(failure.value)


def test_a_flipped_bit_in_its_format_does_not_have_a_file_migrated_twice(tmp_path, shown, opened):
    migrate_accounts(tmp_path / LATEST)
    with closing(sqlite3.connect(tmp_path / LATEST / FILE)) as sql:
        sql.execute("PRAGMA user_version = 0")

    assert usage(opened(LATEST), by_day=True) == shown[LATEST]
