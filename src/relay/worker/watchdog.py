"""Whether this worker is still fit to serve. No I/O.

Heartbeats come from the event loop, so they go on when the computing thread hangs or computes nonsense,
and no other node would suspect us. A worker that finds itself unfit therefore exits: its ring replaces
it as it would any dead stage, and its supervisor starts it afresh, with its weights read again.
If the event loop stops too, nothing here can run, and the agent ends the process (`relay.agent.host.child`).
"""

from collections import deque
from typing import NamedTuple

from relay.backend.nan_guard import NanGuard
from relay.placement.timing import HeartbeatTimer

MIN_HANG_S = 10.0
# A task has hung once it has taken both this many times what its rows should take, and this many times the
# longest step so far.
EXPECTED_STEPS, LONGEST_STEPS = 10, 3
MAX_EXPECTED_ROWS = 256
LOADING_LIMIT_S = 1800.0
MAX_GLITCHES, GLITCH_MEMORY_S = 3, 600.0


class UnfitError(Exception):
    """This worker must stop."""


class Activity(NamedTuple):
    """What the computing thread is doing."""

    number: int
    is_loading: bool = False


class Watchdog:
    def __init__(self, nan_guard: NanGuard) -> None:
        self._nan_guard = nan_guard
        self._task: Activity | None = None
        self._held = HeartbeatTimer(0)  # It leaves out time in which the whole process was paused.
        self._longest_s = self._expected_s = 0.0
        self._glitches_s: deque[float] = deque(maxlen=MAX_GLITCHES)
        self._glitches_seen = 0

    def check(self, task: Activity | None, expected_s: float, now_s: float) -> None:
        """Call at every heartbeat, with what the rows that are running should take. Raises UnfitError."""
        self._check_progress(task, expected_s, now_s)
        self._check_arithmetic(now_s)

    def _check_progress(self, task: Activity | None, expected_s: float, now_s: float) -> None:
        if task is None or task != self._task:
            if self._task and not self._task.is_loading:
                self._longest_s = max(self._longest_s, self._held.seconds)
            self._task, self._expected_s = task, 0
            self._held.hear(now_s)
            return
        self._expected_s = max(self._expected_s, expected_s)  # A step may make several passes.
        steps_s = max(LONGEST_STEPS * self._longest_s, EXPECTED_STEPS * self._expected_s)
        limit_s = LOADING_LIMIT_S if task.is_loading else max(MIN_HANG_S, steps_s)
        if self._held.tick(now_s) > limit_s:
            raise UnfitError(f"this worker's computing has hung for {limit_s:.0f} s, so it is stopping")

    def _check_arithmetic(self, now_s: float) -> None:
        glitches = self._nan_guard.glitches
        self._glitches_s += [now_s] * (glitches - self._glitches_seen)
        self._glitches_seen = glitches
        repeated = len(self._glitches_s) == MAX_GLITCHES and now_s - self._glitches_s[0] < GLITCH_MEMORY_S
        if repeated or self._nan_guard.is_broken:
            raise UnfitError(
                "this worker keeps computing non-finite values, so it is stopping: test its memory"
            )
