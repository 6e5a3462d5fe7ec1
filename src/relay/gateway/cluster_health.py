"""All that one gateway knows at first hand: which workers it hears, and how each ring is doing. No I/O."""

from statistics import median

from relay.control import wire
from relay.control.heartbeat import BEAT_S
from relay.control.plan import Peer, Plan, Suspicion, View
from relay.control.planner import Observation
from relay.gateway.reachability import Reachability
from relay.gateway.ring_health import RingHealth

AFTERMATH_S = 4.0
# How much later than twice its peers' a stage's echoes must come, for it to be limping, or to be so still.
LIMPING_LATE_S, STILL_LATE_S = 0.05, 0.01


class ClusterHealth:
    def __init__(self, suspect_after_s: float) -> None:
        self.rings: dict[int, RingHealth] = {}
        self.reachability = Reachability(unheard_after_s=suspect_after_s / 2)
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

    def limping_rings(self, now_s: float) -> list[int]:
        return [number for number, ring in self.rings.items() if ring.limping.loses_streams(now_s)]

    def ring_led_by(self, worker: Peer) -> RingHealth | None:
        return self._by_first_stage.get(worker)

    def twin_of(self, ring: RingHealth) -> RingHealth | None:
        return None if ring.plan.twin is None else self.rings.get(ring.plan.twin)

    def watch(self, view: View, now_s: float) -> None:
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
            ring.tick(now_s)
        for ring in self.rings.values():
            self._judge(ring, elapsed_s, now_s)
        return [
            worker for worker in self.reachability.workers if self.reachability.should_ping(worker, now_s)
        ]

    def observe(self, now_s: float) -> Observation:
        rings = [r for r in self.rings.values() if r.working and r.quiet_s(now_s) < self._suspect_after_s / 2]
        limping = (self._culprit(ring) for ring in self.rings.values() if ring.limping.loses_place(now_s))
        return Observation(
            self.reachability.unheard_s,
            answering={ring.plan.generation for ring in rings},
            idle={ring.plan.generation for ring in rings if ring.status and not ring.status.sequences},
            limping=set(filter(None, limping)),
        )

    def _wake(self, now_s: float) -> None:
        """If we have been held up ourselves, the rings' answers are still waiting to be read."""
        asleep_s, self._awake_s = now_s - self._awake_s, now_s
        if asleep_s > 1.2 * BEAT_S:
            for ring in self.rings.values():
                ring.answered_s = min(ring.answered_s + asleep_s, now_s)

    def _judge(self, ring: RingHealth, elapsed_s: float, now_s: float) -> None:
        twin = self.twin_of(ring)
        # An outage leaves long trips behind it. What has struck both twins is the fault of neither.
        if now_s - (twin.stalled_s if twin else ring.stopped_s) < AFTERMATH_S:
            ring.limping.excuse(elapsed_s)
        else:
            timings = twin.limping.timings if twin and twin.route == ring.route else None
            lags_twin = bool(twin) and self._lags_twin(ring, now_s)
            ring.limping.judge(timings, lags_twin, self._last_is_late(ring), elapsed_s, now_s)

    def _last_is_late(self, ring: RingHealth) -> bool:
        *others, last = (self.reachability.lateness_s(spec.worker) for spec in ring.plan.stages)
        return last > 2 * median(others or [0]) + STILL_LATE_S

    def _lags_twin(self, ring: RingHealth, now_s: float) -> bool:
        """Pings catch a stage that keeps pausing, which batches may fall into step with."""
        lateness_s = self.reachability.lateness_s
        for stage, spec in enumerate(ring.plan.stages):
            # A stage that was found slow has lost its streams, so only pings can show that it still is.
            margin_s = STILL_LATE_S if stage == ring.limping.slow_stage else LIMPING_LATE_S
            twin = spec.twin if spec.twin and spec.twin.site == spec.worker.site else None
            if twin and lateness_s(spec.worker) > 2 * lateness_s(twin) + margin_s:
                return True
        return ring.is_stalled(now_s)

    def _culprit(self, ring: RingHealth) -> Peer | None:
        """The stage that computes slowly, or else the one that alone is late to answer our pings."""
        workers = [spec.worker for spec in ring.plan.stages]
        if ring.limping.slow_stage is not None:
            # Its timings stopped when another stage fell silent, and that one will want the spare.
            slow = workers[ring.limping.slow_stage]
            return None if (set(workers) - {slow}) & self.reachability.unheard_s.keys() else slow
        lateness_s = self.reachability.lateness_s
        *others, latest = sorted(workers, key=lateness_s)
        # If the others in its city are as late, the fault is the city's, and a spare there would not help.
        local = (peer for peer in self.reachability.workers if peer.site == latest.site and peer != latest)
        usual_s = max([*map(lateness_s, others), min(map(lateness_s, local), default=0)])
        return latest if lateness_s(latest) > 2 * usual_s + LIMPING_LATE_S else None
