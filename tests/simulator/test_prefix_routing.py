"""A conversation's next turn goes to the ring that has its pages, whichever gateway placed the last."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.placement.inquiry import LONGEST_WAIT_S
from relay.ring.messages import Job
from tests.simulator.prompts import cached_tokens, text
from tests.simulator.stored_pages import cluster, restart
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint


def conversations(sim: Simulation, count: int) -> list[Job]:
    """They share a system prompt, and come at once, so that they spread over the rings."""
    prompts = [(*text("system", 300), *text(f"talk {number}", 500)) for number in range(count)]
    jobs = [Job("team", prompt, 1, Sampling(1), speculate=False) for prompt in prompts]
    for job in jobs:
        sim.submit_job(job)
    sim.finish()
    return jobs


def restart_gateway(sim: Simulation) -> None:
    sim.crash("gateway-0")
    sim.restart("gateway-0")
    sim.run_for(10)


def test_conversations_on_two_rings_are_warm_after_the_gateway_restarts():
    sim = Simulation(stages=1, rings=2, spares=0, checkpoint=tiny_checkpoint(context=4096))
    jobs = conversations(sim, 16)

    restart_gateway(sim)

    assert min(cached_tokens(sim, job) for job in jobs) > 700


@pytest.mark.long
@pytest.mark.parametrize(("kinds", "found"), [("attention", 800), ("windowed", 800), ("hybrid", 480)])
def test_their_next_turns_are_warm_after_every_machine_restarts(kinds, found):
    """They find what they would on a single ring. A hybrid goes on from its last saved state."""
    sim = cluster(stages=2, rings=3, checkpoint=tiny_checkpoint(context=4096, kinds=kinds))
    jobs = conversations(sim, 5)
    sim.run_for(10)

    restart(sim, power_loss=True)
    restart_gateway(sim)

    assert min(cached_tokens(sim, replace(job, prompt=(*job.prompt, 7, 7))) for job in jobs) >= found


def test_a_silent_ring_keeps_a_long_prompt_waiting_only_a_moment():
    sim = Simulation(stages=1, rings=2, spares=0, checkpoint=tiny_checkpoint(context=4096))
    sim.crash(sim.stage(0, ring=0), power_loss=True)  # The prompt's hash names the other.

    stream = sim.submit(text("long", 800), 1)

    assert_exact_and_freed(sim)
    assert stream.arrivals_s[0] - stream.sent_s < LONGEST_WAIT_S
