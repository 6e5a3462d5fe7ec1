"""Tentative tokens in a ring: never streamed, and the output is the reference's whatever happens."""

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.grammar.engines import engines_of
from relay.grammar.forms import json_form
from relay.grammar.lark.grammars import regex_grammar
from relay.grammar.spec import Grammar
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tests.support.toy import TOKENIZER, TOY
from tools.simulator import Simulation
from tools.simulator.jobs import with_trials
from tools.simulator.models import tiny_checkpoint, unsplit, unsplit_to_dead_end

(END,) = TOY.config.end_of_text


def job_on(checkpoint, seed: int, max_tokens: int = 40, with_dead_ends: bool = False) -> Job:
    return Job("a", (1, 2, 3 + seed), max_tokens, with_trials(Sampling(seed), checkpoint, with_dead_ends))


def tentative(checkpoint, job: Job, tokens: list[int]) -> int:
    return engines_of(checkpoint).start(job.sampling.grammar).after(tokens).tentative


def with_a_trial_that_passes() -> tuple[Job, list[int], int]:
    """A job, its output, and the length of a prefix of that which ends within the trial."""
    checkpoint = tiny_checkpoint(kinds="hybrid")
    for job in (job_on(checkpoint, seed) for seed in range(40)):
        tokens = unsplit(checkpoint, job)
        if cut := next((at for at in range(len(tokens)) if tentative(checkpoint, job, tokens[:at]) > 1), 0):
            return job, tokens, cut
    raise AssertionError("no trial passes")


def assert_exact(sim: Simulation) -> None:
    sim.finish()
    assert [stream.tokens for stream in sim.streams] == [sim.unsplit(stream.job) for stream in sim.streams]


@pytest.mark.long
@pytest.mark.parametrize("speculation", ["off", "adaptive", "fixed:4"])
@pytest.mark.parametrize("stages", [1, 4])
@pytest.mark.parametrize("model", ["toy", "hybrid", "windowed"])
def test_dropped_trials_change_no_token(model, stages, speculation):
    checkpoint = TOY if model == "toy" else tiny_checkpoint(kinds=model)
    sim = Simulation(checkpoint=checkpoint, stages=stages, speculation=SpeculationConfig.parse(speculation))
    for seed in range(6):
        sim.submit_job(job_on(checkpoint, seed))

    assert_exact(sim)

    sim.run_for(0.5)
    assert sim.statuses[0].tally.dropped_trials > 3
    assert not any(stream.failures for stream in sim.streams)


@pytest.mark.long
@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_nor_do_lost_verdicts_and_a_failover_among_them(victim):
    sim = Simulation(checkpoint=TOY, gateway_count=2)
    sim.network.message_faults.chance = 0.1
    streams = [sim.submit_job(job_on(TOY, seed)) for seed in range(8)]
    sim.run_until(lambda: all(len(stream.tokens) > 8 for stream in streams))

    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))

    assert_exact(sim)


@pytest.mark.long
@pytest.mark.parametrize("speculation", ["off", "adaptive", "fixed:4"])
@pytest.mark.parametrize("model", ["toy", "hybrid", "windowed"])
def test_nor_do_they_move_a_dead_end(model, speculation):
    checkpoint = TOY if model == "toy" else tiny_checkpoint(kinds=model)
    sim = Simulation(checkpoint=checkpoint, speculation=SpeculationConfig.parse(speculation))
    sim.network.message_faults.chance = 0.1
    streams = [sim.submit_job(job_on(checkpoint, seed, with_dead_ends=True)) for seed in range(6)]

    sim.finish()

    assert [each.tokens for each in streams] == [
        unsplit_to_dead_end(checkpoint, each.job) for each in streams
    ]
    assert any(each.is_invalid for each in streams)


