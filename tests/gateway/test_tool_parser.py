"""The parser finds the calls that a model wrote, loses no text, and does not care how the text is cut."""

import json

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from relay.front.reply.blocks import Blocks
from relay.front.tools.parser import OutputParser
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import CallFormat
from relay.grammar.calls.parameters import parameter_types
from tests.gateway.families import SCHEMA, deltas

TAGGED, XML, BARE, *_ = CallFormat
TOOLS = {"f": parameter_types(SCHEMA)}
FRAGMENTS = [
    *("<tool_call>", "</tool_call>", "<think>", "</think>", "<function=", "f>", "</function>", "<tool"),
    *("<parameter=", "text>", "count>", "</parameter>", '{"name": "f"', ', "arguments": ', '"parameters":'),
    *("<|channel|>", "analysis", "<|message|>", "<|end|>", "to=functions.", "[TOOL_CALLS]", "[THINK]"),
    *(
        "<arg_key>",
        "</arg_key>",
        "<arg_value>",
        "</arg_value>",
        '<invoke name="',
        "<|tool_call_begin|>functions.",
    ),
    *'{}[]"\\,:;<\n a1é',
]


def read(form: CallFormat | None, text: str, **options) -> list[tuple[str, str]]:
    blocks = Blocks()
    blocks.extend(deltas(Syntax(calls=form, tools=TOOLS, **options), text))
    return [(block.name or block.kind, block.content) for block in blocks.all]


def written(form: CallFormat, arguments: dict) -> str:
    if form is BARE:
        return json.dumps({"name": "f", "parameters": arguments})
    if form is TAGGED:
        return f"<tool_call>\n{json.dumps({'name': 'f', 'arguments': arguments})}\n</tool_call>"
    values = ((k, v if isinstance(v, str) else json.dumps(v)) for k, v in arguments.items())
    parameters = "".join(f"<parameter={name}>\n{value}\n</parameter>\n" for name, value in values)
    return f"<tool_call>\n<function=f>\n{parameters}</function>\n</tool_call>"


texts = st.lists(st.sampled_from(FRAGMENTS), max_size=30).map("".join)
syntaxes = st.builds(
    Syntax,
    st.sampled_from(["none", "possible", "open", "bracketed", "harmony"]),
    st.sampled_from([None, *CallFormat]),
    st.just(TOOLS),
)
arguments = st.fixed_dictionaries(
    {},
    optional={
        "text": (texts | st.text()).filter(lambda text: "</parameter>" not in text),
        "count": st.integers(-9, 9),
        "flag": st.booleans(),
        "items": st.lists(st.text('a{]"\\', max_size=3) | st.none(), max_size=3),
    },
)


@given(syntaxes, texts, st.lists(st.integers(0, 200)))
def test_any_text_gives_the_same_parts_however_it_is_cut(syntax, text, cuts):
    assert deltas(syntax, text, cuts) == deltas(syntax, text) == deltas(syntax, text, range(len(text)))


@given(
    st.sampled_from([TAGGED, XML, BARE]),
    st.lists(arguments, min_size=1, max_size=3),
    st.lists(st.integers(0, 300)),
)
def test_calls_are_read_back_as_they_were_written(form, calls, cuts):
    text, blocks = "\n".join(written(form, each) for each in calls), Blocks()

    blocks.extend(deltas(Syntax(calls=form, tools=TOOLS), text, cuts))

    assert [(b.name, b.is_finished, json.loads(b.content)) for b in blocks.all] == [
        ("f", True, c) for c in calls
    ]


@given(st.sampled_from(CallFormat), texts)
@example(XML, "<function=text>")
def test_text_without_a_call_is_passed_on_whole(form, text):
    blocks = Blocks()

    blocks.extend(deltas(Syntax(calls=form, tools=TOOLS), text))

    assert blocks.of("call") or blocks.joined("text") == text


def test_a_call_that_names_only_its_namespace_is_text():
    text = 'Before. <|tool_call_begin|>functions.{"text": "a"}'

    assert read(CallFormat.KIMI, text) == [("text", text)]


