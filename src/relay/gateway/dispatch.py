"""The gateway's core: takes requests, plans, messages and the time, and places records on rings. No I/O.

Whatever goes wrong with a placement, the remedy is to place the request again, from its committed tokens.
"""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from relay.control import wire
from relay.control.plan import Peer, Plan, View
from relay.control.plan_checks import flaw
from relay.control.router import Router
from relay.gateway.cluster_health import ClusterHealth
from relay.gateway.deadline import ADMISSION_LIMIT_S, Deadline
from relay.gateway.hedging import hedges_from, moves
from relay.gateway.interface import Reason
from relay.gateway.isolation import Isolation
from relay.gateway.placements import Effect, Placements, Send, Wake
from relay.gateway.record import Placement, Purpose, Record
from relay.gateway.recovery import Recovery
from relay.gateway.ring_health import RingHealth
from relay.ring.messages import Admission, Commits, Job, ProtocolError, Queued, RingStatus

RETRY_S = 0.5  # Before a recovering stream asks again, once every ring has been full.
MAX_RECORDS = 20_000
MAX_RERUNS = 4  # After non-finite values, with no token between.
FINAL_OUTCOMES = {"too_costly": Reason.GRAMMAR_TOO_COSTLY, "invalid": Reason.INVALID_JOB}


