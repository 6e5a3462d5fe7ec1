"""A drafter that is right as often as it is told to be."""

from random import Random
from statistics import median

from relay.backend.interface import Sampling
from relay.model.draft_model import DraftModel
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint
from tools.simulator.oracle_drafter import Answers, OracleDrafter


class Drafter(OracleDrafter):
    note_share = 0.04  # As the toy's does, of its stage.


class Sibling(TrainedDrafter):
    """It runs, and is charged for, a real sibling's rows. Only its answers are an oracle's."""

    def __init__(self, answers: Answers) -> None:
        super().__init__(DraftModel(tiny_checkpoint(4096, layers=1)), tiny_checkpoint(4096, layers=8), 2048)
        self._answers = answers

    def _read_out(self, states, hinted, lengths, paths, draws):
        return self._answers.choices(draws)[:2]


def speed_after_a_long_prompt(mode: str, streams: int, hit_rate: float, tokens: int = 64) -> float:
    """The median stream's, at the costs of an 8B and its 1B sibling. The prompts' shared start is cached."""
    rng, answers = Random(0), Answers(Random(0), 64, hit_rate, claim=0.5)
    sim = Simulation(
        profile=Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=10, layer_row_us=1100),
        speculation=SpeculationConfig.parse(mode),
        checkpoint=tiny_checkpoint(4096, layers=8),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Sibling(answers)),
        poison=False,
    )
    shared = rng.choices(range(64), k=1200)
    sim.submit(shared, 1)
    sim.finish()
    for seed in range(streams):
        job = Job("tenant", (*shared, *rng.choices(range(64), k=16)), tokens, Sampling(seed, 2.0))
        answers.by_seed[seed] = (*job.prompt, *sim.unsplit(job))
        sim.submit_job(job)
    sim.finish()
    assert all(
        each.tokens == list(answers.by_seed[each.job.sampling.seed][1216:]) for each in sim.streams[1:]
    )
    return median(1 / (each.arrivals_s[-1] - each.arrivals_s[0]) for each in sim.streams[1:])
