"""This machine's copies of its pools' files, with a record of each spec.

Each set of files has a folder of its own, so none is ever left over from another spec, and none that is in
use is changed. A folder goes only once no record names it.
"""

import asyncio
from collections import Counter
from collections.abc import Iterator, Set
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path, PurePosixPath
from typing import get_args, get_type_hints

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.specs.cluster_spec import recipe_at, with_new_drafter
from relay.agent.specs.kept_files import keep, link, mend_links, paths_in, root_of
from relay.cluster.catalog import Catalog
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.manifest import File
from relay.cluster.joining.messages import ClusterSpec
from relay.cluster.joining.replica import CannotWriteError, Fetcher, NoSoundCopyError, Replica
from relay.control.changes.recipes import Recipe
from relay.errors import UserError
from relay.options import ServingOptions
from relay.system.disk import FETCHED, inside, remove_digests
from relay.system.terminal import Terminal

ASK_AGAIN_S = 2.0


class ModelFiles:
    def __init__(
        self, folder: StateFolder, own_copy: Path | Replica | None = None, *, is_copy_new: bool = False
    ) -> None:
        self._folder, self._own_copy, self._is_copy_new = folder, own_copy, is_copy_new
        self.replicas: dict[str, Replica] = {}  # By spec. These have been checked since the agent started.
        self.unannounced: set[str] = set()  # Specs that were written here, and have yet to be in any update.
        self.unsound: dict[str, str] = {}  # By spec, why no gateway could give us its files.
        self._drafters_written_ns: dict[str, int | None] = {}
        self._roots: dict[str, Path] = {}  # By spec, from when its fetch begins.
        self._fetching = Counter[str]()

    def use(self, replica: Replica) -> None:
        """Raises OSError."""
        self._folder.save_replica(replica)
        self.replicas = self.replicas | {replica.spec.id: replica}

    def note_vetted(self, spec: str) -> None:
        """Raises OSError."""
        if held := self.replicas.get(spec):
            self.use(replace(held, is_vetted=True))
        elif record := self.record_of(spec):
            self._folder.save_replica(replace(record, is_vetted=True))

    def record_of(self, spec: str) -> Replica | None:
        return self._folder.replica_of(spec)

    def records(self) -> list[Replica]:
        """The latest is first."""
        return self._folder.replicas()[::-1]

    def recipe_of(self, spec: str, catalog: Catalog) -> Recipe | None:
        return recipe_at(self._folder, spec, catalog)

    async def announce(self, replica: Replica) -> None:
        """For a spec that has just been written. Raises OSError or UserError."""
        self.unannounced.add(replica.spec.id)
        with self._writing(replica.spec):
            self.use(await asyncio.to_thread(keep, self._folder, replica))

    async def adopt(self, spec: ClusterSpec, terminal: Terminal, *, has_source: bool = True) -> None:
        """Check a spec's files, and fetch what they lack. Raises UserError, and then nothing has changed."""
        try:
            with self._writing(spec):
                self.use(await self._gather(spec, terminal, has_source=has_source))
            self.unsound.pop(spec.id, None)
        except NoSoundCopyError as error:
            self.unsound[spec.id] = str(error)
            raise
        finally:
            self._is_copy_new = False

    @contextmanager
    def _writing(self, spec: ClusterSpec) -> Iterator[None]:
        self._roots[spec.id] = root_of(self._folder, spec)
        self._fetching[spec.id] += 1
        try:
            yield
        finally:
            self._fetching -= Counter([spec.id])

    async def _gather(self, spec: ClusterSpec, terminal: Terminal, *, has_source: bool) -> Replica:
        if given := self._given(spec):
            if found := await asyncio.to_thread(self._if_intact, given):
                return found
            if not has_source or len(self._folder.roster.current_gateways) == 1:
                model = given.original(spec.model)
                raise NoSoundCopyError(f"{model} has changed or gone, and no other gateway has it")
        if self._own_copy and (self._is_copy_new or not self._has_fetched_weights(spec)):
            with suppress(UserError):  # It is a copy of another model.
                return await copy_files(self._folder, spec, self._own_copy, terminal)
        return await copy_files(self._folder, spec, None, terminal)

    def _given(self, spec: ClusterSpec) -> Replica | None:
        """If the operator gave this machine its files, be it for another spec."""
        for held in (self._folder.replica_of(spec.id), *reversed(self._folder.replicas())):
            if held and held.is_original and held.spec.lasting_files == spec.lasting_files:
                _check_options(spec)
                paths = {name: str(path) for name, path in paths_in(self._folder, spec).items()}
                return replace(held, spec=spec, paths=paths | held.paths)
        return None

    def _if_intact(self, given: Replica) -> Replica | None:
        try:
            with suppress(OSError):  # With no room for copies, it goes on as it was.
                given = keep(self._folder, given)
        except UserError:
            return None
        return given if given.is_intact() else None

    def _has_fetched_weights(self, spec: ClusterSpec) -> bool:
        paths = (inside(self._roots[spec.id], name) for name, file in spec.files.items() if file.has_tensors)
        return any(path.exists() and not path.is_symlink() for path in paths)

    def look_after_links(self) -> None:
        """Blocks. Raises OSError."""
        if not self._fetching:
            mend_links(self.replicas.values())

    async def look_for_new_drafters(self) -> None:
        for id, replica in self.replicas.items():
            path = replica.original(replica.spec.drafter)
            written_ns = path.stat().st_mtime_ns if replica.is_original and path.exists() else None
            if replica.is_original and written_ns != self._drafters_written_ns.get(id, 0):
                revised = await asyncio.to_thread(with_new_drafter, replica)
                if self.replicas.get(id) is replica:
                    if (kept := replica.path(replica.spec.drafter)) != path:
                        link(kept, path if written_ns is not None else None)
                    self.use(revised)
                    self._drafters_written_ns[id] = written_ns

    def keep_only(self, specs: Set[str]) -> bool:
        """False if it is too soon. Other whole specs stay until these are here, as they may share files."""
        self.unsound = {id: why for id, why in self.unsound.items() if id in specs}
        awaited = specs - self.replicas.keys()
        if awaited - self._roots.keys() or self._fetching.keys() - specs:
            return False
        for id in () if awaited else self._folder.recorded_specs() - specs - self.unannounced:
            self.replicas = {other: each for other, each in self.replicas.items() if other != id}
            self._folder.record_of(id).unlink(missing_ok=True)
        paths = [Path(path) for each in self._folder.replicas() for path in each.paths.values()]
        own = [self._own_copy] if isinstance(self._own_copy, Path) else []
        for files in self._folder.files, *self._folder.overflow.find(FETCHED):
            remove_digests(files, but_holding=[*paths, *own, *(self._roots[id] for id in awaited)])
        return True


