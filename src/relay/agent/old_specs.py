"""Brings what earlier releases recorded of models and settings into today's form."""

from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from relay.agent.cluster_spec import recipe_for
from relay.agent.state_folder import StateFolder
from relay.control.changes import precedence
from relay.control.changes.recipes import note_recipe, recipe_of
from relay.control.joining.catalog import Catalog, Phase, Pool
from relay.control.joining.replica import Replica
from relay.control.joining.roster import Roster
from relay.control.joining.settings import DEFAULTS, LONG_AGO, Settings, choice_of
from relay.disk import write_whole
from relay.model.checkpoint import CheckpointError, open_checkpoint


def migrate_record(folder: StateFolder, *, is_serve: bool) -> None:
    """Relay 0.3 and 0.4 had one spec, and no pools. Every gateway makes the same pool of it."""
    last = Replica.found_at(folder.served)
    if last is None or last.spec.id:
        return
    last = replace(last, spec=(spec := last.spec.identified()))
    last = replace(last, is_original=not last.path(spec.model).is_relative_to(folder.files))
    folder.save_replica(last)
    if (roster := folder.roster).gateways and not roster.catalog.pools:
        flags = {name: x for name, usual in DEFAULTS.items() if (x := getattr(last.serving, name)) != usual}
        chosen, pools = choice_of(flags, spec.stamp).chosen, {}
        with suppress(CheckpointError):  # Its files have gone, so it waits to hear from another gateway.
            names = last.names(open_checkpoint(last.path(spec.model), spec.digests))
            pool = Pool(Phase.OPEN, spec.stamp, spec.id, names, is_from_serve=True)
            pools[pool.id] = pool
        folder.save_roster(roster.merge(Roster(catalog=Catalog(pools, settings=Settings(chosen, chosen)))))
    if is_serve:
        write_whole(folder.served, msgspec.json.encode(last))
    else:
        folder.served.unlink()


def with_notes(
    catalog: Catalog, folder: StateFolder, flags: Mapping[str, Any], last_flags: Mapping[str, Any]
) -> Catalog:
    """With those that Relay 0.5 did not make, as far as they can be told. It may still run elsewhere."""
    last = Replica.found_at(folder.served)
    for held in filter(None, (last, *folder.replicas())):
        if not recipe_of(held.spec.id, catalog) and any(
            x.spec == held.spec.id for x in catalog.pools.values()
        ):
            catalog = catalog.merge(Catalog(settings=note_recipe(held.spec.id, recipe_for(held), catalog)))
    notes = _commands_since_serve(catalog)
    asked = max((x for x in catalog.pools.values() if x.is_from_serve), key=lambda x: x.stamp, default=None)
    if asked:
        live = {
            name: catalog.settings.notes[name].value for name in DEFAULTS if name in catalog.settings.notes
        }
        # This release notes a flag as it acts on it. So these were given to 0.5, perhaps after going back.
        unnoted = [precedence.unseen(each, catalog) for each in (live, last_flags)]
        if not precedence.has_seen_any(catalog):
            # An old disk cannot tell which flags are new, so then none is.
            is_latest = last_flags and last and last.spec.id == asked.spec
            unnoted += dict(DEFAULTS), {} if is_latest else dict(flags)
        for each in unnoted:
            notes = notes.merge(precedence.seen(each, LONG_AGO))
        if any(unnoted) and asked.phase in (Phase.CANCELLED, Phase.ABANDONED) and not asked.failure:
            notes = notes.merge(precedence.overruling(asked, catalog, asked.stamp))
    return catalog.merge(Catalog(settings=notes))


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
