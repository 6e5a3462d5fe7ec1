"""What the streams saw of one drill."""

from collections.abc import Sequence
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from experiments.twins.drills import Drill

Arrivals = Sequence[tuple[float, int]]  # When each chunk came, and its tokens.

SETTLED = 5.0, 10.0  # Seconds into a fault, between which speed is measured.
STALL_S = 1.0
BEFORE_S = 10.0


class Played(NamedTuple):
    name: str
    began_s: float
    ended_s: float
    replaced: int
    note: object
    limit_s: float | None


def gaps(streams: Sequence[Arrivals], from_s: float, until_s: float) -> list[list[tuple[float, float]]]:
    """For each stream, the start and the end of each of its gaps that overlaps that time."""
    return [[(a, b) for (a, _), (b, _) in pairwise(each) if b > from_s and a < until_s] for each in streams]


def speeds(streams: Sequence[Arrivals], from_s: float, until_s: float) -> list[float]:
    """Of the streams that ran all through that time, the slowest first."""
    running = (each for each in streams if each and each[0][0] <= from_s and each[-1][0] >= until_s)
    return sorted(sum(n for at, n in each if from_s < at <= until_s) / (until_s - from_s) for each in running)


def throughput(streams: Sequence[Arrivals], from_s: float, until_s: float) -> float:
    return sum(n for each in streams for at, n in each if from_s < at <= until_s) / (until_s - from_s)


def report(played: Played, drill: Drill, streams: Sequence[Arrivals]) -> str:
    began_s = played.began_s
    worst = [max(each, key=lambda g: g[1] - g[0]) for each in gaps(streams, began_s, played.ended_s) if each]
    longest_s = max(b - a for a, b in worst)
    missed = longest_s > (played.limit_s or longest_s) or (played.replaced and not drill.may_replace)
    before = speeds(streams, began_s - 5, began_s)
    after = speeds(streams, began_s + SETTLED[0], began_s + SETTLED[1]) or [0]
    share = throughput(streams, began_s, played.ended_s) / throughput(streams, began_s - BEFORE_S, began_s)
    parts = [
        f"{played.name:20} {'MISS' if missed else 'ok  '} longest gap {longest_s:5.2f} s",
        f"{played.replaced} replaced",
        f"tokens/s before {median(before):.1f}, after {median(after):.1f}",
        f"{share:.2f} of the throughput, for {played.ended_s - began_s:.0f} s",
        f"lower quartile after {after[len(after) // 4]:.1f}",
    ]
    if stalled := [b - began_s for a, b in worst if b - a > STALL_S]:
        parts.append(f"{len(stalled)} stalled, back {min(stalled):.1f} to {max(stalled):.1f} s in")
    return "; ".join([*parts, str(played.note)] if played.note else parts)
