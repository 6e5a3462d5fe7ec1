"""Where requests wait until a ring can serve them well, and how long a newcomer would wait.

Waiting is cheapest before a request has begun: it holds no page, and no ring knows of it. Tenants take turns,
so one tenant's flood delays another's request by one of its own. The queues take turns too, and each
measures its own speed:

- `long` and `dear` prompts have one each, so that no chat waits behind them.
- In an overload there may be more tenants than can each have a turn in time. Those that ask `seldom` then
  have one, so that they are not refused with those that cause it.
"""

import math
from array import array
from bisect import bisect_left
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Container, Iterator, Reversible, Sequence
from hashlib import blake2b
from itertools import chain, islice, pairwise

from relay.backend.interface import PAGE_SLOTS
from relay.placement.overload import Places
from relay.placement.record import QueueName, Record
from relay.placement.ring import Lane, Ring
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.long_prompts import LONG_S
from relay.ring.messages import Job
from relay.ring.page_waiters import OVERDUE_S

# The window that each queue's prompts are charged to.
LANES: dict[QueueName, Lane] = {"short": "short", "seldom": "short", "dear": "dear", "long": "long"}
_CHAT_TOKENS = 256  # No shorter prompt is dear, however slow the ring.
# A ring may be given this many long prompts, whatever they cost. Only it knows which are mostly cached.
LONG_PROMPTS = 16
PREFIX_STEP_TOKENS = 16 * PAGE_SLOTS
_COMPARED = 64  # A slow prompt is compared with this many of its tenant's newest requests.
_GOES_ON = 3
_PASSING = 2  # For each start from another queue, `seldom` has its turn, and may have one in the reserve.
_ONSET_S = 30.0  # About how long a ring takes to fill with streams.
_MOST_OUTPUT = 4  # Streams' rows for each row of a prompt, since prompts are sure of a fifth of a step.
_LEAVING = 0.7, 1.2  # Times the age at which a client last gave up.
_MEMORY_S, _MEMORY_REQUESTS = 5.0, 20  # A queue's speed is measured over the longer of these.
_PRIOR_S = 0.5  # Until more than this has been measured, a queue is taken to move at its rings' full speed.


