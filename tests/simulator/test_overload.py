"""A busy ring is not a broken one. Rows here are dear, as a real model's are."""

from functools import partial
from itertools import chain

import pytest

from relay.backend.interface import Sampling
from relay.placement.placements import Send
from relay.ring.messages import Job, Submit
from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import Profile
from tests.simulator.floods import assert_no_error_after_a_200, assert_refuses_only_as_full_and_in_time
from tests.simulator.load import (
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    ROW_S,
    cluster,
    completed_per_s,
    ended_after_s,
    job,
    longest_gap_s,
    wait_s,
)
from tests.simulator.stories import assert_unnoticed
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

CAPACITY = 1 / ((PROMPT_TOKENS + OUTPUT_TOKENS) * ROW_S)  # Completions a second, if steps cost nothing.


def offer(sim: Simulation, per_s: float, for_s: float, tenants: int = 1) -> list[Stream]:
    """Low-numbered tenants send the most. A client that is refused does not ask again."""
    names = (f"t{int(tenants * sim.rng.random() ** 3)}" for _ in range(int(per_s * for_s)))
    return [sim.submit_job(job(sim.rng, name), n / per_s, retries=False) for n, name in enumerate(names)]


@pytest.mark.parametrize(
    ("standby", "tenants"),
    [(False, 1), (False, 20), (False, 10**6), (True, 20)],
)
def test_four_times_the_capacity_costs_no_completions_and_starts_no_remedy(standby, tenants):
    sim, capacity = cluster(standby=standby, max_queue_s=5), CAPACITY * (1 + standby)
    plans, began_s = sim.plans, sim.clock.now_s
    streams = offer(sim, 4 * capacity, 30, tenants)
    sim.finish()

    served = [stream for stream in streams if not stream.failures]
    waits_s = sorted(map(wait_s, served))
    assert completed_per_s(sim, began_s + 15, began_s + 30) > 0.85 * capacity
    assert waits_s[int(0.99 * len(waits_s))] < 1.5 * sim.max_queue_s and longest_gap_s(served) < 1
    assert_no_error_after_a_200(sim, 1)
    assert max(ended_after_s(streams), default=0) < sim.max_queue_s + 0.2
    assert all(each.tokens == sim.unsplit(each.job) for each in served[::10])
    assert (sim.plans, sim.gateways["gateway-0"].placement_counts.recoveries) == (plans, 0)


@pytest.mark.parametrize("slowness", [0.01, 1])
def test_a_full_ring_copies_its_pages_however_cheap_they_are(slowness):
    """`tests/ring/test_page_store.py` bounds the rate."""
    sim = cluster(standby=True, slowness_of=lambda name: slowness if name.startswith("melbourne") else 1)
    twin, sent = sim.workers[sim.stage(1, 1)], []
    receive = twin.runner.receive
    twin.runner.receive = lambda message, *rest: (
        sent.extend(getattr(message, "keys", ())) or receive(message, *rest)
    )
    offer(sim, 4 * CAPACITY, 5)
    sim.run_for(3)
    before = len(sent)
    sim.run_for(5)
    assert len(sent) > before and len(set(sent)) == len(sent)


def test_a_full_twin_is_given_no_hedges():
    sim = cluster(standby=True)
    offer(sim, 4 * CAPACITY, 10)
    sim.run_for(5)
    process = sim.workers[sim.stage(2)].process
    process.pause()
    sim.run_for(1.5)
    process.resume()
    assert_unnoticed(sim, longest_gap_s=3)
    assert not sim.gateways["gateway-0"].placement_counts.hedges


@pytest.mark.parametrize(("tenants", "for_s"), [(1, 10), (20, 25)])
def test_streams_lost_at_the_peak_go_before_the_queue(tenants, for_s):
    sim = cluster()
    streams = offer(sim, 3 * CAPACITY, for_s, tenants)
    sim.run_for(8)
    begun = [stream for stream in streams if stream.tokens]
    sim.crash(sim.stage(2))
    assert_unnoticed(sim, longest_gap_s=2 + len(begun) / CAPACITY)


