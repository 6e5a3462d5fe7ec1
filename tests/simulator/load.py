"""Clusters whose rows are expensive, requests for them, and how long those wait."""

from itertools import pairwise
from random import Random

from relay.backend.interface import Sampling
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.client import Stream

PROMPT_TOKENS, OUTPUT_TOKENS, ROW_S = 40, 16, 0.002


def cluster(row_s: float = ROW_S, **settings) -> Simulation:
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=3, layer_row_us=row_s * 1e6)
    return Simulation(**{"profile": profile, "speculation": SpeculationConfig("off")} | settings)


def job(rng: Random, tenant: str, prompt_tokens: int = PROMPT_TOKENS, max_tokens: int = OUTPUT_TOKENS) -> Job:
    prompt = tuple(rng.choices(range(1, 60), k=prompt_tokens))
    return Job(tenant, prompt, max_tokens, Sampling(rng.getrandbits(64)))


def busy_ring(streams: int, row_s: float) -> tuple[Simulation, list[Stream]]:
    """It has no spare, and its streams are just past their prompts of 400 tokens."""
    sim = cluster(row_s, spares=0)
    started = [sim.submit_job(job(sim.rng, "a", 400, 100), retries=False) for _ in range(streams)]
    sim.run_until(lambda: all(each.tokens for each in started))
    sim.run_for(1)
    return sim, started


def wait_s(stream: Stream) -> float:
    return stream.arrivals_s[0] - stream.sent_s


def longest_gap_s(streams: list[Stream]) -> float:
    return max(b - a for stream in streams for a, b in pairwise(stream.arrivals_s))


def completed_per_s(sim: Simulation, start_s: float, stop_s: float) -> float:
    return sum(start_s < s.arrivals_s[-1] < stop_s for s in sim.streams if s.tokens) / (stop_s - start_s)


def ended_after_s(streams: list[Stream]) -> list[float]:
    """For those that were queued, and then ended with `full`."""
    assert all(not each.tokens and each.failures[0][1] is Reason.FULL for each in streams if each.failures)
    return [after_s for each in streams for at_s, _ in each.failures if (after_s := at_s - each.sent_s)]
