"""Stages that should be replaced and are not, and one that is and should not be."""

from random import Random

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster, job
from tests.simulator.twins import slow_down

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@pytest.mark.parametrize("stages", [(1,), pytest.param((1, 2), marks=known_issue("H545"))])
def test_stages_with_slow_processors_are_replaced(stages):
    sim = cluster(40e-6)
    sim.run_for(15)
    for name in (slow := [sim.stage(each) for each in stages]):
        slow_down(sim, name, for_s=40)
    for seed in range(4):
        sim.submit_job(job(Random(seed), "a", 20, 400), retries=False)

    sim.run_for(40)

    assert set(slow).isdisjoint(map(sim.stage, stages))


@known_issue("H545")
def test_a_stage_that_only_one_gateway_hears_badly_keeps_its_place():
    sim, rng = cluster(40e-6, gateway_count=3), Random(1)
    sim.run_for(15)
    arrival_s, ends = sim.network.arrival_s, {sim.etcd.planner.name, sim.stage(2)}
    generation = sim.plans[0].generation
    sim.network.arrival_s = lambda a, b, size: (
        arrival_s(a, b, size) + rng.uniform(0, 0.15) * ({a.name, b.name} == ends)
    )

    sim.run_for(60)

    assert sim.plans[0].generation == generation
