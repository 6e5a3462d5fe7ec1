"""Places the gateway's records on rings. No I/O.

Whatever goes wrong with a placement, the remedy is to place the request again, from its committed tokens.
What must always hold: a record is placed under one ticket or is waiting, never both, and no ticket is
used twice. So nothing from an earlier placement can reach it.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from relay.control.plan import Peer, Plan, Suspicion
from relay.control.plan_checks import flaw
from relay.control.router import Router
from relay.control.silence import Silence
from relay.control.wire import ToGateway
from relay.gateway.interface import Reason
from relay.gateway.record import Record
from relay.gateway.ring_health import RingHealth
from relay.ring.messages import Admission, Cancel, Commit, Commits, Job, RingStatus, Submit

ADMISSION_LIMIT_S = 10.0
RETRY_S = 0.5  # Before a recovering stream asks again, once every ring has been full.
MAX_RECORDS = 20_000
MAX_RERUNS = 4  # After non-finite values, with no token between.


class Send(NamedTuple):
    head: Peer
    message: Submit | Cancel


class Wake(NamedTuple):
    """The record has news for its reader."""

    record: Record


Effect = Send | Wake


class Dispatcher:
    def __init__(self, stall_s: float, suspect_after_s: float) -> None:
        self.outlooks: dict[int, RingHealth] = {}
        self.recoveries = 0
        self._stall_s, self._suspect_after_s = stall_s, suspect_after_s
        self._versions: dict[int, int] = {}
        self._router, self._tickets = Router(), itertools.count()
        self._placed: dict[int, Record] = {}  # By ticket.
        self._waiting: dict[Record, None] = {}
        self._crowded_until_s = 0.0  # While a recovering stream waits for room, no new request may take it.

    @property
    def ready(self) -> bool:
        return any(outlook.admitting for outlook in self.outlooks.values())

    @property
    def heads(self) -> dict[Peer, Plan | None]:
        """Whom to keep a link to, with the plan to tell it."""
        plans = [outlook.plan for outlook in self.outlooks.values()]
        standbys: dict[Peer, Plan | None] = {peer: None for plan in plans if (peer := plan.seats[0].standby)}
        return standbys | {
            plan.seats[0].worker: plan for plan in sorted(plans, key=lambda plan: plan.version)
        }

    @property
    def suspicions(self) -> tuple[Suspicion, ...]:
        return tuple(outlook.suspicion for outlook in self.outlooks.values() if outlook.silent)

    def start(self, job: Job, committed: Sequence[int], now_s: float) -> tuple[Record, list[Effect]]:
        record = Record(job, list(committed), Silence(now_s))
        if len(self._placed) + len(self._waiting) >= MAX_RECORDS or now_s < self._crowded_until_s:
            return record, self.fail(record, Reason.FULL)
        return record, self._place(record, now_s)

    def close(self, record: Record) -> list[Effect]:
        effects = self._withdraw(record)
        self._waiting.pop(record, None)
        return effects

    def fail(self, record: Record, reason: Reason) -> list[Effect]:
        record.failure = reason
        return [*self.close(record), Wake(record)]

    def learn(self, plan: Plan, now_s: float) -> list[Effect]:
        """Update the links from `heads` before performing the effects."""
        if plan.version <= self._versions.get(plan.ring, 0) or flaw(plan):
            return []
        self._versions[plan.ring] = plan.version
        before = self.outlooks.get(plan.ring)
        if before and plan.seats and before.plan.generation == plan.generation:
            before.plan = plan
            return []
        effects = self._withdraw_from(plan.ring)
        self.outlooks.pop(plan.ring, None)
        if plan.seats:
            self.outlooks[plan.ring] = RingHealth(plan, before, self._suspect_after_s, now_s)
        return effects + self._place_waiting(now_s)

    def hear(self, head: Peer, now_s: float) -> None:
        for outlook in self.outlooks.values():
            if outlook.head == head:
                outlook.hear(now_s)

    def on_link_lost(self, head: Peer) -> list[Effect]:
        """A head ends the sequences of a connection that it has lost."""
        effects: list[Effect] = []
        for ring, outlook in self.outlooks.items():
            if outlook.head == head:
                outlook.on_link_lost()
                effects += self._withdraw_from(ring)
        return effects

    def receive(self, message: ToGateway, now_s: float) -> list[Effect]:
        match message:
            case Commits():
                return [effect for commit in message.commits for effect in self._commit(commit)]
            case Admission():
                return self._on_admission(message, now_s)
            case RingStatus():
                if outlook := self.outlooks.get(message.ring):
                    outlook.on_status(message, now_s)
                return self._place_waiting(now_s)

    def _commit(self, commit: Commit) -> list[Effect]:
        if (record := self._placed.get(commit.ticket)) is None:
            return []
        if commit.offset > len(record.tokens):
            return self._withdraw(record)
        record.extend(commit)
        if record.is_complete:
            del self._placed[commit.ticket]  # The head has ended it too.
            record.ticket = None
        return [Wake(record)]

    def _on_admission(self, admission: Admission, now_s: float) -> list[Effect]:
        if (record := self._placed.get(admission.ticket)) is None or record.ring is None:
            return []
        self.outlooks[record.ring].on_answer(admission)
        if admission.outcome == "admitted":
            self.recoveries += record.admitted
            record.admitted, record.full_rings = True, set()
            return [Wake(record)]
        effects = self._withdraw(record)
        if admission.outcome == "stale":
            record.retry_s = now_s + RETRY_S  # A newer plan is on its way to us.
            return effects
        if admission.outcome == "spoiled":
            return effects + self._run_again(record, now_s)
        if admission.outcome == "too_costly":
            return effects + self.fail(record, Reason.GRAMMAR_TOO_COSTLY)
        if admission.outcome == "too_large" and not record.admitted and self._fits_nowhere(record):
            return effects + self.fail(record, Reason.TOO_LARGE)
        record.full_rings.add(record.ring)
        if (status := self.outlooks[record.ring].status) and status.sequences:
            record.unserved.hear(now_s)  # Waiting behind streams that are being served is not a stall.
        return effects + self._place(record, now_s)

    def _run_again(self, record: Record, now_s: float) -> list[Effect]:
        """At once, and then ever later, which gives a broken worker time to be replaced."""
        if record.spoilings == MAX_RERUNS:
            return self.fail(record, Reason.NON_FINITE)
        if record.spoilings:
            record.retry_s = now_s + RETRY_S * record.spoilings
            record.job = replace(record.job, speculate=False)  # The fault may lie in a wrong draft.
        record.spoilings += 1
        return self._place_waiting(now_s)

    def _fits_nowhere(self, record: Record) -> bool:
        """Its ring has found it too large, and no other is any larger."""
        capacities = {ring: outlook.plan.capacity_pages for ring, outlook in self.outlooks.items()}
        return record.ring is not None and capacities[record.ring] == max(capacities.values())

    def tick(self, now_s: float) -> list[Effect]:
        """Call at every beat."""
        effects: list[Effect] = []
        for outlook in self.outlooks.values():
            outlook.tick(now_s)
        if self.ready:
            for ring in [ring for ring, outlook in self.outlooks.items() if outlook.given_up]:
                effects += self._withdraw_from(ring)
        for record in [*self._placed.values(), *self._waiting]:
            effects += self._check_deadline(record, now_s)
        return effects + self._place_waiting(now_s)

    def _check_deadline(self, record: Record, now_s: float) -> list[Effect]:
        if self._is_served(record):
            record.unserved.hear(now_s)
        elif record.unserved.tick(now_s) > (self._stall_s if record.admitted else ADMISSION_LIMIT_S):
            return self.fail(record, Reason.STALLED if record.admitted else Reason.UNAVAILABLE)
        return []

    def _is_served(self, record: Record) -> bool:
        if record.ticket is None or record.ring is None:
            return False
        return self.outlooks[record.ring].serves(record.ticket)

    def _place_waiting(self, now_s: float) -> list[Effect]:
        due = [record for record in self._waiting if record.retry_s <= now_s]
        return [effect for record in due for effect in self._place(record, now_s)]

    def _place(self, record: Record, now_s: float) -> list[Effect]:
        usable = [
            outlook
            for ring, outlook in self.outlooks.items()
            if ring not in record.full_rings
            and (outlook.can_resume if record.admitted else outlook.admitting)
        ]
        if not usable:
            return self._refuse_or_wait(record, now_s)
        outlook = self._choose(record, usable)
        record.ring, record.ticket = outlook.plan.ring, next(self._tickets)
        self._waiting.pop(record, None)
        self._placed[record.ticket] = record
        outlook.on_submit(record.ticket, len(record.job.prompt) + len(record.tokens))
        submit = Submit(outlook.plan.generation, record.ticket, record.job, tuple(record.tokens))
        return [Send(outlook.head, submit)]

    def _refuse_or_wait(self, record: Record, now_s: float) -> list[Effect]:
        """No ring will take it now. A stream that has begun is already waiting, and goes on doing so."""
        if not record.admitted:
            if record.full_rings or not any(outlook.forming for outlook in self.outlooks.values()):
                return self.fail(record, Reason.FULL if record.full_rings else Reason.UNAVAILABLE)
            self._waiting[record] = None  # A mended ring closes within a trip or two: sooner than a retry.
        if record.full_rings:
            record.retry_s, record.full_rings = now_s + RETRY_S, set()
            self._crowded_until_s = now_s + 2 * RETRY_S
        return []

    def _choose(self, record: Record, usable: list[RingHealth]) -> RingHealth:
        if len(usable) == 1:
            return usable[0]
        candidates = [outlook.candidate() for outlook in usable]
        if not record.admitted:
            return self.outlooks[self._router.choose(record.job, candidates)]
        last = next((outlook for outlook in usable if outlook.plan.ring == record.ring), None)
        if last and last.holds_pages:
            return last
        # It must be prefilled again wherever it goes, so it goes where that will be done soonest.
        soonest = min(candidates, key=lambda each: (not each.has_room(record.job), each.wait_s(0)))
        return self.outlooks[soonest.status.ring]

    def _withdraw_from(self, ring: int) -> list[Effect]:
        records = [record for record in self._placed.values() if record.ring == ring]
        return [effect for record in records for effect in self._withdraw(record)]

    def _withdraw(self, record: Record) -> list[Effect]:
        """End the record's placement, and leave it waiting for another."""
        if record.ticket is None or record.ring is None:
            return []
        ticket, record.ticket, outlook = record.ticket, None, self.outlooks[record.ring]
        del self._placed[ticket]
        self._waiting[record] = None
        outlook.on_withdraw(ticket)
        return [Send(outlook.head, Cancel(ticket))]
