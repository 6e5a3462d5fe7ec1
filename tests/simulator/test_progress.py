"""Small requests starve no large one, a large one shuts out no small ones for long, and every wait ends."""

import pytest

from relay.placement.terms import Reason
from relay.testbed.profile import Profile
from tests.simulator.chats import chats, cluster, longest_wait_s, submit
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def assert_all_exact(sim: Simulation) -> None:
    sim.finish()
    assert [(s.tokens, s.failures) for s in sim.streams] == [(sim.unsplit(s.job), []) for s in sim.streams]


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("tenant", ["", "agent"])
def test_a_large_prompt_starts_while_chats_keep_coming(tenant, gateways):
    sim = cluster(gateway_count=gateways)
    chats(sim, 60, tenant)
    large = submit(sim, "agent", 900, 10, after_s=5.5)

    assert_all_exact(sim)
    assert longest_wait_s([large]) < 12 and longest_wait_s(sim.streams) < 15


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_large_stream_that_has_lost_its_pages_goes_on_while_chats_keep_coming(is_killed):
    sim = cluster()
    large = submit(sim, "agent", 850, 100)
    sim.run_until(lambda: large.tokens)
    chats(sim, 80)
    if is_killed:
        sim.crash(sim.stage(1))

    assert_all_exact(sim)
    assert longest_wait_s([large]) < 15 and longest_wait_s(sim.streams) < 25


def test_a_small_stream_that_goes_on_and_on_gives_way_to_a_large_prompt():
    sim = cluster()
    submit(sim, "writer", 10, 400)
    chats(sim, 60)
    submit(sim, "agent", 1000, 5, after_s=2.5)

    assert_all_exact(sim)
    assert longest_wait_s(sim.streams) < 25


@pytest.mark.parametrize("tenant", ["", "second"])
def test_chats_pass_a_large_prompt_that_is_waiting_for_another_to_end(tenant):
    sim = cluster(capacity_pages=256)
    first, second = submit(sim, "first", 2200, 200), submit(sim, "second", 2200, 5, after_s=3)
    small = chats(sim, 35, tenant)

    assert_all_exact(sim)
    assert longest_wait_s([first, *small]) < 2 and 0 < second.arrivals_s[0] - first.arrivals_s[-1] < 5


def test_a_request_that_waits_for_pages_on_one_ring_takes_another_that_comes_free():
    sim = cluster(rings=2)
    for tenant, max_tokens in ("first", 300), ("second", 60):
        stream = submit(sim, tenant, 600, max_tokens)
        sim.run_until(lambda stream=stream: stream.tokens)
    waiters = [submit(sim, tenant, 600, 5) for tenant in "abcdef"]

    assert_all_exact(sim)
    assert longest_wait_s(waiters) < 35


def test_a_request_that_cannot_begin_ends_with_an_error_though_it_is_waiting_its_turn():
    sim = cluster(stall_s=10, max_queue_s=5)
    first = submit(sim, "first", 600, 400)
    sim.run_until(lambda: first.tokens)
    second = submit(sim, "second", 900, 5)

    sim.run_until(second.ended, limit_s=50)

    assert [reason for _, reason in second.failures] == [Reason.FULL] and not first.ended()


def test_a_preempted_stream_ends_with_an_error_though_it_is_waiting_its_turn():
    sim = cluster(hop_ms=250, stall_s=10, max_queue_s=5, capacity_pages=128, suspect_after_s=3)
    first, second = submit(sim, "a", 900, 1100), submit(sim, "a", 900, 1100, after_s=1)

    sim.run_until(second.ended, limit_s=400)

    assert [reason for _, reason in second.failures] == [Reason.STALLED] and not first.ended()
    assert second.tokens and second.tokens == sim.unsplit(second.job)[: len(second.tokens)]


def test_prompts_that_take_longer_to_read_than_any_limit_are_not_failed_for_it():
    profile = Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=1, layer_row_us=20_000)
    sim = Simulation(
        profile=profile, checkpoint=tiny_checkpoint(4096), stall_s=10, max_queue_s=5, poison=False
    )
    stream = submit(sim, "agent", 4000, 2)

    assert_all_exact(sim)
    assert longest_wait_s([stream]) > 60


def test_no_chat_waits_long_behind_a_prompt_that_needs_most_of_the_cache():
    sim = cluster(capacity_pages=160)
    submit(sim, "writer", 10, 150)
    submit(sim, "agent", 2520, 20, after_s=2.5)
    small = chats(sim, 30)

    sim.finish()

    assert longest_wait_s(small) <= 15


def test_nor_does_one_wait_long_behind_its_long_answer():
    sim = cluster(capacity_pages=160)
    submit(sim, "writer", 10, 150)
    submit(sim, "agent", 2440, 110, after_s=2.5)
    chats(sim, 60)

    assert_all_exact(sim)
    assert longest_wait_s(sim.streams) <= 15


def test_a_large_stream_goes_on_though_its_own_tenants_chats_would_outgrow_the_cache():
    sim = cluster(capacity_pages=160)
    submit(sim, "writer", 10, 150)
    large = submit(sim, "agent", 2300, 200, after_s=2.5)
    for after_s in range(4, 64, 2):
        submit(sim, "agent", 100, 600, after_s)

    sim.run_until(large.ended, limit_s=600)

    assert large.tokens == sim.unsplit(large.job) and longest_wait_s([large]) < 25
