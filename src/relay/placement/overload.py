"""Whether the rings are overloaded, and how much each may then hold and still recover in time.

An overload begins with what clients *offer*, and lasts until its backlog is down to `PROMISED_STREAMS`.
But a ring that holds fewer streams completes fewer, so a load that it can serve might keep it overloaded for
good. So it also ends if the backlog grows though the offers are not too many.

It may be only a burst. So a ring keeps `PROMISED_STREAMS` places until requests are being turned away, or
as many again are queued.

Those who flood may hold the whole limit for minutes. So beyond it is a small *reserve*, for modest tenants.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import islice

from relay.backend.interface import PAGE_SLOTS
from relay.placement.record import Record
from relay.placement.ring import Lane, Ring
from relay.placement.timing import Timing
from relay.ring.cost_meter import Rate
from relay.store.outlets import LEAST_WRITTEN_S

PROMISED_STREAMS = 300
LEAST_LONG_STREAMS = 8  # However long they are. Chats recover first, and so have a limit of their own.
COPIED_ROWS = 4 * PAGE_SLOTS  # What a stream recomputes though its pages were kept: the latest had not left.
_NEAR_S = 5.0  # Those queued before the wait is this long keep their places, on top of what the ring holds.
_RESERVE = 1 / 8  # Of the limit.
_OPEN_RESERVE = 2 / 3  # Of that. The rest is kept for tenants that are known to ask seldom.
# A gateway with less of the rings would keep its backlog only to make room for others that hold nothing back.
_LEAST_SHARE = 1 / 6
_FOR_ROWS = 0.9  # The share of a full ring's time. The rest is its steps' fixed cost.
_BURST_S, _BURST_REQUESTS = 4.0, 10  # The larger of these may be offered beyond what the rings can do.
_FIRST_ANSWER_TOKENS = 1024.0  # Until answers have been seen to stop, they are taken to be long.
_OUTPUT_SPAN_S = 20.0
_BLEND = 0.1  # The weight of a new sample in a moving mean.
_PACE = 1.1  # Times the rate of starts that would just keep a ring at its limit.
_CATCH_UP_S = 1.0  # Starts that were due this long ago may still be made.
_SOON_S, _OFTEN_FOR_S = 8.0, 30.0  # A tenant that asks twice within the first asks often, for the second.
_KNOWN_FOR_S = 3600.0  # One that comes back later is a stranger again.
_RETRY_S = 120.0  # Within this time, a prompt that was turned away is taken for the same request.
_MAX_REMEMBERED = 20_000


@dataclass(slots=True)
class _Holding:
    """This gateway's streams of one lane, on one ring."""

    streams: int
    recovery_s: float
    token_s: float  # How long each takes for a token.
    borrowers: list[Record]  # Those that began in the reserve.
    ends: list[tuple[float, float]] | None = None  # See `Places`.


@dataclass(frozen=True, slots=True)
class Places:
    """When a ring's limit will let requests start. Times are from now, and room is in seconds of recovery."""

    room_s: float  # Negative if it holds too much.
    unpaced_s: float  # The room in which starts are not paced.
    limit_s: float
    each_s: float  # The room that one takes.
    lasts_s: float  # For how long it does.
    ends: Sequence[tuple[float, float]]  # When each stream should end, with its room. The soonest first.
    reserve_ends_s: Sequence[float]  # Likewise for those in the reserve, if the request may borrow from it.
    is_modest: Callable[[str], bool]

    def wait_s(self, ahead: float, queued_tenants: Iterable[str]) -> float:
        """Only modest tenants are ahead of it for the reserve."""
        rivals = islice(filter(self.is_modest, queued_tenants), len(self.reserve_ends_s))
        return min((self._wait_within_limit_s(ahead), *self.reserve_ends_s[len(list(rivals)) :]))

    def _wait_within_limit_s(self, ahead: float) -> float:
        rounds, wanted_s = divmod(ahead * self.each_s, self.limit_s)
        room_s, free_s = self.room_s, 0.0
        for end_s, freed_s in self.ends:
            if room_s > wanted_s:
                break
            room_s, free_s = room_s + freed_s, end_s
        paced_s = (ahead * self.each_s - self.unpaced_s) / self.limit_s * self.lasts_s / _PACE
        return max(free_s + rounds * self.lasts_s, paced_s)


