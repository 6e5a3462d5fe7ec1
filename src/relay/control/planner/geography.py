"""How far apart the cities are, by the members' own measurements, and the order to visit them in."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import combinations, pairwise, permutations

from relay.cluster.plan import Member

UNMEASURED_MS = 1000.0
CLEARLY_SHORTER = 0.92
MIN_SAVING_MS = 5.0  # Between near cities, that share is less than the noise of a busy machine.
MAX_ORDERED_SITES = 8  # Beyond that there are too many orders to try.


class Geography:
    def __init__(self, round_trips_ms: Iterable[tuple[tuple[str, str], float]]) -> None:
        self._round_trips_ms = dict(round_trips_ms)

    def round_trip_ms(self, a: str, b: str) -> float:
        return 0.0 if a == b else self._round_trips_ms.get((a, b), UNMEASURED_MS)

    def is_measured(self, sites: Iterable[str]) -> bool:
        return all(pair in self._round_trips_ms for pair in combinations(set(sites), 2))

    def trip_ms(self, sites: Sequence[str]) -> float:
        """Once round. Rounded, so that a tour is no longer for beginning elsewhere."""
        return round(sum(self.round_trip_ms(a, b) for a, b in pairwise((*sites, sites[0]))) / 2, 3)

    def is_clearly_shorter(self, tour: Sequence[str], other: Sequence[str]) -> bool:
        other_ms = self.trip_ms(other)
        return self.trip_ms(tour) < min(CLEARLY_SHORTER * other_ms, other_ms - MIN_SAVING_MS)

    def order(self, preferred: Sequence[str]) -> Sequence[str]:
        """The shortest tour from the first site, if it is clearly shorter than `preferred`."""
        if len(preferred) > MAX_ORDERED_SITES or not self.is_measured(preferred):
            return preferred
        shortest = min(((preferred[0], *rest) for rest in permutations(preferred[1:])), key=self.trip_ms)
        return shortest if self.is_clearly_shorter(shortest, preferred) else preferred


_interned = lru_cache(maxsize=4)(Geography)


def geography_of(members: Iterable[Member]) -> Geography:
    """The same object for as long as the measurements are the same, so that searches can be remembered."""
    least_ms: dict[tuple[str, str], float] = {}
    for member in members:
        here = member.peer.site
        for site, ms in member.round_trips_ms.items():
            # Load only ever adds to a measurement, so the least is the truest.
            least_ms[here, site] = least_ms[site, here] = min(ms, least_ms.get((here, site), ms))
    return _interned(frozenset(least_ms.items()))
