"""Where requests wait until a ring can serve them well, and which of them starts next.

Waiting is cheapest before a request has begun: it holds no page, and no ring knows of it. Each lane has a
`FairQueue`, so that no chat waits behind long prompts. A tenant is charged the rows of its prompts that
are not cached, and its streams' tokens as they come.

A request starts whenever a ring has room. Nothing is kept free for a recovery, and no wait is forecast.

A stream that was running when its front carried it here has queues of its own, which go first. It has its
place already, so it waits only for pages, and for the ring to read the other carried streams.
"""

import math
from collections.abc import Iterable, Iterator, Sequence, Set
from typing import NamedTuple

from relay.placement.record import Lane, Record, Ring
from relay.placement.speed_floor import SpeedFloor
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.scheduling.fair_queue import FairQueue
from relay.ring.scheduling.long_prompts import LONG_S
from relay.ring.scheduling.page_waiters import OVERDUE_S

_SMALL_TOKENS = 128  # Among tenants that have had nothing, a prompt shorter than this passes longer ones.
_CHAT_TOKENS = 256  # No shorter prompt leaves the short lane, however slow the ring.
# A ring may be given this many long prompts, whatever they cost. Only it knows which are mostly cached.
LONG_PROMPTS = 16
CARRIED_STREAMS = 64  # Likewise of streams that were running, whose pages it is likely to have.
REFUSAL_S = 0.5  # For so long after a ring has had no pages, those too are offered one at a time.
MAX_PASSED_OVER = 64  # In one pass through a queue. Those behind them have had more than they have.
_LEAVING = 0.7, 1.2  # Times the age at which a client last gave up.

_ByLane = dict[Lane, FairQueue[Record]]


class Openings(NamedTuple):
    """Where requests may start, just now."""

    taking: Sequence[Ring]
    open: Sequence[Ring]  # Those too that have only stalled.
    reserved: Set[tuple[Ring, Lane]]  # Windows that lost streams are waiting for.
    held_tenants: Set[str]  # Theirs may not.
    hopeful: Sequence[Ring]  # Those too that may soon be open. One is waited for only if it has the pages.


class Turn(NamedTuple):
    record: Record  # It has left its queue.
    ring: Ring | None  # None if no open ring is large enough.


