"""Structured output on a simulated ring: valid, exact whatever happens, and no burden on other tenants."""

import itertools
import json
import re
import weakref

import jsonschema_rs
import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.grammar.constraint import MAX_KEPT_S, Clocks, Constraints
from relay.grammar.engines import engines_of
from relay.grammar.forms import json_form
from relay.grammar.interface import GrammarState
from relay.grammar.lark.grammars import (
    GrammarError,
    choice_grammar,
    grammars_of,
    regex_grammar,
)
from relay.grammar.spec import Grammar
from relay.grammar.states import DeadEnd
from relay.placement.terms import Reason
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.traffic.schemas import draw_lenient_schema, draw_schema
from relay.worker.watchdog import MIN_HANG_S
from tests.grammar.hostile import HOSTILE
from tests.ring.grammars import in_lark
from tests.support.toy import lark_json
from tools.simulator import Simulation
from tools.simulator.models import toy_checkpoint, unsplit, unsplit_to_dead_end

TOY = toy_checkpoint()
TOKENIZER = TOY.tokenizer()
PROMPT = tuple(TOKENIZER.encode("config = ").ids)
(END,) = TOY.config.end_of_text
SCHEMAS, SCHEMAS_A_TEST = 240, 60
WIDE = {"type": "object", "properties": {f"p{n}": {"type": "null"} for n in range(1000)}}


def under(schema: dict, steer: bool = False) -> Grammar:
    return Grammar(json_form(schema, steer=steer))


def job_for(grammar: Grammar | str, seed: int = 0, max_tokens: int = 150, tenant: str = "a") -> Job:
    spec = Grammar(lark=grammar) if isinstance(grammar, str) else grammar
    return Job(tenant, PROMPT, max_tokens, Sampling(seed, temperature=seed % 3 / 2, grammar=spec))


def finished_text(tokens: list[int]) -> str | None:
    return TOKENIZER.decode(tokens[: tokens.index(END)]) if END in tokens else None


def assert_as_unsplit(sim: Simulation) -> None:
    for stream in sim.streams:
        assert stream.tokens == unsplit_to_dead_end(TOY, stream.job)
        assert stream.is_invalid == (len(stream.tokens) < stream.job.max_tokens)


def outputs(sim: Simulation, jobs: list[Job]) -> list[list[int]]:
    streams = [sim.submit_job(job) for job in jobs]
    sim.finish()
    assert not any(stream.failures for stream in streams)
    return [stream.tokens for stream in streams]


def draw_labels(seed: int) -> dict:
    """With a choice of labels for each string and number. Without `steer`, the toy spoils most of those."""

    def labelled(schema: dict) -> dict:
        return {"enum": ["yes", "no"]} if schema.get("type") in ("string", "integer", "number") else schema

    return json.loads(json.dumps(draw_schema(seed)), object_hook=labelled)


@pytest.mark.long
@pytest.mark.parametrize("first", range(0, SCHEMAS, SCHEMAS_A_TEST))
@pytest.mark.parametrize(
    ("steer", "draw", "least_finished"),
    [
        (True, draw_lenient_schema, 40),
        (True, draw_schema, 18),
        (False, draw_labels, 40),
        (False, draw_lenient_schema, 9),
        (False, draw_schema, 8),
    ],
)
def test_schemas_give_valid_output_that_is_the_same_on_off_and_unsplit(steer, first, draw, least_finished):
    """Or else the unsplit model's dead end, after just the same tokens."""
    schemas = {seed: draw(seed) for seed in range(first, first + SCHEMAS_A_TEST)}
    jobs = [job_for(under(schema, steer), seed) for seed, schema in schemas.items()]
    expected = [unsplit_to_dead_end(TOY, job) for job in jobs]
    failures = [[Reason.INVALID_OUTPUT] * (len(tokens) < jobs[0].max_tokens) for tokens in expected]

    for mode in ("adaptive", "off"):
        sim = Simulation(checkpoint=TOY, speculation=SpeculationConfig.parse(mode), poison=False)
        streams = [sim.submit_job(job) for job in jobs]
        sim.finish()
        assert [stream.tokens for stream in streams] == expected
        assert [[reason for _, reason in stream.failures] for stream in streams] == failures

    texts = zip(schemas.values(), map(finished_text, expected), strict=True)
    finished = [(schema, text) for schema, text in texts if text]
    assert len(finished) > max(least_finished, 0.8 * failures.count([]))
    assert not steer or 0.8 * failures.count([]) > 0.3 * SCHEMAS_A_TEST
    for schema, text in finished:
        jsonschema_rs.validate(schema, json.loads(text), validate_formats=True)
    for schema, job, tokens in zip(schemas.values(), jobs, expected, strict=True):
        if len(tokens) < job.max_tokens:  # Left to itself from there, the model writes nothing valid.
            free = Job("a", (*PROMPT, *tokens), job.max_tokens, replace(job.sampling, grammar=None))
            text = TOKENIZER.decode(tokens + unsplit(TOY, free)).lstrip()
            with pytest.raises((json.JSONDecodeError, jsonschema_rs.ValidationError)):
                jsonschema_rs.validate(schema, json.JSONDecoder().raw_decode(text)[0], validate_formats=True)


