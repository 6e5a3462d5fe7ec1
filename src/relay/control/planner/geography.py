"""How far apart the cities are, by the members' own measurements, and the order to visit them in."""

from collections.abc import Iterable, Sequence
from itertools import combinations, pairwise, permutations

from relay.control.plan import Member

UNMEASURED_MS = 1000.0
CLEARLY_SHORTER = 0.9
MIN_SAVING_MS = 10.0  # Between near cities, a tenth is less than the noise of a busy machine.
MAX_ORDERED_SITES = 8  # Beyond that there are too many orders to try.


class Geography:
    def __init__(self, members: Iterable[Member]) -> None:
        self._round_trips_ms: dict[frozenset[str], float] = {}
        for member in members:
            for site, round_trip_ms in member.round_trips_ms.items():
                pair = frozenset((member.peer.site, site))
                # Load only ever adds to a measurement, so the least is the truest.
                self._round_trips_ms[pair] = min(round_trip_ms, self._round_trips_ms.get(pair, round_trip_ms))

    def round_trip_ms(self, a: str, b: str) -> float:
        return 0.0 if a == b else self._round_trips_ms.get(frozenset((a, b)), UNMEASURED_MS)

    def is_measured(self, sites: Iterable[str]) -> bool:
        return all(frozenset(pair) in self._round_trips_ms for pair in combinations(set(sites), 2))

    def order(self, preferred: Sequence[str]) -> Sequence[str]:
        """The shortest tour from the first site, if it is clearly shorter than `preferred`."""
        if len(preferred) > MAX_ORDERED_SITES or not self.is_measured(preferred):
            return preferred
        shortest = min(((preferred[0], *rest) for rest in permutations(preferred[1:])), key=self._tour_ms)
        preferred_ms = self._tour_ms(preferred)
        enough_ms = min(CLEARLY_SHORTER * preferred_ms, preferred_ms - MIN_SAVING_MS)
        return shortest if self._tour_ms(shortest) < enough_ms else preferred

    def _tour_ms(self, sites: Sequence[str]) -> float:
        return sum(self.round_trip_ms(a, b) for a, b in pairwise((*sites, sites[0])))
