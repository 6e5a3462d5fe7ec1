"""Every state that decides a token is a function of the request and its tokens, however they are replayed."""

import json
from itertools import takewhile
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from llguidance.gbnf_to_lark import any_to_lark
from msgspec.structs import fields

from relay.backend.interface import Sampling
from relay.grammar import forms
from relay.grammar.calls.formats import CallFormat
from relay.grammar.calls.heads import Tool
from relay.grammar.calls.parameters import parameter_types
from relay.grammar.lark.grammars import (
    GrammarError,
    choice_grammar,
    grammars_of,
    regex_grammar,
)
from relay.grammar.lark.thoughts import as_answer
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.testbed.traffic.schemas import draw_schema
from tests.support.toy import TOKENIZER, TOKENS, TOY, lark_json, walk
from tools.simulator import Simulation
from tools.simulator.models import unsplit_to_dead_end

PROMPT = tuple(TOKENIZER.encode("config = ").ids)
(END,) = TOY.config.end_of_text

RECORD = {
    "type": "object",
    "properties": {"name": {"type": "string", "maxLength": 6}, "description": {"enum": ["a b", "a c"]}},
    "required": ["name", "description"],
    "additionalProperties": False,
}
TOOLS = (Tool("open", forms.schema_text(RECORD), True, parameter_types(RECORD)),)
COUNTED = f'start: ("x = " record "\\n")+\nrecord[max_tokens=12]: %json {json.dumps(RECORD)}'
GRAMMARS = {
    "none": None,
    "schema": lark_json(draw_schema(3)),
    "regex": regex_grammar(r"([0-9]{3}-(é|ab) and then )+\."),
    "choice": choice_grammar(["yes, of course", "yes, or no", "né"]),
    "gbnf": any_to_lark('root ::= ("let " [a-z]{1,4} " = " [0-9]+ ";")+'),
    "nested": COUNTED.replace("[max_tokens=12]", ""),
    "lazy": 'start: (word " is the word ")+\nword[lazy]: /[a-z]{0,6}/ "."',
    "suffix": 'start: (word "and so on ")+\nword[suffix="; ", capture="word"]: /[a-z]{1,5}/',
    "ignore": 'start: ("first" "second" /[0-9]/)+\n%ignore / {1,2}/',
    "substring": 'start: (PART " | next: ")+\nPART: %regex {"substring_words": "one two three four"}',
    "parametric": 'start: p::0\np::_: "" %if is_ones([0:2])\n'
    ' | "the first " p::set_bit(0) %if bit_clear(0)\n | "the second " p::set_bit(1) %if bit_clear(1)',
    "special token": 'start: /[a-z]{2,9}/ " is all" <|endoftext|>',
    "reasoning": as_answer(lark_json(RECORD), "", "possible", CallFormat.TAGGED_JSON),
}
CALLS = {
    f"{form} {kind}": Grammar(
        forms.encode(forms.Form(calls=forms.Calls(kind, TOOLS), format=form, steers=True))
    )
    for form in CallFormat
    for kind in ("forced", "optional")
}
# Without `steer`, the toy fails most of these at their first value. They test where a stream fails.
UNSTEERED = {
    f"{form} unsteered": Grammar(forms.encode(forms.Form(calls=forms.Calls("forced", TOOLS), format=form)))
    for form in CallFormat
}
REPLAYED = {name: lark and Grammar(lark=lark) for name, lark in GRAMMARS.items()} | CALLS | UNSTEERED
OPTIONS = {
    "greedy": {"temperature": 0},
    "truncated": {"temperature": 1.5, "top_k": 20, "top_p": 0.9, "min_p": 0.01},
    "penalties": {"presence_penalty": 1.0, "frequency_penalty": 0.5, "repetition_penalty": 1.4},
    "min_tokens": {"logit_bias": ((END, 100.0),), "stop_tokens": (END,), "stop_from": len(PROMPT) + 17},
    "reports": {"logprobs": 2, "prompt_logprobs": 1, "reports_states": True},
}
NEVER_BESIDE_A_GRAMMAR = {"allowed_tokens": tuple(range(1, 2000, 3))}


def test_no_sampling_option_is_left_out_of_these_tests():
    tested = {"seed", "grammar"}.union(*OPTIONS.values(), NEVER_BESIDE_A_GRAMMAR)
    assert tested == {field.name for field in fields(Sampling)}


@pytest.mark.long
@pytest.mark.parametrize("grammar", REPLAYED.values(), ids=REPLAYED)
def test_a_stream_resumed_at_any_position_goes_on_with_the_same_tokens(grammar):
    options = [*OPTIONS.values(), *([] if grammar else [NEVER_BESIDE_A_GRAMMAR])]
    unbroken = outputs_of([Sampling(seed, grammar=grammar, **each) for seed, each in enumerate(options)])
    cut_short = [len(tokens) for tokens in unbroken.values() if len(tokens) < TOKENS]
    if grammar not in UNSTEERED.values():
        assert len(cut_short) <= 2 and all(length > TOKENS / 2 for length in cut_short)

    assert_the_same_from_any_position(unbroken)


