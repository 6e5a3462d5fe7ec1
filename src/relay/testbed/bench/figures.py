"""The figures of a run, and the bounds that one run must keep beside another.

A stream's speed is counted from its first chunk to its last and leaves that chunk's tokens out,
so holding the first chunk back to fill it gains nothing.
"""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from relay.testbed.traffic.record import Record

Figures = Mapping[str, float]

MIN_TIMED_TOKENS = 32
COOL_TEMPERATURE = 0.5
LOOP_TOKENS = 100

FLOOR = 0.95
FLOORED = ("median", "slowest_1pct", "total")
FIRST_TOKEN_FACTOR = 1.25
FIRST_TOKEN_SLACK_S = 0.25


def is_timed(record: Record) -> bool:
    return len(record.arrivals) > 1 and len(record.token_ids) >= MIN_TIMED_TOKENS


def speed(record: Record) -> float:
    (first_s, _), *later = record.arrivals
    return sum(tokens for _, tokens in later) / (later[-1][0] - first_s)


def first_token_s(record: Record) -> float:
    return record.arrivals[0][0] - record.sent_s


def longest_gap_s(record: Record) -> float:
    return max((b - a for (a, _), (b, _) in itertools.pairwise(record.arrivals)), default=0.0)


def loops(tokens: Sequence[int]) -> bool:
    """Whether the output ends in an exact cycle, which any n-gram drafter gets for free."""
    ending = tokens[-LOOP_TOKENS:]
    periods = range(1, LOOP_TOKENS + 1) if len(tokens) >= 2 * LOOP_TOKENS else ()
    return any(ending == tokens[-LOOP_TOKENS - period : -period] for period in periods)


def peak_concurrency(records: Sequence[Record]) -> int:
    changes = sorted(change for r in records for change in ((r.sent_s, 1), (r.ended_s, -1)))
    return max(itertools.accumulate(step for _, step in changes))


def figures(records: Sequence[Record]) -> Figures:
    """Empty if no stream was long enough to time."""
    started, timed = [r for r in records if r.arrivals], [r for r in records if is_timed(r)]
    if not timed:
        return {}
    speeds, waits = [speed(r) for r in timed], [first_token_s(r) for r in started]
    span_s = max(r.arrivals[-1][0] for r in started) - min(r.sent_s for r in records)
    return {
        "median": statistics.median(speeds),
        "slowest_1pct": float(np.percentile(speeds, 1)),
        "total": sum(len(r.token_ids) for r in records) / span_s,
        "first_token_p50_s": statistics.median(waits),
        "first_token_p99_s": float(np.percentile(waits, 99)),
        "longest_gap_s": max(map(longest_gap_s, timed)),
        **_group_medians(timed),
        "peak_concurrency": peak_concurrency(records),
        "looping_share": statistics.fmean(loops(r.token_ids) for r in records),
    }


def _group_medians(timed: Sequence[Record]) -> Figures:
    groups = defaultdict(list)
    for record in timed:
        heat = "sampled" if record.request.temperature > COOL_TEMPERATURE else "cool"
        ending = "looping" if loops(record.token_ids) else "not_looping"
        for group in (heat, ending, f"class:{record.request.kind}"):
            groups[group].append(speed(record))
    return {group: statistics.median(speeds) for group, speeds in sorted(groups.items())}


def across_repeats(runs: Sequence[Figures]) -> Figures:
    names = dict.fromkeys(name for run in runs for name in run)
    return {name: statistics.median(run[name] for run in runs if name in run) for name in names}


def ratios(on: Figures, off: Figures) -> Figures:
    return {name: value / off[name] for name, value in on.items() if off.get(name)}


def missed_bounds(on: Figures, off: Figures) -> list[str]:
    """The figures by which speculation is worse than it may ever be."""
    missed = [name for name in FLOORED if on[name] < FLOOR * off[name]]
    wait_s = off["first_token_p99_s"]
    if on["first_token_p99_s"] > max(FIRST_TOKEN_FACTOR * wait_s, wait_s + FIRST_TOKEN_SLACK_S):
        missed.append("first_token_p99_s")
    return missed
