"""What one gateway knows of one generation of one ring: its state, and how much more it can take.

Capacity is counted in seconds of the bottleneck stage's time, by the costs that the ring measures. A
placement is *owed* that time from when it is sent until its first token is back. The first stage gives
prompts mostly the room that its streams leave, so a limit on what is owed slows admission as it fills.
"""

import math
from collections import Counter, deque
from typing import TYPE_CHECKING, Literal, get_args

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Plan
from relay.placement.backups import is_filled
from relay.placement.router import Candidate
from relay.placement.states import POLICIES, TRANSITIONS, Purpose, Seen, State
from relay.placement.stragglers import Stragglers
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Load, RingStatus
from relay.ring.token_budget import WAITING_STEPS
from relay.speculation.row_weight import NEAR_SLOTS

if TYPE_CHECKING:
    from relay.placement.record import Placement, Record

# What a placement is charged to. Long prompts have a lane of their own, so that no chat waits behind them.
# So have new prompts that are `medium`: not long, but enough to fill a slow ring's window.
Lane = Literal["short", "medium", "long", "spare"]

WINDOW_TIMEOUTS = 3  # Enough is owed to cover a trip, and to keep the first stage's steps at their longest.
LEAST_SPARE = 0.01
# At each report, so about 1% a second. On shared cores, a long prefill makes a ring seem six times as slow.
IDLE_TRIP_RISE = 1.001


class Ring:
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
        self._own_spare = 0.0  # Its spare share, as it was before it took on any of another ring's work.
        self.stragglers = Stragglers(plan, timing)
        self.answered_s = self._reported_s = self._uncopied_s = now_s
        self._has_reported = False  # On this link. Its first count of answers does not say when they came.
        self._timing = timing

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
        if not is_news:
            return
        self.stragglers.on_answer(status.loads)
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

    def overdue(self, now_s: float) -> list["Record"]:
        """On a ring that is quiet. A token is overdue a little before a trip of full steps would end."""
        steps_s = self._present_steps_s
        late_s = max(steps_s / 2, steps_s - 1.5 * HEARTBEAT_S, HEARTBEAT_S)
        due_s = now_s - max(self.status.trip_s + late_s, self._timing.min_timeout_s - HEARTBEAT_S / 2)
        if self.answered_s < due_s or self.has_just_hung_up(now_s):
            return [each.record for each in self.placements.values()]
        return self._streams_silent_since(due_s)

    def passed_over(self, now_s: float) -> list["Record"]:
        """On a ring that answers others: streams that are later than a second trip or its queue explains."""
        if not self.status.spare:
            return []
        late_s = max(self.status.trip_s, self._present_steps_s) + self._backlog_s
        return self._streams_silent_since(now_s - max(self.status.trip_s + late_s, self._timing.retry_s))

    def _streams_silent_since(self, at_s: float) -> list["Record"]:
        running = (each for each in self.placements.values() if each.has_answered or each.purpose == "move")
        return [each.record for each in running if each.record.advanced_s < at_s]

    def takes(self, purpose: Purpose, *, even_draining: bool = False) -> bool:
        is_optional = purpose in ("start", "move") and not even_draining
        return purpose in POLICIES[self.state].takes and not (is_optional and self.plan.draining)

    @property
    def is_open(self) -> bool:
        return POLICIES[self.state].is_up and not self.plan.draining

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

    def candidate(self) -> Candidate:
        """For the router: the first stage's last word, with what we have sent it since."""
        status = replace(self.status, waiting_rows=self.status.waiting_rows + sum(self.unreported.values()))
        return Candidate(status, len(self.unreported))