class _Recent:
    """What has been seen in the last `span_s`."""

    def __init__(self, span_s: float) -> None:
        self._span_s, self._seen_s = span_s, OrderedDict[Hashable, float]()

    def add(self, key: Hashable, now_s: float) -> None:
        self._seen_s[key] = now_s
        self._seen_s.move_to_end(key)
        if len(self._seen_s) > _MAX_REMEMBERED:
            self._seen_s.popitem(last=False)

    def age_s(self, key: Hashable, now_s: float) -> float:
        return now_s - self._seen_s.get(key, -math.inf)

    def has(self, key: Hashable, now_s: float) -> bool:
        return self.age_s(key, now_s) < self._span_s


class Overload:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._is_overloaded = False
        self._flooded: set[Lane] = set()  # Those in which this overload has proved to be no burst.
        self._excess_s = 0.0  # A leaky bucket of the work offered, for each ring.
        self._drained_s = 0.0
        self._backlog_growth = 0  # Requests offered less those served, since offers were last too many.
        self._asking, self._asking_often = _Recent(_KNOWN_FOR_S), _Recent(_OFTEN_FOR_S)  # Tenants.
        self._known = _Recent(_KNOWN_FOR_S)  # Those that have asked more than once.
        self.seldom_offers = Rate(_SOON_S)  # From those that do not ask often, even before an overload.
        self._turned_away = _Recent(_RETRY_S)  # Requests' digests.
        self._started = _Recent(_RETRY_S)  # Likewise.
        self._borrowed_s: dict[Record, float] = {}  # Of the reserve.
        self._oversized: set[Record] = set()  # Those that did not fit in it. Each ring may have one.
        # Moving means. Most answers stop well short of `max_tokens`.
        self._request_s, self._answer_tokens, self._uncached_share = 0.0, _FIRST_ANSWER_TOKENS, 1.0
        self._holdings: dict[tuple[Ring, Lane], _Holding] = {}  # Worked out afresh at each heartbeat.
        self._paced_s: dict[int, float] = {}  # By ring: when the next may start.
        self._has_spare = False
        # Answers that have ended say nothing of a flood of longer ones. The tokens for each that ends do.
        self._seen_tokens = 0.0  # Only from when a ring passes `PROMISED_STREAMS` until the overload is over.
        self._tokens, self._answers = Rate(_OUTPUT_SPAN_S), Rate(_OUTPUT_SPAN_S)  # Made, and ended.

    def answer_tokens(self, record: Record) -> float:
        """How long its answer is expected to be."""
        return max(
            min(record.job.max_tokens, max(self._answer_tokens, self._seen_tokens)), len(record.tokens)
        )

    def asks_seldom(self, tenant: str, now_s: float) -> bool:
        """Whether there is an overload, in which this tenant has little part. Ask after `on_offer`."""
        return self._is_overloaded and not self._asking_often.has(tenant, now_s)

    def on_offer(self, record: Record, rings: Sequence[Ring], now_s: float) -> None:
        """A client that asks again offers nothing new, or refusals would feed on themselves.

        But it stops once it is served. A prompt that goes on coming after that is many clients'.
        """
        if self._asking.has(record.job.tenant, now_s):
            self._known.add(record.job.tenant, now_s)
        if self._asking.age_s(record.job.tenant, now_s) < _SOON_S:
            self._asking_often.add(record.job.tenant, now_s)
        self._asking.add(record.job.tenant, now_s)
        self.seldom_offers.add(not self._asking_often.has(record.job.tenant, now_s), now_s)
        digest = _digest(record)
        if record.tokens or (self._turned_away.has(digest, now_s) and not self._started.has(digest, now_s)):
            return
        rows = round(self._uncached_share * record.length + self.answer_tokens(record))
        work_s = rings[0].work_s(rows, record.length) / len(rings)
        self._request_s += _BLEND * (work_s - self._request_s)
        self._excess_s += work_s
        self._backlog_growth += 1

    def on_tokens(self, count: int, now_s: float) -> None:
        self._tokens.add(count, now_s)

    def on_turned_away(self, record: Record, now_s: float) -> None:
        self._flooded.add(record.lane)
        self._turned_away.add(_digest(record), now_s)

    def on_close(self, record: Record) -> None:
        self._borrowed_s.pop(record, None)
        self._oversized.discard(record)
        if record.tokens and not record.failure:
            self._answers.add(1, self._drained_s)
            self._backlog_growth = max(self._backlog_growth - 1, 0)
            # One that reached its limit says only that answers are at least so long.
            tokens = max(len(record.tokens), self._answer_tokens if record.is_complete else 0)
            self._answer_tokens += _BLEND * (tokens - self._answer_tokens)
            uncached_share = max(1 - record.cached_tokens / len(record.job.prompt), 0)
            self._uncached_share += _BLEND * (uncached_share - self._uncached_share)

    def tick(self, rings: Sequence[Ring], queued: int, begun: int, now_s: float, *, has_spare: bool) -> None:
        share = sum(ring.our_share for ring in rings) / len(rings) if rings else 1
        burst_s = max(_BURST_S * share, _BURST_REQUESTS * self._request_s)
        excess_s = self._excess_s - _FOR_ROWS * share * (now_s - self._drained_s)
        self._excess_s, self._drained_s = min(max(excess_s, 0), burst_s), now_s
        is_crowded = any(ring.status.sequences > PROMISED_STREAMS for ring in rings)
        seen_tokens = self._tokens.per_s(now_s) / (self._answers.per_s(now_s) + 1 / _OUTPUT_SPAN_S)
        self._seen_tokens = seen_tokens if is_crowded or (self._seen_tokens and self._is_overloaded) else 0
        if excess_s >= burst_s:
            is_full = queued > 0 or is_crowded  # Short prompts never queue, however full their ring is.
            self._is_overloaded, self._backlog_growth = self._is_overloaded or is_full, 0
        elif excess_s <= 0 and not self._is_working_off(queued, begun, len(rings), share):
            self._is_overloaded, self._flooded = False, set()
        if self._is_overloaded and rings and queued > PROMISED_STREAMS * len(rings):
            self._flooded |= {"short", "long"}
        self._holdings, self._has_spare = {}, has_spare

    def _is_working_off(self, queued: int, begun: int, rings: int, share: float) -> bool:
        """Even under a light load, as many may come as have begun before any of those ends."""
        is_growing = self._backlog_growth > begun + _BURST_REQUESTS
        is_large = queued > 0 and queued + begun > PROMISED_STREAMS * rings
        return is_large and share >= _LEAST_SHARE and not is_growing

    def is_modest(self, tenant: str, ring: Ring) -> bool:
        """Whether it has no stream there, or in an overload only one, or fewer than the mean."""
        own = ring.streams[tenant]
        has_few = own == 1 or own * len(ring.streams) < len(ring.placements)
        return not own or (self._is_overloaded and has_few)

    def has_room_for(self, record: Record, ring: Ring, now_s: float) -> bool:
        return (
            self._is_within_limit(record, ring, now_s)
            or self._fits_reserve(record, ring, now_s)
            or self._may_be_oversized(record, ring, now_s)
        )

    def _is_within_limit(self, record: Record, ring: Ring, now_s: float) -> bool:
        """Its own length does not count against it. One that resumes is not new, and always has room."""
        is_exempt = (
            record.queue_time.seconds >= record.exempt_after_s and ring.number not in record.limited_on
        )
        if record.tokens or is_exempt or not self._limits(ring, record.lane):
            return True
        holding, limit_s = self._holding(ring, record.lane, now_s), self._timing.recompute_s
        if record.lane == "long" and holding.streams < LEAST_LONG_STREAMS:
            return True
        held_s = holding.recovery_s / ring.our_share  # Other gateways' streams are taken to be like ours.
        is_last_chance = record.queue_time.seconds > self._timing.max_queue_s
        is_time = is_last_chance or self._paced_s.get(ring.number, 0) <= now_s
        return held_s < limit_s / 2 or (held_s < limit_s and is_time)

    def places_for(self, record: Record, ring: Ring, wait_s: float, now_s: float) -> Places | None:
        """None if no limit will hold it back. Without one it would wait `wait_s`.

        The first refusal brings the limit on those already queued, so it is allowed for once that is near.
        """
        # A gateway sees only its share of the queue.
        is_near = max(wait_s, ring.unread_s) > min(self._timing.due_s, _NEAR_S) * ring.our_share
        if record.lane == "long" or not (self._limits(ring, "short") or (self._is_overloaded and is_near)):
            return None
        holding, limit_s = self._holding(ring, record.lane, now_s), self._timing.recompute_s * ring.our_share
        if holding.ends is None:
            ours = (each.record for each in ring.placements.values() if each.record.lane == record.lane)
            holding.ends = sorted(
                (self._tokens_left(each) * holding.token_s, self._recovery_s(each, ring)) for each in ours
            )
        room_s, each_s = limit_s - holding.recovery_s, min(self._recovery_s(record, ring), limit_s)
        lasts_s = self.answer_tokens(record) * holding.token_s
        is_modest, unpaced_s = partial(self.is_modest, ring=ring), max(room_s - limit_s / 2, 0)
        borrowers = holding.borrowers if is_modest(record.job.tenant) else ()
        reserve_ends_s = sorted(self._tokens_left(each) * holding.token_s for each in borrowers)
        return Places(room_s, unpaced_s, limit_s, each_s, lasts_s, holding.ends, reserve_ends_s, is_modest)

    def _tokens_left(self, record: Record) -> float:
        """An answer that is already longer than was expected is taken to be half done."""
        made = len(record.tokens)
        return self.answer_tokens(record) - made or min(made, record.job.max_tokens - made)

    def _fits_reserve(self, record: Record, ring: Ring, now_s: float) -> bool:
        """A tenant that asks often must leave as much as it takes, so no number of those can use it up.

        Nor can strangers. As a flood begins all its tenants are those, and seem to ask seldom.
        """
        if not self.is_modest(tenant := record.job.tenant, ring):
            return False
        borrowers = self._holding(ring, record.lane, now_s).borrowers
        borrowed = [(each.job.tenant, self._borrowed_s.get(each, 0)) for each in borrowers]
        cost_s = self._recovery_s(record, ring)
        asks_often = self._asking_often.has(tenant, now_s)
        share = _RESERVE * (1 if self._known.has(tenant, now_s) and not asks_often else _OPEN_RESERVE)
        left_s = share * self._timing.recompute_s * ring.our_share - cost_s - sum(s for _, s in borrowed)
        own_s = sum(each_s for name, each_s in borrowed if name == tenant)
        return left_s >= own_s + cost_s * asks_often

    def _may_be_oversized(self, record: Record, ring: Ring, now_s: float) -> bool:
        """Or on a slow ring, where one stream costs more than the reserve, nobody could have it."""
        borrowers = self._holding(ring, record.lane, now_s).borrowers
        return record.job.tenant not in ring.streams and self._oversized.isdisjoint(borrowers)

    def on_start(self, record: Record, ring: Ring, now_s: float) -> None:
        """Streams that start together end together, and nobody could start between. So starts are paced."""
        self._started.add(_digest(record), now_s)
        if holding := self._holdings.get((ring, record.lane)):
            recovery_s = self._recovery_s(record, ring)
            if not self._is_within_limit(record, ring, now_s):
                if not (fits := self._fits_reserve(record, ring, now_s)):
                    self._oversized.add(record)
                self._borrowed_s[record] = recovery_s if fits else 0
                holding.borrowers.append(record)
            holding.streams, holding.recovery_s = holding.streams + 1, holding.recovery_s + recovery_s
            holding.ends = None
            if record.lane == "short":
                lasts_s = self.answer_tokens(record) * holding.token_s
                spacing_s = lasts_s * min(recovery_s / self._timing.recompute_s, 1) / _PACE
                from_s = max(min(self._paced_s.get(ring.number, 0), now_s), now_s - _CATCH_UP_S)
                self._paced_s[ring.number] = from_s + spacing_s

    def _limits(self, ring: Ring, lane: Lane) -> bool:
        streams = ring.status.sequences + len(ring.unreported)
        return self._is_overloaded and (lane in self._flooded or streams >= PROMISED_STREAMS)

    def _holding(self, ring: Ring, lane: Lane, now_s: float) -> _Holding:
        if (ring, lane) not in self._holdings:
            ours = [each for each in ring.placements.values() if each.record.lane == lane]
            recovery_s = sum(self._recovery_s(each.record, ring) for each in ours)
            borrowers = [each.record for each in ours if each.record in self._borrowed_s]
            tokens = sum(len(each.record.tokens) for each in ours)
            token_s = min(sum(now_s - each.placed_s for each in ours) / max(tokens, 1), ring.status.trip_s)
            self._holdings[ring, lane] = _Holding(len(ours), recovery_s, token_s, borrowers)
        return self._holdings[ring, lane]

    def _recovery_s(self, record: Record, ring: Ring) -> float:
        """What it would cost the stage that replaced any of the ring's, by the time that it has grown."""
        length = len(record.job.prompt) + round(self.answer_tokens(record))
        whole_s, loads = ring.reading_s(length, length), ring.status.loads
        # With no spare, only the stage's own machine can take its place, and that has its disk.
        is_stored = not (self._has_spare or ring.plan.twin is not None) and whole_s >= LEAST_WRITTEN_S
        is_kept = all(load.backup.partner or (is_stored and load.stored_bytes) for load in loads)
        return ring.reading_s(min(length, COPIED_ROWS), length) if is_kept else whole_s


def _digest(record: Record) -> int:
    return hash((record.job.tenant, record.job.prompt))
