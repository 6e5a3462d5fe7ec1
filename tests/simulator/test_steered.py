"""`steered` lists just the tokens that the model did not draw, wherever and however a stream runs."""

from functools import cache

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.traffic.schemas import draw_schema
from tools.simulator import Simulation
from tools.simulator.jobs import with_trials
from tools.simulator.models import toy_checkpoint, unsplit, unsplit_to_dead_end

TOY = toy_checkpoint()
(END,) = TOY.config.end_of_text


@cache
def cases() -> list[tuple[Job, list[int], list[int]]]:
    """Each job, its output, and the offsets at which the model would draw another token with no grammar."""
    samplings = [with_trials(Sampling(seed), TOY) for seed in range(3)]
    samplings += [Sampling(n, grammar=Grammar(json_form(draw_schema(n), steer=n > 3))) for n in range(6)]
    found = []
    for job in (Job("a", (1, 2, 3), 30, each) for each in samplings):
        tokens, free = unsplit_to_dead_end(TOY, job), replace(job.sampling, grammar=None)
        written = tokens[: tokens.index(END) + 1] if END in tokens else tokens
        draws = [
            unsplit(TOY, Job("a", (*job.prompt, *tokens[:at]), 1, free))[0] for at in range(len(written))
        ]
        found.append((job, tokens, [at for at, drawn in enumerate(draws) if drawn != tokens[at]]))
    assert 0 < sum(len(steered) for *_, steered in found) < sum(len(tokens) for _, tokens, _ in found)
    return found


def assert_exact_from(sim: Simulation, cuts: tuple[int, ...]) -> None:
    sim.finish()
    assert [(each.tokens, each.steered) for each in sim.streams] == [
        (tokens, [at for at in steered if at >= cut]) for _, tokens, steered in cases() for cut in cuts
    ]
    are_invalid = [len(tokens) < job.max_tokens for job, tokens, _ in cases() for _ in cuts]
    assert [each.is_invalid for each in sim.streams] == are_invalid and any(are_invalid)


def submit_from(sim: Simulation, cuts: tuple[int, ...]) -> None:
    for job, tokens, _ in cases():
        for cut in cuts:
            sim.submit_job(job).tokens += tokens[:cut]


@pytest.mark.long
@pytest.mark.parametrize(("stages", "speculation"), [(1, "adaptive"), (4, "off"), (4, "fixed:4")])
def test_it_is_the_same_with_any_drafts_and_after_a_resume(stages, speculation):
    sim = Simulation(checkpoint=TOY, stages=stages, speculation=SpeculationConfig.parse(speculation))

    submit_from(sim, (0, 1, 2, 7, 20))

    assert_exact_from(sim, (0, 1, 2, 7, 20))


@pytest.mark.long
@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_and_after_lost_messages_and_a_lost_machine(victim):
    sim = Simulation(checkpoint=TOY, gateway_count=2)
    sim.network.message_faults.chance = 0.1
    submit_from(sim, (0, 2))
    sim.run_until(lambda: len(sim.streams[0].tokens) > 8)

    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))

    assert_exact_from(sim, (0, 2))
