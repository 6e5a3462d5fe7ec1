"""Finds a *straggler*: a stage that works, but is far slower than the others over the same work.

Every row passes through every stage, so a ring's other stages are witnesses to what its rows should cost,
whatever the load or the context. One that recalled those rows from its cache is no witness.

A stage is a straggler too if it keeps pausing, which the gateway's pings show, or if it is at one end of a
slow path, which its neighbours report.
"""

from collections import defaultdict, deque
from collections.abc import Sequence

from relay.cluster.plan import Plan
from relay.placement.pings import LEAST_DETOUR_S
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Load, RingStatus

SLOW_RATIO = 3  # A stage that shares its cores equally with another program is half as fast, and stays.
_USELESS_RATIO = 10
TYPICAL_STEP_ROWS = 128
# A detour counts from this share of the rest of a trip. With a twin, moving the streams costs little.
_DETOUR_SHARE, _DETOUR_SHARE_WITH_TWIN = 1.0, 0.5
_EARLIER_END = 0.8  # Either end of one slow path would do. The later is preferred.
_AS_REMOTE = 0.6  # A stage that is under suspicion stays so, while its detour is this share of the worst.
_THINNEST_BYTES_PER_S = 2**16  # Fewer fill no sound link.
_SAME_WORK = 0.8  # The share of a stage's rows that a witness must have computed too.
_REPORTS = 10  # About a second's, on a quick ring.
_NOISE_S = 0.025
_SCHEDULING_S = 0.005  # What a first stage's step may take besides its layers.


class Stragglers:
    """Of one generation of one ring."""

    def __init__(self, plan: Plan, timing: Timing) -> None:
        self._timing = timing
        self._costs = [spec.cost for spec in plan.stages]
        self._reports: deque[Sequence[Load]] = deque(maxlen=_REPORTS)
        self._lateness_s: deque[Sequence[float]] = deque(maxlen=round(timing.distrust_s / HEARTBEAT_S))
        self._slow_s = 0.0  # Rises while some stage is slow, and falls while none is.
        self._well_s = 0.0
        # Its twin needs its help, and there is no spare. Slow stages then only earn it fewer streams.
        self.is_needed = False
        self._proof_s: defaultdict[int, float] = defaultdict(float)  # By stage: its time of being slow.

    @property
    def has_one(self) -> bool:
        return self._slow_s >= self._timing.straggle_s

    @property
    def culprit(self) -> int | None:
        """The stage that should lose its place."""
        proven = (stage for stage, proof_s in self._proof_s.items() if proof_s >= self._timing.confirm_s)
        return next(proven, None) if self.has_one else None

    def on_answer(self, loads: Sequence[Load]) -> None:
        if len(loads) == len(self._costs):
            self._reports.append(loads)

    def judge(
        self, late_s: Sequence[float], twin: "Stragglers | None", may_blame: bool, remote: Sequence[int] = ()
    ) -> None:
        """Call at every heartbeat, with how late each stage answers pings, and the `remote_stages`."""
        self._lateness_s.append(late_s)
        stage = max(remote, key=self._proof_s.__getitem__) if remote else self._late_stage(late_s)
        if stage is None:
            stage = next((each for each in range(len(late_s)) if self._is_slow(each, twin)), None)
        change_s = -HEARTBEAT_S if stage is None else HEARTBEAT_S
        self._slow_s = min(max(self._slow_s + change_s, 0), 1.5 * self._timing.straggle_s)
        self._well_s = 0 if self.has_one else self._well_s + HEARTBEAT_S
        if self._well_s > self._timing.distrust_s:
            self._proof_s.clear()
        elif stage is not None and self.has_one and may_blame:
            for other, proof_s in self._proof_s.items():  # If they are slow by turns, none is to blame.
                self._proof_s[other] = max(proof_s - HEARTBEAT_S * (other != stage), 0)
            self._proof_s[stage] += HEARTBEAT_S

    def _late_stage(self, late_s: Sequence[float]) -> int | None:
        """Pings show pauses, which batches may not: they fall into step with them.

        Where all keep pausing, each is the only one now and then. So the others count at their recent worst.
        """
        stage = late_s.index(worst_s := max(late_s))
        margin_s = max(_NOISE_S, *(cost.of(TYPICAL_STEP_ROWS) for cost in self._costs))
        if worst_s <= margin_s:
            return None
        others_s = (s for each in reversed(self._lateness_s) for at, s in enumerate(each) if at != stage)
        return stage if all(worst_s > SLOW_RATIO * each_s + margin_s for each_s in others_s) else None

    def _is_slow(self, stage: int, twin: "Stragglers | None") -> bool:
        """Only a twin can say what sampling should take."""
        usual = twin._slowness(stage, with_sampling=True) if twin else None
        own = self._slowness(stage, with_sampling=usual is not None)
        return (own or 0) > (_USELESS_RATIO if self.is_needed else SLOW_RATIO) * max(usual or 0, 1)

    def _slowness(self, stage: int, *, with_sampling: bool) -> float | None:
        """Its recent computing time, over what its slowest witness would have taken. None if it has none.

        A witness that two others find as slow as a straggler excuses nobody.
        """
        if not (ratios := self._ratios(stage, with_sampling=with_sampling)):
            return None
        least = ratios.pop(slowest := min(ratios, key=ratios.__getitem__))
        if len(ratios) < 2 or (without := min(ratios.values())) <= SLOW_RATIO:
            return least
        its_own = self._ratios(slowest, with_sampling=False)
        return without if all(its_own.get(each, 0) > SLOW_RATIO for each in ratios) else least

    def _ratios(self, stage: int, *, with_sampling: bool) -> dict[int, float]:
        """By witness."""
        if len(self._reports) < 2:
            return {}
        pairs = zip(self._reports[0], self._reports[-1], strict=True)
        done = [new.work.since(old.work) for old, new in pairs]
        own, own_cost = done[stage], self._costs[stage]
        # Stages merge batches differently, and one that was slower when it joined may stay so.
        expected_s = {
            other: work.seconds * max(own.rated_s(own_cost), own.rated_s(cost)) / work.rated_s(cost)
            for other, (work, cost) in enumerate(zip(done, self._costs, strict=True))
            if other != stage and work.rows >= _SAME_WORK * own.rows > 0 and work.rated_s(cost) > 0
        }
        scheduling_s = own.steps * _SCHEDULING_S if stage == 0 else 0
        own_s = own.seconds - scheduling_s - (0 if with_sampling else own.sampling_s)
        return {other: own_s / (each_s + _NOISE_S) for other, each_s in expected_s.items()}


