"""Replaces stages that still work: those that are draining, limping, or away from their own city.

A new generation ends every sequence on its ring. So a ring with a twin is first marked as draining,
which has the gateways move its streams across, and the two twins take turns.
"""

from relay.control.plan import Member, Plan, Seat
from relay.control.planner.draft import Draft
from relay.control.planner.repair import is_broken, replacement, seating

MOVING_S = 60.0  # A worker that must leave waits no longer than this for its ring's streams to move.
MIRRORED_AFTER_S = 20.0  # By then a new ring has all its twin's pages, even from another city.
HOME_AFTER_S = 10.0  # A worker in a city that has come back must stay this long, to be given a stage.


def hand_over(draft: Draft, ring: int, draining_for_s: float) -> bool:
    """Do what can be done now. Returns whether the ring should be draining."""
    plan, seen = draft.plans[ring], draft.evidence.seen
    is_idle = plan.generation in seen.idle
    twin = draft.plans[plan.twin] if plan.twin in draft.rings and plan.twin is not None else None
    if twin is None or is_broken(draft, twin.ring):
        draft.put(_reseated(draft, plan, may_go_home=is_idle))
        return _has_draining_worker(draft, draft.plans[ring])
    if twin.draining and (not plan.draining or twin.ring < ring):
        return False
    if _regroup(draft, plan, twin):
        return False
    wanted, is_covered = _reseated(draft, plan, may_go_home=True), twin.generation in seen.answering
    if plan.draining and is_covered and (is_idle or draining_for_s >= MOVING_S):
        draft.put(reseated := _reseated(draft, plan, may_go_home=is_idle))  # That is never worth a gap.
        if reseated != plan:
            return _has_draining_worker(draft, reseated)
    return (plan.draining or is_covered) and (wanted != plan or _has_draining_worker(draft, plan))


def _regroup(draft: Draft, plan: Plan, twin: Plan) -> bool:
    """With no spares, each twin may hold the worker that the other needs, and neither can go home alone.

    So this ring takes its twin's workers for its displaced stages, and the twin is formed afresh. They have
    those stages' pages, so the streams pause only for as long as it takes to place them again.
    """
    seats, evidence = (*plan.seats, *twin.seats), draft.evidence
    pairs = enumerate(zip(plan.seats, twin.seats, strict=True))
    wanted = {stage: other.worker for stage, (seat, other) in pairs if seat.worker.site != seat.home}
    would_fit = sorted(seat.worker.site for seat in seats) == sorted(seat.home for seat in seats)
    if not (wanted and would_fit and {plan.generation, twin.generation} <= evidence.seen.answering):
        return False
    members = {stage: member for stage, peer in wanted.items() if (member := evidence.member(peer))}
    able = (stage for stage, member in members.items() if _is_at_home(draft, member, plan.seats[stage]))
    if len(list(able)) < len(wanted) or min(map(evidence.age_s, (plan, twin))) < MIRRORED_AFTER_S:
        return False
    draft.dissolve(twin.ring)
    for stage, member in members.items():
        draft.put(seating(draft, draft.plans[plan.ring], stage, member))
    return True


def _has_draining_worker(draft: Draft, plan: Plan) -> bool:
    return any(draft.evidence.is_draining(seat.worker) for seat in plan.seats)


def _reseated(draft: Draft, plan: Plan, may_go_home: bool) -> Plan:
    evidence, taken = draft.evidence, list[Member]()
    for stage, seat in enumerate(plan.seats):
        must_leave = evidence.is_draining(seat.worker) or evidence.is_limping(seat.worker)
        if must_leave or (may_go_home and seat.worker.site != seat.home):
            able = [
                s for s in draft.spares() if s not in taken and (must_leave or _is_at_home(draft, s, seat))
            ]
            if worker := replacement(draft, seat, able):
                taken.append(worker)
                plan = seating(draft, plan, stage, worker)
    return plan


def _is_at_home(draft: Draft, spare: Member, seat: Seat) -> bool:
    """And is likely to do better there than those before it."""
    peer, evidence = spare.peer, draft.evidence
    settled = evidence.present_for_s(peer) >= HOME_AFTER_S
    return peer.site == seat.home and settled and not evidence.live_culprits(peer.site)
