"""Adds to a gateway's roster what Relay 0.3 and 0.4 kept elsewhere, or did not record."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.checked_files import read_checked, with_checksum
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import EtcdChoice, Roster
from relay.cluster.settings import DEFAULTS, Settings, choice_of
from relay.migrations.names import LAST_SPEC
from relay.model.checkpoint import CheckpointError, open_checkpoint
from relay.system.disk import FETCHED, write_whole
from relay.transport.tls import Credentials

ROSTER_FILE = "roster.json"


def migrate_roster(folder: Path) -> None:
    roster = read_checked(folder / ROSTER_FILE, Roster) or Roster()
    if not roster.addresses_used and (successors := successors_in(roster)).successors:
        add_to_roster(folder, successors)
    last = Replica.found_at(folder / LAST_SPEC)
    if last is None or last.spec.id:
        return
    is_original = not last.path(last.spec.model).is_relative_to(folder / FETCHED)
    last = replace(last, spec=last.spec.identified(), is_original=is_original)
    write_whole(folder / "specs" / f"{last.spec.id}.json", msgspec.json.encode(last))
    if roster.gateways and not roster.catalog.pools:
        add_to_roster(folder, Roster(catalog=_catalog_of(last), etcd_choice=_etcd_of(last, roster, folder)))
    (folder / LAST_SPEC).unlink()


def add_to_roster(folder: Path, change: Roster) -> None:
    """Fields that today's roster lacks are dropped."""
    roster = read_checked(folder / ROSTER_FILE, Roster) or Roster()
    write_whole(folder / ROSTER_FILE, msgspec.json.format(with_checksum(roster.merge(change))))


def successors_in(roster: Roster) -> Roster:
    """Under Relay 0.3, a gateway was succeeded by whichever last took its address."""
    heirs = {name: roster.holders[each.address] for name, each in roster.gateways.items()}
    return Roster(successors={name: roster.gateways[heir] for name, heir in heirs.items() if name != heir})


def _catalog_of(last: Replica) -> Catalog:
    """Relay 0.3 and 0.4 had one spec, and no pools. Every gateway makes the same pool of it."""
    spec, given = last.spec, {name: getattr(last.serving, name) for name in DEFAULTS}
    chosen = choice_of({name: x for name, x in given.items() if x != DEFAULTS[name]}, spec.stamp).chosen
    pools = {}
    with suppress(CheckpointError):  # Its files have gone, so it waits to hear from another gateway.
        names = last.names(open_checkpoint(last.path(spec.model), spec.digests))
        pool = Pool(Phase.OPEN, spec.stamp, spec.id, names, is_from_serve=True)
        pools[pool.id] = pool
    return Catalog(pools, settings=Settings(chosen, chosen))


def _etcd_of(last: Replica, roster: Roster, folder: Path) -> EtcdChoice:
    """Relay 0.3 named an etcd of the operator's only in the spec."""
    urls, credentials = last.spec.layout.etcd, Credentials(folder / "secrets" / "etcd")
    if roster.etcd_choice.stamp or not urls:
        return roster.etcd_choice
    files = credentials.files if credentials.key.exists() else ()
    return EtcdChoice(last.spec.stamp, urls, tuple(file.read_bytes() for file in files))
