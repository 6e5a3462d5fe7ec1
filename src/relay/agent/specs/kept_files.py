"""Puts a model that this gateway was given into the state folder, so that no edit reaches running nodes.

Its template, tokenizer and config are copied. Weights are too large, so they are linked, and checked against
their digests whenever they are read. A drafter decides no token, so it is linked too, if it is still there.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.cluster.joining.manifest import File
from relay.cluster.joining.messages import ClusterSpec
from relay.cluster.joining.replica import Replica
from relay.errors import UserError
from relay.system.disk import FETCHED, inside, is_in_a_fetched_model, write_whole


def root_of(folder: StateFolder, spec: ClusterSpec) -> Path:
    digest = hashlib.sha256(msgspec.json.encode(spec.lasting_files, order="sorted"))
    name = digest.hexdigest()[:16]
    return next(iter(folder.overflow.find(f"{FETCHED}/{name}")), folder.files / name)


def paths_in(folder: StateFolder, spec: ClusterSpec) -> dict[str, Path]:
    root, names = root_of(folder, spec), (*spec.files, spec.model, spec.drafter, *spec.file_options.values())
    return {name: inside(root, name) for name in names}


def can_keep(folder: StateFolder, replica: Replica) -> bool:
    """Whether this machine has every file that decides a token, even if its state folder has moved."""
    spec, paths = replica.spec, paths_in(folder, replica.spec)
    return all(
        any(map(file.is_still_at, dict.fromkeys((paths[name], replica.path(name), replica.original(name)))))
        for name, file in spec.files.items()
        if not spec.only_drafts(name)
    )


def keep(folder: StateFolder, replica: Replica) -> Replica:
    """Blocks. Raises OSError, or UserError if a file is no longer the spec's."""
    spec, paths = replica.spec, paths_in(folder, replica.spec)
    for name, file in spec.files.items():
        path, original = paths[name], replica.original(name)
        if not path.is_symlink() and file.is_at(path):
            continue
        if not (file.has_tensors or spec.only_drafts(name)):
            _copy(replica, name, path)
        elif is_in_a_fetched_model(original):  # That folder may be deleted before this one.
            _share(original, path)
        else:
            link(path, original if original.exists() else None)
    if spec.drafter not in spec.files:
        paths[spec.drafter].unlink(missing_ok=True)
    origins = {name: at for name, at in replica.originals.items() if not is_in_a_fetched_model(Path(at))}
    return replace(replica, paths={name: str(path) for name, path in paths.items()}, origins=origins)


def mend_links(replicas: Iterable[Replica]) -> None:
    """Blocks. Copies of one model share their links, which must lead to a sound one that is still served."""
    sources = defaultdict[tuple[Path, File], set[Path]](set)
    for replica in (each for each in replicas if each.is_original):
        for name, file in replica.spec.lasting_files.items():
            if (path := replica.path(name)).is_symlink() and path != (original := replica.original(name)):
                sources[path, file].add(original)
    for (path, file), originals in sources.items():
        has_a_choice = originals != {path.readlink()}
        if has_a_choice and (sound := next(filter(file.is_still_at, sorted(originals)), None)):
            link(path, sound)


def _copy(replica: Replica, name: str, path: Path) -> None:
    file, original = replica.spec.files[name], replica.original(name)
    for source in (replica.path(name), original):
        if source.is_file() and file.matches(content := source.read_bytes()):
            link(path, None)
            return write_whole(path, content)
    raise UserError(f"{original} has changed or gone")


def _share(source: Path, path: Path) -> None:
    if source != path and source.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        path.hardlink_to(source)


def link(path: Path, original: Path | None) -> None:
    """With no `original`, see that it is no link."""
    if path.is_symlink() and path.readlink() == original:  # A full disk might not take it back.
        return
    if original or path.is_symlink():
        path.unlink(missing_ok=True)
    if original:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(original)
