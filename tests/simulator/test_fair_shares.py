"""A flood keeps a ring working, and delays only the tenants that cause it."""

from statistics import median

import pytest
from msgspec.structs import replace

from tests.simulator.floods import (
    CAPACITY,
    audits_flood,
    cold_cluster,
    flood,
    offer,
)
from tests.simulator.load import cluster, completed_per_s, job, wait_s
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_ring_whose_pages_are_kept_nowhere_completes_most_of_its_capacity_in_a_flood():
    sim = cold_cluster()
    began_s = sim.clock.now_s
    offer(sim, 2, 60)
    sim.run_for(60)

    assert completed_per_s(sim, began_s, began_s + 60) > 0.85 * CAPACITY


def test_a_ring_serves_all_that_it_can_again_after_a_flood():
    sim = cold_cluster()
    offer(sim, 4, 20)
    sim.run_for(20)
    calm = offer(sim, 0.6, 50)
    sim.finish()

    assert all(each.tokens and wait_s(each) < 2 for each in calm if each.sent_s > calm[0].sent_s + 30)


def test_clients_that_ask_again_and_again_do_not_keep_a_ring_overloaded():
    sim = cold_cluster()
    offer(sim, 4, 8, retries=True)
    sim.run_for(8)
    calm = offer(sim, 0.5, 90, retries=True)
    sim.finish()

    assert not any(each.failures for each in calm[-20:])


def test_a_tenant_that_seldom_asks_is_served_in_a_flood_of_many_tenants():
    sim = cold_cluster()
    offer(sim, 6, 60)  # In its first seconds, every tenant has asked as seldom as any other.
    quiet = [sim.submit_job(job(sim.rng, "quiet", 60, 40), 15 + 10 * n, retries=False) for n in range(5)]
    sim.finish()

    assert all(each.tokens and wait_s(each) < 10 for each in quiet)


def test_tenants_whose_long_answers_fill_a_ring_keep_no_other_from_starting():
    sim = cold_cluster(checkpoint=tiny_checkpoint(1024))
    for number in range(300):
        sim.submit_job(job(sim.rng, f"hog{number % 2}", 60, 600), number / 10, retries=False)
    other = sim.submit_job(job(sim.rng, "other", 60, 40), after_s=25, retries=False)
    sim.run_for(30)

    assert other.tokens


def test_a_prompt_that_takes_longer_than_the_bound_is_served_in_a_flood_and_keeps_no_chat_out():
    sim = cold_cluster(checkpoint=tiny_checkpoint(4096))
    chats = offer(sim, 4, 60)
    long = sim.submit_job(job(sim.rng, "agent", 3500, 60), after_s=15, retries=False)
    sim.finish()

    assert long.tokens == sim.unsplit(long.job)
    assert (
        sum(long.arrivals_s[0] < each.arrivals_s[0] < long.arrivals_s[-1] for each in chats if each.tokens)
        > 10
    )


def test_a_gateways_backlog_is_not_held_back_for_good_beside_a_gateway_that_sees_no_overload():
    sim = cold_cluster(max_queue_s=3000, gateway_count=2)

    def ask(gateway: str, after_s: float = 0) -> Stream:
        asked, at_s = job(sim.rng, gateway, 60, 40), sim.clock.now_s + after_s
        return Stream(asked, sim.clock, lambda: sim.gateways[gateway], at_s, retries=False)

    clients = [ask("gateway-0", number / 3) for number in range(35)]
    burst = [ask("gateway-1", 20 + number / 300) for number in range(450)]
    for _ in range(120):
        sim.run_for(1)
        clients = [ask("gateway-0") if each.ended() else each for each in clients]

    assert sum(each.ended() for each in burst) > 60


@pytest.mark.parametrize(("hogs", "holds_one"), [(1, True), (2, True), (12, False), (12, True)])
def test_a_light_tenant_starts_beside_any_number_of_hogs_and_beside_a_stream_of_its_own(hogs, holds_one):
    sim = cold_cluster(checkpoint=tiny_checkpoint(1024))
    if holds_one:
        sim.submit_job(job(sim.rng, "light", 20, 600))
    for number in range(400):
        sim.submit_job(job(sim.rng, "hog0", 20, 600), number / 10, retries=False)
    for number in range(30 * (hogs - 1)):
        sim.submit_job(
            job(sim.rng, f"hog{1 + number % (hogs - 1)}", 20, 600), 20 + number / 20, retries=False
        )
    chats = [sim.submit_job(job(sim.rng, "light", 20, 8), 25 + 4 * n, retries=False) for n in range(3)]
    sim.run_for(40)

    assert all(each.tokens and wait_s(each) < 4 for each in chats)


