"""A whole call is delivered if it can be read in only one way, and the model's own end of turn follows."""

import json
from itertools import product

import pytest

from relay.front.tools.checks import flaw_in_form
from relay.front.tools.parser import OutputParser
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import END_MESSAGE, MARKS, MESSAGE, CallFormat
from relay.grammar.calls.parameters import parameter_types
from tests.gateway.calls import BARE, CALLS, SLIPS, TAGGED, XML, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO
from tests.gateway.sdks import SCHEMA, THINKING, TOLD, Answer, answers, lead_in

HARMONY, GLM = CallFormat.HARMONY, CallFormat.GLM
EACH_SLIP = pytest.mark.parametrize(("form", "text", "calls"), SLIPS.values(), ids=SLIPS)
WITH_MARKS = pytest.mark.parametrize("form", [form for form in CallFormat if form is not BARE])


def read(syntax: Syntax, text: str, *, is_end_of_turn: bool = True) -> tuple[str, list | None]:
    """The reasoning, and the calls. None if any is unfinished."""
    whole, by_chars = OutputParser(syntax), OutputParser(syntax)
    deltas = whole.feed(text, is_last=True, is_end_of_turn=is_end_of_turn)
    pieces = [delta for char in text for delta in by_chars.feed(char)]
    pieces += by_chars.feed("", is_last=True, is_end_of_turn=is_end_of_turn)
    assert "".join(each.text for each in pieces) == "".join(each.text for each in deltas)
    passed = [call for call in whole.parts.finished if not flaw_in_form(call, syntax)]
    calls = [(name, json.loads(arguments)) for name, arguments in passed]
    reasoning = "".join(delta.text for delta in deltas if delta.kind == "reasoning")
    return reasoning, calls if len(calls) == whole.parts.calls else None


def syntax_of(form: CallFormat, reasoning: str = "none", schema: dict = SCHEMA, **options) -> Syntax:
    reasoning = "harmony" if form is HARMONY else reasoning
    return Syntax(reasoning, form, {"sh": parameter_types(schema)}, **options)


@EACH_SLIP
def test_a_slip_is_delivered_in_every_dialect(gateway_for, form, text, calls):
    (gateway := gateway_for(form)).says(lead_in(gateway) + text)

    assert [*answers(gateway)] == [Answer(calls, "")] * 6


@EACH_SLIP
def test_a_slip_is_not_delivered_after_a_stop_string_a_limit_or_an_error(gateway_for, form, text, calls):
    (gateway := gateway_for(form)).says(lead_in(gateway) + text + "\n\n\n")
    body = {"messages": HELLO, "tools": [{"name": "sh", "input_schema": SCHEMA}], "stream": True, **THINKING}

    def reply(**fields) -> str:
        return gateway.http.post("/v1/messages", json=body | {"max_tokens": 999} | fields).text

    replies = [reply(stop_sequences=["\n\n\n"]), reply(max_tokens=len(gateway.tokens) - 1)]
    gateway.tokens.pop()  # The ring stalls.
    replies.append(reply())

    assert not any("content_block_stop" in each or '"finished":true' in each for each in replies)


@EACH_SLIP
def test_a_slip_is_not_delivered_before_prose(form, text, calls):
    assert read(syntax_of(form), text + "\nDone.")[1] is None


@EACH_SLIP
def test_without_parallel_calls_only_a_slips_first_is_delivered(form, text, calls):
    assert read(syntax_of(form, one_call=True), text)[1] == calls[:1]


@EACH_SLIP
def test_a_slip_that_is_cut_anywhere_gives_no_other_call(form, text, calls):
    for cut in range(len(text)):
        found = read(syntax_of(form), text[:cut])[1] or []

        assert found == calls[: len(found)], text[:cut]


@pytest.mark.parametrize("form", CallFormat)
def test_the_end_of_the_turn_does_not_make_a_call_of_half_a_value(form):
    whole = written(form, [("sh", {"cmd": "rm @"})])
    closings = {whole.partition("@")[2], '"}', '"}}', '"}}]', "</parameter>", "</arg_value>"}

    for closing, *rest in product(closings, ["", ",", "\n"], *[["{", "}", '"', "[", "sh"]] * 2):
        found = read(syntax_of(form), whole.replace("@", f"{closing}{''.join(rest)}old"))[1]

        assert not found or found[0][1]["cmd"].endswith("old"), (closing, rest)


