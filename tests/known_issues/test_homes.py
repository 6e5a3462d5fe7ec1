"""A conversation's next turn should go to the ring that has its pages."""

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from tests.known_issues.marks import known_issue
from tests.simulator.test_cached_tokens import cached_tokens
from tests.simulator.test_long_prompts import text
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint


@known_issue("T17")
def test_conversations_on_two_rings_are_warm_after_the_gateway_restarts():
    sim = Simulation(stages=1, rings=2, spares=0, checkpoint=tiny_checkpoint(context=4096))
    prompts = [(*text("system", 300), *text(f"talk {number}", 500)) for number in range(16)]
    jobs = [Job("team", prompt, 1, Sampling(1), speculate=False) for prompt in prompts]
    for job in jobs:
        sim.submit_job(job)
    sim.finish()

    sim.crash("gateway-0")
    sim.restart("gateway-0")
    sim.run_for(10)

    assert min(cached_tokens(sim, job) for job in jobs) > 700
