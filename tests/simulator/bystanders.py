"""One stream beside others whose drafts are mostly right, in virtual time."""

from random import Random
from statistics import median
from typing import Literal

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tests.simulator.drafters import Drafter
from tools.simulator import Simulation
from tools.simulator.oracle_drafter import Answers

HARBOURLINE = (20, 50, 60, 30)
PROCESSORS = Profile(hops_ms=HARBOURLINE, layer_step_ms=20, layer_row_us=2200)
ACCELERATORS = Profile(hops_ms=HARBOURLINE, layer_step_ms=5, layer_row_us=40)
SATURATED = Profile(hops_ms=(20,) * 4, layer_step_ms=5, layer_row_us=400)
LAN = Profile(hops_ms=(1,) * 4, layer_step_ms=5, layer_row_us=40)

Kind = Literal["asks for none", "never guessed", "easy"]


def speeds(
    mode: str, profile: Profile, others: int, kind: Kind, tokens: int, hit_rate: float = 0.8
) -> tuple[float, float]:
    """Of one stream that joins a ring of easy ones, and of the median of those meanwhile."""
    rng, answers = Random(0), Answers(Random(0), 64, hit_rate, claim=0.5)
    sim = Simulation(
        profile=profile,
        speculation=SpeculationConfig.parse(mode),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Drafter(answers)),
        poison=False,
        spares=0,
        disk_bytes=0,
    )
    for seed in range(others + 1):
        is_last, prompt = seed == others, tuple(rng.choices(range(64), k=16))
        speculate, shift = not is_last or kind != "asks for none", 32 * (is_last and kind == "never guessed")
        job = Job("tenant", prompt, tokens if is_last else 400, Sampling(seed, 2.0), speculate=speculate)
        answers.by_seed[seed] = [(token + shift) % 64 for token in (*prompt, *sim.unsplit(job))]
        sim.submit_job(job, 2 if is_last else rng.uniform(0, 1))
    *easy, last = sim.streams
    sim.run_until(last.ended)
    assert last.tokens == sim.unsplit(last.job)
    took_s = last.arrivals_s[-1] - last.sent_s
    return tokens / took_s, median(
        sum(at_s > last.sent_s for at_s in each.arrivals_s) for each in easy
    ) / took_s
