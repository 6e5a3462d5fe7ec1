"""A request that the limit for recovery will hold back too long is refused at once, and not after its 200."""

import pytest

from tests.simulator.floods import assert_few_end_late, audits_flood, cold_cluster, flood, under_way
from tests.simulator.load import cluster, job
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_flood_of_a_ring_with_no_pages_kept_is_refused_at_once():
    flood(sim := cold_cluster(), 60, 40)

    assert_few_end_late(sim, 70)


def test_requests_that_are_accepted_just_before_the_limit_comes_are_served():
    flood(sim := cold_cluster(gateway_count=3), 20, 200)

    assert_few_end_late(sim, 0)


def test_a_request_that_had_a_place_as_it_came_does_not_lose_it_to_the_reserve():
    assert_few_end_late(audits_flood(0, 15), 55)


def test_a_tenant_that_asks_every_ten_seconds_is_served_as_a_flood_begins():
    sim = audits_flood(2, 11)

    assert [bool(each.tokens) for each in sim.streams if each.job.tenant == "quiet"] == [True, True]


def test_three_gateways_see_a_flood_begin_as_soon_as_one_would():
    sim = audits_flood(0, 7, gateway_count=3)

    assert_few_end_late(sim, 55)
    assert len(under_way(sim)) < 80  # The limit is 59.


def test_light_tenants_are_not_refused_while_the_reserve_is_about_to_come_free():
    sim = cold_cluster(checkpoint=tiny_checkpoint(1024))
    for number in range(300):
        sim.submit_job(job(sim.rng, "hog", 20, 600), number / 10, retries=False)
    chats = [sim.submit_job(job(sim.rng, f"t{n}", 100, 8), 25 + n / 10, retries=False) for n in range(6)]
    sim.run_for(35)

    assert all(each.tokens for each in chats)


def test_a_flood_of_long_answers_is_refused_at_once_when_no_place_will_come_free():
    sim = cluster(
        0.0002, max_queue_s=10, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False
    )
    for number in range(700):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 8, 1000), number / 35, retries=False)
    sim.run_for(24)

    assert_few_end_late(sim, 300)


def test_a_longer_bound_lets_no_more_streams_keep_places_beyond_the_limit():
    sim, most = audits_flood(0, 20, until_begun=False, max_queue_s=28), 0
    for _ in range(20):  # The limit goes with the flood.
        sim.run_for(1)
        most = max(most, len(under_way(sim)))

    assert most < 70  # The limit is 59.
