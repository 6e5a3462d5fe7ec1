"""Draws the plots in journal/plots from the tables beside them: `python -m experiments.journal_plots`."""

import csv
from itertools import groupby
from operator import itemgetter
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

PLOTS = Path(__file__).parents[1] / "journal/plots"
BLUE, RED, GREY = "tab:blue", "tab:red", "tab:gray"

Rows = list[dict[str, str]]


def read(name: str) -> Rows:
    with (PLOTS / f"{name}.csv").open() as file:
        return list(csv.DictReader(file))


def grouped(rows: Rows, column: str) -> dict[str, Rows]:
    return {key: list(group) for key, group in groupby(rows, itemgetter(column))}


def bars(axes: Axes, labels: list[str], figures: list[str], base: float = 0) -> None:
    """One bar for each figure, from `base`, and labelled with the figure as its table has it."""
    lengths = [float(figure) - base for figure in figures]
    drawn = axes.barh(labels, lengths, left=base, color=[BLUE if each >= 0 else RED for each in lengths])
    axes.bar_label(drawn, figures, padding=3, fontsize="small")
    axes.axvline(base, color=GREY, linewidth=1)
    axes.set_ylim(len(labels) - 0.4, -0.6)
    axes.spines[["top", "right"]].set_visible(False)


def first_drafters(rows: Rows) -> Figure:
    figure = Figure(figsize=(12, 6), layout="constrained")
    for axes, (title, runs) in zip(figure.subplots(1, 2), grouped(rows, "round").items(), strict=True):
        base = float(runs[0]["hit rate"])
        runs.sort(key=itemgetter("hit rate"), reverse=True)
        labels = [f"{run['variant']} ({run['cost in layers']})" for run in runs]
        bars(axes, labels, [run["hit rate"] for run in runs], base)
        axes.margins(x=0.23)
        axes.set(title=title, xlabel="hit rate")
    figure.supylabel("the one change (and the drafter's cost, in layers)", fontsize="medium")
    return figure


def residual_correction(rows: Rows) -> Figure:
    figure = Figure(figsize=(12, 6.5), layout="constrained")
    for axes, (title, runs) in zip(figure.subplots(2, 2).flat, grouped(rows, "round").items(), strict=True):
        bars(axes, [run["variant"] for run in runs], [run["agreement"] for run in runs], base=0.7979)
        axes.set(xlim=(0.793, 0.815), xticks=(0.80, 0.81))
        axes.set_title(title, loc="right")
    figure.supxlabel("agreement with the model, from the starting drafter's 0.7979", fontsize="medium")
    return figure


def sparse_drafter(rows: Rows) -> Figure:
    figure = Figure(figsize=(13, 6.5), layout="constrained")
    for axes, (title, runs) in zip(figure.subplots(2, 2).flat, grouped(rows, "round").items(), strict=True):
        bars(axes, [run["variant"] for run in runs], [run["agreement"] for run in runs], base=0.7324)
        axes.set(xlim=(0.715, 0.775), xticks=(0.73, 0.75, 0.77))
        axes.set_title(title, loc="right")
    figure.supxlabel("agreement with the model, from one dense block's 0.7324", fontsize="medium")
    return figure


def attacks(rows: Rows) -> Figure:
    panels = {
        "tokens a second": ("The bystander's\nmedian tokens a second", None),
        "longest gap s": ("Its longest gap\nbetween tokens, s", 1),
        "slowest first token s": ("Its slowest\nfirst token, s", 2),
        "gateway MB": ("The gateway's\nmemory, MB", 600),
    }
    rows.sort(key=lambda row: (row["attack"] != "none", float(row["tokens a second"])))
    figure = Figure(figsize=(11, 6.5), layout="constrained")
    for axes, (column, (title, limit)) in zip(
        figure.subplots(1, len(panels), sharey=True), panels.items(), strict=True
    ):
        bars(axes, [row["attack"] for row in rows], [row[column] for row in rows])
        if limit:
            axes.axvline(limit, color=RED, linestyle="--")
        axes.margins(x=0.18)
        axes.set_title(title)
    figure.supxlabel("One run of each attack. Dashed lines are the limits.", fontsize="medium")
    return figure


def never_slower(rows: Rows) -> Figure:
    workloads = grouped(rows, "workload")
    figure = Figure(figsize=(11, 4), layout="constrained")
    for axes, (title, cases) in zip(figure.subplots(1, 4, sharey=True), workloads.items(), strict=True):
        names = [case["case"] for case in cases]
        for column, marker in (("median over off", "o"), ("slowest 1% over off", "x")):
            axes.plot([float(case[column]) for case in cases], names, marker, label=column)
        axes.axvline(0.95, color=RED, linestyle="--", label="the floor, 0.95")
        axes.set(title=title, xscale="log", xlim=(0.7, 80), ylim=(len(names) - 0.5, -0.5))
        axes.set_xticks((1, 2, 5, 10, 20, 50), ("1", "2", "5", "10", "20", "50"))
        axes.grid(alpha=0.3)
    figure.legend(*axes.get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    figure.suptitle(
        "Speed over speculation off in the second version, one run each. 300 streams unless stated."
    )
    return figure


def busy_ring(rows: Rows) -> Figure:
    figure = Figure(figsize=(6, 3.5), layout="constrained")
    axes = figure.subplots()
    for (version, runs), colour in zip(grouped(rows, "version").items(), (RED, BLUE), strict=True):
        offered, completed = ([float(run[column]) for run in runs] for column in ("offered", "completed"))
        axes.plot(offered, completed, "o-", color=colour, label=version)
    axes.set(xlabel="offered, over capacity", ylabel="completed, over capacity", ylim=(0, 1.1))
    axes.set_title("Virtual time. Clients hang up after 30 s.")
    axes.legend()
    return figure


def main() -> None:
    for draw in (first_drafters, residual_correction, sparse_drafter, attacks, never_slower, busy_ring):
        name = draw.__name__.replace("_", "-")
        draw(read(name)).savefig(PLOTS / f"{name}.png", dpi=90)


if __name__ == "__main__":
    main()
