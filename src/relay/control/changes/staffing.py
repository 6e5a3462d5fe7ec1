"""Which machines a pool that lacks a ring may take from the others, and which a retiring pool can let go.

What must always hold: no pool gives up its last ring, unless it is being replaced and the operator agrees.
"""

from collections import Counter
from collections.abc import Container, Iterator, Sequence
from enum import IntEnum
from itertools import chain
from typing import NamedTuple

from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.cells import CELL_RINGS
from relay.cluster.plan import Member
from relay.control.changes.growth import bequest
from relay.control.changes.sight import Sight
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import affordable_pages, fitting_order, offered_bytes, shortfall, split


class Loss(IntEnum):
    """What it costs a pool to give machines up."""

    NOTHING = 0
    SPARES = 1
    RING = 2  # A twin, say. Its streams move to the rings that stay.
    CHANGE = 3  # It is starting, and may have to be given up.
    SERVICE = 4


class Offer(NamedTuple):
    loss: Loss
    is_of_another_model: bool
    workers: list[Member]


class Staffing(NamedTuple):
    recruits: list[str]
    loss: Loss = Loss.NOTHING
    lack: str | None = None  # Why no ring can be had.


def staff(
    id: str,
    pool: Pool,
    own: Sequence[Member],
    sight: Sight,
    most_loss: Loss,
    among: Sequence[str] | None = None,
    barring: Container[str] = (),
) -> Staffing:
    """The cheapest way for a pool that has its `own` workers to get enough for one ring."""
    needs, candidates = sight.planning[pool.spec], list[Member]()
    donors = (each for each in (sight.catalog.live if among is None else among) if each != id)
    offers = sorted(chain.from_iterable(_offers(each, pool, sight) for each in donors), key=lambda o: o[:2])
    for offer in [Offer(Loss.NOTHING, False, list(own)), *offers]:
        if offer.loss <= most_loss:
            candidates += (each for each in offer.workers if each.peer.name not in barring)
            if ring := _ring_among(candidates, needs):
                return Staffing([each.peer.name for each in ring if each not in own], offer.loss)
    return Staffing([], lack=_lack(candidates, needs))


def further_rings(id: str, first: Sequence[str], sight: Sight) -> list[str]:
    """Spares for a replacement to begin with as many rings as the last model has, if it asks for so many."""
    pool, replaced, recruits = sight.catalog.pools[id], sight.replaced_by(id), list[str]()
    asked = machines_asked_for(needs := sight.planning[pool.spec]) // needs.stages
    for _ in range(1, min(asked, CELL_RINGS, sum(len(sight.sound_rings(each)) for each in replaced))):
        recruits += staff(id, pool, [], sight, Loss.SPARES, replaced, barring={*first, *recruits}).recruits
    return recruits


def interrupting(pool: Pool, machines: Sequence[str], sight: Sight) -> Catalog:
    """The change by which a pool takes the names, before it takes these machines for its ring."""
    catalog, ring = sight.catalog.merge(Catalog({pool.id: pool})), [sight.present[each] for each in machines]
    needs, change = sight.planning[pool.spec], catalog.advance([pool.id], Phase.SWITCHING)
    for id, old in sight.catalog.open.items():
        for plan in sight.views[id].plans.values() if old.lineage == pool.lineage else ():
            pages = min(plan.capacity_pages, needs.context_pages) if plan.stages else 0
            if {each.worker.name for each in plan.stages} == set(machines) and old.spec in sight.planning:
                # The planner may choose a better order than ours, as it did before.
                pages = min(pages, _capacity_pages(ring, sight.planning[old.spec]) or pages)
            if _capacity_pages(ring, needs) < pages:
                return change.merge(catalog.shrink(pool.id))
    return change


def _capacity_pages(ring: Sequence[Member], needs: Settings) -> int:
    """Zero if they are no ring for that model."""
    shares = zip(ring, (len(ring) == needs.stages and split(ring, needs)) or (), strict=False)
    return min((affordable_pages(worker, layers, needs) for worker, layers in shares), default=0)


def release(id: str, sight: Sight) -> Catalog:
    """Sends on a retiring pool's machines that no stream needs, so its heir need not wait for the last."""
    catalog, view, rings = sight.catalog, sight.views[id], sight.sound_rings(id)
    plans = [plan for plan in view.plans.values() if plan.stages]
    may_get_requests, heir = sight.may_get_requests(id), catalog.heir_of(id)
    if may_get_requests or sight.missing_coordinators(id) or not (heir and rings) or len(rings) < len(plans):
        return Catalog()
    stages = [spec for plan in sight.busy_rings(id) or rings[:1] for spec in plan.stages]
    staged, partners = {spec.worker for spec in stages}, {spec.partner for spec in stages}
    # The heir has all the new requests, so until it has spares of its own, it needs these more.
    shape = sight.shape_of(heir)
    kept = staged if shape and len(sight.assigned_to(heir)) < 2 * shape.stages else staged | partners
    return bequest(id, [each.peer.name for each in sight.arrived_in(id) if each.peer not in kept], sight)


