"""Makes new rings of the workers that have joined: one to a city where that can be done."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec import structs

from relay.control.plan import Member, Plan
from relay.control.planner.decision import Decision
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import (
    affordable_pages,
    can_hold,
    fitting_order,
    offered_bytes,
    spec_for,
    split,
    split_with_drafting_machine,
)

# After the latest worker has arrived, a ring waits this long for what it still lacks:
SETTLE_S = 2.0  # Round trips, a drafting machine, or more cities if the operator has named none.
AWAIT_SITES_S = 10.0  # Cities that the operator has named. A later one gets its stage once the ring is idle.
MAX_WAIT_S = 30.0  # Since there were enough workers, however often another arrives.
HEAVY_DRAFTING_SHARE = 0.5  # Of a stage's work. A sibling takes that, and a head does not.


def form_ring(decision: Decision) -> bool:
    """Add one ring, if there are workers for it and nothing better is worth waiting for."""
    available = _available(decision)
    if len(available) < decision.settings.stages:
        return False
    chosen = _spread(decision, available)
    present_s = sorted((decision.liveness.present_for_s(worker.peer) for worker in available), reverse=True)
    if present_s[-1] < _wait_s(decision, chosen) and present_s[len(chosen) - 1] < MAX_WAIT_S:
        return False
    workers, settings = _fitting(decision, _in_ring_order(decision, chosen), available), decision.settings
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
    """A ring of these workers, if they can hold the model. Survivors keep their order, and so most layers."""
    stages, old = decision.settings.stages, decision.plans[ring].stages
    if len(survivors) + len(others) < stages:
        return None
    kept, newcomers = {each.peer: each for each in survivors}, sorted(others, key=offered_bytes)
    places = [kept.get(spec.worker) or (newcomers.pop() if newcomers else None) for spec in old]
    workers = _fitting(decision, list(filter(None, places))[:stages], [*survivors, *others])
    if not workers:
        return None
    ranges = split(workers, decision.settings)
    return _with_named_homes(decision, _plan(ring, workers, ranges, decision.settings))


def _fitting(
    decision: Decision, preferred: Sequence[Member], available: Sequence[Member]
) -> list[Member] | None:
    """The preferred workers, with the smallest changed for larger ones until the model fits."""
    workers = list(preferred)
    others = sorted((each for each in available if each not in workers), key=offered_bytes)
    while not (found := fitting_order(workers, decision.settings)):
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
        and not settings.standby
        and settings.rings in (None, 1)
        and settings.stages < settings.layers
    )


def _drafting_machine(decision: Decision, workers: Sequence[Member]) -> Member | None:
    """One to go before the first stage, with one layer, if drafting is heavy. Its city must keep a spare."""
    settings, site = decision.settings, workers[0].peer.site
    if not _wants_drafting_machine(settings):
        return None
    free = [each for each in decision.spares() if each.peer.site == site and each not in workers]
    return free[0] if len(free) > 1 and can_hold(free[0], range(1), settings) else None


def _available(decision: Decision) -> list[Member]:
    """The workers that a new ring may take, best first. Without `--rings`, each city keeps a spare."""
    settings = decision.settings
    workers = sorted(decision.spares(), key=lambda w: -affordable_pages(w, range(settings.layers), settings))
    if settings.rings is not None or not decision.rings:
        return workers
    by_site = defaultdict(list)
    for worker in workers:
        by_site[worker.peer.site].append(worker)
    per_stage = 2 if settings.standby else 1
    return [worker for local in by_site.values() for worker in local[: (len(local) - 1) // per_stage]]


def _preference(decision: Decision, site: str) -> tuple[int, str]:
    sites = decision.settings.sites
    return sites.index(site) if site in sites else len(sites), site


def _spread(decision: Decision, available: Sequence[Member]) -> list[Member]:
    """A worker from each city in turn, until there is one for each stage."""
    taken: Counter[str] = Counter()
    turns = {}
    for worker in available:
        turns[worker.peer] = taken[worker.peer.site], _preference(decision, worker.peer.site)
        taken[worker.peer.site] += 1
    return sorted(available, key=lambda worker: turns[worker.peer])[: decision.settings.stages]


def _wait_s(decision: Decision, chosen: Sequence[Member]) -> float:
    stages, named = decision.settings.stages, decision.settings.sites
    per_site = Counter(worker.peer.site for worker in chosen)
    fair_share = math.ceil(stages / (len(named) or stages))
    if max(per_site.values()) > fair_share or any(site not in per_site for site in named[:stages]):
        return AWAIT_SITES_S if named else SETTLE_S
    if _wants_drafting_machine(decision.settings):
        return SETTLE_S
    has_one_tour = len(per_site) <= 3 or set(per_site) <= set(named)
    return 0.0 if has_one_tour or decision.geography.is_measured(per_site) else SETTLE_S


def _in_ring_order(decision: Decision, chosen: Sequence[Member]) -> list[Member]:
    """The first stage goes where a gateway is, because every token passes from one to the other."""
    sites = sorted({worker.peer.site for worker in chosen}, key=lambda site: _preference(decision, site))
    if set(sites) <= set(decision.settings.sites):  # The operator has fixed the order.
        return sorted(chosen, key=lambda worker: sites.index(worker.peer.site))
    gateway_sites = {
        member.peer.site for member in decision.view.members.values() if member.role == "gateway"
    }
    first = next((i for i, site in enumerate(sites) if site in gateway_sites), 0)
    tour = decision.geography.order(sites[first:] + sites[:first])
    return sorted(chosen, key=lambda worker: tour.index(worker.peer.site))
