"""What a benchmark leaves: a table to read, JSON and plots to keep, and a line an arm to grep."""

import re
from collections.abc import Iterator, Sequence
from importlib.util import find_spec
from pathlib import Path

import msgspec
from rich import box
from rich.console import Console
from rich.table import Table

from relay.system.disk import check_replaceable
from relay.system.durable import replacing
from relay.testbed.bench.figures import FIRST_TOKEN_FACTOR, FIRST_TOKEN_SLACK_S, FLOOR, FLOORED
from relay.testbed.bench.results import Arm, Comparison, Run, compare
from relay.testbed.profile import profile_label

MAX_BREACHES_SHOWN = 5
LABELS = {
    "median": "median, tokens/s",
    "slowest_1pct": "slowest 1%, tokens/s",
    "total": "total, tokens/s",
    "first_token_p50_s": "first token p50, s",
    "first_token_p99_s": "first token p99, s",
    "longest_gap_s": "longest gap, s",
    "peak_concurrency": "peak concurrency",
    "looping_share": "looping share",
}
RESULTS = "results.json"
UNCOMPARED = ("peak_concurrency", "looping_share")
BOUNDS = {
    f"speeds at least {FLOOR} of off": FLOORED,
    f"first token within {FIRST_TOKEN_FACTOR}x or {FIRST_TOKEN_SLACK_S} s": ("first_token_p99_s",),
}


def save(runs: Sequence[Run], out: Path) -> None:
    with replacing(out / RESULTS, 0o644) as file:
        file.write(msgspec.json.encode(compare(runs)))


def prepare(out: Path) -> None:
    """Make the folder. Its other files are named for their runs, so only one could be somebody else's."""
    check_replaceable(out / RESULTS, "an earlier benchmark's results", _is_results)
    out.mkdir(parents=True, exist_ok=True)


def _is_results(path: Path) -> bool:
    with path.open("rb") as file:
        return re.match(rb'\[{"workload":.*,"profile":.*,"arms":', file.read(4096)) is not None


def report(runs: Sequence[Run], out: Path, console: Console) -> None:
    comparisons = compare(runs)
    for comparison in comparisons:
        console.print(_table(comparison))
    _plot(comparisons, out, console)
    for run in runs:
        if run.exact < run.requests:
            console.out(f"{run.trial.name} ended: {run.ends}")
        for breach in run.breaches[:MAX_BREACHES_SHOWN]:
            console.out(breach)
    console.out(f"JSON, records, logs and any plots are in {out}")
    for comparison in comparisons:
        console.out(*_summary(comparison), sep="\n", highlight=False)


def _plot(comparisons: Sequence[Comparison], out: Path, console: Console) -> None:
    if find_spec("matplotlib") is None:
        console.out("For plots too, install the extra `plot`, or matplotlib.")
        return
    from relay.testbed.bench.plots import plot

    for comparison in comparisons:
        plot(comparison, out / f"{comparison.workload}-{profile_label(comparison.profile)}.png")


def _table(comparison: Comparison) -> Table:
    arms = comparison.arms
    title = f"{comparison.workload} on {comparison.profile}"
    grid = Table("", *(arm.name for arm in arms), title=title, box=box.SIMPLE_HEAD)
    grid.add_row("complete and exact", *(f"{arm.exact}/{arm.requests}" for arm in arms))
    for name in dict.fromkeys(name for arm in arms for name in arm.figures):
        label = LABELS.get(name, f"median of {name.replace('_', ' ')}")
        grid.add_row(label, *(_figure(arm, name) for arm in arms))
    if any(len(arm.runs) > 1 for arm in arms):
        grid.add_row("each run's median", *(_each_median(arm) for arm in arms))
    if any(arm.over_off for arm in arms):
        for label, names in BOUNDS.items():
            grid.add_row(label, *(_bound(arm, names) for arm in arms))
    for role in dict.fromkeys(role for arm in arms for run in arm.runs for role in run.usage):
        grid.add_row(f"{role}: cores, peak MB", *(_usage(arm, role) for arm in arms))
    grid.add_row("machine's load", *(f"{max(run.load_average for run in arm.runs):.1f}" for arm in arms))
    return grid


def _summary(comparison: Comparison) -> Iterator[str]:
    for arm in comparison.arms:
        classes = [name for name in arm.figures if name.startswith("class:")]
        names = [*FLOORED, "first_token_p99_s", *(classes if len(classes) > 1 else []), "peak_concurrency"]
        words = [f"exact {arm.exact}/{arm.requests}", *(f"{name} {_figure(arm, name)}" for name in names)]
        if arm.over_off:
            words.append(f"MISSES {' '.join(arm.missed_bounds)}" if arm.missed_bounds else "bounds hold")
        yield f"{comparison.workload} {comparison.profile} {arm.name}: {', '.join(words)}"


def _figure(arm: Arm, name: str) -> str:
    if name not in arm.figures:
        return "-"
    value = arm.figures[name]
    shown = f"{value:.0f}" if value >= 1000 or name == "peak_concurrency" else f"{value:.2f}"
    compared = arm.over_off and name in arm.over_off and name not in UNCOMPARED
    return f"{shown} (x{arm.over_off[name]:.2f})" if arm.over_off and compared else shown


def _each_median(arm: Arm) -> str:
    return " ".join(f"{run.figures['median']:.2f}" for run in arm.runs if run.figures)


def _bound(arm: Arm, names: tuple[str, ...]) -> str:
    if arm.over_off is None:
        return ""
    return "[red]MISSED[/]" if set(names) & set(arm.missed_bounds) else "[green]holds[/]"


def _usage(arm: Arm, role: str) -> str:
    """Of the role's busiest process and its largest, in any repeat."""
    usages = [run.usage[role] for run in arm.runs if role in run.usage]
    if not usages:
        return "-"
    return f"{max(u.busiest_cores for u in usages):.2f}, {max(u.peak_resident_mb for u in usages):.0f}"
