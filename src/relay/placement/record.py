"""A gateway's records of requests and of rings, and the placements that join the two.

What must always hold: a request's tokens only grow, each from its own absolute offset.
"""

import math
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Logprobs
from relay.cluster.plan import Plan
from relay.fields import offsets_within
from relay.placement.backups import is_filled
from relay.placement.router import Candidate, Route
from relay.placement.speed import Speed, SpeedMeter
from relay.placement.states import POLICIES, TRANSITIONS, Purpose, Seen, State
from relay.placement.stragglers import Stragglers
from relay.placement.terms import Reason
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Commit, Job, Load, RingStatus, TraceEvent
from relay.ring.scheduling.token_budget import WAITING_STEPS
from relay.speculation.row_weight import NEAR_SLOTS

# What a placement is charged to. Long prompts have a lane of their own, so that no chat waits behind them.
# So have new prompts that are `medium`: not long, but enough to fill a slow ring's window.
Lane = Literal["short", "medium", "long", "spare"]

WINDOW_TIMEOUTS = 3  # Enough is owed to cover a trip, and to keep the first stage's steps at their longest.
LEAST_SPARE = 0.01
# At each report, so about 1% a second. On shared cores, a long prefill makes a ring seem six times as slow.
IDLE_TRIP_RISE = 1.001
MAX_TRACE_EVENTS = 20_000


@dataclass(slots=True, eq=False)
class Placement:
    """One submission of a request to a ring."""

    record: "Record"
    ring: "Ring"
    ticket: int
    purpose: Purpose
    lane: Lane
    placed_s: float
    is_admitted: bool = False
    is_counted: bool = False  # In the metrics, where a hedge that is started afresh counts once.
    has_begun: bool = False  # The ring has said that it is prefilling it.
    has_answered: bool = False  # It has brought a token, even if the record had that one.


class Deadline(Struct, gc=False):
    """For a record's next token, whatever it is waiting for. Nothing but a token puts it off."""

    from_s: float
    carried_s: float = 0  # It had waited this long by then, before it came to this coordinator.
    reading_s: float | None = None  # Time for the prompts that it may be behind. It is granted only once.


@dataclass(slots=True, eq=False)
class Record:
    """One request. It is the only state that matters, since a ring's caches can all be rebuilt from it."""

    job: Job
    tokens: list[int]  # Committed.
    arrived_s: float
    advanced_s: float  # When it last gained a token, or was known to be waiting its turn.
    # The longest context that it has been offered. Only on filling that is an answer finished, so no failover
    # shortens one.
    room_slots: float = math.inf
    outgrown_slots: int = 0  # Those of the largest ring on which its tentative tokens have run out of room.
    # These four are kept until the reader takes them.
    steered: list[int] = field(default_factory=list)  # As in `Commit`.
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)
    prompt_logprobs: Sequence[Logprobs] = ()
    is_accepted: bool = False  # It has its 200: its prefill has begun, or it has waited `headers_s`.
    request: str = ""  # As in `Terms`.
    was_running: bool = False  # Likewise.
    queue: Lane = "short"  # Where it waits to begin.
    cached_tokens: int = 0  # Prefix-cache hits, when it began.
    failure: Reason | None = None
    placements: list[Placement] = field(default_factory=list)  # The older first.
    last: "Ring | None" = None  # Where it last ran. None until it has begun.
    retry_s: float = 0  # It is not placed again before this.
    crowded_s: float = math.inf  # When a KV cache first had no room for it, since its last token.
    route: Route = field(init=False)
    deadline: Deadline = field(init=False)
    has_tentative_tokens: bool = False  # A failover loses them.
    was_paused: bool = False  # Since a ring last admitted it. Its return is no recovery.
    released_s: float = -math.inf  # When its client last had a token that a limit had held back.
    blamed_s: float = -math.inf  # When it last met a ring's failure.
    hedged_at: int | None = None  # How many tokens it had at its last hedge, unless that was needless.
    spoilings: int = 0  # Placements ended by a non-finite value, since its last token.
    # These three are only for `relay explain`.
    rings: list[int] = field(default_factory=list)  # The number of each that has answered, in their order.
    recoveries: int = 0
    accepted_drafts: int = 0

    def __post_init__(self) -> None:
        self.deadline, self.route = Deadline(self.arrived_s), Route(self.job)

    def waited_for_pages_s(self, now_s: float) -> float:
        return max(now_s - self.crowded_s, 0)

    @property
    def lane(self) -> Lane:
        return "long" if self.length > NEAR_SLOTS else "short"

    def rows_missing_on(self, ring: "Ring") -> int:
        """How many rows it should expect to have computed again there."""
        if self.last is None:
            return self.length
        if ring in (self.last, self.last.copy):
            return 0
        return round(self.length * (1 - ring.inherited.get(self.last.plan.generation, 0)))

    def has_pages_on(self, ring: "Ring") -> bool:
        return 2 * self.rows_missing_on(ring) < self.length

    @property
    def length(self) -> int:
        return len(self.job.prompt) + len(self.tokens)

    @property
    def load(self) -> float:
        """As in `Candidate`."""
        return 1 + self.length / NEAR_SLOTS

    @property
    def filled_slots(self) -> int:
        """It can go on only in a KV cache that has more."""
        return max(self.length, self.outgrown_slots)

    @property
    def is_complete(self) -> bool:
        return len(self.tokens) == self.job.max_tokens

    def agrees_with(self, commit: Commit) -> bool:
        """Whether the commit leaves no hole, and matches the tokens that the record already has."""
        known = self.tokens[commit.offset : commit.offset + len(commit.tokens)]
        return commit.offset <= len(self.tokens) and tuple(known) == commit.tokens[: len(known)]

    def extend(self, commit: Commit, now_s: float) -> None:
        """Take the commit's new tokens. Another placement may have brought the rest."""
        assert commit.offset <= len(self.tokens), (commit.offset, len(self.tokens))
        fresh = slice(len(self.tokens) - commit.offset, self.job.max_tokens - commit.offset)
        if tokens := commit.tokens[fresh]:
            if commit.steered:
                self.steered += offsets_within(commit.steered, len(self.tokens), len(tokens))
            self.tokens += tokens
            self.accepted_drafts += commit.drafted
            self.prompt_logprobs = self.prompt_logprobs or commit.prompt_logprobs
            self.advanced_s, self.spoilings = now_s, 0
            self.crowded_s, self.deadline = math.inf, Deadline(now_s)
        if commit.logprobs or commit.trace:
            self.logprobs += commit.logprobs[fresh]
            self.trace += commit.trace[: max(MAX_TRACE_EVENTS - len(self.trace), 0)]


