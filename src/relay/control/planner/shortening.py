"""Gives a ring's stages new homes where free machines would make its trip clearly shorter.

`handover` then takes each stage home by a planned move. One ring moves at a time. Every move shortens a trip,
or gathers a ring into one city at no cost so that another's can be shortened, so the moves come to an end.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from relay.cluster.plan import Member, Plan
from relay.control.planner.decision import Decision
from relay.control.planner.handover import is_as_large, is_settled, lacks_a_worker
from relay.control.planner.sizing import CLEARLY_SLOWER
from relay.control.planner.tours import Tour, shortest_move


def shorten_rings(decision: Decision) -> bool:
    """Returns whether a ring is moving, or will once some machines have been there for a while."""
    if decision.settings.sites:
        return False
    plans = (decision.plans[ring] for ring in decision.rings if not decision.is_short(decision.plans[ring]))
    spread = [p for p in plans if len({*_tour(p), *_homes(p)}) > 1 and not lacks_a_worker(decision, p)]
    able = {plan.ring: _able_spares(decision, plan) for plan in spread}
    moving = [plan for plan in spread if _goes_home(decision, plan, _by_site(able[plan.ring]))]
    if moving or decision.is_full:
        return bool(moving)
    if not (move := _best_move(decision, spread, {ring: _by_site(each) for ring, each in able.items()})):
        return False
    plan, tour = move
    together = _with_twin(decision, plan)
    settled = _by_site(spare for spare in able[plan.ring] if is_settled(decision, spare))
    if _needed(plan, tour) <= _shared(settled, len(together)):
        for each in together:
            _set_homes(decision, each, tour)
    return True


def _goes_home(decision: Decision, plan: Plan, free: Counter[str]) -> bool:
    """Whether some stage can. If that would lengthen the trip, the ring's home is where it now is."""
    reached = []
    for here, home in zip(_tour(plan), _homes(plan), strict=True):
        free[home] -= home != here
        reached.append(home if free[home] >= 0 else here)
    if decision.geography.is_clearly_shorter(_tour(plan), reached):
        _set_homes(decision, plan, _tour(plan))
        return False
    return tuple(reached) != _tour(plan)


def _best_move(
    decision: Decision, plans: Sequence[Plan], free: dict[int, Counter[str]]
) -> tuple[Plan, Tour] | None:
    geography = decision.geography

    def best(plan: Plan, spares: Counter[str]) -> Tour:
        return shortest_move(geography, _tour(plan), _shared(spares, len(_with_twin(decision, plan))))

    def makes_way(plan: Plan, tour: Tour) -> bool:
        others = (other for other in plans if other.ring not in (plan.ring, plan.twin))
        left = ((other, free[other.ring] + Counter(_tour(plan)) - Counter(tour)) for other in others)
        return any(geography.is_clearly_shorter(best(other, spares), _tour(other)) for other, spares in left)

    moves = [(plan, tour) for plan in plans if (tour := best(plan, free[plan.ring])) != _tour(plan)]
    moves = [(plan, tour) for plan, tour in moves if geography.is_measured((*_tour(plan), *tour))]
    moves.sort(key=lambda move: geography.trip_ms(move[1]) - geography.trip_ms(_tour(move[0])))
    gains = (move for move in moves if geography.is_clearly_shorter(move[1], _tour(move[0])))
    return next(gains, None) or next((move for move in moves if makes_way(*move)), None)


def _able_spares(decision: Decision, plan: Plan) -> list[Member]:
    """Those that could take any of its stages, and leave it neither smaller nor slower."""
    own = filter(None, (decision.liveness.member(spec.worker) for spec in plan.stages))
    slowest_s = CLEARLY_SLOWER * max(member.rated_layer_s for member in own)
    quick = (spare for spare in decision.spares() if spare.rated_layer_s <= slowest_s)
    return [each for each in quick if all(is_as_large(decision, each, plan, spec) for spec in plan.stages)]


def _with_twin(decision: Decision, plan: Plan) -> list[Plan]:
    """Twins that share their cities move together, so that their pages are copied within cities."""
    twin = decision.plans.get(plan.twin) if plan.twin is not None else None
    return [plan, twin] if twin and _tour(twin) == _tour(plan) else [plan]


def _set_homes(decision: Decision, plan: Plan, tour: Tour) -> None:
    specs = (replace(spec, home=home) for spec, home in zip(plan.stages, tour, strict=True))
    if not decision.is_full:
        decision.put(replace(plan, stages=tuple(specs)))


def _needed(plan: Plan, tour: Tour) -> Counter[str]:
    return Counter(site for site, here in zip(tour, _tour(plan), strict=True) if site != here)


def _shared(free: Counter[str], rings: int) -> Counter[str]:
    return Counter({site: count // rings for site, count in free.items()})


def _by_site(workers: Iterable[Member]) -> Counter[str]:
    return Counter(worker.peer.site for worker in workers)


def _tour(plan: Plan) -> Tour:
    return tuple(spec.worker.site for spec in plan.stages)


def _homes(plan: Plan) -> Tour:
    return tuple(spec.home for spec in plan.stages)
