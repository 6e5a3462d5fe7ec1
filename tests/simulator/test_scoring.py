"""A scored row costs the LM head, cached or not, and steps are bounded by that too."""

from dataclasses import dataclass, field
from itertools import groupby

import pytest

from relay.backend.interface import Sampling
from relay.grammar.constraint import Clocks, Constraints
from relay.ring.messages import Job
from relay.testbed.profile import Profile
from relay.worker.loading import Loaded
from tests.simulator.prompts import text
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

SCORE_S, ROW_US = 0.004, 200
LONG = text("long", 2000)
PLAIN, SCORED, STREAM = Sampling(1), Sampling(1, prompt_logprobs=1), Sampling(2)


@dataclass
class DearHead:
    """Its time shows on the stages' own clocks. It notes what each step scored, and if the stream gained."""

    now_s: float = 0
    steps: list[tuple[float, bool]] = field(default_factory=list)

    def fit(self, _layers: range, loaded: Loaded) -> Loaded:
        sample = loaded.layers.sample

        def timed(states, draws):
            self.now_s += SCORE_S * len(draws)
            scored = sum(draw.allowed is not None for draw in draws)
            self.steps.append((SCORE_S * scored, any(draw.sampling == STREAM for draw in draws)))
            return sample(states, draws)

        loaded.layers.sample = timed
        return loaded


def after_short_scores(stages: int) -> tuple[Simulation, DearHead]:
    """As lm-eval asks: many times, with a start that is cached."""
    head = DearHead()
    sim = Simulation(
        stages=stages,
        spares=0,
        checkpoint=tiny_checkpoint(context=4096),
        profile=Profile(hops_ms=(1, 1, 1, 1), layer_step_ms=2, layer_row_us=ROW_US),
        after_loading=head.fit,
        constraints=lambda sim: Constraints(sim.checkpoint, Clocks(lambda: head.now_s, lambda: 0)),
    )
    for prompt, sampling in [(LONG, PLAIN), *[(LONG[:32], SCORED)] * 150]:
        sim.submit_job(Job("eval", prompt, 1, sampling, speculate=False))
        sim.finish()
    head.steps.clear()
    return sim, head


@pytest.mark.long
@pytest.mark.parametrize("stages", [1, 2])
@pytest.mark.parametrize(
    "prompts", [[LONG], [text("other", 2000)], [LONG[:32]] * 60], ids=["cached", "cold", "short"]
)
def test_no_step_scores_for_long(stages, prompts):
    sim, head = after_short_scores(stages)
    for prompt in prompts:
        sim.submit_job(Job("eval", prompt, 1, SCORED, speculate=False))

    assert_exact_and_freed(sim)
    assert max(seconds for seconds, _ in head.steps) < 0.15


def test_on_one_stage_a_stream_goes_between_the_chunks_of_a_cached_prompt():
    sim, head = after_short_scores(stages=1)
    stream = sim.submit_job(Job("chat", (1, 2, 3), 300, STREAM, speculate=False))
    sim.run_until(lambda: stream.tokens)
    sim.submit_job(Job("eval", LONG, 1, SCORED, speculate=False))

    assert_exact_and_freed(sim)
    runs = groupby(head.steps, key=lambda step: step[1])
    assert max(sum(seconds for seconds, _ in run) for _, run in runs) < 0.3


def test_rows_that_were_recalled_to_be_scored_do_not_make_others_seem_cheap():
    sim, _ = after_short_scores(stages=1)
    sim.run_for(1)

    assert sim.statuses[-1].loads[0].cost.row_s > 0.9 * sim.checkpoint.config.layers * ROW_US / 1e6


@pytest.mark.long
def test_scores_are_no_part_of_the_work_by_which_twins_are_compared():
    sim, _ = after_short_scores(stages=2)
    before = sim.statuses[-1].loads[-1].work
    sim.submit_job(Job("eval", text("other", 2000), 1, SCORED, speculate=False))
    sim.finish()
    sim.run_for(1)

    assert sim.statuses[-1].loads[-1].work.since(before).sampling_s < 10 * SCORE_S
