"""What `relay serve` was given, and how its flags become a spec."""

from collections.abc import Collection, Mapping
from dataclasses import asdict, dataclass, replace
from typing import Any

import msgspec
from msgspec import structs

from relay.agent.host.preflight import check_serving, find_model
from relay.agent.host.state_folder import StateFolder
from relay.agent.specs.cluster_spec import with_origins, write_spec
from relay.agent.specs.draft_choice import fetch_sibling, with_draft_model
from relay.cluster.joining.messages import Layout
from relay.cluster.joining.replica import Replica
from relay.control.changes.config import OF_LAYOUT
from relay.control.changes.precedence import FLAGS
from relay.control.changes.recipes import Recipe
from relay.model.checkpoint import Checkpoint
from relay.options import ServingOptions
from relay.system.terminal import Terminal

Words = tuple[str, dict[str, str], int, int | None, tuple[str, ...]]  # MODEL, options, and the layout.


@dataclass(frozen=True)
class ServeCommand:
    model: str
    serving: ServingOptions
    layout: Layout
    checkpoint: Checkpoint | None = None  # If the caller has opened the model, and checked the flags.

    @property
    def recipe(self) -> Recipe:
        return Recipe.of(self.model, self.serving, self.layout)

    @property
    def flags(self) -> dict[str, Any]:
        """Those that concern a pool, as typed. Finding them out opens no file."""
        flags = self.recipe.flags | {"model": self.model}
        return {name: flags[name] for name in FLAGS}

    @property
    def words(self) -> bytes:
        """For `last_flags`."""
        recipe = self.recipe
        options = {name: str(x) for name, x in (recipe.options | recipe.places).items() if name != "model"}
        layout = (getattr(self.layout, name) for name in OF_LAYOUT)
        return msgspec.json.encode((self.model, options, *layout), order="sorted")


def last_flags(folder: StateFolder) -> dict[str, Any]:
    """Those of the last start that this disk remembers, mostly as text. Empty if it remembers none."""
    try:
        model, options, *layout = msgspec.json.decode(folder.serve_command.read_bytes(), type=Words)
    except (OSError, ValueError):
        return {}
    flags = asdict(ServingOptions()) | options | dict(zip(OF_LAYOUT, layout, strict=True), model=model)
    return {name: flags[name] for name in FLAGS}


@dataclass(frozen=True)
class Inheritance:
    """What a spec of `relay serve` takes from the cluster, and not from its flags."""

    flags: Mapping[str, Any]  # In place of those that are overruled.
    held: Replica | None  # The spec that has them.
    paths: Collection[str]  # Those that have been served, which name commits and draft models.
    must_keep_its_spec: bool
    last_flags: Mapping[str, Any]


def spec_of(command: ServeCommand, inherited: Inheritance, last_stamp: int, terminal: Terminal) -> Replica:
    """Blocks, and may fetch a model. It opens no file that an overruled flag names. Raises UserError."""
    recipe, held = command.recipe.with_flags(inherited.flags), inherited.held
    serving, stages, paths = recipe.serving, recipe.layout.stages, inherited.paths
    if command.checkpoint:
        written = write_spec(command.checkpoint, serving, recipe.layout, last_stamp, terminal)
        return structs.replace(written, is_vetted=True)
    repeated = {name for name, value in command.flags.items() if inherited.last_flags.get(name) == str(value)}
    if held and "model" in inherited.flags:
        checkpoint, sibling = held.open(), None
    else:
        sibling = fetch_sibling(command.model, serving, stages)
        checkpoint, hub_id = find_model(command.model, terminal, paths, is_repeated="model" in repeated)
        serving = replace(serving, served_model_name=serving.served_model_name or hub_id)
    if "draft_model" not in inherited.flags:
        serving = with_draft_model(
            serving,
            checkpoint,
            stages,
            terminal,
            paths,
            sibling,
            must_keep_its_spec=inherited.must_keep_its_spec,
            is_repeated="draft_model" in repeated,
        )
    unchecked: dict[str, Any] = dict.fromkeys(
        inherited.flags.keys() & {"draft_model", "drafter"}
    )  # May have gone.
    check_serving(checkpoint, replace(serving, **unchecked), stages, terminal.say)
    written = write_spec(checkpoint, serving, recipe.layout, last_stamp, terminal)
    return with_origins(structs.replace(written, is_vetted=True), [held] if held else [])
