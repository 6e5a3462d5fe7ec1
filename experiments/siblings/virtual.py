"""The trained model's table in virtual time: production stages, recorded drafts and measured costs.

    python -m experiments.siblings.virtual TRACES chat-135M:32,code-360M:8 '' \\
        ring.drafting.speculation_budget.ALLOWANCE=100

A case is RECORDING:STREAMS. An arm is a comma-separated list of settings: those of `traced.sweep`, and
`machine.NAME=VALUE` for the fields of `Machine`. Work moves its stage's clock on as it is done, so the
stages' stopwatches and meters see what they would in a real process.
"""

import heapq
import math
import multiprocessing
import sys
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from experiments.traced.backend import Played, PlayedDrafter
from experiments.traced.record import Trace, read
from experiments.traced.ring import Ring, Shares
from experiments.traced.sweep import apply_arm
from relay.backend.cores import cores
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.ring.messages import Cost
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.draft_model import MAX_LEVELS_AHEAD, TrainedDrafter
from relay.speculation.drafters.path_cache import PathCache
from relay.testbed.profile import Profile
from relay.worker.assignment import Assignment
from relay.worker.loading import Loaded
from relay.worker.modelled_cost import ModelledCost
from relay.worker.stage_runner import StageRunner
from tools.simulator.models import timeless_constraints, toy_checkpoint

# Harbourline's delays, and 3 ms for each hop's own work. The first is from a drafting machine, if any.
HOPS_MS = (3, 23, 53, 63, 33)
# On two threads: a row's work in the 1.7B's layers, and what a pass takes.
SIBLINGS = {"135M": (1.9, Cost(0.0075, 0.00045)), "360M": (5.2, Cost(0.016, 0.00105))}
SAMPLER, STEP_OVERHEAD_S = Cost(0.003, 0.00025), 0.001
LONE_STREAMS, PAUSE_S = 16, 1.0


@dataclass
class Machine:
    split: int = 6666  # A digit for each stage: its layers.
    fetch_s: float = 0.0015  # A layer takes about the longer of reading its weights...
    row_s: float = 0.00018  # ...and this for each row.
    pass_fixed: float = 1  # Factors on the sibling's costs.
    pass_row: float = 1
    share: float = 1  # And on the cost that the ring reckons from its weights.


class Clock:
    now_s = 0.0

    def __call__(self) -> float:
        return self.now_s


class TimedLayers(Played):
    vocabulary, row_bytes = 49152, 4096

    def __init__(self, traces: list[Trace], count: int, machine: Machine, clock: Clock) -> None:
        super().__init__(traces)
        self.count, self._machine, self._clock = count, machine, clock

    def run(self, rows, states):
        layer_s = math.hypot(self._machine.fetch_s, len(states) * self._machine.row_s)
        self._clock.now_s += STEP_OVERHEAD_S + self.count * layer_s
        return states

    def sample(self, states, draws):
        self._clock.now_s += SAMPLER.of(len(draws) * self._machine.row_s / Machine.row_s)
        return super().sample(states, draws)


class TimedSibling(TrainedDrafter):
    """It reads and catches up as the real one does."""

    def __init__(self, traces: list[Trace], name: str, machine: Machine, clock: Clock) -> None:
        share, cost = SIBLINGS[name]

        def run(rows, tokens, before):
            clock.now_s += machine.pass_fixed * cost.step_s + machine.pass_row * cost.row_s * len(tokens)
            return np.zeros((len(tokens), 1))

        shortlist = SimpleNamespace(admit=lambda *_: None)
        self._network = SimpleNamespace(is_head=False, layers=Played([]), shortlist=shortlist, run=run)
        handles = iter(range(10**9))
        self._network.layers.open = lambda *_: (next(handles), 0)
        self.draft_share, self.levels_ahead = share * machine.share, MAX_LEVELS_AHEAD
        self._paths, self._played = PathCache(self._network, self.draft_share), PlayedDrafter(traces, 0, 0)

    def _read_out(self, states, hinted, lengths, paths, draws):
        return self._played.draft(draws)[:2]


