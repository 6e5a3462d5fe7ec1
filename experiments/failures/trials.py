"""One run of the production ring in virtual time, named by everything that may differ between runs."""

from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Literal, NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from experiments.failures.stages import PausingStage, SlowStage, UnskippingLastStage, unfenced
from experiments.failures.windows import OneSyntheticWindow, OneWindow, RepairingFirstStage, Repairs
from experiments.traced.record import Trace, read
from experiments.traced.ring import Ring, Shares
from experiments.traced.synthetic import coin_flips
from relay.ring.later_stages import LastStage, MiddleStage
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile

LONE_REQUESTS = 20
REPAIR_TRIPS = {"repair": 2, "window": 0}
PERTH = {"well": MiddleStage, "slow": SlowStage, "pausing": PausingStage}

Figures = dict[str, float]


class Trial(NamedTuple):
    arm: str  # One of `REPAIR_TRIPS`, or a value of `--speculation`.
    workload: str
    profile: str = "harbourline"
    hop_ms: float | None = None  # In place of each of the profile's.
    synthetic_rate: float | None = None
    lone: bool = False
    only: str | None = None  # The class of request to keep.
    perth: Literal["well", "slow", "pausing"] = "well"
    fence: bool = True
    skipping: bool = True


def run(folder: Path, shares: Shares, trial: Trial) -> Figures:
    return run_on(_traces(folder, trial), shares, trial)


def run_on(traces: list[Trace], shares: Shares, trial: Trial) -> Figures:
    profile = load_profile(trial.profile)
    if trial.hop_ms:
        profile = replace(profile, hops_ms=(trial.hop_ms,) * 4)
    machines, repairs = _later_stages(trial), Repairs(REPAIR_TRIPS.get(trial.arm, 0))
    if trial.arm in REPAIR_TRIPS:
        policy = OneSyntheticWindow(traces) if trial.synthetic_rate else OneWindow()
        speculation = SimpleNamespace(policy=lambda *_: policy, describe=lambda _: trial.arm)
        machines["FirstStage"] = partial(RepairingFirstStage, repairs)
    else:
        speculation = SpeculationConfig.parse(trial.arm)
    with patch.multiple("relay.worker.stage_runner", **machines):
        ring = Ring(traces, profile, speculation, shares)
    outcome = ring.run(1 if trial.lone else None)
    tally, (_, *loads) = outcome.statuses[-1].tally, outcome.statuses[-1].loads
    return outcome.figures() | {
        "early_rejects_a_request": repairs.early_rejects / len(traces),
        "accepted_share": tally.accepted / max(tally.drafts, 1),
        "windows": tally.windows,
        "drafts": tally.drafts,
        "abandoned_rows": tally.abandoned_rows,
        "fenced_windows": sum(load.fenced_windows for load in loads),
        "fenced_rows": sum(load.fenced_rows for load in loads),
        "fenced_at_last_stage": loads[-1].fenced_rows,
        "fenced_at_melbourne": loads[0].fenced_rows,
        "skipped_rows": loads[-1].skipped_rows,
        "rebuilds": tally.rebuilds,
    }


def _traces(folder: Path, trial: Trial) -> list[Trace]:
    traces = [t for t in read(folder / f"{trial.workload}.npz") if trial.only in (None, t.request.kind)]
    traces = traces[:LONE_REQUESTS] if trial.lone else traces
    return coin_flips(traces, trial.synthetic_rate) if trial.synthetic_rate else traces


def _later_stages(trial: Trial) -> dict:
    kinds = [MiddleStage, PERTH[trial.perth], LastStage if trial.skipping else UnskippingLastStage]
    *middles, last = kinds if trial.fence else map(unfenced, kinds)
    return {"MiddleStage": lambda *arguments: middles.pop(0)(*arguments), "LastStage": last}
