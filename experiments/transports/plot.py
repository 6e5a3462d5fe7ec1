"""Draws journal/lossy-links.png from the medians in that entry: `python -m experiments.transports.plot`."""

from pathlib import Path

from matplotlib.figure import Figure

LOSSES = ("none", "0.1%", "1%")
MEDIANS = {
    "datagrams with parity": (None, 13.40, 13.89),
    "TCP with BBR": (13.1, 8.6, 3.6),
    "TCP with CUBIC": (13.9, 1.9, 0.47),
    "datagrams, speculation off": (None, 5.00, 5.03),
}


def main() -> None:
    figure = Figure(figsize=(7.5, 4), layout="constrained")
    axes = figure.subplots()
    for design, medians in MEDIANS.items():
        places = [place for place, median in enumerate(medians) if median]
        axes.plot(
            places, [medians[place] for place in places], "o--" if "off" in design else "o-", label=design
        )
    axes.set_xticks(range(len(LOSSES)), LOSSES)
    axes.set(xlabel="packets lost, on every link", ylabel="median stream, tokens a second", ylim=0)
    axes.set_title("steady, 300 streams, separate machines, one run each")
    axes.grid(alpha=0.3)
    figure.legend(loc="outside lower center", ncols=4, frameon=False, fontsize="small")
    figure.savefig(Path(__file__).parents[2] / "journal/lossy-links.png", dpi=110)


if __name__ == "__main__":
    main()