def test_a_stream_may_be_resumed_or_limited_at_any_token_even_within_a_trial():
    job, tokens, _ = with_a_trial_that_passes()
    sim, places = Simulation(checkpoint=tiny_checkpoint(kinds="hybrid"), poison=False), range(1, 16)
    resumed = [sim.submit_job(replace(job, max_tokens=20)) for _ in places]
    for stream, cut in zip(resumed, places, strict=True):
        stream.tokens += tokens[:cut]
    limited = [sim.submit_job(replace(job, max_tokens=cut)) for cut in places]

    assert_exact(sim)

    assert [stream.tokens for stream in resumed] == [tokens[:20]] * len(places)
    assert [stream.tokens for stream in limited] == [tokens[:cut] for cut in places]


def test_an_answer_whose_context_ends_within_a_trial_ends_before_it():
    job, tokens, cut = with_a_trial_that_passes()
    checkpoint = tiny_checkpoint(context=len(job.prompt) + cut, kinds="hybrid")
    final = tokens[: cut - tentative(checkpoint, job, tokens[:cut])]
    gateway_job, sim = replace(job, max_tokens=cut), Simulation(checkpoint=checkpoint)
    stream = sim.submit_job(gateway_job)

    sim.finish()

    assert (stream.tokens, stream.is_out_of_room) == (final, True)
    assert unsplit(checkpoint, gateway_job) == final


def test_such_an_answer_gets_the_same_ending_when_it_is_resumed_after_its_last_token():
    job, tokens, cut = with_a_trial_that_passes()
    checkpoint = tiny_checkpoint(context=len(job.prompt) + cut, kinds="hybrid")
    final, sim = tokens[: cut - tentative(checkpoint, job, tokens[:cut])], Simulation(checkpoint=checkpoint)
    (stream := sim.submit_job(replace(job, max_tokens=cut))).tokens += final

    sim.finish()

    assert (stream.tokens, stream.failures, stream.is_out_of_room) == (final, [], True)


def test_an_answer_whose_first_token_is_tentative_as_the_context_ends_is_empty():
    grammar = Grammar(json_form({"type": "number", "maximum": 1}))
    sampling = Sampling(0, logit_bias=((TOKENIZER.token_to_id("5"), 100.0),), grammar=grammar)
    sim = Simulation(checkpoint=TOY, capacity_pages=12)
    stream = sim.submit_job(Job("a", (1,) * (12 * PAGE_SLOTS - 3), 2, sampling))

    sim.finish()

    assert (stream.tokens, stream.failures, stream.is_out_of_room) == ([], [], True)


def test_a_resume_within_a_trial_that_cannot_pass_ends_with_an_error():
    lure = ((TOKENIZER.token_to_id("]"), 100.0),)
    form = json_form({"type": "array", "items": {"type": "integer", "maximum": 9}})
    sim = Simulation(checkpoint=TOY)
    stream = sim.submit_job(
        Job("a", (1,), 9, Sampling(0, logit_bias=lure, grammar=Grammar(form))), retries=False
    )
    stream.tokens += (forged := TOKENIZER.encode("[1e5").ids)

    sim.finish()

    assert (stream.tokens, [reason for _, reason in stream.failures]) == (forged, [Reason.INVALID_OUTPUT])


@pytest.mark.parametrize("stages", [1, 4])
def test_output_may_follow_the_recognizer_or_llguidance(stages):
    grammar = Grammar(json_form({"const": ["yes", "no"]}), regex_grammar(r"\[[0-9]{5}\]"))
    sim = Simulation(checkpoint=TOY, stages=stages)
    for seed in range(12):
        sim.submit_job(Job("a", (1, 2), 60, Sampling(seed, 3.0, logit_bias=((END, 9.0),), grammar=grammar)))

    assert_exact(sim)

    texts = ["".join(TOKENIZER.decode(each.tokens[: each.tokens.index(END)]).split()) for each in sim.streams]
    assert {text if '"' in text else len(text) for text in texts} == {'["yes","no"]', 7}
