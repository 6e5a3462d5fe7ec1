"""Notices a ring that works, but far more slowly than its twin or its own past. No I/O.

Being busy is not limping. So what is compared is what load does not change: the least time that a trip has
lately spent between stages, and each stage's cost of a step of one size.
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from relay.control.plan import Plan
from relay.control.planner.sizing import TYPICAL_STEP_ROWS
from relay.ring.messages import RingStatus

SLOW_LINKS_RATIO, SLOW_LINKS_S = 1.3, 0.04  # The links' time must pass both, one on top of the other.
SLOW_STAGE_RATIO = 2.2
LOSES_STREAMS_S = 1.0  # Of symptoms.
LOSES_PLACE_S = 5.0
SHUNNED_S = 10.0  # Then a ring gets streams again, since only work shows whether a slow stage has recovered.
RELAPSE_S = 120.0
_BUSY_SHARE = 0.05  # A stage that is less busy than this has nothing new to say of its cost.
_BLEND = 0.3  # For each status.
_PAST_BLEND = 0.002  # So a limp that nothing can cure, such as a longer route, is normal within a minute.
_FIRST_STATUSES = 5  # Their batches waited for links to open and layers to load.
_SETTLING_STATUSES = 15
_REFILLING_STATUSES = 150  # Until then, taking in its twin's pages or the streams' prompts may slow a stage.
_RECENT_STATUSES = 8


class Timings(NamedTuple):
    links_s: float
    stages: tuple[float, ...]  # Each one's cost, over what its machine measured when it joined.

    def towards(self, other: "Timings", share: float) -> "Timings":
        stages = (a + share * (b - a) for a, b in zip(self.stages, other.stages, strict=True))
        return Timings(self.links_s + share * (other.links_s - self.links_s), tuple(stages))


class Limping:
    """Of one generation of one ring."""

    def __init__(self) -> None:
        self.timings: Timings | None = None
        self.slow_stage: int | None = None  # The latest to have been found slow.
        self._past: Timings | None = None
        self._statuses = 0
        self._links_s: deque[float] = deque(maxlen=_RECENT_STATUSES)
        self._busy: Sequence[bool] = ()
        self._symptoms_s = 0.0  # Rises while there are any, and falls while there are none.
        self._shunned_until_s = -math.inf
        self._has_relapsed = False

    def loses_streams(self, now_s: float) -> bool:
        return now_s < self._shunned_until_s

    def loses_place(self, now_s: float) -> bool:
        return self._symptoms_s >= LOSES_PLACE_S or (self._has_relapsed and self.loses_streams(now_s))

    def on_status(self, status: RingStatus, plan: Plan) -> None:
        """Call when it tells of a new batch."""
        if len(status.loads) != len(plan.stages):
            return
        latest = _timings(status, plan)
        self._statuses += 1
        if self._statuses <= _FIRST_STATUSES:
            return
        self._links_s.append(latest.links_s)
        self.timings = (self.timings or latest).towards(latest, _BLEND)._replace(links_s=min(self._links_s))
        self._busy = [load.busy_share > _BUSY_SHARE for load in status.loads]
        if self._statuses <= _SETTLING_STATUSES or self._past is None:
            self._past = self.timings
        else:
            self._past = self._past.towards(self.timings, _PAST_BLEND)

    def judge(
        self, twin: Timings | None, lags_twin: bool, last_is_late: bool, elapsed_s: float, now_s: float
    ) -> None:
        """`twin` is given if it takes the same route. `lags_twin` is a symptom that the caller has seen."""
        if self.timings is None or (usual := twin or self._past) is None:
            return
        slow_links = self.timings.links_s > SLOW_LINKS_RATIO * usual.links_s + SLOW_LINKS_S
        slow_stage = self._find_slow_stage(self.timings, usual)
        if slow_stage == len(usual.stages) - 1 and not last_is_late:
            slow_stage = None  # A sampled row pays for the output matrix, so its cost swings with the mix.
        if not (slow_links or lags_twin or slow_stage is not None):
            self.excuse(elapsed_s)
            return
        self._symptoms_s = min(self._symptoms_s + elapsed_s, LOSES_PLACE_S + LOSES_STREAMS_S)
        if self._symptoms_s >= LOSES_STREAMS_S:
            if not self.loses_streams(now_s):
                again = slow_stage is not None and slow_stage == self.slow_stage
                self._has_relapsed = again and now_s - self._shunned_until_s < RELAPSE_S
                self.slow_stage = None
            self.slow_stage = self.slow_stage if slow_stage is None else slow_stage
            self._shunned_until_s = now_s + SHUNNED_S

    def excuse(self, elapsed_s: float) -> None:
        self._symptoms_s = max(self._symptoms_s - elapsed_s, 0)

    def _find_slow_stage(self, ours: Timings, usual: Timings) -> int | None:
        """Long contexts and crowded processors slow every stage, so it must stand out from the others."""
        ratios = [now / before for now, before in zip(ours.stages, usual.stages, strict=True)]
        worst = ratios.index(max(ratios))
        others = sorted(ratios)[:-1]
        stands_out = bool(others) and ratios[worst] > SLOW_STAGE_RATIO * max(others[len(others) // 2], 1)
        return worst if stands_out and self._busy[worst] and self._statuses > _REFILLING_STATUSES else None


def _timings(status: RingStatus, plan: Plan) -> Timings:
    pairs = zip(status.loads, plan.stages, strict=True)
    costs_s = ((load.cost.of(TYPICAL_STEP_ROWS), spec.cost.of(TYPICAL_STEP_ROWS)) for load, spec in pairs)
    stages = (max(cost_s / expected_s, 1) if expected_s else 1 for cost_s, expected_s in costs_s)
    return Timings(max(status.latest_trip_s - sum(load.held_s for load in status.loads), 0), tuple(stages))
