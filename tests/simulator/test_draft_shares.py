"""One tenant's streams cannot take the others' share of the drafts."""

from collections.abc import Sequence
from random import Random
from statistics import median

import numpy as np
import pytest

from relay.backend.interface import Draw, Sampling
from relay.ring.messages import Job
from relay.speculation.interface import Candidates
from relay.testbed.profile import Profile
from tests.simulator.drafters import Drafter
from tools.simulator import Simulation
from tools.simulator.oracle_drafter import Answers

pytestmark = pytest.mark.long


class ByTenant(Answers):
    """Drafts for odd seeds are always right, and those for even ones seven times in ten."""

    def __init__(self) -> None:
        super().__init__(Random(0), 64, 0.7)
        self._sure = Answers(Random(0), 64, 0.999)
        self._sure.by_seed = self.by_seed

    def choices(self, draws: Sequence[Draw]) -> Candidates:
        is_sure = np.array([draw.sampling.seed % 2 for draw in draws]).reshape(-1, 1)
        sure, usual = self._sure.choices(draws), super().choices(draws)
        return Candidates(np.where(is_sure, sure[0], usual[0]), np.where(is_sure, sure[1], usual[1]))


def speed_beside_predictable_output(others: int) -> float:
    answers = ByTenant()
    sim = Simulation(
        profile=Profile(hops_ms=(40,) * 4, layer_step_ms=3, layer_row_us=500),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Drafter(answers)),
        poison=False,
        capacity_pages=40_000,
    )
    ours = [Job("alice", (1, 2, n), 60, Sampling(2 * n, 2.0)) for n in range(4)]
    for job in *ours, *(Job("mallory", (3, 4), 200, Sampling(2 * n + 1, 2.0)) for n in range(others)):
        answers.by_seed[job.sampling.seed] = (*job.prompt, *sim.unsplit(job))
        sim.submit_job(job, after_s=3 * (job in ours))
    streams = sim.streams[: len(ours)]
    sim.run_until(lambda: all(len(each.tokens) == 60 for each in streams))
    return median(60 / (each.arrivals_s[-1] - each.sent_s) for each in streams)


def test_a_light_tenant_keeps_most_of_its_speed_beside_one_whose_drafts_are_always_right() -> None:
    assert speed_beside_predictable_output(100) > 0.7 * speed_beside_predictable_output(0)
