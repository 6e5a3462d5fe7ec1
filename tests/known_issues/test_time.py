"""Promises of time that are missed, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.test_overload import completed_per_s, job
from tests.simulator.test_slack import CAPACITY, assert_recovers_in_time, cold_cluster, offer

pytestmark = pytest.mark.long


@known_issue("T4")
def test_a_ring_whose_pages_are_kept_nowhere_completes_most_of_its_capacity_in_a_flood():
    sim = cold_cluster()
    began_s = sim.clock.now_s
    offer(sim, 2, 60)
    sim.run_for(60)

    assert completed_per_s(sim, began_s, began_s + 60) > 0.85 * CAPACITY


@known_issue("T4")
def test_a_stage_lost_under_300_dear_requests_stalls_streams_no_longer_than_under_cheap_ones():
    sim = cold_cluster(max_queue_s=300)
    offer(sim, 90, 1)
    sim.run_for(40)

    assert_recovers_in_time(sim)


@known_issue("T9")
def test_a_stage_lost_in_a_flood_of_long_answers_stalls_its_first_streams_no_longer_than_others():
    sim = cold_cluster()
    for number in range(600):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 10, 200), number / 10, retries=False)
    sim.run_for(60)

    assert_recovers_in_time(sim)
