"""`--max-queue-s` is enforced, and refuses only for a wait that is likely."""

from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from tests.simulator.load import cluster, ended_after_s, job, wait_s
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_a_request_that_is_accepted_behind_long_answers_waits_no_longer_than_the_bound():
    sim, rng = cluster(0.008, max_queue_s=10, capacity_pages=8000, poison=False), Random(0)
    streams = [sim.submit_job(job(rng, "a", 10, 400), number / 4, retries=False) for number in range(320)]
    sim.run_for(80 + 2 * sim.max_queue_s)

    assert all(each.tokens or each.failures for each in streams)
    assert max(wait_s(each) for each in streams if each.tokens) < 2 * sim.max_queue_s
    assert all(10 < after_s < 13 for after_s in ended_after_s(streams))


def test_a_request_that_waits_on_its_ring_for_pages_ends_at_the_bound():
    sim = cluster(max_queue_s=10, capacity_pages=64, checkpoint=tiny_checkpoint(4096), poison=False)
    first = sim.submit_job(job(sim.rng, "first", 600, 400))
    sim.run_until(lambda: first.tokens)
    second = sim.submit_job(job(sim.rng, "second", 900, 5), retries=False)
    sim.run_until(second.ended)

    assert [10 < after_s < 14 for after_s in ended_after_s([second])] == [True] and not first.failures


def test_long_prompts_behind_copies_of_another_wait_no_longer_than_the_bound():
    sim = cluster(max_queue_s=20, checkpoint=tiny_checkpoint(4096), capacity_pages=30_000, poison=False)
    copies = [sim.submit_job(each, retries=False) for each in [job(sim.rng, "a", 2560, 1)] * 40]
    cold = [sim.submit_job(job(sim.rng, f"t{n}", 2560, 1), 0.01 + n / 1000, retries=False) for n in range(12)]
    sim.finish()

    assert all(each.tokens for each in copies)
    assert max(wait_s(each) for each in cold if each.tokens) < 20 + 12  # Its own prompt takes a stage 5 s.
    assert all(20 < after_s < 24 for after_s in ended_after_s(cold))


def test_requests_that_share_a_prompt_are_not_ended_while_it_is_read():
    sim = cluster(0.008, max_queue_s=30, checkpoint=tiny_checkpoint(8192), capacity_pages=4000, poison=False)
    first = sim.submit_job(job(sim.rng, "a", 5000, 1), retries=False)
    second = sim.submit_job(first.job, after_s=0.001, retries=False)
    sim.finish()

    assert not ended_after_s([first, second]) and wait_s(first) > 35


def test_the_time_that_a_ring_is_down_is_no_wait_behind_others():
    sim = cluster(max_queue_s=5, spares=0, poison=False)
    sim.crash(name := sim.stage(2))
    streams = [sim.submit_job(job(sim.rng, "a"), retries=False) for _ in range(20)]
    sim.run_for(20)
    sim.restart(name)
    sim.finish()

    assert all(each.tokens == sim.unsplit(each.job) for each in streams)


def test_a_burst_that_a_slow_ring_reads_in_a_quarter_of_the_bound_is_all_served_and_all_runs_at_once():
    """As `steady` on `saturated` with no spare, but with a tenth of the rows, each ten times as dear."""
    sim, rng = cluster(0.004, spares=0, disk_bytes=0, capacity_pages=20_000, poison=False), Random(0)
    jobs = (
        job(rng, f"t{int(40 * rng.random() ** 3)}", rng.choice([10, 20, 40, 100]), 200) for _ in range(300)
    )
    streams = [sim.submit_job(each, number / 15, retries=False) for number, each in enumerate(jobs)]
    sim.run_until(lambda: all(each.tokens or each.failures for each in streams))

    assert not any(each.failures or each.ended() for each in streams)


