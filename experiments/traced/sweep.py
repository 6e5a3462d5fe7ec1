"""Compare settings of the ring's constants, each against speculation off.

    python -m experiments.traced.sweep TRACES steady,storm:lan,steady:harbourline:1 '' rules.haste=0.2

A case is WORKLOAD[:PROFILE[:STREAMS]]; one stream means the first 20 in turn, and `sustained` three
copies with 300 in flight. An arm is a comma-separated list of MODULE.CONSTANT=VALUE
in `relay`, `rules.NAME=VALUE`, `shares.NAME=VALUE`, `traced.CONSTANT=VALUE` for `ring.py`, or `mode=fixed:8`.
"""

import ast
import importlib
import multiprocessing
import os
import sys
from pathlib import Path

from experiments.traced.record import read, record
from experiments.traced.ring import Ring, Shares
from relay.model.checkpoint import open_checkpoint
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.distilled.file import read_drafter
from relay.speculation.tree import budget
from relay.testbed.profile import load_profile

_MODULES = {"played": "experiments.traced.backend", "traced": "experiments.traced.ring"}
RATIOS = ("median", "middle", "slowest", "total", "easy", "hot")


def shipped_shares() -> Shares:
    checkpoint = open_checkpoint()
    note, draft = read_drafter(checkpoint).shares(checkpoint)
    return Shares(draft, note)


def apply_arm(arm: str, **owners: object) -> str:
    """Set its constants, in modules or in these `owners`. Returns its mode of speculation."""
    mode = "adaptive"
    for name, value in (setting.split("=") for setting in arm.split(",") if setting):
        if name == "mode":
            mode = value
            continue
        owner, constant = name.rsplit(".", 1)
        if owner == "rules":
            budget.RULES = budget.RULES._replace(**{constant: ast.literal_eval(value)})
            continue
        target = owners.get(owner) or importlib.import_module(_MODULES.get(owner, f"relay.{owner}"))
        assert hasattr(target, constant), name
        setattr(target, constant, ast.literal_eval(value))
    return mode


def run(folder: Path, shares: Shares, case: str, arm: str) -> dict[str, float]:
    workload, profile, streams = (*case.split(":"), "", "")[:3]
    mode = apply_arm(arm, shares=shares)
    traces, concurrency = read(folder / f"{workload}.npz"), None
    if streams == "sustained":
        traces, concurrency = traces * 3, len(traces)
    elif streams == "1":
        traces, concurrency = traces[:20], 1
    elif streams:
        traces = (traces * 2)[: int(streams)]
    ring = Ring(traces, load_profile(profile or "harbourline"), SpeculationConfig.parse(mode), shares)
    return ring.run(concurrency).figures()


def main(folder: Path, cases: list[str], arms: list[str]) -> None:
    processes = int(os.environ.get("PROCESSES", os.cpu_count()))
    for workload in {case.split(":")[0] for case in cases}:
        if not (folder / f"{workload}.npz").exists():
            record(folder / f"{workload}.npz", workload, processes=processes)
    shares, jobs = shipped_shares(), [(case, arm) for case in cases for arm in ("mode=off", *arms)]
    with multiprocessing.Pool(processes, maxtasksperchild=1) as pool:
        figures = pool.starmap(run, [(folder, shares, *job) for job in jobs], chunksize=1)
    results = dict(zip(jobs, figures, strict=True))
    for (case, arm), ours in results.items():
        off = results[case, "mode=off"]
        shown = {k: v / off[k] if k in RATIOS and ours is not off else v for k, v in ours.items()}
        print(f"{case:24} {arm:44}", *(f"{name[:7]} {value:.4g}" for name, value in shown.items()), sep="  ")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:])
