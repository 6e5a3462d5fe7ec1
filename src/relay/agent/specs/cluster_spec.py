"""Writes the `ClusterSpec`, on the gateway that is given a model: its files, checksums and settings."""

import re
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import asdict
from pathlib import Path

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.cluster.catalog import Catalog
from relay.cluster.joining.manifest import File, Range, describe_file
from relay.cluster.joining.messages import ClusterSpec, Layout
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import next_stamp
from relay.control.changes.recipes import Recipe, recipe_for, recipe_of
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint
from relay.model.stored import Extent
from relay.options import ServingOptions
from relay.speculation.drafters.distilled.file import default_path
from relay.system.disk import NAME_PATTERN
from relay.system.terminal import Terminal

Ranges = Mapping[Path, list[Range]]


def write_spec(
    checkpoint: Checkpoint, serving: ServingOptions, layout: Layout, last_stamp: int, terminal: Terminal
) -> Replica:
    """Returns the spec in a replica that points at the original files. See `kept_files`."""
    given = {option: value for option, value in asdict(serving).items() if isinstance(value, Path)}
    roots = {"model": checkpoint.path, **{option: path.absolute() for option, path in given.items()}}
    tensors = _by_file(checkpoint.extents(range(checkpoint.config.layers)))
    headers = _by_file(checkpoint.header_extents)
    drafter = ("drafter", roots["drafter"]) if serving.drafter else ("model", default_path(checkpoint))

    def named(root: str, path: Path) -> str:
        if not re.match(NAME_PATTERN, name := f"{root}/{path.relative_to(roots[root].parent)}"):
            raise UserError(f"joiners could not be sent {str(path)!r}; give a path with a plainer name")
        return name

    paths = {named("model", path): path for path in (*tensors, *headers)}
    paths |= {named(option, path): path for option in given for path in _files_at(roots[option])}
    paths[named(*drafter)] = drafter[1]
    present = {name: path for name, path in paths.items() if path.exists()}
    files = _describe(present, tensors, headers, terminal)
    terminal.wait("Checking the model's weights")
    spec = ClusterSpec(
        stamp=next_stamp(last_stamp, time.time()),
        model=named("model", checkpoint.path),
        digests=checkpoint.digests(),
        drafter=named(*drafter),
        files=files,
        options={option: value for option, value in asdict(serving).items() if option not in given},
        file_options={option: named(option, roots[option]) for option in given},
        layout=layout,
    )
    paths |= {named(root, path): path for root, path in roots.items()}
    places = {name: str(path) for name, path in paths.items()}
    return Replica(spec.identified(), places, is_whole=True, is_original=True)


def recipe_at(folder: StateFolder, spec: str, catalog: Catalog) -> Recipe | None:
    """As the roster notes it, or else as this machine's own record has it."""
    return recipe_of(spec, catalog) or (recipe_for(held) if (held := folder.replica_of(spec)) else None)


def with_options(replica: Replica, recipe: Recipe, stamp: int) -> Replica:
    """Another spec of the same files."""
    spec = replace(replica.spec, stamp=stamp, options=recipe.options, layout=recipe.layout)
    return replace(replica, spec=spec.identified())


def with_origins(replica: Replica, held: Iterable[Replica]) -> Replica:
    """For a spec that was written of files, some of which this machine keeps for other specs."""
    kept = {path: (each, name) for each in held for name, path in each.paths.items()}
    found = {name: kept[path] for name, path in replica.paths.items() if path in kept}
    origins = {name: str(each.original(there)) for name, (each, there) in found.items()}
    owner, _ = found.get(replica.spec.model, (replica, ""))
    return replace(replica, origins=origins, is_original=owner.is_original, is_vetted=owner.is_vetted)


def with_new_drafter(replica: Replica) -> Replica:
    """The replica with a new spec if the drafter's file has appeared, changed or gone."""
    spec, path = replica.spec, replica.original(replica.spec.drafter)
    files = {name: file for name, file in spec.files.items() if name != spec.drafter}
    if path.exists():
        files[spec.drafter] = describe_file(path, (), (), lambda _: None)
    if files == spec.files:
        return replica
    stamp = next_stamp(spec.stamp, time.time())
    return replace(replica, spec=replace(spec, stamp=stamp, files=files))


def _files_at(path: Path) -> Iterator[Path]:
    return (each for each in (sorted(path.iterdir()) if path.is_dir() else [path]) if each.is_file())


def _by_file(extents: Iterable[Extent]) -> Ranges:
    ranges: dict[Path, list[Range]] = defaultdict(list)
    for path, start, stop in extents:
        ranges[path].append((start, stop))
    return ranges


def _describe(
    paths: Mapping[str, Path], tensors: Ranges, headers: Ranges, terminal: Terminal
) -> dict[str, File]:
    done_bytes, total_bytes = 0, sum(path.stat().st_size for path in paths.values())

    def on_hashed(size_bytes: int) -> None:
        nonlocal done_bytes
        done_bytes += size_bytes
        terminal.wait("Making checksums for the machines that will join", done_bytes, total_bytes)

    return {
        name: describe_file(path, tensors.get(path, ()), headers.get(path, ()), on_hashed)
        for name, path in paths.items()
    }
