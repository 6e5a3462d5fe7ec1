"""Fills the seats of lost and draining workers. A repair keeps a ring's layer ranges and their order."""

from collections.abc import Sequence

from msgspec.structs import replace

from relay.control.plan import Member, Plan, Seat
from relay.control.planner.draft import Draft
from relay.control.planner.sizing import affordable_pages, can_hold, seat_for


def is_broken(draft: Draft, ring: int) -> bool:
    return any(draft.evidence.is_lost(seat.worker) for seat in draft.plans[ring].seats)


def repair(draft: Draft, ring: int) -> None:
    """Make the ring whole if that can be done. If not, leave it as it is: a paused stage may come back."""
    plan, evidence = draft.plans[ring], draft.evidence
    broken = is_broken(draft, ring)
    if broken:
        mended = _mended(draft, plan, draft.unseated())
        if mended is None:
            return
        draft.put(mended)
    for stage, seat in enumerate(draft.plans[ring].seats):
        # A new generation is being paid for anyway, so an absent worker gets no more grace.
        if evidence.is_draining(seat.worker) or (broken and not evidence.member(seat.worker)):
            trusted = [worker for worker in draft.unseated() if evidence.is_trusted(worker.peer)]
            if worker := _replacement(draft, seat, trusted):
                draft.put(_seating(draft, draft.plans[ring], stage, worker))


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
            worker = _replacement(draft, seat, left)
            if worker is None:
                return None
            left.remove(worker)
            plan = _seating(draft, plan, stage, worker)
    return plan


def _replacement(draft: Draft, seat: Seat, workers: Sequence[Member]) -> Member | None:
    """Of those likeliest to be alive: the seat's standby, else the nearest spare, else another's standby."""

    def rank(worker: Member) -> tuple[tuple[float, bool], bool, bool, float]:
        peer = worker.peer
        distance_ms = draft.geography.round_trip_ms(seat.worker.site, peer.site)
        return draft.evidence.doubt(peer), peer != seat.standby, peer in draft.standbys, distance_ms

    able = (worker for worker in workers if can_hold(worker, seat.layers, draft.settings))
    hopeful = (worker for worker in able if not draft.evidence.fell_with_its_site(worker.peer))
    return min(hopeful, key=rank, default=None)


def _seating(draft: Draft, plan: Plan, stage: int, worker: Member) -> Plan:
    seats = list(plan.seats)
    layers = seats[stage].layers
    seats[stage] = seat_for(worker, layers)
    capacity_pages = min(plan.capacity_pages, affordable_pages(worker, layers, draft.settings))
    return replace(plan, seats=tuple(seats), capacity_pages=capacity_pages)
