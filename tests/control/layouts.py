"""Drawn layouts of cities and machines, the rings that the planner makes of them, and the best that exist."""

import math
from collections import Counter
from dataclasses import dataclass
from functools import cache
from itertools import combinations_with_replacement, pairwise, permutations
from random import Random

from tests.control.planning import Cluster


@dataclass
class Layout:
    stages: int
    machines: list[str]  # The city of each, in the order that they join.
    one_way_ms: dict[tuple[str, str], float]

    @classmethod
    def drawn(cls, seed: int) -> "Layout":
        """Cities on one to three continents, with routes up to a third longer than the straight line."""
        rng = Random(seed)
        continents = [(rng.uniform(0, 150), rng.uniform(0, 80)) for _ in range(rng.randint(1, 3))]
        sites = ["syd", "mel", "per", "bri", "lon", "fra", "ams"][: rng.randint(2, 7)]
        places = {site: [each + rng.uniform(-15, 15) for each in rng.choice(continents)] for site in sites}
        ms = {}
        for a, b in combinations_with_replacement(sites, 2):
            ms[a, b] = ms[b, a] = round(math.dist(places[a], places[b]) * rng.uniform(1, 1.33), 1)
        stages, most = rng.randint(2, 5), rng.choice([2, 3, 4, 7])
        machines = [site for site in sites for _ in range(rng.randint(1, most))]
        machines += rng.choices(sites, k=max(stages - len(machines), 0))
        rng.shuffle(machines)
        return cls(stages, machines[:20], ms)

    def trip_ms(self, tour) -> float:
        return sum(self.one_way_ms[hop] for hop in pairwise((*tour, tour[0])))


def settle(cluster: Cluster) -> int:
    """Let time pass until no plan changes. Returns how many generations that made."""
    known, quiet = {plan.generation for plan in cluster.plans.values()}, 0
    before = len(known)
    for _ in range(200):
        cluster.see(idle=cluster.plans)
        known.update(plan.generation for plan in cluster.plans.values())
        if (quiet := 0 if cluster.decide(after_s=20) else quiet + 1) > 2:
            return len(known) - before
    raise AssertionError("the rings never settle")


def planned(layout: Layout, *, one_by_one: bool, fills_all: bool) -> tuple[Cluster, int]:
    """Once it has settled, with the number of planned moves that it took."""
    rings = len(layout.machines) // layout.stages if fills_all else None
    cluster, generations = Cluster(sites=(), rings=rings, stages=layout.stages), 0
    cluster.say("syd-gateway", round_trips_ms={})

    for number, site in enumerate(layout.machines):
        measured = {there: 2 * ms for (here, there), ms in layout.one_way_ms.items() if here == site != there}
        cluster.join(f"{site}{number}", round_trips_ms=measured)
        if one_by_one:
            generations += settle(cluster)
    generations += settle(cluster)
    return cluster, generations - cluster.rings


def mean_trip_ms(layout: Layout, cluster: Cluster) -> float:
    tours = [[spec.worker.site for spec in plan.stages] for plan in cluster.plans.values() if plan.stages]
    return sum(map(layout.trip_ms, tours)) / len(tours)


def best_ms(layout: Layout, rings: int) -> float:
    """The least mean trip of so many rings, by trying every choice of machines in every order."""
    sites, counts = zip(*sorted(Counter(layout.machines).items()), strict=True)
    choices = {
        tuple(map(chosen.count, sites)): min(map(layout.trip_ms, set(permutations(chosen))))
        for chosen in combinations_with_replacement(sites, layout.stages)
        if Counter(chosen) <= Counter(layout.machines)
    }

    @cache
    def least_ms(free: tuple[int, ...], rings: int) -> float:
        if not rings:
            return 0
        left = ((tuple(a - b for a, b in zip(free, used, strict=True)), ms) for used, ms in choices.items())
        return min(ms + least_ms(rest, rings - 1) for rest, ms in left if min(rest) >= 0)

    return least_ms(counts, rings) / rings