class FairQueue:
    def __init__(self) -> None:
        self._tenants: OrderedDict[str, OrderedDict[Record, float]] = OrderedDict()  # With each one's work.
        self._all: dict[Record, None] = {}  # Oldest first.
        self._round: OrderedDict[str, None] = OrderedDict()  # The same tenants. See `next_in_round`.
        self._work_s = 0.0
        self.leaving_s = math.inf  # The age at which a client last gave up waiting.
        self.lasted_s = 0.0  # Since it was last empty.
        self._waited_s = self.started_s = 0.0  # Lately: time with a queue, and the work begun meanwhile.

    def __len__(self) -> int:
        return len(self._all)

    @property
    def mean_s(self) -> float:
        return self._work_s / max(len(self), 1)

    @property
    def slowness(self) -> float:
        """Streams take their share of a ring first, and other queues and gateways theirs."""
        return (self._waited_s + _PRIOR_S) / (self.started_s + _PRIOR_S)

    def tick(self, is_serving: bool) -> None:
        self.lasted_s = self.lasted_s + HEARTBEAT_S if self else 0
        kept = math.exp(-HEARTBEAT_S / max(_MEMORY_S, _MEMORY_REQUESTS * self.mean_s * self.slowness))
        self._waited_s = kept * self._waited_s + (HEARTBEAT_S if self and is_serving else 0)
        self.started_s *= kept

    def add(self, record: Record, ring: Ring, *, is_back: bool = False) -> None:
        """One that `is_back` from a full ring stays ahead of its tenant's others."""
        work_s = ring.work_s(record.length - record.shared_tokens, record.length)
        is_alone = record.job.tenant not in self._tenants
        own = self._tenants.setdefault(record.job.tenant, OrderedDict())
        own[record], self._all[record], self._work_s = work_s, None, self._work_s + work_s
        own.move_to_end(record, last=not is_back)
        if is_alone:
            self._round[record.job.tenant] = None
            self._round.move_to_end(record.job.tenant, last=False)
        if is_back and is_alone:
            self._tenants.move_to_end(record.job.tenant, last=False)

    def remove(self, record: Record, *, ends_turn: bool = False) -> None:
        if record not in (own := self._tenants.get(record.job.tenant, OrderedDict())):
            return
        self._work_s -= own.pop(record)
        del self._all[record]
        if not own:
            del self._tenants[record.job.tenant], self._round[record.job.tenant]
        elif ends_turn:
            self._tenants.move_to_end(record.job.tenant)

    def pass_on(self, record: Record, ring: Ring) -> None:
        """It ends unread, so the next that shares its start must pay for that."""
        own = self._tenants.get(record.job.tenant, OrderedDict())
        for heir in own:
            if (
                heir.shared_tokens > record.shared_tokens
                and _shared_tokens(heir, record) > record.shared_tokens
            ):
                heir.shared_tokens = record.shared_tokens
                work_s = ring.work_s(heir.length - heir.shared_tokens, heir.length)
                own[heir], self._work_s = work_s, self._work_s + work_s - own[heir]
                return

    def __contains__(self, tenant: str) -> bool:
        return tenant in self._tenants

    def __iter__(self) -> Iterator[str]:
        return iter(self._tenants)

    def head(self, passing_over: Container[str], now_s: float) -> Record | None:
        """One whose client is about to give up goes last, or a long queue would start nothing else."""
        first = None
        for record in (r for name, own in self._tenants.items() if name not in passing_over for r in own):
            if not _LEAVING[0] * self.leaving_s < now_s - record.arrived_s < _LEAVING[1] * self.leaving_s:
                return record
            first = first or record
        return first

    def next_in_round(self, passing_over: Container[str]) -> Record | None:
        """Out of turn: a newcomer first, and then each tenant, going on from the last call."""
        if (tenant := next((name for name in self._round if name not in passing_over), None)) is None:
            return None
        self._round.move_to_end(tenant)
        return next(iter(self._tenants[tenant]))

    def arrived_before(self, at_s: float) -> Record | None:
        oldest = next(iter(self._all), None)
        return oldest if oldest and oldest.arrived_s < at_s else None

    def own_prompt_s(self, record: Record, ring: Ring) -> float:
        """How much of the work here is the start of this newcomer's own prompt."""
        if not (record.shared_tokens and (own := self._tenants.get(record.job.tenant))):
            return 0
        saved = (work_s - _others_s(each, record, ring) for each, work_s in islice(own.items(), _COMPARED))
        return max((0, *saved))

    def work_by_turns_s(self, tenant: str, sent: Counter[str], own_prompt_s: float) -> float:
        """What would go before this tenant's next request, if each of its own waited a turn of every tenant.

        `sent` counts the prompts that are on rings.
        """
        own, mean_s = self._tenants.get(tenant, OrderedDict()), self.mean_s - own_prompt_s / len(self)
        tenants = len(self._tenants) + sum(name not in self._tenants for name in sent)
        return max((len(own) + sent[tenant] + 1) * tenants * mean_s, sum(own.values()) - own_prompt_s)


