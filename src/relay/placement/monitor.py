"""Keeps every ring in its state, from what this gateway sees for itself, and tells the planner."""

import math
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field

from relay.cluster.plan import Peer, Plan, Suspicion, View
from relay.placement.backups import inherited
from relay.placement.pings import Contact, detour_s, lateness_s
from relay.placement.record import Ring
from relay.placement.speed import Speed
from relay.placement.states import POLICIES, Policy, Seen, State
from relay.placement.stragglers import remote_stages
from relay.placement.timing import FEW_WORKERS, HEARTBEAT_S, Timing
from relay.store.copies import Backup


@dataclass(frozen=True, slots=True)
class Observation:
    """What a gateway sees on its own links. Unlike what etcd says, it is never late."""

    states: Mapping[int, State] = field(default_factory=dict)  # By generation.
    idle: Set[int] = frozenset()  # Generations that serve, and hold no sequence.
    unheard_s: Mapping[Peer, float] = field(default_factory=dict)  # Workers that no longer answer...
    deaf: Set[Peer] = frozenset()  # ...and those of them that went on sending.
    stragglers: Set[Peer] = frozenset()
    unmet: Set[Peer] = frozenset()  # Not heard on their present links. Those that have just died are these.
    backups: Mapping[Peer, Backup] = field(default_factory=dict)  # Each stage's last word on its pages.
    longest_slots: Mapping[int, int] = field(default_factory=dict)  # By generation, as in `RingStatus`.
    crowded: Set[int] = frozenset()  # Generations whose streams another ring would make clearly quicker.
    rows_s: Mapping[Peer, float] = field(default_factory=dict)  # What a row has cost each twin stage.

    def policy(self, plan: Plan) -> Policy:
        return POLICIES[self.states.get(plan.generation, State.DOWN)]

    def is_answering(self, plan: Plan) -> bool:
        return self.policy(plan).is_blameless


