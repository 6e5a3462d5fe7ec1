"""With no partner, a stall can pass its bound of 5 s and 1.3 times the lost rows' work."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.floods import assert_recovers_in_time, cold_cluster
from tests.simulator.load import job

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T30")
def test_a_stage_lost_in_a_flood_of_long_answers_is_recovered_in_time():
    sim = cold_cluster()
    for number in range(600):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 10, 200), number / 10, retries=False)
    sim.run_for(60)

    assert_recovers_in_time(sim)
