"""What a cluster notes of an upgrade from Relay 0.5, so that it can go back, and tell that it has. No I/O.

Going back and a restore both put an old disk on every gateway. The first undoes the later changes of pools,
and the second must not. They differ in which release then starts, and each start leaves a gateway's record.
All is kept in notes, which 0.5 passes on.
"""

from msgspec.structs import replace

from relay.control.joining.catalog import Catalog
from relay.control.joining.merging import Stamped
from relay.control.joining.roster import Roster
from relay.control.joining.settings import DEFAULTS, LONG_AGO, Settings

# Each is followed by a gateway's name.
_STARTED = "start seen by 0.5 "  # The stamp of its latest record in any roster that 0.5 wrote.
_UPGRADED = "upgraded from 0.5 "  # How far the pools had come when it was.


def upgraded(roster: Roster, gateway: str) -> Roster:
    """The roster that 0.5 left on that gateway's disk, with its notes."""
    if not roster.catalog.pools:
        return roster
    values = {_STARTED + name: each.stamp for name, each in roster.current_gateways.items()}
    values[_UPGRADED + gateway] = _progress(roster.catalog)
    notes = {note: Stamped(LONG_AGO, float(value)) for note, value in values.items()}
    return roster.merge(Roster(catalog=Catalog(settings=Settings(notes=notes))))


def has_gone_back_since(copy: Roster, ours: Roster) -> bool:
    """For a copy that this release sealed. Whether 0.5 has since seen every gateway start again."""
    starts = _noted(_STARTED, ours.catalog)
    # One that has been removed may never have started again. If all have been, they are all that can tell.
    shared = ((starts.keys() & ours.current_gateways.keys()) or starts.keys()) & copy.gateways.keys()
    return bool(starts) and all(copy.gateways[name].stamp < starts[name] for name in shared)


def catalog_for_0_5(roster: Roster) -> Catalog:
    """What that release finds in a sealed copy. It serves nothing if it learns of a pool that no gateway has.

    So it finds pools only while a gateway has yet to be upgraded, and none has changed since the first was.
    """
    catalog, upgrades = roster.catalog, _noted(_UPGRADED, roster.catalog)
    tables = catalog.settings.chosen, catalog.settings.notes
    live = Settings(*({name: each[name] for name in each if name in DEFAULTS} for each in tables))
    is_under_way = any(
        name in roster.current_gateways for name in _noted(_STARTED, catalog).keys() - upgrades
    )
    is_as_found = _progress(catalog) == min(upgrades.values(), default=None)
    return replace(catalog if is_under_way and is_as_found else Catalog(), settings=live)


def _progress(catalog: Catalog) -> int:
    """Every step of every change raises it."""
    return sum(1 + pool.phase for pool in catalog.pools.values())


def _noted(prefix: str, catalog: Catalog) -> dict[str, float]:
    notes = catalog.settings.notes.items()
    return {note.removeprefix(prefix): each.value for note, each in notes if note.startswith(prefix)}
