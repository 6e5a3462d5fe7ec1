"""A stage that leaves or is lost under 300 streams, on machines that may have other work."""

from collections.abc import Callable
from functools import partial

from tests.simulator.false_alarms import pause
from tests.simulator.load import cluster, job, longest_gap_s
from tools.simulator import Simulation

BOUNDS_S = [(Simulation.drain, 1.5), (Simulation.crash, 2.5)]  # P93 and P41.
CYCLE_S = 0.5


def keep_pausing(sim: Simulation, paused_share: float, for_s: float) -> None:
    """Virtual time has no processors, so a pause in each `CYCLE_S` stands for a wait for one."""
    for name in sim.workers if paused_share else ():
        phase = sim.rng.random()
        for cycle in range(round(for_s / CYCLE_S)):
            sim.clock.after((phase + cycle) * CYCLE_S, partial(pause, sim, name, paused_share * CYCLE_S))


def gap_of_300_streams_s(fault: Callable[[Simulation, str], None], paused_share: float = 0) -> float:
    sim = cluster(40e-6, capacity_pages=20_000, poison=False)
    for number in range(300):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 20 + number % 16, 300), number / 100)
    sim.run_for(4)
    keep_pausing(sim, paused_share, for_s=6)
    sim.run_for(1)

    fault(sim, name := sim.stage(2))
    sim.run_for(5)

    assert sim.stage(2) != name
    return max(longest_gap_s(sim.streams), *(sim.clock.now_s - each.arrivals_s[-1] for each in sim.streams))