@pytest.mark.long
@pytest.mark.parametrize("stages", [1, 4])
def test_a_regex_and_a_choice_are_obeyed(stages):
    pattern, choices = r"[0-9]{3}-(é|ab)+\.", ["yes", "no way", "né"]
    jobs = [job_for(regex_grammar(pattern), 1, 400), job_for(choice_grammar(choices), 2, 10)]
    matched, chosen = map(finished_text, outputs(Simulation(checkpoint=TOY, stages=stages), jobs))
    assert re.fullmatch(pattern, matched) and chosen in choices


def test_forced_tokens_travel_as_drafts_and_no_draft_breaks_the_grammar():
    sim = Simulation(checkpoint=TOY)
    text = " ".join(f"zq{number}" for number in range(20))  # Nothing that a drafter would foresee.
    tokens = len(TOKENIZER.encode(text).ids)

    (output,) = outputs(sim, [job_for(choice_grammar([text]), max_tokens=tokens)])
    sim.run_for(0.5)

    stream, tally = sim.streams[0], sim.statuses[0].tally
    assert TOKENIZER.decode(output) == text
    assert tally.accepted == tally.drafts >= tokens - 2  # The last token needs no row.
    assert stream.arrivals_s[-1] - stream.arrivals_s[0] < 2 * sim.statuses[0].trip_s


@pytest.mark.long
@pytest.mark.parametrize(
    ("engine", "draw"), [(under, draw_schema), (under, draw_lenient_schema), (lark_json, draw_schema)]
)
@pytest.mark.parametrize("victim", [0, 3, "gateway"])
def test_a_grammar_goes_on_exactly_after_a_failover_or_a_resume(victim, engine, draw):
    sim = Simulation(checkpoint=TOY, gateway_count=2)
    sim.network.message_faults.chance = 0.05
    streams = [sim.submit_job(job_for(engine(draw(seed)), seed, 80)) for seed in range(6)]
    sim.run_until(lambda: all(len(stream.tokens) > 8 or stream.is_invalid for stream in streams))
    assert sum(not stream.is_invalid for stream in streams) >= 3
    sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))
    sim.finish()
    assert_as_unsplit(sim)


@pytest.mark.parametrize("engine", [under, lark_json])
def test_a_tenant_whose_grammars_are_slow_waits_and_nobody_else_does(engine):
    def slow_constraints(sim: Simulation) -> Constraints:
        ticks = itertools.count()  # Each piece of work seems to take 50 ms.
        return Constraints(TOY, Clocks(lambda: sim.clock.now_s, lambda: 0.05 * next(ticks)))

    sim = Simulation(checkpoint=TOY, constraints=slow_constraints)
    slow = [sim.submit_job(job_for(engine(draw_schema(seed)), seed, 20, "slow")) for seed in range(3)]
    other = sim.submit_job(job_for(choice_grammar(["yes", "no"]), max_tokens=1, tenant="other"), after_s=3)
    sim.finish()

    assert_as_unsplit(sim)
    assert other.arrivals_s[0] - other.sent_s < 0.5
    assert max(stream.arrivals_s[-1] for stream in slow) > 60 * 0.05 / 0.25  # Under a quarter of the time.