class Ring:
    """What one gateway knows of one generation of one ring: its state, and how much more it can take.

    Capacity is counted in seconds of the bottleneck stage's time, by the costs that the ring measures. A
    placement is *owed* that time from when it is sent until its first token is back. The first stage gives
    prompts mostly the room that its streams leave, so a limit on what is owed slows admission as it fills.
    """

    def __init__(self, plan: Plan, timing: Timing, now_s: float) -> None:
        self.plan, self.number, self.first_stage = plan, plan.ring, plan.stages[0].worker
        self.slots = plan.capacity_pages * PAGE_SLOTS
        self.state = State.STARTING
        loads = tuple(Load(spec.cost) for spec in plan.stages)
        self.status = RingStatus(plan.ring, plan.generation, capacity_pages=plan.capacity_pages, loads=loads)
        self.placements: dict[int, Placement] = {}  # By ticket.
        self.streams: Counter[str] = Counter()  # Those placements, by tenant.
        self.owed_s: dict[Lane, dict[Placement, float]] = {lane: {} for lane in get_args(Lane)}
        self.unreported: dict[Placement, int] = {}  # The rows of those that its status does not yet count.
        self.waiting: dict[
            Placement, None
        ] = {}  # Those for which it is keeping pages. They are owed no time.
        self.left: deque[tuple[float, Record]] = deque(maxlen=64)  # The latest to be cancelled, and when.
        self.copy: Ring | None = None  # Its twin, while that has its streams' pages.
        self.inherited: dict[int, float] = {}  # By earlier generation: the share of its pages that this has.
        self.refused_s = -math.inf  # When its KV cache last had no room.
        self.hung_up_s = -math.inf  # When one of its stages last closed its link to us, as the killed do.
        self.planned_s = -math.inf  # When it began, if it is a new split of a ring that was serving.
        self.is_unused = False  # No request has been on it since it last answered.
        self._own_spare = 0.0  # Its spare share, as it was before it took on any of another ring's work.
        self.stragglers, self.meter = Stragglers(plan, timing), SpeedMeter(loads)
        self.answered_s = self._reported_s = self._uncopied_s = now_s
        self._has_reported = False  # On this link. Its first count of answers does not say when they came.
        self._timing = timing
        self._candidate: Candidate | None = None

    def see(self, seen: Seen) -> None:
        self.state = TRANSITIONS[self.state].get(seen, self.state)

    def on_answer(self, now_s: float) -> None:
        self.answered_s = now_s
        self.see(Seen.SLOW_ANSWER if self.stragglers.has_one else Seen.ANSWER)

    def on_link_lost(self) -> None:
        self._has_reported = False
        self.see(Seen.OVERDUE)

    def on_status(self, status: RingStatus, twin: "Ring | None", now_s: float) -> None:
        before, loads = self.status, status.loads or self.status.loads
        idle_trip_s = min(
            status.idle_trip_s, IDLE_TRIP_RISE * before.idle_trip_s if before.trip_s else math.inf
        )
        # The plan says which ring it is.
        self.status = replace(status, ring=self.number, loads=loads, idle_trip_s=idle_trip_s)
        self.unreported = {each: rows for each, rows in self.unreported.items() if not each.is_admitted}
        has_committed, self._reported_s = self.answered_s > self._reported_s, now_s
        self._own_spare = max(status.spare, self._own_spare if self.owed_s["spare"] else 0)
        is_news, self._has_reported = self._has_reported and status.answered > before.answered, True
        self.is_unused = (self.is_unused or is_news) and not (status.sequences or self.placements)
        if not is_news:
            return
        self.stragglers.on_answer(status.loads)
        self.meter.on_status(status)
        if not has_committed:  # Or this is old news, and would put off noticing a stall.
            self.on_answer(now_s)
        if not (twin and twin.status.answered) or not all(is_filled(load.backup) for load in status.loads):
            self._uncopied_s = now_s
        self.copy = twin if now_s - self._uncopied_s > self._timing.retry_s else None

    def look(self, now_s: float) -> None:
        """Notice what has not happened."""
        quiet_s = now_s - self.answered_s
        if quiet_s > max(self._timing.confirm_s, self.window_s):
            self.see(Seen.SILENCE)
        elif self.has_just_hung_up(now_s) or self._is_late(quiet_s, now_s):
            self.see(Seen.OVERDUE)
        elif quiet_s > self._timing.unheard_s:
            self.see(Seen.PAUSE)

    def _is_late(self, quiet_s: float, now_s: float) -> bool:
        return quiet_s > self._patience_s and bool(quiet_s > self.timeout_s or self.overdue(now_s))

    def has_just_hung_up(self, now_s: float) -> bool:
        return self.plan.twin is not None and now_s - self.hung_up_s < self._timing.retry_s

    @property
    def _patience_s(self) -> float:
        """A silence may be a hiccup, so it is waited out for as long as hedging would take a like twin."""
        hedging_s = len(self.placements) * PAGE_SLOTS * self._row_s / max(self.status.spare, LEAST_SPARE)
        worth_s = 0 if self.plan.twin is None else min(hedging_s, self._timing.retry_s)
        return max(self._present_steps_s / 2, HEARTBEAT_S, worth_s)

    def overdue(self, now_s: float) -> list[Record]:
        """On a ring that is quiet. A token is overdue a little before a trip of full steps would end."""
        steps_s = self._present_steps_s
        late_s = max(steps_s / 2, steps_s - 1.5 * HEARTBEAT_S, HEARTBEAT_S)
        due_s = now_s - max(self.status.trip_s + late_s, self._timing.min_timeout_s - HEARTBEAT_S / 2)
        if self.answered_s < due_s or self.has_just_hung_up(now_s):
            return [each.record for each in self.placements.values()]
        return self._streams_silent_since(due_s)

    def passed_over(self, now_s: float) -> list[Record]:
        """On a ring that answers others: streams that are later than a second trip or its queue explains."""
        if not self.status.spare:
            return []
        late_s = max(self.status.trip_s, self._present_steps_s) + self._backlog_s
        return self._streams_silent_since(now_s - max(self.status.trip_s + late_s, self._timing.retry_s))

    def _streams_silent_since(self, at_s: float) -> list[Record]:
        running = (each for each in self.placements.values() if each.has_answered or each.purpose == "move")
        return [each.record for each in running if each.record.advanced_s < at_s]

    def takes(self, purpose: Purpose, *, even_draining: bool = False) -> bool:
        is_optional = purpose in ("start", "move") and not even_draining
        return purpose in POLICIES[self.state].takes and not (is_optional and self.plan.draining)

    @property
    def is_open(self) -> bool:
        """New requests wait for a planned split to load, since nothing has failed."""
        is_awaited = self.state is State.STARTING and self.planned_s > -math.inf
        return (POLICIES[self.state].is_up or is_awaited) and not self.plan.draining

    @property
    def is_being_left(self) -> bool:
        return self.plan.draining or self.stragglers.has_one

    @property
    def timeout_s(self) -> float:
        """The longest that a stream should wait for a token: a trip, with a long step at every stage."""
        return max(self.status.trip_s + self._steps_s, self._timing.min_timeout_s)

    @property
    def _steps_s(self) -> float:
        return len(self.plan.stages) * self.status.longest_step_s

    @property
    def _present_steps_s(self) -> float:
        """A step at every stage, as long as the work that is now waiting can make it."""
        step_s = self.status.usual_step_s + self._backlog_s / WAITING_STEPS
        return (
            self._steps_s
            if self.owed_s["long"] or self.status.prompts
            else min(len(self.plan.stages) * step_s, self._steps_s)
        )

    @property
    def _backlog_s(self) -> float:
        owed_s = sum(sum(lane.values()) for lane in self.owed_s.values())
        return max(owed_s, self.unread_s)

    @property
    def unread_s(self) -> float:
        """The work that is waiting at its first stage, from every gateway."""
        return self.status.waiting_rows * self._row_s

    @property
    def window_s(self) -> float:
        return WINDOW_TIMEOUTS * self.timeout_s

    def work_s(self, rows: int, length: int) -> float:
        return min(self.reading_s(rows, length), self._timing.longest_turn_s)

    def reading_s(self, rows: int, length: int) -> float:
        """What the last `rows` of a text cost it. Opening a sequence counts as a page more."""
        far_slots = max(length - rows // 2 - NEAR_SLOTS, 0)
        far_s = far_slots * max(load.cost.far_slot_s for load in self.status.loads)
        return (rows + PAGE_SLOTS) * (self._row_s + far_s)

    @property
    def _row_s(self) -> float:
        return max(max(load.cost.row_s, load.link_row_s) for load in self.status.loads)

    @property
    def our_share(self) -> float:
        """Gateways share a ring as they share its streams."""
        return min((len(self.placements) + 1) / (self.status.sequences + 1), 1)

    def can_owe_more(self, lane: Lane, work_s: float = 0) -> bool:
        """The budget for moves and others' lost streams is the spare share of a timeout."""
        limit_s = self.our_share * self.status.spare * self.timeout_s if lane == "spare" else self.window_s
        return (sum(self.owed_s[lane].values(), work_s) if self.owed_s[lane] else 0) < limit_s

    def can_start_more(self, lane: Lane, work_s: float = 0) -> bool:
        """Gateways share the window as they share the waiting prompts, or each would add a window's wait."""
        ours = sum(len(owed) for name, owed in self.owed_s.items() if name != "long")
        everyones = self.status.waiting_prompts - len(self.status.prompts)
        others_share = max(everyones - ours, 0) / max(everyones, 1)
        return self.can_owe_more(lane, work_s + others_share * self.window_s)

    def is_surely_broken(self, now_s: float) -> bool:
        has_hung_up = now_s - self.hung_up_s < self._timing.sure_s
        return now_s - self.answered_s > (HEARTBEAT_S if has_hung_up else self._timing.sure_s)

    def can_hedge_more(self, *, is_needed: bool) -> bool:
        """Hedges that may be needless get the share of a window that was spare before they came."""
        share = 1 if is_needed else self._own_spare
        return sum(self.owed_s["spare"].values()) < self.our_share * share * self.window_s

    def has_place_for(self, tenant: str, weight: float) -> bool:
        """A row for each stream must fit in two timeouts.

        No tenant takes more places than are left, times its weight. But any may fill the first half.
        """
        taken, own = self.status.sequences + len(self.unreported), self.streams[tenant]
        to_leave = min(own / weight, max(own, taken))
        return (taken + to_leave) * self._row_s < 2 * self.timeout_s

    @property
    def speed(self) -> Speed:
        return Speed(self.status.idle_trip_s, max(self.meter.rows_s))

    def candidate(self) -> Candidate:
        """For the router: the first stage's last word, with what we have sent it since."""
        if not self.unreported:  # Each request looks at every ring.
            if not (self._candidate and self._candidate.status is self.status):
                self._candidate = Candidate(self.status, 0, self.speed)
            return self._candidate
        status = replace(self.status, waiting_rows=self.status.waiting_rows + sum(self.unreported.values()))
        return Candidate(status, len(self.unreported), self.speed)
