"""Draw every stream's gaps through a fault, a panel for each file that `--keep` has saved.

python -m experiments.twins.plot OUT.png 'a title=FILE' ...
"""

import json
import sys
from itertools import pairwise
from pathlib import Path

import matplotlib.pyplot as plt

FROM_S, UNTIL_S = -2.0, 14.0


def draw(axes: plt.Axes, streams: list[list[float]]) -> float:
    """`streams` has the time of each chunk. Returns the longest gap."""
    gaps = [(b, b - a) for each in streams for a, b in pairwise(each) if b > a]
    axes.scatter(*zip(*gaps, strict=True), s=3, alpha=0.35, linewidths=0, rasterized=True)
    axes.axhline(1, color="grey", linestyle=":", linewidth=1)
    axes.set(ylabel="gap, s", yscale="log", ylim=(0.1, 20))
    axes.set_yticks([0.1, 0.25, 0.5, 1, 2, 5, 10], ["0.1", "0.25", "0.5", "1", "2", "5", "10"])
    return max(gap_s for _, gap_s in gaps)


if __name__ == "__main__":
    out, *panels = sys.argv[1:]
    figure, column = plt.subplots(len(panels), figsize=(8, 2.1 * len(panels)), sharex=True, squeeze=False)
    for (axes,), panel in zip(column, panels, strict=True):
        title, _, path = panel.rpartition("=")
        streams = json.loads(Path(path).read_text())
        longest_s = draw(axes, [[at_s for at_s in each if FROM_S < at_s < UNTIL_S] for each in streams])
        axes.axvline(0, color="tab:red", linewidth=1)
        axes.set(title=f"{title}: longest {longest_s:.2f} s")
    axes.set(xlabel="seconds from the fault; a dot for each gap of each stream, where it ends")
    figure.tight_layout()
    figure.savefig(out, dpi=110)
