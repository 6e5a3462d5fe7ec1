"""Fills the seats of lost workers. A repair keeps a ring's layer ranges and their order."""

from collections.abc import Sequence

from msgspec.structs import replace

from relay.control.plan import Member, Plan, Seat
from relay.control.planner.draft import Draft
from relay.control.planner.sizing import affordable_pages, can_hold, seat_for


def is_broken(draft: Draft, ring: int) -> bool:
    return any(draft.evidence.is_lost(seat.worker) for seat in draft.plans[ring].seats)


def repair(draft: Draft, ring: int) -> None:
    """Make the ring whole if that can be done. If not, leave it as it is: a paused stage may come back."""
    if not is_broken(draft, ring) or (plan := _mended(draft, draft.plans[ring], draft.unseated())) is None:
        return
    draft.put(plan)
    for stage, seat in enumerate(plan.seats):
        # A new generation is being paid for anyway, so whoever else is about to go does so now.
        member = draft.evidence.member(seat.worker)
        leaving = not member or member.draining or draft.evidence.fell_with_its_site(seat.worker)
        if leaving and (worker := replacement(draft, seat, draft.spares())):
            draft.put(seating(draft, draft.plans[ring], stage, worker))


def merge(draft: Draft, beyond_repair: Sequence[int]) -> None:
    """Dissolve the last of these rings, wherever their survivors make an earlier one whole."""
    waiting = list(beyond_repair)
    while waiting and not draft.is_full:
        ring = waiting.pop(0)
        donors: list[int] = []
        workers = draft.unseated()
        while _mended(draft, draft.plans[ring], workers) is None:
            if not waiting:
                return
            donors.append(waiting.pop())
            workers += _survivors(draft, donors[-1])
        for donor in donors:
            draft.dissolve(donor)
        repair(draft, ring)


def _survivors(draft: Draft, ring: int) -> list[Member]:
    members = filter(None, (draft.evidence.member(seat.worker) for seat in draft.plans[ring].seats))
    return [member for member in members if not member.draining and not draft.evidence.is_lost(member.peer)]


def _mended(draft: Draft, plan: Plan, workers: Sequence[Member]) -> Plan | None:
    left = list(workers)
    for stage, seat in enumerate(plan.seats):
        if draft.evidence.is_lost(seat.worker):
            worker = replacement(draft, seat, left)
            if worker is None:
                return None
            left.remove(worker)
            plan = seating(draft, plan, stage, worker)
    return plan


def replacement(draft: Draft, seat: Seat, workers: Sequence[Member]) -> Member | None:
    """The nearest to the seat's home, of those that are likeliest to work; then one with its layers."""

    def rank(worker: Member) -> tuple[tuple[bool, float, bool], float, bool]:
        distance_ms = draft.geography.round_trip_ms(seat.home, worker.peer.site)
        return draft.evidence.doubt(worker.peer), distance_ms, worker.first_layer != seat.first_layer

    able = (worker for worker in workers if can_hold(worker, seat.layers, draft.settings))
    hopeful = (worker for worker in able if not draft.evidence.is_hopeless(worker.peer))
    return min(hopeful, key=rank, default=None)


def seating(draft: Draft, plan: Plan, stage: int, worker: Member) -> Plan:
    seats = list(plan.seats)
    layers = seats[stage].layers
    seats[stage] = replace(seat_for(worker, layers), twin=seats[stage].twin, home=seats[stage].home)
    capacity_pages = min(plan.capacity_pages, affordable_pages(worker, layers, draft.settings))
    return replace(plan, seats=tuple(seats), capacity_pages=capacity_pages)
