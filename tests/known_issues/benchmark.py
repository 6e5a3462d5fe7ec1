"""Open bugs that only some seeds show, as figures beside their bounds. It exits 1 if any misses.

    python -m tests.known_issues.benchmark

Any change of scheduling may spare a seed, so a test that had to fail would fail a change that did no harm.
"""

import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple

from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR
from relay.testbed.profile import Profile
from tests.simulator.floods import MOST_LATE, audits_flood, share_ended_late
from tests.simulator.thin_links import first_tokens


class Figure(NamedTuple):
    bug: str  # As `journal/bugs/README.md` lists it.
    what: str
    measure: Callable[[Sequence[int]], float]  # The worst over some seeds.
    seeds: Sequence[int]
    bound: float


def accepted_and_ended_full(seeds: Sequence[int]) -> float:
    profile = Profile(hops_ms=(10, 25, 30, 15), layer_step_ms=1.5, layer_row_us=400)
    return max(share_ended_late(audits_flood(seed, 26, gateway_count=3, profile=profile)) for seed in seeds)


def quiet_requests_refused(seeds: Sequence[int]) -> float:
    floods = (audits_flood(seed, 11, gateway_count=3) for seed in seeds)
    return max(sum(not each.tokens for each in sim.streams if each.job.tenant == "quiet") for sim in floods)


def first_tokens_on_over_off(seeds: Sequence[int]) -> float:
    offs_s, ons_s = (
        [first_tokens(mode, seed, streams=160) for seed in seeds] for mode in ("off", "adaptive")
    )
    return max(ons_s) / min(offs_s)


FIGURES = (
    Figure(
        "T10",
        "share of the requests that three gateways accept in a flood which then end with `full`",
        accepted_and_ended_full,
        (5, 0, 6),
        MOST_LATE,
    ),
    Figure(
        "T11",
        "requests refused of a tenant that asks every 10 s, as a flood begins through three gateways",
        quiet_requests_refused,
        range(4),
        0,
    ),
    Figure(
        "F9",
        "first tokens' p99 behind a backlog on a thin link, with speculation over without",
        first_tokens_on_over_off,
        range(5),
        FIRST_TOKEN_FACTOR,
    ),
)


def main(figures: Sequence[Figure] = FIGURES) -> int:
    has_missed = False
    for figure in figures:
        worst = figure.measure(figure.seeds)
        has_missed |= (misses := worst > figure.bound)
        verdict = "MISSES" if misses else "keeps"
        print(f"{figure.bug}: {worst:.3g} {verdict} its bound of {figure.bound:g}: {figure.what}", flush=True)
    return int(has_missed)


if __name__ == "__main__":
    sys.exit(main())
