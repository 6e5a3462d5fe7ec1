"""Faults that kill nobody and never end. A cluster must serve beside them, and not keep repairing itself.

Each returns the workers, if any, of which one must be replaced where a spare would help.
"""

from collections.abc import Callable
from functools import partial
from random import Random

from relay.ring.messages import Cost
from relay.worker.modelled_cost import ModelledCost
from tools.simulator.simulation import Simulation
from tools.simulator.virtual_time import Process


def _some_ring(sim: Simulation, rng: Random) -> list[str]:
    return [spec.worker.name for spec in rng.choice(list(sim.plans.values())).stages]


def starve_workers(sim: Simulation, rng: Random) -> list[str]:
    def cycle(process: Process) -> None:
        process.pause()
        sim.clock.after(pause_s := rng.uniform(0, 1), process.resume)
        sim.clock.after(pause_s + 2, partial(cycle, process))

    for worker in sim.workers.values():
        if worker.process.running:
            sim.clock.after(rng.random(), partial(cycle, worker.process))
    return []


def lengthen_a_gateways_route(sim: Simulation, rng: Random) -> list[str]:
    gateway, worker = rng.choice(list(sim.gateways)), rng.choice(_some_ring(sim, rng))
    sim.network.detours_s |= dict.fromkeys([(gateway, worker), (worker, gateway)], rng.choice([0.04, 0.3]))
    return []


def lengthen_a_path(sim: Simulation, rng: Random) -> list[str]:
    """As far as it can be at once without a silence."""
    ring = _some_ring(sim, rng)
    if len(ring) == 1:
        return []
    source, target = ring[(stage := rng.randrange(len(ring))) - 1], ring[stage]
    sim.network.detours_s |= dict.fromkeys([(source, target), (target, source)], 0.55)
    return [source, target]


def slow_a_stage(sim: Simulation, rng: Random) -> list[str]:
    ring = _some_ring(sim, rng)
    if len(ring) == 1:
        return []  # It has no witness.
    worker = sim.workers[name := rng.choice(ring)]
    cost = worker.membership.member.layer_cost
    worker.runner._floor = ModelledCost(Cost(6 * cost.step_s, 6 * cost.row_s))
    return [name]


NUISANCES: tuple[Callable[[Simulation, Random], list[str]], ...] = (
    starve_workers,
    lengthen_a_gateways_route,
    lengthen_a_path,
    slow_a_stage,
)
