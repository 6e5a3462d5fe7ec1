"""Finds a *straggler*: a stage that works, but is far slower than the others over the same work.

Every row passes through every stage, so a ring's other stages are witnesses to what its rows should cost,
whatever the load or the context. One that recalled those rows from its cache is no witness.
"""

from collections import defaultdict, deque
from collections.abc import Sequence

from relay.control.plan import Plan
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Load

SLOW_RATIO = 3  # A stage that shares its cores equally with another program is half as fast, and stays.
TYPICAL_STEP_ROWS = 128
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
        self._slow_s = 0.0  # Rises while some stage is slow, and falls while none is.
        self._well_s = 0.0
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

    def judge(self, late_s: Sequence[float], twin: "Stragglers | None", may_blame: bool) -> None:
        """Call at every heartbeat, with how late each stage answers pings."""
        stage = self._late_stage(late_s)
        if stage is None:
            stage = next((each for each in range(len(late_s)) if self._is_slow(each, twin)), None)
        change_s = -HEARTBEAT_S if stage is None else HEARTBEAT_S
        self._slow_s = min(max(self._slow_s + change_s, 0), 1.5 * self._timing.straggle_s)
        self._well_s = 0 if self.has_one else self._well_s + HEARTBEAT_S
        if self._well_s > self._timing.distrust_s:
            self._proof_s.clear()
        elif stage is not None and self.has_one and may_blame:
            self._proof_s[stage] += HEARTBEAT_S

    def _late_stage(self, late_s: Sequence[float]) -> int | None:
        """Pings show pauses and delay, which batches may not: they fall into step with the pauses."""
        *others_s, worst_s = sorted(late_s)
        margin_s = max(_NOISE_S, *(cost.of(TYPICAL_STEP_ROWS) for cost in self._costs))
        return late_s.index(worst_s) if worst_s > SLOW_RATIO * max(others_s, default=0) + margin_s else None

    def _is_slow(self, stage: int, twin: "Stragglers | None") -> bool:
        usual = twin._slowness(stage) if twin else None
        if usual is None and stage == len(self._costs) - 1:
            return False  # It also samples, so only a twin can say what it should take.
        return (self._slowness(stage) or 0) > SLOW_RATIO * max(usual or 0, 1)

    def _slowness(self, stage: int) -> float | None:
        """Its recent computing time, over what its slowest witness would have taken. None if it has none."""
        if len(self._reports) < 2:
            return None
        pairs = zip(self._reports[0], self._reports[-1], strict=True)
        done = [new.work.since(old.work) for old, new in pairs]
        own, own_cost = done[stage], self._costs[stage]
        # Stages merge batches differently, and one that was slower when it joined may stay so.
        expected_s = [
            work.seconds * max(own.rated_s(own_cost), own.rated_s(cost)) / work.rated_s(cost)
            for other, (work, cost) in enumerate(zip(done, self._costs, strict=True))
            if other != stage and work.rows >= _SAME_WORK * own.rows > 0 and work.rated_s(cost) > 0
        ]
        scheduling_s = own.steps * _SCHEDULING_S if stage == 0 else 0
        return (own.seconds - scheduling_s) / (max(expected_s) + _NOISE_S) if expected_s else None
