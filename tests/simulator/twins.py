"""Two busy rings, and faults in one of them."""

from random import Random

from relay.placement.placer import Placer
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tests.simulator.load import cluster, job, longest_gap_s
from tools.simulator import Simulation


def busy_twins(streams: int = 8, max_tokens: int = 60, **settings) -> Simulation:
    """With speculation off, so that a stream gets a token a trip, and lasts."""
    sim = Simulation(standby=True, speculation=SpeculationConfig("off"), **settings)
    sim.run_for(6)
    for first in range(streams):
        sim.submit([first, *range(1, 40)], max_tokens)
    sim.run_until(lambda: all(len(stream.tokens) >= 5 for stream in sim.streams))
    assert all(placed(sim))
    return sim


def gateway(sim: Simulation) -> Placer:
    return sim.gateways["gateway-0"].placer


def placed(sim: Simulation) -> list[int]:
    return [len(ring.placements) for _, ring in sorted(gateway(sim).monitor.rings.items())]


def generations(sim: Simulation) -> list[int]:
    return [plan.generation for plan in sim.plans.values()]


def slow_down(sim: Simulation, name: str, for_s: float, when=lambda: True) -> None:
    """Its steps take several times as long, but it answers pings in time."""
    engine = sim.workers[name].engine
    for step in range(round(for_s / 0.05)):
        sim.clock.after(0.05 * step, lambda: when() and engine.stall(0.049))


def twins_gap_s(row_us: float) -> float:
    """The longest among 300 streams, when a stage is lost."""
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=5, layer_row_us=row_us)
    sim, rng = cluster(profile=profile, standby=True, capacity_pages=40_000, poison=False), Random(0)
    streams = [sim.submit_job(job(rng, f"t{n % 40}", 100, 300), 4 * n / 300) for n in range(300)]
    sim.run_for(10)
    sim.crash(sim.stage(2))
    sim.run_for(5)
    return longest_gap_s(streams)
