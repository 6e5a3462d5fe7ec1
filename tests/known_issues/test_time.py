"""Promises of time that are missed, in virtual time."""

from random import Random

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator.test_overload import cluster, job, wait_s
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


@known_issue("T1")
def test_a_request_that_is_accepted_behind_long_answers_waits_no_longer_than_the_bound():
    sim, rng = cluster(0.008, max_queue_s=10, capacity_pages=8000, poison=False), Random(0)
    streams = [sim.submit_job(job(rng, "a", 10, 400), number / 4, retries=False) for number in range(320)]
    sim.run_for(80 + 2 * sim.max_queue_s)

    assert all(each.tokens or each.failures for each in streams)
    assert max(wait_s(each) for each in streams if each.tokens) < 2 * sim.max_queue_s




@known_issue("T4")
def test_a_stage_lost_in_a_flood_stalls_streams_no_longer_than_at_another_time():
    """No page survives the stage, as with a model whose pages are cheaper to compute than to keep."""
    sim = cluster(0.008, max_queue_s=10, capacity_pages=8000, spares=0, disk_bytes=0, poison=False)
    rng = Random(0)
    for number in range(100):
        sim.submit_job(job(rng, f"t{int(40 * rng.random() ** 3)}", 238, 128), float(number), retries=False)
    sim.run_for(100)
    running = {each: len(each.tokens) for each in sim.streams if each.tokens and not each.ended()}
    sim.crash(name := sim.stage(2))
    sim.restart(name)
    sim.run_for(12)

    assert all(each.ended() or len(each.tokens) > before + 1 for each, before in running.items())