def enlarge(id: str, pool: Pool, sight: Sight) -> list[str]:
    """Machines for one more of the rings that a model was asked to have, from one that has more than its."""
    catalog, needs = sight.catalog, sight.planning[pool.spec]
    assigned = sum(len(sight.assigned_to(cell)) for cell in catalog.cells_of(id))
    if assigned >= machines_asked_for(needs) or catalog.unconfirmed or catalog.retiring:
        return []
    is_smallest = id == min(catalog.cells_of(id), key=lambda cell: len(sight.assigned_to(cell)))
    wanted = needs.stages - len(sight.assigned_to(id)) % needs.stages
    spares = [each for each in sight.arrived_in(id) if not sight.views[id].generation_of(each.peer)]
    donors = [each for each in catalog.current if _excess(each, sight) >= wanted]
    recruits = staff(id, pool, spares[: needs.stages - wanted], sight, Loss.RING, donors).recruits
    return recruits if is_smallest and len(recruits) == wanted else []


def machines_asked_for(needs: Settings) -> int:
    """In machines, over all its cells."""
    return (needs.rings or 1) * (1 + needs.standby) * needs.stages


def _excess(id: str, sight: Sight) -> int:
    needs = sight.planning.get(sight.catalog.pools[id].spec)
    arrived = sum(len(sight.arrived_in(cell)) for cell in sight.catalog.cells_of(id))
    return arrived - machines_asked_for(needs) if needs else 0


def _offers(id: str, taker: Pool, sight: Sight) -> Iterator[Offer]:
    donor, workers = sight.catalog.pools[id], {each.peer: each for each in sight.arrived_in(id)}
    is_other, settings = donor.lineage != taker.lineage, sight.planning.get(donor.spec)
    is_replaced = not is_other and donor.stamp < taker.stamp
    if donor.phase is Phase.STARTING:
        if is_replaced:
            yield Offer(Loss.NOTHING, is_other, list(workers.values()))
        elif taker.phase is Phase.OPEN and not sight.sound_rings(id):  # A served model outranks a change.
            assigned = filter(None, map(sight.present.get, sight.assigned_to(id)))
            yield Offer(Loss.CHANGE, is_other, sorted(assigned, key=lambda each: each.peer in workers))
        return
    rings = [[workers.pop(spec.worker) for spec in plan.stages] for plan in sight.sound_rings(id)]
    asked_for = (settings.rings or 1) * (1 + settings.standby) if settings else len(rings)
    kept = 1 if is_replaced else asked_for
    least_stages = settings.stages if settings and not is_replaced else 1
    if any(len(ring) >= least_stages for ring in rings):  # Otherwise it needs its spares itself.
        yield Offer(Loss.SPARES, is_other, list(workers.values()))
        yield from (Offer(Loss.RING, is_other, ring) for ring in reversed(rings[kept:]))
    if is_replaced:
        yield Offer(Loss.SERVICE, is_other, rings[0] if rings else list(workers.values()))


def _ring_among(candidates: Sequence[Member], needs: Settings) -> list[Member] | None:
    """One from each named city in turn, or from the fewest cities. If those are too small, the largest."""
    if len(candidates) < needs.stages:
        return None
    taken, sizes, turns = Counter[str](), Counter(each.peer.site for each in candidates), {}
    for each in candidates:
        site = each.peer.site
        is_named = site in needs.sites
        turns[each.peer] = (
            (0, taken[site], needs.sites.index(site), site) if is_named else (1, -sizes[site], 0, site)
        )
        taken[site] += 1
    preferred = sorted(candidates, key=lambda each: turns[each.peer])[: needs.stages]
    return fitting_order(preferred, needs) or fitting_order(_largest(candidates, needs), needs)


def _largest(candidates: Sequence[Member], needs: Settings) -> list[Member]:
    return sorted(candidates, key=offered_bytes, reverse=True)[: needs.stages]


def _lack(candidates: Sequence[Member], needs: Settings) -> str:
    if len(candidates) >= needs.stages:
        return str(shortfall(_largest(candidates, needs), needs))
    wanted = f"{needs.stages} machines" if needs.stages > 1 else "a machine"
    advice = ", or give fewer --stages" if candidates else ""
    return f"it needs {wanted}, and can have {len(candidates) or 'none'}; join more{advice}"