class Queues:
    def __init__(self, timing: Timing) -> None:
        # The one that has gone longest without a start is first.
        self._queues: _ByLane = {"short": FairQueue(), "medium": FairQueue(), "long": FairQueue()}
        self._running = {lane: FairQueue[Record]() for lane in self._queues}
        self._patience_s = dict.fromkeys(self._queues, math.inf)  # The age at which a client last gave up.
        self._deferred: set[Record] = set()
        self.speed_floor = SpeedFloor(timing)
        self._timing = timing

    def __len__(self) -> int:
        return sum(map(len, self._queues.values())) + sum(map(len, self._running.values()))

    def _queue_of(self, record: Record) -> FairQueue[Record]:
        return (self._running if record.was_running else self._queues)[record.queue]

    def may_be_next(self, record: Record) -> bool:
        """It is its tenant's only one, and too few others wait to fill a pass. Or its turn has come."""
        queue = self._queue_of(record)
        is_among_few = len(queue.tenants) <= MAX_PASSED_OVER
        return queue.count_of(record.job.tenant) == 1 and (is_among_few or queue.head() is record)

    def add(self, record: Record, since_s: float, *, has_had_its_turn: bool = False) -> None:
        """One that resumes is mid-answer. It passes only its own tenant's, since any client can resume."""
        job = record.job
        priority = not record.tokens, job.priority, since_s
        head_start = math.inf if has_had_its_turn else max(_SMALL_TOKENS - record.length, 0)
        self._queue_of(record).add(record, job.tenant, job.weight, priority, head_start)

    def take_back(self, record: Record) -> None:
        """A ring had no room for it after all."""
        self.add(record, record.arrived_s)
        self.refund(record, record.length)

    def refund(self, record: Record, rows: int) -> None:
        self._queue_of(record).charge(record.job.tenant, -rows)

    def charge(self, record: Record, rows: int) -> None:
        self._queues[record.queue].charge(record.job.tenant, rows)

    def discard(self, record: Record) -> None:
        self._queue_of(record).discard(record)
        self._deferred.discard(record)

    def on_given_up(self, record: Record, now_s: float) -> None:
        if (age_s := now_s - record.arrived_s) > self._timing.confirm_s:
            self._patience_s[record.queue] = age_s

    def turns(self, openings: Openings, now_s: float) -> Iterator[Turn]:
        """The caller places each before it asks for the next."""
        yield from self._turns_of(self._running, openings, now_s)
        # Or a tenant that is under its share would take each window's room as it came free.
        heads = filter(None, (queue.head() for queue in self._running.values()))
        awaited = {
            (ring, each.lane)
            for each in heads
            for ring in openings.taking
            if not ring.can_owe_more(each.queue)
        }
        yield from self._turns_of(
            self._queues, openings._replace(reserved=awaited | {*openings.reserved}), now_s
        )

    def _turns_of(self, queues: _ByLane, openings: Openings, now_s: float) -> Iterator[Turn]:
        """One from each lane in turn."""
        passes = [self._pass(queues, lane, openings, now_s) for lane, queue in queues.items() if queue]
        while passes:
            if turn := next(current := passes.pop(0), None):
                passes.append(current)
                yield turn

    def _pass(self, queues: _ByLane, lane: Lane, openings: Openings, now_s: float) -> Iterator[Turn]:
        queue = queues[lane]
        passed = {*openings.held_tenants, *_unread_tenants(lane, openings.taking)}
        most_passed, choosy = len(passed) + MAX_PASSED_OVER, set[Record]()  # These wait for one ring.
        while len(passed) < most_passed and (record := queue.head(passed, choosy)):
            if openings.open and all(record.filled_slots >= ring.slots for ring in openings.open):
                queue.discard(record)
                yield Turn(record, None)
            elif self._is_about_to_leave(record, now_s):
                queue.discard(record)
                self.add(record, now_s)
                self._deferred.add(record)
            elif not (ready := self._ready_for(record, openings, now_s)):
                if not any(self._may_take_another(record, ring) for ring in openings.open):
                    return
                passed.add(record.job.tenant)
            elif (ring := self._choose(record, ready, openings, now_s)) in ready:
                queue.serve(record, record.length)
                queue.discard(record)
                queues[lane] = queues.pop(lane)
                yield Turn(record, ring)
                passed |= _unread_tenants(lane, [ring])
            elif len(choosy) < MAX_PASSED_OVER:
                choosy.add(record)
            else:
                passed.add(record.job.tenant)

    def _may_take_another(self, record: Record, ring: Ring) -> bool:
        """Though not this one: its tenant has had its share, it is too large, or only resumed ones start."""
        is_too_large = record.filled_slots >= ring.slots
        return record.job.tenant in ring.streams or is_too_large or not self.speed_floor.lets_start(ring)

    def _choose(self, record: Record, ready: Sequence[Ring], openings: Openings, now_s: float) -> Ring:
        """One that is not `ready` has its pages, and is worth waiting for. But not until it is late."""
        waited_s = now_s - record.arrived_s
        may_wait = record.route.held_tokens and waited_s < self._timing.late_s - self._timing.retry_s
        others = (ring for ring in openings.hopeful if may_wait and ring not in ready)
        busy = [ring for ring in others if record.filled_slots < ring.slots and _keeps_streams(ring)]
        number = record.route.choose(
            [ring.candidate() for ring in ready], [ring.candidate() for ring in busy], waited_s
        )
        return next(ring for ring in (*ready, *busy) if ring.number == number)

    def _is_about_to_leave(self, record: Record, now_s: float) -> bool:
        """Then it goes to the back, once. Or a long queue would start only those who then hang up."""
        share = (now_s - record.arrived_s) / self._patience_s[record.queue]
        return _LEAVING[0] < share < _LEAVING[1] and record not in self._deferred

    def _ready_for(self, record: Record, openings: Openings, now_s: float) -> list[Ring]:
        free = (ring for ring in openings.taking if (ring, record.lane) not in openings.reserved)
        able = (ring for ring in free if record.filled_slots < ring.slots)
        fast = (ring for ring in able if record.tokens or self.speed_floor.lets_start(ring))
        best = best_of(rings := [ring for ring in fast if _can_start(record, ring, now_s)])
        held = record.route.held_tokens
        most_held = max((held.get(ring.number, 0) for ring in best), default=0)
        return best + [
            ring for ring in rings if held.get(ring.number, 0) > most_held and _keeps_streams(ring)
        ]


