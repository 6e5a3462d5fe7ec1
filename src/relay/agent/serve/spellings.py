"""A path is the same flag of `relay serve` however it is spelt: `./model`, `model/` or `/srv/model`."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from relay.cluster.catalog import Catalog
from relay.control.changes import precedence
from relay.control.changes.recipes import Recipe


def with_spellings(catalog: Catalog, flags: Mapping[str, Any]) -> Catalog:
    """A known place is also noted as it is spelt now, and in full, as of when it was first seen."""
    for name, value in flags.items():
        if name == "model" or isinstance(value, Path):
            for spelling, stamp in _new_spellings(str(value), precedence.values_seen(name, catalog)).items():
                catalog = catalog.merge(Catalog(settings=precedence.seen({name: spelling}, stamp)))
    return catalog


def _new_spellings(given: str, known: Mapping[str, int]) -> dict[str, int]:
    """A link may lead elsewhere by now, so an old spelling is followed only if it was never noted in full."""
    place, in_full = place_of(given), {stamp for each, stamp in known.items() if Path(each) == place_of(each)}
    stamps = [
        stamp
        for each, stamp in known.items()
        if (Path(each).absolute() if stamp in in_full else place_of(each)) in (place, Path(given).absolute())
    ]
    if not stamps:
        return {}
    spellings = {given, str(place)} if max(stamps) not in in_full and os.path.lexists(place) else {given}
    return dict.fromkeys(spellings - known.keys(), max(stamps))


def changed_flags(one: Recipe, other: Recipe) -> list[str]:
    ours, theirs = (
        {name: place_of(x) if isinstance(x, Path) else x for name, x in each.flags.items()}
        for each in (one, other)
    )
    return [name for name in precedence.FLAGS if ours[name] != theirs[name]]


def place_of(spelling: str | Path) -> Path:
    """Unlike pathlib, this raises nothing for a loop of links, or for an unknown user's `~`."""
    return Path(os.path.realpath(os.path.expanduser(spelling)))  # noqa: PTH111
