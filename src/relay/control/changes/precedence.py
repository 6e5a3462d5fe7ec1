"""Which flags of `relay serve` hold, and which a command has overruled. No I/O.

There is one rule: a flag holds if the cluster first saw its value after the last command that set it.
So no reboot and no old disk undoes a command, and a flag that no command has set always holds.

A command is stamped with the time. What `relay serve` does is stamped just after the last thing that it
knows of. So it never outranks a command that it has missed, however cut off it was when it started.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any

from relay.cluster.catalog import Catalog, Phase, Pool, give_same_tokens
from relay.cluster.settings import DEFAULTS, MOST, Settings, check_timeouts, choice_of, noting
from relay.control.changes.config import OF_POOL
from relay.control.changes.recipes import recipe_of
from relay.options import LiveOptions, ServingOptions

# These belong to one model. Whatever chooses a model sets them all.
OF_MODEL = (
    *("model", "served_model_name", "chat_template", "draft_model", "drafter"),
    *("quantize", "kv_cache_dtype", "max_model_len", "override_generation_config"),
)
ONLY_FLAGS = ("drafter", "override_generation_config")  # No command takes these.
FLAGS = (*OF_MODEL, *OF_POOL)


def commanded(names: Iterable[str], lineage: int, stamp: int) -> Settings:
    """This and the next two return a change, to be merged."""
    return noting((_command_note(name, lineage) for name in names), stamp)


def removal(lineage: int, stamp: int) -> Settings:
    return commanded((*OF_MODEL, "removed"), lineage, stamp)


def seen(flags: Mapping[str, Any], stamp: int) -> Settings:
    return noting((_serve_note(name, value) for name, value in flags.items()), stamp)


def unseen(flags: Mapping[str, Any], catalog: Catalog) -> dict[str, Any]:
    notes = catalog.settings.notes
    return {name: value for name, value in flags.items() if _serve_note(name, value) not in notes}


def values_seen(name: str, catalog: Catalog) -> dict[str, int]:
    """A flag's, as text, each with when it was first seen. Not its default."""
    prefix = _serve_note(name, "")
    notes = (note for note in catalog.settings.notes if note.startswith(prefix) and note != prefix)
    return {note.removeprefix(prefix): catalog.settings.stamp_of(note) for note in notes}


def has_seen_any(catalog: Catalog) -> bool:
    return any(note.startswith("serve ") for note in catalog.settings.notes)


def has_commands(lineage: int, catalog: Catalog) -> bool:
    return any(catalog.settings.stamp_of(_command_note(name, lineage)) for name in FLAGS)


def overruled(flags: Mapping[str, Any], lineages: Collection[int], catalog: Catalog) -> set[str]:
    """Of flags that the catalog has seen. A model that `relay serve` once had counts, as well as these."""
    lineages = {*lineages, *(pool.lineage for pool in catalog.pools.values() if pool.is_from_serve)}
    stamp_of = catalog.settings.stamp_of

    def first_seen(name: str) -> int:
        """A new MODEL comes with the flags that belong to a model, for as long as it is given."""
        names = {name, "model"} & flags.keys() if name in OF_MODEL else {name}
        return max(stamp_of(_serve_note(each, flags[each])) for each in names)

    def last_command(name: str) -> int:
        return max(stamp_of(_command_note(name, lineage)) for lineage in lineages)

    return {name for name in flags if first_seen(name) <= last_command(name)}


def live_change(options: LiveOptions, catalog: Catalog) -> Settings:
    """What these flags do to the live settings. Raises UserError.

    A choice of `relay serve` is also noted under the setting's own name, so any other is a command's.
    """
    settings, stamp = catalog.settings, catalog.last_stamp + 1
    flags = {name: float(min(getattr(options, name), MOST)) for name in DEFAULTS}
    change = seen(unseen(flags, catalog), stamp)
    for name in flags:
        if (last := settings.chosen.get(name)) and last != settings.notes.get(name):
            change = change.merge(commanded([name], 0, last.stamp))
    holding = flags.keys() - overruled(flags, [0], catalog.merge(Catalog(settings=change)))
    values = {name: flags[name] for name in holding if flags[name] != getattr(settings.options, name)}
    check_timeouts(values)
    chosen = choice_of(values, stamp).chosen
    return change.merge(Settings(chosen, notes=chosen))


def last_of_serve(catalog: Catalog) -> Pool | None:
    """The latest pool that `relay serve` has asked for, unless that was given up."""
    kept = (pool for pool in catalog.pools.values() if pool.phase not in (Phase.CANCELLED, Phase.ABANDONED))
    return max((pool for pool in kept if pool.is_from_serve), key=lambda pool: pool.stamp, default=None)


def overruling(pool: Pool, catalog: Catalog, stamp: int) -> Settings:
    """That a command has chosen what is served, rather than this pool of `relay serve`."""
    served = next((each for each in catalog.current.values() if each.lineage == pool.lineage), None)
    return commanded(_differences(pool, served, catalog), pool.lineage, stamp)


def _differences(one: Pool, other: Pool | None, catalog: Catalog) -> set[str]:
    """The flags that a change from one pool to the other sets. All, if that cannot be told."""
    recipes = [found for each in (one, other) if each and (found := recipe_of(each.spec, catalog))]
    if other is None or len(recipes) < 2:
        return set(FLAGS)
    ours, theirs = ({name: getattr(x, "name", x) for name, x in each.flags.items()} for each in recipes)
    names = {name for name in FLAGS if ours[name] != theirs[name]}
    is_other_model = not give_same_tokens(one.spec, other.spec) or names.intersection(OF_MODEL)
    return names.union(OF_MODEL) if is_other_model else names


def _command_note(name: str, lineage: int) -> str:
    return f"command {lineage} {name}"


def _serve_note(name: str, value: Any) -> str:
    if value == getattr(ServingOptions, name, None):
        value = ""
    elif isinstance(value, float):
        value = min(value, MOST)
    return f"serve {name} {','.join(value) if isinstance(value, tuple) else value}"
