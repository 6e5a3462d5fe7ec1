"""This machine's copies of its pools' files, with a record of each spec.

Each set of files has a folder of its own, so none is ever left over from another spec, and none that is in
use is changed. A folder goes only once no record names it.
"""

import asyncio
import hashlib
from collections import Counter
from collections.abc import Set
from contextlib import closing, suppress
from functools import partial
from pathlib import Path, PurePosixPath
from typing import get_args, get_type_hints

import msgspec

from relay.agent.cluster_spec import with_new_drafter
from relay.agent.state_folder import StateFolder
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.manifest import File
from relay.control.joining.messages import ClusterSpec
from relay.control.joining.replica import Fetcher, Replica
from relay.disk import inside, remove_digests
from relay.errors import UserError
from relay.options import ServingOptions
from relay.terminal import Terminal

ASK_AGAIN_S = 2.0


class ModelFiles:
    def __init__(
        self, folder: StateFolder, own_copy: Path | Replica | None = None, *, is_copy_new: bool = False
    ) -> None:
        self._folder, self._own_copy, self._is_copy_new = folder, own_copy, is_copy_new
        self.replicas: dict[str, Replica] = {}  # By spec. These have been checked since the agent started.
        self.unannounced: set[str] = set()  # Specs that were written here, and have yet to be in any news.
        self._drafters_written_ns: dict[str, int | None] = {}
        self._roots: dict[str, Path] = {}  # By spec, from when its fetch begins.
        self._fetching = Counter[str]()

    def use(self, replica: Replica) -> None:
        """Raises OSError."""
        self._folder.save_replica(replica)
        self.replicas = self.replicas | {replica.spec.id: replica}

    def record_of(self, spec: str) -> Replica | None:
        return self._folder.replica_of(spec)

    def announce(self, replica: Replica) -> None:
        """For a spec that has just been written. Raises OSError."""
        self.unannounced.add(replica.spec.id)
        self.use(replica)

    async def adopt(self, spec: ClusterSpec, terminal: Terminal, *, has_source: bool = True) -> None:
        """Check a spec's files, and fetch what they lack. Raises UserError, and then nothing has changed."""
        last = self._folder.replica_of(spec.id)
        if last and last.is_original and last.spec == spec:
            if await asyncio.to_thread(last.is_intact):
                return self.use(last)
            if not has_source:
                raise UserError(f"{last.path(spec.model)} has changed or gone, and no other gateway has it")
        self._roots[spec.id] = _root_of(self._folder, spec)
        self._fetching[spec.id] += 1
        try:
            if self._own_copy and (self._is_copy_new or not self._has_fetched_weights(spec)):
                with suppress(UserError):  # It is a copy of another model.
                    return self.use(await copy_files(self._folder, spec, self._own_copy, terminal))
            return self.use(await copy_files(self._folder, spec, None, terminal))
        finally:
            self._fetching -= Counter([spec.id])
            self._is_copy_new = False

    def _has_fetched_weights(self, spec: ClusterSpec) -> bool:
        paths = (inside(self._roots[spec.id], name) for name, file in spec.files.items() if file.has_tensors)
        return any(path.exists() and not path.is_symlink() for path in paths)

    async def look_for_new_drafters(self) -> None:
        for id, replica in self.replicas.items():
            path = replica.path(replica.spec.drafter)
            written_ns = path.stat().st_mtime_ns if replica.is_original and path.exists() else None
            if replica.is_original and written_ns != self._drafters_written_ns.get(id, 0):
                revised = await asyncio.to_thread(with_new_drafter, replica)
                if self.replicas.get(id) is replica:
                    self.use(revised)
                    self._drafters_written_ns[id] = written_ns

    def keep_only(self, specs: Set[str]) -> bool:
        """False if it is too soon. Other whole specs stay until these are here, as they may share files."""
        awaited = specs - self.replicas.keys()
        if awaited - self._roots.keys() or self._fetching.keys() - specs:
            return False
        for id in () if awaited else self._folder.recorded_specs() - specs - self.unannounced:
            self.replicas = {other: each for other, each in self.replicas.items() if other != id}
            self._folder.record_of(id).unlink(missing_ok=True)
        paths = [Path(path) for each in self._folder.replicas() for path in each.paths.values()]
        own = [self._own_copy] if isinstance(self._own_copy, Path) else []
        remove_digests(self._folder.files, but_holding=[*paths, *own, *(self._roots[id] for id in awaited)])
        return True


async def copy_to_start(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """As a machine joins. If the spec is replaced meanwhile, no gateway may have the rest of its files."""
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


async def copy_files(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """Fetch a spec's files. A worker's tensors wait until it has a stage. Raises UserError."""
    _check_options(spec)
    if isinstance(own_copy, Replica):  # Another agent's, on this host.
        if own_copy.spec.id == spec.id:
            return Replica(spec, own_copy.paths, is_whole=True)
        own_copy = None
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


async def _later_spec(
    registrars: Registrars, folder: StateFolder, spec: ClusterSpec, while_running: asyncio.Task[Replica]
) -> ClusterSpec | None:
    while not (await asyncio.wait([while_running], timeout=ASK_AGAIN_S))[0]:
        with suppress(NoAnswerError):
            latest = await asyncio.to_thread(
                registrars.ask_any, folder.worker.gateways(), "spec", ClusterSpec
            )
            if latest.files != spec.files and (latest.id != spec.id or latest.stamp > spec.stamp):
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


def _root_of(folder: StateFolder, spec: ClusterSpec) -> Path:
    lasting = {name: file for name, file in spec.files.items() if name != spec.drafter}
    return folder.files / hashlib.sha256(msgspec.json.encode(lasting, order="sorted")).hexdigest()[:16]


def _place(folder: StateFolder, spec: ClusterSpec, own_copy: Path | None) -> Replica:
    """Decide where each file goes, and put there those that this machine already has."""
    is_gateway = folder.node_authority.exists()
    root = _root_of(folder, spec)
    names = (*spec.files, spec.model, spec.drafter, *spec.file_options.values())
    paths = {name: inside(root, name) for name in names}
    held = _held_files(folder)
    for name, file in spec.files.items():
        if file.has_tensors:
            _link(paths[name], own_copy and _counterpart(own_copy.absolute(), spec, name))
        if file in held:
            _carry_over(held[file], paths[name], folder)
    if spec.drafter not in spec.files:
        paths[spec.drafter].unlink(missing_ok=True)
    return Replica(spec, {name: str(path) for name, path in paths.items()}, is_gateway or bool(own_copy))


def _held_files(folder: StateFolder) -> dict[File, Path]:
    return {file: each.path(name) for each in folder.replicas() for name, file in each.spec.files.items()}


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
