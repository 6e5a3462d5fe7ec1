"""What one tenant can cost the others, in virtual time."""

import pytest

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from tests.known_issues.marks import known_issue
from tests.simulator.fragile import FATAL_SEED, fragile_cluster
from tools.simulator.nodes import cell_of

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("H414")
def test_a_harmful_job_kills_no_more_stages_among_three_cells_than_in_one() -> None:
    sim, dead = fragile_cluster(cells=3, stages=2, spares=0, gateway_count=2, front_count=1)
    harmful = sim.submit_job(Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED)))

    sim.run_until(lambda: harmful.failures, limit_s=300)

    assert len(dead) <= 5, sorted(cell_of(each.name) for each in dead)
