"""Drafts under a schema follow the layout that the model has shown, for each tenant apart."""

import numpy as np
import pytest

from relay.backend.interface import Sampling
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.speculation.interface import CANDIDATES, Candidates, Drafter
from relay.speculation.tree.layout import MAX_SPOTS, Layouts, Spot
from tests.support.toy import TOY
from tools.simulator import Simulation

SPOT = Spot("a", last=5, is_forced=True, forced=6)


class Stubborn(Drafter):
    """Like retrieval, it has no logits for a grammar to review."""

    description = "a stubborn guess"

    def draft(self, rows, tokens, states, hints, draws):
        shape = len(tokens), CANDIDATES
        return Candidates(np.full(shape, 7, np.int32), np.full(shape, 0.2, np.float32))


def test_what_a_model_keeps_writing_in_place_of_the_forced_token_comes_to_be_expected():
    layouts = Layouts()

    for _ in range(5):
        layouts.observe(SPOT, was_forced=False, layout=9)

    assert layouts.others(SPOT)[9] > 0.8 > 0.2 > layouts.forced_probability(SPOT)
    assert (layouts.others(other := SPOT._replace(tenant="b")), layouts.forced_probability(other)) == (
        {},
        0.75,
    )


def test_spots_are_forgotten_once_there_are_too_many():
    layouts = Layouts()

    for last in range(5, 6 + MAX_SPOTS):
        layouts.observe(SPOT._replace(last=last), was_forced=False, layout=9)

    assert layouts.others(SPOT) == {}


@pytest.mark.long
@pytest.mark.parametrize("drafter", [None, Stubborn()], ids=["logits", "none"])
def test_forced_text_is_drafted_whether_or_not_the_drafter_has_logits(drafter):
    def swap(layers, loaded):
        return loaded._replace(drafter=drafter) if drafter and loaded.drafter else loaded

    sim = Simulation(checkpoint=TOY, after_loading=swap)
    text = " ".join(f"zq{number}" for number in range(30))  # Nothing that a drafter would foresee.
    stream = sim.submit_job(Job("a", (1, 2), 80, Sampling(0, 0, grammar=Grammar(json_form({"const": text})))))

    sim.finish()
    sim.run_for(0.5)

    assert stream.tokens == sim.unsplit(stream.job)
    assert sim.statuses[0].tally.accepted > 70
