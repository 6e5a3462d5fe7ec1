"""This machine's copy of the model's files, kept in step with the latest cluster spec.

Each set of files has a folder of its own, so none is ever left over from an earlier spec, and none that is
in use is changed. An earlier folder goes only once the next is laid out and recorded.
"""

import asyncio
import hashlib
from contextlib import closing, suppress
from functools import partial
from pathlib import Path, PurePosixPath
from typing import get_args, get_type_hints

import msgspec
from msgspec.structs import replace

from relay.agent.cluster_spec import with_new_drafter
from relay.agent.state_folder import StateFolder
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.manifest import File
from relay.control.joining.messages import ClusterSpec
from relay.control.joining.replica import Fetcher, Replica
from relay.disk import inside, remove_digests, write_whole
from relay.errors import UserError
from relay.options import ServingOptions
from relay.terminal import Terminal

ASK_AGAIN_S = 2.0


class ModelFiles:
    def __init__(
        self,
        folder: StateFolder,
        replica: Replica,
        *,
        is_origin: bool,
        own_copy: Path | Replica | None = None,
        is_checked: bool = True,
    ) -> None:
        """The origin is the machine of `relay serve`, whose replica is the operator's own files.

        Unless it `is_checked`, the replica is only the last record, and nodes must wait for an `adopt`.
        """
        self._folder, self._is_origin, self._own_copy = folder, is_origin, own_copy
        self._drafter_written_ns: int | None = 0
        self.changed = asyncio.Event()  # Set when the worker and the gateway must be restarted.
        self.replica, self.checked = replica, asyncio.Event()
        if is_checked:
            self._use(replica)

    @property
    def are_fetched(self) -> bool:
        return not self._is_origin and not isinstance(self._own_copy, Replica)

    async def adopt(self, spec: ClusterSpec, terminal: Terminal) -> None:
        """Raises UserError, and then the last cluster spec still holds."""
        before = self.replica
        copy = copy_files if self.checked.is_set() else copy_to_start
        self._use(await copy(self._folder, spec, self._own_copy, terminal))
        self._is_origin = False
        if before.spec.needs_restart_for(spec) or before.paths != self.replica.paths:
            terminal.say("The cluster's model or settings have changed")
            self.changed.set()

    async def look_for_new_drafter(self) -> None:
        path = self.replica.path(self.replica.spec.drafter)
        written_ns = path.stat().st_mtime_ns if path.exists() else None
        if self._is_origin and written_ns != self._drafter_written_ns:
            self._use(await asyncio.to_thread(with_new_drafter, self.replica))
            self._drafter_written_ns = written_ns

    def _use(self, replica: Replica) -> None:
        _record(self._folder, replica)
        self.replica = replica
        self.checked.set()
        remove_digests(self._folder.files, but_holding=map(Path, replica.paths.values()))


def _record(folder: StateFolder, replica: Replica) -> None:
    try:
        write_whole(folder.replica, msgspec.json.encode(replica))
    except OSError:  # Each start of `serve` makes a new stamp, of which the nodes have no need.
        saved = last_replica(folder)
        if not saved or replace(saved, spec=replace(saved.spec, stamp=replica.spec.stamp)) != replica:
            raise


