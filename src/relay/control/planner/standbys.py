"""Gives each seat a standby in its own city, while there are spares.

A stage that had to leave its city may find none where it is. It then takes one from a city that its
ring has no stage in, which is likely to be the one that it left.
"""

from msgspec.structs import replace

from relay.control.plan import Member, Peer, Plan, Seat
from relay.control.planner.draft import Draft
from relay.control.planner.sizing import affordable_pages


def assign_standbys(draft: Draft) -> None:
    spares = draft.spares() if draft.settings.standby else []
    for ring in draft.rings:
        plan = draft.plans[ring]
        if not draft.is_full:
            seats = tuple(replace(seat, standby=_standby(draft, plan, seat, spares)) for seat in plan.seats)
            draft.put(replace(plan, seats=seats))


def _standby(draft: Draft, plan: Plan, seat: Seat, spares: list[Member]) -> Peer | None:
    if not draft.settings.standby:
        return None
    if (
        seat.standby
        and not draft.evidence.is_lost(seat.standby)
        and not draft.evidence.is_draining(seat.standby)
    ):
        return seat.standby
    home, visited = seat.worker.site, [each.worker.site for each in plan.seats]
    displaced = visited.count(home) > 1
    able = (
        spare
        for spare in spares
        if (spare.peer.site == home or (displaced and spare.peer.site not in visited))
        and affordable_pages(spare, seat.layers, draft.settings) >= plan.capacity_pages
    )
    if (chosen := min(able, key=lambda spare: spare.peer.site != home, default=None)) is None:
        return None
    spares.remove(chosen)
    return chosen.peer
