"""Open bugs that only some seeds show, as figures beside their bounds. It exits 1 if any misses.

    python -m tests.known_issues.benchmark

Any change of scheduling may spare a seed, so a test that had to fail would fail a change that did no harm.
"""

import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple

from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR
from tests.simulator.thin_links import first_tokens


class Figure(NamedTuple):
    bug: str  # As `journal/bugs/README.md` lists it.
    what: str
    measure: Callable[[Sequence[int]], float]  # The worst over some seeds.
    seeds: Sequence[int]
    bound: float


def first_tokens_on_over_off(seeds: Sequence[int]) -> float:
    offs_s, ons_s = (
        [first_tokens(mode, seed, streams=160) for seed in seeds] for mode in ("off", "adaptive")
    )
    return max(ons_s) / min(offs_s)


FIGURES = (
    Figure(
        "F9",
        "first tokens' p99 behind a backlog on a thin link, with speculation over without",
        first_tokens_on_over_off,
        range(8),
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