def test_a_flood_delays_only_its_own_tenant():
    sim = cluster()
    flood = offer(sim, 100, 2)
    other = sim.submit_job(job(sim.rng, "other"), after_s=3)
    sim.finish()
    assert wait_s(other) < 1 and wait_s(flood[-1]) > 15


def test_a_tenant_whose_streams_take_all_of_a_ring_keeps_nobody_else_from_starting():
    sim = cluster()
    for _ in range(400):
        sim.submit_job(job(sim.rng, "hog", prompt_tokens=2, max_tokens=400))
    others = [sim.submit_job(job(sim.rng, "other", 8, 2), after_s=15 + 2 * number) for number in range(4)]

    sim.run_until(lambda: all(stream.tokens for stream in others), limit_s=23)

    assert max(map(wait_s, others)) < 1


def test_a_request_that_waits_costs_its_ring_nothing():
    sim = cluster()
    streams = offer(sim, 1000, 0.2)
    sim.run_for(1)
    for stream in streams:
        stream.cancel()
    sim.run_for(1)
    assert sim.statuses[0].tally.prompt_rows < 0.25 * len(streams) * PROMPT_TOKENS


def test_a_request_behind_a_prompt_that_outlasts_the_bound_is_refused_at_the_bound_and_served_later():
    sim = cluster(0.01, max_queue_s=5, checkpoint=tiny_checkpoint(context=4096))
    first = sim.submit_job(job(sim.rng, "a", 2100, 1))
    second = sim.submit_job(job(sim.rng, "b", 2100, 1), after_s=1)
    sim.run_until(lambda: second.failures)
    assert [5 <= each < 5.2 for each in ended_after_s([second])] == [True]
    assert not second.accepted_s and second.retry_after_s == pytest.approx(5 / 4)

    sim.finish()

    assert not first.failures  # Its own prompt takes four times the limit.
    assert second.tokens == sim.unsplit(second.job)


def test_a_prompt_sent_twice_is_still_paid_for_when_its_first_copy_hangs_up():
    sim = cluster(max_queue_s=40, checkpoint=tiny_checkpoint(context=4096), capacity_pages=8192, poison=False)
    ahead, kept = job(sim.rng, "a", 2560, 4), []
    for _ in range(40):
        sim.submit_job(ahead, retries=False)

    for _ in range(50):
        cold = job(sim.rng, "a", 2560, 4)  # It takes a stage 5 s.
        first_copy = sim.submit_job(cold, retries=False)
        kept.append(sim.submit_job(cold, retries=False))
        sim.run_for(0.001)
        first_copy.cancel()
    sim.run_for(sim.max_queue_s + 0.2)

    assert sum(not stream.failures for stream in kept) <= 8
    # Under so long a bound a stream has its 200 while it waits. It may fail only if it outwaits the bound.
    failed = [each for each in sim.streams if each.accepted_s and each.failures]
    assert not any(each.tokens for each in failed)
    assert all(after_s >= sim.max_queue_s for after_s in ended_after_s(failed))
    assert_refuses_only_as_full_and_in_time(sim, 40)


@pytest.mark.parametrize("shares_the_prefix", [True, False])
def test_a_burst_on_one_cached_prefix_is_not_refused_as_if_each_prompt_were_cold(shares_the_prefix):
    sim = cluster(max_queue_s=40, checkpoint=tiny_checkpoint(context=4096), capacity_pages=8192, poison=False)
    prefix = job(sim.rng, "a", 2560, 1).prompt
    sim.submit(prefix, 1)
    sim.finish()

    heads = (prefix if shares_the_prefix else job(sim.rng, "a", 2560).prompt for _ in range(32))
    jobs = [Job("tenant", head + job(sim.rng, "a").prompt, 4, Sampling(0)) for head in heads]
    streams = [sim.submit_job(each, retries=False) for each in jobs]
    sim.run_for(10 if shares_the_prefix else sim.max_queue_s + 0.2)

    assert any(stream.failures for stream in streams) != shares_the_prefix
    assert not shares_the_prefix or all(stream.tokens == sim.unsplit(stream.job) for stream in streams)


