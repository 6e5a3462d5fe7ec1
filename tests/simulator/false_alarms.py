"""Machines that pause for long enough to be taken for dead."""

from tests.simulator.load import cluster, job
from tools.simulator import Simulation


def pause(sim: Simulation, name: str, for_s: float) -> None:
    sim.node(name).process.pause()
    sim.clock.after(for_s, sim.node(name).process.resume)


def after_false_alarms() -> Simulation:
    """Three stages have been replaced for nothing, and stage 2 has just paused too. A stream is running."""
    sim = cluster(40e-6, spares=2)
    sim.run_for(5)
    for stage, pause_s in (0, 2.5), (1, 2.5), (3, 2.5), (2, 0.6):
        pause(sim, sim.stage(stage), pause_s)
        sim.run_for(5)
    stream = sim.submit_job(job(sim.rng, "a", 20, 40))
    sim.run_until(lambda: stream.tokens)
    return sim
