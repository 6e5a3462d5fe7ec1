"""Straggler detection: notices a ring that works but *limps*, and finds the stage to blame. No I/O.

A stage is slow only if it stands out from every witness: its twin, and the other stages of its ring.
So whatever slows them all, such as an outage, long contexts or a crowded machine, is no symptom.

A second of symptoms costs a ring its streams, which is harmless if the alarm is false. That is also an
experiment. If load was the cause, the symptoms leave with the streams. A stage loses its place only if
it is still slow once its twin is doing most of the work.
"""

from collections import deque
from collections.abc import Sequence
from statistics import fmean, median
from typing import NamedTuple

from relay.control.plan import Plan
from relay.control.planner.sizing import TYPICAL_STEP_ROWS
from relay.ring.messages import RingStatus

SLOW_RATIO = 2
SLOW_RATIO_ALONE = 3  # With no twin there is no experiment, and a replacement costs every stream a prefill.
SLOW_LINKS_RATIO = 1.5
MIN_MARGIN_S = 0.025  # Or a typical step, if that is longer. A shorter delay is noise.
LOSES_STREAMS_S, LOSES_PLACE_S = 1.0, 3.0
FORGIVEN_AFTER_S = 20.0
_RECENT_STATUSES = 9
_MEMORY_S = 2.0  # No timing is much older than this.


class Timings(NamedTuple):
    """Of one ring, lately. The first three are by stage."""

    echoes_s: Sequence[float]  # How late it answers pings. This shows pauses and delay, even when idle.
    held_s: Sequence[float]  # How long it keeps a batch, waiting or running...
    steps_s: Sequence[float]  # ...and what a typical step costs it, which tells slowness from a queue.
    links_s: float  # The rest of a trip.


class Limping:
    """Of one generation of one ring."""

    def __init__(self, plan: Plan) -> None:
        steps_s = [spec.cost.of(TYPICAL_STEP_ROWS) for spec in plan.stages]
        self._margin_s = max(*steps_s, MIN_MARGIN_S)
        # A stage that was slower than the others when it joined may stay so.
        self._scales = [min(steps_s) / step_s if step_s else 1 for step_s in steps_s]
        self._recent: deque[RingStatus] = deque(maxlen=_RECENT_STATUSES)
        self._symptoms_s = 0.0  # Rises while there are any, and falls while there are none.
        self._well_s = self._relieved_s = 0.0
        self._proof_s: dict[int, float] = {}  # By stage: how long it has been slow with no excuse.

    @property
    def loses_streams(self) -> bool:
        return self._symptoms_s >= LOSES_STREAMS_S

    @property
    def culprit(self) -> int | None:
        """The stage that should lose its place."""
        proven = (stage for stage, proof_s in self._proof_s.items() if proof_s >= LOSES_PLACE_S)
        return next(proven, None) if self.loses_streams else None

    def on_status(self, status: RingStatus) -> None:
        """Call when it tells of a new batch."""
        if len(status.loads) == len(self._scales):
            self._recent.append(status)

    def on_stall(self) -> None:
        """What its batches showed before is no longer news."""
        self._recent.clear()

    def timings(self, echoes_s: Sequence[float]) -> Timings:
        recent, scales = self._recent, list(enumerate(self._scales))
        if len(recent) < _RECENT_STATUSES // 2:
            return Timings(echoes_s, (), (), 0)
        return Timings(
            echoes_s,
            [scale * fmean([each.loads[stage].held_s for each in recent]) for stage, scale in scales],
            [scale * recent[-1].loads[stage].cost.of(TYPICAL_STEP_ROWS) for stage, scale in scales],
            median([each.latest_trip_s - sum([load.held_s for load in each.loads]) for each in recent]),
        )

    def judge(self, ours: Timings, twin: Timings | None, is_relieved: bool, elapsed_s: float) -> None:
        """`is_relieved` says that the ring's load cannot be what slows it."""
        stage = self._slow_stage(ours, twin)
        slow_links = twin and twin.links_s and ours.links_s > SLOW_LINKS_RATIO * twin.links_s + self._margin_s
        change_s = elapsed_s if stage is not None or slow_links else -elapsed_s
        self._symptoms_s = min(max(self._symptoms_s + change_s, 0), 1.5 * LOSES_STREAMS_S)
        self._well_s = 0 if self.loses_streams else self._well_s + elapsed_s
        self._relieved_s = self._relieved_s + elapsed_s if is_relieved else 0
        if self._well_s > FORGIVEN_AFTER_S:
            self._proof_s.clear()
        elif self.loses_streams and self._relieved_s > _MEMORY_S and stage is not None:
            self._proof_s[stage] = self._proof_s.get(stage, 0) + elapsed_s

    def _slow_stage(self, ours: Timings, twin: Timings | None) -> int | None:
        echoes_s, held_s, steps_s, _ = twin or (None, None, None, None)
        if (late := _standing_out(ours.echoes_s, echoes_s, self._margin_s)) is not None:
            return late
        if not (self._recent and self._recent[-1].sequences):
            return None  # An idle stage's timings are those of its last work.
        slow = _standing_out(ours.held_s, held_s)
        # Only the last stage pays for the LM head, so only its twin can say what that should cost.
        has_witness = twin is not None or slow != len(self._scales) - 1
        return slow if has_witness and slow == _standing_out(ours.steps_s, steps_s) else None


def _standing_out(
    ours_s: Sequence[float], twins_s: Sequence[float] | None, margin_s: float = 0
) -> int | None:
    """The stage whose time is far above its twin's, and above that of every other stage."""
    if not ours_s or (twins_s is not None and len(twins_s) != len(ours_s)):
        return None
    *others, worst = sorted(range(len(ours_s)), key=ours_s.__getitem__)
    witnesses_s = [ours_s[stage] for stage in others] + ([twins_s[worst]] if twins_s else [])
    ratio = SLOW_RATIO if twins_s else SLOW_RATIO_ALONE
    return worst if witnesses_s and ours_s[worst] > ratio * max(witnesses_s) + margin_s else None
