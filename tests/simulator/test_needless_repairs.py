"""A repair that did not help is not made again, and one that is needed is made as soon as ever."""

from functools import partial
from random import Random

import pytest

from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import CITIES
from tests.simulator.false_alarms import after_false_alarms, pause
from tests.simulator.load import cluster, job
from tests.simulator.stories import assert_unnoticed
from tests.simulator.twins import slow_down
from tools.simulator import Simulation
from tools.simulator.liveness import LivenessRun

pytestmark = pytest.mark.long


def with_one_spare(**settings) -> Simulation:
    sim = cluster(40e-6, spares=0, **settings)
    sim.start_worker("brisbane-spare", "brisbane")
    sim.run_for(15)
    return sim


def repairs_in(sim: Simulation, duration_s: int) -> int:
    generations = set()
    for _ in range(5 * duration_s):
        generations.add(sim.plans[0].generation)
        sim.run_for(0.2)
    return len(generations) - 1


def starve(sim: Simulation) -> None:
    rng = Random(1)

    def cycle(process):
        process.pause()
        sim.clock.after(pause_s := rng.uniform(0, 1), process.resume)
        sim.clock.after(pause_s + 1, partial(cycle, process))

    for worker in sim.workers.values():
        sim.clock.after(rng.random(), partial(cycle, worker.process))
    sim.submit_job(job(rng, "a", 20, 400), retries=False)


def lengthen_a_route(sim: Simulation, gateway: str, extra_s=lambda: 0.04) -> None:
    """No token takes it."""
    arrival_s, ends = sim.network.arrival_s, {gateway, sim.stage(2)}
    sim.network.arrival_s = lambda a, b, size: arrival_s(a, b, size) + extra_s() * ({a.name, b.name} == ends)


@pytest.mark.parametrize("gateways", [1, 3])
def test_machines_that_all_keep_pausing_cost_one_repair_at_most(gateways):
    sim = with_one_spare(gateway_count=gateways)
    starve(sim)
    assert repairs_in(sim, 150) <= 1


@pytest.mark.parametrize(("gateways", "gateway"), [(1, 0), (2, 0), (2, 1)])
def test_a_longer_route_from_a_gateway_costs_no_repair(gateways, gateway):
    sim = with_one_spare(gateway_count=gateways)
    lengthen_a_route(sim, f"gateway-{gateway}")
    assert repairs_in(sim, 150) == 0


def test_two_gateways_that_disagree_about_a_stage_do_not_undo_each_others_moves():
    """To one of them it seems to keep pausing. Only the elected one acts on such an opinion."""

    def repairs(gateway: str) -> int:
        sim, rng = with_one_spare(gateway_count=2), Random(1)
        lengthen_a_route(sim, gateway, lambda: rng.uniform(0, 0.15))
        return repairs_in(sim, 150)

    assert sorted(map(repairs, ["gateway-0", "gateway-1"])) == [0, 1]


@pytest.mark.parametrize("deaf", ["gateway-0", "gateway-1"])
def test_a_gateway_that_hears_no_worker_keeps_no_straggler_in_its_place(deaf):
    sim = cluster(40e-6, gateway_count=2)
    sim.run_for(5)
    sim.network.cut((name, deaf) for name in sim.workers)
    sim.network.impairments[name := sim.stage(2)] = Impairment(delay_s=0.3)
    sim.run_until(lambda: sim.stage(2) != name, limit_s=10)


def test_a_link_that_flaps_between_two_cities_costs_one_repair_at_most():
    sim = cluster(40e-6)
    sim.run_for(15)
    link = [*sim.between_cities(*CITIES[1:3]), *sim.between_cities(*reversed(CITIES[1:3]))]
    for start_s in range(1, 150, 4):
        sim.clock.after(start_s, partial(sim.network.cut, link))
        sim.clock.after(start_s + 1, partial(sim.network.mend, link))
    assert repairs_in(sim, 150) <= 1


def test_a_stage_stops_going_home_to_a_machine_that_keeps_pausing():
    sim = with_one_spare()
    name = sim.stage(2)
    for start_s in range(1, 300, 25):
        sim.clock.after(start_s, partial(pause, sim, name, 2.5))
    assert repairs_in(sim, 300) <= 3  # Away, home, and away for good.


def test_a_stage_that_is_slow_on_any_machine_is_moved_ever_more_seldom():
    sim = cluster(40e-6, spares=2)
    sim.run_for(5)
    for name in (name for name in sim.workers if name.startswith("perth")):
        slow_down(sim, name, for_s=100)
    for number in range(75):
        sim.submit_job(job(sim.rng, "a", 20, 40), 1.3 * number)
    assert repairs_in(sim, 100) == 2


@pytest.mark.parametrize("stage", range(4))
def test_after_false_alarms_a_stage_that_loses_power_is_still_replaced_within_three_seconds(stage):
    sim = cluster(40e-6, spares=2)
    sim.run_for(5)
    for other in {0, 1, 2, 3} - {stage}:
        pause(sim, name := sim.stage(other), 2.5)
        sim.run_for(5)
        assert sim.stage(other) != name
    stream = sim.submit_job(job(sim.rng, "a", 20, 40))
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(stage), power_loss=True)

    assert_unnoticed(sim, longest_gap_s=3)


def test_a_stage_that_is_killed_is_replaced_as_soon_as_ever_though_it_has_caused_false_alarms():
    sim = after_false_alarms()

    sim.crash(sim.stage(2))

    assert_unnoticed(sim, longest_gap_s=2.5)


def test_deaf_spares_are_not_tried_in_turn_for_ever_while_another_ring_serves():
    assert LivenessRun(20007).play().answers


@pytest.mark.parametrize("power_loss", [False, True])
def test_a_stage_that_is_lost_just_after_a_false_alarm_goes_back_to_the_partner_with_its_pages(power_loss):
    sim = cluster(40e-6)
    sim.run_for(5)
    sim.submit_job(job(sim.rng, "a", 200, 80))
    pause(sim, partner := sim.stage(0), 2)
    sim.run_for(5)
    assert sim.stage(0) != partner

    sim.crash(lost := sim.stage(0), power_loss=power_loss)
    sim.run_until(lambda: sim.stage(0) != lost)

    assert sim.stage(0) == partner
