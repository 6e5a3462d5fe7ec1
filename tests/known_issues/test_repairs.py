"""A stage that is replaced, and should not be."""

from random import Random

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster

pytestmark = [pytest.mark.long, pytest.mark.untimed]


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