class Dispatcher:
    def __init__(self, stall_s: float, suspect_after_s: float) -> None:
        self.health = ClusterHealth(suspect_after_s)
        self.placements = Placements(self.health.rings)
        self.admissions: Counter[Purpose] = Counter()
        self._rings = self.health.rings
        self._stall_s = stall_s
        self._versions: dict[int, int] = {}
        self._router, self._isolation = Router(), Isolation()
        self._recovery = Recovery(self.health, self.placements, longest_wait_s=stall_s / 2)
        # By tenant. While a recovering stream waits for room, its tenant's new requests may not take it.
        self._crowded_until_s: dict[str, float] = {}

    @property
    def ready(self) -> bool:
        return any(ring.admitting for ring in self._rings.values())

    @property
    def recoveries(self) -> int:
        return self.admissions["recover"]

    def start(self, job: Job, committed: Sequence[int], now_s: float) -> tuple[Record, list[Effect]]:
        record = Record(job, list(committed), Deadline(now_s))
        # No tenant may hold more records than are still free, so none can take them all.
        has_its_share = self.placements.by_tenant[job.tenant] >= MAX_RECORDS - len(self.placements.records)
        if has_its_share or now_s < self._crowded_until_s.get(job.tenant, 0):
            return record, self.fail(record, Reason.FULL)
        self.placements.add(record)
        return record, self._place(record, now_s)

    def close(self, record: Record) -> list[Effect]:
        self._isolation.forget(record)
        return self.placements.remove(record)

    def fail(self, record: Record, reason: Reason) -> list[Effect]:
        record.failure = reason
        return [*self.close(record), Wake(record)]

    def on_view(self, view: View, now_s: float) -> list[Effect]:
        """Update the links from `health.links` before performing the effects."""
        self.health.watch(view, now_s)
        effects = [effect for plan in view.plans.values() for effect in self._learn(plan, now_s)]
        return effects + self._place_waiting(now_s)

    def _learn(self, plan: Plan, now_s: float) -> list[Effect]:
        if plan.version <= self._versions.get(plan.ring, 0) or flaw(plan):
            return []
        self._versions[plan.ring] = plan.version
        before = self._rings.get(plan.ring)
        if before and plan.stages and before.plan.generation == plan.generation:
            before.plan = plan
            return []
        effects = self._lose(before, now_s) if before else []
        self.health.begin_generation(plan, now_s)
        if before and not (plan.stages and self._rings[plan.ring].holds_pages):
            for record in self.placements.waiting:
                record.ring = before.plan.twin if record.ring == plan.ring else record.ring
        return effects

    def on_link_lost(self, worker: Peer, now_s: float) -> list[Effect]:
        """A first stage ends the sequences of a connection that it has lost."""
        if (ring := self.health.ring_led_by(worker)) is None:
            return []
        ring.on_link_lost()
        return self._lose(ring, now_s)

    def _lose(self, ring: RingHealth, now_s: float) -> list[Effect]:
        present = [placement.record for placement in ring.placements.values()]
        if not (ring.status and ring.status.answered):
            self._isolation.on_false_start(present)
            return self.placements.withdraw_from(ring)
        guilty = self._isolation.on_failure(ring.plan.ring, ring.plan.generation, present, now_s)
        return self.placements.withdraw_from(ring) + [e for r in guilty for e in self.fail(r, Reason.HARMFUL)]

    def receive(self, worker: Peer, message: wire.Message, now_s: float) -> list[Effect]:
        """Raises ProtocolError. A ring is believed only about its own placements."""
        self.health.hear(worker, message, now_s)
        if isinstance(message, wire.Beat | wire.Ping):
            return []
        if not isinstance(message, wire.ToGateway):
            raise ProtocolError(f"a gateway takes no {type(message).__name__}")
        if (ring := self.health.ring_led_by(worker)) is None:
            return []
        answered_s = ring.answered_s
        effects = self._take(ring, message, now_s)
        return effects + self._hedge_on(ring, now_s) if ring.answered_s > answered_s else effects

    def _take(self, ring: RingHealth, message: wire.ToGateway, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        match message:
            case Commits():
                ring.answered_s = now_s
                for commit in message.commits:
                    if placement := ring.placements.get(commit.ticket):
                        effects += self.placements.commit(placement, commit, now_s)
            case Admission() if placement := ring.placements.get(message.ticket):
                ring.on_answer(message)
                effects = self._on_admission(placement, message, now_s)
            case Queued():
                for placement in filter(None, map(ring.placements.get, message.tickets)):
                    placement.record.deadline.on_queued(ring.patience_s, now_s)
            case RingStatus():
                ring.on_status(message, now_s)
                effects = self._place_waiting(now_s)
        return effects

    def _hedge_on(self, ring: RingHealth, now_s: float) -> list[Effect]:
        """It has just answered, so it may take the streams that its twin has let stall."""
        twin = self.health.twin_of(ring)
        stalled = [r for r in hedges_from(twin, now_s) if not self._isolation.is_suspect(r)] if twin else []
        if twin and stalled:
            twin.stalled_s = now_s  # So that load balancing does not send them straight back.
        return [e for record in stalled for e in self.placements.place(record, ring, "recover", now_s)]

    def _on_admission(self, placement: Placement, admission: Admission, now_s: float) -> list[Effect]:
        record = placement.record
        if admission.outcome == "admitted":
            self.admissions[placement.purpose if record.admitted else "start"] += 1
            if not record.admitted:
                record.cached_tokens = admission.cached_tokens
            record.admitted, record.full_rings = True, set()
            return [Wake(record)]
        effects = self.placements.withdraw(placement)
        if record.placements or admission.outcome == "stale":  # If stale, a newer plan is on its way to us.
            record.retry_s = now_s + RETRY_S
            return effects
        if admission.outcome == "spoiled":
            return effects + self._run_again(record, now_s)
        if reason := FINAL_OUTCOMES.get(admission.outcome):
            return effects + self.fail(record, reason)
        record.full_rings.add(placement.ring)
        if self._rings[placement.ring].sequences:
            record.deadline.on_queued(RETRY_S + self._rings[placement.ring].patience_s, now_s)
        return effects + self._place(record, now_s)

    def _run_again(self, record: Record, now_s: float) -> list[Effect]:
        """Rerun a request that met a NaN. Reruns back off, so that a broken worker can be replaced first."""
        if record.spoilings == MAX_RERUNS:
            return self.fail(record, Reason.NON_FINITE)
        if record.spoilings:
            record.retry_s = now_s + RETRY_S * record.spoilings
            record.job = replace(record.job, speculate=False)  # The fault may lie in a wrong draft.
        record.spoilings += 1
        return self._place_waiting(now_s)

    def tick(self, now_s: float) -> list[Effect]:
        """Call at every beat."""
        effects: list[Effect] = [Send(worker, wire.Ping(now_s)) for worker in self.health.tick(now_s)]
        for ring in self._rings.values():
            if ring.given_up and self.ready:
                effects += self._lose(ring, now_s)
        for record, ring in moves(self.health, now_s):
            effects += self.placements.place(record, ring, "move", now_s)
        patiences_s = {number: ring.patience_s for number, ring in self._rings.items()}
        for record in list(self.placements.records):
            effects += self._check_deadline(record, patiences_s, now_s)
        return effects + self._place_waiting(now_s)

    def _check_deadline(self, record: Record, patiences_s: dict[int, float], now_s: float) -> list[Effect]:
        patience_s = max((patiences_s[each.ring] for each in record.placements), default=0)
        if record.deadline.has_passed(
            self._stall_s if record.admitted else ADMISSION_LIMIT_S, patience_s, now_s
        ):
            return self.fail(record, Reason.STALLED if record.admitted else Reason.UNAVAILABLE)
        return []

    def _place_waiting(self, now_s: float) -> list[Effect]:
        due = [record for record in self.placements.waiting if record.retry_s <= now_s]
        return [effect for record in due for effect in self._place(record, now_s)]

    def _place(self, record: Record, now_s: float) -> list[Effect]:
        if record.admitted and self._recovery.must_wait(record, now_s):
            return []
        large_enough = [ring for ring in self._rings.values() if record.length < ring.capacity_slots]
        if self._rings and not large_enough:
            return self.fail(record, Reason.TOO_LARGE)
        usable = [
            ring
            for ring in large_enough
            if ring.plan.ring not in record.full_rings
            and (ring.can_resume if record.admitted else ring.admitting)
        ]
        if not usable:
            return self._refuse_or_wait(record, now_s)
        if not self._isolation.may_place(record, any(ring.working for ring in usable), now_s):
            record.deadline.on_queued(0, now_s)
            return []
        least = min(ring.drawbacks(now_s) for ring in usable)
        best = [ring for ring in usable if ring.drawbacks(now_s) == least]
        if not record.admitted:
            number = self._router.choose(record.job, [ring.candidate() for ring in best])
            return self.placements.place(record, self._rings[number], "start", now_s)
        ring = self._recovery.choose(record, best, now_s)
        return self.placements.place(record, ring, "recover", now_s) if ring else []

    def _refuse_or_wait(self, record: Record, now_s: float) -> list[Effect]:
        """No ring will take it now. One that has just been repaired is up within two trips, so wait."""
        if not record.admitted and (record.full_rings or not any(r.forming for r in self._rings.values())):
            return self.fail(record, Reason.FULL if record.full_rings else Reason.UNAVAILABLE)
        if record.full_rings:
            record.retry_s, record.full_rings = now_s + RETRY_S, set()
            crowded = {tenant: at_s for tenant, at_s in self._crowded_until_s.items() if at_s > now_s}
            self._crowded_until_s = crowded | {record.job.tenant: now_s + 2 * RETRY_S}
        return []
