"""A value that holds its format's own marks arrives as the model wrote it, or the request fails."""

import json
import re

import pytest

from relay.grammar.calls.formats import MARKS, CallFormat
from tests.gateway.calls import NUMBER, TAGGED, TEXT, WITH_TAGS, XML, tool
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, parse
from tests.gateway.delivery import FAILS, call_of, delivered

EACH_FORMAT = pytest.mark.parametrize("form", CallFormat)
TAGS = pytest.mark.parametrize("form", WITH_TAGS)
EACH_CHOICE = pytest.mark.parametrize("choice", ["auto", "strict", "required", "named"])


@TAGS
@EACH_CHOICE
@pytest.mark.parametrize("schema", [TEXT, {"type": ["string", "null"]}, {"type": "array"}], ids=str)
def test_a_file_that_holds_the_closing_tag_is_whole_or_an_error(gateway_for, form, choice, schema):
    tag = MARKS[form].parameter[2].strip()

    for rest in (f"<a>\n  <b>8080{tag}\n  <c/>\n</a>", f"x{tag}", f"x\n{tag}\n{tag}\n", f'END = "{tag}"'):
        files = (tag.replace("/", "") * rest.count(tag) + rest, rest)
        opened, unopened = ({"p": [each] if schema["type"] == "array" else each} for each in files)
        assert delivered(gateway_for(form), call_of(form, opened), schema, choice) == [opened]
        assert delivered(gateway_for(form), call_of(form, unopened), schema, choice) == FAILS


@TAGS
@EACH_CHOICE
def test_a_file_may_hold_a_whole_element_that_is_spelled_like_a_parameter(gateway_for, form, choice):
    file = {"p": '<c>\n<parameter name="port">8080</parameter>\n</c>'}

    assert delivered(gateway_for(form), call_of(form, file), TEXT, choice) == [file]


@TAGS
@EACH_CHOICE
def test_a_slip_after_a_closing_tag_does_not_go_into_the_value(gateway_for, form, choice):
    tag = MARKS[form].parameter[2]

    for value in ("ls", "<parameters><arg_values>"):
        for slip in (tag, f"\n<description>\nLists{tag}", f"\n<parameter id='q'>\nLists{tag}"):
            call = call_of(form, {"p": value}).replace(tag, tag + slip)
            assert delivered(gateway_for(form), call, TEXT, choice) == FAILS


@pytest.mark.parametrize("code", ['{a: {ok: "yes"}}', 'f() {\n if x {\n  return "a"\n }\n}\n// Done'])
def test_a_block_of_code_after_a_call_does_not_fail_it(gateway_for, code):
    text = call_of(TAGGED, {"p": "a"}) + f"\nI expect:\n```js\n{code}\n```"

    assert delivered(gateway_for(TAGGED), text, TEXT, "auto") == [{"p": "a"}]


@TAGS
@EACH_CHOICE
@pytest.mark.parametrize("rest", ["\n</a>", "\n1 2 3" * 40], ids=["short", "long"])
def test_a_file_that_holds_the_end_of_the_call_too_is_an_error(gateway_for, form, choice, rest):
    marks = MARKS[form]

    for end in (marks.end_call.split()[0], marks.end_call + marks.end):
        call = call_of(form, {"p": f"<a>{marks.parameter[2]}{end}{rest}"})
        assert delivered(gateway_for(form), call, TEXT, choice) == FAILS


@TAGS
@EACH_CHOICE
def test_a_few_words_after_a_call_do_not_fail_it(gateway_for, form, choice):
    assert delivered(gateway_for(form), call_of(form, {"p": "a"}) + "\nDone.", TEXT, choice) == [{"p": "a"}]


@EACH_FORMAT
@pytest.mark.parametrize("choice", ["auto", "strict", "required"])
def test_a_null_that_is_allowed_by_nullable_arrives(gateway_for, form, choice):
    for schema in (TEXT, NUMBER, TEXT | {"enum": ["a"]}, {"allOf": [{"type": "object"}]}):
        found = delivered(gateway_for(form), call_of(form, {"p": None}), schema | {"nullable": True}, choice)
        assert found == [{"p": None}], schema


