"""An overloaded ring admits no more than it can recover in time, and only while it is overloaded."""

from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from tests.simulator.floods import (
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    ROW_S,
    assert_recovers_in_time,
    cold_cluster,
    offer,
    under_way,
)
from tests.simulator.load import cluster, job, longest_gap_s, wait_s
from tests.simulator.stories import pause
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_stage_lost_in_a_flood_stalls_streams_no_longer_than_at_another_time():
    sim = cluster(0.008, max_queue_s=10, capacity_pages=8000, spares=0, disk_bytes=0, poison=False)
    rng = Random(0)
    for number in range(100):
        sim.submit_job(job(rng, f"t{int(40 * rng.random() ** 3)}", 238, 128), float(number), retries=False)
    sim.run_for(100)

    assert_recovers_in_time(sim)


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("spare_has_pages", [False, True])
def test_a_spare_takes_over_a_flooded_ring_in_time_with_its_pages_or_without(spare_has_pages, gateways):
    sim = cold_cluster(spares=1, gateway_count=gateways)
    if not spare_has_pages:
        sim.crash(sim.plans[0].stages[2].spare.name)
    sim.run_for(8)
    streams = offer(sim, 4, 50)
    sim.run_for(35)
    sim.crash(sim.stage(2), power_loss=True)
    sim.finish()

    assert longest_gap_s(streams) < 12 and max(wait_s(each) for each in streams if each.tokens) < 15 + 12


def test_a_ring_that_held_less_for_a_flood_serves_all_that_it_can_again_afterwards():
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


def test_a_tenant_that_seldom_asks_is_served_in_a_flood_of_more_tenants_than_there_are_places():
    sim = cold_cluster()
    offer(sim, 6, 60)  # In its first seconds, every tenant has asked as seldom as any other.
    quiet = [sim.submit_job(job(sim.rng, "quiet", 60, 40), 15 + 10 * n, retries=False) for n in range(5)]
    sim.finish()

    assert all(each.tokens and wait_s(each) < 10 for each in quiet)


def test_tenants_whose_long_answers_fill_the_limit_keep_no_other_from_starting():
    sim = cold_cluster(checkpoint=tiny_checkpoint(1024))
    for number in range(300):
        sim.submit_job(job(sim.rng, f"hog{number % 2}", 60, 600), number / 10, retries=False)
    other = sim.submit_job(job(sim.rng, "other", 60, 40), after_s=25, retries=False)
    sim.run_for(30)

    assert other.tokens


def test_a_prompt_that_takes_longer_than_a_recovery_may_is_served_in_a_flood_and_keeps_no_chat_out():
    sim = cold_cluster(checkpoint=tiny_checkpoint(4096))
    chats = offer(sim, 4, 60)
    long = sim.submit_job(job(sim.rng, "agent", 3500, 60), after_s=15, retries=False)
    sim.finish()

    assert long.tokens == sim.unsplit(long.job)
    assert (
        sum(long.arrivals_s[0] < each.arrivals_s[0] < long.arrivals_s[-1] for each in chats if each.tokens)
        > 10
    )


def test_a_flood_that_is_queued_and_not_yet_refused_is_recovered_in_time_too():
    sim = cold_cluster(max_queue_s=3000)
    streams = offer(sim, 10, 60)
    sim.run_for(45)

    assert_recovers_in_time(sim)
    assert not any(each.failures for each in streams)


def test_a_stage_lost_while_a_backlog_is_worked_off_stalls_streams_no_longer_than_at_another_time():
    sim = cold_cluster(max_queue_s=300)
    offer(sim, 100, 1.5)
    sim.run_for(40)

    assert_recovers_in_time(sim)


def test_a_stage_lost_under_many_clients_that_each_wait_for_an_answer_is_recovered_in_time():
    sim = cold_cluster(max_queue_s=3000)
    clients = offer(sim, 100, 1.5)
    for _ in range(60):
        sim.run_for(1)
        clients = [sim.submit_job(job(sim.rng, "a", 60, 40)) if each.ended() else each for each in clients]

    assert_recovers_in_time(sim)


def test_a_backlog_that_grows_only_because_the_ring_holds_less_is_worked_off_at_full_speed():
    sim = cold_cluster(max_queue_s=3000)
    offer(sim, 100, 1.5)
    offer(sim, 0.72, 90)
    sim.run_for(20)
    limited = len(under_way(sim))
    sim.run_for(70)

    assert len(under_way(sim)) > 1.5 * limited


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


@pytest.mark.parametrize(("chats", "offered"), [(0, 500), (60, 600)])
def test_a_flood_of_short_prompts_with_long_answers_is_an_overload_though_nothing_queues(chats, offered):
    sim = cluster(
        0.0002, max_queue_s=10, capacity_pages=40_000, checkpoint=tiny_checkpoint(1024), poison=False
    )
    for _ in range(chats):
        sim.submit_job(job(sim.rng, "chats", 8, 1000)).stop_after = 4
    sim.run_for(3)
    for number in range(offered):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 8, 1000), number / 25, retries=False)
    sim.run_for(offered / 25)

    assert 300 <= len(under_way(sim)) < offered - 80


def test_a_small_ring_that_has_no_limit_lets_no_flood_past_that_of_a_large_one():
    sim = cluster(
        0.0002,
        rings=2,
        spares=0,
        max_queue_s=10,
        capacity_pages=40_000,
        pages_of=lambda name: 300 if name == "sydney-4" else 2**20,
        checkpoint=tiny_checkpoint(1024),
        poison=False,
    )
    for number in range(500):
        sim.submit_job(job(sim.rng, f"t{number % 40}", 8, 1000), number / 45, retries=False)
    sim.run_for(11)

    assert 300 <= max(status.sequences for status in sim.statuses) < 350


def test_a_flood_of_one_prompt_with_many_seeds_is_not_taken_for_one_client_that_asks_again():
    sim = cold_cluster()
    asked = job(sim.rng, "a", PROMPT_TOKENS, OUTPUT_TOKENS)
    for number in range(1000):
        sim.submit_job(replace(asked, sampling=Sampling(number)), number / 25, retries=False)
    sim.run_for(40)

    assert 0 < len(under_way(sim)) * (PROMPT_TOKENS + OUTPUT_TOKENS) * ROW_S < 12


@pytest.mark.parametrize("waits_for_the_reserve", [False, True])
def test_a_light_tenant_finds_the_reserve_behind_any_number_of_strangers(waits_for_the_reserve):
    sim = cold_cluster(max_queue_s=3000, checkpoint=tiny_checkpoint(1024))
    for number in range(700):
        sim.submit_job(job(sim.rng, f"stranger {number}", 60, 600), number / 50, retries=False)
    count = 8 if waits_for_the_reserve else 1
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


@pytest.mark.parametrize("fault", [Simulation.crash, pause])
def test_admission_counts_on_no_spare_that_has_died_though_its_lease_still_runs(fault):
    sim = cold_cluster(spares=1)
    sim.run_for(8)
    fault(sim, sim.plans[0].stages[2].spare.name)
    sim.run_for(1.5)

    assert [bool(load.backup.partner) for load in sim.statuses[0].loads] == [True, True, False, True]