class Monitor:
    def __init__(self, timing: Timing) -> None:
        self.rings: dict[int, Ring] = {}
        self.contacts: dict[Peer, Contact] = {}
        self.by_first_stage: dict[Peer, Ring] = {}
        self.usual_speed = Speed(0, 0)
        self._timing, self._now_s = timing, 0.0
        self._is_loading: dict[Peer, bool] = {}  # Of every member.
        self._draining: set[Peer] = set()
        self._has_spares = False
        self._watchful_until_s, self._is_alarmed = -math.inf, False
        self._hoped_s: dict[int, float] = {}  # By ring: when it was last open, or loading.

    @property
    def links(self) -> dict[Peer, Plan | None]:
        """Whom to keep a link to, the first stages first, with the plan to tell each."""
        leaders: dict[Peer, Plan | None] = {peer: ring.plan for peer, ring in self.by_first_stage.items()}
        return leaders | {peer: None for peer in self.contacts if peer not in leaders}

    @property
    def is_watchful(self) -> bool:
        """Whether anything has lately been amiss, or a small pool has had a stream."""
        return self._now_s < self._watchful_until_s

    def to_ping(self, now_s: float) -> list[Peer]:
        """Call every `ping_s` while it is watchful, and otherwise at every heartbeat."""
        quick_s = self._timing.ping_s - HEARTBEAT_S
        pause_s = quick_s if self.is_watchful else self._timing.idle_ping_s - HEARTBEAT_S / 2
        pause_s = 0 if self._is_alarmed else pause_s
        contacts = self.contacts.items()
        due = [p for p, each in contacts if now_s - each.pinged_s >= (pause_s if each.was_heard else quick_s)]
        for peer in due:
            self.contacts[peer].on_ping(now_s, is_alarm=self._is_alarmed)
        self._is_alarmed = False
        return due

    def on_heartbeat(self, worker: Peer, now_s: float) -> None:
        """Any but a first stage sends one only when it misses a neighbour."""
        if worker not in self.by_first_stage:
            self._watch(now_s, is_amiss=True)

    def _watch(self, now_s: float, *, is_amiss: bool) -> None:
        self._is_alarmed |= is_amiss and not self.is_watchful
        self._watchful_until_s = now_s + self._timing.confirm_s

    def twin_of(self, ring: Ring) -> Ring | None:
        return None if ring.plan.twin is None else self.rings.get(ring.plan.twin)

    def is_loading(self, ring: Ring) -> bool:
        """Whether it has yet to serve, all its workers are there, and one of them is loading its layers."""
        loading = [self._is_loading.get(spec.worker) for spec in ring.plan.stages]
        return not ring.status.answered and None not in loading and any(loading)

    @property
    def cache_slots(self) -> list[int]:
        """The size of each KV cache that a new request may count on.

        Clients shorten a conversation that does not fit, so a ring counts until it has long been out of
        service. If none is in service, all count, as nothing is known of which will be back.
        """
        since_s = self._now_s - self._timing.regrow_s
        hopeful = [ring.slots for ring in self.rings.values() if self._hoped_s[ring.number] > since_s]
        is_any_open = any(ring.is_open for ring in self.rings.values())
        return hopeful if hopeful and is_any_open else [ring.slots for ring in self.rings.values()]

    @property
    def staying_and_leaving_slots(self) -> tuple[int, int]:
        """The largest KV cache of the open rings that keep their workers, and of the rings that do not."""
        staying_slots = leaving_slots = 0
        for ring in self.rings.values():
            is_shrinking = ring.plan.next and ring.plan.next.capacity_pages < ring.plan.capacity_pages
            if is_shrinking or any(spec.worker in self._draining for spec in ring.plan.stages):
                leaving_slots = max(leaving_slots, ring.slots)
            elif ring.is_open:
                staying_slots = max(staying_slots, ring.slots)
        return staying_slots, leaving_slots

    def watch(self, view: View, now_s: float) -> None:
        self._draining = {member.peer for member in view.members.values() if member.draining}
        self._is_loading = {member.peer: member.loading for member in view.members.values()}
        plans = (*view.plans.values(), *(ring.plan for ring in self.rings.values()))
        workers = [member.peer for member in view.members.values() if member.role == "worker"]
        staged = [spec.worker for plan in plans for spec in plan.stages]
        self._has_spares = not set(workers) <= set(staged)
        self.contacts = {
            peer: self.contacts.get(peer) or Contact(self._timing, now_s) for peer in workers + staged
        }

    def begin_generation(self, plan: Plan, now_s: float) -> None:
        before = self.rings.pop(plan.ring, None)
        if plan.stages:
            self.rings[plan.ring] = Ring(plan, self._timing, now_s)
            self._hoped_s[plan.ring] = self._hoped_s[plan.ring] if before else now_s
            if before and before.plan.next and before.is_open:
                self.rings[plan.ring].planned_s = now_s
            if before:
                self.rings[plan.ring].inherited = inherited(
                    plan, before.plan, before.status, before.inherited
                )
        by_age = sorted(self.rings.values(), key=lambda ring: ring.plan.generation)
        self.by_first_stage = {ring.first_stage: ring for ring in by_age}
        for peer, contact in self.contacts.items():
            contact.expect_heartbeats(peer in self.by_first_stage, now_s)

    def on_link_lost(self, worker: Peer, now_s: float) -> None:
        if (contact := self.contacts.get(worker)) and contact.was_heard:
            contact.on_link_lost()
            for ring in self.rings.values():
                if any(spec.worker == worker for spec in ring.plan.stages):
                    ring.hung_up_s = now_s

    def tick(self, now_s: float) -> None:
        """Call at every heartbeat."""
        self._now_s, late_s = now_s, lateness_s(self.contacts.items())
        if self.rings:
            self.usual_speed = Speed.usual(ring.speed for ring in self.rings.values())
        for ring in self.rings.values():
            if now_s < ring.planned_s + self._timing.drain_s and self.is_loading(ring):
                ring.answered_s = now_s
            ring.look(now_s)
            if self.contacts[ring.first_stage].silent_s(now_s) > self._timing.confirm_s:
                ring.see(Seen.SILENCE)  # However long its steps are.
            if ring.is_open or self.is_loading(ring):
                self._hoped_s[ring.number] = now_s
            self._judge(ring, [late_s.get(spec.worker, 0) for spec in ring.plan.stages])
        has_streams = any(ring.placements or ring.status.sequences for ring in self.rings.values())
        if has_streams and len(self.contacts) <= FEW_WORKERS:
            self._watch(now_s, is_amiss=False)
        elif self._is_anything_late(now_s):
            self._watch(now_s, is_amiss=True)

    def _is_anything_late(self, now_s: float) -> bool:
        """The silence of a worker that has long been gone tells us nothing of the others."""
        uneasy_s, lease_s = self._timing.uneasy_s, self._timing.lease_s
        is_one_quiet = any(now_s - ring.answered_s > uneasy_s for ring in self.rings.values())
        return is_one_quiet or any(
            uneasy_s < each.silent_s(now_s) < lease_s for each in self.contacts.values()
        )

    def _judge(self, ring: Ring, late_s: list[float]) -> None:
        """With a twin, moving the streams is an experiment: if load made a stage slow, that ends."""
        twin = self.twin_of(ring)
        is_crowded = twin is not None and (ring.meter.is_crowded or twin.meter.is_crowded)
        ring.stragglers.is_needed = is_crowded and not self._has_spares
        if not ring.status.spare and not (twin and twin.status.spare):
            late_s = [0] * len(late_s)  # A full ring's busiest stage answers pings late too.
        is_relieved = not twin or 2 * ring.status.sequences <= twin.status.sequences
        remote = remote_stages(
            ring.status, detour_s(ring.first_stage, self.contacts), has_twin=twin is not None
        )
        ring.stragglers.judge(late_s, twin.stragglers if twin else None, is_relieved, remote)

    def suspicions(self) -> Iterator[Suspicion]:
        """Neighbours report a silent stage. They cannot tell a deaf one, and a lone stage has none."""
        for ring in self.rings.values():
            for spec in ring.plan.stages:
                contact = self.contacts[spec.worker]
                silent_s = contact.silent_s(self._now_s) if spec.worker == ring.first_stage else 0
                if max(silent_s, contact.deaf_s(self._now_s)) >= self._timing.suspect_s:
                    yield Suspicion(ring.plan.generation, spec.worker)

    def observe(self) -> Observation:
        rings, contacts, limit_s = self.rings.values(), self.contacts.items(), self._timing.unheard_s
        unheard_s = {
            peer: max(each.silent_s(self._now_s), each.deaf_s(self._now_s)) for peer, each in contacts
        }
        culprits = ((ring.plan, ring.stragglers.culprit) for ring in rings)
        return Observation(
            {ring.plan.generation: ring.state for ring in rings},
            {r.plan.generation for r in rings if POLICIES[r.state].is_blameless and not r.status.sequences},
            {peer: seconds for peer, seconds in unheard_s.items() if seconds >= limit_s},
            {peer for peer, contact in contacts if contact.is_deaf},
            {plan.stages[stage].worker for plan, stage in culprits if stage is not None},
            {peer for peer, contact in contacts if not contact.was_heard},
            {
                spec.worker: load.backup
                for ring in rings
                for spec, load in zip(ring.plan.stages, ring.status.loads, strict=False)
            },
            {ring.plan.generation: ring.status.longest_slots for ring in rings},
            {ring.plan.generation for ring in rings if ring.meter.is_crowded},
            {
                spec.worker: row_s
                for ring in rings
                if ring.plan.twin is not None
                for spec, row_s in zip(ring.plan.stages, ring.meter.rows_s, strict=True)
            },
        )
