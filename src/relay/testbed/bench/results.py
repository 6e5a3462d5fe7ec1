"""What a benchmark found, as it is written to JSON, and how its arms compare."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from msgspec import Struct

from relay.testbed.bench.figures import Figures, across_repeats, missed_bounds, ratios
from relay.testbed.bench.usage import Usage
from relay.testbed.profile import profile_label
from relay.testbed.traffic.promises import Breach

BASELINE = "off"


class Trial(Struct, frozen=True):
    """Which run this is."""

    workload: str
    profile: str
    arm: str
    repeat: int

    @property
    def name(self) -> str:
        return f"{self.workload}-{profile_label(self.profile)}-{self.arm}-{self.repeat}".replace(":", "")


class Run(Struct, frozen=True):
    trial: Trial
    requests: int
    exact: int  # How many ended complete and broke no promise.
    ends: dict[str, int]
    breaches: list[Breach]
    figures: Figures
    usage: dict[str, Usage]
    load_average: float  # Of the whole machine, as the run ended.
    rings: Any  # The first stages' own counters, as the gateway last had them.
    speeds: list[float]
    first_token_waits_s: list[float]


class Arm(Struct, frozen=True):
    """The repeats of one arm. Each figure is the median of theirs."""

    name: str
    runs: list[Run]
    figures: Figures
    over_off: Figures | None  # None with nothing to compare.
    missed_bounds: list[str]

    @property
    def exact(self) -> int:
        return sum(run.exact for run in self.runs)

    @property
    def requests(self) -> int:
        return sum(run.requests for run in self.runs)


class Comparison(Struct, frozen=True):
    workload: str
    profile: str
    arms: list[Arm]


def compare(runs: Sequence[Run]) -> list[Comparison]:
    groups: dict[tuple[str, str], dict[str, list[Run]]] = defaultdict(lambda: defaultdict(list))
    for run in runs:
        groups[run.trial.workload, run.trial.profile][run.trial.arm].append(run)
    return [
        Comparison(workload, profile, [_arm(name, arms[name], arms.get(BASELINE, [])) for name in arms])
        for (workload, profile), arms in groups.items()
    ]


def _arm(name: str, runs: list[Run], baseline: list[Run]) -> Arm:
    on, off = (across_repeats([run.figures for run in group]) for group in (runs, baseline))
    if name == BASELINE or not (on and off):
        return Arm(name, runs, on, None, [])
    return Arm(name, runs, on, ratios(on, off), missed_bounds(on, off))
