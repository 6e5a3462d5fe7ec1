"""Works out which flags of `relay serve` hold, for a cluster from before Relay 0.6, which noted nothing.

It needs every command that was given, so it runs once the gateway has caught up, and not on its disk alone.
The first start that records its notes is the last to come here.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from relay.cluster.catalog import Catalog, Phase
from relay.cluster.joining.replica import Replica
from relay.cluster.settings import DEFAULTS, LONG_AGO, Settings
from relay.control.changes import precedence
from relay.control.changes.recipes import note_recipe, recipe_for, recipe_of
from relay.migrations.names import LAST_SPEC

Flags = Mapping[str, Any]


def migrate_flags(
    catalog: Catalog, folder: Path, held: Iterable[Replica], flags: Flags, last_flags: Flags
) -> Catalog:
    """`flags` are this start's, and `last_flags` those of the last that this disk remembers."""
    asked_for = [pool for pool in catalog.pools.values() if pool.is_from_serve]
    if not asked_for or precedence.has_seen_any(catalog):
        return catalog
    last = Replica.found_at(folder / LAST_SPEC)
    catalog = _with_recipes(catalog, filter(None, (last, *held)))
    notes, asked = _commands_since_serve(catalog), max(asked_for, key=lambda pool: pool.stamp)
    live = {name: note.value for name, note in catalog.settings.notes.items() if name in DEFAULTS}
    # An old disk cannot tell which flags are new, so then none is.
    is_latest = last_flags and last and last.spec.id == asked.spec
    for given in (DEFAULTS, live, last_flags, {} if is_latest else flags):
        notes = notes.merge(precedence.seen(given, LONG_AGO))
    if asked.phase in (Phase.CANCELLED, Phase.ABANDONED) and not asked.failure:
        notes = notes.merge(precedence.overruling(asked, catalog, asked.stamp))
    return catalog.merge(Catalog(settings=notes))


def _with_recipes(catalog: Catalog, replicas: Iterable[Replica]) -> Catalog:
    specs = {pool.spec for pool in catalog.pools.values()}
    for each in replicas:
        if each.spec.id in specs and not recipe_of(each.spec.id, catalog):
            catalog = catalog.merge(Catalog(settings=note_recipe(each.spec.id, recipe_for(each), catalog)))
    return catalog


def _commands_since_serve(catalog: Catalog) -> Settings:
    """Those that left no note."""
    if not (own := precedence.last_of_serve(catalog)):
        return Settings()
    opened = [x for x in catalog.pools.values() if x.lineage == own.lineage and x.phase >= Phase.OPEN]
    served = [pool for pool in catalog.current.values() if pool.lineage == own.lineage]
    if opened and not served:
        removal = precedence.removal(own.lineage, catalog.last_stamp)
        return Settings() if removal.notes.keys() <= catalog.settings.notes.keys() else removal
    unnoted = (pool.stamp for pool in (*opened, *served) if not catalog.settings.due({pool.id}).notes)
    stamp = max(unnoted, default=0)
    return precedence.overruling(own, catalog, stamp) if stamp > own.stamp else Settings()
