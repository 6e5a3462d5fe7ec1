"""How machines and gateways are shared out among pools. No I/O."""

from collections.abc import Collection

from relay.control.joining.roster import Roster


def pool_for_joiner(roster: Roster, machine: str) -> str | None:
    """The oldest model's. Another pool that lacks a machine then takes it from there."""
    return roster.catalog.pool_of(machine)


def gateways_of(roster: Roster, pool: str) -> Collection[str]:
    """The machines whose cores hold this pool."""
    return roster.current_gateways.keys()
