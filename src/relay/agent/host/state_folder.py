"""A machine's state folder: all that it needs to come back after a reboot."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from relay.agent.host.overflow import Overflow
from relay.cluster.checked_files import read_checked, with_checksum
from relay.cluster.joining.replica import Replica
from relay.cluster.keys.keyring import SHARD_GLOB, Keyring, Shard
from relay.cluster.roster import Roster, site_of
from relay.control.node_config import NodeConfigFile
from relay.errors import UserError
from relay.migrations.names import FORMER_FILES
from relay.system.disk import FETCHED, KV_CACHE, LOGS, last_claimed_s, state_home, write_whole
from relay.transport.tls import Credentials

TOPOLOGY = "topology.json"  # It marks the folder of `relay up`, in which each machine has its own.
SPEC_GLOB = "[0-9a-f]" * 16


class Identity(Struct, frozen=True):
    name: str
    pin: bytes  # Of its cluster, as in that cluster's tokens.
    is_gateway: bool
    is_front: bool = False  # It runs a front, and nothing else.

    @property
    def site(self) -> str:
        return site_of(self.name)


class StateFolder:
    def __init__(self, path: Path) -> None:
        # Names on disk never change, so a few differ from the words that the code uses.
        self.path, self.overflow = path, Overflow(path)
        self.worker = Credentials(path / "tls" / "worker")  # The machine's own, even if it is a front.
        self.specs = path / "specs"  # A record of each that this machine holds.
        self.node_config = NodeConfigFile(path / "orders.json")
        self.files = path / FETCHED
        self.kv_cache = path / KV_CACHE
        self.logs = path / LOGS
        self.unsaved_days = path / "unsaved-days.json"  # See `OwnFront`.
        self.encrypted_roster = path / "roster.sealed"  # On the machines of workers alone, as is the next.
        self.encrypted_keys = path / "keys.sealed"
        # The rest is on gateways' machines only.
        self.gateway = Credentials(path / "tls" / "gateway")
        self.front = Credentials(path / "tls" / "front")
        self.control_server = Credentials(path / "tls" / "registrar")  # Its member of etcd uses these too.
        self.secrets = path / "secrets"  # Every gateway has the same.
        self.node_authority = self.secrets / "nodes"
        self.control_server_authority = self.secrets / "registrars"  # Signs nothing that a worker holds.
        self.outside_etcd = Credentials(self.secrets / "etcd")
        self.etcd = path / "etcd"
        self.plans = path / "plans" / "saved.json"  # For an etcd that starts afresh.
        self.serve_command = path / "serve-command.json"  # What `relay serve` was last given here.
        self.roster_file = path / "roster.json"
        self.keys_folder = path / "keys"  # A file for each shard.
        self.accounts = path / "accounts"  # Usage, and the records of requests.

    @property
    def identity(self) -> Identity | None:
        """None until it has been admitted, or if the file is damaged: its key gives it the same again."""
        with suppress(FileNotFoundError, NotADirectoryError, msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.json.decode((self.path / "identity.json").read_bytes(), type=Identity)
        return None

    def save_identity(self, identity: Identity) -> None:
        write_whole(self.path / "identity.json", msgspec.json.encode(identity))

    def control_servers(self, roster: Roster) -> list[str]:
        """Where a command on this gateway's machine reaches each gateway of the roster, its own first."""
        own = identity.name if (identity := self.identity) else None
        others = (each.address for name, each in roster.reachable_gateways.items() if name != own)
        return [*self.gateway.gateways()[:1], *others]

    def forget_cluster(self) -> None:
        """Whatever the machine has computed stays, and so do the API keys that it holds as a gateway."""
        ours = (
            *("identity.json", "roster.json", "roster.sealed", "orders.json", "port-from-*"),
            *(f"keys.sealed/{SHARD_GLOB}", "secrets/*/ca*.pem"),
            *(f"specs/{SPEC_GLOB}.json", self.serve_command.name, "plans/saved.json", *FORMER_FILES),
        )
        for file in (file for pattern in ours for file in self.path.glob(pattern)):
            file.unlink()

    def record_of(self, spec: str) -> Path:
        return next(iter(self.overflow.find(f"specs/{spec}.json")), self.specs / f"{spec}.json")

    def recorded_specs(self) -> set[str]:
        pattern = f"specs/{SPEC_GLOB}.json"
        return {path.stem for path in (*self.path.glob(pattern), *self.overflow.find(pattern))}

    def replica_of(self, spec: str) -> Replica | None:
        return Replica.found_at(self.record_of(spec))

    def replicas(self) -> list[Replica]:
        """The latest is last."""
        found = filter(None, map(self.replica_of, self.recorded_specs()))
        return sorted(found, key=lambda each: each.spec.stamp)

    def save_replica(self, replica: Replica) -> None:
        """Raises OSError. Only a gateway's must be on its disk."""
        if self.replica_of(id := replica.spec.id) != replica:
            try:
                write_whole(self.record_of(id), content := msgspec.json.encode(replica))
            except OSError:
                if self.node_authority.exists():
                    raise
                write_whole(self.overflow.open() / "specs" / f"{id}.json", content)

    def has_checked(self, own_copy: Path) -> bool:
        """Whether that is what --model named last time."""
        with suppress(FileNotFoundError):
            return (self.path / "own-copy").read_bytes() == bytes(own_copy.absolute())
        return False

    def note_checked(self, own_copy: Path) -> None:
        with suppress(OSError):
            write_whole(self.path / "own-copy", bytes(own_copy.absolute()))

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
        return read_checked(self.roster_file, Roster) or Roster()

    def save_roster(self, roster: Roster) -> None:
        write_whole(self.roster_file, msgspec.json.format(with_checksum(roster)))

    @property
    def keys(self) -> Keyring:
        """As with the roster, a damaged shard is merely an old one."""
        return self.keys_in(path.stem for path in self._shard_files())

    @property
    def demands_keys(self) -> bool:
        return self.roster.demands_keys or self.keys.has_had_any

    def keys_in(self, shards: Iterable[str]) -> Keyring:
        paths = (self.keys_folder / f"{name}.json" for name in shards)
        return Keyring({path.stem: shard for path in paths if (shard := read_checked(path, Shard))})

    def key_stamps(self) -> set[tuple[str, int, int, int]]:
        """Each shard's name, and what changes whenever its file does."""
        found = ((path.stem, path.stat()) for path in self._shard_files())
        return {(name, stat.st_ino, stat.st_size, stat.st_ctime_ns) for name, stat in found}

    def save_keys(self, keys: Keyring) -> None:
        """These shards replace those of the same names. The rest stay."""
        for name, shard in keys.shards.items():
            write_whole(self.keys_folder / f"{name}.json", with_checksum(shard))

    def set_aside_damaged(self) -> list[Path]:
        """Or the next change would overwrite what may be the only copy, which a person could still repair."""
        damaged = [path for path in self._shard_files() if read_checked(path, Shard) is None]
        if self.roster_file.exists() and read_checked(self.roster_file, Roster) is None:
            damaged.append(self.roster_file)
        return [path.rename(path.with_suffix(f".damaged-{path.stat().st_mtime_ns}")) for path in damaged]

    def _shard_files(self) -> list[Path]:
        return sorted(self.keys_folder.glob(f"{SHARD_GLOB}.json"))


def no_room(error: OSError) -> UserError:
    return UserError(f"this start must write in the state folder ({error.strerror}); make room there")


def gateways_folder(state_dir: Path | None) -> StateFolder:
    """For an operator's commands. By default, that of the gateway that last started on this machine."""
    paths = [state_dir] if state_dir else list(state_home().glob("*/"))
    if state_dir and (state_dir / TOPOLOGY).exists():
        paths = list(state_dir.glob("*/"))
    found = [folder for folder in map(StateFolder, paths) if folder.roster.current_gateways]
    if not found:
        raise UserError(
            f"no gateway has started in {state_dir or state_home()}; run this on the machine of "
            "`relay serve` or of a `relay join --gateway`, with the same --state-dir; "
            "that of `relay up` is .relay/PORT"
        )
    return max(found, key=lambda folder: last_claimed_s(folder.path))
