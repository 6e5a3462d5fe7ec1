"""The KV cache is granted as sequences grow. When it runs out, the largest tenant recomputes, exactly."""

from itertools import pairwise

import pytest

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.grammar.lark.grammars import regex_grammar
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation


def job(tenant: str, seed: int, prompt_tokens: int, max_tokens: int, **settings) -> Job:
    return Job(tenant, (seed, *[1] * (prompt_tokens - 1)), max_tokens, Sampling(seed, **settings))


def assert_exact_and_freed(sim: Simulation) -> None:
    sim.finish()
    assert [stream.tokens for stream in sim.streams] == [sim.unsplit(stream.job) for stream in sim.streams]
    sim.run_for(1)
    latest = max(sim.statuses, key=lambda status: status.generation)
    assert not latest.reserved_pages and not any(w.used_pages for w in sim.workers.values())


def test_asking_for_many_tokens_reserves_none_of_them():
    sim = Simulation(capacity_pages=4 * 512 // PAGE_SLOTS)
    streams = [sim.submit_job(job("agent", seed, 10, max_tokens=500)) for seed in range(12)]
    sim.run_until(lambda: all(len(stream.tokens) >= 10 for stream in streams), limit_s=4)
    assert not any(stream.failures for stream in streams)


@pytest.mark.long
@pytest.mark.parametrize("stages", [1, 4])
@pytest.mark.parametrize("speculation", ["off", "adaptive"])
def test_streams_that_outgrow_the_cache_together_all_finish_exactly(speculation, stages):
    sim = Simulation(
        stages=stages, speculation=SpeculationConfig.parse(speculation), capacity_pages=48, stall_s=3
    )
    settings = [
        {"temperature": 0},
        {"repetition_penalty": 1.3},
        {"grammar": Grammar(lark=regex_grammar("([a-h]+and)+"))},
    ]
    for seed in range(6):
        sim.submit_job(job("ab"[seed % 2], seed, 8, max_tokens=300, **settings[seed % 3]))

    assert_exact_and_freed(sim)

    assert not any(stream.failures for stream in sim.streams)
    assert 0 < sim.statuses[0].tally.preemptions < 30  # Nor do they take turns at recomputing.


@pytest.mark.long
def test_a_tenant_that_has_filled_the_cache_gives_way_to_another():
    sim = Simulation(capacity_pages=128)
    hogs = [sim.submit_job(job("hog", seed, 300, max_tokens=100)) for seed in range(12)]
    sim.run_until(lambda: sim.gateways["gateway-0"].queued and hogs[0].tokens)
    other = sim.submit_job(job("other", 1, 200, max_tokens=200))

    assert_exact_and_freed(sim)

    assert not other.failures
    assert max(later - earlier for earlier, later in pairwise([other.sent_s, *other.arrivals_s])) < 1
    assert not any(hog.failures for hog in hogs)


@pytest.mark.long
def test_a_preempted_stream_can_be_cancelled_and_survives_a_failover():
    sim = Simulation(capacity_pages=32)
    streams = [sim.submit_job(job("a", seed, 8, max_tokens=250)) for seed in range(4)]
    sim.run_until(lambda: sim.statuses[0].tally.preemptions >= 2)
    streams[-1].cancel()
    sim.streams.remove(streams[-1])
    sim.crash(name := sim.stage(2))
    sim.restart(name)

    assert_exact_and_freed(sim)
    assert not any(stream.failures for stream in sim.streams)