def test_eight_long_prompts_are_taken_at_once_and_no_chat_waits_behind_them():
    sim = cluster(1 / 240, checkpoint=tiny_checkpoint(context=100_100), capacity_pages=60_000, poison=False)
    agents = [sim.submit_job(job(sim.rng, f"agent-{number % 2}", 100_000)) for number in range(8)]
    chats = [sim.submit_job(job(sim.rng, tenant), after_s=5) for tenant in ("another", "agent-0")]

    sim.run_until(lambda: all(chat.tokens for chat in chats), limit_s=8)

    assert not any(stream.failures or stream.tokens for stream in agents)


def test_a_recovery_in_which_only_the_new_stage_computes_replaces_nothing_else():
    sim = cluster(1 / 240, spares=2, checkpoint=tiny_checkpoint(context=4096), poison=False)
    agents = [sim.submit_job(job(sim.rng, f"agent-{number}", 2500, 400)) for number in range(4)]
    sim.run_until(lambda: all(stream.tokens for stream in agents))
    sim.crash(name := sim.stage(2))
    sim.run_until(lambda: sim.stage(2) != name)
    plans, counts = sim.plans, [len(stream.tokens) for stream in agents]

    work_s = sum(len(stream.job.prompt) + len(stream.tokens) for stream in agents) / 240
    back = lambda: all(len(stream.tokens) > count for stream, count in zip(agents, counts, strict=True))  # noqa: E731
    sim.run_until(back, limit_s=1.3 * work_s)

    assert sim.plans == plans and not any(stream.failures for stream in agents)


def test_a_ring_at_the_toys_cost_runs_a_thousand_streams_at_once():
    sim = cluster(40e-6, capacity_pages=75_000, poison=False)
    streams = [sim.submit_job(job(sim.rng, f"t{number % 7}", max_tokens=100)) for number in range(1000)]
    sim.run_until(lambda: sim.statuses[0].sequences == len(streams), limit_s=4)
    assert not any(stream.failures for stream in streams)


@pytest.mark.parametrize(("old", "tokens", "after_s"), [(24, 30, 10), (16, 90, 12)])
def test_a_newcomer_preempts_nobody_where_no_tenant_has_much_of_the_cache(old, tokens, after_s):
    sim = cluster(capacity_pages=400)
    for number in range(old):
        sim.submit_job(job(sim.rng, f"old-{number}", 300, tokens))
    sim.run_for(after_s)
    for number in range(10):
        sim.submit_job(job(sim.rng, f"new-{number}", 8, 8))
    assert_unnoticed(sim, longest_gap_s=1)
    assert not sim.statuses[0].tally.preemptions


@pytest.mark.parametrize("stage", range(4))
def test_a_stage_that_sends_but_hears_nothing_is_replaced_as_soon_as_a_dead_one(stage):
    def seconds_to_replace(*directions: str) -> float:
        sim = cluster()
        sim.submit_job(job(sim.rng, "a", max_tokens=100))
        sim.run_for(3)
        before, name, cut_s = [sim.stage(each) for each in range(4)], sim.stage(stage), sim.clock.now_s
        sim.network.cut((None, name) if each == "in" else (name, None) for each in directions)
        sim.run_until(lambda: sim.stage(stage) != name)
        assert sum(sim.stage(each) != before[each] for each in range(4)) == 1
        return sim.clock.now_s - cut_s

    assert seconds_to_replace("in") < seconds_to_replace("in", "out") + 0.25


