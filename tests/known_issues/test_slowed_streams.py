"""Streams whose tokens a tenant's limit holds back."""

import pytest

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tests.known_issues.marks import known_issue
from tools.simulator import Simulation, nodes
from tools.simulator.models import tiny_checkpoint


@pytest.mark.long
@known_issue("H1091")
def test_a_slowed_stream_that_has_been_computed_outlives_its_coordinator_and_its_ring(monkeypatch):
    monkeypatch.setattr(nodes._Unmetered, "let_through", lambda _, tokens: min(tokens, int(sim.clock.now_s)))
    sim = Simulation(
        stages=1,
        spares=0,
        gateway_count=2,
        front_count=1,
        speculation=SpeculationConfig("off"),
        checkpoint=tiny_checkpoint(1024),
    )
    stream = sim.submit_job(Job("a", (1, 2, 3), 100, Sampling(1)), 0, retries=False)
    sim.run_for(20)
    (coordinator,) = (name for name, each in sim.gateways.items() if each._readers)

    sim.crash(sim.stage(0))
    sim.crash(coordinator)
    sim.finish()

    assert not stream.failures