@pytest.mark.parametrize(
    ("form", "spelling"),
    [
        (TAGGED, '<tool_call>\n{"arguments": %s, "name": "f"}\n</tool_call>'),
        (TAGGED, '<think>\nHm.\n<tool_call>\n{"name": "f", "arguments": %s}\n</tool_call>'),
        (CallFormat.BARE_JSON, '{"parameters": %s, "name": "f"}'),
        (CallFormat.MISTRAL_LIST, '[TOOL_CALLS][{"arguments": %s, "name": "f"}]'),
        (CallFormat.HARMONY, "<|channel|>commentary to=f<|message|>%s"),
    ],
)
def test_a_strict_call_that_was_not_guided_is_checked_as_strictly(gateway_for, form, spelling):
    valid, schema = {"p": "2024-03-05"}, TEXT | {"format": "date"}
    calls = (spelling % json.dumps(each) for each in (valid, {"p": "last week"}, valid | {"force": True}))

    assert [delivered(gateway_for(form), each, schema, "strict") for each in calls] == [[valid], FAILS, FAILS]


@pytest.mark.parametrize("form", [TAGGED, CallFormat.MISTRAL, CallFormat.KIMI, CallFormat.DEEPSEEK])
@pytest.mark.parametrize("choice", ["auto", "strict"])
def test_a_call_may_lack_its_closing_mark_before_any_line_of_prose(gateway_for, form, choice):
    call = call_of(form, {"p": "ls"}).removesuffix(MARKS[form].end_call + MARKS[form].end)

    for line in ("`ls` lists them.", "1. It lists them.", "```", "- Done", "**Done**"):
        assert delivered(gateway_for(form), f"{call}\n\n{line}", TEXT, choice) == [{"p": "ls"}]
    assert delivered(gateway_for(form), call + '\n1"}}', TEXT, choice) == FAILS


def test_prose_may_end_with_a_tag_that_names_no_tool(gateway_for):
    assert delivered(gateway_for(XML), "It begins at <function=main>", TEXT, "auto") == []


@EACH_FORMAT
@pytest.mark.parametrize("flaw", ["ends early", "breaks its schema"])
@pytest.mark.parametrize("is_strict", [True, False], ids=["strict", "forced"])
def test_a_call_that_fails_streams_no_arguments_that_parse(gateway_for, form, flaw, is_strict):
    marks, call = MARKS[form], call_of(form, {"p": "@"})
    early = marks.parameter[2] + marks.end_call if marks.parameter else '"}'
    (gateway := gateway_for(form)).says(call.replace("@", f"a{early} b") if flaw == "ends early" else call)
    tools = [tool("f", is_strict, properties={"p": TEXT | {"not": {"const": "@"}}}, required=["p"])]
    fields = {"tools": tools, "tool_choice": "auto" if is_strict else "required", "stream": True}
    if parse(gateway.model, **fields).syntax.reasoning == "open":
        gateway.tokens[:0] = gateway.model.encode("</think>")

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields})

    error = json.loads(re.findall('data: ({"error".*)', reply.text)[0])["error"]
    assert error["code"] == "invalid_tool_call"
    if is_strict:
        assert "tool_calls" not in error["committed"] and '"call_' not in reply.text
    else:
        with pytest.raises(json.JSONDecodeError):
            json.loads(error["committed"]["tool_calls"][0]["arguments"])


@pytest.mark.parametrize("header", ["<|channel|>final", "<|channel|>commentary ", "<|start|>assistant\n"])
def test_text_after_a_header_that_lacks_its_last_mark_is_the_answer(gateway_for, header):
    (gateway := gateway_for(CallFormat.HARMONY)).says(f"{header}It is in main.py")

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, tools=[tool()])

    assert reply.choices[0].message.content == "It is in main.py"


@pytest.mark.parametrize(
    "output",
    [
        *(f"%s<|end|><|start|>{header}" for header in ("", "user", "assistant<|channel|>")),
        "<|channel|>analysis to=python<|message|>{1: 2}[1]<|end|><|start|>assistant%s",
    ],
)
def test_an_empty_header_and_code_for_harmonys_python_leave_the_answer_alone(gateway_for, output):
    (gateway := gateway_for(CallFormat.HARMONY)).says(output % "<|channel|>final<|message|>Yes")

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, tools=[tool()])

    assert reply.choices[0].message.content == "Yes"