@pytest.mark.parametrize(
    ("form", "text", "expected"),
    [
        (
            TAGGED,
            'Sure.\n\n<tool_call>{"name":"f","arguments":{}}</tool_call>\n',
            [("text", "Sure."), ("f", "{}")],
        ),
        (TAGGED, '<tool_call>{"arguments": {"a": 1}, "name": "g"}</tool_call>', [("g", '{"a": 1}')]),
        (TAGGED, '<tool_call>{"name": "f", "arguments": "{\\"a\\": 1}"}</tool_call>', [("f", '{"a": 1}')]),
        (TAGGED, '<tool_call>{"name": "f"}</tool_call> Done.', [("f", "{}"), ("text", "Done.")]),
        (TAGGED, '<tool_call>{"name": "f", "arguments": {"a": 1}, "id": 7}</tool_call>', [("f", '{"a": 1}')]),
        (TAGGED, '<tool_call>{"name": "f", "arguments": {"a": {}</tool_call>', [("f", '{"a": {}')]),
        (TAGGED, '<tool_call>{"name": "f", "arguments": {"a": "cut', [("f", '{"a": "cut')]),
        (XML, "<function=f><parameter=text>12</parameter></function>", [("f", '{"text": "12"}')]),
        (XML, "<function=f><parameter=flag>\nTrue\n</parameter></function>", [("f", '{"flag": true}')]),
        (XML, "<function=f><parameter=maybe>12</parameter></function>", [("f", '{"maybe": "12"}')]),
        (XML, "<function=f><parameter=maybe>null</parameter></function>", [("f", '{"maybe": null}')]),
        (XML, "<function=f><parameter=count>many</parameter></function>", [("f", '{"count": "many"}')]),
        (
            BARE,
            '{"name": "f", "parameters": {}}; {"name": "f", "parameters": {}}',
            [("f", "{}"), ("f", "{}")],
        ),
        (BARE, '{"id": 7, "name": "f"}', [("text", '{"id": 7, "name": "f"}')]),
        (BARE, '{"name": "Ada", "parameters": {}}', [("text", '{"name": "Ada", "parameters": {}}')]),
    ],
)
def test_what_models_really_write(form, text, expected):
    assert read(form, text) == expected


def test_arguments_are_passed_on_before_their_call_has_ended():
    assert OutputParser(Syntax(calls=XML, tools=TOOLS)).feed("<function=f>\n<parameter=text>\nso far")[
        1:
    ] == [("arguments", '{"text": "so far', 0)]


@pytest.mark.parametrize(("reasoning", "opening"), [("possible", "<think>\n"), ("open", "")])
def test_reasoning_is_apart_and_a_call_inside_it_is_not_made(reasoning, opening):
    call = written(TAGGED, {})

    parts = read(TAGGED, f"{opening}Say {call}?\n</think>\n\nNo.", reasoning=reasoning)

    assert parts == [("reasoning", f"Say {call}?"), ("text", "No.")]


def test_without_parallel_calls_the_first_ends_the_output():
    assert read(TAGGED, written(TAGGED, {}) * 2, one_call=True) == [("f", "{}")]


@pytest.mark.parametrize("more", ["", written(TAGGED, {})])
def test_without_parallel_calls_the_text_after_the_call_is_kept(more):
    text = written(TAGGED, {}) + "\nDone." + more

    assert read(TAGGED, text, one_call=True) == [("f", "{}"), ("text", "Done.")]


def test_two_thoughts_do_not_run_together():
    text = "<|start|>assistant".join(f"<|channel|>analysis<|message|>{each}<|end|>" for each in "12")

    assert read(None, text, reasoning="harmony") == [("reasoning", "1\n2")]


def test_a_fill_in_ends_where_the_block_does():
    assert read(None, "a\n    b\n\n      c\n  d", min_indent=4) == [("text", "a\n    b\n\n      c")]
