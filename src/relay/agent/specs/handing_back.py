"""A worker hands a spec back, with its template, tokenizer and config, to gateways that have all lost it.

The worker is not trusted. The spec's id, which is on the roster, vouches for the files. What the id does not
cover, the gateway works out again.
"""

from pathlib import Path

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.specs.kept_files import keep, link, paths_in, root_of
from relay.cluster.joining.messages import ClusterSpec, HandedBack
from relay.cluster.joining.replica import Replica
from relay.control.changes.recipes import Recipe
from relay.errors import UserError
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.file import default_path
from relay.system.disk import is_in_a_fetched_model, write_whole


def to_hand_back(replica: Replica) -> HandedBack:
    """Raises OSError."""
    return HandedBack(replica.spec, {name: replica.path(name).read_bytes() for name in _copied(replica.spec)})


def is_genuine(handed: HandedBack, id: str) -> bool:
    spec = handed.spec
    are_sound = (spec.files[name].matches(handed.contents.get(name, b"")) for name in _copied(spec))
    return spec.identified().id == id and all(are_sound)


def take_back(folder: StateFolder, handed: HandedBack, recipe: Recipe) -> Replica:
    """Blocks. For one that is genuine. Raises UserError, CheckpointError or OSError."""
    spec = replace(handed.spec, files=handed.spec.lasting_files, drafter="drafter/unknown")
    weights = {name: _weights(folder, spec, name, recipe) for name, x in spec.files.items() if x.has_weights}
    paths = paths_in(folder, spec)
    for name in _copied(spec):
        link(paths[name], None)
        write_whole(paths[name], handed.contents[name])

    def kept(spec: ClusterSpec) -> Replica:
        places = {name: str(weights.get(name) or _place(name, recipe)) for name in paths_in(folder, spec)}
        is_original = not any(map(is_in_a_fetched_model, weights.values()))
        return keep(folder, Replica(spec, places, is_whole=True, is_original=is_original))

    checkpoint = open_checkpoint(kept(spec).path(spec.model))
    beside = default_path(checkpoint).relative_to(root_of(folder, spec).absolute())
    drafter = spec.file_options.get("drafter", str(beside))
    return kept(replace(spec, digests=checkpoint.digests(), drafter=drafter))


def _copied(spec: ClusterSpec) -> list[str]:
    return [name for name, file in spec.files.items() if not (file.has_weights or spec.only_drafts(name))]


def _place(name: str, recipe: Recipe) -> Path:
    """Where the operator gave that file."""
    option, _, rest = name.partition("/")
    return Path(recipe.places.get(option, recipe.places["model"])).parent / rest


def _weights(folder: StateFolder, spec: ClusterSpec, name: str, recipe: Recipe) -> Path:
    file, given = spec.files[name], _place(name, recipe)
    held = (x.original(at) for x in folder.replicas() for at, same in x.spec.files.items() if same == file)
    if found := next(filter(file.is_still_at, (given, *held)), None):
        return found
    raise UserError(f"{given} has changed or gone")
