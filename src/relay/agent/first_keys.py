"""What a start does about API keys, before anything listens: migrate the old ones, or make the first."""

import itertools
import time
from collections.abc import Callable
from contextlib import suppress
from functools import reduce
from pathlib import Path

import msgspec

from relay.agent.state_folder import StateFolder
from relay.control.joining.key_commands import some_of
from relay.control.joining.keyring import OPERATOR, Issue, Keyring, digest_of, id_of, new_key
from relay.control.joining.migration import OldFile, StoredKeys, old_lines
from relay.control.joining.roster import Roster
from relay.gateway.keys import is_exposed
from relay.options import ApiOptions

Tell = Callable[[str], None]


def migrate(folder: StateFolder, own_file: Path | None, tell: Tell) -> None:
    """Bring a folder of Relay 0.3 or 0.4 up to date. After a crash at any step, it can be run again.

    Relay 0.4 also had the keys in each `keys-taken-*.json`, which count in case the roster is damaged.
    """
    records = sorted(folder.path.glob("keys-taken-*.json"))
    stored = [found for path in (folder.roster_file, *records) if (found := _stored_in(path))]
    if not stored and not records:
        return
    keys = reduce(lambda ours, each: ours.merge(each.converted().shards), stored, folder.keys)
    folder.save_keys(keys)
    had_a_file = any(not each.name.startswith("keys-taken-state") for each in records)
    if (listed := _listed_in(folder.old_api_keys, own_file)) is not None:
        _tell_of_edits(set_aside(folder.old_api_keys, tell), listed, keys, tell)
    _tell_of_words(words := {key_id for each in stored for key_id in each.words()}, tell)
    demands_keys = had_a_file or bool(listed or words) or keys.has_had_any
    folder.save_roster(folder.roster.merge(Roster(demands_keys=demands_keys)))
    for leftover in (*folder.path.glob("*.partial"), folder.path / ".api-keys-next", *records):
        leftover.unlink(missing_ok=True)


def gather_keys(state_dir: Path, folder: StateFolder, api: ApiOptions, tell: Tell) -> None:
    """Give the first machine of `relay up` the keys of earlier runs, which may have had other machines.

    Older versions kept them only in one file, which they read only beyond loopback.
    """
    earlier = (StateFolder(each).keys.shards for each in state_dir.glob("*/"))
    folder.save_keys(reduce(Keyring.merge, earlier, Keyring()))
    path = StateFolder(state_dir).old_api_keys
    if not is_stray(path, api.api_keys):
        return
    if folder.keys.shards:
        tell(
            f"Relay does not read {path}; to add its keys: relay keys import {path} --state-dir {path.parent}"
        )
    elif is_exposed(api) and not api.api_keys:
        _tell_of_words(StoredKeys(text=path.read_text(errors="replace")).words(), tell)
        if not (listed := _listed_in(path, None)):
            return
        now_ms = int(time.time() * 1000)
        issued = {key: Issue(now_ms, tenant or id_of(key)) for key, tenant in listed.items()}
        folder.save_keys(folder.keys.merge(Keyring.of(issued).shards))
        set_aside(path, tell)


def make_first_keys(folder: StateFolder, api: ApiOptions, tell: Tell) -> None:
    """An API beyond loopback must have keys. They are told only now, since only their digests are kept."""
    if api.api_keys or not is_exposed(api) or folder.demands_keys:
        return
    if len(folder.roster.current_gateways) > 1:  # A key would be on this disk alone, and so unconfirmed.
        tell("The API demands a key, and this gateway has none. To make one, run `relay keys create TENANT`.")
        return
    clients, operators, now_ms = new_key(), new_key(), int(time.time() * 1000)
    issued = {digest_of(clients): Issue(now_ms, "default"), digest_of(operators): Issue(now_ms, OPERATOR)}
    folder.save_keys(folder.keys.merge(Keyring.of(issued).shards))
    tell(f"API key: {clients}")
    tell(f"Operator's key, for the live page and `relay status`: {operators}")
    tell("They are not shown again. To make more, run `relay keys create TENANT`.")


def set_aside(path: Path, tell: Tell) -> Path:
    """It may be the only readable copy of the keys, so it is the operator's to delete."""
    names = itertools.chain([f"{path.name}.0.4"], (f"{path.name}.0.4.{n}" for n in itertools.count(2)))
    aside = path.rename(next(each for name in names if not (each := path.with_name(name)).exists()))
    tell(
        f"Keys now change by `relay keys`, and only their digests are kept. {path.name} is now {aside}, "
        "which Relay never reads; delete it once you have no use for it."
    )
    return aside


def is_stray(path: Path, own_file: Path | None) -> bool:
    """Whether there is a file where older versions read their keys, other than that of --api-keys."""
    return path.is_file() and not (own_file and own_file.resolve() == path.resolve())


def _stored_in(path: Path) -> StoredKeys | None:
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(path.read_bytes(), type=OldFile).keys
    return None


def _listed_in(path: Path, own_file: Path | None) -> dict[str, str] | None:
    return old_lines(path.read_text(errors="replace")) if is_stray(path, own_file) else None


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
