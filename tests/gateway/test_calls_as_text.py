"""A past reply that is nothing but calls gets the tags' own tokens. Any other text stays text."""

import json

import pytest

from relay.grammar.calls.formats import MARKS, CallFormat
from tests.gateway.calls import BARE, NUMBER, TAGGED, TEMPLATES, TEXT, tool, written
from tests.gateway.conversations import HELLO, parse
from tests.gateway.families import tagged as tagged
from tests.gateway.quoting import gateway_with as gateway_with

TOOLS = [tool("f", properties={"p": TEXT, "n": NUMBER})]
ARGUMENTS = [{"p": "12", "n": 1}, {"p": "b", "n": 2}]
RESULTS = [{"role": "tool", "tool_call_id": each, "content": each.upper()} for each in "ab"]
CALL = written(TAGGED, [("f", ARGUMENTS[0])])


def prompt_with(model, reply: dict, after: list[dict], tools: list[dict] = TOOLS) -> list[int]:
    messages = [*HELLO, {"role": "assistant", **reply}, *after]
    return list(parse(model, messages=messages, tools=tools).prompts[0].job.prompt)


def sent_apart(arguments: list[dict]) -> list[dict]:
    functions = ({"name": "f", "arguments": json.dumps(each)} for each in arguments)
    return [
        {"id": key, "type": "function", "function": each} for key, each in zip("ab", functions, strict=False)
    ]


@pytest.mark.parametrize("form", [each for each in CallFormat if each not in (BARE, CallFormat.HARMONY)])
@pytest.mark.parametrize("count", [1, 2])
def test_calls_in_a_past_replys_text_give_the_prompt_of_tool_calls(gateway_with, form, count):
    model, arguments, results = gateway_with(TEMPLATES[form]).model, ARGUMENTS[:count], RESULTS[:count]
    text = written(form, [("f", each) for each in arguments])

    found = prompt_with(model, {"content": text}, results)

    assert found == prompt_with(model, {"tool_calls": sent_apart(arguments)}, results)


@pytest.mark.parametrize("after", [RESULTS[:1], HELLO], ids=["result", "user"])
def test_so_do_calls_after_a_thought(gateway_with, after):
    model, thought = gateway_with(TEMPLATES[TAGGED]).model, "<think>Hm.</think>"

    found = prompt_with(model, {"content": f"{thought}\n{CALL}"}, after)

    assert found == prompt_with(model, {"content": thought, "tool_calls": sent_apart(ARGUMENTS[:1])}, after)


@pytest.mark.parametrize(
    ("reply", "after", "tools"),
    [
        pytest.param({"content": f"Like this: {CALL}"}, HELLO, TOOLS, id="prose before"),
        pytest.param({"content": f"{CALL}\nis an example."}, HELLO, TOOLS, id="prose after"),
        pytest.param({"content": f"{CALL}\n{CALL[:-20]}"}, HELLO, TOOLS, id="a call that is cut"),
        pytest.param({"content": f"{CALL}\n<tool_call>"}, HELLO, TOOLS, id="a tag alone"),
        pytest.param({"content": CALL.replace('"n"', '"p"')}, HELLO, TOOLS, id="a key twice"),
        pytest.param({"content": CALL}, HELLO, [tool("g")], id="another tool"),
        pytest.param({"content": CALL}, HELLO, [], id="no tools"),
        pytest.param({"content": CALL}, [], TOOLS, id="the last message"),
        pytest.param({"role": "user", "content": CALL}, HELLO, TOOLS, id="a user's"),
        pytest.param({"role": "tool", "content": CALL}, HELLO, TOOLS, id="a result"),
    ],
)
def test_any_other_text_stays_text(gateway_with, reply, after, tools):
    model = gateway_with(TEMPLATES[TAGGED]).model
    (tag,) = model.encode(MARKS[TAGGED].opening[0])

    found, without = (prompt_with(model, each, after, tools) for each in (reply, reply | {"content": "A"}))

    assert found.count(tag) == without.count(tag)
    assert reply["content"] in model.decode(found)
