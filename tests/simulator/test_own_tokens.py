"""Who wrote a value decides if it may be completed. So that must be the same wherever a stream goes on."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.random_model import CHARACTERS, write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.models import unsplit_to_dead_end

pytestmark = pytest.mark.long

MAX_TOKENS = 40
LABEL, ARRAY = (
    ({"enum": ["1" * 200]}, '"1x'),
    ({"type": "array", "items": {"const": 1}, "minItems": 30}, "[1,]"),
)


@pytest.fixture(
    scope="module",
    params=[("attention", LABEL), ("attention", ARRAY), ("hybrid", ARRAY), ("windowed", LABEL)],
    ids=["label", "array", "hybrid", "windowed"],
)
def model_and_cases(request, tmp_path_factory):
    (kinds, (schema, lures)), folder = request.param, tmp_path_factory.mktemp("model")
    write_random_checkpoint(folder, kinds=kinds, characters=CHARACTERS.replace("ABCD", '[,]"'))
    return (checkpoint := open_checkpoint(folder)), jobs_and_outputs(checkpoint, schema, lures)


def jobs_and_outputs(checkpoint, schema: dict, lures: str) -> list[tuple[Job, list[int]]]:
    """The model is lured to begin values and to end them early. Half of these began theirs by themselves."""
    bias = tuple((checkpoint.tokenizer().token_to_id(each), 99.0) for each in lures)
    plain = Sampling(0, 5.0, logit_bias=bias, grammar=Grammar(json_form(schema)))
    samplings = (
        replace(plain, seed=seed, frequency_penalty=seed % 2, logprobs=seed % 3 or None) for seed in range(60)
    )
    jobs = [Job("a", tuple(range(1, 30)), MAX_TOKENS, each) for each in samplings]
    cases = [(job, unsplit_to_dead_end(checkpoint, job)) for job in jobs]
    failed = sorted((each for each in cases if len(each[1]) < MAX_TOKENS), key=lambda each: -len(each[1]))
    completed = [each for each in cases if len(each[1]) == MAX_TOKENS]
    assert min(len(failed), len(completed)) >= 4
    return failed[:4] + completed[:4]


def assert_as_unsplit(sim: Simulation, outputs: list[list[int]]) -> None:
    sim.finish()
    assert [each.tokens for each in sim.streams] == outputs
    assert [each.is_invalid for each in sim.streams] == [len(each) < MAX_TOKENS for each in outputs]


@pytest.mark.parametrize(("stages", "speculation"), [(1, "adaptive"), (4, "off"), (4, "fixed:4")])
def test_a_stream_that_is_resumed_within_a_value_ends_as_it_would_have(model_and_cases, stages, speculation):
    checkpoint, cases = model_and_cases
    sim = Simulation(checkpoint=checkpoint, stages=stages, speculation=SpeculationConfig.parse(speculation))
    outputs = []
    for job, output in cases:
        for cut in sorted({min(each, len(output)) for each in (0, 1, 2, 3, 20, 36)}):
            sim.submit_job(job).tokens += output[:cut]
            outputs.append(output)

    assert_as_unsplit(sim, outputs)


@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_and_so_does_one_that_loses_messages_and_a_machine(model_and_cases, victim):
    checkpoint, cases = model_and_cases
    sim = Simulation(checkpoint=checkpoint, gateway_count=2)
    sim.network.message_faults.chance = 0.1
    for job, output in cases:
        sim.submit_job(job)
        sim.submit_job(job).tokens += output[:2]
    sim.run_until(lambda: len(sim.streams[-1].tokens) > 8)

    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))

    assert_as_unsplit(sim, [output for _, output in cases for _ in range(2)])
