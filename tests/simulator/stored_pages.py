"""Clusters that store their pages on disk."""

from random import Random
from typing import NamedTuple

from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

ROW_S, TEXTS = 0.02, 6
KINDS = ["attention", "hybrid", "windowed", "sinks", "latent"]


def cluster(kinds: str = "attention", **settings) -> Simulation:
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=3, layer_row_us=ROW_S * 1e6)
    usual = {"profile": profile, "speculation": SpeculationConfig("off"), "spares": 0}
    return Simulation(**usual | {"checkpoint": tiny_checkpoint(kinds=kinds)} | settings)


def restart(sim: Simulation, *names: str, power_loss: bool = False) -> None:
    """By default, every worker."""
    generation = sim.plans[0].generation
    for name in names or list(sim.workers):
        sim.crash(name, power_loss=power_loss)
        sim.restart(name)
    sim.run_until(lambda: 0 in sim.plans and sim.plans[0].generation > generation and sim.is_whole)
    sim.run_for(10)


def rows_computed(sim: Simulation) -> list[int]:
    """By each stage, in the latest generation."""
    return [load.work.rows for load in max(sim.statuses, key=lambda status: status.generation).loads]


class Rows(NamedTuple):
    appended: int  # For a token more after each text.
    rewritten: int  # For a turn that keeps 600 tokens of the latest.


def rows_after_a_power_cut(kinds: str, share: float, tokens: int) -> Rows:
    """The store has room for this `share` of what the texts wrote, each of which was read twice."""
    checkpoint = tiny_checkpoint(context=2048, kinds=kinds)
    texts = [tuple(Random(seed).choices(range(1, 60), k=tokens)) for seed in range(TEXTS)]

    def read(sim: Simulation, *prompts: tuple[int, ...]) -> int:
        for prompt in prompts:
            sim.submit(prompt, 1)
            sim.finish()
            sim.run_for(10)
        return rows_computed(sim)[0]

    read(ample := cluster(stages=1, checkpoint=checkpoint), *texts)
    whole_bytes = ample.workers[ample.stage(0)].runner.files.held_bytes
    read(sim := cluster(stages=1, checkpoint=checkpoint, disk_bytes=int(share * whole_bytes)), *texts * 2)
    restart(sim, power_loss=True)

    appended = read(sim, *((*text, 8) for text in texts))
    return Rows(appended, read(sim, (*texts[-1][:600], 8)) - appended)
