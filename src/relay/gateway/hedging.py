"""Which streams should be placed on a second ring while they are still on their first. No I/O.

A request's output does not depend on where it runs, so two placements can only agree, and a needless one
costs a few rows. A *hedge* rescues a stream that has stalled. A *move* takes one that has not, from a ring
that is draining, limping or busier than its twin.

Hedging cannot feed on itself. A busy ring goes on answering, so nothing leaves it; only an answer from the
twin starts a hedge, so none starts while everything is down; and a record has two placements at most.
"""

from collections.abc import Iterator
from itertools import islice

from relay.gateway.cluster_health import ClusterHealth
from relay.gateway.record import Record
from relay.gateway.ring_health import RingHealth

# How many moves off one ring begin at each beat. They are few, because a stream whose pages have not been
# mirrored needs a whole prefill.
LIMPING_MOVES, OTHER_MOVES = 12, 6
MOVING_BEATS = 5  # At most this many beats' worth of moves are under way at once.
MAX_WAITING_S = 0.1  # Optional moves go only to a ring with less prefill waiting than this.
UNEVEN_SHARE, UNEVEN_STREAMS = 0.15, 8  # Twins may differ by both of these together.


def hedges_from(ring: RingHealth, now_s: float) -> Iterator[Record]:
    """Call when this ring's twin has just answered.

    Each stream waits out its own patience. Their last tokens came at different moments of the last
    trip, so the twin gets them spread over a trip too.
    """
    if ring.has_gone_quiet(now_s):
        for record in _movable(ring, now_s):
            if max(now_s - record.advanced_s, ring.quiet_s(now_s)) > ring.hedge_after_s:
                yield record


def moves(health: ClusterHealth, now_s: float) -> Iterator[tuple[Record, RingHealth]]:
    """Each record, with the ring to move it to."""
    for ring in health.rings.values():
        target, count = _wanted_moves(health, ring, now_s)
        if target and count > 0:
            begun = (record for record in _movable(ring, now_s) if record.admitted)
            for record in islice(begun, max(min(count, MOVING_BEATS * count - _moving(ring)), 0)):
                yield record, target


def _wanted_moves(health: ClusterHealth, ring: RingHealth, now_s: float) -> tuple[RingHealth | None, int]:
    # With no twin each move is a whole prefill, which is too dear for what may be a false alarm.
    if ring.limping.loses_streams and (health.twin_of(ring) or ring.limping.culprit is not None):
        return _refuge(health, ring, now_s), LIMPING_MOVES
    target = _refuge(health, ring, now_s) if ring.plan.draining else health.twin_of(ring)
    if not (target and target.is_sound(now_s) and target.is_warm and target.waiting_s < MAX_WAITING_S):
        return None, 0
    return target, OTHER_MOVES if ring.plan.draining or _is_busier(ring, target) else 0


def _movable(ring: RingHealth, now_s: float) -> list[Record]:
    """The records that could get a second placement, newest first: they have the most left to gain."""
    records = (placement.record for placement in reversed(ring.placements.values()))
    return [record for record in records if len(record.placements) == 1 and record.retry_s <= now_s]


def _moving(ring: RingHealth) -> int:
    return sum(len(each.record.placements) > 1 for each in ring.placements.values())


def _refuge(health: ClusterHealth, ring: RingHealth, now_s: float) -> RingHealth | None:
    twin = health.twin_of(ring)
    if twin and twin.is_sound(now_s):
        return twin
    sound = (other for other in health.rings.values() if other.is_sound(now_s))
    return min(sound, key=lambda other: other.candidate().load, default=None)


def _is_busier(ring: RingHealth, twin: RingHealth) -> bool:
    """Each gateway balances only its own streams, so that several do not correct the same imbalance."""
    ours, theirs = len(ring.placements) - _moving(ring), len(twin.placements)
    return ours - theirs > UNEVEN_SHARE * ours + UNEVEN_STREAMS