def test_tenants_that_ask_once_are_served_as_a_flood_begins_on_a_ring_with_no_pages_kept():
    sim = cold_cluster()
    quiet = [sim.submit_job(job(sim.rng, f"quiet {n}", 120, 40), 4 + 2 * n, retries=False) for n in range(6)]
    flood(sim, 120, 40)

    assert all(each.tokens for each in quiet)


def test_a_quiet_tenant_is_served_in_a_flood_though_it_once_asked_twice_in_a_row():
    sim = audits_flood(0, 21, until_begun=False)
    sim.submit_job(job(sim.rng, "quiet", 238, 128), 11.4, retries=False)
    sim.run_until(lambda: all(each.tokens or each.failures for each in sim.streams))

    assert all(each.tokens for each in sim.streams if each.job.tenant == "quiet")


def test_a_tenant_that_asks_twice_a_second_starts_at_once_beside_anothers_700_long_answers():
    sim = cluster(
        0.0004, checkpoint=tiny_checkpoint(1024), capacity_pages=40_000, spares=0, disk_bytes=0, poison=False
    )
    for _ in range(700):
        sim.submit_job(job(sim.rng, "hog", 10, 600), 0, retries=False)
    others = [sim.submit_job(job(sim.rng, "other", 238, 40), 1 + n / 2, retries=False) for n in range(8)]
    sim.run_for(7)

    assert all(each.tokens and wait_s(each) <= 2 for each in others)


@pytest.mark.parametrize("seed", range(4))
def test_a_tenant_that_asks_every_ten_seconds_is_served_as_a_flood_begins_through_three_gateways(seed):
    sim = audits_flood(seed, 11, gateway_count=3)

    assert [bool(each.tokens) for each in sim.streams if each.job.tenant == "quiet"] == [True, True]


def test_a_tenant_that_has_been_served_before_waits_no_longer_than_the_strangers_who_flood():
    sim = cluster(0.001, max_queue_s=3000, capacity_pages=8000, spares=0, disk_bytes=0, poison=False)
    known = [sim.submit_job(job(sim.rng, "known", 100, 20), at_s, retries=False) for at_s in (0, 10)]
    strangers = [sim.submit_job(job(sim.rng, f"stranger {n}", 100, 20), 5 + n / 20) for n in range(400)]
    sim.run_until(lambda: known[1].tokens)

    assert not any(each.tokens for each in strangers if each.sent_s > known[1].sent_s + 0.5)


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("prompt_tokens", [40, 400, 2100])
def test_tenants_that_wait_are_served_in_proportion_to_their_weights(prompt_tokens, gateways):
    settings = {"checkpoint": tiny_checkpoint(4096), "capacity_pages": 8000, "max_queue_s": 3000}
    sim = cluster(0.002 if prompt_tokens < 2048 else 0.0003, gateway_count=gateways, poison=False, **settings)
    gold, plain = (
        [sim.submit_job(replace(job(sim.rng, tenant, prompt_tokens, 4), weight=weight)) for _ in range(100)]
        for tenant, weight in (("gold", 3), ("plain", 1))
    )
    sim.run_until(lambda: sum(bool(each.tokens) for each in gold) >= 60)

    assert 16 <= sum(bool(each.tokens) for each in plain) <= 24


@pytest.mark.parametrize("least", [1, 0.01])
def test_tenants_that_fill_a_ring_with_streams_get_tokens_in_proportion_to_their_weights(least):
    sim = cluster(0.004, capacity_pages=8000, max_queue_s=3000, spares=0, disk_bytes=0, poison=False)
    gold, plain = (
        [sim.submit_job(replace(job(sim.rng, tenant, 4, 60), weight=weight)) for _ in range(700)]
        for tenant, weight in (("gold", 4 * least), ("plain", least))
    )
    sim.run_for(60)

    tokens = [sum(len(each.tokens) for each in own) for own in (gold, plain)]
    assert 3.2 < tokens[0] / tokens[1] < 4.8 and not all(each.tokens for each in gold)


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize(("prompt_tokens", "per_s"), [(60, 12), (4, 1000)])
def test_a_flooded_ring_keeps_its_median_stream_near_the_least_speed(prompt_tokens, per_s, gateways):
    """Without it, these streams have 2.4 tokens a second, or far fewer."""
    sim = cold_cluster(max_queue_s=300, min_stream_speed=3.5, gateway_count=gateways)
    for number in range(600):
        sim.submit_job(job(sim.rng, f"t{number % 20}", prompt_tokens, 60), number / per_s, retries=False)
    sim.run_for(60)

    ended = [each.arrivals_s for each in sim.streams if len(each.tokens) == 60]
    assert median(59 / (each[-1] - each[0]) for each in ended) > 0.9 * 3.5 and len(ended) > 50
