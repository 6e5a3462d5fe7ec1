"""The heart of a coordinator: takes requests, plans, messages and the time, and places records on rings.

Whatever goes wrong with a placement, the remedy is to place the request again, from its committed tokens.

What must always hold: an open record is queued for admission, or is lost, or is on a ring, or is paused.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import cache

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Peer, Plan
from relay.placement.admission import Openings, Queues, best_of, is_being_prefilled, lane_for
from relay.placement.deadlines import Deadlines
from relay.placement.inquiry import may_soon_serve
from relay.placement.isolation import Isolation
from relay.placement.monitor import Monitor
from relay.placement.placements import Effect, Placements, Wake
from relay.placement.pool_load import PoolLoad
from relay.placement.queue_bound import QueueBound
from relay.placement.record import Deadline, Lane, Placement, Record, Ring
from relay.placement.remedies import has_room_elsewhere, hedges, lone_hedges, moves, rank, refuge
from relay.placement.router import Route
from relay.placement.states import POLICIES, Purpose, State
from relay.placement.terms import NEW, Reason, Terms
from relay.placement.timing import LEAST_QUEUE_S, Timing
from relay.ring.messages import Admission, Commits, Job, Queued, RingStatus

MAX_RECORDS = 20_000
MAX_RECORDS_IF_CARRIED = 3 * MAX_RECORDS  # No new request can take the room of one that has been accepted.
MAX_RERUNS = 4  # After non-finite values, with no token between.
READING_SLACK = 5  # Prompts are sure of a fifth of a ring's time.
FINAL_OUTCOMES = {
    "invalid": Reason.INVALID_JOB,
    "too_costly": Reason.GRAMMAR_TOO_COSTLY,
    "dead_end": Reason.INVALID_OUTPUT,
    "out_of_room": Reason.TOO_LARGE,
}


class Placer:
    def __init__(self, timing: Timing, context: float = math.inf) -> None:
        self._context = context  # The model's.
        self.timing, self.monitor, self.placements = timing, Monitor(timing), Placements()
        self.admissions: Counter[Purpose] = Counter()
        self._rings, self._isolation = self.monitor.rings, Isolation()
        self.admission = Queues(timing)
        self._bound, self._deadlines = QueueBound(timing), Deadlines(timing)
        self.offenders = self._isolation.offenders
        self._records: dict[str, dict[Record, None]] = {}  # All that are open, by tenant.
        self._choices: dict[tuple[str, str], dict[Record, None]] = {}  # The same, by tenant and request.
        self._is_parked: dict[Record, bool] = {}  # Of those that are paused: whether it has left its ring.
        self.is_retiring = False  # Its pool takes no new requests, and a change may be waiting for its rings.
        self._count = 0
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

    def load(self, now_s: float) -> PoolLoad:
        records = self._open_records() if self.admission or self.placements.lost else []
        return PoolLoad.of(self._rings.values(), [each for each in records if not each.placements], now_s)

    def down_s(self, now_s: float) -> float:
        return self._deadlines.down_s(now_s)

    def start(
        self, job: Job, committed: Sequence[int], now_s: float, terms: Terms = NEW, route: Route | None = None
    ) -> tuple[Record, list[Effect]]:
        most_slots = max(self.monitor.cache_slots, default=0)
        # A resumed stream that does not say what it was admitted to may have begun under any earlier ring.
        promised_slots = terms.room_slots or (self._most_slots_ever if committed else 0)
        room_slots = min(max(promised_slots, most_slots), self._context)
        advanced_s = now_s - terms.stalled_s
        record = Record(job, list(committed), now_s, advanced_s, room_slots, request=terms.request)
        record.deadline.carried_s, record.was_running = terms.silent_s, terms.was_running
        record.arrived_s, record.route = now_s - terms.silent_s, route or record.route
        rings = self._hopeful_rings(record, even_loading=terms.is_accepted)
        awaits_larger_ring = terms.is_accepted and not rings and 0 < most_slots <= record.length < room_slots
        if awaits_larger_ring:
            rings = list(self._rings.values())
        elif not rings:
            reason = Reason.TOO_LARGE if 0 < most_slots <= record.length else Reason.UNAVAILABLE
            return record, self.fail(record, reason)
        # No tenant may hold more records than are still free, so none can take them all.
        most_records = MAX_RECORDS_IF_CARRIED if terms.is_accepted else MAX_RECORDS
        has_its_share = len(self._records.get(job.tenant, ())) >= most_records - self._count
        is_new = not (committed or terms.was_queued)
        if has_its_share or (is_new and self._bound.refuses(job.tenant)):
            return record, self._turn_away(record, now_s)
        if self._isolation.is_barred(record, now_s):
            record.retry_s = self._isolation.offenders.barred_until_s(job.tenant)
            return record, self.fail(record, Reason.FULL)
        if self._isolation.is_convicted(record, now_s):
            return record, self.fail(record, Reason.HARMFUL)
        self._isolation.reopen(record, now_s)
        self._open(record, now_s)
        has_had_its_turn = terms.is_accepted and terms.queued_s is None and not committed
        if any(each.is_accepted and each not in self._bound for each in self._with_other_choices(record)):
            terms = terms._replace(is_accepted=True, queued_s=None)
        effects = self._answer(record) if terms.is_accepted else []
        if awaits_larger_ring or self._isolation.is_suspect(record):
            record.last, self.placements.lost[record] = rings[0], None
            return record, effects
        record.queue = lane_for(record, rings[0])
        self.admission.add(record, record.arrived_s, has_had_its_turn=has_had_its_turn)
        if not record.tokens and terms.queued_s is not None:
            self._bound.add(record, now_s, terms.queued_s)
        # Any other waits for the next tick. So a request costs no more behind thousands than behind none.
        return record, effects + (self._start_queued(now_s) if self.admission.may_be_next(record) else [])

    def queued_s(self, record: Record) -> float | None:
        """As in `Terms`."""
        return self._bound.waited_s(record) if record in self._bound else None

    def _open(self, record: Record, now_s: float) -> None:
        self._records.setdefault(record.job.tenant, {})[record] = None
        if record.request:
            self._choices.setdefault((record.job.tenant, record.request), {})[record] = None
        self._count += 1
        self._deadlines.watch(record, now_s)

    def _accept(self, record: Record) -> list[Effect]:
        """Its request has its 200, and `--max-queue-s` no longer applies: its choices wait as one."""
        if record.is_accepted and record not in self._bound:
            return []
        for each in (choices := self._with_other_choices(record)):
            self._bound.discard(each)
        return [effect for each in choices for effect in self._answer(each)]

    def _with_other_choices(self, record: Record) -> Collection[Record]:
        return self._choices.get((record.job.tenant, record.request), (record,))

    def _answer(self, record: Record) -> list[Effect]:
        is_news, record.is_accepted = not record.is_accepted, True
        return [Wake(record)] if is_news else []

    def _turn_away(self, record: Record, now_s: float) -> list[Effect]:
        record.retry_s = now_s + self.timing.retry_after_s
        return self.fail(record, Reason.FULL)

    def _taking_rings(self) -> list[Ring]:
        """If only draining rings are up, no request is accepted, and those that already were begin there."""
        is_last_resort = not self.ready
        return [ring for ring in self._rings.values() if ring.takes("start", even_draining=is_last_resort)]

    def _hopeful_rings(self, record: Record, *, even_loading: bool = False) -> list[Ring]:
        alive = [ring for ring in self._rings.values() if ring.is_open or ring.state is State.STARTING]
        alive += filter(self.monitor.is_loading, self._rings.values()) if even_loading else ()
        return [ring for ring in alive if record.filled_slots < ring.slots]

    def cancel(self, record: Record, now_s: float, *, is_answered: bool = False) -> list[Effect]:
        """Its client has finished with it, or has given up."""
        if is_answered:
            self._isolation.on_answered(record)
        if not (record.tokens or record.failure):
            self.admission.on_given_up(record, now_s)
        return self.close(record)

    def pause(self, record: Record) -> list[Effect]:
        """One that has had tokens here is on no ring until `unpause`, unless its ring may not last."""
        if record not in self._records.get(record.job.tenant, ()):
            return []
        self._is_parked[record] = False
        return [] if _must_finish_now(record, *self._lasting_slots()) else self._park(record)

    def unpause(self, record: Record, now_s: float) -> None:
        if self._is_parked.pop(record, False):
            self._unpark(record, now_s)

    def _park(self, record: Record) -> list[Effect]:
        self._is_parked[record] = record.was_paused = True
        effects = self.placements.withdraw_all(record)
        self.placements.lost.pop(record, None)
        self._deadlines.forget(record)
        return effects

    def _unpark(self, record: Record, now_s: float) -> None:
        record.advanced_s, record.deadline, self.placements.lost[record] = now_s, Deadline(now_s), None
        self._deadlines.watch(record, now_s)

    def _lasting_slots(self) -> tuple[int, int]:
        """The room that stays, and the room that is going. A retiring pool's is all going."""
        staying_slots, leaving_slots = self.monitor.staying_and_leaving_slots
        return (0, max(staying_slots, leaving_slots)) if self.is_retiring else (staying_slots, leaving_slots)

    def _review_paused(self, now_s: float) -> list[Effect]:
        """A change, or a worker that is leaving, waits only for the streams that are on its ring."""
        if not self._is_parked:
            return []
        effects, slots = list[Effect](), self._lasting_slots()
        for record, is_parked in self._is_parked.items():
            if (must_run := _must_finish_now(record, *slots)) and is_parked:
                self._is_parked[record] = False
                self._unpark(record, now_s)
            elif not (must_run or is_parked):
                effects += self._park(record)
        return effects

    def close(self, record: Record) -> list[Effect]:
        if record not in (own := self._records.get(record.job.tenant, {})):
            return []
        del own[record]
        self._count -= 1
        if not own:
            del self._records[record.job.tenant]
        if choices := self._choices.get(request := (record.job.tenant, record.request)):
            del choices[record]
            if not choices:
                del self._choices[request]
        for placement in record.placements:
            placement.ring.left.append((placement.ring.answered_s, record))
        effects = self.placements.withdraw_all(record)
        self.placements.lost.pop(record, None)
        self.admission.discard(record)
        self._bound.discard(record)
        self._is_parked.pop(record, None)
        self._deadlines.forget(record)
        self._isolation.on_close(record)
        return effects

    def fail(self, record: Record, reason: Reason) -> list[Effect]:
        record.failure = reason
        return [*self.close(record), Wake(record)]

    @property
    def _most_slots(self) -> int:
        return _most_slots(self._rings.values())

    def _fits_nowhere(self, record: Record) -> bool:
        return 0 < self._most_slots <= record.filled_slots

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
                    record.room_slots = max(record.room_slots, min(slots, self._context))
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
        # A ring that has not answered since a stream last met a failure was lost to the same one.
        present = [record for record in present if record.blamed_s < ring.answered_s]
        for record in present:
            record.blamed_s = now_s
        guilty = self._isolation.on_failure(
            _pair_of(ring), ring.plan.generation, present + left, ring.answered_s, now_s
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
        twin = self.monitor.twin_of(ring)
        effects: list[Effect] = []
        match message:
            case Commits():
                effects = self._on_commits(ring, message, now_s)
            case Admission() if placement := ring.placements.get(message.ticket):
                return self._on_admission(placement, message, now_s)
            case Queued():
                for waiting in filter(None, map(ring.placements.get, message.tickets)):
                    waiting.record.advanced_s = now_s
            case RingStatus() if message.generation == ring.plan.generation:
                has_paused_alone = ring.is_unused and now_s - ring.answered_s > self.timing.straggle_s
                ring.on_status(message, twin, now_s)
                if has_paused_alone and ring.is_unused and ring.answered_s == now_s:
                    self._isolation.clear(_pair_of(ring))
        if twin and ring.answered_s == now_s:
            effects += self._hedge(hedges(twin, ring, now_s), ring, now_s)
        return effects

    def _hedge(self, records: Iterable[Record], twin: Ring, now_s: float) -> list[Effect]:
        cleared = (record for record in records if not self._isolation.is_suspect(record))
        return [self.placements.place(record, twin, "hedge", "spare", now_s) for record in cleared]

    def _on_commits(self, ring: Ring, message: Commits, now_s: float) -> list[Effect]:
        ring.on_answer(now_s)
        effects: list[Effect] = []
        placed, has_queues = len(ring.placements), bool(self.admission)
        for commit in message.commits:
            if placement := ring.placements.get(commit.ticket):
                if not placement.has_answered:
                    effects += self._accept(placement.record)
                effects += self.placements.commit(placement, commit, now_s)
                if has_queues:
                    self.admission.charge(placement.record, len(commit.tokens))
                if placement.record.is_complete:
                    self.close(placement.record)
        if len(ring.placements) < placed and now_s - ring.refused_s < self.timing.retry_s:
            ring.refused_s = -math.inf  # Pages have come free, so nobody need await the next tick.
            effects += self._start_queued(now_s)
        return effects

    def _on_admission(self, placement: Placement, answer: Admission, now_s: float) -> list[Effect]:
        record, ring = placement.record, placement.ring
        if answer.outcome == "admitted":
            if not (placement.is_counted or record.was_paused):
                self.admissions[purpose := placement.purpose if record.last else "start"] += 1
                record.recoveries += purpose in ("recover", "hedge")
            placement.is_counted, record.was_paused = True, False
            if not record.last:
                record.cached_tokens = answer.cached_tokens
                self.admission.refund(record, min(answer.cached_tokens, record.length))
            self.placements.admit(placement, answer.cached_tokens, now_s)
            return self._start_queued(now_s) if placement.lane == "long" else []
        if answer.outcome == "begun":
            placement.has_begun = True
            return self._accept(record)
        if answer.outcome == "waiting":
            self.placements.hold(placement)
            record.advanced_s = now_s
            return []
        effects = self._take_back(placement)
        if record.placements or answer.outcome not in ("spoiled", *FINAL_OUTCOMES):  # It is full, or stale.
            record.retry_s, ring.refused_s = now_s + self.timing.retry_s, now_s
            if ring.status.sequences:
                record.advanced_s = now_s  # It is waiting its turn.
            if answer.outcome == "full" and not record.placements:
                record.crowded_s = min(record.crowded_s, now_s)
            return effects
        effects += self._accept(record) if placement.is_admitted else []  # What ends it now is no refusal.
        return effects + self._on_abort(record, ring, FINAL_OUTCOMES.get(answer.outcome), now_s)

    def _on_abort(self, record: Record, ring: Ring, reason: Reason | None, now_s: float) -> list[Effect]:
        if reason is Reason.TOO_LARGE:
            record.outgrown_slots = max(record.outgrown_slots, ring.slots)
            if ring.slots < record.room_slots:  # It is lost, and waits for a larger ring.
                return []
        if reason:
            return self.fail(record, reason)
        # It met a NaN. Reruns back off, so that a broken worker can be replaced first.
        if record.spoilings == MAX_RERUNS:
            return self.fail(record, Reason.NON_FINITE)
        if record.spoilings:
            record.retry_s = now_s + self.timing.retry_s * record.spoilings
            record.job = replace(record.job, speculate=False)  # The fault may lie in a wrong draft.
        record.spoilings += 1
        return []

    def _take_back(self, placement: Placement) -> list[Effect]:
        """A request that has not begun returns to the head of its tenant's queue."""
        record, effects = placement.record, self.placements.withdraw(placement)
        if not (record.last or record.placements):
            self.admission.take_back(record)
        return effects

    def tick(self, now_s: float, hiccups_s: float = 0) -> list[Effect]:
        """Call at every heartbeat, after `monitor.tick`."""
        effects = self._review_paused(now_s)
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
        loading = [ring for ring in self._rings.values() if self.monitor.is_loading(ring)]
        self._deadlines.see_rings(_most_slots(taking), _most_slots(loading), now_s)
        working = [ring for ring in self._rings.values() if self._is_working(ring, now_s)]
        self._bound.tick(working, now_s, hiccups_s)
        self.admission.speed_floor.tick(list(self._rings.values()), now_s)
        effects += self._try_abandoned(now_s) + self._resume_lost(now_s) + self._end_queue_waits(now_s)
        return effects + self._start_queued(now_s) + self._keep_deadlines(now_s)

    def _end_queue_waits(self, now_s: float) -> list[Effect]:
        """Enforces `--max-queue-s`, whether a request waits here or on a ring."""
        effects: list[Effect] = []
        for record in self._bound.newly_late():
            if self._is_behind_none(record):
                effects += self._accept(record)
            elif not all(self._is_working(each.ring, now_s) for each in record.placements):
                self._bound.add(record, now_s)  # It has been waiting for a repair.
            else:
                self._bound.mark_late(record)
        for record in self._bound.expired():
            effects += (
                self._accept(record) if self._is_behind_none(record) else self._turn_away(record, now_s)
            )
        return effects

    def _is_working(self, ring: Ring, now_s: float) -> bool:
        """A busy ring seems stalled for a moment now and then."""
        is_hiccup = ring.state is State.STALLED and now_s - ring.answered_s < self.timing.straggle_s
        return ring.takes("start", even_draining=True) or is_hiccup

    def _is_behind_none(self, record: Record) -> bool:
        """It waits for a larger ring, for its trial, or for its own prompt."""
        rings = self._rings.values()
        lacks_a_ring = (
            record in self.placements.lost
            and record.filled_slots >= _most_slots(r for r in rings if r.is_open) > 0
        )
        return lacks_a_ring or self._isolation.is_suspect(record) or is_being_prefilled(record, rings)

    def _try_abandoned(self, now_s: float) -> list[Effect]:
        for record in self._isolation.resume_abandoned(now_s):
            self._open(record, now_s)
            self.placements.lost[record] = None
        needless = [each for each in self._isolation.unread if self._isolation.is_barred(each, now_s)]
        return [effect for record in needless for effect in self.close(record)]

    def _keep_deadlines(self, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        reading_s = cache(self._reading_s)
        for record in self._deadlines.take_due(now_s):
            self._deadlines.credit_wait(record)
            if reason := self._why_overdue(record, now_s, reading_s):
                effects += self.fail(record, reason)
            elif not record.is_accepted and now_s - record.arrived_s >= self.timing.headers_s:
                effects += self._answer_unstarted(record, now_s)
            if not record.failure:
                self._deadlines.watch(record, now_s)
        return effects

    def _why_overdue(self, record: Record, now_s: float, reading_s: Callable[[], float]) -> Reason | None:
        fits_nowhere = self._fits_nowhere(record)
        if self._has_found_no_ring(record, now_s):
            return Reason.UNAVAILABLE
        # Had a short ring not been split again, the stream would have waited for its machine as long as any.
        is_in_vain = fits_nowhere and not any(ring.plan.former for ring in self._rings.values())
        if not self._deadlines.has_stalled(record, now_s, fits_nowhere=is_in_vain):
            if not self._deadlines.has_outwaited(record, now_s, reading_s):
                return None
            has_begun = record.last is not None or bool(record.tokens)
            if self.ready and (record in self._bound or not has_begun):
                return Reason.FULL
        if fits_nowhere:
            return Reason.CACHE_TOO_SMALL
        return Reason.STALLED if record.is_accepted else Reason.UNAVAILABLE

    def _has_found_no_ring(self, record: Record, now_s: float) -> bool:
        """It came as the last ring was failing, and that is now known to be down."""
        has_had_news = record.is_accepted or record.advanced_s > record.deadline.from_s
        is_due = now_s - record.arrived_s >= self.timing.reply_s
        return is_due and not has_had_news and not self._hopeful_rings(record)

    def _answer_unstarted(self, record: Record, now_s: float) -> list[Effect]:
        """Its client must hear something. Only under a longer bound than that may `full` follow a 200."""
        if self.timing.max_queue_s > self.timing.headers_s:
            return self._answer(record)
        is_nearly_expired = self._bound.waited_s(record) > self.timing.headers_s - LEAST_QUEUE_S
        return self._turn_away(record, now_s) if is_nearly_expired else self._accept(record)

    def _reading_s(self) -> float:
        """The longest that a ring should take over all the text that is now waiting, and a trip."""
        lengths = [each.length for each in self._open_records()]

        def on(ring: Ring) -> float:
            work_s = sum(ring.reading_s(rows, rows) for rows in (*lengths, ring.status.waiting_rows))
            return READING_SLACK * work_s + ring.window_s

        return max(map(on, self._rings.values()), default=0)

    def _resume_lost(self, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        blocked, self._crowded, self._reserved = set(), self._isolation.held_tenants, set()
        able = [ring for ring in self._rings.values() if ring.takes("recover")]
        turn, lost_by_s = self._isolation.turn, now_s - self.timing.give_way_s
        for record in sorted(self.placements.lost, key=lambda each: rank(each, turn(each), lost_by_s)):
            assert record.last
            if record.retry_s > now_s:
                self._crowded.add(record.job.tenant)
            elif (record.last, record.lane) in blocked:
                continue
            elif not (rings := best_of(ring for ring in able if record.filled_slots < ring.slots)):
                effects += (
                    self.fail(record, Reason.TOO_LARGE) if record.filled_slots >= record.room_slots else []
                )
            elif not (found := refuge(record, rings, self._rings.get(record.last.number))):
                blocked.add((record.last, record.lane))
                own = [ring for ring in rings if ring.number in (record.last.number, record.last.plan.twin)]
                self._reserved |= {(ring, record.lane) for ring in own or rings}
            elif self._isolation.may_place(record, found[0].state is not State.STARTING, now_s):
                self._deadlines.credit_wait(record)
                effects.append(self.placements.place(record, found[0], "recover", found[1], now_s))
        return effects

    def _start_queued(self, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        taking = self._taking_rings()
        open_rings = [ring for ring in self._rings.values() if ring.is_open] or taking
        hopeful = [ring for ring in self._rings.values() if may_soon_serve(ring, now_s)]
        for record, ring in self.admission.turns(
            Openings(taking, open_rings, self._reserved, self._crowded, hopeful), now_s
        ):
            self._deadlines.credit_wait(record)
            if ring:
                effects.append(self.placements.place(record, ring, "start", record.queue, now_s))
            else:  # It waits for a larger ring as a lost stream does, and holds up nobody.
                record.last, self.placements.lost[record] = open_rings[0], None
        return effects


def _pair_of(ring: Ring) -> int:
    return ring.number if ring.plan.twin is None else min(ring.number, ring.plan.twin)


def _most_slots(rings: Iterable[Ring]) -> int:
    return max((ring.slots for ring in rings), default=0)


def _must_finish_now(record: Record, staying_slots: int, leaving_slots: int) -> bool:
    """Whether it may outgrow the rings that stay, while one that is going has more room."""
    return staying_slots < min(len(record.job.prompt) + record.job.max_tokens, leaving_slots)
