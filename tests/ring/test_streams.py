"""Stories of whole streams on a simulated ring. Every output is compared with the unsplit model's."""

from random import Random

import pytest

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation

COOL = Sampling(seed=3, temperature=0)


def prompt(seed: int, length: int) -> tuple[int, ...]:
    return tuple(Random(seed).choices(range(1, 8), k=length))


def finish_exactly(sim: Simulation) -> None:
    sim.finish()
    for stream in sim.streams:
        assert stream.tokens == sim.unsplit(stream.job)


@pytest.mark.parametrize("stages", [1, 2, 3, 4])
@pytest.mark.parametrize("speculation", ["off", "fixed:6", "adaptive"])
def test_any_split_under_any_speculation_writes_the_unsplit_models_tokens(stages, speculation):
    sim = Simulation(stages=stages, speculation=SpeculationConfig.parse(speculation))
    sim.submit_job(Job("a", prompt(1, 300), 60, COOL))
    sim.submit_job(Job("a", prompt(2, 1), 1, Sampling(seed=4)))
    sim.submit_job(Job("b", prompt(3, 32), 60, Sampling(seed=5, temperature=0.3, repetition_penalty=1.2)))
    finish_exactly(sim)


@pytest.mark.long
@pytest.mark.untimed
def test_stale_repeated_and_delayed_windows_change_no_token():
    sim = Simulation(seed=2, speculation=SpeculationConfig.parse("fixed:6"))
    sim.network.message_faults.chance = 0.1
    for seed in range(8):
        sim.submit_job(Job("a", prompt(seed, 40), 80, Sampling(seed, temperature=0.2)))
    finish_exactly(sim)
    (status,) = sim.statuses
    assert (
        status.tally.rejects and status.tally.rebuilds and sum(load.fenced_windows for load in status.loads)
    )


def test_a_repeated_prompt_is_not_run_again_except_for_another_tenant():
    sim = Simulation()
    cached_rows = []
    for tenant in ("a", "a", "b"):
        sim.submit_job(Job(tenant, prompt(1, 320), 20, COOL))
        finish_exactly(sim)
        sim.run_for(0.5)
        cached_rows.append(sim.statuses[0].tally.cached_rows)
    assert cached_rows == [0, 320, 320]


def test_a_cancelled_stream_is_freed_on_every_stage():
    sim = Simulation()
    stream = sim.submit(prompt(1, 100), max_tokens=400)
    sim.run_until(lambda: len(stream.tokens) >= 10)
    assert all(load.used_pages for load in sim.statuses[0].loads)
    stream.cancel()
    sim.run_for(1)
    assert [load.used_pages for load in sim.statuses[0].loads] == [0] * 4


def test_one_tenants_flood_of_prompts_does_not_hold_up_anothers():
    sim = Simulation(capacity_pages=8000)
    flood = [sim.submit_job(Job("flood", prompt(seed, 480), 1, COOL)) for seed in range(100)]
    other = sim.submit_job(Job("other", prompt(0, 480), 1, COOL), after_s=0.2)
    sim.run_until(other.ended)
    assert sum(stream.ended() for stream in flood) < 25


@pytest.mark.long
@pytest.mark.untimed
def test_a_tenants_earlier_output_is_drafted_from_but_never_anothers():
    def accepted_by_the_second(tenant: str, earlier: bool = True) -> int:
        sim, sampling = (
            Simulation(),
            Sampling(seed=9),
        )  # Its text is random, so it predicts nothing of itself.
        for owner in ("a", tenant)[not earlier :]:
            before = sim.statuses[0].tally.accepted
            sim.submit_job(Job(owner, prompt(1, 20), 60, sampling))
            finish_exactly(sim)
            sim.run_for(30)
        return sim.statuses[0].tally.accepted - before

    assert accepted_by_the_second("a") > 50
    assert accepted_by_the_second("b") < accepted_by_the_second("b", earlier=False) + 10 < 40
