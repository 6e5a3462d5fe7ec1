"""State folders of Relay 0.3 and 0.4 open with every key and every deletion, and keep none in the clear.

Those in `old_folders` were made by running each version. `serve --api-keys` had three keys, lost two, and
then got one of those back along with a fourth. `second-earlier` is a copy from between the two edits.
"""

import itertools
import shutil
from functools import reduce
from pathlib import Path

import msgspec
import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.first_keys import gather_keys, make_first_keys
from relay.agent.roster.witness import encrypted_parts
from relay.cluster.joining import encryption
from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys.keyring import Keyring, digest_of, id_of
from relay.cluster.roster import Roster
from relay.migrations.encrypted import decrypt_copy
from relay.migrations.folder import migrate
from relay.migrations.stored_keys import StoredKey, StoredKeys
from relay.options import ApiOptions

FOLDERS = Path(__file__).with_name("old_folders")
IN_USE = {"kept", "returned", "late"}
EXPOSED = ApiOptions(host="0.0.0.0")

both_versions = pytest.mark.parametrize("version", ["0.3", "0.4"])


def key_of(tenant: str) -> str:
    return f"sk-{tenant}-0123456789abcdef"


def copied(version: str, name: str, to: Path) -> StateFolder:
    return StateFolder(shutil.copytree(FOLDERS / version / name, to / name))


def migrated(folder: StateFolder, own_file: Path | None = None) -> str:
    """Returns what was said."""
    said: list[str] = []
    migrate(folder.path, own_file, said.append)
    return "\n".join(said)


def tenants(keys: Keyring) -> set[str]:
    assert all(key == digest_of(key_of(issue.tenant)) for key, issue in keys.in_use())
    return {issue.tenant for _, issue in keys.in_use()}


def text_of(stamp: int, *names: str) -> Keyring:
    return StoredKeys(stamp, "".join(f"{key_of(name)} {name}\n" for name in names)).converted()


@both_versions
def test_a_folder_opens_whole_with_no_key_left_in_the_clear(version: str, tmp_path: Path) -> None:
    folder = copied(version, "first", tmp_path)
    before, text = folder.roster, (folder.path / "api-keys").read_text()

    said = migrated(folder)

    assert tenants(folder.keys) == IN_USE
    assert folder.roster == before.merge(Roster(demands_keys=True)) and before.removed and before.gateways
    clear = [each for each in folder.path.rglob("*") if each.is_file() and b"sk-" in each.read_bytes()]
    assert [(each.name, each.read_text()) for each in clear] == [("api-keys.0.4", text)]
    assert "relay keys import" not in said and "relay keys revoke" not in said
    assert migrated(folder) == ""


@pytest.mark.parametrize(("version", "in_use"), [("0.3", IN_USE), ("0.4", IN_USE - {"returned"})])
def test_copies_agree_in_any_order_and_a_deletion_that_one_has_recorded_is_for_ever(
    version: str, in_use: set[str], tmp_path: Path
) -> None:
    folders = [copied(version, name, tmp_path) for name in ("first", "second", "second-earlier")]
    for folder in folders:
        migrated(folder)
    assert tenants(folders[-1].keys) == {"kept"}

    for order in itertools.permutations(folder.keys for folder in folders):
        assert tenants(reduce(lambda ours, theirs: ours.merge(theirs.shards), order)) == in_use


def record_of(generation: int, revision: int = 1, tenant: str = "acme") -> Keyring:
    record = StoredKey(generation, revision, tenant, key_of("acme") if generation % 2 else "")
    return StoredKeys(records={digest_of(key_of("acme")): record}).converted()


def test_a_key_that_was_deleted_at_the_upgrade_stays_so_whatever_copy_of_0_4_turns_up() -> None:
    assert tenants(record_of(3)) == {"acme"}
    assert tenants(record_of(2).merge(record_of(3).shards)) == set()


def test_a_key_has_the_last_tenant_that_0_4_gave_it() -> None:
    earlier, later = record_of(1, 1, "zed"), record_of(1, 2)

    assert tenants(earlier.merge(later.shards)) == tenants(later.merge(earlier.shards)) == {"acme"}


def test_the_records_of_0_4_in_a_shard_of_0_5_or_0_6_become_issues_and_revocations(tmp_path: Path) -> None:
    folder, (kept, deleted) = StateFolder(tmp_path), (digest_of(key_of(each)) for each in ("kept", "deleted"))
    stored = {kept: [1, 1, "kept", True], deleted: [2, 1, "", False]}
    shards = {key[:2]: msgspec.json.encode({"old": {"records": {key: x}}}) for key, x in stored.items()}
    folder.keys_folder.mkdir()
    for name, content in shards.items():
        (folder.keys_folder / f"{name}.json").write_bytes(content)
    on_a_worker = {
        name: Encrypted(b"", encryption.encrypt(name, each, b"secret")) for name, each in shards.items()
    }

    migrated(folder)

    assert tenants(folder.keys) == {"kept"} and folder.keys.shard(deleted).revoked == {deleted}
    assert decrypt_copy(on_a_worker, b"secret").keys == folder.keys


def test_no_file_brings_back_a_key_that_was_deleted_under_0_4(tmp_path: Path) -> None:
    migrated(folder := copied("0.4", "second", tmp_path))

    key = digest_of(key_of("deleted"))
    assert folder.keys.look_up(key, {key: "deleted"}) is None


def test_a_damaged_roster_of_0_4_loses_no_key(tmp_path: Path) -> None:
    folder = copied("0.4", "second", tmp_path)
    folder.roster_file.write_bytes(folder.roster_file.read_bytes()[:-20])

    migrated(folder)

    assert tenants(folder.keys) == IN_USE
    assert b"sk-" not in folder.roster_file.read_bytes()


