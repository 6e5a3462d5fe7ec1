"""How long a fault made streams stand still, and whether that was within the bounds that we promise."""

import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import Struct

from relay.testbed.traffic.record import Record

ECHO_S = 1.0  # For this long after a fault, tokens that were already on their way may still arrive.

FIRST_RESUMED_S = 3.0
LAST_RESUMED_S = 22.0
TWIN_GAP_S = 1.0


class Stall(Struct, frozen=True):
    """What a fault did to the streams in flight. The first two times count from the fault."""

    streams: int
    first_resumed_s: float
    last_resumed_s: float
    longest_gap_s: float


class Miss(NamedTuple):
    what: str
    took_s: float
    bound_s: float

    def __str__(self) -> str:
        return f"{self.what} took {self.took_s:.2f} s, against {self.bound_s:g}"


def stall_after(faults_s: Sequence[float], records: Iterable[Record]) -> Stall | None:
    """A stream resumes at the end of the longest gap that these faults can have begun."""
    fault_s, echo_s = min(faults_s), max(faults_s) + ECHO_S
    resumed_s, longest_s = [], 0.0
    for record in records:
        times_s = [at_s for at_s, _ in record.arrivals]
        if times_s and times_s[0] <= fault_s and times_s[-1] > echo_s:
            gaps = [(b - a, a, b) for a, b in itertools.pairwise(times_s) if b > fault_s]
            resumed_s.append(max(gap for gap in gaps if gap[1] <= echo_s)[2] - fault_s)
            longest_s = max(longest_s, max(gaps)[0])
    return Stall(len(resumed_s), min(resumed_s), max(resumed_s), longest_s) if resumed_s else None


def misses(stall: Stall, *, max_gap_s: float | None) -> list[Miss]:
    times = [
        Miss("the first stream", stall.first_resumed_s, FIRST_RESUMED_S),
        Miss("the last stream", stall.last_resumed_s, LAST_RESUMED_S),
    ]
    if max_gap_s:
        times.append(Miss("the longest gap", stall.longest_gap_s, max_gap_s))
    return [time for time in times if time.took_s > time.bound_s]
