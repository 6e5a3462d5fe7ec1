"""When a worker that has been told to stop may go. No I/O.

It stays for as long as a stream may need its stage, and goes by what it sees itself. That the cluster is not
serving, or that etcd is down, says nothing of the streams that have begun.
"""

from dataclasses import dataclass

from relay.cluster.plan import Plan
from relay.control.stopwatch import Stopwatch
from relay.placement.timing import Timing

DRY_S = 2.0  # For every gateway to hear that a ring is draining, or to make a broken link again.
QUIET_S = 1.5  # Longer than between a gateway's pings, and shorter than it takes to run dry.


@dataclass(frozen=True, slots=True)
class Outlook:
    plan: Plan | None  # That in which it has a stage.
    is_idle: bool  # It holds no sequence.
    has_gateway: bool
    has_etcd: bool
    windows: int  # How many batches and verdicts have come, which stops once the ring is broken.
    gateways_silent_s: tuple[float, ...] = ()  # Of those that have not hung up.


class Departure:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._lasting, self._windows = Stopwatch[str](), 0

    def is_due(self, seen: Outlook, now_s: float) -> bool:
        """Call often."""
        if seen.plan is None:
            return True
        limits_s = {"dry": DRY_S, "deserted": DRY_S, "stalled": self._timing.stall_s + DRY_S}
        # A gateway that is cut off still has its streams, though we have finished or dropped their sequences.
        is_sure = not any(QUIET_S < each < limits_s["stalled"] for each in seen.gateways_silent_s)
        conditions = {
            # Until its ring is marked, a successor may be loading. Without etcd, nobody can mark it.
            "dry": is_sure and seen.is_idle and (seen.plan.draining or not seen.has_etcd),
            "deserted": is_sure and not seen.has_gateway,
            # Nothing frees the sequences beyond a break, but by then their streams have moved or failed.
            "stalled": len(seen.plan.stages) > 1 and not seen.is_idle and seen.windows == self._windows,
        }
        self._windows = seen.windows
        self._lasting.observe((name for name, holds in conditions.items() if holds), now_s)
        return any(name in self._lasting.past(limit_s) for name, limit_s in limits_s.items())
