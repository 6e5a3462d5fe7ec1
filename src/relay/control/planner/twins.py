"""Gives each ring a twin: a second ring with the same layers in the same cities, which mirrors its pages.

Rings 0 and 1 are twins, as are 2 and 3, and so on. Neither is the senior: both serve.
"""

from msgspec.structs import replace

from relay.control.plan import Member, Plan, Seat, twin_of
from relay.control.planner.draft import Draft
from relay.control.planner.forming import AWAIT_SITES_S
from relay.control.planner.sizing import affordable_pages, can_hold, seat_for


def form_twins(draft: Draft, rings: list[int]) -> None:
    for ring in rings:
        if twin_of(ring) not in draft.rings and not draft.is_full:
            _form_twin(draft, draft.plans[ring])


def introduce_twins(draft: Draft) -> None:
    """Tell each stage who its twin is. That changes no generation."""
    for ring in draft.rings:
        plan, twin = draft.plans[ring], draft.plans.get(twin_of(ring)) if draft.settings.standby else None
        alike = twin and [seat.layers for seat in twin.seats] == [seat.layers for seat in plan.seats]
        peers = [seat.worker for seat in twin.seats] if twin and alike else [None] * len(plan.seats)
        seats = (replace(seat, twin=peer) for seat, peer in zip(plan.seats, peers, strict=True))
        if not draft.is_full:
            draft.put(replace(plan, seats=tuple(seats)))


def _form_twin(draft: Draft, plan: Plan) -> None:
    spares = draft.spares()
    chosen: dict[Seat, Member] = {}
    for at_home in (True, False):
        for seat in plan.seats:
            able = (spare for spare in spares if _may_take(draft, spare, seat, at_home))
            if seat not in chosen and (worker := next(able, None)):
                chosen[seat] = worker
                spares.remove(worker)
    if len(chosen) == len(plan.seats):
        seats = (replace(seat_for(chosen[seat], seat.layers), home=seat.home) for seat in plan.seats)
        pages = (affordable_pages(chosen[seat], seat.layers, draft.settings) for seat in plan.seats)
        draft.put(Plan(twin_of(plan.ring), 0, 0, tuple(seats), capacity_pages=min(pages)))


def _may_take(draft: Draft, spare: Member, seat: Seat, at_home: bool) -> bool:
    """One in another city will do, once it is clear that none is coming in the right one."""
    suits = (
        spare.peer.site == seat.home if at_home else draft.evidence.present_for_s(spare.peer) >= AWAIT_SITES_S
    )
    return suits and can_hold(spare, seat.layers, draft.settings)
