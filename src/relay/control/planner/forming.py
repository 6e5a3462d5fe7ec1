"""Makes new rings of the workers that have joined: through the cities of `--sites`, or else the shortest."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import partial
from operator import attrgetter
from statistics import harmonic_mean

from msgspec import structs

from relay.cluster.plan import Member, Peer, Plan, View
from relay.control.planner.decision import Decision, eligible_workers
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import (
    ABOUT_AS_LARGE,
    CLEARLY_SLOWER,
    affordable_pages,
    can_hold,
    fitting_order,
    offered_bytes,
    spec_for,
    split,
    split_with_drafting_machine,
)
from relay.control.planner.tours import Tour, next_ring

# After the latest worker has arrived, a ring waits this long for what it still lacks:
SETTLE_S = 2.0  # Round trips, a drafting machine, or nearer workers if no cities are named.
AWAIT_SITES_S = 10.0  # Cities that the operator has named. A later one is given its stage when it comes.
MAX_WAIT_S = 30.0  # Since there were enough workers, however often another arrives.
HEAVY_DRAFTING_SHARE = 0.4  # Of a stage's work. A sibling takes that, and a head does not.


def form_ring(decision: Decision, *, is_one_moving: bool) -> bool:
    """Add one ring, if there are workers for it and nothing better is worth waiting for."""
    available = _available(decision)
    if not (rings := _rings_to_come(decision, available)):
        return False
    choose = _spread if decision.settings.sites else partial(_quickest, rings=rings)
    chosen = choose(decision, available)
    present_s = sorted((decision.liveness.present_for_s(worker.peer) for worker in available), reverse=True)
    wait_s = math.inf if is_one_moving else _wait_s(decision, chosen)  # A move changes which are free.
    if present_s[-1] < wait_s and present_s[len(chosen) - 1] < MAX_WAIT_S:
        return False
    workers, settings = _fitting(chosen, available, decision.settings), decision.settings
    if workers is None:
        return False
    drafting = _drafting_machine(decision, workers)
    if drafting and (ranges := split_with_drafting_machine(drafting, workers, settings)):
        workers = [drafting, *workers]
    else:
        ranges = split(workers, settings)
    decision.put(_with_named_homes(decision, _plan(decision.unused_ring, workers, ranges, settings)))
    return True


def split_again(
    decision: Decision, ring: int, survivors: Sequence[Member], others: Sequence[Member]
) -> Plan | None:
    """A ring of as many of these workers as were asked for, or else of fewer, if they can hold the model."""
    old, settings = decision.plans[ring], decision.settings
    former = old.former or tuple(spec.worker for spec in old.stages)
    preferred = _in_former_places(former, [*survivors, *sorted(others, key=offered_bytes, reverse=True)])
    if not (workers := most_that_fit(preferred[: settings.stages], [*survivors, *others], settings)):
        return None
    plan = _plan(ring, workers, split(workers, settings), settings)
    if decision.is_short(plan):
        return structs.replace(plan, former=former)
    return _with_named_homes(decision, plan)


def in_this_order(ring: int, workers: Sequence[Member], settings: Settings) -> Plan | None:
    ranges = split(workers, settings)
    return structs.replace(_plan(ring, workers, ranges, settings), is_reordered=True) if ranges else None


def _in_former_places(former: Sequence[Peer], workers: Sequence[Member]) -> list[Member]:
    """Each keeps its place, and so most of its layers and pages. A newcomer takes one in its own city."""
    places, left = dict[int, Member](), list(workers)
    for likeness in (attrgetter("name"), attrgetter("site"), lambda _: None):
        for at, peer in enumerate(former):
            alike = (each for each in left if likeness(each.peer) == likeness(peer))
            if at not in places and (worker := next(alike, None)):
                left.remove(places.setdefault(at, worker))
    return [*(places[at] for at in sorted(places)), *left]


def most_that_fit(
    preferred: Sequence[Member], available: Sequence[Member], settings: Settings
) -> list[Member] | None:
    """A machine that is too small for any stage is left out."""
    workers = list(preferred)
    while workers and not (found := _fitting(workers, available, settings)):
        workers.remove(min(workers, key=offered_bytes))
    return found if workers else None


def _fitting(
    preferred: Sequence[Member], available: Sequence[Member], settings: Settings
) -> list[Member] | None:
    """The preferred workers, with the smallest changed for larger ones until the model fits."""
    workers = list(preferred)
    others = sorted((each for each in available if each not in workers), key=offered_bytes)
    while not (found := fitting_order(workers, settings)):
        smallest = min(workers, key=offered_bytes)
        if not others or offered_bytes(others[-1]) <= offered_bytes(smallest):
            return None
        workers[workers.index(smallest)] = others.pop()
    return found


def _plan(ring: int, workers: Sequence[Member], ranges: list[range] | None, settings: Settings) -> Plan:
    assert ranges, workers
    work = list(zip(workers, ranges, strict=True))
    specs = tuple(spec_for(worker, layers) for worker, layers in work)
    pages = min(affordable_pages(worker, layers, settings) for worker, layers in work)
    return Plan(ring, version=0, generation=0, stages=specs, capacity_pages=pages)


def _with_named_homes(decision: Decision, plan: Plan) -> Plan:
    """If a city that the operator has named is missing, the stages' homes are as if it were there."""
    stages, named = decision.settings.stages, decision.settings.sites
    present = {member.peer.site for member in decision.view.members.values() if member.role == "worker"}
    if present.issuperset(named[:stages]):
        return plan
    homes = [named[at] for at in sorted(stage % len(named) for stage in range(stages))]
    homes = homes[:1] * (len(plan.stages) - stages) + homes  # A drafting machine goes before the first.
    specs = (structs.replace(spec, home=home) for spec, home in zip(plan.stages, homes, strict=True))
    return structs.replace(plan, stages=tuple(specs))


