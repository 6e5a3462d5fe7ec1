"""`python -m tools simulate`: a whole cluster in virtual time, under random faults or under a workload."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from relay import options
from relay.errors import UserError

if TYPE_CHECKING:
    from tools.random_model import LayerKinds


def simulate(
    seed: Annotated[
        int | None, typer.Option(help="Replay one run of random faults, and tell its story.")
    ] = None,
    seeds: Annotated[str, typer.Option(help="Try every seed from A up to B.", metavar="A:B")] = "0:100",
    # Shows that two versions behave alike in every frame. There is no gain to measure. Off because one run's
    # digests say nothing alone. Turn it on before and after a refactoring. See
    # journal/simulating-real-nodes.md.
    digests: Annotated[
        bool, typer.Option(help="Print a digest of each seed's history, to compare two versions by.")
    ] = False,
    layers: Annotated[
        Literal["attention", "hybrid", "windowed", "sinks", "corrected", "latent"],
        typer.Option(help="The kind of model that meets the faults."),
    ] = "attention",
    # Finds starved requests and rings that never form, which a run that heals every fault cannot see. That
    # gain was not measured. Off because it replaces the ordinary run, and both are needed. Turn it on after a
    # change to admission or the planner. See journal/bugs/h15-eight-seeds.md.
    liveness: Annotated[
        bool, typer.Option(help="Heal only enough for one ring, and bound every wait under steady traffic.")
    ] = False,
    # Finds what a change of model gets wrong. That gain was not measured. Off because it replaces the
    # ordinary run, and both are needed. Turn it on after a change to pools or fronts. See journal/pools.md.
    changes: Annotated[
        bool, typer.Option(help="Replace, add and remove models, with faults at each step.")
    ] = False,
    processes: options.Processes = None,
    workload: Annotated[
        Path | None, typer.Option(help="Instead, replay these requests with no faults.")
    ] = None,
    streams: Annotated[int | None, typer.Option(min=1, help="How many of the workload's requests.")] = None,
    profile: Annotated[str, typer.Option(help="For a workload: a name or a file.")] = "harbourline",
    speculation: Annotated[str, typer.Option(help="For a workload: adaptive, off or fixed:N.")] = "adaptive",
) -> None:
    """Run real workers and gateways on a virtual clock, network and etcd."""
    if workload:
        _replay_workload(workload, streams, profile, speculation)
    elif seed is not None and changes:
        from tools.simulator.changes.run import ChangeRun

        typer.echo(ChangeRun(seed, typer.echo).play())
    elif seed is not None and liveness:
        from tools.simulator.liveness import LivenessRun

        typer.echo(LivenessRun(seed, typer.echo, layers).play())
    elif seed is not None:
        from tools.simulator.random_run import play_seed

        coverage, digest = play_seed(seed, layers, typer.echo)
        typer.echo(f"{coverage}, digest {digest:08x}")
    elif bounds := re.fullmatch(r"([0-9]+):([0-9]+)", seeds):
        _try_seeds(range(int(bounds[1]), int(bounds[2])), processes, digests, layers, liveness, changes)
    else:
        raise UserError(f"--seeds takes two numbers, such as 0:1000, not {seeds!r}")


def _try_seeds(
    seeds: range, processes: int | None, digests: bool, kinds: "LayerKinds", liveness: bool, changes: bool
) -> None:
    from collections import Counter

    from rich.console import Console
    from rich.progress import track

    from tools.simulator.seeds import try_seeds

    totals: Counter[str] = Counter(clean=0, failed=0)
    tried = try_seeds(seeds, processes, kinds, liveness=liveness, changes=changes)
    outcomes = track(tried, "seeds", len(seeds), console=Console(stderr=True))
    for seed, outcome in zip(seeds, outcomes, strict=True):
        if isinstance(outcome, str):
            typer.echo(outcome)
            totals["failed"] += 1
            continue
        totals.update({"clean": 1, **outcome.coverage._asdict()})
        if digests:
            typer.echo(f"{seed} {outcome.digest:08x}")
    typer.echo(", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in totals.items()))
    if totals["failed"]:
        raise typer.Exit(1)


def _replay_workload(workload: Path, streams: int | None, profile: str, speculation: str) -> None:
    from relay.speculation.config import SpeculationConfig
    from relay.testbed.bench.figures import figures
    from relay.testbed.profile import load_profile
    from relay.testbed.traffic.workload import read_workload, resized
    from tools.simulator.replay import replay

    try:
        mode, requests = SpeculationConfig.parse(speculation), read_workload(workload)
    except ValueError as error:
        raise UserError(str(error)) from None
    records, status = replay(resized(requests, streams or len(requests)), load_profile(profile), mode)
    for name, value in figures(records).items():
        typer.echo(f"{name:24}{value:10.2f}")
    typer.echo(status.tally)
