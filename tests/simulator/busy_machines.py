"""Faults and floods, on machines that may have other work."""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from relay.backend.interface import Sampling
from tests.simulator.false_alarms import pause
from tests.simulator.load import cluster, job, longest_gap_s, wait_s
from tools.simulator import Simulation

BOUNDS_S = [(Simulation.drain, 1.5), (Simulation.crash, 2.5)]  # P93 and P41.
CYCLE_S = 0.5


def keep_pausing(sim: Simulation, paused_share: float, for_s: float, names: Iterable[str] = ()) -> None:
    """Virtual time has no processors, so a pause in each `CYCLE_S` stands for a wait for one.

    With no `names`, every worker waits.
    """
    for name in (names or sim.workers) if paused_share else ():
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


def first_token_beside_floods_s(tenants: int, paused_share: float) -> float:
    """A quiet tenant's slowest, while each of so many others asks for 64 choices."""
    sim = cluster(40e-6, capacity_pages=20_000, poison=False, spares=0)
    sim.run_for(3)
    keep_pausing(sim, paused_share, for_s=16)
    for number in range(tenants):
        asked = job(sim.rng, f"t{number}", 200, 16)
        for choice in range(64):
            sim.submit_job(replace(asked, sampling=Sampling(choice)), 1 + number / 10, retries=False)
    quiet = [sim.submit_job(job(sim.rng, "quiet", 20, 1), 1 + 0.7 * number) for number in range(8)]

    sim.run_until(lambda: all(each.ended() for each in quiet))

    return max(map(wait_s, quiet))


def gap_at_other_fronts_s(paused_share: float, *, loses_a_coordinator: bool = True) -> float:
    """Every front survives, but one of them has its streams on the coordinator that loses power."""
    sim = cluster(40e-6, gateway_count=3, front_count=3, poison=False)
    for number in range(30):
        sim.submit_job(job(sim.rng, f"t{number}", 20, 40), number / 100)
    sim.run_for(2)
    keep_pausing(sim, paused_share, for_s=8, names=[*sim.gateways, *sim.fronts])
    sim.run_for(1)

    if loses_a_coordinator:
        sim.crash(sim.etcd.planner.name, power_loss=True)
    sim.finish()

    return longest_gap_s(sim.streams)