def test_a_flood_of_long_jobs_reaches_a_ring_one_at_a_time_and_others_pass_it():
    sim = cluster(40e-6)
    placer, now_s = sim.gateways["gateway-0"].placer, sim.clock.now_s
    jobs = [Job(tenant, (1,) * 8000, 1, Sampling(0)) for tenant in ["mallory"] * 64 + ["alice"]]

    def sent(effects) -> list[str]:
        return [each.message.job.tenant for each in effects if isinstance(each, Send)]

    records, effects = zip(*(placer.start(each, (), now_s) for each in jobs), strict=True)
    assert sent(chain(*effects)) == ["mallory", "alice"]

    placer.close(records[0])
    assert sent(placer.tick(now_s)) == ["mallory"]


def test_a_stage_of_a_full_ring_is_not_replaced_for_answering_pings_late():
    sim = cluster()
    plans = sim.plans
    offer(sim, 3 * CAPACITY, 12)
    sim.run_for(3)
    sim.network.impairments[sim.stage(1)] = Impairment(delay_s=0.5)  # As a crowded event loop would.
    sim.run_for(9)
    assert sim.plans == plans


def test_a_straggler_keeps_its_place_if_every_spare_is_slower_still():
    sim = cluster(40e-6, slowness_of=lambda name: 1 if int(name.split("-")[1]) < 4 else 5)
    plans = sim.plans
    sim.run_for(3)
    sim.network.impairments[sim.stage(2)] = Impairment(delay_s=0.3)
    sim.run_for(12)
    assert sim.gateways["gateway-0"].placer.monitor.observe().stragglers and sim.plans == plans


def test_short_prompts_start_no_more_streams_than_a_ring_has_places_for():
    sim = cluster(capacity_pages=30_000, poison=False)
    streams = [sim.submit_job(job(sim.rng, f"t{number}", 2, 400)) for number in range(1500)]
    sim.run_for(40)
    assert sum(bool(stream.tokens) for stream in streams) * ROW_S < 1.2  # Seconds for a token.


def test_a_full_cache_is_asked_about_one_request_at_a_time():
    sim = cluster(40e-6, capacity_pages=2000, poison=False)
    first_stage, submits = sim.workers[sim.stage(0)].runner, []
    receive = first_stage.receive
    first_stage.receive = lambda message, *rest: submits.append(type(message)) or receive(message, *rest)
    for number in range(300):
        sim.submit_job(job(sim.rng, f"t{number}", 383, 100))
    sim.run_for(10)
    assert submits.count(Submit) < 250


def test_a_paused_gateway_gives_up_on_no_ring():
    sim = cluster(40e-6, rings=2, stall_s=3)
    for _ in range(8):
        sim.submit_job(job(sim.rng, "a", max_tokens=40))
    sim.run_for(2)
    (gateway := sim.gateways["gateway-0"]).process.pause()
    sim.run_for(4)
    gateway.process.resume()
    assert_unnoticed(sim, longest_gap_s=5)
    assert not gateway.placement_counts.recoveries


def test_a_slow_ring_whose_first_stage_has_gone_is_down_within_seconds():
    sim = Simulation(profile=Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=500), spares=0)
    sim.run_for(2)
    sim.crash(sim.stage(0), power_loss=True)
    sim.run_until(lambda: not sim.gateways["gateway-0"].ready, limit_s=4)


def test_a_lone_tenants_flood_is_mostly_refused_at_once_and_none_of_it_waits_past_the_bound():
    sim = cluster(max_queue_s=4)
    jobs = (job(sim.rng, "a", prompt_tokens=30, max_tokens=60) for _ in range(600))
    streams = [sim.submit_job(each, number / 15, retries=False) for number, each in enumerate(jobs)]
    sim.finish()
    assert max(wait_s(stream) for stream in streams if stream.tokens) < 5.5
    assert len(ended_after_s(streams)) < 0.2 * sum(bool(stream.failures) for stream in streams)


