"""Stale windows: how many the fence drops, how many rows the last stage skips, and what each is worth."""

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from experiments.failures.look import titled
from experiments.failures.trials import Figures, Trial

CASES = {
    "harbourline": Trial("adaptive", "steady"),
    "thin": Trial("adaptive", "steady", "thin"),
    "Perth's rows\ncost 3 times": Trial("adaptive", "steady", perth="slow"),
    "Perth pauses\n0.5 s in every 3": Trial("adaptive", "steady", perth="pausing"),
}
ARMS = {
    "stale rows all run": ({"fence": False, "skipping": False}, "C3"),
    "the last stage skips": ({"fence": False}, "C1"),
    "and the fence drops (ours)": ({}, "C0"),
}
SHOWN = (
    *("median", "windows", "drafts", "abandoned_rows", "fenced_windows", "fenced_rows"),
    *("fenced_at_melbourne", "fenced_at_last_stage", "skipped_rows", "rebuilds"),
)
TRIALS = [case._replace(**changes) for case in CASES.values() for changes, _ in ARMS.values()]


def draw(results: dict[Trial, Figures]) -> Figure:
    figure = titled("Stale windows: 300 streams of steady", 12, 4.8)
    rows, speeds = figure.subplots(1, 2, sharey=True, width_ratios=(3, 2))
    _rows(rows, [results[case] for case in CASES.values()])
    for offset, (name, (changes, colour)) in zip((-0.27, 0, 0.27), ARMS.items(), strict=True):
        medians = [results[case._replace(**changes)]["median"] for case in CASES.values()]
        bars = speeds.barh(np.arange(len(CASES)) + offset, medians, 0.26, label=name, color=colour)
        speeds.bar_label(bars, fmt="%.2f", padding=2, fontsize="small")
    speeds.set(xlabel="median tokens a second", xlim=(0, 16))
    speeds.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=3, fontsize="small")
    rows.set_yticks(range(len(CASES)), CASES)
    rows.invert_yaxis()
    return figure


def _rows(axes: Axes, ours: list[Figures]) -> None:
    for offset, key, name, colour in (
        (-0.27, "abandoned_rows", "wrong rows sent", "0.6"),
        (0, "skipped_rows", "skipped by the last stage", "C1"),
        (0.27, "fenced_rows", "dropped by a fence", "C0"),
    ):
        labels = [
            f"{each[key]:,.0f}" + f" in {each['fenced_windows']:,.0f} windows" * (key == "fenced_rows")
            for each in ours
        ]
        thousands = [each[key] / 1000 for each in ours]
        bars = axes.barh(np.arange(len(ours)) + offset, thousands, 0.26, label=name, color=colour)
        axes.bar_label(bars, labels, padding=2, fontsize="small")
    axes.set_xlabel("thousands of rows")
    axes.margins(x=0.15)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=3, fontsize="small")