@pytest.mark.parametrize(
    ("required", "arguments", "is_whole"),
    [(["cmd"], {"cmd": "ls"}, True), (["cmd", "n"], {"cmd": "ls"}, False), ([], {"cmd": "ls"}, False)],
)
def test_a_list_of_tags_that_nothing_closes_is_whole_only_if_its_schema_shows_that(
    required, arguments, is_whole
):
    text = written(GLM, [("sh", arguments)]).removesuffix("</tool_call>")

    found = read(syntax_of(GLM, schema=SCHEMA | {"required": required}), text)[1]

    assert found == ([("sh", arguments)] if is_whole else None)


@pytest.mark.parametrize("ending", [",", ', {"name": "sh"', ", 1]", "] x", "]]"])
def test_a_list_of_calls_that_goes_on_with_something_else_is_faulty(ending):
    assert read(syntax_of(TAGGED), '<tool_call>[{"name": "sh", "arguments": {}}' + ending)[1] is None


def thinking(form: CallFormat, thought: str) -> tuple[Syntax, str]:
    return syntax_of(form, "open"), f"<|channel|>analysis{MESSAGE}" * (form is HARMONY) + thought


@WITH_MARKS
def test_calls_that_end_an_open_thought_are_made(form):
    calls = CALLS[: 1 if form is HARMONY else 2]

    assert read(*thinking(form, f"I need it.\n\n{written(form, calls)}\n")) == ("I need it.", calls)


@WITH_MARKS
def test_a_call_in_a_thought_is_only_considered_unless_the_turn_ends_with_it(form):
    thought, end = f"Perhaps {written(form, CALLS[:1])}", END_MESSAGE if form is HARMONY else "</think>"

    assert read(*thinking(form, thought), is_end_of_turn=False) == (thought, [])
    assert read(*thinking(form, thought + end)) == (thought, [])
    assert read(*thinking(form, thought + "\nBut no.")) == (thought + "\nBut no.", [])


@pytest.mark.parametrize(
    "form", [form for form, marks in MARKS.items() if marks.call and form is not HARMONY]
)
def test_a_call_that_was_rejected_is_not_made_with_the_one_that_ends_the_thought(form):
    thought = f"Perhaps {written(form, CALLS[:1])}\nNo, rather:"

    assert read(*thinking(form, f"{thought}\n{written(form, CALLS[1:])}")) == (thought, CALLS[1:])


@WITH_MARKS
def test_a_call_that_ends_a_thought_inside_another_calls_value_is_not_made(form):
    opening = written(form, [("sh", {"cmd": "echo @"})]).partition("@")[0]
    thought = f"Hm. {opening}{written(form, CALLS[1:])}"

    _, calls = read(*thinking(form, thought))

    assert calls is None


def test_a_thought_streams_on_after_a_call_that_it_only_considers():
    thought = f"Perhaps {written(XML, CALLS[:1])} but no"

    assert OutputParser(syntax_of(XML, "open")).feed(thought) == [("reasoning", thought, 0)]


def test_an_open_thoughts_call_reaches_each_sdk_and_a_faulty_one_is_an_error(gateway_for):
    gateway, text = gateway_for(CallFormat.MINIMAX), "I need it.\n" + written(CallFormat.MINIMAX, CALLS)

    gateway.says(text)
    assert [*answers(gateway)] == [Answer(CALLS, "I need it.")] * 6
    gateway.says(text.partition("pwd")[0])
    assert [*answers(gateway)] == [TOLD] * 6


@pytest.mark.parametrize("kept", [3, -9, -1])
@pytest.mark.parametrize("text", ["Hm. " + written(TAGGED, CALLS), "</think>" + SLIPS["list"][1]])
def test_a_resumed_stream_delivers_the_same_calls(gateway_for, text, kept):
    (gateway := gateway_for(TAGGED)).says("<think>" + text)
    body = {"messages": HELLO, "tools": [tool("sh")], "seed": 1, **THINKING}

    def calls(**fields) -> str:
        (choice,) = gateway.http.post("/v1/chat/completions", json=body | fields).json()["choices"]
        return choice["finish_reason"], choice["message"].get("tool_calls", [])[-1:]

    resume = {"token_ids": gateway.tokens[:kept], "system_fingerprint": gateway.model.system_fingerprint}
    assert calls(resume=resume) == calls() != ("stop", [])
