"""A flood of tenants that each ask once does not keep out a short prompt."""

import pytest

from tests.simulator.floods import cold_cluster
from tests.simulator.load import cluster, job
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@pytest.mark.parametrize("count", [1, 8])
def test_a_light_tenant_starts_behind_any_number_of_strangers(count):
    sim = cold_cluster(max_queue_s=3000, checkpoint=tiny_checkpoint(1024))
    for number in range(700):
        sim.submit_job(job(sim.rng, f"stranger {number}", 60, 600), number / 50, retries=False)
    chats = [sim.submit_job(job(sim.rng, f"light {n}", 20, 8), 12 + n / 100) for n in range(count)]
    sim.run_for(30)

    assert all(each.tokens for each in chats)


def test_tenants_that_are_known_to_ask_seldom_are_served_as_a_flood_of_strangers_begins():
    sim = cluster(0.001, max_queue_s=10, capacity_pages=8000, spares=0, disk_bytes=0, poison=False)
    quiet = [
        sim.submit_job(job(sim.rng, f"q{n % 2}", 20, 120), 15 * (n // 2), retries=False) for n in range(4)
    ]
    for number in range(200):
        sim.submit_job(job(sim.rng, f"stranger {number}", 100, 120), 5 + number / 20, retries=False)
    sim.run_for(20)

    assert all(each.tokens for each in quiet)
