"""Accepted drafts enter the prefix cache, the disk and the twin as other tokens do."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.ring.messages import Job
from relay.speculation.tree.nodes import TREE_SLOTS
from tests.simulator.stored_pages import KINDS, rows_computed
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long


def test_an_answer_that_was_guessed_well_is_not_computed_again_in_the_next_turn():
    sim = Simulation(checkpoint=tiny_checkpoint(8192, "hybrid"), spares=0, poison=False)
    for number in range(6):
        asked = Job("tenant", (number + 1, 2, 3), 1500, Sampling(number))
        answer = sim.submit_job(replace(asked, prediction=tuple(sim.unsplit(asked))))
        sim.finish()
        sim.run_for(2)
        before, text = sim.statuses[0].tally.cached_rows, (*asked.prompt, *answer.tokens)
        sim.submit((*text, 7), 1)
        sim.finish()
        sim.run_for(2)

        assert len(text) - (sim.statuses[0].tally.cached_rows - before) < 512


def well_guessed(sim: Simulation, number: int, tokens: int) -> Stream:
    asked = Job("tenant", (number + 1, 2, 3), tokens, Sampling(number))
    return sim.submit_job(replace(asked, prediction=tuple(sim.unsplit(asked))))


@pytest.mark.parametrize("stages", [1, 4])
@pytest.mark.parametrize("kinds", KINDS)
def test_every_stage_keeps_a_guessed_answer_to_its_last_page(kinds, stages):
    sim = Simulation(checkpoint=tiny_checkpoint(1024, kinds), spares=0, stages=stages)
    for number in range(3):
        answer = well_guessed(sim, number, 260)  # It ends just after a hybrid's snapshot.
        sim.finish()
        sim.run_for(2)
        before = rows_computed(sim)

        sim.submit((*answer.job.prompt, *answer.tokens, 7), 1)
        assert_exact_and_freed(sim)

        assert all(now - then < PAGE_SLOTS for now, then in zip(rows_computed(sim), before, strict=True))


def test_a_long_guessed_answer_is_cached_as_it_goes():
    sim = Simulation(checkpoint=tiny_checkpoint(8192), spares=0, poison=False)
    for number in range(3):
        answer = well_guessed(sim, number, 3000)
        sim.run_until(lambda: len(answer.tokens) > 1500)  # noqa: B023
        before, text = sim.statuses[0].tally.cached_rows, (*answer.job.prompt, *answer.tokens)

        sim.submit((*text, 7), 1)
        assert_exact_and_freed(sim)

        assert len(text) - (sim.statuses[0].tally.cached_rows - before) < 2 * TREE_SLOTS
