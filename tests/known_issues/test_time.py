"""Promises of time that are missed, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.floods import (
    CAPACITY,
    assert_recovers_in_time,
    audits_flood,
    cold_cluster,
    flood,
    offer,
)
from tests.simulator.load import cluster, completed_per_s, job
from tests.simulator.twins import twins_gap_s

pytestmark = [pytest.mark.long, pytest.mark.untimed]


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


@known_issue("T3")
def test_twins_keep_every_gap_of_300_streams_within_a_second_on_slower_machines():
    assert twins_gap_s(row_us=520) <= 1


@known_issue("T11")
def test_tenants_that_ask_once_are_served_as_a_flood_begins_on_a_ring_with_no_pages_kept():
    sim = cold_cluster()
    quiet = [sim.submit_job(job(sim.rng, f"quiet {n}", 120, 40), 4 + 2 * n, retries=False) for n in range(6)]
    flood(sim, 120, 40)

    assert all(each.tokens for each in quiet)


@known_issue("T11")
def test_a_quiet_tenant_is_served_in_a_flood_though_it_once_asked_twice_in_a_row():
    sim = audits_flood(0, 21, until_begun=False)
    sim.submit_job(job(sim.rng, "quiet", 238, 128), 11.4, retries=False)
    sim.run_until(lambda: all(each.tokens or each.failures for each in sim.streams))

    assert all(each.tokens for each in sim.streams if each.job.tenant == "quiet")


@known_issue("T3")
def test_a_hiccup_of_busy_twins_hedges_at_most_one_stream_in_a_hundred():
    sim = cluster(0.0004, standby=True, max_queue_s=10, capacity_pages=20_000, poison=False)
    for number in range(140):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 238, 128), number / 14, retries=False)
    sim.run_for(8)
    (process := sim.workers[sim.stage(2)].process).pause()
    sim.run_for(0.35)
    process.resume()
    sim.run_for(2)

    assert sim.gateways["gateway-0"].placement_counts.hedges <= 0.01 * len(sim.streams)
