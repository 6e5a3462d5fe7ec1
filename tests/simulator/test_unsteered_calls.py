"""A call whose values are the model's own is the same wherever its stream goes on, in each kind of model.

A random model is lured to write capitals in an order of its own, each once, and then to close its call.
"""

import json
import string
from typing import NamedTuple

import pytest

from relay.backend.interface import Sampling
from relay.grammar import forms
from relay.grammar.calls.formats import CallFormat
from relay.grammar.calls.heads import Tool
from relay.grammar.calls.parameters import parameter_types
from relay.grammar.spec import Grammar
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.models import unsplit_to_dead_end

pytestmark = pytest.mark.long

MAX_TOKENS, END = 110, 0
CAPITALS = string.ascii_uppercase
OPENING = ' "!'  # Of a string in JSON. It fits nowhere else in a call.
CLOSINGS = {
    CallFormat.TAGGED_JSON: '"}}\n</tool_call>',
    CallFormat.XML: "\n</parameter>\n</function>\n</tool_call>",
}
PIECES = [*string.printable, OPENING, *CLOSINGS.values()]


class Case(NamedTuple):
    job: Job
    tokens: list[int]
    value_start: int  # Among those.

    @property
    def fails(self) -> bool:
        return len(self.tokens) < MAX_TOKENS


def case_of(checkpoint: Checkpoint, form: CallFormat, seed: int, max_length: int) -> Case:
    schema = {"properties": {"p": {"type": "string", "maxLength": max_length}}, "required": ["p"]}
    tool = Tool("f", forms.schema_text(schema | {"type": "object"}), False, parameter_types(schema))
    grammar = Grammar(forms.encode(forms.Form(None, forms.Calls("forced", (tool,), True), format=form)))
    lures = {OPENING: 400.0, **dict.fromkeys(CAPITALS, 300.0), CLOSINGS[form]: 200.0}
    bias = ((END, 100.0), *((PIECES.index(piece) + 1, each) for piece, each in lures.items()))
    sampling = Sampling(seed, logit_bias=bias, presence_penalty=1000.0, grammar=grammar)
    job = Job("a", tuple(range(1, 30)), MAX_TOKENS, sampling)
    tokens = unsplit_to_dead_end(checkpoint, job)
    return Case(job, tokens, tokens.index(PIECES.index(OPENING) + 1))


@pytest.fixture(scope="module", params=["attention", "hybrid", "windowed"])
def model_and_cases(request, tmp_path_factory):
    """In each format, two calls are whole, and two fail inside a value that grows too long."""
    folder = tmp_path_factory.mktemp("model")
    write_random_checkpoint(folder, kinds=request.param, vocabulary=len(PIECES) + 1, characters=PIECES)
    checkpoint = open_checkpoint(folder)
    limits = enumerate((99, 99, 20, 24))
    cases = [case_of(checkpoint, form, *each) for each in limits for form in CLOSINGS]
    assert [each.fails for each in cases] == [False] * 4 + [True] * 4
    whole = [checkpoint.tokenizer().decode(each.tokens) for each in cases[:4]]
    assert len(set(whole)) == 4 and all(set(CAPITALS) <= set(each) for each in whole)
    assert json.loads(whole[0].removeprefix("<tool_call>").removesuffix("</tool_call>"))["arguments"]["p"]
    return checkpoint, cases


def assert_as_unsplit(sim: Simulation, cases: list[Case]) -> None:
    sim.finish()
    assert [(each.tokens, each.is_invalid) for each in sim.streams] == [(c.tokens, c.fails) for c in cases]
    for stream, case in zip(sim.streams, cases, strict=True):
        assert not set(stream.steered) & set(range(case.value_start, case.value_start + len(CAPITALS) + 2))


@pytest.mark.parametrize(("stages", "speculation"), [(1, "adaptive"), (4, "off"), (4, "fixed:4")])
def test_a_call_that_is_resumed_ends_as_it_would_have(model_and_cases, stages, speculation):
    checkpoint, cases = model_and_cases
    sim = Simulation(checkpoint=checkpoint, stages=stages, speculation=SpeculationConfig.parse(speculation))
    submitted = []
    for case in cases:
        for cut in (0, 3, *(case.value_start + each for each in (0, 1, 2, 17, 27, 28))):
            sim.submit_job(case.job).tokens += case.tokens[:cut]
            submitted.append(case)

    assert_as_unsplit(sim, submitted)


@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_and_so_does_one_that_loses_messages_and_a_machine_inside_its_value(model_and_cases, victim):
    checkpoint, cases = model_and_cases
    sim = Simulation(checkpoint=checkpoint, gateway_count=2)
    sim.network.message_faults.chance = 0.1
    for case in cases:
        sim.submit_job(case.job).tokens += case.tokens[: case.value_start]

    def written() -> list[int]:
        return [len(each.tokens) - case.value_start for each, case in zip(sim.streams, cases, strict=True)]

    sim.run_until(lambda: max(written()) > 8)
    assert max(written()) < 18, "a value had ended before the fault"
    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))

    assert_as_unsplit(sim, cases)
