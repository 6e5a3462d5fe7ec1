"""Promises of time that are missed, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.test_overload import completed_per_s
from tests.simulator.test_slack import CAPACITY, cold_cluster, offer

pytestmark = pytest.mark.long


@known_issue("T4")
def test_a_ring_whose_pages_are_kept_nowhere_completes_most_of_its_capacity_in_a_flood():
    sim = cold_cluster()
    began_s = sim.clock.now_s
    offer(sim, 2, 60)
    sim.run_for(60)

    assert completed_per_s(sim, began_s, began_s + 60) > 0.85 * CAPACITY


@known_issue("T4")
def test_a_stage_lost_while_a_backlog_is_worked_off_stalls_streams_no_longer_than_at_another_time():
    sim = cold_cluster(max_queue_s=300)
    streams = offer(sim, 100, 1.5)
    sim.run_for(40)
    running = {each: len(each.tokens) for each in streams if each.tokens and not each.ended()}
    sim.crash(name := sim.stage(2))
    sim.restart(name)
    sim.run_for(12)

    assert all(each.ended() or len(each.tokens) > before + 1 for each, before in running.items())
