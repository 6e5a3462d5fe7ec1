"""How each spec was made, as the roster notes it. No I/O.

A spec lists a checksum for every few megabytes, so only the machines that use it have it. Its recipe is a
line long, and is wherever the roster is. From that, a gateway that has missed a spec can make it again.
"""

from collections.abc import Mapping
from dataclasses import asdict
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.cluster.catalog import Catalog
from relay.cluster.joining.messages import Layout
from relay.cluster.joining.replica import Replica
from relay.cluster.settings import Settings, noting
from relay.control.changes.config import OF_CLUSTER, OF_LAYOUT
from relay.options import ServingOptions


class Recipe(Struct, frozen=True, array_like=True):
    places: dict[str, str]  # Of `model` and of each option's file, on the gateway that was given them.
    options: dict[str, Any]  # As a spec's.
    layout: Layout

    @classmethod
    def of(cls, model: str, serving: ServingOptions, layout: Layout) -> "Recipe":
        return cls({}, {}, layout).with_flags(asdict(serving) | {"model": Path(model)})

    @property
    def serving(self) -> ServingOptions:
        files: dict[str, Any] = {name: Path(place) for name, place in self.places.items() if name != "model"}
        return ServingOptions(**self.options, **files)

    @property
    def flags(self) -> dict[str, Any]:
        """Every one that concerns a pool, by its field's name."""
        serving = {name: value for name, value in asdict(self.serving).items() if name not in OF_CLUSTER}
        layout = {name: getattr(self.layout, name) for name in OF_LAYOUT}
        return serving | layout | {"model": Path(self.places["model"])}

    @property
    def machines(self) -> int:
        """How many workers all its rings would take."""
        return self.layout.stages * (self.layout.rings or 1) * (2 if self.serving.standby else 1)

    def with_flags(self, flags: Mapping[str, Any]) -> "Recipe":
        given = {name: Path(place) for name, place in self.places.items()} | self.options | dict(flags)
        layout = replace(self.layout, **{name: given.pop(name) for name in OF_LAYOUT if name in given})
        places = {name: str(value) for name, value in given.items() if isinstance(value, Path)}
        rest = (name for name in given if name not in (*places, *OF_CLUSTER))
        options = {name: given[name] for name in rest if given[name] != getattr(ServingOptions, name)}
        return Recipe(places, options, layout)


def recipe_for(replica: Replica) -> Recipe:
    spec = replica.spec
    places = {option: replica.original(name) for option, name in spec.file_options.items()}
    return Recipe.of(str(replica.original(spec.model)), replica.serving, spec.layout).with_flags(places)


def recipe_of(spec: str, catalog: Catalog) -> Recipe | None:
    """The latest, since files may move."""
    prefix, settings = _prefix(spec), catalog.settings
    notes = sorted(note for note in settings.notes if note.startswith(prefix))
    latest = max(notes, key=settings.stamp_of, default=None)
    return msgspec.json.decode(latest.removeprefix(prefix), type=Recipe) if latest else None


def note_recipe(spec: str, recipe: Recipe, catalog: Catalog) -> Settings:
    """Returns a change, to be merged."""
    note = _prefix(spec) + msgspec.json.encode(recipe, order="sorted").decode()
    return Settings() if recipe == recipe_of(spec, catalog) else noting([note], catalog.last_stamp + 1)


def _prefix(spec: str) -> str:
    return f"recipe {spec} "