def _keeps_streams(ring: Ring) -> bool:
    """A straggler that is only suspected is no reason for a whole prefill, as in `remedies.moves`."""
    is_only_suspected = ring.plan.twin is None and ring.stragglers.culprit is None and not ring.plan.draining
    return not ring.is_being_left or is_only_suspected


def best_of(rings: Iterable[Ring]) -> list[Ring]:
    """A ring that its streams are leaving is the last resort."""
    rings = list(rings)
    return [ring for ring in rings if not ring.is_being_left] or rings


def lane_for(record: Record, ring: Ring) -> Lane:
    fills_window = record.length > _CHAT_TOKENS and ring.work_s(record.length, record.length) > ring.window_s
    return "medium" if record.lane == "short" and fills_window else record.lane


def is_being_prefilled(record: Record, rings: Iterable[Ring]) -> bool:
    """Whether a ring is busy with most of its prompt, for another request. That is no wait behind others."""
    prompt = record.job.prompt
    for placement in (each for ring in rings for lane in ring.owed_s.values() for each in lane):
        other = placement.record
        if placement.has_begun and other.job.tenant == record.job.tenant:
            rows = len(prompt) - other.cached_tokens
            middle = len(prompt) - rows // 2
            if (
                placement.ring.reading_s(rows, len(prompt)) > LONG_S
                and other.job.prompt[:middle] == prompt[:middle]
            ):
                return True
    return False


def _can_start(record: Record, ring: Ring, now_s: float) -> bool:
    if record.was_running:
        has_time = len(ring.owed_s[record.queue]) < CARRIED_STREAMS or ring.can_owe_more(record.queue)
        # The pages that seem to be taken may be its own, which a silent coordinator has yet to give up.
        return has_time and (now_s - ring.refused_s > REFUSAL_S or _may_ask_for_pages(record, ring, now_s))
    has_seat = record.lane == "long" and len(ring.owed_s["long"]) < LONG_PROMPTS
    has_time = has_seat or ring.can_start_more(record.queue) or _is_under_share(record, ring)
    has_place = ring.has_place_for(record.job.tenant, record.job.weight)
    return has_time and has_place and _may_ask_for_pages(record, ring, now_s)


def _may_ask_for_pages(record: Record, ring: Ring, now_s: float) -> bool:
    """If it lacks only pages, its wait for them begins here."""
    if now_s - ring.refused_s < HEARTBEAT_S / 2:
        return False
    # A full ring is asked about one request at a time: it may make room, at the cost of its largest tenant.
    if not ring.unreported or ring.candidate().has_room(record.length):
        return True
    # A busy ring always has a request on its way, so an overdue one gives way only to another that is.
    record.crowded_s = min(record.crowded_s, now_s)
    return _is_overdue(record, now_s) and not any(_is_overdue(each.record, now_s) for each in ring.unreported)


def _is_overdue(record: Record, now_s: float) -> bool:
    return record.waited_for_pages_s(now_s) >= OVERDUE_S


def _is_under_share(record: Record, ring: Ring) -> bool:
    """Whether there would be room if no tenant were owed more for its weight. So none can fill a window."""
    by_tenant, weights = {record.job.tenant: 0.0}, {record.job.tenant: record.job.weight}
    for placement, owed_s in ring.owed_s[record.queue].items():
        job = placement.record.job
        by_tenant[job.tenant], weights[job.tenant] = by_tenant.get(job.tenant, 0) + owed_s, job.weight
    share_s = by_tenant[record.job.tenant] / record.job.weight
    excess_s = max(owed_s - share_s * weights[tenant] for tenant, owed_s in by_tenant.items())
    return ring.can_start_more(record.queue, -excess_s)


def _unread_tenants(lane: Lane, rings: Sequence[Ring]) -> set[str]:
    """Verdicts wait while a first stage reads a job, so each tenant's long ones are sent one at a time."""
    sent = (placement for ring in rings for placement in ring.owed_s["long"]) if lane == "long" else ()
    return {placement.record.job.tenant for placement in sent if not placement.is_admitted}
