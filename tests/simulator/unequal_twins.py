"""Eight machines that form twins, of which some may be slow, under a steady load."""

from relay.testbed.profile import Profile
from tests.simulator.load import cluster, job
from tools.simulator import Simulation

SLOW_PAIRS = [{"sydney-0", "perth-6"}, {"brisbane-3", "melbourne-5"}]  # Each has a machine of each twin.


def twins(row_s: float, **settings) -> Simulation:
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=10, layer_row_us=row_s * 1e6)
    sim = cluster(profile=profile, rings=None, poison=False, **settings)
    sim.run_until(lambda: len(sim.plans) == 2 and sim.is_whole, limit_s=30)
    return sim


def keep_asking(sim: Simulation, streams: int, seconds: int) -> None:
    for _ in range(4 * seconds):
        for _ in range(min(streams - sum(not each.ended() for each in sim.streams), 2)):
            sim.submit_job(job(sim.rng, "tenant", 20, sim.rng.randint(20, 60)), retries=False)
        sim.run_for(0.25)


def twins_with_slow(slow: set[str], **settings) -> Simulation:
    sim = twins(0.005, slowness_of=lambda name: 2.5 if name in slow else 1, **settings)
    sim.run_for(35)
    return sim
