"""Draws docs/plots/beside-llama-cpp.png from the table in journal/model-runs.md, which `compare` gave.

python -m experiments.large_models.plot
"""

from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure

ROOT = Path(__file__).parents[2]
TABLE_HEADING = "| tokens a second |"
CASES = ("1 stream", "8 streams", "32 streams", "prompt\nof 512", "prompt\nof 4,096")
CAPTION = "Random Q4_K_M weights, eight VNNI cores, HTTP, no speculation. Bars are medians; dots are runs."
BAR_WIDTH = 0.4

Runs = list[list[float]]  # For each case, the tokens a second of each run.


def read_table(page: str) -> dict[str, dict[str, Runs]]:
    """By model, then by server. A row that names no model goes with the one above it."""
    table: dict[str, dict[str, Runs]] = defaultdict(dict)
    model = ""
    for row in page[page.index(TABLE_HEADING) :].split("\n\n")[0].splitlines()[2:]:
        named, server, *cells = (cell.strip() for cell in row.split("|")[1:-1])
        model = named or model
        table[model][server] = [[float(run) for run in cell.split(",")] for cell in cells]
    return table


def draw_bars(axes: Axes, runs: Runs, offset: float, label: str, colour: str) -> None:
    places = [case + offset for case in range(len(CASES))]
    axes.bar(places, [median(each) for each in runs], BAR_WIDTH, label=label, color=colour)
    for place, each in zip(places, runs, strict=True):
        axes.plot([place] * len(each), each, ".", color="black", markersize=4)


def draw_model(axes: Axes, model: str, servers: dict[str, Runs]) -> None:
    ours = servers["Relay"]
    settings = [runs for server, runs in servers.items() if server != "Relay"]
    theirs = [max(choices, key=median) for choices in zip(*settings, strict=True)]
    draw_bars(axes, ours, -BAR_WIDTH / 2, "Relay", "C0")
    draw_bars(axes, theirs, BAR_WIDTH / 2, "llama.cpp, at its better setting for the case", "0.65")
    for case, (our, their) in enumerate(zip(ours, theirs, strict=True)):
        ratio, top = f"{median(our) / median(their):.2f}\N{MULTIPLICATION SIGN}", (case, max(our + their))
        axes.annotate(ratio, top, (0, 5), textcoords="offset points", ha="center", fontweight="bold")
    axes.set_xticks(range(len(CASES)), CASES)
    axes.set(title=model, ylabel="tokens a second")
    axes.margins(y=0.25)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    table = read_table((ROOT / "journal/model-runs.md").read_text())
    figure = Figure(figsize=(11, 4.5), layout="constrained")
    figure.suptitle("Relay beside llama.cpp on one machine", fontweight="bold")
    figure.supxlabel(CAPTION, fontsize="small", color="0.35")
    for place, (model, servers) in enumerate(table.items(), 1):
        draw_model(figure.add_subplot(1, len(table), place), model, servers)
    figure.axes[0].legend(loc="upper left", frameon=False, fontsize="small")
    figure.savefig(ROOT / "docs/plots/beside-llama-cpp.png", dpi=120)


if __name__ == "__main__":
    main()
