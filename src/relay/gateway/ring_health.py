"""What one gateway knows of one generation of one ring: whether it works, and how busy it is."""

import math

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.control.heartbeat import HeartbeatTimer
from relay.control.plan import Plan
from relay.control.router import Candidate
from relay.gateway.limping import Limping
from relay.gateway.record import Placement
from relay.ring.messages import Admission, Load, RingStatus

FORMING_S = 3.0  # Streams may go to a new generation this long before it has shown that it works.
GIVE_UP_S = 2.0  # If a ring has been down this long, no repair is on its way, and streams move to others.
# A status is stale after the longer of this time and this many `patience_s`. A first stage sends none while
# it computes.
STATUS_LIFE_S, STATUS_LIFE_PATIENCES = 5.0, 3
MIN_PATIENCE_S = 0.35  # An idle ring's answers are reported as much as 0.2 s apart.
MAX_HASTE_S = 0.15
MIN_QUIET_S = 0.1
SHAKY_S = 2.0  # After a stall, new streams go elsewhere for this long.
PAID_UP_S = 0.5  # Long enough for a new ring to have asked its twin for what it lacks.
WARM_WITHIN_S = 20.0  # A link may be too slow ever to catch up.


class RingHealth:
    def __init__(
        self,
        plan: Plan,
        before: "RingHealth | None",
        timer: HeartbeatTimer,
        suspect_after_s: float,
        now_s: float,
    ) -> None:
        """`timer` is the first stage's, and is kept up by the caller."""
        self.plan, self.first_stage = plan, plan.stages[0].worker
        self.began_s = now_s
        self.recovery_due_s = now_s  # From then on it is given a lost stream however long its queue.
        self.status: RingStatus | None = None
        self.placements: dict[int, Placement] = {}  # By ticket.
        self.limping = Limping(plan)
        # Whether its stages still have the rows of the streams that we placed there.
        self.holds_pages = before is not None and _inherits_pages(plan, before.plan)
        self.answered_s = now_s  # When we last had word of a batch coming back.
        self.stalled_s = -math.inf  # When it last stalled, or let a stream do so.
        self.is_warm = False  # It has its twin's pages, so a stream that comes from there needs no prefill.
        self._closed_s = math.inf  # When its first batch came back.
        self._owed_s = now_s  # When its twin last had pages to send it.
        self._timer, self._suspect_after_s = timer, suspect_after_s
        self._status_age = HeartbeatTimer(now_s)
        self._down = HeartbeatTimer(now_s, FORMING_S)
        self._unanswered: dict[int, int] = {}  # Rows, by ticket.
        self._unreported: list[int] = []  # Rows of each request admitted since the last status.
        # Rows of recovering streams found in its prefix cache, by ticket.
        self._recalled: dict[int, int] = {}

    @property
    def route(self) -> list[str]:
        return [spec.worker.site for spec in self.plan.stages]

    @property
    def capacity_slots(self) -> int:
        return self.plan.capacity_pages * PAGE_SLOTS

    @property
    def sequences(self) -> int:
        """How many the ring has, from all gateways."""
        return self.status.sequences if self.status else 0

    @property
    def silent(self) -> bool:
        return self._timer.seconds >= self._suspect_after_s

    @property
    def working(self) -> bool:
        """Its first stage has lately told us that batches come back."""
        life_s = max(STATUS_LIFE_S, STATUS_LIFE_PATIENCES * self.patience_s)
        fresh = not self.silent and self._status_age.seconds < life_s
        return fresh and self.status is not None and self.status.closed

    @property
    def admitting(self) -> bool:
        return self.working and not self.plan.draining

    @property
    def forming(self) -> bool:
        """It is too new to have shown that it works."""
        return self._down.is_in_grace and not self.silent

    @property
    def can_resume(self) -> bool:
        return self.working or self.forming

    @property
    def given_up(self) -> bool:
        return not self.working and self._down.seconds > GIVE_UP_S

    @property
    def patience_s(self) -> float:
        """The longest that a stream should wait for a token: a trip, with a long step at every stage."""
        return max(self._steps_s + (self.status.trip_s if self.status else 0), MIN_PATIENCE_S)

    @property
    def hedge_after_s(self) -> float:
        """A little less than `patience_s`: a trip is rarely that slow, and a false alarm is cheap."""
        return self.patience_s - min(self._steps_s / 2, MAX_HASTE_S)

    @property
    def _steps_s(self) -> float:
        return len(self.plan.stages) * self.status.longest_step_s if self.status else 0

    @property
    def waiting_s(self) -> float:
        """The work that was waiting at its first stage when that last spoke."""
        status = self.status
        return (
            status.waiting_rows * max((each.cost.row_s for each in status.loads), default=0) if status else 0
        )

    def quiet_s(self, now_s: float) -> float:
        return now_s - self.answered_s

    def has_gone_quiet(self, now_s: float) -> bool:
        """Whether the whole ring is silent. If others are answered, a late stream is only queueing."""
        return not self.forming and self.quiet_s(now_s) > max(self._steps_s / 2, MIN_QUIET_S)

    def is_stalled(self, now_s: float) -> bool:
        return not self.forming and self.quiet_s(now_s) > self.patience_s

    @property
    def is_being_left(self) -> bool:
        return self.plan.draining or self.limping.loses_streams

    def is_sound(self, now_s: float) -> bool:
        return self.working and not any(self.drawbacks(now_s))

    def drawbacks(self, now_s: float) -> tuple[bool, ...]:
        """A sort key that puts the best ring for a stream first."""
        shaky = now_s - self.stalled_s < SHAKY_S
        return self.is_stalled(now_s), self.plan.draining, self.limping.loses_streams, shaky

    def tick(self, twin: "RingHealth | None", now_s: float) -> None:
        if twin and twin.status and any(load.owes_pages for load in twin.status.loads):
            self._owed_s = now_s
        self.is_warm |= now_s >= min(
            max(self._owed_s, self._closed_s) + PAID_UP_S, self._closed_s + WARM_WITHIN_S
        )
        self._status_age.tick(now_s)
        self._down.tick(now_s)
        if self.working:
            self._down.hear(now_s)
        if self.is_stalled(now_s):
            self.stalled_s = now_s
            self.limping.on_stall()

    def on_status(self, status: RingStatus, now_s: float) -> None:
        if status.generation != self.plan.generation:
            return
        if status.answered > (self.status.answered if self.status else 0):
            self.answered_s, self._closed_s = now_s, min(self._closed_s, now_s)
            self.limping.on_status(status)
        self.status, self._unreported = status, []
        self._status_age.hear(now_s)
        self.holds_pages |= status.closed and not self._unanswered

    def on_link_lost(self) -> None:
        if self.status:
            self.status = replace(self.status, closed=False)

    def on_submit(self, placement: Placement) -> None:
        self.placements[placement.ticket] = placement
        self._unanswered[placement.ticket] = len(placement.record.job.prompt) + len(placement.record.tokens)

    def on_answer(self, admission: Admission) -> None:
        rows = self._unanswered.pop(admission.ticket, 0)
        if admission.outcome == "admitted":
            self._unreported.append(rows)
            if admission.cached_tokens and self.placements[admission.ticket].purpose == "recover":
                self._recalled[admission.ticket] = admission.cached_tokens

    def on_end(self, ticket: int) -> None:
        del self.placements[ticket]
        self._unanswered.pop(ticket, None)
        self._recalled.pop(ticket, None)

    def recovery_wait_s(self, gateways: int) -> float:
        """Until it would begin on one more lost stream, if each gateway has sent it as much as we have.

        A new generation's first stage may recall rows that a later stage lacks. It learns that only when
        they have been round the ring, so until a token comes they count as waiting.
        """
        sent = sum(self._unanswered.values()) + sum(self._unreported)
        recalled = sum(rows for t, rows in self._recalled.items() if not self.placements[t].has_answered)
        return self.candidate().wait_s((gateways - 1) * sent + gateways * recalled)

    def candidate(self) -> Candidate:
        """For the router: the first stage's last word, with what we have sent it since."""
        plan, sent = self.plan, [*self._unanswered.values(), *self._unreported]
        status = self.status if self.status and self.status.loads else _idle_status(plan)
        waiting_rows = status.waiting_rows + sum(sent)
        return Candidate(replace(status, waiting_rows=waiting_rows), len(sent), status.trip_s)


def _idle_status(plan: Plan) -> RingStatus:
    loads = tuple(Load(spec.cost) for spec in plan.stages)
    return RingStatus(
        plan.ring, plan.generation, closed=False, capacity_pages=plan.capacity_pages, loads=loads
    )


def _inherits_pages(plan: Plan, before: Plan) -> bool:
    """Whether every stage holds what the last generation committed: it was there, or was the twin."""
    return len(plan.stages) == len(before.stages) and all(
        spec.layers == old.layers and spec.worker in (old.worker, old.twin)
        for spec, old in zip(plan.stages, before.stages, strict=True)
    )
