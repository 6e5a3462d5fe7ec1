"""Reject storms: a fixed window with repair trips against ours, by link delay and by accept rate."""

from collections.abc import Callable
from typing import NamedTuple

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, ScalarFormatter

from experiments.failures.look import COLOURS, NAMES, titled
from experiments.failures.trials import Figures, Trial

HOPS_MS = (1, 10, 20, 40, 60)
RATES = (0.1, 0.3, 0.45, 0.6, 0.75, 0.9)
ARMS = ("repair", "adaptive")
REPORTED_LOSS, REPORTED_REJECTS = 0.4, 200
SHOWN = ("median", "total", "early_rejects_a_request", "rejects_a_request", "accepted_share")


class Column(NamedTuple):
    title: str
    label: str
    xs: tuple[float, ...]
    trial: Callable[[float], Trial]  # Of speculation off, at 300 streams.


def _by_delay(title: str, trial: Trial) -> Column:
    return Column(title, "each hop's delay, ms", HOPS_MS, lambda ms: trial._replace(hop_ms=ms))


COLUMNS = (
    _by_delay("steady, real proposers", Trial("off", "steady")),
    _by_delay("storm, real proposers", Trial("off", "storm")),
    _by_delay("SYNTHETIC: each draft 90% right", Trial("off", "steady", synthetic_rate=0.9)),
    Column(
        "SYNTHETIC rates, on harbourline",
        "chance that each draft is right",
        RATES,
        lambda rate: Trial("off", "steady", synthetic_rate=rate),
    ),
)


def _trial(column: Column, x: float, arm: str, lone: bool) -> Trial:
    trial = column.trial(x)._replace(arm=arm, lone=lone)
    return trial._replace(synthetic_rate=None) if arm == "off" else trial  # It makes no drafts.


TRIALS = [
    _trial(column, x, arm, lone)
    for lone in (False, True)
    for column in COLUMNS
    for x in column.xs
    for arm in ("off", *ARMS)
]


def draw(results: dict[Trial, Figures]) -> Figure:
    figure = titled("Reject storms: what a wrong draft costs", 12, 8.5)
    grid = figure.subplots(3, len(COLUMNS), sharex="col", sharey="row")
    for column, (many, lone, rejects) in zip(COLUMNS, grid.T, strict=True):
        _speeds(many, results, column, lone=False)
        _speeds(lone, results, column, lone=True)
        _rejects(rejects, results, column)
        many.set_title(column.title, fontsize="medium")
        rejects.set_xlabel(column.label)
    labels = ("300 streams\nmedian speed over off", "a lone stream\nspeed over off", "rejects a request")
    for axes, label in zip(grid[:, 0], labels, strict=True):
        axes.set_ylabel(label)
    grid[0, 0].legend(fontsize="small", loc="upper left", labelspacing=0.2)
    grid[2, 2].legend(fontsize="small", loc="upper left")
    return figure


def _speeds(axes: Axes, results: dict[Trial, Figures], column: Column, lone: bool) -> None:
    def median(x: float, arm: str) -> float:
        return results[_trial(column, x, arm, lone)]["median"]

    for arm in ARMS:
        ratios = [median(x, arm) / median(x, "off") for x in column.xs]
        axes.plot(column.xs, ratios, "o-", color=COLOURS[arm], label=NAMES[arm], markersize=4)
    axes.axhline(1, color=COLOURS["off"], label=NAMES["off"])
    axes.axhline(1 - REPORTED_LOSS, color=COLOURS["off"], linestyle=":", label=f"{REPORTED_LOSS:.0%} slower")
    axes.set(yscale="log", ylim=(0.2, 18), yticks=(0.25, 0.6, 1, 2, 3, 5, 10))
    axes.yaxis.set(major_formatter=ScalarFormatter(), minor_formatter=NullFormatter())
    axes.grid(alpha=0.25)


def _rejects(axes: Axes, results: dict[Trial, Figures], column: Column) -> None:
    for arm, key, label in (
        ("repair", "early_rejects_a_request", "fixed 8: early rejects, three trips each"),
        ("adaptive", "rejects_a_request", "ours: all rejects, one trip each"),
    ):
        counts = [results[_trial(column, x, arm, lone=False)][key] for x in column.xs]
        axes.plot(column.xs, counts, "o-", color=COLOURS[arm], label=label, markersize=4)
    axes.axhline(REPORTED_REJECTS, color=COLOURS["off"], linestyle=":", label="as reported elsewhere")
    axes.set_ylim(0, 500)
    axes.grid(alpha=0.25)