class TimedRing(Ring):
    def __init__(self, traces: list[Trace], sibling: str, machine: Machine, mode: str) -> None:
        speculation, counts = SpeculationConfig.parse(mode), [*map(int, str(machine.split))]
        super().__init__(traces, Profile(HOPS_MS[-len(counts) :], jitter_ms=1), speculation, Shares(0, 0))
        self._stages = [None] * len(counts)
        self._clocks, ends = [Clock() for _ in counts], np.cumsum([0, *counts]).tolist()
        specs = tuple(
            StageSpec(
                Peer(str(at), at, "", ""), *ends[at : at + 2], Cost(n * machine.fetch_s, n * machine.row_s)
            )
            for at, n in enumerate(counts)
        )
        for at, (count, clock) in enumerate(zip(counts, self._clocks, strict=True)):
            drafter = None if at else TimedSibling(traces, sibling, machine, clock)
            loaded = Loaded(TimedLayers(traces, count, machine, clock), drafter)
            free, constraints = ModelledCost(Cost(0, 0)), timeless_constraints(toy_checkpoint())
            stage = StageRunner(lambda *_, own=loaded: own, speculation, free, constraints, stopwatch=clock)
            self._stages[at], assignment = stage, Assignment(Plan(0, 1, 1, specs, 10**6), at)
            stage.prepare(assignment.shard)
            stage.assign(assignment, 0)

    def run_in_rounds(self, streams: int) -> None:
        """This many requests at once, and the next lot after those have ended."""
        self._post(0, 0, None)
        for first in range(0, len(self._traces), streams):
            for number in range(first, first + streams):
                self._submit(number, self._clocks[0].now_s + PAUSE_S + 0.002 * (number - first))
            while self._left > len(self._traces) - first - streams:
                now_s, _, index, message = heapq.heappop(self._events)
                self._handle(index, message, now_s)

    def _handle(self, index: int, message, now_s: float) -> None:
        stage, clock = self._stages[index], self._clocks[index]
        clock.now_s = max(clock.now_s, now_s)
        if message is not None:
            self._perform(index, stage.receive(message, 0, now_s), clock.now_s)
        while stage.is_mid_step or max(stage.wake_s, clock.now_s) <= now_s:
            self._perform(index, stage.advance(clock.now_s).effects, clock.now_s)
        if (wake_s := max(stage.wake_s, clock.now_s)) not in (np.inf, self._wake_s[index]):
            self._wake_s[index] = wake_s
            self._post(wake_s, index, None)


def speeds_of(traces: list[Trace], streams: int, sibling: str, machine: Machine, mode: str) -> np.ndarray:
    """Each stream's tokens a second."""
    ring = TimedRing(traces, sibling, machine, mode)
    ring.run_in_rounds(streams)
    arrivals = sorted(ring.outcome.arrivals.items())
    return np.array([(len(traces[n].output) - own[0][1]) / (own[-1][0] - own[0][0]) for n, own in arrivals])


def run(folder: Path, case: str, arm: str) -> np.ndarray:
    (recording, streams), machine = case.split(":"), Machine()
    mode = apply_arm(arm, machine=machine)
    traces = read(folder / f"{recording}.npz")
    traces = {"1": traces[:LONE_STREAMS], "32": 2 * traces}.get(streams, traces * max(int(streams) // 32, 1))
    return speeds_of(traces, int(streams), recording.partition("-")[2], machine, mode)


def off_for(arm: str) -> str:
    """On the same machines, with the even split that suits it."""
    own = (each for each in arm.split(",") if each.startswith("machine.") and "split" not in each)
    return ",".join(["mode=off", *own])


def main(folder: Path, cases: list[str], arms: list[str]) -> None:
    jobs = [(case, arm) for arm in {*arms, *map(off_for, arms)} for case in cases]
    with multiprocessing.Pool(cores(), maxtasksperchild=1) as pool:
        speeds = dict(zip(jobs, pool.starmap(run, [(folder, *job) for job in jobs], 1), strict=True))
    print(*(f"{case:>12}" for case in cases), " on over off: the median stream, and the slowest")
    for arm in arms:
        pairs = [(speeds[case, arm], speeds[case, off_for(arm)]) for case in cases]
        cells = (f"{np.median(on) / np.median(off):7.2f} {on.min() / off.min():.2f}" for on, off in pairs)
        print(*cells, "", arm)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:])