@both_versions
def test_a_backup_in_the_old_files_place_changes_nothing_and_the_commands_are_named(
    version: str, tmp_path: Path
) -> None:
    folder = copied(version, "second", tmp_path)
    (folder.path / "api-keys").write_text(
        f"{key_of('kept')} kept\n{key_of('returned')} returned\nsk-leaked eve\n"
    )

    said = migrated(folder)

    assert tenants(folder.keys) == IN_USE
    assert f"({id_of(digest_of('sk-leaked'))}); to add them: relay keys import" in said
    assert f"({id_of(digest_of(key_of('late')))}), which still work" in said


@both_versions
def test_a_migration_that_was_cut_short_is_run_again(version: str, tmp_path: Path) -> None:
    migrated(folder := copied(version, "second", tmp_path))
    keys, roster = folder.keys, folder.roster
    next(folder.keys_folder.iterdir()).unlink()
    shutil.copytree(FOLDERS / version / "second", folder.path, dirs_exist_ok=True)

    migrated(folder)

    assert (folder.keys, folder.roster) == (keys, roster)
    assert sorted(each.name for each in folder.path.glob("api-keys*")) == ["api-keys.0.4", "api-keys.0.4.2"]


def test_the_old_file_stays_if_it_is_the_one_that_api_keys_names(tmp_path: Path) -> None:
    folder = copied("0.4", "second", tmp_path)

    migrated(folder, own_file=(folder.path / "api-keys"))

    assert (folder.path / "api-keys").exists() and tenants(folder.keys) == IN_USE


def test_a_workers_copy_from_0_4_has_the_keys_and_stays_until_it_has_their_shards() -> None:
    worker = FOLDERS / "0.4" / "worker"
    parts, secret = encrypted_parts(StateFolder(worker)), bytes.fromhex((worker / "seal-secret").read_text())

    roster, keys, roster_has_keys = decrypt_copy(parts, secret)

    assert tenants(keys) == IN_USE and roster.removed and roster_has_keys
    few, many = (
        encryption.EncryptedCopy(roster, each, secret) for each in (keys, keys.merge(text_of(1).shards))
    )
    assert few.answer(parts, roster_has_keys=True)[ROSTER].content
    assert not many.answer(parts, roster_has_keys=True)[ROSTER].content


def test_remarks_and_lines_that_were_switched_off_are_neither_keys_nor_tenants() -> None:
    lines = {"//": f"{key_of('former')} former", key_of("acme"): "acme  # laptop"}
    records = {digest_of(key): StoredKey(1, 1, tenant, key) for key, tenant in lines.items()}
    text = "".join(f"{key} {tenant}\n" for key, tenant in lines.items())

    for keys in StoredKeys(1, text).converted(), StoredKeys(records=records).converted():
        assert tenants(keys) == {"acme"}
        assert "former" not in repr(keys)


@both_versions
def test_words_that_were_taken_for_keys_are_named_and_dropped(version: str, tmp_path: Path) -> None:
    lines = {"Production": "keys", "KEY": "TENANT", "acme-ltd": key_of("acme"), "1.": f"{key_of('bob')} bob"}
    records = {digest_of(key): StoredKey(1, 1, tenant, key) for key, tenant in lines.items()}
    text = "".join(f"{key} {tenant}\n" for key, tenant in lines.items())
    stored = StoredKeys(1, text) if version == "0.3" else StoredKeys(records=records)
    (folder := StateFolder(tmp_path)).roster_file.write_bytes(msgspec.json.encode({"api_keys": stored}))

    said = migrated(folder)

    assert tenants(folder.keys) == set() and "sk-" not in repr(folder.keys)
    assert folder.roster.demands_keys
    assert all(id_of(key) in said for key in records)


def test_a_cluster_has_had_a_key_though_only_a_joiners_file_brought_it_back() -> None:
    deleted, returned = (StoredKeys(records={digest_of("a"): StoredKey(each)}).converted() for each in (2, 3))

    assert deleted.has_had_any and deleted.merge(returned.shards).has_had_any


def closed(keys: Keyring, at_ms: int) -> Keyring:
    return keys.merge(keys.closing(at_ms).shards)


def test_an_image_that_still_ran_0_3_does_not_replace_an_upgraded_clusters_keys() -> None:
    ours = closed(text_of(2, "kept"), 5)

    assert tenants(closed(ours.merge(text_of(6, "leaked").shards), 7)) == {"kept"}


def test_the_last_text_of_0_3_counts_though_its_disk_turns_up_after_the_upgrade() -> None:
    ours = closed(text_of(2, "leaked"), 5)

    assert tenants(ours.merge(text_of(3, "kept").shards)) == {"kept"}


def test_a_worker_that_saw_an_abandoned_upgrade_does_not_undo_later_edits_under_0_3() -> None:
    workers, ours = closed(text_of(2, "leaked"), 5), text_of(6, "kept")

    for gateway in ours, closed(ours, 7):
        assert tenants(gateway.merge(gateway.from_worker(workers).shards)) == {"kept"}


def test_up_keeps_the_keys_that_an_older_version_made_for_it(tmp_path: Path) -> None:
    (file := tmp_path / "api-keys").write_text(f"{key_of('default')} default\n")
    folder, said = StateFolder(tmp_path / "first"), list[str]()

    gather_keys(tmp_path, folder, EXPOSED, said.append)
    make_first_keys(folder, EXPOSED, said.append)

    assert tenants(folder.keys) == {"default"}
    assert not file.exists() and len(said) == 1
    gather_keys(tmp_path, of_another_profile := StateFolder(tmp_path / "other"), EXPOSED, said.append)
    assert of_another_profile.keys == folder.keys