class Queues:
    def __init__(self, timing: Timing) -> None:
        # The one that has gone longest without a start is first.
        self.queues: dict[QueueName, FairQueue] = {name: FairQueue() for name in LANES}
        self._timing = timing

    def __len__(self) -> int:
        return sum(map(len, self.queues.values()))

    def wait_s(self, record: Record, answer_tokens: float, rings: Sequence[Ring], now_s: float) -> float:
        """How long it should wait behind others, here and then on one of `rings`."""
        queue, lane = self.queues[record.queue], LANES[record.queue]
        slowness = max(queue.slowness, 0 if lane == "short" else self.queues["short"].slowness)
        if not queue:
            return slowness * min(_backlog_s(ring, record, now_s) for ring in rings)
        if record.queue == "short" and queue.lasted_s < _ONSET_S and queue.mean_s:
            # A new queue moves quickly only until those that it has started begin to take their share.
            answer_s = rings[0].work_s(round(answer_tokens), record.length)
            slowness = max(slowness, 1 + min(answer_s / queue.mean_s, _MOST_OUTPUT))
        on_rings = (each.record for ring in rings for each in ring.owed_s[lane])
        sent = Counter(each.job.tenant for each in on_rings if each.queue == record.queue)
        own_prompt_s = queue.own_prompt_s(record, rings[0])
        mean_s = queue.mean_s - own_prompt_s / len(queue)
        in_order_s = (len(queue) + sent.total()) * mean_s * slowness / len(rings)
        by_turns_s = queue.work_by_turns_s(record.job.tenant, sent, own_prompt_s) * slowness / len(rings)
        # Later requests pass it only until it is due. And a queue that has only just formed may be a burst,
        # so they are not expected to go on coming for much longer than they have.
        return min(by_turns_s, in_order_s + min(self._timing.due_s, _GOES_ON * queue.lasted_s))

    def wait_for_place_s(self, record: Record, places: Sequence[Places], seldom_per_s: float) -> float:
        """How long the limit for recovery should hold it back. `places` has one for each ring, or none.

        The queues share those places, and tenants that seldom ask will take some while it waits. The limit
        goes with the flood, which may be a burst, so it is not foreseen for longer than an onset.
        """
        queue = self.queues[record.queue]
        others = [each for name, each in self.queues.items() if name not in (record.queue, "long")]
        ahead: float = len(queue) + sum(min(len(each), len(queue) + 1) for each in others)
        if record.queue != "seldom":
            ahead += min(seldom_per_s * self._timing.max_queue_s, _PASSING * len(queue))
        waits_s = (each.wait_s(ahead / len(places), chain(queue, *others)) for each in places)
        return min(min(waits_s, default=0), _ONSET_S)

    def exempt_after_s(self, record: Record, places: Sequence[Places]) -> float:
        """A request that had a place as it came keeps it, whatever becomes of the limit for recovery.

        Under a long bound nothing is refused for want of a place, so nothing is promised one either.
        """
        if record.lane == "long" or self._timing.max_queue_s >= _ONSET_S:
            return math.inf
        if not places:
            return 0
        has_place = all(each.room_s > each.each_s * len(self) / len(places) for each in places)
        return self._timing.max_queue_s if has_place else math.inf  # Until then, it is paced.

    def end_turn(self, record: Record) -> None:
        """It is being sent to a ring."""
        self.queues[record.queue].remove(record, ends_turn=True)
        self.queues[record.queue] = self.queues.pop(record.queue)

    def on_start(self, record: Record, work_s: float) -> None:
        """`work_s` is spread over all the rings."""
        if (queue := self.queues[record.queue]) or record.queue_time.seconds:
            queue.started_s += work_s

    def tick(self, is_serving: bool) -> None:
        for queue in self.queues.values():
            queue.tick(is_serving)


def queue_for(record: Record, ring: Ring, *, asks_seldom: bool) -> QueueName:
    if record.lane == "long":
        return "long"
    if record.length > _CHAT_TOKENS and ring.work_s(record.length, record.length) > ring.window_s:
        return "dear"
    return "seldom" if asks_seldom else "short"


def note_sharing(record: Record, open_records: Reversible[Record], ring: Ring) -> None:
    """What a slow prompt shares with an open request is read only once. A closed one's may be evicted."""
    if record.lane == "long" or ring.reading_s(record.length, record.length) > LONG_S:
        record.prefixes = frozenset(prefixes_of(record.job))
        shared = (_shared_tokens(record, each) for each in islice(reversed(open_records), _COMPARED))
        record.shared_tokens = max(shared, default=0)


def prefixes_of(job: Job) -> list[bytes]:
    """Names for the tenant's prompt up to its first page, and up to each whole step after that."""
    digest = blake2b(job.tenant.encode(errors="surrogatepass") + b"\0", digest_size=16)
    names, stops = [], range(PREFIX_STEP_TOKENS, len(job.prompt) + 1, PREFIX_STEP_TOKENS)
    for start, stop in pairwise((0, PAGE_SLOTS, *stops)):
        digest.update(array("I", job.prompt[start:stop]))
        names.append(digest.digest())
    return names


