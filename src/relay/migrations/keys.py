"""Converts the API keys in a state folder.

Relay 0.3 and 0.4 kept them in the roster and in `api-keys`, secrets and all. Relay 0.4 also had them in each
`keys-taken-*.json`, which count in case the roster is damaged. Relay 0.5 and 0.6 kept digests in shards, as
we do, but with the records of 0.4 still among them.
"""

import itertools
import time
from collections.abc import Callable
from contextlib import suppress
from functools import reduce
from pathlib import Path

import msgspec

from relay.cluster.checked_files import read_checked, with_checksum
from relay.cluster.keys.key_commands import some_of
from relay.cluster.keys.keyring import SHARD_GLOB, Issue, Keyring, id_of
from relay.cluster.roster import Roster
from relay.migrations.names import KEY_RECORDS, KEYS_FILE
from relay.migrations.roster import ROSTER_FILE, add_to_roster
from relay.migrations.stored_keys import OldFile, StoredKeys, StoredShard, old_lines
from relay.system.disk import write_whole

Tell = Callable[[str], None]


def migrate_keys(folder: Path, own_file: Path | None, tell: Tell) -> None:
    _convert_shards(folder)
    records = sorted(folder.glob(KEY_RECORDS))
    stored = [found for path in (folder / ROSTER_FILE, *records) if (found := _stored_in(path))]
    if not stored and not records:
        return
    keys = reduce(lambda ours, each: ours.merge(each.converted().shards), stored, keys_in(folder))
    _save(folder, keys)
    had_a_file = any(not each.name.startswith("keys-taken-state") for each in records)
    listed = {}
    if path := stray_file_in(folder, own_file):
        listed = old_lines(path.read_text(errors="replace"))
        _tell_of_edits(_set_aside(path, tell), listed, keys, tell)
    words = {key_id for each in stored for key_id in each.words()}
    _tell_of_words(words, tell)
    has_had_keys = keys.has_had_any or any(each.records for each in stored)
    add_to_roster(folder, Roster(demands_keys=had_a_file or bool(listed or words) or has_had_keys))
    for leftover in (*folder.glob("*.partial"), folder / ".api-keys-next", *records):
        leftover.unlink(missing_ok=True)


def keys_in(folder: Path) -> Keyring:
    """Whether or not the shards have been converted."""
    return Keyring({name: shard.converted() for name, shard in _shards_in(folder).items()})


def stray_file_in(folder: Path, own_file: Path | None) -> Path | None:
    """A file where Relay 0.3 and 0.4 read their keys, unless it is the one that --api-keys names."""
    path = folder / KEYS_FILE
    is_named = own_file is not None and own_file.resolve() == path.resolve()
    return path if path.is_file() and not is_named else None


def take_file_of_up(path: Path, folder: Path, tell: Tell) -> None:
    """Under Relay 0.3 and 0.4, `relay up` kept its keys only in this file. They become that folder's."""
    text = path.read_text(errors="replace")
    _tell_of_words(StoredKeys(text=text).words(), tell)
    if listed := old_lines(text):
        now_ms = int(time.time() * 1000)
        issued = {key: Issue(now_ms, tenant or id_of(key)) for key, tenant in listed.items()}
        _save(folder, Keyring.of(issued))
        _set_aside(path, tell)


def _convert_shards(folder: Path) -> None:
    outdated = {name: shard for name, shard in _shards_in(folder).items() if shard.has_records}
    if outdated:
        add_to_roster(folder, Roster(demands_keys=True))  # A record may leave nothing else to show for it.
        _save(folder, Keyring({name: shard.converted() for name, shard in outdated.items()}))


def _shards_in(folder: Path) -> dict[str, StoredShard]:
    found = {path.stem: read_checked(path, StoredShard) for path in folder.glob(f"keys/{SHARD_GLOB}.json")}
    return {name: shard for name, shard in found.items() if shard is not None}


def _save(folder: Path, keys: Keyring) -> None:
    for name, shard in keys.shards.items():
        write_whole(folder / "keys" / f"{name}.json", with_checksum(shard))


def _stored_in(path: Path) -> StoredKeys | None:
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(path.read_bytes(), type=OldFile).keys
    return None


def _set_aside(path: Path, tell: Tell) -> Path:
    """It may be the only readable copy of the keys, so it is the operator's to delete."""
    names = itertools.chain([f"{path.name}.0.4"], (f"{path.name}.0.4.{n}" for n in itertools.count(2)))
    aside = path.rename(next(each for name in names if not (each := path.with_name(name)).exists()))
    tell(
        f"Keys now change by `relay keys`, and only their digests are kept. {path.name} is now {aside}, "
        "which Relay never reads; delete it once you have no use for it."
    )
    return aside


def _tell_of_words(ids: set[str], tell: Tell) -> None:
    if ids:
        tell(
            f"Some keys were words that anyone could guess, and no longer work ({some_of(sorted(ids))}). "
            "If a client uses one, give it another: relay keys create TENANT"
        )


def _tell_of_edits(path: Path, listed: dict[str, str], keys: Keyring, tell: Tell) -> None:
    """An edit that was made while Relay was off looks just like an old or torn copy, so it is not taken."""
    if unknown := [id_of(key) for key in listed if key not in keys.shard(key).known]:
        tell(
            f"{path} has keys that the cluster lacks ({some_of(unknown)}); "
            f"to add them: relay keys import {path}"
        )
    if lacked := [id_of(key) for key, _ in keys.in_use() if key not in listed]:
        tell(
            f"{path} lacks keys of the cluster's ({some_of(lacked)}), which still work; "
            f"to end one: relay keys revoke ID"
        )