@pytest.mark.parametrize("tenant", ["agents", "another"])
def test_no_chat_waits_behind_prompts_of_just_under_2048_tokens(tenant):
    sim = cluster(1 / 240, checkpoint=tiny_checkpoint(4096), capacity_pages=8000, poison=False)
    for _ in range(12):
        sim.submit_job(job(sim.rng, "agents", 2040, 4), retries=False)
    chats = [sim.submit_job(job(sim.rng, tenant), after_s, retries=False) for after_s in (2, 5, 8)]
    sim.run_until(lambda: all(chat.tokens for chat in chats))

    assert max(map(wait_s, chats)) < 3


@pytest.mark.parametrize("paused", ["first stage", "later stage", "gateway"])
def test_a_pause_while_requests_are_waiting_is_no_wait_behind_others(paused):
    sim = cluster(0.0003, max_queue_s=10, spares=0, checkpoint=tiny_checkpoint(4096), poison=False)
    streams = [sim.submit_job(job(sim.rng, f"t{n}", 1000, 2), retries=False) for n in range(8)]
    sim.run_for(1)
    names = {"first stage": sim.stage(0), "later stage": sim.stage(2), "gateway": "gateway-0"}
    (process := sim.node(names[paused]).process).pause()
    sim.run_for(15)
    process.resume()
    sim.finish()

    assert all(each.tokens == sim.unsplit(each.job) for each in streams)


@pytest.mark.parametrize("tokens", [250, 1000, 2000, 3500])
@pytest.mark.parametrize("behind", [0, 1])
def test_choices_of_one_prompt_are_all_served_however_long_that_takes_to_read(tokens, behind):
    row_s = 0.03 if tokens == 250 else 0.008
    sim = cluster(row_s, max_queue_s=5, checkpoint=tiny_checkpoint(4096), capacity_pages=4000, poison=False)
    for _ in range(behind):
        sim.submit_job(job(sim.rng, "other", 20, 4))
    asked = job(sim.rng, "a", tokens, 4)
    choices = [sim.submit_job(replace(asked, sampling=Sampling(n)), n / 1e4, retries=False) for n in range(3)]
    sim.finish()

    assert [each.failures for each in choices] == [[]] * 3 and wait_s(choices[0]) > 7


def test_requests_that_are_queued_when_the_only_ring_begins_to_drain_are_served_there():
    sim = cluster(0.002, spares=0, poison=False)
    streams = [sim.submit_job(job(sim.rng, "a", 300, 5), retries=False) for _ in range(30)]
    sim.run_for(1)
    sim.drain(sim.stage(2))
    sim.finish()

    assert all(each.tokens == sim.unsplit(each.job) for each in streams)


def test_a_request_that_only_a_lost_ring_could_hold_keeps_none_waiting_for_one_that_drains():
    sim = cluster(0.004, stages=1, rings=2, spares=0, pages_of=lambda name: 16 if name.endswith("1") else 32)
    ahead = [sim.submit_job(job(sim.rng, "a", 100, 2), retries=False) for _ in range(10)]
    large = sim.submit_job(job(sim.rng, "a", 256, 2), 0.1, retries=False)
    behind = sim.submit_job(job(sim.rng, "a", 100, 2), 0.2, retries=False)
    sim.run_for(0.5)
    sim.crash("sydney-0", power_loss=True)
    sim.drain(sim.stage(0, ring=1))
    sim.run_for(30)

    assert all(each.tokens for each in (*ahead, behind)) and not large.tokens


def test_a_queued_request_has_its_200_in_time_though_its_coordinator_is_lost():
    sim = cluster(gateway_count=2, front_count=1, poison=False)
    front = sim.fronts["front-0"]
    opening = [front.process.loop.create_task(front.start(job(sim.rng, "a", 300, 4), [])) for _ in range(120)]
    sim.run_for(15)
    assert sum(each.done() for each in opening) < 40

    sim.crash("gateway-0")
    sim.run_for(11)

    assert all(each.done() and not each.exception() for each in opening)
