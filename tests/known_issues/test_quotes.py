"""Quoted calls that the model copies as text, or that fail a good request."""

import json

import pytest

from relay.grammar.calls.formats import CallFormat
from tests.gateway.calls import TAGGED, TEMPLATES, XML, written
from tests.gateway.conversations import HELLO, grammar_of
from tests.gateway.families import tagged as tagged
from tests.gateway.quoting import Quote, opening, tokens_of, tools
from tests.gateway.quoting import gateway_with as gateway_with
from tests.known_issues.marks import known_issue


def arguments_delivered(gateway, *parts: str, **fields) -> list[dict]:
    gateway.tokens = tokens_of(gateway.model, opening(gateway, tools(False)), *parts)
    reply = gateway.http.post(
        "/v1/chat/completions", json={"messages": HELLO, **tools(False), **fields}
    ).json()
    assert "error" not in reply, reply
    calls = reply["choices"][0]["message"].get("tool_calls") or ()
    return [json.loads(each["function"]["arguments"]) for each in calls]


@known_issue("W3280")
def test_a_call_arrives_that_is_spelled_like_those_of_a_transcript_in_a_users_message(gateway_with):
    past, meant = (written(TAGGED, [("f", {"p": each})]) for each in ("pwd", "ls"))
    messages = [{"role": "user", "content": f"User: Where am I?\nAssistant: {past}\n\nList the files."}]

    assert arguments_delivered(gateway_with(TEMPLATES[TAGGED]), Quote(meant), messages=messages) == [
        {"p": "ls"}
    ]


@known_issue("W3282")
@pytest.mark.parametrize("form", [XML, CallFormat.MINIMAX])
def test_a_value_may_quote_a_whole_call(gateway_with, form):
    before, _, after = written(form, [("f", {"p": "@"})]).partition("@")
    value = f"SAMPLE = '''{written(form, [('g', {'q': 'a'})])}'''"

    assert arguments_delivered(gateway_with(TEMPLATES[form]), before, Quote(value), after) == [{"p": value}]


@known_issue("W3282")
@pytest.mark.parametrize("form", [CallFormat.GLM, CallFormat.MISTRAL, CallFormat.MISTRAL_LIST])
def test_prose_after_a_call_may_quote_its_format(gateway_with, form):
    call = written(form, [("f", {"p": "a"})])
    prose = "\nThe tag is <arg_key>." if form is CallFormat.GLM else f"\nNot {call}, nor {call}."

    assert arguments_delivered(gateway_with(TEMPLATES[form]), call, Quote(prose)) == [{"p": "a"}]


@pytest.mark.parametrize("effort", ["none", pytest.param("high", marks=known_issue("W3282"))])
def test_a_gbnf_grammar_is_reviewed_whether_or_not_the_model_thinks(gateway_with, effort):
    model = gateway_with(TEMPLATES[TAGGED]).model

    grammar = grammar_of(model, guided_grammar='root ::= "(" root ")" | [a-z]+', reasoning_effort=effort)

    assert model.engines.start(grammar).is_reviewed
