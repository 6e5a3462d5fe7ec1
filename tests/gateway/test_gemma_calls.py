"""Gemma 4's calls and thoughts are read, and forced, in its own notation."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import STRING_MARK, CallFormat
from tests.gateway.calls import NUMBER, TEXT, may_write, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, parse, prompt
from tests.gateway.delivery import FAILS, delivered
from tests.gateway.families import blocks_of

GEMMA = CallFormat.GEMMA
keys = st.text('aé _-"\\{[,', min_size=1, max_size=4).filter(lambda key: key[0] not in ' "')
texts = st.lists(st.sampled_from([*'<|">\\\n\0é{}:, ', '<|"|', "None"]), max_size=8).map("".join)
scalars = texts.filter(lambda text: STRING_MARK not in text) | st.none() | st.booleans() | st.integers(-9, 99)
values = st.recursive(scalars, lambda inner: st.lists(inner) | st.dictionaries(keys, inner), max_leaves=6)


@settings(max_examples=150, deadline=None)
@given(st.dictionaries(keys, values, max_size=3))
def test_any_arguments_are_allowed_by_the_grammar_and_read_back_as_json(gateway_for, arguments):
    model, text = gateway_for(GEMMA).model, written(GEMMA, [("f", arguments)])

    found = blocks_of(Syntax(calls=GEMMA, tools={"f": {}}), text, range(len(text)))

    assert found == [("f", json.dumps(arguments, ensure_ascii=False))]
    assert may_write(model, text, tools=[tool(additionalProperties=True)], tool_choice="required")


@pytest.mark.parametrize("choice", ["auto", "strict", "required"])
@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("{q:1,p:@a@}", [{"q": 1, "p": "a"}]),  # It sorts its keys, whatever the schema's order.
        ("{ @p@: None,\n q: 2 }", [{"p": None, "q": 2}]),
        ("{p:a}", FAILS),
        ('{p:"a"}', FAILS),
        ("{p:@a@b@}", FAILS),
        ("{p:@a}", FAILS),
        ("{p:@a@,p:@b@}", FAILS),
    ],
)
def test_other_spellings_arrive_as_they_were_meant_or_fail(gateway_for, choice, arguments, expected):
    call = f"<|tool_call>call:f{arguments}<tool_call|>".replace("@", STRING_MARK)

    assert delivered(gateway_for(GEMMA), call, {"type": ["string", "null"]}, choice) == expected


@pytest.mark.parametrize(("effort", "opening"), [("low", "<|channel>thought\n"), ("high", "")])
def test_a_thought_is_read_whether_the_model_or_the_prompt_opens_it(gateway_for, effort, opening):
    model, fields = gateway_for(GEMMA).model, {"tools": [tool()], "reasoning_effort": effort}

    found = blocks_of(
        parse(model, **fields).syntax, f"{opening}Hm.\n<channel|>So." + written(GEMMA, [("f", {})])
    )

    assert found == [("reasoning", "Hm."), ("text", "So."), ("f", "{}")]


def test_a_past_reply_may_speak_of_a_channel_and_a_closed_turn_is_opened_again(gateway_for):
    call = {"id": "a", "function": {"name": "f", "arguments": "{}"}}
    reply = {"role": "assistant", "content": "It ends at <channel|> here.", "tool_calls": [call]}
    messages = [*HELLO, reply, {"role": "tool", "tool_call_id": "a", "content": "Done."}]

    text = prompt(gateway_for(GEMMA).model, messages=messages, tools=[tool()])

    assert reply["content"] in text and text.endswith("Done.<turn|>\n<|turn>model\n")


def test_a_parameter_that_its_template_skips_for_its_name_is_described(gateway_for):
    plain, odd = (tool(properties={"n": NUMBER, name: TEXT}) for name in ("why", "description"))

    shown = ["as a JSON schema" in prompt(gateway_for(GEMMA).model, tools=[each]) for each in (plain, odd)]

    assert shown == [False, True]
