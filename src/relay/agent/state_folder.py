"""A machine's state folder: all that it needs to come back after a reboot."""

import itertools
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.control.joining.keyring import short_digest
from relay.control.joining.keys_file import KeysFile, Kind
from relay.control.joining.roster import Roster, site_of
from relay.disk import FETCHED, LOCK, FolderInUseError, claimed, state_home, write_whole
from relay.errors import UserError
from relay.transport.tls import Credentials


class Identity(Struct, frozen=True):
    name: str
    pin: bytes  # Of its cluster, as in that cluster's tokens.
    is_gateway: bool

    @property
    def site(self) -> str:
        return site_of(self.name)


class StateFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.worker = Credentials(path / "tls" / "worker")  # The machine's own.
        self.replica = path / "replica.json"
        self.files = path / FETCHED
        self.kv_cache = path / "kv-cache"
        self.logs = path / "logs"
        self.sealed_roster = path / "roster.sealed"  # On the machines of workers alone.
        # The rest is on gateways' machines only.
        self.gateway = Credentials(path / "tls" / "gateway")
        self.registrar = Credentials(path / "tls" / "registrar")  # Its member of etcd uses these too.
        self.secrets = path / "secrets"  # Every gateway has the same.
        self.node_authority = self.secrets / "nodes"
        self.registrar_authority = self.secrets / "registrars"  # Signs nothing that a worker holds.
        self.outside_etcd = Credentials(self.secrets / "etcd")
        self.etcd = path / "etcd"
        self.api_keys = path / "api-keys"

    @property
    def identity(self) -> Identity | None:
        """None until the machine has been admitted."""
        file = self.path / "identity.json"
        return msgspec.json.decode(file.read_bytes(), type=Identity) if file.exists() else None

    def save_identity(self, identity: Identity) -> None:
        write_whole(self.path / "identity.json", msgspec.json.encode(identity))

    def forget_cluster(self) -> None:
        """Whatever the machine has computed stays."""
        ours = (
            *("identity.json", "roster.json", "roster.sealed", "replica.json", "port-from-*"),
            *("api-keys", "keys-taken-*.json", "secrets/*/ca*.pem"),
        )
        for file in (file for pattern in ours for file in self.path.glob(pattern)):
            file.unlink()

    def last_port(self, node_port: int) -> int | None:
        """The port that the worker had last time. Reusing it avoids taking that of a restarting neighbour."""
        file = self.path / f"port-from-{node_port}"
        with suppress(FileNotFoundError, ValueError):
            return int(file.read_text())
        return None

    def save_port(self, node_port: int, port: int) -> None:
        with suppress(OSError):
            write_whole(self.path / f"port-from-{node_port}", str(port).encode())

    @property
    def roster(self) -> Roster:
        """One that is missing or damaged is merely the oldest of copies."""
        try:
            return msgspec.json.decode((self.path / "roster.json").read_bytes(), type=Roster)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return Roster()

    def keys_file(self, kind: Kind, path: Path | None = None) -> KeysFile:
        """As it was last taken. Each `path` of an operator's has its own past, and is no edit of another."""
        taken = _read_taken(record := self._keys_taken(kind, path)) or self._unread_keys_file(kind)
        if kind == Kind.STATE:
            return taken
        others = filter(None, map(_read_taken, set(self.path.glob("keys-taken-*-*.json")) - {record}))
        return replace(taken, held_elsewhere=frozenset(trace for each in others for trace in each.traces))

    def _unread_keys_file(self, kind: Kind) -> KeysFile:
        keys = self.roster.api_keys
        if not keys.records and (kind == Kind.STATE or not any(self.path.glob("keys-taken-*.json"))):
            return KeysFile.of_last_version(keys, kind)
        written_ns = 0 if kind == Kind.STATE else self.keys_file(Kind.STATE).written_ns
        return KeysFile(written_ns=written_ns, known=keys)

    def save_keys_file(self, kind: Kind, taken: KeysFile, path: Path | None = None) -> None:
        write_whole(self._keys_taken(kind, path), msgspec.json.encode(taken))

    def _keys_taken(self, kind: Kind, path: Path | None) -> Path:
        """Links are not followed, since Kubernetes changes a file by pointing one elsewhere."""
        which = (
            f"-{short_digest(ascii(os.path.normpath(path.absolute())))}"
            if path and kind != Kind.STATE
            else ""
        )
        return self.path / f"keys-taken-{kind.name.lower()}{which}.json"

    def save_roster(self, roster: Roster) -> None:
        write_whole(
            self.path / "roster.json", msgspec.json.format(msgspec.json.encode(roster, order="sorted"))
        )


def _read_taken(record: Path) -> KeysFile | None:
    try:
        return msgspec.json.decode(record.read_bytes(), type=KeysFile)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


@contextmanager
def claimed_folder(state_dir: Path | None, kind: str) -> Iterator[StateFolder]:
    """Lock a state folder: by default the first free one of this kind, so that agents can share a host."""
    with ExitStack() as stack:
        candidates = (state_home() / f"{kind}-{number}" for number in itertools.count(1))
        while state_dir is None:
            with suppress(FolderInUseError):
                path = stack.enter_context(claimed(next(candidates)))
                break
        else:
            path = stack.enter_context(claimed(state_dir))
        yield StateFolder(path)


def gateways_folder(state_dir: Path | None) -> StateFolder:
    """For an operator's commands. By default, that of the gateway that last started on this machine."""
    paths = [state_dir] if state_dir else state_home().glob("*/")
    found = [folder for folder in map(StateFolder, paths) if folder.roster.current_gateways]
    if not found:
        raise UserError(
            f"no gateway has started in {state_dir or state_home()}; run this on the machine of "
            "`relay serve` or of a `relay join --gateway`, with the same --state-dir"
        )
    return max(found, key=lambda folder: (folder.path / LOCK).stat().st_mtime)
