"""The drafter that CONTRIBUTING.md shows works, and a careless one does no harm."""

import re
import textwrap
from pathlib import Path

import numpy as np
import pytest

from relay.speculation.interface import Candidates, Drafter
from tools.simulator import Simulation


def test_the_example_drafter_runs_in_the_simulator_and_changes_no_token():
    text = (Path(__file__).parents[2] / "CONTRIBUTING.md").read_text()
    names: dict = {}

    for block in re.findall(r"```python\n(.*?) *```", text, re.DOTALL):
        exec(textwrap.dedent(block), names)

    assert len(names["stream"].tokens) == 60


@pytest.mark.parametrize("token", [-1, 10**6])
def test_a_draft_outside_the_vocabulary_is_never_sent(token):
    class Careless(Drafter):
        def draft(self, rows, tokens, states, hints, draws):
            return Candidates(np.full((len(tokens), 1), token), np.full((len(tokens), 1), 0.9))

    sim = Simulation(after_loading=lambda _, loaded: loaded._replace(drafter=Careless()))
    stream = sim.submit((1, 2, 3), max_tokens=30)
    sim.finish()

    assert stream.tokens == sim.unsplit(stream.job)
