"""Which gateways' coordinators hold each cell. No I/O.

Every gateway holds a cell, and only one if there are enough. Every cell has at least two, at different sites.
The choice is recorded and amended, since a hash would move several for each that came or went.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Set

from relay.cluster.catalog import suffix_of
from relay.cluster.roster import Roster, site_of

LEAST_GATEWAYS = 2
MOST_AMENDMENTS = 3  # For each gateway and cell. No case is known that needs so many.

Holders = dict[str, set[str]]  # Gateways' machines, by cell.


def gateways_of(roster: Roster, pool: str) -> Set[str]:
    """Until that is recorded, all hold a model's first cell, and none a later one."""
    everyone, recorded = roster.current_gateways.keys(), roster.catalog.holders.get(pool)
    if recorded:
        return everyone & recorded.gateways
    return set() if suffix_of(pool) else everyone


def share_out(held: Mapping[str, Collection[str]], live: Set[str]) -> Holders:
    """Changes as little as it can, and nothing of its own result."""
    holders = {cell: set(live).intersection(gateways) for cell, gateways in held.items()}
    for _ in range(MOST_AMENDMENTS * len(live) * len(holders)):
        if not any(amend(holders, live) for amend in (_employ, _even_out, _double_up, _release, _mix_sites)):
            break
    return holders


def _employ(holders: Holders, live: Set[str]) -> bool:
    """A gateway with no cell joins one of those with the fewest."""
    if idle := min(live - _loads(holders).keys(), default=None):
        min(holders.values(), key=lambda own: (len(own), _beside(idle, own))).add(idle)
    return bool(idle)


def _even_out(holders: Holders, _: Set[str]) -> bool:
    poorest, richest = min(holders.values(), key=len), max(holders.values(), key=len)
    if len(richest) - len(poorest) < 2:
        return False
    moved = min(richest - poorest, key=lambda each: (_beside(each, poorest), -_beside(each, richest), each))
    richest.remove(moved)
    poorest.add(moved)
    return True


def _double_up(holders: Holders, live: Set[str]) -> bool:
    poorest, loads = min(holders.values(), key=len), _loads(holders)
    if len(poorest) >= min(LEAST_GATEWAYS, len(live)):
        return False
    poorest.add(min(live - poorest, key=lambda each: (loads[each], _beside(each, poorest), each)))
    return True


def _release(holders: Holders, live: Set[str]) -> bool:
    """One that holds several gives up a cell that can spare it, or hands one to a gateway with fewer."""
    loads = _loads(holders)
    lightest = min(sorted(live), key=loads.__getitem__)
    for gateway in sorted(each for each in loads if loads[each] > 1):
        for own in (each for each in holders.values() if gateway in each):
            spare = max(holders.values(), key=len)
            if len(spare) > LEAST_GATEWAYS:  # If that is another cell, the two are evened out next.
                own.remove(gateway)
                return True
            if loads[gateway] - loads[lightest] > 1 and lightest not in own:
                own.symmetric_difference_update({gateway, lightest})
                return True
    return False


def _mix_sites(holders: Holders, _: Set[str]) -> bool:
    """A cell whose gateways are all at one site trades one, if neither cell is then so."""
    for own in (each for each in holders.values() if not _is_mixed(each)):
        trades = (
            (other, {min(own), each})
            for other in holders.values()
            if min(own) not in other
            for each in sorted(other - own)
        )
        for other, pair in trades:
            if _is_mixed(own ^ pair) and _is_mixed(other ^ pair):
                own.symmetric_difference_update(pair)
                other.symmetric_difference_update(pair)
                return True
    return False


def _loads(holders: Holders) -> Counter[str]:
    return Counter(gateway for own in holders.values() for gateway in own)


def _beside(gateway: str, others: Collection[str]) -> int:
    return sum(site_of(each) == site_of(gateway) for each in others)


def _is_mixed(gateways: Collection[str]) -> bool:
    return len(set(map(site_of, gateways))) > 1
