"""What the three figures have in common."""

from matplotlib.figure import Figure

CAPTION = "The production ring in virtual time, on recorded tokens and drafts; Python's own time is left out."
NAMES = {
    "off": "speculation off",
    "repair": "fixed 8, two repair trips",
    "window": "fixed 8, no repair",
    "adaptive": "ours",
}
COLOURS = {"off": "0.45", "repair": "C3", "window": "C1", "adaptive": "C0"}


def titled(title: str, width: float, height: float) -> Figure:
    figure = Figure(figsize=(width, height), layout="constrained")
    figure.suptitle(title, fontweight="bold")
    figure.supxlabel(CAPTION, fontsize="small", color="0.35")
    return figure