def _wants_drafting_machine(settings: Settings) -> bool:
    is_heavy = (
        settings.footprint.first.work_in_layers >= HEAVY_DRAFTING_SHARE * settings.layers / settings.stages
    )
    return (
        is_heavy
        and settings.first_stage_layers is None  # A distilled drafter reads those layers' output.
        and not settings.standby
        and settings.rings in (None, 1)
        and settings.stages < settings.layers
    )


def _drafting_machine(decision: Decision, workers: Sequence[Member]) -> Member | None:
    """One to go before the first stage, with one layer, if drafting is heavy. Its city must keep a spare."""
    settings, site = decision.settings, workers[0].peer.site
    if not _wants_drafting_machine(settings):
        return None
    left = [each for each in decision.spares() if each not in workers]
    if settings.rings is None and _sites(workers) <= _sites(left):
        return None  # They would serve as a twin, which gains more.
    free = [each for each in left if each.peer.site == site]
    return free[0] if len(free) > 1 and can_hold(free[0], range(1), settings) else None


def _sites(workers: Iterable[Member]) -> Counter[str]:
    return Counter(worker.peer.site for worker in workers)


def _available(decision: Decision) -> list[Member]:
    """The workers that a new ring may take, largest first."""
    settings, promised = decision.settings, decision.promised()
    workers = (each for each in decision.spares() if each.peer not in promised)
    return sorted(workers, key=lambda each: -affordable_pages(each, range(settings.layers), settings))


