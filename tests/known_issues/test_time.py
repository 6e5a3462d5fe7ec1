"""Promises of time that are missed, in virtual time."""

from random import Random

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.test_overload import cluster, completed_per_s, job, longest_gap_s
from tests.simulator.test_slack import CAPACITY, assert_recovers_in_time, cold_cluster, offer
from tools.simulator.models import tiny_checkpoint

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


@known_issue("T6")
def test_two_faults_just_after_a_recovery_stall_none_of_300_streams_for_over_22_seconds():
    sim = cluster(55e-6, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False, disk_bytes=0)
    rng = Random(0)
    streams = [sim.submit_job(job(rng, f"t{n % 40}", 560, 400), n / 30) for n in range(300)]

    def recover() -> None:
        sim.run_for(2.5)
        before = {each: len(each.tokens) for each in streams}
        sim.run_until(lambda: all(len(each.tokens) > count for each, count in before.items()))

    sim.run_for(16)
    sim.crash(sim.stage(1))
    recover()
    sim.run_until(lambda: sum(each.arrivals_s[-8] < sim.clock.now_s - 5 for each in streams) <= 6)
    sim.crash(sim.stage(3))
    sim.run_for(2.6)
    sim.crash(sim.stage(0))
    recover()

    assert longest_gap_s(streams) <= 22
