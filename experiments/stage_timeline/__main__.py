"""Draws the stages' steps through the first long prompt in some logs. Their machines' clocks must agree.

    STAGE_TIMELINE=FOLDER PYTHONPATH=experiments/stage_timeline relay serve ...   # And `join`, or `up`.
    python -m experiments.large_models.agents prompt URL
    python -m experiments.stage_timeline FOLDER [MORE FOLDERS] [--plot OUT.png]

Each folder is one run, with its workers' logs anywhere below it.
"""

import json
from itertools import dropwhile, takewhile
from pathlib import Path
from typing import Any

import typer

LONG_SLOTS = 4096

Step = dict[str, Any]


def read_stages(folder: Path) -> list[list[Step]]:
    logs = [[json.loads(line) for line in path.open()] for path in folder.rglob("*.jsonl")]
    stages = [[event for event in log if event["kind"] == "run"] for log in logs]
    stages = [steps for steps in stages if any(step["slot"] > LONG_SLOTS for step in steps)]
    stages.sort(key=lambda steps: steps[-1]["layer"])
    long = list(dropwhile(lambda step: step["slot"] <= LONG_SLOTS, stages[-1]))
    last = list(takewhile(lambda step: step["rows"] > 1, long))[-1]
    starts = (step for step in stages[0] if step["rows"] == step["slot"] + 1)
    began_s = max(step.get("chunk_s", step["began_s"]) for step in starts if step["at_s"] < last["at_s"])
    return [[step for step in steps if began_s <= step["began_s"] < last["at_s"]] for steps in stages]


def describe(stages: list[list[Step]]) -> None:
    print(f"{stages[-1][-1]['at_s'] - stages[0][0]['began_s']:.1f} s from the first step to the last")
    for number, steps in enumerate(stages):
        busy_s = sum(step["at_s"] - step["began_s"] for step in steps)
        idle_s, cpu_s = steps[-1]["at_s"] - steps[0]["began_s"] - busy_s, sum(s["cpu_s"] for s in steps)
        print(
            f"  stage {number}: began at {steps[0]['began_s'] - stages[0][0]['began_s']:.1f} s;"
            f" its steps took {busy_s:.1f} s on {cpu_s / busy_s:.1f} cores; {idle_s:.1f} s between"
        )


def draw(runs: dict[str, list[list[Step]]], out: Path) -> None:
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(len(runs), sharex=True, squeeze=False, figsize=(9, 0.5 + 1.6 * len(runs)))
    for axis, (name, stages) in zip(axes[:, 0], runs.items(), strict=True):
        for number, steps in enumerate(stages):
            spans = [(s["began_s"] - stages[0][0]["began_s"], s["at_s"] - s["began_s"]) for s in steps]
            axis.broken_barh(spans, (number - 0.4, 0.8), linewidth=0)
        axis.set(title=name, yticks=range(len(stages)), ylabel="stage", ylim=(len(stages) - 0.5, -0.5))
    axes[-1, 0].set_xlabel("seconds")
    figure.tight_layout()
    figure.savefig(out, dpi=110)


def main(folders: list[Path], plot: Path | None = None) -> None:
    runs = {folder.name: read_stages(folder) for folder in folders}
    for stages in runs.values():
        describe(stages)
    if plot:
        draw(runs, plot)


if __name__ == "__main__":
    typer.run(main)
