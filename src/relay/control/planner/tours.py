"""Searches for the cities that make a ring's trip shortest. See journal/short-rings.md."""

from collections import Counter
from functools import lru_cache
from typing import NamedTuple

from relay.control.planner.geography import Geography

Tour = tuple[str, ...]  # The city of each stage.

PATHS_A_STAGE = 1024  # That the search looks at. It is exhaustive for four stages in five cities.
SEARCHES_A_RING = 32  # That choosing a new ring may spend on the rings that are to follow it.


class _Path(NamedTuple):
    """The lesser of two is the better."""

    trip_ms: float
    outside_main_city: int
    moved_stages: int
    tour: Tour


def shortest_move(geography: Geography, tour: Tour, free: Counter[str]) -> Tour:
    """The best tour in which each stage stays where it is, or goes to a free machine."""
    return _shortest(geography, tour, _usable(free, len(tour)))[0]


def next_ring(geography: Geography, stages: int, free: Counter[str], rings: int) -> Tour:
    """The first of so many new rings: the shortest may leave only distant machines for the others."""

    def candidates(left: Counter[str]) -> list[Tour]:
        return _shortest(geography, (None,) * stages, _usable(left, stages))

    def total_ms(tour: Tour) -> float:
        tours, left = [tour], free - Counter(tour)
        while len(tours) < rings:
            tours.append(candidates(left)[0])
            left -= Counter(tours[-1])
        return sum(map(geography.trip_ms, tours))

    tried = candidates(free)[: max(SEARCHES_A_RING // max(rings - 1, 1), 1)]
    return min(tried, key=total_ms) if len(tried) > 1 else tried[0]


def _usable(free: Counter[str], stages: int) -> tuple[tuple[str, int], ...]:
    return tuple((site, min(count, stages)) for site, count in sorted(free.items()) if count > 0)


@lru_cache(maxsize=1024)  # The planner asks the same at every tick.
def _shortest(
    geography: Geography, present: tuple[str | None, ...], free: tuple[tuple[str, int], ...]
) -> list[Tour]:
    """A beam search, stage by stage. Best first, and one tour for each choice of machines."""
    tours: list[Tour] = [()]
    for here in present:
        paths = []
        for tour in tours[: max(PATHS_A_STAGE // (len(free) + 1), 1)]:
            taken = [site for site, was in zip(tour, present, strict=False) if site != was]
            sites = {site for site, count in free if count > taken.count(site)} | ({here} if here else set())
            for site in sites:
                longer = (*tour, site)
                outside = len(longer) - max(map(longer.count, longer))
                paths.append(_Path(geography.trip_ms(longer), outside, len(taken) + (site != here), longer))
        tours = [path.tour for path in sorted(paths)]
    best: dict[Tour, Tour] = {}
    for tour in tours:
        best.setdefault(tuple(sorted(tour)), tour)
    return list(best.values())[:SEARCHES_A_RING]
