"""Clusters that store their pages on disk."""

from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

ROW_S = 0.02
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