def _places(workers: Iterable[Member], settings: Settings, kept: int) -> Counter[str]:
    """How many stages each city can run, with their twins, if it keeps so many spares."""
    counts = Counter(worker.peer.site for worker in workers)
    return +Counter({site: (count - kept) // (1 + settings.standby) for site, count in counts.items()})


def why_no_new_ring(view: View, settings: Settings) -> str | None:
    """For an operator who has added a ring's worth of machines, and sees them all idle."""
    assigned = {spec.worker for plan in view.plans.values() for spec in plan.stages}
    free = [each for each in eligible_workers(view, settings) if each.peer not in assigned]
    lacking = (settings.stages - _places(free, settings, kept=1).total()) * (1 + settings.standby)
    if settings.rings is not None or not assigned or len(free) < max(settings.stages, 2) or lacking <= 0:
        return None
    return (
        f"{len(free)} machines are spares, since each city keeps one. Another ring waits for {lacking} "
        "more in their cities, or for a number in --rings."
    )


def _rings_to_come(decision: Decision, available: Sequence[Member]) -> int:
    """Without `--rings`, only the first may leave fewer spares than there are cities."""
    settings, possible = decision.settings, len(available) // decision.settings.stages
    if settings.rings is not None:
        return min(possible, max(settings.rings - len(decision.rings) // (1 + settings.standby), 1))
    with_spares = _places(available, settings, kept=1).total() // settings.stages
    return with_spares or min(possible, int(not decision.rings))


def _quickest(decision: Decision, available: Sequence[Member], rings: int) -> list[Member]:
    """The nearest workers, unless they are too small, or so slow that a longer way round is quicker."""
    settings, fitting = decision.settings, list[list[Member]]()

    def trip_s(workers: Sequence[Member]) -> float:
        wire_s = decision.geography.trip_ms([each.peer.site for each in workers]) / 1000
        return wire_s + settings.layers * harmonic_mean([each.rated_layer_s for each in workers])

    nearest = workers = _nearest(decision, available, rings)
    while True:
        if fitting_order(workers, settings):
            fitting.append(workers)
            slowest_s = max(each.rated_layer_s for each in workers)
            available = [each for each in available if CLEARLY_SLOWER * each.rated_layer_s < slowest_s]
        else:
            least_bytes = min(map(offered_bytes, workers))
            available = [each for each in available if ABOUT_AS_LARGE * offered_bytes(each) > least_bytes]
        if len(available) < settings.stages:
            return min(fitting, key=trip_s, default=nearest)
        workers = _nearest(decision, available, rings)


def _nearest(decision: Decision, available: Sequence[Member], rings: int) -> list[Member]:
    """In ring order. A ring across cities takes their last spares only for a clearly shorter trip."""
    settings, geography = decision.settings, decision.geography
    sparing, every = (_places(available, settings, kept) for kept in (1, 0))
    if every.total() < settings.stages:  # Too few for twins.
        every = Counter(worker.peer.site for worker in available)
    tour = _tour_of(decision, every, rings)
    if rings == 1 and len(set(tour)) > 1 and sparing.total() >= settings.stages:
        with_spares = _tour_of(decision, sparing, rings)
        tour = tour if geography.is_clearly_shorter(tour, with_spares) else with_spares
    left = list(available)
    sites = _from_a_gateway(decision, tour)
    return [left.pop(next(at for at, each in enumerate(left) if each.peer.site == site)) for site in sites]


def _tour_of(decision: Decision, free: Counter[str], rings: int) -> Tour:
    """Cities that can hold a whole ring take turns, so that the loss of one stops few."""
    stages = decision.settings.stages
    if whole := [site for site, count in free.items() if count >= stages]:
        held = Counter(spec.worker.site for plan in decision.plans.values() for spec in plan.stages)
        gateways = _gateway_sites(decision)
        return (min(whole, key=lambda site: (held[site], site not in gateways, -free[site], site)),) * stages
    return next_ring(decision.geography, stages, free, min(rings, free.total() // stages))


def _preference(decision: Decision, site: str) -> tuple[int, str]:
    sites = decision.settings.sites
    return sites.index(site) if site in sites else len(sites), site


def _spread(decision: Decision, available: Sequence[Member]) -> list[Member]:
    """A worker from each city in turn, in ring order. Without `--rings`, a later ring leaves each a spare."""
    settings, taken = decision.settings, Counter[str]()
    places = _places(available, settings, kept=1)
    turns = {}
    for worker in available:
        site = worker.peer.site
        if settings.rings is not None or not decision.rings or taken[site] < places[site]:
            turns[worker.peer] = taken[site], _preference(decision, site)
        taken[site] += 1
    in_turn = sorted((each for each in available if each.peer in turns), key=lambda each: turns[each.peer])
    return _in_ring_order(decision, in_turn[: settings.stages])


def _wait_s(decision: Decision, chosen: Sequence[Member]) -> float:
    stages, named = decision.settings.stages, decision.settings.sites
    per_site = Counter(worker.peer.site for worker in chosen)
    if not named:
        return SETTLE_S if len(per_site) > 1 or _wants_drafting_machine(decision.settings) else 0.0
    fair_share = math.ceil(stages / len(named))
    if max(per_site.values()) > fair_share or any(site not in per_site for site in named[:stages]):
        return AWAIT_SITES_S
    if _wants_drafting_machine(decision.settings):
        return SETTLE_S
    has_one_tour = len(per_site) <= 3 or set(per_site) <= set(named)
    return 0.0 if has_one_tour or decision.geography.is_measured(per_site) else SETTLE_S


def _in_ring_order(decision: Decision, chosen: Sequence[Member]) -> list[Member]:
    sites: Sequence[str] = sorted({each.peer.site for each in chosen}, key=partial(_preference, decision))
    if not set(sites) <= set(decision.settings.sites):  # Otherwise the operator has fixed the order.
        sites = decision.geography.order(_from_a_gateway(decision, sites))
    return sorted(chosen, key=lambda worker: sites.index(worker.peer.site))


def _from_a_gateway(decision: Decision, tour: Sequence[str]) -> Tour:
    """The first stage goes where a gateway is, because every token passes from one to the other."""
    gateways = _gateway_sites(decision)
    first = next((at for at, site in enumerate(tour) if site in gateways and site != tour[at - 1]), 0)
    return *tour[first:], *tour[:first]


def _gateway_sites(decision: Decision) -> set[str]:
    return {member.peer.site for member in decision.view.members.values() if member.role == "gateway"}