async def copy_to_start(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """A new drafter decides no token, so it can wait until there is room for it."""
    try:
        _record(folder, replica := await copy_latest(folder, spec, own_copy, terminal))
    except (OSError, UserError):
        last = last_replica(folder)
        if not last or last.spec.files == spec.files or last.spec.needs_restart_for(spec):
            raise
        return await copy_files(folder, last.spec, own_copy, terminal)
    return replica


async def copy_files(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """Fetch a spec's files. A worker's tensors wait until it has a stage. Raises UserError."""
    _check_options(spec)
    if isinstance(own_copy, Replica):  # Another agent's, on this host.
        return Replica(spec, own_copy.paths, is_whole=True)
    replica = _place(folder, spec, own_copy)
    what = (
        f"Checking {own_copy}"
        if own_copy
        else "Fetching the model" + ("" if replica.is_whole else "'s tokenizer")
    )
    with closing(Registrars(folder.worker)) as registrars:
        fetcher = Fetcher(replica, registrars, folder.worker.gateways)
        fetching = asyncio.get_running_loop().run_in_executor(
            None, fetcher.lay_out, partial(terminal.wait, what)
        )
        try:
            await asyncio.shield(fetching)
        finally:
            fetcher.cancelled = True
            await asyncio.gather(fetching, return_exceptions=True)  # Or it would write among the next files.
    return replica


async def copy_latest(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """As a machine starts. If the spec is replaced meanwhile, no gateway may have the rest of its files."""
    with closing(Registrars(folder.worker)) as registrars:
        while True:
            copying = asyncio.create_task(copy_files(folder, spec, own_copy, terminal))
            try:
                later = await _later_spec(registrars, folder, spec, while_running=copying)
            finally:
                copying.cancel()
                await asyncio.gather(copying, return_exceptions=True)
            if later is None:
                return copying.result()
            spec = later


async def _later_spec(
    registrars: Registrars, folder: StateFolder, spec: ClusterSpec, while_running: asyncio.Task[Replica]
) -> ClusterSpec | None:
    while not (await asyncio.wait([while_running], timeout=ASK_AGAIN_S))[0]:
        with suppress(NoAnswerError):
            latest = await asyncio.to_thread(
                registrars.ask_any, folder.worker.gateways(), "spec", ClusterSpec
            )
            if latest.stamp > spec.stamp and latest.files != spec.files:
                return latest
    return None


def _check_options(spec: ClusterSpec) -> None:
    """They become our nodes' flags. Any other flag, such as a folder to write in, is ours to choose."""
    kinds = get_type_hints(ServingOptions)
    of_files = {name for name, kind in kinds.items() if Path in get_args(kind)}
    given = {name for name, value in spec.options.items() if value is not None}
    strange = (given - (kinds.keys() - of_files)) | (spec.file_options.keys() - of_files)
    if strange:
        raise UserError(
            f"the cluster asks for the setting {min(strange)!r}, which this machine does not take from it; "
            "install the same version of Relay on every machine"
        )


def _place(folder: StateFolder, spec: ClusterSpec, own_copy: Path | None) -> Replica:
    """Decide where each file goes, and put there those that this machine already has."""
    is_gateway = folder.node_authority.exists()
    lasting = {name: file for name, file in spec.files.items() if name != spec.drafter}
    root = folder.files / hashlib.sha256(msgspec.json.encode(lasting, order="sorted")).hexdigest()[:16]
    names = (*spec.files, spec.model, spec.drafter, *spec.file_options.values())
    paths = {name: inside(root, name) for name in names}
    held = _held_files(folder)
    remove_digests(folder.files, but_holding=[root, *held.values(), *filter(None, [own_copy])])
    for name, file in spec.files.items():
        if file.has_tensors:
            _link(paths[name], own_copy and _counterpart(own_copy.absolute(), spec, name))
        if file in held:
            _carry_over(held[file], paths[name], folder)
    if spec.drafter not in spec.files:
        paths[spec.drafter].unlink(missing_ok=True)
    return Replica(spec, {name: str(path) for name, path in paths.items()}, is_gateway or bool(own_copy))


def last_replica(folder: StateFolder) -> Replica | None:
    try:
        return Replica.load(folder.replica)
    except (OSError, ValueError, msgspec.DecodeError):  # The record only saves fetching the files again.
        return None


def _held_files(folder: StateFolder) -> dict[File, Path]:
    last = last_replica(folder)
    return {file: last.path(name) for name, file in last.spec.files.items()} if last else {}


def _carry_over(held: Path, path: Path, folder: StateFolder) -> None:
    """Never an operator's own file, since a copy gets holes. What cannot be linked is fetched."""
    if not held.is_symlink() and held.resolve().is_relative_to(folder.files.resolve()):
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.hardlink_to(held)


def _counterpart(own_copy: Path, spec: ClusterSpec, name: str) -> Path:
    """The file of the operator's own copy that should be the same as the cluster spec's `name`."""
    if name == spec.model:
        path = own_copy
    else:
        path = (own_copy if own_copy.is_dir() else own_copy.parent) / PurePosixPath(name).name
    if not path.is_file() or path.stat().st_size != spec.files[name].size_bytes:
        raise UserError(f"{path} is not a copy of the cluster's {name}; leave out --model")
    return path


def _link(path: Path, original: Path | None) -> None:
    if path.is_symlink() and path.readlink() == original:  # A full disk might not take it back.
        return
    if original or path.is_symlink():
        path.unlink(missing_ok=True)
    if original:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(original)
