"""Draws the diagram of windows in flight in docs/architecture.md: `python -m experiments.windows_diagram`.

It is a sketch of that page's example, with `harbourline`'s delays, and not a measurement.
"""

from itertools import accumulate
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

PLACES = ("first stage", "second", "third", "last stage", "first stage again")
HOPS_MS = (30, 60, 70, 40)  # A link's delay, and 10 ms in the stage before it.
STEP_MS, TRIP_MS = 15, sum(HOPS_MS)
TRUE, WRONG, NEXT = "tab:green", "tab:red", "tab:blue"
# Each of the first windows, and the token that its verdict brings.
ACCEPTED = (("A", "b"), ("b", "k"), ("c,k", "X"))


def window(axes: Axes, sent_ms: float, colour: str, places: int = len(PLACES), **style: object) -> None:
    times = list(accumulate(HOPS_MS, initial=sent_ms))[:places]
    axes.plot(times, range(places), marker="o", markersize=3, color=colour, **style)


def label(axes: Axes, at_ms: float, place: float, text: str, colour: str) -> None:
    axes.text(at_ms, place, text, color=colour, ha="center", va="center", fontweight="bold")


def main() -> None:
    figure = Figure(figsize=(11, 4.4), layout="constrained")
    axes = figure.subplots()
    for number, (sent, sampled) in enumerate(ACCEPTED):
        window(axes, number * STEP_MS, TRUE, label="windows on the true path" if not number else None)
        label(axes, number * STEP_MS, -0.22, sent, TRUE)
        label(axes, number * STEP_MS + TRIP_MS, 4.22, sampled, TRUE)
    reject_ms = (len(ACCEPTED) - 1) * STEP_MS + TRIP_MS
    wrong_ms = range(len(ACCEPTED) * STEP_MS, reject_ms, STEP_MS)
    for sent_ms in wrong_ms:
        name = "wrong drafts, which the last stage skips" if sent_ms == wrong_ms[0] else None
        window(axes, sent_ms, WRONG, places=4, alpha=0.45, linewidth=1, label=name)
    label(axes, wrong_ms[0], -0.22, "d", WRONG)
    window(axes, reject_ms, NEXT, linewidth=2.5, label="the next epoch, whose first window is the rollback")
    for sent_ms in range(reject_ms + STEP_MS, reject_ms + 4 * STEP_MS, STEP_MS):
        window(axes, sent_ms, NEXT, linewidth=1)
    label(axes, reject_ms, -0.22, "X", NEXT)
    axes.axvline(reject_ms, ymin=0.12, ymax=0.88, color="black", linestyle=":")
    axes.text(reject_ms + 7, 4.22, "no draft has X: a reject", va="center")
    axes.set_yticks(range(len(PLACES)), PLACES)
    axes.set(xlabel="milliseconds", ylim=(4.55, -0.55))
    axes.grid(axis="y", alpha=0.3)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(Path(__file__).parents[1] / "docs/plots/windows-in-flight.png", dpi=90)


if __name__ == "__main__":
    main()
