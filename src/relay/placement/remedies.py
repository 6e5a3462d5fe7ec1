"""Where a stream that has begun goes next, when its ring is stalled, lost, straggling, draining or busier.

A request's output does not depend on where it runs, so two placements can only agree. Whatever is not
strictly needed is charged to the `spare` lane of the ring that it goes to. A full ring has nothing there, so
no remedy can add to an overload, or feed on itself.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple

from relay.placement.isolation import CLEARING_TOKENS
from relay.placement.monitor import Monitor
from relay.placement.record import Lane, Placement, Record, Ring
from relay.placement.speed import Speed
from relay.placement.states import POLICIES, State

# A twin keeps the sum of these two beyond its share. The router's leanings stay within that.
UNEVEN_SHARE, UNEVEN_STREAMS = 0.15, 7


def hedges(ring: Ring, twin: Ring, now_s: float) -> Iterator[Record]:
    """Call when the twin has just answered, so that nothing is hedged while everything is down."""
    ring.look(now_s)
    if POLICIES[ring.state].left_by == "hedge":
        yield from _hedged(ring.overdue(now_s), twin, now_s, is_needed=ring.is_surely_broken(now_s))


def lone_hedges(ring: Ring, twin: Ring, now_s: float) -> Iterator[Record]:
    """Streams that have stalled while their ring answers others. No other is preempted for one."""
    if ring.state is State.SERVING and twin.state is State.SERVING and not twin.is_being_left:
        late = (each for each in ring.passed_over(now_s) if twin.candidate().has_room(each.length))
        yield from _hedged(late, twin, now_s, is_needed=False)


def _hedged(records: Iterable[Record], twin: Ring, now_s: float, *, is_needed: bool) -> Iterator[Record]:
    """The longest gap first, and prompts last. The caller places each before it asks for the next."""
    if twin.takes("hedge"):
        records = _movable(filter(_may_be_hedged, records), twin, now_s)
        in_order = sorted(records, key=lambda each: (not each.tokens, each.advanced_s))
        yield from takewhile(lambda _: twin.can_hedge_more(is_needed=is_needed), in_order)


def moves(monitor: Monitor, ring: Ring, now_s: float) -> Iterator[tuple[Record, Ring]]:
    twin = monitor.twin_of(ring)
    # Without a copy of its pages, a move is a whole prefill. That is too dear for what may be a false alarm.
    is_straggling = POLICIES[ring.state].left_by == "move" and (twin or ring.stragglers.culprit is not None)
    target: Ring | None
    if twin and twin.takes("move") and (is_straggling or ring.copy is twin):
        target = twin
    elif is_straggling or (ring.plan.draining and not twin):
        others = (other for other in monitor.rings.values() if other.takes("move"))
        if not (target := min(others, key=lambda other: other.candidate().load, default=None)):
            return
    else:
        return
    if (excess := math.inf if ring.is_being_left else _excess(ring, target, monitor.usual_speed)) < 1:
        return
    # The newest have the most left to gain.
    newest = (each.record for each in reversed(list(ring.placements.values())) if each.record.tokens)
    for record in _affordable(_up_to(excess, _movable(newest, target, now_s)), target):
        yield record, target


def _excess(ring: Ring, twin: Ring, usual: Speed) -> float:
    """The load that the router would have given to the twin, so that it does not send the like back.

    Each gateway evens out only its own streams, so that none corrects another.
    """
    ours = sum(each.record.load for each in ring.placements.values() if len(each.record.placements) == 1)
    theirs = sum(each.record.load for each in twin.placements.values())
    if (counted := ours - UNEVEN_SHARE * ours - UNEVEN_STREAMS) <= 0:
        return 0
    everyones = ring.status.sequences + twin.status.sequences
    share = min((len(ring.placements) + len(twin.placements)) / max(everyones, 1), 1)
    excess = ring.speed.beside(usual).excess(counted / share, twin.speed.beside(usual), theirs / share)
    return min(share * excess, counted)


def _up_to(load: float, records: Iterable[Record]) -> Iterator[Record]:
    for record in records:
        if record.load <= load:
            load -= record.load
            yield record


def has_room_elsewhere(monitor: Monitor, placement: Placement) -> bool:
    """For one that is waiting for pages: whether another ring has them."""
    others = (ring for ring in monitor.rings.values() if ring is not placement.ring and ring.takes("start"))
    return any(ring.candidate().has_room(placement.record.length) for ring in others)


class Rank(NamedTuple):
    """What puts a lost stream further back among them, gravest first."""

    is_long: bool  # Suspects go back in turn, so chats must not find a long prompt ahead of them.
    turn: int  # See `Isolation.turn`.
    gives_way: bool  # A gap in an answer is worse than a later start.
    silent_from_s: float


def rank(record: Record, turn: int, lost_by_s: float) -> Rank:
    """An accepted prompt gives way no more if its ring last answered before `lost_by_s`."""
    assert record.last
    is_overdue = record.is_accepted and record.lane == "short" and record.last.answered_s < lost_by_s
    return Rank(record.lane == "long", turn, not (record.tokens or is_overdue), record.deadline.from_s)


def refuge(record: Record, rings: Sequence[Ring], home: Ring | None) -> tuple[Ring, Lane] | None:
    """Which of `rings` should take a lost stream now, if any. `home` is its own ring's latest generation.

    It waits here until one is ready for it. After a lost city the rings come back one by one, and the first
    would otherwise be given every stream.
    """
    rings = [ring for ring in rings if ring.candidate().has_room(record.length)] or rings
    if holders := [ring for ring in rings if record.has_pages_on(ring)]:
        held_in: Lane = "short" if record.tokens else record.lane  # A prompt may have been read only in part.
        if holders[0].can_owe_more(held_in):
            return holders[0], held_in
        is_home_free = home and home in rings and not home.owed_s["short"]
        return (home, "short") if home and is_home_free and record.lane == "short" else None
    # A twin that is behind in its copying still has most of them, and says so as it admits each stream.
    twin = next((ring for ring in rings if home and ring.number == home.plan.twin), None)
    if twin and twin.can_owe_more(record.lane):
        return twin, record.lane
    # A long text may prove to be stored. So there is always room for two: one loads while the other resumes.
    if home and home in rings and (home.can_owe_more(record.lane) or len(home.owed_s[record.lane]) < 2):
        return home, record.lane
    # While its own ring is being mended, others help only with what they can spare.
    is_mending = home in rings or (home and home.state is State.STALLED)
    lane: Lane = "spare" if is_mending else record.lane
    others = (ring for ring in rings if not (is_mending and ring is home))
    ready = [ring for ring in others if ring.can_owe_more(lane, ring.work_s(record.length, record.length))]
    seed = record.job.sampling.seed  # Among equals, or every gateway would choose the same ring.
    ready.sort(key=lambda ring: (len(ring.owed_s[lane]), hash((seed, ring.number))))
    return (ready[0], lane) if ready else None


def _may_be_hedged(record: Record) -> bool:
    """One that stalls again at once may be the cause, and would break each twin as soon as it was mended."""
    return record.hedged_at is None or len(record.tokens) >= record.hedged_at + CLEARING_TOKENS


def _movable(records: Iterable[Record], target: Ring, now_s: float) -> Iterator[Record]:
    for record in records:
        if len(record.placements) == 1 and record.retry_s <= now_s and record.filled_slots < target.slots:
            yield record


def _affordable(records: Iterator[Record], target: Ring) -> Iterator[Record]:
    """The caller places each before it asks for the next."""
    while target.can_owe_more("spare") and (record := next(records, None)):
        yield record
