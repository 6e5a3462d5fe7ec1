"""A request that the limit for recovery will hold back too long is refused at once, and not after its 200."""

from random import Random

import pytest

from tests.simulator.test_overload import cluster, job
from tests.simulator.test_queue_bound import ended_after_s
from tests.simulator.test_slack import cold_cluster, under_way
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def assert_few_end_late(sim: Simulation, least_served: int) -> None:
    served, late = sum(bool(each.tokens) for each in sim.streams), len(ended_after_s(sim.streams))
    assert late <= 0.01 * (served + late) and served >= least_served


def flood(sim: Simulation, prompt_tokens: int, output_tokens: int) -> None:
    rng = Random(0)
    for number in range(400):
        tenant = f"t{int(40 * rng.random() ** 3)}"
        sim.submit_job(job(rng, tenant, prompt_tokens, output_tokens), number / 13, retries=False)
    sim.run_for(31)


def test_a_flood_of_a_ring_with_no_pages_kept_is_refused_at_once():
    flood(sim := cold_cluster(), 60, 40)

    assert_few_end_late(sim, 70)


def test_requests_that_are_accepted_just_before_the_limit_comes_are_served():
    flood(sim := cold_cluster(gateway_count=3), 20, 200)

    assert_few_end_late(sim, 0)


def audits_flood(seed: int, for_s: float, *, until_begun: bool = True, **settings) -> Simulation:
    """As the audit's `flood-cold`. By default it returns when every request has begun or ended."""
    usual = {"max_queue_s": 10, "capacity_pages": 20_000, "spares": 0, "disk_bytes": 0, "poison": False}
    sim, rng = cluster(0.0004, seed=seed, **usual | settings), Random(seed)
    at_s = quiet_s = 0.0
    while (at_s := at_s + rng.expovariate(24)) < for_s:
        (rank,) = rng.choices(range(40), [1 / (rank + 1) for rank in range(40)])
        sim.submit_job(job(rng, f"t{rank}", 238, 128), at_s, retries=False)
        if at_s >= quiet_s:
            sim.submit_job(job(rng, "quiet", 238, 128), at_s, retries=False)
            quiet_s += 10
    if until_begun:
        sim.run_until(lambda: all(each.tokens or each.failures for each in sim.streams))
    return sim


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
