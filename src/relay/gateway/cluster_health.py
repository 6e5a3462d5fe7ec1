"""All that one gateway knows at first hand: which workers it hears, and how each ring is doing. No I/O."""

from relay.control import wire
from relay.control.heartbeat import BEAT_S
from relay.control.plan import Peer, Plan, Suspicion, View
from relay.control.planner import Observation
from relay.gateway.limping import Timings
from relay.gateway.reachability import Reachability
from relay.gateway.ring_health import RingHealth

# Every gateway has a link to every worker, which carries little. An idle datagram link costs each end far
# more than TCP does, whose acks are the kernel's work, so a larger cluster uses TCP for these links.
MAX_DATAGRAM_MEMBERS = 24


class ClusterHealth:
    def __init__(self, suspect_after_s: float) -> None:
        self.rings: dict[int, RingHealth] = {}
        self.reachability = Reachability(unheard_after_s=suspect_after_s / 2)
        self.gateways, self.uses_datagrams = 1, True
        self._suspect_after_s = suspect_after_s
        self._by_first_stage: dict[Peer, RingHealth] = {}
        self._ticked_s = self._awake_s = 0.0

    @property
    def links(self) -> dict[Peer, Plan | None]:
        """Whom to keep a link to, with the plan to tell it."""
        plans = sorted((ring.plan for ring in self.rings.values()), key=lambda plan: plan.version)
        workers: dict[Peer, Plan | None] = dict.fromkeys(self.reachability.workers)
        return workers | {plan.stages[0].worker: plan for plan in plans}

    @property
    def suspicions(self) -> tuple[Suspicion, ...]:
        return tuple(Suspicion(r.plan.generation, r.first_stage) for r in self.rings.values() if r.silent)

    @property
    def limping_rings(self) -> list[int]:
        return [number for number, ring in self.rings.items() if ring.limping.loses_streams]

    def ring_led_by(self, worker: Peer) -> RingHealth | None:
        return self._by_first_stage.get(worker)

    def twin_of(self, ring: RingHealth) -> RingHealth | None:
        return None if ring.plan.twin is None else self.rings.get(ring.plan.twin)

    def watch(self, view: View, now_s: float) -> None:
        self.gateways = max(sum(member.role == "gateway" for member in view.members.values()), 1)
        self.uses_datagrams = len(view.members) <= MAX_DATAGRAM_MEMBERS
        plans = (*view.plans.values(), *(ring.plan for ring in self.rings.values()))
        workers = [member.peer for member in view.members.values() if member.role == "worker"]
        self.reachability.watch([*workers, *(spec.worker for plan in plans for spec in plan.stages)], now_s)

    def begin_generation(self, plan: Plan, now_s: float) -> None:
        before = self.rings.pop(plan.ring, None)
        if plan.stages:
            timer = self.reachability.timer(plan.stages[0].worker)
            self.rings[plan.ring] = RingHealth(plan, before, timer, self._suspect_after_s, now_s)
        by_age = sorted(self.rings.values(), key=lambda ring: ring.plan.generation)
        self._by_first_stage = {ring.first_stage: ring for ring in by_age}

    def hear(self, worker: Peer, message: wire.Message, now_s: float) -> None:
        self._wake(now_s)
        self.reachability.hear(worker, now_s)
        if isinstance(message, wire.Ping):
            self.reachability.on_echo(worker, message.sent_s, now_s)

    def tick(self, now_s: float) -> list[Peer]:
        """Call at every beat. Returns the workers to ping."""
        self._wake(now_s)
        elapsed_s, self._ticked_s = min(now_s - self._ticked_s, 2 * BEAT_S), now_s
        self.reachability.tick(now_s)
        for ring in self.rings.values():
            ring.tick(self.twin_of(ring), now_s)
        self._judge_limping(elapsed_s, now_s)
        return [
            worker for worker in self.reachability.workers if self.reachability.should_ping(worker, now_s)
        ]

    def observe(self, now_s: float) -> Observation:
        rings = [r for r in self.rings.values() if r.working and r.quiet_s(now_s) < self._suspect_after_s / 2]
        culprits = ((ring.plan, ring.limping.culprit) for ring in self.rings.values())
        return Observation(
            self.reachability.unheard_s,
            answering={ring.plan.generation for ring in rings},
            idle={ring.plan.generation for ring in rings if not ring.sequences},
            limping={plan.stages[stage].worker for plan, stage in culprits if stage is not None},
        )

    def _wake(self, now_s: float) -> None:
        """Do not count our own pauses against the rings: their answers are waiting to be read."""
        asleep_s, self._awake_s = now_s - self._awake_s, now_s
        if asleep_s > 1.2 * BEAT_S:
            for ring in self.rings.values():
                ring.answered_s = min(ring.answered_s + asleep_s, now_s)

    def _judge_limping(self, elapsed_s: float, now_s: float) -> None:
        lateness_s = self.reachability.lateness_s(over_tcp=not self.uses_datagrams)
        timings: dict[RingHealth, Timings] = {}
        for ring in self.rings.values():
            timings[ring] = ring.limping.timings(
                [lateness_s.get(spec.worker, 0) for spec in ring.plan.stages]
            )
        for ring, ours in timings.items():
            if (twin := self.twin_of(ring)) is None:
                ring.limping.judge(ours, None, True, elapsed_s)
                continue
            theirs = timings[twin] if twin.route == ring.route else timings[twin]._replace(links_s=0)
            # Until a new ring is warm, it has the work of taking in its twin's pages.
            is_relieved = 2 * ring.sequences <= twin.sequences and ring.is_warm
            ring.limping.judge(ours, theirs, is_relieved, elapsed_s)
