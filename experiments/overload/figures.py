"""The traffic of an overload run, and its figures. Both the real run and the virtual one use them."""

import random
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

PROMPT_TOKENS, OUTPUT_TOKENS = 238, 128
TENANTS = 40
WINDOW_S = 20


class Phase(NamedTuple):
    multiple: float  # Of the capacity.
    start_s: float
    stop_s: float


class Outcome(NamedTuple):
    """Times are since the run began."""

    number: int
    sent_s: float
    ended_s: float
    end: str  # complete, refused (with a 429), hung up, or else what went wrong.
    arrivals_s: Sequence[float]  # Of each token.
    tokens: Sequence[int] = ()

    @property
    def wait_s(self) -> float:
        return (self.arrivals_s[0] if len(self.arrivals_s) else self.ended_s) - self.sent_s


def phases_of(text: str) -> list[Phase]:
    """From MULTIPLE:SECONDS,..."""
    phases, at_s = [], 0.0
    for part in text.split(","):
        multiple, seconds = map(float, part.split(":"))
        phases.append(Phase(multiple, at_s, at_s := at_s + seconds))
    return phases


def arrivals_s(phases: Sequence[Phase], capacity: float, seed: int) -> Iterator[float]:
    """Poisson, and open: nobody waits for an answer before the next asks."""
    rng = random.Random(seed)
    for multiple, at_s, stop_s in phases:
        while (at_s := at_s + rng.expovariate(multiple * capacity)) < stop_s:
            yield at_s


def tenant(rng: random.Random) -> str:
    """Uneven: the first has a quarter of the traffic."""
    return f"t{rng.choices(range(TENANTS), [1 / (rank + 1) for rank in range(TENANTS)])[0]}"


def figures(outcomes: Sequence[Outcome], phase: Phase) -> dict[str, float]:
    """Waits are of the requests that were sent in the phase. The rest is of what happened in it."""
    _, start_s, stop_s = phase
    sent = [each for each in outcomes if start_s <= each.sent_s < stop_s]
    ends_s = [each.ended_s for each in outcomes if each.end == "complete"]
    windows = np.histogram(ends_s, np.arange(start_s, stop_s + 1e-6, min(WINDOW_S, stop_s - start_s)))[0]
    tokens = gap_s = 0
    for times_s in (np.array(each.arrivals_s) for each in outcomes if len(each.arrivals_s)):
        within = (start_s <= times_s) & (times_s < stop_s)
        tokens, gap_s = tokens + within.sum(), np.diff(times_s)[within[1:]].max(initial=gap_s)
    refusals_s = [each.wait_s for each in sent if each.end == "refused"]
    return {
        "offered/s": len(sent) / (stop_s - start_s),
        "completed/s": sum(start_s <= at_s < stop_s for at_s in ends_s) / (stop_s - start_s),
        f"worst {WINDOW_S} s": windows.min() / min(WINDOW_S, stop_s - start_s),
        "tokens/s": tokens / (stop_s - start_s),
        "first p50 s": np.percentile(waits_s := [e.wait_s for e in sent if len(e.arrivals_s)] or [0], 50),
        "first p99 s": np.percentile(waits_s, 99),
        "longest gap s": gap_s,
        "refused": len(refusals_s),
        "429 p99 s": np.percentile(refusals_s or [0], 99),
        "hung up": sum(each.end == "hung up" for each in sent),
        "failed": sum(each.end not in ("complete", "refused", "hung up") for each in sent),
    }


def back_to_normal_s(outcomes: Sequence[Outcome], before: Phase, after: Phase) -> float:
    """Until the last request that was refused, or waited a second longer than the p99 did before."""
    limit_s = figures(outcomes, before)["first p99 s"] + 1
    sent = (each for each in outcomes if each.sent_s >= after.start_s)
    late_s = (each.sent_s for each in sent if each.end != "complete" or each.wait_s > limit_s)
    return max(late_s, default=after.start_s) - after.start_s


def report(outcomes: Sequence[Outcome], phases: Sequence[Phase]) -> None:
    columns = [figures(outcomes, phase) for phase in phases]
    print(" " * 14, *(f"{phase.multiple:>8g}x" for phase in phases))
    for name in columns[0]:
        print(f"{name:14}", *(f"{column[name]:9.2f}".replace(".00", "   ") for column in columns))
    ends_s = [each.ended_s for each in outcomes if each.end == "complete"]
    timeline = np.histogram(ends_s, np.arange(0, phases[-1].stop_s + 1, 10))[0] / 10
    print("completed/s in each 10 s:", *(f"{each:.0f}" for each in timeline))
    if len(phases) > 2:
        print(f"back to normal after {back_to_normal_s(outcomes, phases[0], phases[-1]):.1f} s")
