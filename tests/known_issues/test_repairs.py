"""Rings that are not mended although they should be, and stages that are replaced although they are sound."""

from functools import partial
from random import Random

import pytest

from relay.gateway.api.admission import AdmissionControl
from relay.ring.messages import Cost
from relay.worker.modelled_cost import ModelledCost
from tests.known_issues.marks import known_issue
from tests.simulator.test_overload import cluster, job

pytestmark = pytest.mark.long


def slow_a_path(sim):
    arrival_s, ends, began_s = sim.network.arrival_s, (sim.stage(1), sim.stage(2)), sim.clock.now_s

    def later_s(source, target, size):
        extra_s = min(20, (sim.clock.now_s - began_s) / 2)
        return arrival_s(source, target, size) + extra_s * ((source.name, target.name) == ends)

    sim.network.arrival_s = later_s


def slow_the_last_stage(sim):
    sim.workers[sim.stage(3)].runner._floor = ModelledCost(Cost(3, 0.04))


@known_issue("H10")
@pytest.mark.parametrize("slow", [slow_a_path, slow_the_last_stage])
def test_a_ring_that_crawls_beside_sound_spares_is_mended(slow):
    sim = cluster(40e-6)
    sim.run_for(2)
    generation = sim.plans[0].generation
    slow(sim)
    for number in range(50):
        sim.submit_job(job(sim.rng, f"t{number}", 20, 20), 1 + 4 * number, retries=False)
    sim.run_for(240)

    assert sim.plans[0].generation != generation


@known_issue("H10")
def test_a_ring_that_is_down_for_good_does_not_set_the_context():
    sim = cluster(40e-6, stages=1, rings=2, spares=0, pages_of=lambda name: 16 if name.endswith("1") else 32)
    sim.crash("sydney-0", power_loss=True)
    sim.run_for(75)

    assert AdmissionControl(sim.gateways["gateway-0"], 512).context == 256


@known_issue("H10")
def test_a_gateway_that_starts_beside_a_dead_ring_never_calls_it_healthy():
    sim = cluster(40e-6, spares=0)
    sim.run_for(2)
    sim.crash(sim.stage(2), power_loss=True)
    sim.run_for(10)
    sim.crash("gateway-0")
    sim.restart("gateway-0")

    for _ in range(100):
        sim.run_for(0.1)
        assert not sim.gateways["gateway-0"].ready


def starve(sim):
    rng = Random(1)

    def cycle(process):
        process.pause()
        sim.clock.after(pause_s := rng.uniform(0, 1), process.resume)
        sim.clock.after(pause_s + 1, partial(cycle, process))

    for worker in sim.workers.values():
        sim.clock.after(rng.random(), partial(cycle, worker.process))
    sim.submit_job(job(rng, "a", 20, 400), retries=False)


def lengthen_a_route(sim):
    """No token takes it."""
    arrival_s, ends = sim.network.arrival_s, {"gateway-0", sim.stage(2)}
    sim.network.arrival_s = lambda a, b, size: arrival_s(a, b, size) + 0.04 * ({a.name, b.name} == ends)


@known_issue("H11")
@pytest.mark.parametrize("cause", [starve, lengthen_a_route])
def test_sound_stages_are_not_replaced_again_and_again(cause):
    sim, generations = cluster(40e-6, spares=0), set()
    sim.start_worker("brisbane-spare", "brisbane")
    sim.run_for(15)
    cause(sim)
    for _ in range(750):
        generations.add(sim.plans[0].generation)
        sim.run_for(0.2)

    assert len(generations) <= 2