def _shared_tokens(one: Record, other: Record) -> int:
    """In whole pages, and only if both prompts are slow."""
    if not (names := len(one.prefixes & other.prefixes)):
        return 0
    start = PREFIX_STEP_TOKENS * (names - 1)
    ours, theirs = (each.job.prompt[start : start + PREFIX_STEP_TOKENS] for each in (one, other))
    stops = range(PAGE_SLOTS, min(len(ours), len(theirs)) + 1, PAGE_SLOTS)
    return start + PAGE_SLOTS * bisect_left(stops, True, key=lambda stop: ours[:stop] != theirs[:stop])


def _others_s(ahead: Record, record: Record, ring: Ring) -> float:
    """The work of the one `ahead`, less what is read anyway: for `record`, or for one before it."""
    shared_tokens = max(ahead.shared_tokens, _shared_tokens(ahead, record) if record.shared_tokens else 0)
    return ring.work_s(ahead.length - shared_tokens, ahead.length) if shared_tokens else math.inf


def can_start(record: Record, ring: Ring, now_s: float) -> bool:
    """If it lacks only pages, its wait for them begins here."""
    has_seat = record.lane == "long" and len(ring.owed_s["long"]) < LONG_PROMPTS
    has_room = has_seat or ring.can_owe_more(LANES[record.queue]) or _is_under_share(record, ring)
    if not (has_room and ring.has_place_for(record.job.tenant)) or now_s - ring.refused_s < HEARTBEAT_S / 2:
        return False
    # A full ring is asked about one request at a time: it may make room, at the cost of its largest tenant.
    if not ring.unreported or ring.candidate().has_room(record.length):
        return True
    # A busy ring always has a request on its way, so an overdue one gives way only to another that is.
    record.crowded_s = min(record.crowded_s, now_s)
    return _is_overdue(record, now_s) and not any(_is_overdue(each.record, now_s) for each in ring.unreported)


def counted_share(record: Record, ring: Ring) -> float:
    """How much of its wait counts just now: less while the ring reads a prompt of over `longest_turn_s`."""
    if record.shared_tokens and _is_read_for_another(record, ring):
        return 0
    if record.lane == "short" or not ring.status.prompts:
        return 1
    tokens = ring.status.prompts[0].tokens
    return ring.work_s(tokens, tokens) / reading_s if (reading_s := ring.reading_s(tokens, tokens)) else 1


def _is_read_for_another(record: Record, ring: Ring) -> bool:
    """Whether the ring is in the midst of the start that it shares. A ring names a prompt only by length."""
    begun = (each for turn, each in enumerate(ring.status.prompts) if each.done_tokens or not turn)
    done = {each.tokens: each.done_tokens for each in begun if each.done_tokens < record.shared_tokens}
    others = (each.record for lane in ring.owed_s.values() for each in lane if each.record.length in done)
    return any(each is not record and _shared_tokens(record, each) > done[each.length] for each in others)


def _is_overdue(record: Record, now_s: float) -> bool:
    return record.waited_for_pages_s(now_s) >= OVERDUE_S


def _is_under_share(record: Record, ring: Ring) -> bool:
    """Whether there would be room if no tenant were owed more than this one. So none can fill a window."""
    by_tenant: defaultdict[str, float] = defaultdict(float)
    for placement, owed_s in ring.owed_s[lane := LANES[record.queue]].items():
        by_tenant[placement.record.job.tenant] += owed_s
    return ring.can_owe_more(lane, by_tenant[record.job.tenant] - max(by_tenant.values()))


def unread_tenants(lane: Lane, rings: Sequence[Ring]) -> set[str]:
    """Verdicts wait while a first stage reads a job, so each tenant's long ones are sent one at a time."""
    sent = (placement for ring in rings for placement in ring.owed_s["long"]) if lane == "long" else ()
    return {placement.record.job.tenant for placement in sent if not placement.is_admitted}


def _backlog_s(ring: Ring, record: Record, now_s: float) -> float:
    """The oldest prompt is taken to have been running since it was sent, unless the ring says otherwise."""
    owed = ring.owed_s[LANES[record.queue]].items()
    owed_s = {each: min(work_s, _others_s(each.record, record, ring)) for each, work_s in owed}
    if not (oldest := next(iter(owed_s), None)):
        return 0
    whole_s, reported_s = sum(owed_s.values()), ring.status.waiting_rows * ring.candidate().row_s
    return max(whole_s - min(now_s - oldest.placed_s, owed_s[oldest]), min(whole_s, reported_s))
