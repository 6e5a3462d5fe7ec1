"""A request's `cached_tokens` are those that no stage had to compute."""

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from tests.simulator.prompts import JOB, cached_tokens, text
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint


def test_what_a_new_stage_must_compute_does_not_count_as_cached():
    sim = Simulation(spares=0)
    sim.submit_job(JOB)
    sim.finish()
    assert cached_tokens(sim) == 192
    generation = sim.plans[0].generation

    sim.crash(lost := sim.stage(2))
    sim.restart(lost)
    sim.run_until(lambda: sim.plans[0].generation > generation and sim.is_whole)

    assert [cached_tokens(sim), cached_tokens(sim)] == [0, 192]


def test_a_scored_prompt_counts_all_that_is_cached_though_it_is_sent_in_chunks():
    sim, prompt = Simulation(checkpoint=tiny_checkpoint(context=4096)), text("prompt", 3000)
    sim.submit(prompt, 1)
    sim.finish()

    assert cached_tokens(sim, Job("tenant", prompt, 1, Sampling(1, prompt_logprobs=0))) == 2992