def test_much_quick_work_makes_a_tenant_wait_too():
    ticks = itertools.count()  # Each piece of work seems to take 0.2 ms, and no time passes.
    constraints = Constraints(TOY, Clocks(lambda: 0, lambda: 0.0002 * next(ticks)))

    places = [in_lark(constraints, "a", choice_grammar(["yes"])).at([]) for _ in range(2000)]

    assert places[0] and not places[-1]


def test_many_tenants_with_slow_grammars_neither_hang_a_step_nor_shut_out_a_quick_one():
    now_s, start = 0.0, grammars_of(TOY).start(choice_grammar(["yes"]))
    constraints = Constraints(TOY, Clocks(lambda: now_s, lambda: now_s))
    slow = [in_lark(constraints, str(number), "") for number in range(200)]
    quick, steps_s, served = in_lark(constraints, "quick", ""), [], []

    def work(cost_s: float) -> GrammarState:
        nonlocal now_s
        now_s += cost_s
        return start

    while now_s < 300:
        began_s = now_s
        for each in slow:
            constraints.reach(each, lambda: work(0.19))
        served.append((now_s, constraints.reach(quick, lambda: work(0.0001))))
        now_s += 0.02
        steps_s.append(now_s - began_s)

    assert max(steps_s) < MIN_HANG_S / 3
    assert sum(bool(place) for at_s, place in served if at_s > 200) > 1000


@pytest.mark.parametrize(("tenants", "rows", "cost_s"), [(8, 10, 0.003), (40, 4, 0.003), (6, 200, 0.0002)])
def test_tenants_that_fill_a_stage_with_grammars_between_them_all_get_some_of_it(tenants, rows, cost_s):
    now_s, start = 0.0, grammars_of(TOY).start(choice_grammar(["yes"]))
    constraints = Constraints(TOY, Clocks(lambda: now_s, lambda: now_s))
    served_s = {in_lark(constraints, str(number), ""): [0.0] for number in range(tenants)}

    def work() -> GrammarState:
        nonlocal now_s
        now_s += cost_s
        return start

    while now_s < 30:
        for each, times_s in served_s.items():
            times_s += [now_s for _ in range(rows) if constraints.reach(each, work)]
        now_s += 0.005

    assert max(b - a for each in served_s.values() for a, b in itertools.pairwise([*each, now_s])) < 4


def test_open_streams_keep_a_bounded_amount_of_slow_work_and_rebuild_the_rest():
    wall_s, ticks = itertools.count(), itertools.count()  # Each piece of work seems to take 50 ms.
    constraints = Constraints(TOY, Clocks(lambda: next(wall_s), lambda: 0.05 * next(ticks)))
    text = TOKENIZER.encode("abc").ids
    streams = [in_lark(constraints, "a", regex_grammar(f"abc[d-z]{n}")) for n in range(100)]

    reached = [(weakref.ref(state := stream.at(text).state), state.mask) for stream in streams]

    assert sum(kept() is not None for kept, _ in reached) <= MAX_KEPT_S / 0.1 + 1
    assert [stream.at(text).state.mask for stream in streams] == [mask for _, mask in reached]


def test_a_grammar_that_passes_a_limit_midway_ends_its_stream_alone():
    first = {"enum": ["a b c", "a b d"]}  # With no choice before it, the limit would be met at the start.
    sim = Simulation(checkpoint=TOY)
    costly = sim.submit_job(
        job_for(lark_json({"type": "array", "prefixItems": [first, WIDE], "minItems": 2}))
    )
    sim.run_until(lambda: costly.failures)
    costly.cancel()
    assert costly.tokens and costly.failures[0][1] == Reason.GRAMMAR_TOO_COSTLY
    assert outputs(sim, [job := job_for(choice_grammar(["a"]), max_tokens=3)]) == [sim.unsplit(job)]


