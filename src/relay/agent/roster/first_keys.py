"""What a start does about API keys, before anything listens: gather those of earlier runs, or make some."""

import time
from collections.abc import Callable
from functools import reduce
from pathlib import Path

from relay.agent.host.state_folder import StateFolder
from relay.cluster.keys.keyring import OPERATOR, Issue, Keyring, digest_of, new_key
from relay.coordinator.keys.api_keys import is_exposed
from relay.migrations.keys import keys_in, stray_file_in, take_file_of_up
from relay.options import ApiOptions

Tell = Callable[[str], None]


def gather_keys(state_dir: Path, folder: StateFolder, api: ApiOptions, tell: Tell) -> None:
    """Give the first machine of `relay up` the keys of earlier runs, which may have had other machines."""
    earlier = (keys_in(each).shards for each in state_dir.glob("*/"))
    folder.save_keys(reduce(Keyring.merge, earlier, Keyring()))
    path = stray_file_in(state_dir, api.api_keys)
    if path and folder.keys.shards:
        tell(
            f"Relay does not read {path}; to add its keys: relay keys import {path} --state-dir {path.parent}"
        )
    elif path and is_exposed(api) and not api.api_keys:
        take_file_of_up(path, folder.path, tell)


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
