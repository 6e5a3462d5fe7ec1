"""Promise 5: speculation is never below 0.95 of off, whether rows are cheap or dear, under any load."""

from random import Random
from statistics import median

import pytest

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tests.simulator.drafters import Drafter, speed_after_a_long_prompt
from tools.simulator import Simulation
from tools.simulator.oracle_drafter import Answers, OracleDrafter

pytestmark = pytest.mark.long


def speeds(
    mode: str,
    hop_ms: float,
    row_us: float,
    streams: int,
    hit_rate: float,
    tokens: int = 48,
    drafter: type = Drafter,
) -> tuple[float, float]:
    """The median stream's tokens a second, and the whole ring's. The drafter always claims a half."""
    rng, answers = Random(0), Answers(Random(0), 64, hit_rate, claim=0.5)
    sim = Simulation(
        profile=Profile(hops_ms=(hop_ms,) * 4, layer_step_ms=3, layer_row_us=row_us),
        speculation=SpeculationConfig.parse(mode),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else drafter(answers)),
        poison=False,
    )
    for number in range(streams):
        job = Job(f"t{number % 5}", tuple(rng.choices(range(64), k=16)), tokens, Sampling(number, 2.0))
        answers.by_seed[number] = (*job.prompt, *sim.unsplit(job))
        sim.submit_job(job, rng.uniform(0, 1))
    began_s = sim.clock.now_s
    sim.finish()
    assert all(each.tokens == list(answers.by_seed[each.job.sampling.seed][16:]) for each in sim.streams)
    own = median(tokens / (each.arrivals_s[-1] - each.sent_s) for each in sim.streams)
    return own, streams * tokens / (sim.clock.now_s - began_s)


@pytest.mark.parametrize(
    "drafter", [Drafter, OracleDrafter]
)  # The second's noting takes a quarter of its stage.
@pytest.mark.parametrize("hit_rate", [0, 0.5])
@pytest.mark.parametrize("streams", [8, 150])
@pytest.mark.parametrize(("hop_ms", "row_us"), [(1, 40), (40, 40), (1, 1500), (40, 1500)])
def test_speculation_keeps_up_with_off(hop_ms, row_us, streams, hit_rate, drafter):
    on, off = (
        speeds(mode, hop_ms, row_us, streams, hit_rate, drafter=drafter) for mode in ("adaptive", "off")
    )
    assert on[0] >= 0.95 * off[0] and on[1] >= 0.95 * off[1]


def test_a_drafter_that_is_never_right_costs_under_3_percent_once_that_is_known():
    on, off = (speeds(mode, 1, 1500, 8, 0, tokens=300) for mode in ("adaptive", "off"))
    assert on[0] >= 0.97 * off[0]


def test_a_drafter_that_has_been_rested_is_used_again_once_it_is_right():
    answers = Answers(Random(0), 64, hit_rate=0, claim=0.5)
    sim = Simulation(
        profile=Profile(hops_ms=(40,) * 4, layer_step_ms=3, layer_row_us=1500),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Drafter(answers)),
        poison=False,
    )

    def seconds_for(seeds: range) -> float:
        began_s = sim.clock.now_s
        for job in (Job("", (1, 2, 3), 100, Sampling(seed, 2.0)) for seed in seeds):
            answers.by_seed[job.sampling.seed] = (*job.prompt, *sim.unsplit(job))
            sim.submit_job(job)
        sim.finish()
        return sim.clock.now_s - began_s

    wrong_s = seconds_for(range(4))
    vars(answers).update(vars(Answers(Random(0), 64, hit_rate=0.8)))
    seconds_for(range(4, 8))

    assert seconds_for(range(8, 12)) < wrong_s / 2


def test_one_stream_that_a_drafter_always_gets_wrong_does_not_keep_it_from_the_others():
    def seconds_beside(hard_tokens: int) -> float:
        answers = Answers(Random(0), 64, hit_rate=0.8)
        sim = Simulation(
            profile=Profile(hops_ms=(40,) * 4, layer_step_ms=3, layer_row_us=1500),
            after_loading=lambda layers, each: each._replace(
                drafter=None if layers.start else Drafter(answers)
            ),
            poison=False,
        )
        hard, easy = (
            Job(f"t{seed}", (1, 2, 3), count, Sampling(seed, 2.0))
            for seed, count in enumerate((hard_tokens, 250))
        )
        answers.by_seed = {
            0: [(token + 32) % 64 for token in (*hard.prompt, *sim.unsplit(hard))],
            1: (*easy.prompt, *sim.unsplit(easy)),
        }
        sim.submit_job(hard)
        sim.run_for(20)
        stream = sim.submit_job(easy)
        sim.finish()
        return stream.arrivals_s[-1] - stream.arrivals_s[-100]

    assert seconds_beside(hard_tokens=480) < 1.5 * seconds_beside(hard_tokens=1)


@pytest.mark.parametrize("streams", [1, 8])
def test_a_sibling_reads_no_more_of_a_long_prompt_than_a_short_answer_can_repay(streams):
    off = speed_after_a_long_prompt("off", streams, 0)

    assert speed_after_a_long_prompt("adaptive", streams, hit_rate=0) >= 0.95 * off
    assert speed_after_a_long_prompt("adaptive", streams, hit_rate=0.75) >= 1.5 * off


def test_a_fixed_depth_does_not():
    fixed, off = (speeds(mode, 1, 1500, 8, 0) for mode in ("fixed:8", "off"))
    assert fixed[0] < 0.95 * off[0]
