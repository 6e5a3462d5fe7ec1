"""One tenant's flood delays another, in virtual time."""

import pytest

from tests.known_issues.marks import known_issue
from tests.simulator import chats as progress
from tests.simulator.load import cluster, job, wait_s
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T20")
def test_a_tenant_that_asks_twice_a_second_starts_at_once_beside_anothers_700_long_answers():
    sim = cluster(
        0.0004, checkpoint=tiny_checkpoint(1024), capacity_pages=40_000, spares=0, disk_bytes=0, poison=False
    )
    for _ in range(700):
        sim.submit_job(job(sim.rng, "hog", 10, 600), 0, retries=False)
    others = [sim.submit_job(job(sim.rng, "other", 238, 40), 1 + n / 2, retries=False) for n in range(8)]
    sim.run_for(7)

    assert all(each.tokens and wait_s(each) <= 2 for each in others)


@known_issue("T22")
def test_no_chat_waits_long_behind_a_prompt_that_needs_most_of_the_cache():
    sim = progress.cluster(capacity_pages=160)
    progress.submit(sim, "writer", 10, 150)
    progress.submit(sim, "agent", 2520, 20, after_s=2.5)
    small = progress.chats(sim, 30)

    sim.finish()

    assert progress.longest_wait_s(small) <= 15
