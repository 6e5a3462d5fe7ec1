"""Measure the three failures and draw them into docs/plots. `make plots` runs this.

Traces are recorded into results/traces if they are missing. Delete them when the drafters change.
"""

import json
import multiprocessing
import os
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from rich.progress import track

from experiments.failures import staleness, starvation, storms
from experiments.failures.trials import Figures, Trial, run
from experiments.traced.record import record
from experiments.traced.sweep import shipped_shares

FAILURES = {"reject-storms": storms, "batch-starvation": starvation, "stale-windows": staleness}
TRACES, MEASURED, PLOTS = Path("results/traces"), Path("results/failures"), Path("docs/plots")


def measure(trials: list[Trial], processes: int, out: Path) -> None:
    for workload in sorted({trial.workload for trial in trials}):
        if not (path := TRACES / f"{workload}.npz").exists():
            print(f"Recording {path}")
            record(path, workload, processes=processes)
    with multiprocessing.Pool(processes, maxtasksperchild=1) as pool:
        running = pool.imap(partial(run, TRACES, shipped_shares()), trials)
        figures = list(track(running, out.stem, len(trials)))
    out.write_text(json.dumps(list(zip(trials, figures, strict=True))))


def show(results: dict[Trial, Figures], keys: tuple[str, ...]) -> None:
    for trial, figures in results.items():
        changed = [f"{k}={v}" for k, v in trial._asdict().items() if v != Trial._field_defaults.get(k)]
        print(*changed, "|", *(f"{key} {round(figures[key], 2)}" for key in keys if key in figures))


def main(
    names: Annotated[list[str] | None, typer.Argument(help=f"Of {', '.join(FAILURES)}; else all.")] = None,
    processes: int = os.cpu_count() or 1,
    # Saves measuring again; that time was not recorded, and there is no journal entry. Off so that the plots
    # show the present code. Turn it on after changing only how they are drawn.
    redraw: Annotated[bool, typer.Option(help="Only draw what was last measured.")] = False,
) -> None:
    for folder in (MEASURED, PLOTS):
        folder.mkdir(parents=True, exist_ok=True)
    for name in names or FAILURES:
        failure, measured = FAILURES[name], MEASURED / f"{name}.json"
        if not redraw:
            measure(list(dict.fromkeys(failure.TRIALS)), processes, measured)
        results = {Trial(*trial): figures for trial, figures in json.loads(measured.read_text())}
        show(results, failure.SHOWN)
        failure.draw(results).savefig(PLOTS / f"{name}.png", dpi=90)


if __name__ == "__main__":
    typer.run(main)