async def copy_to_start(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> Replica:
    """As a machine joins. If the spec is replaced meanwhile, no gateway may have the rest of its files."""
    with closing(ControlServers(folder.worker)) as control_servers:
        while True:
            copying = asyncio.create_task(copy_files(folder, spec, own_copy, terminal))
            try:
                later = await _later_spec(control_servers, folder, spec, while_running=copying)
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
    try:
        return await _fetch(folder, spec, own_copy, terminal)
    except (OSError, CannotWriteError):
        if not (folder.identity and folder.identity.is_front):  # Any other machine needs room for weights.
            raise
    (folder.overflow.open() / FETCHED / root_of(folder, spec).name).mkdir(parents=True, exist_ok=True)
    return await _fetch(folder, spec, own_copy, terminal)


async def _fetch(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | None, terminal: Terminal
) -> Replica:
    replica = _place(folder, spec, own_copy)
    what = (
        f"Checking {own_copy}"
        if own_copy
        else "Fetching the model" + ("" if replica.is_whole else "'s tokenizer")
    )
    with closing(ControlServers(folder.worker)) as control_servers:
        fetcher = Fetcher(replica, control_servers, folder.worker.gateways)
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
    control_servers: ControlServers,
    folder: StateFolder,
    spec: ClusterSpec,
    while_running: asyncio.Task[Replica],
) -> ClusterSpec | None:
    while not (await asyncio.wait([while_running], timeout=ASK_AGAIN_S))[0]:
        with suppress(NoAnswerError):
            latest = await asyncio.to_thread(
                control_servers.ask_any, folder.worker.gateways(), "spec", ClusterSpec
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


def _place(folder: StateFolder, spec: ClusterSpec, own_copy: Path | None) -> Replica:
    """Decide where each file goes, and put there those that this machine already has."""
    is_gateway = folder.node_authority.exists()
    paths, held = paths_in(folder, spec), _held_files(folder)
    for name, file in spec.files.items():
        if file.has_tensors:
            link(paths[name], own_copy and _counterpart(own_copy.absolute(), spec, name))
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
