"""Two rings whose workers all keep pausing."""

from functools import partial
from random import Random

from tests.simulator.load import cluster, job
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.virtual_time import Process

STARVED_S = 100


def starved(pause_s: float, seed: int) -> tuple[Simulation, list[Stream]]:
    """Each runs for about a second between its pauses. Returns once all streams have ended, or one fails."""
    sim, rng = cluster(40e-6, rings=2, gateway_count=2, seed=seed, poison=False), Random(seed)
    sim.run_for(5)
    streams = [sim.submit_job(job(rng, f"t{n % 10}", 20, 70), retries=False) for n in range(30)]
    sim.run_for(3)
    until_s = sim.clock.now_s + STARVED_S

    def cycle(process: Process) -> None:
        if sim.clock.now_s < until_s:
            process.pause()
            sim.clock.after(paused_s := rng.uniform(0.5, 1.5) * pause_s, process.resume)
            sim.clock.after(paused_s + rng.uniform(0.5, 1.5), partial(cycle, process))

    for worker in sim.workers.values():
        sim.clock.after(rng.random(), partial(cycle, worker.process))
    sim.run_until(lambda: any(each.failures for each in streams) or all(each.ended() for each in streams))
    return sim, streams
