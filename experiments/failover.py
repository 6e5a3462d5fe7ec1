"""Three ways to get 300 streams back after a stage is killed, in virtual time on `harbourline`.

    python -m experiments.failover

The model is a tiny one at the profile's cost, and speculation is off, so only the recovery differs.
"""

import multiprocessing
import tempfile
from itertools import pairwise
from pathlib import Path
from random import Random

from relay.model.checkpoint import open_checkpoint, write_random_checkpoint
from relay.ring.speculation import Speculation
from relay.testbed.simulator import Simulation
from relay.worker.loading import Loaded

STREAMS, PROMPT_TOKENS, TOKENS_BEFORE, MAX_TOKENS = 300, 700, 100, 260
DESIGNS = ("re-prefill", "replay", "standby")


class Counted:
    """Layers that count the rows they run, and may be made to forget their prefix cache."""

    def __init__(self, layers, forgetful: bool) -> None:
        self._layers, self._forgetful, self.rows = layers, forgetful, 0

    def __getattr__(self, name):
        return getattr(self._layers, name)

    def open(self, limit_slots, keys):
        return self._layers.open(limit_slots, [] if self._forgetful else keys)

    def run(self, rows, states):
        self.rows += len(states)
        return self._layers.run(rows, states)


def trial(folder: Path, design: str, stage: int) -> str:
    counters: list[tuple[int, Counted]] = []

    def count(layers: range, loaded: Loaded) -> Loaded:
        counters.append((layers.start // 2, Counted(loaded.layers, design == "re-prefill")))
        return Loaded(counters[-1][1])

    sim = Simulation(
        checkpoint=open_checkpoint(folder),
        speculation=Speculation("off"),
        standby=design == "standby",
        after_loading=count,
        capacity_pages=75_000,
        poison=False,
    )
    rng = Random(1)
    streams = [sim.submit(rng.choices(range(1, 64), k=PROMPT_TOKENS), MAX_TOKENS) for _ in range(STREAMS)]
    while min(len(stream.tokens) for stream in streams) < TOKENS_BEFORE:
        sim.run_for(0.5)
    for _, counter in counters:
        counter.rows = 0
    left = sum(MAX_TOKENS - len(stream.tokens) for stream in streams)
    sim.crash(sim.stage(stage))
    sim.finish()
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)
    gaps_s = [max(after - before for before, after in pairwise(stream.arrivals_s)) for stream in streams]
    again = [max(sum(counter.rows for at, counter in counters if at == each) - left, 0) for each in range(4)]
    return f"{design:10} stage {stage}: gaps {min(gaps_s):.2f} to {max(gaps_s):.2f} s; rows run again {again}"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, multiprocessing.get_context("spawn").Pool(3) as pool:
        model = write_random_checkpoint(Path(scratch), layers=8)
        print(
            *pool.starmap(trial, [(model, design, stage) for stage in (0, 2) for design in DESIGNS]), sep="\n"
        )
