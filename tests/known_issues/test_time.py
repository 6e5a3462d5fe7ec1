"""Promises of time that are missed, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster, job
from tests.simulator.twins import twins_gap_s

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T3")
def test_twins_keep_every_gap_of_300_streams_within_a_second_on_slower_machines():
    assert twins_gap_s(row_us=520) <= 1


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
