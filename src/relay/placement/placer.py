"""A gateway's core: takes requests, plans, messages and the time, and places records on rings.

Whatever goes wrong with a placement, the remedy is to place the request again, from its committed tokens.

What must always hold: an open record is queued for admission, or is lost, or is on a ring.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice, zip_longest

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.control.plan import Peer, Plan
from relay.placement.admission import (
    LANES,
    Queues,
    can_start,
    counted_share,
    note_sharing,
    queue_for,
    unread_tenants,
)
from relay.placement.isolation import Isolation
from relay.placement.monitor import Monitor
from relay.placement.overload import COPIED_ROWS, Overload
from relay.placement.placements import Effect, Placements, Wake
from relay.placement.record import Placement, QueueName, Reason, Record
from relay.placement.remedies import has_room_elsewhere, hedges, lone_hedges, moves, refuge
from relay.placement.ring import Lane, Ring
from relay.placement.router import Route
from relay.placement.states import POLICIES, Purpose, State
from relay.placement.timing import Timing
from relay.ring.messages import Admission, Commits, Job, Queued, RingStatus

MAX_RECORDS = 20_000
MAX_RERUNS = 4  # After non-finite values, with no token between.
MAX_STRETCH = 10  # A slow ring's streams may stall for its window, up to this many times `stall_s`.
READING_SLACK = 5  # Prompts are sure of a fifth of a ring's time.
# Tenants that hold nothing, in one pass through an overloaded queue: so many in turn, and as many out of it.
MAX_PASSED_OVER = 32
FINAL_OUTCOMES = {
    "invalid": Reason.INVALID_JOB,
    "too_costly": Reason.GRAMMAR_TOO_COSTLY,
    "dead_end": Reason.INVALID_OUTPUT,
    "out_of_room": Reason.TOO_LARGE,
}


class Placer:
    def __init__(self, timing: Timing) -> None:
        self.timing, self.monitor, self.placements = timing, Monitor(timing), Placements()
        self.admission, self._overload = Queues(timing), Overload(timing)
        self.admissions: Counter[Purpose] = Counter()
        self._rings, self._isolation = self.monitor.rings, Isolation()
        self._records: dict[str, dict[Record, None]] = {}  # All that are open, by tenant.
        self._count = 0
        self._ticked_s = 0.0
        self._versions: dict[int, int] = {}
        self._most_slots_ever = 0  # In any ring, even before this gateway started.
        self._crowded: set[str] = set()  # Tenants whose lost streams want the room that a new one would take.
        self._reserved: set[tuple[Ring, Lane]] = set()  # Windows that lost streams are waiting for.

    @property
    def ready(self) -> bool:
        return any(ring.is_open for ring in self._rings.values())

    @property
    def recoveries(self) -> int:
        return self.admissions["recover"] + self.admissions["hedge"]

    def start(
        self, job: Job, committed: Sequence[int], now_s: float, asked_s: float = 0, route: Route | None = None
    ) -> tuple[Record, list[Effect]]:
        """Its client has already waited `asked_s`, for an `inquiry`."""
        most_slots = max(self.monitor.cache_slots, default=0)
        room_slots = self._most_slots_ever if committed else most_slots
        record = Record(job, list(committed), now_s, now_s, room_slots)
        record.arrived_s, record.route = now_s - asked_s, route or record.route
        if not (rings := self._hopeful_rings(record)):
            reason = Reason.TOO_LARGE if 0 < most_slots <= record.length else Reason.UNAVAILABLE
            return record, self.fail(record, reason)
        # No tenant may hold more records than are still free, so none can take them all.
        has_its_share = len(self._records.get(job.tenant, ())) >= MAX_RECORDS - self._count
        self._overload.on_offer(record, rings, now_s)
        record.queue = queue_for(record, rings[0], asks_seldom=self._overload.asks_seldom(job.tenant, now_s))
        note_sharing(record, self._records.get(job.tenant, {}), rings[0])
        excess_s = self._forecast(record, rings, now_s) - self.timing.max_queue_s
        # A pass through a long queue is dear, so only a request that might be first has one before the tick.
        queue = self.admission.queues[record.queue]
        is_light = job.tenant not in queue and all(self._overload.is_modest(job.tenant, r) for r in rings)
        may_pass = not queue or is_light
        effects = self._start_queued(now_s) if excess_s > 0 and is_light else []
        would_start = is_light and record.lane == "short" and self._ready_for(record, now_s)
        if has_its_share or (excess_s > 0 and not committed and not would_start):
            record.retry_s = now_s + max(excess_s, 0)
            return record, effects + self._turn_away(record, now_s)
        if self._isolation.is_convicted(record, now_s):
            return record, effects + self.fail(record, Reason.HARMFUL)
        if barred_until_s := self._isolation.barred_until_s(record, now_s):
            record.retry_s = barred_until_s
            return record, effects + self.fail(record, Reason.FULL)
        self._isolation.on_accepted(record, now_s)
        self._open(record)
        if self._isolation.is_suspect(record):
            record.last, self.placements.lost[record] = rings[0], None
            return record, effects
        # One that resumes is mid-answer. It passes only its own tenant's, since any client can resume.
        queue.add(record, rings[0], is_back=bool(committed))
        return record, effects + (self._start_queued(now_s) if may_pass else [])

    def _open(self, record: Record) -> None:
        self._records.setdefault(record.job.tenant, {})[record] = None
        self._count += 1

    def _forecast(self, record: Record, rings: Sequence[Ring], now_s: float) -> float:
        """How long it should wait. Notes how long the limit for recovery may hold it back, and where.

        Lost streams go first. What they will cost is not known until they have, so this is the least.
        """
        lost = sum(each.lane == record.lane for each in self.placements.lost)
        lost_s = lost * rings[0].work_s(COPIED_ROWS, record.length) / len(rings)
        wait_s = lost_s + self.admission.wait_s(record, self._overload.answer_tokens(record), rings, now_s)
        limits = {ring: self._overload.places_for(record, ring, wait_s, now_s) for ring in rings}
        roomy = [ring for ring in rings if ring.candidate().has_room(record.length)] or rings
        places = [each for ring in roomy if (each := limits[ring])]
        places = places if len(places) == len(roomy) else []  # One ring with no limit is enough.
        place_s = self.admission.wait_for_place_s(record, places, self._overload.seldom_offers.per_s(now_s))
        record.exempt_after_s = self.admission.exempt_after_s(record, places)
        record.limited_on = frozenset(ring.number for ring in rings if limits[ring] and not places)
        return max(wait_s, place_s)

    def _turn_away(self, record: Record, now_s: float) -> list[Effect]:
        self._overload.on_turned_away(record, now_s)
        return self.fail(record, Reason.FULL)

    def _taking_rings(self) -> list[Ring]:
        """If only draining rings are up, no request is accepted, and those that already were begin there."""
        is_last_resort = not self.ready
        return [ring for ring in self._rings.values() if ring.takes("start", even_draining=is_last_resort)]

    def _hopeful_rings(self, record: Record) -> list[Ring]:
        alive = (ring for ring in self._rings.values() if ring.is_open or ring.state is State.STARTING)
        return [ring for ring in alive if record.length < ring.slots]

    def cancel(self, record: Record, now_s: float, *, is_answered: bool = False) -> list[Effect]:
        """Its client has finished with it, or has given up."""
        if is_answered:
            self._isolation.on_answered(record)
        if not (record.tokens or record.failure) and now_s - record.arrived_s > self.timing.confirm_s:
            self.admission.queues[record.queue].leaving_s = now_s - record.arrived_s
        return self.close(record)

    def close(self, record: Record) -> list[Effect]:
        if record not in (own := self._records.get(record.job.tenant, {})):
            return []
        del own[record]
        self._count -= 1
        if not own:
            del self._records[record.job.tenant]
        for placement in record.placements:
            placement.ring.left.append((placement.ring.answered_s, record))
        effects = self.placements.withdraw_all(record)
        self.placements.lost.pop(record, None)
        if record.prefixes and not record.tokens and self._rings:
            self.admission.queues[record.queue].pass_on(record, next(iter(self._rings.values())))
        self.admission.queues[record.queue].remove(record)
        self._isolation.on_close(record)
        self._overload.on_close(record)
        return effects

    def fail(self, record: Record, reason: Reason) -> list[Effect]:
        record.failure = reason
        return [*self.close(record), Wake(record)]

    @property
    def _most_slots(self) -> int:
        return max((ring.slots for ring in self._rings.values()), default=0)

    def _fits_nowhere(self, record: Record) -> bool:
        return 0 < self._most_slots <= record.length

    def _open_records(self) -> list[Record]:
        return [record for own in self._records.values() for record in own]

    def on_plans(self, plans: Iterable[Plan], now_s: float) -> list[Effect]:
        """Call after `monitor.watch`, and update the links before performing the effects."""
        effects: list[Effect] = []
        for plan in plans:
            if plan.version <= self._versions.get(plan.ring, 0):
                continue
            self._versions[plan.ring], before = plan.version, self._rings.get(plan.ring)
            self.on_earlier_cache(plan.most_pages * PAGE_SLOTS)
            if before and plan.stages and before.plan.generation == plan.generation:
                before.plan = plan
                continue
            effects += self._lose(before, now_s) if before else []
            most_slots = self._most_slots
            self.monitor.begin_generation(plan, now_s)
            if (slots := self._most_slots) > most_slots:
                for record in self._open_records():
                    record.room_slots = max(record.room_slots, slots)
        return effects + self._resume_lost(now_s)

    def on_earlier_cache(self, slots: int) -> None:
        self._most_slots_ever = max(self._most_slots_ever, slots)

    def on_link_lost(self, worker: Peer, now_s: float) -> list[Effect]:
        """A first stage ends the sequences of a connection that it has lost."""
        if (ring := self.monitor.by_first_stage.get(worker)) is None:
            return []
        ring.on_link_lost()
        return self._lose(ring, now_s)

    def _lose(self, ring: Ring, now_s: float) -> list[Effect]:
        present = list(ring.placements.values())
        for placement in present:  # Even one that it never admitted may be what broke it.
            placement.record.last = placement.record.last or ring
            placement.record.queue_time.count(0, now_s)
        guilty = [] if POLICIES[ring.state].is_blameless else self._blame(ring, now_s)
        effects = [effect for placement in present for effect in self.placements.withdraw(placement)]
        return effects + [effect for record in guilty for effect in self.fail(record, Reason.HARMFUL)]

    def _blame(self, ring: Ring, now_s: float) -> list[Record]:
        """The requests that have been found to break it. One may have been cancelled just as it did."""
        present = [placement.record for placement in ring.placements.values()]
        if not ring.status.answered:
            self._isolation.on_false_start(present)
            return []
        left = [record for at_s, record in ring.left if at_s > ring.answered_s - ring.timeout_s]
        ring.left.clear()
        for record in left:
            record.last = record.last or ring
            self._isolation.reopen(record, now_s)
        pair = ring.number if ring.plan.twin is None else min(ring.number, ring.plan.twin)
        # A ring that has not answered since a stream last met a failure was lost to the same one.
        present = [record for record in present if record.blamed_s < ring.answered_s]
        for record in present:
            record.blamed_s = now_s
        guilty = self._isolation.on_failure(
            pair, ring.plan.generation, present + left, ring.answered_s, now_s
        )
        for record in left:
            self._isolation.on_close(record)
        return guilty

    def receive(
        self, worker: Peer, message: Commits | Admission | Queued | RingStatus, now_s: float
    ) -> list[Effect]:
        """A ring is believed only about its own placements."""
        if (ring := self.monitor.by_first_stage.get(worker)) is None:
            return []
        twin, effects = self.monitor.twin_of(ring), list[Effect]()
        match message:
            case Commits():
                effects = self._on_commits(ring, message, now_s)
            case Admission() if placement := ring.placements.get(message.ticket):
                return self._on_admission(placement, message, now_s)
            case Queued():
                effects = self._on_queued(ring, message, now_s)
            case RingStatus() if message.generation == ring.plan.generation:
                ring.on_status(message, twin, now_s)
        if twin and ring.answered_s == now_s:
            effects += self._hedge(hedges(twin, ring, now_s), ring, now_s)
        return effects

    def _hedge(self, records: Iterable[Record], twin: Ring, now_s: float) -> list[Effect]:
        cleared = (record for record in records if not self._isolation.is_suspect(record))
        return [self.placements.place(record, twin, "hedge", "spare", now_s) for record in cleared]

    def _on_commits(self, ring: Ring, message: Commits, now_s: float) -> list[Effect]:
        ring.on_answer(now_s)
        self._overload.on_tokens(sum(len(commit.tokens) for commit in message.commits), now_s)
        effects: list[Effect] = []
        for commit in message.commits:
            if placement := ring.placements.get(commit.ticket):
                effects += self.placements.commit(placement, commit, now_s)
                if placement.record.is_complete:
                    self.close(placement.record)
        return effects

    def _on_queued(self, ring: Ring, message: Queued, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        unread = set(message.unread)
        for placement in filter(None, map(ring.placements.get, message.tickets)):
            record = placement.record
            record.advanced_s = now_s
            is_behind = placement.ticket in unread and len(record.placements) == 1
            effects += self._count_wait(record, ring if is_behind else None, now_s)
        return effects

    def _count_wait(self, record: Record, ring: Ring | None, now_s: float) -> list[Effect]:
        """Enforces `--max-queue-s`. Give a `ring` if the request has been behind others, waiting for that."""
        if not ring or self._was_paused(now_s) or record.tokens or self._isolation.is_suspect(record):
            record.queue_time.count(0, now_s)
            return []
        record.queue_time.count(counted_share(record, ring), now_s)
        return self._turn_away(record, now_s) if record.queue_time.seconds > self.timing.queue_limit_s else []

    def _on_admission(self, placement: Placement, answer: Admission, now_s: float) -> list[Effect]:
        record, ring = placement.record, placement.ring
        if answer.outcome == "admitted":
            self.admissions[placement.purpose if record.last else "start"] += 1
            if not record.last:
                record.cached_tokens = answer.cached_tokens
                open_rings = max(sum(each.is_open for each in self._rings.values()), 1)
                work_s = ring.work_s(record.length - record.shared_tokens, record.length)
                self.admission.on_start(record, work_s / open_rings)
            self.placements.admit(placement, answer.cached_tokens, now_s)
            return [Wake(record), *(self._start_queued(now_s) if placement.lane == "long" else ())]
        if answer.outcome == "waiting":
            self.placements.hold(placement)
            record.advanced_s = now_s
            return [Wake(record)]
        effects = self._take_back(placement)
        if record.placements or answer.outcome not in ("spoiled", *FINAL_OUTCOMES):  # It is full, or stale.
            record.retry_s, ring.refused_s = now_s + self.timing.retry_s, now_s
            if ring.status.sequences:
                record.advanced_s = now_s  # It is waiting its turn.
            if answer.outcome == "full" and not record.placements:
                record.crowded_s = min(record.crowded_s, now_s)
            return effects
        if reason := FINAL_OUTCOMES.get(answer.outcome):
            could_go_on = reason is Reason.TOO_LARGE and ring.slots < record.room_slots
            return effects + self.fail(record, Reason.CACHE_TOO_SMALL if could_go_on else reason)
        # It met a NaN. Reruns back off, so that a broken worker can be replaced first.
        if record.spoilings == MAX_RERUNS:
            return effects + self.fail(record, Reason.NON_FINITE)
        if record.spoilings:
            record.retry_s = now_s + self.timing.retry_s * record.spoilings
            record.job = replace(record.job, speculate=False)  # The fault may lie in a wrong draft.
        record.spoilings += 1
        return effects

    def _take_back(self, placement: Placement) -> list[Effect]:
        """A request that has not begun returns to the head of its tenant's queue."""
        record, effects = placement.record, self.placements.withdraw(placement)
        if not (record.last or record.placements):
            self.admission.queues[record.queue].add(record, placement.ring, is_back=True)
        return effects

    def tick(self, now_s: float) -> list[Effect]:
        """Call at every heartbeat, after `monitor.tick`."""
        effects: list[Effect] = []
        taking = self._taking_rings()
        for ring in self._rings.values():
            if POLICIES[ring.state].left_by == "recover" and taking:
                effects += self._lose(ring, now_s)
            if twin := self.monitor.twin_of(ring):
                effects += self._hedge(lone_hedges(ring, twin, now_s), twin, now_s)
            for record, target in moves(self.monitor, ring, now_s):
                if not self._isolation.is_suspect(record):
                    effects.append(self.placements.place(record, target, "move", "spare", now_s))
            for placement in [each for each in ring.waiting if now_s - each.placed_s > self.timing.confirm_s]:
                effects += self._take_back(placement) if has_room_elsewhere(self.monitor, placement) else []
        self.admission.tick(is_serving=bool(taking))
        queued = len(self.admission)
        self._overload.tick(taking, queued, self._count - queued, now_s, has_spare=self.monitor.has_spare)
        effects += self._retry_abandoned(now_s) + self._resume_lost(now_s) + self._start_queued(now_s)
        effects += self._end_stalls(taking, now_s) + self._end_queue_waits(taking, now_s)
        return effects + self._end_longest_waits(now_s)

    def _end_queue_waits(self, taking: list[Ring], now_s: float) -> list[Effect]:
        """Of those that wait here. A ring reports those that wait there."""
        effects: list[Effect] = []
        for record in self._open_records():
            if not (record.tokens or record.placements):
                ring = next((ring for ring in taking if record.length < ring.slots), None)
                effects += self._count_wait(record, ring, now_s)
            elif not record.tokens and (
                self._was_paused(now_s) or not any(each.ring.takes("hedge") for each in record.placements)
            ):
                record.queue_time.count(0, now_s)  # A ring that has stopped reports nothing until it is back.
        self._ticked_s = now_s
        return effects

    def _was_paused(self, now_s: float) -> bool:
        """Whether this gateway has stood still, and with it its queue."""
        return now_s - self._ticked_s > self.timing.straggle_s

    def _retry_abandoned(self, now_s: float) -> list[Effect]:
        for record in self._isolation.begin_retrials(now_s):
            self._open(record)
            self.placements.lost[record] = None
        needless = [
            each for each in self._isolation.retrials.running if self._isolation.is_barred(each, now_s)
        ]
        return [effect for record in needless for effect in self.close(record)]

    def _end_stalls(self, taking: list[Ring], now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        slots = max((ring.slots for ring in taking), default=0)
        loading = (ring for ring in self._rings.values() if self.monitor.is_loading(ring))
        loading_slots = max((ring.slots for ring in loading), default=0)
        for record in self._open_records():
            if not record.placements and record.length < slots:  # It is only waiting its turn.
                effects += [] if record.is_accepted else [Wake(record)]
                record.advanced_s, record.is_accepted = now_s, True
            elif not record.is_accepted and now_s - record.arrived_s > self.timing.reply_s:
                record.is_accepted = bool(self._hopeful_rings(record))
                effects += [Wake(record)] if record.is_accepted else self.fail(record, Reason.UNAVAILABLE)
            elif slots <= record.length < loading_slots:  # The ring that it needs is on its way.
                record.advanced_s = now_s
            elif record.is_accepted and self._has_stalled(record, now_s):
                effects += self.fail(record, self._why_stalled(record))
        return effects

    def _end_longest_waits(self, now_s: float) -> list[Effect]:
        """Waiting its turn is no stall, but it too has an end. Long prompts may take hours, and are added."""
        effects: list[Effect] = []
        timing, reading_s = self.timing, None
        for record in self._open_records():
            deadline, limit_s = record.deadline, timing.gap_limit_s if record.tokens else timing.start_limit_s
            if now_s - deadline.from_s <= limit_s:
                continue
            if deadline.reading_s is None:
                deadline.reading_s = reading_s = self._reading_s() if reading_s is None else reading_s
            if now_s - deadline.from_s > limit_s + deadline.reading_s:
                is_queued = self.ready and not (record.tokens or self._fits_nowhere(record))
                effects += self.fail(record, Reason.FULL if is_queued else self._why_stalled(record))
        return effects

    def _reading_s(self) -> float:
        """The longest that a ring should take over all the text that is now waiting, and a trip."""
        lengths = [each.length for each in self._open_records()]

        def on(ring: Ring) -> float:
            work_s = sum(ring.reading_s(rows, rows) for rows in (*lengths, ring.status.waiting_rows))
            return READING_SLACK * work_s + ring.window_s

        return max(map(on, self._rings.values()), default=0)

    def _why_stalled(self, record: Record) -> Reason:
        return Reason.CACHE_TOO_SMALL if self._fits_nowhere(record) else Reason.STALLED

    def _has_stalled(self, record: Record, now_s: float) -> bool:
        """A ring may be in good health, and still never answer one request."""
        limit_s, stalled_s = self.timing.stall_s, now_s - record.advanced_s
        if stalled_s > self.timing.regrow_s and self._fits_nowhere(record):
            return True
        if stalled_s <= limit_s:
            return False
        window_s = max((each.ring.window_s for each in record.placements), default=0)
        return stalled_s > min(window_s, MAX_STRETCH * limit_s)

    def _resume_lost(self, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        blocked, self._crowded, self._reserved = set(), self._isolation.held_tenants, set()
        able = [ring for ring in self._rings.values() if ring.takes("recover")]
        # Suspects go back in turn, so chats must not find a long prompt ahead of them.
        turn = self._isolation.turn
        for record in sorted(self.placements.lost, key=lambda each: (each.lane == "long", turn(each))):
            assert record.last
            if record.retry_s > now_s:
                self._crowded.add(record.job.tenant)
            elif (record.last, record.lane) in blocked:
                continue
            elif not (rings := _best(ring for ring in able if record.length < ring.slots)):
                effects += self.fail(record, Reason.TOO_LARGE) if record.length >= record.room_slots else []
            elif not (found := refuge(record, rings, self._rings.get(record.last.number))):
                blocked.add((record.last, record.lane))
                own = [ring for ring in rings if ring.number in (record.last.number, record.last.plan.twin)]
                self._reserved |= {(ring, record.lane) for ring in own or rings}
            elif self._isolation.may_place(record, found[0].state is not State.STARTING, now_s):
                effects.append(self.placements.place(record, found[0], "recover", found[1], now_s))
        return effects

    def _ready_for(self, record: Record, now_s: float) -> list[Ring]:
        free = (ring for ring in self._taking_rings() if (ring, record.lane) not in self._reserved)
        able = (ring for ring in free if record.length < ring.slots)
        roomy = (ring for ring in able if self._overload.has_room_for(record, ring, now_s))
        return _best(ring for ring in roomy if can_start(record, ring, now_s))

    def _choose(self, record: Record, ready: Sequence[Ring], now_s: float) -> Ring:
        """One that is not `ready` has its pages, and is worth waiting for."""
        may_wait = record.route.held_tokens and record.queue_time.seconds < self.timing.max_queue_s / 2
        busy = [ring for ring in self._hopeful_rings(record) if ring not in ready] if may_wait else []
        number = record.route.choose(
            [ring.candidate() for ring in ready],
            [ring.candidate() for ring in busy if not ring.is_being_left],
            now_s - record.arrived_s,
        )
        return self._rings[number]

    def _start_queued(self, now_s: float) -> list[Effect]:
        """One from each queue in turn."""
        starts = [self._start_from(name, now_s) for name, queue in self.admission.queues.items() if queue]
        return [effect for turn in zip_longest(*starts, fillvalue=()) for each in turn for effect in each]

    def _late_tenants(self, now_s: float) -> set[str]:
        """Those whose short prompt is the oldest on a ring, and has used half of its time there."""
        oldest = (each for ring in self._rings.values() for each in islice(ring.owed_s["short"], 1))
        return {each.record.job.tenant for each in oldest if now_s - each.placed_s > self.timing.due_s / 2}

    def _start_from(self, name: QueueName, now_s: float) -> Iterator[list[Effect]]:
        """Tenants take turns. But all who hold some of a ring give way to a request that is due."""
        queue, rings, passed = self.admission.queues[name], list(self._rings.values()), set(self._crowded)
        lane = LANES[name]
        late = self._late_tenants(now_s) if lane == "short" else set()
        open_rings, limited = [ring for ring in rings if ring.is_open] or self._taking_rings(), 0
        while queue:
            passed |= unread_tenants(lane, rings)
            due = queue.arrived_before(now_s - self.timing.due_s)
            due = None if due and due.job.tenant in passed else due
            record = due or (
                queue.head(passed, now_s) if limited < MAX_PASSED_OVER else queue.next_in_round(passed)
            )
            if not record:
                break
            tenant = record.job.tenant
            holds_some = any(tenant in ring.streams for ring in rings)
            if self._fits_nowhere(record) and not record.is_accepted:
                yield self.fail(record, Reason.TOO_LARGE)
            elif open_rings and all(record.length >= ring.slots for ring in open_rings):
                queue.remove(record)  # It waits for a larger ring as a lost stream does, and holds up nobody.
                record.last, self.placements.lost[record] = open_rings[0], None
            elif (tenant in late or not (late and holds_some) or due) and (
                ready := self._ready_for(record, now_s)
            ):
                if (ring := self._choose(record, ready, now_s)) not in ready:
                    passed.add(tenant)
                    continue
                self.admission.end_turn(record)
                self._overload.on_start(record, ring, now_s)
                yield [self.placements.place(record, ring, "start", lane, now_s)]
            elif open_rings and not any(self._overload.has_room_for(record, r, now_s) for r in open_rings):
                passed.add(tenant)  # A lighter request may yet have a place in the reserve.
                if (limited := limited + (not holds_some)) >= 2 * MAX_PASSED_OVER:
                    break
            elif holds_some or any(record.length >= ring.slots for ring in open_rings):
                late |= {tenant} if due and any(ring.has_place_for(tenant) for ring in rings) else set()
                passed.add(tenant)
            else:
                break  # Even a tenant that holds nothing must wait.


def _best(rings: Iterable[Ring]) -> list[Ring]:
    """A ring that its streams are leaving is the last resort."""
    rings = list(rings)
    return [ring for ring in rings if not ring.is_being_left] or rings
