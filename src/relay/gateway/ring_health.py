"""What one gateway knows of one generation of one ring: whether it works, and how busy it is."""

from msgspec.structs import replace

from relay.control.plan import Plan, Suspicion
from relay.control.router import Candidate
from relay.control.silence import FIRST_CONTACT_S, Silence
from relay.ring.messages import Admission, Load, RingStatus

FORMING_S = 3.0  # Streams may go to a new generation this long before it has shown that it works.
GIVE_UP_S = 2.0  # If a ring has been down this long, no repair is on its way, and streams move to others.
STATUS_LIFE_S = 5.0


class RingHealth:
    def __init__(self, plan: Plan, before: "RingHealth | None", suspect_after_s: float, now_s: float) -> None:
        self.plan, self.head = plan, plan.seats[0].worker
        self.status: RingStatus | None = None
        # Whether its stages still have the rows of the streams that we placed there.
        self.holds_pages = before is not None and _inherits_pages(plan, before.plan)
        self._suspect_after_s = suspect_after_s
        same_head = before is not None and before.head == self.head
        self._silence: Silence = before._silence if before and same_head else Silence(now_s, FIRST_CONTACT_S)
        self._status_age = Silence(now_s)
        self._down = Silence(now_s, FORMING_S)
        self._unanswered: dict[int, int] = {}  # Rows, by ticket.
        self._unreported: list[int] = []  # Rows of each request admitted since the last status.

    @property
    def silent(self) -> bool:
        return self._silence.seconds >= self._suspect_after_s

    @property
    def suspicion(self) -> Suspicion:
        """We have one link to the head and no witness, so if a stage guards it, that one knows better."""
        return Suspicion(self.plan.generation, self.head, doubtful=len(self.plan.seats) > 1)

    @property
    def working(self) -> bool:
        """Its head has lately told us that batches come back."""
        fresh = not self.silent and self._status_age.seconds < STATUS_LIFE_S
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

    def serves(self, ticket: int) -> bool:
        return self.working and ticket not in self._unanswered

    def hear(self, now_s: float) -> None:
        self._silence.hear(now_s)

    def tick(self, now_s: float) -> None:
        for silence in (self._silence, self._status_age, self._down):
            silence.tick(now_s)
        if self.working:
            self._down.hear(now_s)

    def on_status(self, status: RingStatus, now_s: float) -> None:
        if status.generation == self.plan.generation:
            self.status, self._unreported = status, []
            self._status_age.hear(now_s)
            self.holds_pages |= status.closed and not self._unanswered

    def on_link_lost(self) -> None:
        if self.status:
            self.status = replace(self.status, closed=False)

    def on_submit(self, ticket: int, rows: int) -> None:
        self._unanswered[ticket] = rows

    def on_answer(self, admission: Admission) -> None:
        rows = self._unanswered.pop(admission.ticket, 0)
        if admission.outcome == "admitted":
            self._unreported.append(rows)

    def on_withdraw(self, ticket: int) -> None:
        self._unanswered.pop(ticket, None)

    def candidate(self) -> Candidate:
        """For the router: the head's last word, with what we have sent it since."""
        plan, sent = self.plan, [*self._unanswered.values(), *self._unreported]
        status = self.status if self.status and self.status.loads else _idle_status(plan)
        waiting_rows = status.waiting_rows + sum(sent)
        return Candidate(replace(status, waiting_rows=waiting_rows), len(sent), status.trip_s)


def _idle_status(plan: Plan) -> RingStatus:
    loads = tuple(Load(seat.cost) for seat in plan.seats)
    return RingStatus(
        plan.ring, plan.generation, closed=False, capacity_pages=plan.capacity_pages, loads=loads
    )


def _inherits_pages(plan: Plan, before: Plan) -> bool:
    """Whether every stage holds what the last generation committed: it was there, or was its standby."""
    return len(plan.seats) == len(before.seats) and all(
        seat.layers == old.layers and seat.worker in (old.worker, old.standby)
        for seat, old in zip(plan.seats, before.seats, strict=True)
    )