@pytest.mark.long
@pytest.mark.parametrize("form", CallFormat)
def test_and_so_does_a_call_that_is_not_steered_inside_a_value_of_the_models_own(form):
    """The toy is lured to write digits, and so a number. None of these may end early."""
    schema = {"type": "object", "properties": {"n": {"type": "integer"}}, "required": ["n"]}
    calls = forms.Calls("forced", (Tool("f", forms.schema_text(schema), True, parameter_types(schema)),))
    grammar = Grammar(forms.encode(forms.Form(calls=calls, format=form)))
    digits = {TOKENIZER.token_to_id(each): 150.0 for each in "123456789"}
    options = [
        each | {"logit_bias": (*each.get("logit_bias", ()), *digits.items())} for each in OPTIONS.values()
    ]
    samplings = [Sampling(seed, grammar=grammar, **each) for seed, each in enumerate(options)]
    jobs = [Job("a", PROMPT, 200, each) for each in samplings]
    head = max(len([*takewhile(lambda t: t not in digits, unsplit_to_dead_end(TOY, job))]) for job in jobs)
    unbroken = outputs_of(samplings, head + 20)
    assert all(len(tokens) == head + 20 and digits.keys() >= {*tokens[-10:]} for tokens in unbroken.values())

    assert_the_same_from_any_position(unbroken, since=max(head - 10, 0))


def outputs_of(samplings: list[Sampling], max_tokens: int = TOKENS) -> dict[Job, list[int]]:
    jobs = (Job("a", PROMPT, max_tokens, each) for each in samplings)
    return {job: unsplit_to_dead_end(TOY, job) for job in jobs}


def assert_the_same_from_any_position(unbroken: dict[Job, list[int]], since: int = 0) -> None:
    sim = Simulation(checkpoint=TOY, stages=2, spares=0, poison=False)
    for job, tokens in unbroken.items():
        for cut in range(since, min(len(tokens) + 1, job.max_tokens)):
            sim.submit_job(job).tokens += tokens[:cut]

    sim.finish()

    assert [stream.tokens for stream in sim.streams] == [unbroken[stream.job] for stream in sim.streams]
    assert all(stream.is_invalid == (len(stream.tokens) < stream.job.max_tokens) for stream in sim.streams)


@pytest.mark.long
@settings(max_examples=200)
@given(
    st.sampled_from([*filter(None, GRAMMARS.values())]) | st.integers(0, 999).map(draw_schema).map(lark_json),
    st.integers().map(Random),
)
def test_a_mask_is_the_same_however_the_tokens_before_it_were_replayed(grammar, rng):
    start = grammars_of(TOY).start(grammar)
    tokens, masks = walk(start, rng)

    for cut, mask in enumerate(masks):
        pause = rng.randint(0, cut)
        assert start.after(tokens[:pause]).after(tokens[pause:cut]).mask == mask


@pytest.mark.parametrize(
    "grammar",
    [
        COUNTED,
        as_answer(COUNTED, "", "open", CallFormat.TAGGED_JSON),
        "start: a\na[lazy, max_tokens # Why not?\n = 3]: /[a-z]*;/",
        'start: /"/ a "/"\na[max_tokens=3]: /[a-z]*/',
        json.dumps({"grammars": [{"lark_grammar": "start: a\na[max_tokens=3]: /[a-z]*/"}]}),
        'start: a\na[stop=""]: /[a-z]*/',
        "start: a\na[temperature=0.5]: /[a-z]*/",
        "start: <[100-200]>",
        '%llguidance {"no_forcing": false}\nstart: "a"',
        'u: <\x1c">\nstart: t\nt[max_tokens=3]: /[a-z]+/\nv: <\x1c">',  # Only Python takes \x1c for a space.
    ],
    ids=range(10),
)
def test_a_grammar_feature_that_is_not_known_to_replay_exactly_is_refused(grammar):
    with pytest.raises(GrammarError):
        grammars_of(TOY).check(grammar)


def test_a_grammar_may_mention_such_features_in_its_text():
    grammars_of(TOY).check('start: "a[max_tokens=3]" /<[1]>stop=/ // stop="x"\n# max_tokens=1')


@pytest.mark.long
def test_a_mask_is_the_same_whatever_other_streams_have_done_with_the_grammar():
    """The regex has a lexer state for each of millions of endings. After a digit, a space is forced."""
    grammar = regex_grammar(r"([0-9] [a-z])*[0-4] [a-z]([0-9] [a-z]){20}\.")
    shared, rng = grammars_of(TOY).start(grammar), Random(0)
    token_of = {char: TOKENIZER.encode(char).ids for char in "0123456789"}
    letters = [TOKENIZER.encode(f" {letter}").ids for letter in "abc"]
    expected = shared.after(token_of["0"]).mask

    for _ in range(400):
        state = shared
        for _ in range(rng.randint(30, 90)):
            state = state.after(token_of[rng.choice("0123456789")])
            assert state.mask == expected
            state = state.after(rng.choice(letters))
            assert state.mask
