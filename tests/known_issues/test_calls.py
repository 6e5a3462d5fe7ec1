"""Tool calls and grammars, where a promise is kept only in part."""

import pytest

from relay.gateway.api.tools.syntax import Syntax
from relay.gateway.errors import ApiError
from relay.grammar.calls.formats import CallFormat
from tests.gateway.arguments import ONLY_F, RATE, allowed, arguments_in, call_with
from tests.gateway.calls import CALLS, NUMBER, TAGGED, finished, may_write, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, parse
from tests.known_issues.marks import known_issue


@known_issue("W1")
def test_a_second_calls_arguments_stream_as_they_are_written(gateway_for):
    gateway, text = gateway_for(TAGGED), written(TAGGED, CALLS)
    gateway.tokens = gateway.model.encode(text[: text.index("pwd") + 3])  # And then it stalls.
    body = {"messages": HELLO, "tools": [tool("sh")], "stream": True}

    *chunks, _error, _ = gateway.http.post("/v1/chat/completions", json=body).text.split("\n\n")

    assert any('"index":1' in chunk for chunk in chunks)


@known_issue("W1")
def test_prose_with_nested_braces_that_are_not_json_may_follow_a_call():
    text = written(TAGGED, CALLS[:1]) + '\nIt gives {a: "b", c: {d: "e"}}'

    assert finished(Syntax(calls=TAGGED), text)


@pytest.mark.long
@known_issue("H21")
def test_a_valid_tool_that_is_not_strict_can_be_forced_even_if_it_compiles_slowly(gateway_for):
    bounds = {"minimum": 10**6, "maximum": 10**12}
    slow = tool(properties={f"n{n}": NUMBER | bounds | {"multipleOf": 9973 + n} for n in range(90)})
    try:
        parse(gateway_for(TAGGED).model, tools=[slow], tool_choice="required", truncate_prompt_tokens=9)
    except ApiError as refusal:
        raise AssertionError(refusal) from None


@known_issue("H21")
def test_a_forced_call_is_guided_even_if_its_tools_are_too_long_for_one_grammar(gateway_for):
    tools = [tool(properties={"n": NUMBER}), tool("g", properties={"s": {"const": "é" * 25_000}})]
    fields = {"tools": tools, "tool_choice": "required", "truncate_prompt_tokens": 9}

    assert not may_write(gateway_for(TAGGED).model, written(TAGGED, [("f", {"n": "a"})]), **fields)


@known_issue("W36")
@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"type": "object"}, r'{"a": "a\/b"}'),
        ({"type": "object"}, '{"a": "\x7f"}'),
        ({"type": "string", "pattern": "^.+$"}, r'"caf\u00e9"'),
        ({"type": "string", "maxLength": 9}, r'"a\/b"'),
        ({"enum": [["é"]]}, r'["\u00e9"]'),
    ],
)
def test_a_string_may_have_any_escape_in_any_schema(schema, text):
    assert allowed(schema, [text])


@known_issue("W41")
@pytest.mark.parametrize(
    "more",
    [
        {"additionalProperties": False},
        {"required": ["a"]},
        {"minProperties": 0},
        {"$defs": {f"d{at}": {} for at in range(200)}},
    ],
)
def test_a_key_may_come_late_in_any_schema(more):
    assert allowed({"type": "object", "properties": {"a": {}, "b": {}}, **more}, ['{"b": 1, "a": 2}'])


@known_issue("W37")
def test_a_number_with_bounds_may_have_an_exponent_in_any_schema():
    assert allowed({"type": "object", "patternProperties": {"^a": RATE}}, ['{"a": 1e-05}'])


@known_issue("W37")
@pytest.mark.parametrize(
    ("schema", "number"), [(RATE, "5e-05"), ({"type": "number", "minimum": 1000}, "1e6")]
)
def test_a_number_may_have_an_exponent_that_alone_brings_it_within_its_bounds(schema, number):
    assert allowed(schema, [number])


@known_issue("W37")
@pytest.mark.parametrize("number", ["12.0", "5e6"])
def test_an_integer_may_have_a_point_or_an_exponent(number):
    assert allowed({"type": "integer"}, [number])


@known_issue("W38")
@pytest.mark.parametrize(
    ("form", "answer"),
    [
        (CallFormat.BARE_JSON, '{"name": "Bob", "parameters": [1]}'),
        (CallFormat.XML, "Write `<tool_call>\n<function=name>` first."),
    ],
)
def test_an_answer_may_have_a_calls_whole_opening_even_if_some_tools_are_barred(gateway_for, form, answer):
    assert may_write(gateway_for(form).model, answer, **ONLY_F)


@known_issue("W39")
def test_an_array_in_tags_may_have_a_line_to_itself_even_if_its_parameter_has_no_type(gateway_for):
    form, tools = CallFormat.MINIMAX, [tool(properties={"p": {"description": "Any."}})]

    found = arguments_in(gateway_for(form).model, call_with(form, '\n["a"]\n', False), tools=tools)

    assert found == ['{"p": ["a"]}']
