"""Batch starvation: what the hot streams' doomed drafts do to the easy streams beside them."""

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from experiments.failures.look import NAMES, titled
from experiments.failures.trials import Figures, Trial

PROFILES = {"harbourline": "harbourline", "busy": "busy (rows cost three times as much)"}
ARMS = ("off", "repair", "window", "adaptive")
SHOWN = ("median", "easy", "hot", "total", "rows_a_token", "trip_s", "first_p99_s")
TRIALS = [
    Trial(arm, "starve", profile, only=only)
    for profile in PROFILES
    for arm in ARMS
    for only in ("easy", None)
]


def draw(results: dict[Trial, Figures]) -> Figure:
    figure = titled("Batch starvation: about 150 easy streams, without and with 150 hot ones", 11, 4.6)
    panels = figure.subplots(1, len(PROFILES), sharey=True)
    for axes, (profile, title) in zip(panels, PROFILES.items(), strict=True):
        _bars(axes, results, profile)
        axes.set_title(title, fontsize="medium")
    panels[0].set_yticks(range(len(ARMS)), [NAMES[arm] for arm in ARMS])
    panels[0].invert_yaxis()
    panels[0].legend(loc="upper right")
    return figure


def _bars(axes: Axes, results: dict[Trial, Figures], profile: str) -> None:
    alone = [results[Trial(arm, "starve", profile, only="easy")]["median"] for arm in ARMS]
    easy, hot = ([results[Trial(arm, "starve", profile)][kind] for arm in ARMS] for kind in ("easy", "hot"))
    kept = [f"{after:.1f} ({after / before - 1:+.0%})" for before, after in zip(alone, easy, strict=True)]
    for offset, speeds, labels, name, colour in (
        (-0.28, alone, None, "easy, alone", "lightskyblue"),
        (0, easy, kept, "easy, beside the hot ones", "C0"),
        (0.28, hot, None, "hot", "C3"),
    ):
        bars = axes.barh(np.arange(len(ARMS)) + offset, speeds, 0.27, label=name, color=colour)
        axes.bar_label(bars, labels, fmt="%.1f", padding=2, fontsize="small")
    axes.set_xlabel("median tokens a second")
    axes.margins(x=0.2)