def remote_stages(status: RingStatus, own_detour_s: float, *, has_twin: bool) -> list[int]:
    """Those whose replacement would rid the ring of a path that makes trips far longer, the best first.

    `own_detour_s` is on this gateway's path to the first stage, which a request takes only once.
    """
    if not status.spare:
        return []  # A full ring's busiest stage answers pings late too.
    if own_detour_s > max(SLOW_RATIO * status.trip_s, LEAST_DETOUR_S):
        return [0]
    loads, detours_s = status.loads, []
    for stage, load in enumerate(loads):
        after = loads[(stage + 1) % len(loads)]
        inward_s = _unqueued_s(loads[stage - 1].next_detour_s, load, status)
        detours_s.append(inward_s + _EARLIER_END * _unqueued_s(after.previous_detour_s, after, status))
    worst_s, share = max(detours_s), _DETOUR_SHARE_WITH_TWIN if has_twin else _DETOUR_SHARE
    rest_s = status.trip_s - worst_s / 2  # Rows take only one way of a round trip.
    if worst_s <= max(share * rest_s, LEAST_DETOUR_S):
        return []
    ends = (stage for stage, detour_s in enumerate(detours_s) if detour_s > _AS_REMOTE * worst_s)
    return sorted(ends, key=detours_s.__getitem__, reverse=True)


def _unqueued_s(detour_s: float, receiver: Load, status: RingStatus) -> float:
    """Less what the ring's own rows may explain. A long prompt's queue is level, like a long route."""
    if receiver.link_bytes_per_s < _THINNEST_BYTES_PER_S:
        return detour_s
    return 0 if status.prompts else max(detour_s - receiver.link_queue_s, 0)