def test_a_slow_stage_keeps_its_place_while_its_twin_is_too_full_to_relieve_it():
    sim = cluster(standby=True)
    plans, engine = sim.plans, sim.workers[sim.stage(1)].engine
    offer(sim, 4 * CAPACITY, 12)
    for step in range(50):
        sim.clock.after(2 + 0.2 * step, partial(engine.stall, 0.199))
    sim.run_for(12)
    assert sim.gateways["gateway-0"].placer.monitor.rings[0].stragglers.has_one and sim.plans == plans


def test_a_mended_ring_is_not_believed_about_the_rows_that_only_its_first_stage_has():
    sim = cluster(rings=4, poison=False)
    streams = [sim.submit_job(job(sim.rng, f"t{number}", 400, 110)) for number in range(48)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    alone_s = sim.gateways["gateway-0"].rings[0].sequences * 400 * ROW_S
    sim.crash(sim.stage(2))
    assert_unnoticed(sim, longest_gap_s=0.75 * alone_s)


@pytest.mark.parametrize("gateways", [1, 2])
def test_the_largest_tenants_early_requests_wait_little_longer_than_they_were_promised(gateways):
    sim = cluster(max_queue_s=10, poison=False, gateway_count=gateways)
    streams = offer(sim, 4 * CAPACITY, 45, tenants=20)
    sim.finish()
    waits_s = sorted(wait_s(stream) for stream in streams if stream.tokens)
    assert waits_s[int(0.99 * len(waits_s))] < 15


def test_a_lone_tenants_streams_do_not_keep_out_the_requests_that_it_was_promised_as_overload_began():
    sim = cluster(max_queue_s=10, poison=False, capacity_pages=20_000)
    jobs = (job(sim.rng, "a", max_tokens=128) for _ in range(400))
    streams = [sim.submit_job(each, number / 12, retries=False) for number, each in enumerate(jobs)]
    sim.run_until(lambda: all(stream.tokens or stream.failures for stream in streams))
    assert max(wait_s(stream) for stream in streams if stream.tokens) < 15


@pytest.mark.parametrize("max_queue_s", [3, 300])
def test_a_stream_that_resumes_on_another_gateway_passes_its_tenants_queue(max_queue_s):
    sim = cluster(gateway_count=2, max_queue_s=max_queue_s, poison=False)
    streams = [sim.submit_job(job(sim.rng, "t0", max_tokens=80)) for _ in range(8)]
    sim.run_for(2)
    offer(sim, 3 * CAPACITY, 20)
    sim.run_for(10)
    sim.crash("gateway-1")
    sim.run_until(lambda: all(stream.ended() for stream in streams))
    assert any(stream.resumes for stream in streams) and not any(stream.failures for stream in streams)
    assert longest_gap_s(streams) < 5


def test_a_tenant_that_holds_nothing_is_not_refused_for_anothers_blocked_queue():
    sim = cluster(max_queue_s=10, poison=False, capacity_pages=75_000)
    for number in range(420):
        sim.submit_job(job(sim.rng, "hog", 2 if number < 400 else 200, 300), number * 0.025, retries=False)
    others = [sim.submit_job(job(sim.rng, "other", 8, 2), 15 + 3 * number) for number in range(15)]
    sim.run_until(lambda: all(stream.tokens for stream in others))
    assert not any(stream.failures for stream in others)


@pytest.mark.parametrize("tenants", [1, 20])
def test_clients_that_give_up_waiting_for_a_first_token_cost_no_completions(tenants):
    sim = cluster(poison=False)
    began_s = sim.clock.now_s
    for stream in offer(sim, 4 * CAPACITY, 45, tenants):
        sim.clock.at(stream.sent_s + 12, lambda stream=stream: stream.tokens or stream.cancel())
    sim.run_for(45)
    done = sum(len(s.tokens) == OUTPUT_TOKENS and s.arrivals_s[-1] > began_s + 25 for s in sim.streams)
    assert done / 20 > 0.85 * CAPACITY
