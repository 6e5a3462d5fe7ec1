"""A flood is refused before its 200, and a tenant only for its own delay."""

import pytest

from relay.testbed.profile import Profile
from tests.simulator.floods import (
    assert_no_error_after_a_200,
    assert_refuses_only_as_full_and_in_time,
    audits_flood,
    cold_cluster,
    flood,
)
from tests.simulator.load import cluster, ended_after_s, job
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_flood_of_a_ring_with_no_pages_kept_is_refused_before_its_200():
    flood(sim := cold_cluster(), 60, 40)

    assert_no_error_after_a_200(sim, 70)


def test_long_answers_that_three_gateways_accept_are_served():
    flood(sim := cold_cluster(gateway_count=3), 20, 200)

    assert_no_error_after_a_200(sim, 100)


def test_one_gateway_serves_all_that_it_accepts_of_the_audits_flood():
    assert_no_error_after_a_200(audits_flood(0, 15), 55)


def test_a_tenant_that_asks_every_ten_seconds_is_served_as_a_flood_begins():
    sim = audits_flood(2, 11)

    assert [bool(each.tokens) for each in sim.streams if each.job.tenant == "quiet"] == [True, True]


def test_three_gateways_serve_all_that_they_accept_as_it_begins():
    sim = audits_flood(0, 7, gateway_count=3)

    assert_no_error_after_a_200(sim, 55)


def test_light_tenants_are_not_refused_beside_a_flood_of_long_answers():
    sim = cold_cluster(checkpoint=tiny_checkpoint(1024))
    for number in range(300):
        sim.submit_job(job(sim.rng, "hog", 20, 600), number / 10, retries=False)
    chats = [sim.submit_job(job(sim.rng, f"t{n}", 100, 8), 25 + n / 10, retries=False) for n in range(6)]
    sim.run_for(35)

    assert all(each.tokens for each in chats)


def test_a_flood_of_long_answers_is_refused_before_its_200_or_served():
    sim = cluster(
        0.0002, max_queue_s=10, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False
    )
    for number in range(700):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 8, 1000), number / 35, retries=False)
    sim.run_for(24)

    assert_no_error_after_a_200(sim, 300)


@pytest.mark.parametrize("seed", [5, 0, 6])
def test_three_gateways_serve_all_that_they_accept_for_a_ring_with_short_hops(seed):
    profile = Profile(hops_ms=(10, 25, 30, 15), layer_step_ms=1.5, layer_row_us=400)

    assert_no_error_after_a_200(audits_flood(seed, 26, gateway_count=3, profile=profile), 150)


def test_refusals_come_in_time_from_a_gateway_that_keeps_pausing_for_a_moment():
    sim = cold_cluster()
    process = sim.gateways["gateway-0"].process
    for second in range(20):
        sim.clock.after(second, process.pause)
        sim.clock.after(second + 0.25, process.resume)
    for number in range(80):
        sim.submit_job(job(sim.rng, f"t{number}", 100, 2), 0.5, retries=False)
    sim.run_for(20)

    assert_refuses_only_as_full_and_in_time(sim, least_served=20)
    assert min(ended_after_s(sim.streams)) > sim.max_queue_s - 0.5