def test_so_does_a_schema_that_takes_too_much_work_midway():
    sim, job = Simulation(checkpoint=TOY), job_for(under(HOSTILE["nested unions"][0]))
    lured = replace(job.sampling, logit_bias=((TOKENIZER.token_to_id("["), 100.0),))
    costly = sim.submit_job(replace(job, sampling=lured), retries=False)
    other = sim.submit_job(job_for(under(draw_schema(1)), max_tokens=30, tenant="b"))

    sim.finish()

    assert costly.tokens and [reason for _, reason in costly.failures] == [Reason.GRAMMAR_TOO_COSTLY]
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


@pytest.mark.parametrize(
    "grammar",
    [
        'start: ("x"|"y") t\nt: T{20}\nT: /a{9000}/',
        'start: ("x"|"y") t\nt: u{30}\nu: v{30}\nv: "abcdefghijklmnopqrstuvwxyz"',
        lark_json(
            {"prefixItems": [{"type": "boolean"}], "items": {"const": "a" * 99}, "minItems": 900}
            | {"type": "array"}
        ),
    ],
    ids=["regex", "rules", "schema"],
)
def test_a_grammar_that_comes_to_force_a_great_deal_of_text_ends_its_stream_alone(grammar):
    sim = Simulation(checkpoint=TOY)
    costly, other = sim.submit_job(job_for(grammar, max_tokens=8)), sim.submit(PROMPT, max_tokens=30)
    sim.run_until(other.ended)

    assert {reason for _, reason in costly.failures} == {Reason.GRAMMAR_TOO_COSTLY}
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


@pytest.mark.parametrize(
    "grammar",
    [
        lark_json({"type": "nonsense"}),
        lark_json({"$ref": "http://127.0.0.1:1/schema"}),
        lark_json({"type": "integer", "minimum": 3, "maximum": 1}),
        lark_json({"enum": list(range(100_000))}),
        regex_grammar("(a"),
        "start: missing",
        lark_json({"type": "array", "prefixItems": [{"const": "a b c"}, WIDE], "minItems": 2}),
    ],
    ids=range(7),
)
def test_a_grammar_that_is_invalid_or_too_large_is_refused(grammar):
    with pytest.raises(GrammarError):
        grammars_of(TOY).check(grammar)


def test_a_resume_that_breaks_the_grammar_is_refused():
    with pytest.raises(GrammarError):
        engines_of(TOY).check_resumed(
            Grammar(lark=regex_grammar("[0-9]+")), TOKENIZER.encode("12 monkeys").ids
        )


def test_min_tokens_puts_off_the_end_unless_the_grammar_has_nothing_else():
    eager = Sampling(1, logit_bias=((END, 100.0),), stop_tokens=(END,), stop_from=len(PROMPT) + 5)
    jobs = [
        Job("a", PROMPT, 8, eager),
        Job("a", PROMPT, 8, replace(eager, grammar=Grammar(lark=choice_grammar(["a"])))),
    ]
    assert [tokens.index(END) for tokens in outputs(Simulation(checkpoint=TOY), jobs)] == [5, 1]


@pytest.mark.long
@pytest.mark.parametrize("victim", [None, 0, 3, "gateway"])
@pytest.mark.parametrize("mode", ["adaptive", "off"])
def test_a_value_that_is_ended_too_soon_fails_its_stream_just_where_it_fails_the_unsplit_model(mode, victim):
    sim = Simulation(checkpoint=TOY, gateway_count=2, speculation=SpeculationConfig.parse(mode))
    sim.network.message_faults.chance = 0.05
    streams = [sim.submit_job(job_for(under(draw_schema(seed)), seed, 80)) for seed in range(16)]

    def has_failed(stream) -> bool:
        return any(reason is Reason.INVALID_OUTPUT for _, reason in stream.failures)

    if victim is not None:
        sim.run_until(lambda: all(len(each.tokens) > 8 or has_failed(each) for each in streams))
        sim.crash("gateway-0" if victim == "gateway" else sim.stage(victim))
    sim.run_until(lambda: all(len(each.tokens) == 80 or has_failed(each) for each in streams))

    assert 0 < sum(map(has_failed, streams)) < len(streams)
    for stream in streams:
        assert stream.tokens == unsplit(TOY, replace(stream.job, max_tokens=len(stream.tokens)))
        if has_failed(stream):
            with pytest.raises(DeadEnd):
                unsplit(TOY, replace(stream.job, max_tokens=len(stream.tokens) + 1))
