"""A ring that crawls is mended if a replacement would help, and is left alone if none would."""

from collections.abc import Callable

import pytest

from relay.ring.messages import Cost
from relay.testbed.profile import CITIES, Profile
from relay.worker.modelled_cost import ModelledCost
from tests.simulator.load import cluster, job
from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed
from tests.simulator.twins import busy_twins, generations, placed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def lengthen(sim: Simulation, is_slow: Callable[[str, str], bool], most_s: float) -> None:
    """Little by little, so that nobody falls silent."""
    arrival_s, began_s = sim.network.arrival_s, sim.clock.now_s

    def later_s(source, target, size):
        extra_s = min(most_s, (sim.clock.now_s - began_s) / 2)
        return arrival_s(source, target, size) + extra_s * is_slow(source.name, target.name)

    sim.network.arrival_s = later_s


def slow_a_path(sim: Simulation, hop: int = 1, most_s: float = 20) -> None:
    ends = sim.stage(hop), sim.stage((hop + 1) % sim.stages)
    lengthen(sim, lambda *path: path == ends, most_s)


def slow_the_last_stage(sim: Simulation) -> None:
    sim.workers[sim.stage(3)].runner._floor = ModelledCost(Cost(3, 0.04))


def chat(sim: Simulation, count: int) -> None:
    for number in range(count):
        sim.submit_job(job(sim.rng, f"t{number}", 20, 20), 1 + 4 * number, retries=False)


def workers(sim: Simulation) -> list[str]:
    return [sim.stage(stage) for stage in range(sim.stages)]


@pytest.mark.parametrize("slow", [slow_a_path, slow_the_last_stage])
def test_a_ring_that_crawls_beside_sound_spares_is_mended(slow):
    sim = cluster(40e-6)
    sim.run_for(2)
    generation = sim.plans[0].generation
    slow(sim)
    chat(sim, 50)
    sim.run_for(240)

    assert sim.plans[0].generation != generation
    assert_exact_and_freed(sim)


@pytest.mark.parametrize(("stages", "hop"), [(4, 0), (4, 1), (4, 2), (4, 3), (2, 0), (2, 1)])
def test_a_path_that_makes_a_trip_three_times_as_long_costs_one_of_its_ends_its_place(stages, hop):
    sim = cluster(40e-6, stages=stages)
    sim.run_for(5)
    before = workers(sim)
    slow_a_path(sim, hop, most_s=0.45)
    chat(sim, 10)
    sim.run_until(lambda: workers(sim) != before, limit_s=10)
    plans = sim.plans

    assert_unnoticed(sim, longest_gap_s=3)
    assert set(before) - set(workers(sim)) in ({before[hop]}, {before[(hop + 1) % stages]})
    assert generations(sim) == [plans[0].generation]


def test_a_path_whose_delay_keeps_changing_is_left_too():
    sim = cluster(40e-6)
    sim.run_for(5)
    before, arrival_s, ends = workers(sim), sim.network.arrival_s, (sim.stage(1), sim.stage(2))
    sim.network.arrival_s = lambda a, b, size: (
        arrival_s(a, b, size) + sim.rng.uniform(0.2, 0.65) * ({a.name, b.name} == set(ends))
    )
    chat(sim, 10)

    sim.run_until(lambda: workers(sim) != before, limit_s=12)


def test_a_machine_with_a_slow_path_to_the_whole_next_city_is_the_end_that_goes():
    sim = cluster(40e-6)
    sim.run_for(5)
    before = workers(sim)
    lengthen(sim, lambda source, target: source == before[1] and target.startswith("perth"), 1)
    chat(sim, 10)
    sim.finish()

    assert [sim.stage(stage) == name for stage, name in enumerate(before)] == [True, False, True, True]


def test_a_path_that_was_slow_before_its_ring_took_it_is_left_too():
    sim = cluster(40e-6, spares=2)
    sim.run_for(5)
    slow = sim.stage(1), min(name for name in sim.workers if name[:5] == "perth" and name != sim.stage(2))
    lengthen(sim, lambda *path: path == slow, 0.6)
    sim.crash(sim.stage(2))
    sim.run_until(lambda: (sim.stage(1), sim.stage(2)) == slow, limit_s=5)

    sim.run_until(lambda: (sim.stage(1), sim.stage(2)) != slow, limit_s=15)


def test_a_spare_in_another_city_will_do_for_a_path_that_takes_seconds():
    sim = cluster(40e-6, spares=0)
    sim.start_worker("sydney-spare", "sydney")
    sim.run_for(5)
    slow_a_path(sim, most_s=3)
    chat(sim, 10)

    sim.run_until(lambda: "sydney-spare" in workers(sim), limit_s=25)


@pytest.mark.parametrize("standby", [False, True])
def test_a_slow_route_between_two_whole_cities_replaces_nothing(standby):
    sim = cluster(40e-6, standby=standby)
    sim.run_for(5)
    before, cities = generations(sim), set(CITIES[1:3])
    lengthen(sim, lambda *path: {name.split("-")[0] for name in path} == cities, 1.5)
    chat(sim, 5)
    sim.finish()

    assert generations(sim) == before


def test_a_thin_link_that_a_long_prompt_fills_replaces_nothing():
    profile = Profile(hops_ms=(20, 50, 60, 30), link_mbit_s=1, layer_step_ms=3, layer_row_us=40)
    # A simulated heartbeat cannot pass a batch, as a real one does.
    sim = cluster(profile=profile, checkpoint=tiny_checkpoint(context=4096), poison=False, suspect_after_s=3)
    sim.run_for(5)
    before = generations(sim)
    for tokens in (3000, 3000, *[1500] * 8):
        sim.submit_job(job(sim.rng, "a", tokens, 4))
    sim.finish()

    assert generations(sim) == before


@pytest.mark.parametrize("hop", range(4))
def test_a_twin_with_a_slow_path_is_kept_free_of_streams_even_with_no_spare(hop):
    sim = busy_twins(max_tokens=120, spares=0)
    before = generations(sim)
    slow_a_path(sim, hop, most_s=0.2)
    sim.run_for(5)
    for _ in range(100):
        assert placed(sim) == [0, len(sim.streams)]
        sim.run_for(0.1)

    assert_unnoticed(sim, longest_gap_s=1.2)
    assert generations(sim) == before


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-1"])
def test_a_first_stage_that_is_far_from_either_gateway_is_replaced_once(gateway):
    sim = cluster(40e-6, spares=0, gateway_count=2)
    sim.start_worker("brisbane-spare", "brisbane")
    sim.run_for(15)
    ends = {gateway, sim.stage(0)}
    lengthen(sim, lambda *path: set(path) == ends, 2)
    sim.run_until(lambda: sim.stage(0) == "brisbane-spare", limit_s=20)
    moved = generations(sim)

    sim.run_for(100)

    assert generations(sim) == moved
