"""Small requests that keep coming, beside large ones."""

from itertools import pairwise
from random import Random

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

SLOTS = 1024


def cluster(hop_ms: float = 100, **settings) -> Simulation:
    usual = {"stages": 2, "spares": 1, "capacity_pages": SLOTS // 16, "checkpoint": tiny_checkpoint(4096)}
    profile = Profile(hops_ms=(hop_ms,) * 4, layer_step_ms=1, layer_row_us=40)
    return Simulation(**usual | settings, profile=profile, speculation=SpeculationConfig("off"), poison=False)


def submit(sim: Simulation, tenant: str, prompt_tokens: int, max_tokens: int, after_s: float = 0) -> Stream:
    rng = Random(len(sim.streams))
    job = Job(
        tenant, tuple(rng.choices(range(1, 60), k=prompt_tokens)), max_tokens, Sampling(len(sim.streams))
    )
    return sim.submit_job(job, after_s, retries=False)


def chats(sim: Simulation, for_s: int, tenant: str = "") -> list[Stream]:
    """About three are always running, each in a tenth of the cache."""
    return [submit(sim, tenant or f"user-{n}", 40, 15, after_s=n) for n in range(for_s)]


def longest_wait_s(streams: list[Stream]) -> float:
    return max(b - a for each in streams for a, b in pairwise([each.sent_s, *each.arrivals_s]))
