"""Rings that the planner has placed by their trips, with no `--sites`."""

import pytest

from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed
from tools.simulator import Simulation

pytestmark = pytest.mark.long


def cities(sim: Simulation) -> list[set[str]]:
    return [{spec.worker.site for spec in plan.stages} for _, plan in sorted(sim.plans.items())]


def keep_busy(sim: Simulation, seconds: int, tokens: int = 60) -> None:
    for _ in range(seconds):
        sim.submit([1 + len(sim.streams) % 60] * 40, max_tokens=tokens)
        sim.run_for(1)


@pytest.mark.parametrize("has_gateway", [False, True])
@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize(("machines", "bound_s"), [(4, 5), (12, 15)])
def test_streams_outlive_the_city_that_held_their_whole_ring(machines, bound_s, is_cut_off, has_gateway):
    """With 12 machines it has most of the cluster's, so at first the gateway takes itself to be cut off."""
    sim = Simulation(names_sites=False, spares=0, gateway_count=3 if has_gateway else 1)
    for number in range(machines - 1):
        sim.start_worker(f"perth-new{number}", "perth")
    sim.start_worker("sydney-new", "sydney")
    sim.run_until(lambda: cities(sim) == [{"perth"}] and sim.is_whole)
    sim.run_for(5)
    while len(sim.streams) < 12:
        sim.submit([1 + len(sim.streams)] * 40, max_tokens=100)
    sim.run_until(lambda: all(stream.tokens for stream in sim.streams))

    if is_cut_off:
        sim.network.cut(sim.between_cities("perth", None) + sim.between_cities(None, "perth"))
    for name in (*sim.workers, *sim.gateways):
        if sim.node(name).process.site == "perth" and (name in sim.gateways or not is_cut_off):
            sim.crash(name, power_loss=True)
    lost_s = sim.clock.now_s
    sim.run_until(lambda: "perth" not in cities(sim)[0] and sim.is_whole)

    assert sim.clock.now_s - lost_s < bound_s
    assert_exact_and_freed(sim)


@pytest.mark.parametrize("standby", [False, True])
def test_a_busy_ring_moves_into_one_city_with_no_long_gap_and_stays_there(standby):
    sim = Simulation(names_sites=False, spares=0, standby=standby)
    for number in range(4 * (1 + standby)):
        sim.start_worker(f"melbourne-new{number}", "melbourne")

    keep_busy(sim, 60)
    plans = [plan.generation for plan in sim.plans.values()]
    keep_busy(sim, 30)

    assert cities(sim) == [{"melbourne"}] * (1 + standby)
    assert plans == [plan.generation for plan in sim.plans.values()]
    assert_unnoticed(sim, longest_gap_s=1.5)
