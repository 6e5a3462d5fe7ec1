"""`steered` lists just the tokens that the model did not draw, wherever and however a stream runs."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.traffic.schemas import draw_schema
from tools.random_model import CHARACTERS, write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.jobs import with_trials
from tools.simulator.models import toy_checkpoint, unsplit, unsplit_to_dead_end

END = 0
# Each job, its output, and the offsets at which the model would draw another token with no grammar.
Cases = list[tuple[Job, list[int], list[int]]]
# A random model is lured to begin these values, and to end them early or go on too long.
LURED = (
    ({"enum": ["1" * 200]}, '"1x'),
    ({"type": "array", "items": {"const": 1}, "minItems": 30}, "[1,]"),
    ({"type": "string", "maxLength": 12}, "abc"),
)


def toy_jobs(toy: Checkpoint) -> list[Job]:
    samplings = [with_trials(Sampling(seed), toy) for seed in range(3)]
    samplings += [Sampling(n, grammar=Grammar(json_form(draw_schema(n), steer=n > 3))) for n in range(6)]
    return [Job("a", (1, 2, 3), 30, each) for each in samplings]


def lured_jobs(checkpoint: Checkpoint) -> list[Job]:
    jobs = []
    for seed, (schema, lures) in enumerate(LURED * 4):
        bias = tuple((checkpoint.tokenizer().token_to_id(each), 99.0) for each in lures)
        grammar = Grammar(json_form(schema, steer=seed >= 9))
        sampling = Sampling(seed, 5.0, logit_bias=bias, logprobs=seed % 2 or None, grammar=grammar)
        jobs.append(Job("a", tuple(range(1, 30)), 40, sampling))
    return jobs


@pytest.fixture(scope="module", params=["toy", "attention", "hybrid", "windowed"])
def model_and_cases(request, tmp_path_factory) -> tuple[Checkpoint, Cases]:
    if request.param == "toy":
        return (toy := toy_checkpoint()), cases_of(toy, toy_jobs(toy))
    folder, characters = tmp_path_factory.mktemp("model"), CHARACTERS.replace("ABCD", '[,]"')
    checkpoint = open_checkpoint(write_random_checkpoint(folder, kinds=request.param, characters=characters))
    cases = cases_of(checkpoint, lured_jobs(checkpoint))
    assert 4 <= sum(len(tokens) < job.max_tokens for job, tokens, _ in cases) <= len(cases) - 4
    return checkpoint, cases


def cases_of(model: Checkpoint, jobs: list[Job]) -> Cases:
    found = []
    for job in jobs:
        tokens, free = unsplit_to_dead_end(model, job), replace(job.sampling, grammar=None)
        written = tokens[: tokens.index(END) + 1] if END in tokens else tokens
        draws = [
            unsplit(model, Job("a", (*job.prompt, *tokens[:at]), 1, free))[0] for at in range(len(written))
        ]
        found.append((job, tokens, [at for at, drawn in enumerate(draws) if drawn != tokens[at]]))
    assert 0 < sum(len(steered) for *_, steered in found) < sum(len(tokens) for _, tokens, _ in found)
    return found


def assert_exact_from(sim: Simulation, cases: Cases, cuts: tuple[int, ...]) -> None:
    sim.finish()
    assert [(each.tokens, each.steered) for each in sim.streams] == [
        (tokens, [at for at in steered if at >= cut]) for _, tokens, steered in cases for cut in cuts
    ]
    are_invalid = [len(tokens) < job.max_tokens for job, tokens, _ in cases for _ in cuts]
    assert [each.is_invalid for each in sim.streams] == are_invalid and any(are_invalid)


def submit_from(sim: Simulation, cases: Cases, cuts: tuple[int, ...]) -> None:
    for job, tokens, _ in cases:
        for cut in cuts:
            sim.submit_job(job).tokens += tokens[:cut]


@pytest.mark.long
@pytest.mark.parametrize(("stages", "speculation"), [(1, "adaptive"), (4, "off"), (4, "fixed:4")])
def test_it_is_the_same_with_any_drafts_and_after_a_resume(model_and_cases, stages, speculation):
    model, cases = model_and_cases
    sim = Simulation(checkpoint=model, stages=stages, speculation=SpeculationConfig.parse(speculation))

    submit_from(sim, cases, (0, 1, 2, 7, 20))

    assert_exact_from(sim, cases, (0, 1, 2, 7, 20))


@pytest.mark.long
@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_and_after_lost_messages_and_a_lost_machine(model_and_cases, victim):
    model, cases = model_and_cases
    sim = Simulation(checkpoint=model, gateway_count=2)
    sim.network.message_faults.chance = 0.1
    submit_from(sim, cases, (0, 2))
    sim.run_until(lambda: len(sim.streams[0].tokens) > 8)

    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))

    assert_exact_from(sim, cases, (0, 2))
