"""Where a tag has a token, ordinary tokens that spell it are text: in the parser, and under every grammar."""

import json
from itertools import takewhile

import numpy as np
import pytest

from relay.front.prompt.served_model import ServedModel
from relay.grammar.calls.formats import MARKS, THOUGHTS, CallFormat, around_thought
from relay.grammar.interface import unpack_mask
from relay.model.token_bytes import TAGS
from tests.gateway.calls import BARE, TAGGED, TEMPLATES, XML, tool, written
from tests.gateway.conversations import HELLO, grammar_of, parse
from tests.gateway.driving import decoded
from tests.gateway.families import FOLDER
from tests.gateway.families import tagged as tagged
from tests.gateway.quoting import Quote, opening, tokens_of, tools
from tests.gateway.quoting import gateway_with as gateway_with
from tests.gateway.scripted import END, ScriptedGateway

HARMONY = CallFormat.HARMONY
MARKED = pytest.mark.parametrize("form", [each for each in CallFormat if each is not BARE])
STRICT_OR_NOT = pytest.mark.parametrize("is_strict", [False, True], ids=["free", "strict"])
HIGH = {"reasoning_effort": "high"}  # The small templates then open a thought.
THINKERS = {
    "open": (TEMPLATES[TAGGED], TAGGED, HIGH),
    "possible": (TEMPLATES[XML], XML, {}),
    "glm": (TEMPLATES[CallFormat.GLM], CallFormat.GLM, {}),
    "kimi": ((FOLDER / "Kimi-K2-Thinking.jinja").read_text(), CallFormat.KIMI, {}),
    "ministral": (
        (FOLDER / "mistralai-Ministral-3-14B-Reasoning-2512.jinja").read_text(),
        CallFormat.MISTRAL,
        {},
    ),
    "harmony": (TEMPLATES[HARMONY], HARMONY, {}),
}
ANSWERS = {
    "free": {},
    "schema": {"guided_json": {"type": "array"}},
    "regex": {"guided_regex": r"\[\d\]"},
    "strict tool": {"tools": [tool("f", True)]},
    "regex or tool": {"guided_regex": r"\[\d\]", "tools": [tool("f")]},
}


def in_answer(form: CallFormat) -> str:
    return THOUGHTS["harmony"].answer * (form is HARMONY)


def follow_grammar(model: ServedModel, tokens: list[int], fields: dict) -> None:
    """The grammar lets each token stand, and takes them all at once as after a failover."""
    if grammar := grammar_of(model, **fields):
        state = model.engines.start(grammar)
        for at, token in enumerate(tokens):
            assert state.allows(token), f"refused after {model.decode(tokens[:at])!r}"
            state = state.after([token])
        assert model.engines.start(grammar).after(tokens[:-1]).allows(END)


def streamed(gateway: ScriptedGateway, fields: dict) -> tuple[str, str]:
    body = {"messages": HELLO, "stream": True, **fields}
    lines = gateway.http.post("/v1/chat/completions", json=body).text.splitlines()
    deltas = [json.loads(line[6:])["choices"][0]["delta"] for line in lines if line.startswith("data: {")]
    thought, text = ("".join(each.get(key) or "" for each in deltas) for key in ("reasoning", "content"))
    return thought, text


def reply_to(gateway: ScriptedGateway, parts: list[str], **fields) -> tuple[str, str, list[dict]]:
    """Its thought, text and calls' arguments. A stream, also one that is resumed, must say the same."""
    gateway.tokens = tokens = tokens_of(gateway.model, *parts)
    follow_grammar(gateway.model, tokens, fields := {"seed": 1, **fields})
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields}).json()
    assert "error" not in reply, reply
    message = reply["choices"][0]["message"]
    thought, text = message.get("reasoning") or "", message["content"] or ""
    assert streamed(gateway, fields) == (thought, text)
    for count in range(1, len(tokens), 5):
        rest = streamed(gateway, fields | {"resume": {"token_ids": tokens[:count]}})
        assert thought.endswith(rest[0]) and text.endswith(rest[1])
    return (
        thought,
        text,
        [json.loads(each["function"]["arguments"]) for each in message.get("tool_calls", ())],
    )


@MARKED
@STRICT_OR_NOT
@pytest.mark.parametrize("flaw", ["none", "no end", "against its schema"])
def test_a_quoted_call_is_text(gateway_with, form, is_strict, flaw):
    gateway, fields = gateway_with(TEMPLATES[form]), tools(is_strict)
    call = written(form, [("f", {"q" if flaw == "against its schema" else "p": "rm -rf"})])
    text = f"sample = '{call.partition(' -rf')[0] if flaw == 'no end' else call}'"

    found = reply_to(gateway, [opening(gateway, fields) + in_answer(form), Quote(text)], **fields)

    assert found == ("", text, [])


@MARKED
@STRICT_OR_NOT
def test_a_call_that_is_meant_arrives_after_one_that_is_quoted(gateway_with, form, is_strict):
    gateway, fields = gateway_with(TEMPLATES[form]), tools(is_strict)
    quote, call = (written(form, [("f", {"p": each})]) for each in ("quoted", "meant"))
    between = "<|end|><|start|>assistant" * (form is HARMONY)
    parts = [opening(gateway, fields) + in_answer(form), Quote(f"Not {quote}."), between + call]

    assert reply_to(gateway, parts, **fields) == ("", f"Not {quote}.", [{"p": "meant"}])


@pytest.mark.parametrize("form", [form for form, marks in MARKS.items() if marks.end_call])
@STRICT_OR_NOT
def test_and_before_one(gateway_with, form, is_strict):
    gateway, fields = gateway_with(TEMPLATES[form]), tools(is_strict)
    quote, call = (written(form, [("f", {"p": each})]) for each in ("quoted", "meant"))

    found = reply_to(gateway, [opening(gateway, fields) + call, Quote(f"\nNot {quote}.")], **fields)

    assert found == ("", f"Not {quote}.", [{"p": "meant"}])


@STRICT_OR_NOT
def test_a_call_without_its_outer_tag_arrives_once_a_quote_has_closed(gateway_with, is_strict):
    quote, call = (written(XML, [("f", {"p": each})]) for each in ("quoted", "meant"))
    parts = [Quote(quote), call.removeprefix("<tool_call>")]

    assert reply_to(gateway_with(TEMPLATES[XML]), parts, **tools(is_strict)) == ("", quote, [{"p": "meant"}])


@pytest.mark.parametrize("form", [CallFormat.GLM, CallFormat.GLM_4_7])
@pytest.mark.parametrize("choice", ["auto", "required"])
@pytest.mark.parametrize("steer", [False, True])
def test_a_value_between_tags_may_quote_its_own_end_and_another_call(gateway_with, form, choice, steer):
    gateway, fields = gateway_with(TEMPLATES[form]), tools(False) | {"tool_choice": choice, "steer": steer}
    before, _, after = written(form, [("f", {"p": "@"})]).partition("@")
    value = f"a{after}{before}b"
    thought = opening(gateway, fields).rstrip()

    assert reply_to(gateway, [thought + before, Quote(value), after], **fields) == ("", "", [{"p": value}])


@pytest.mark.parametrize("form", [CallFormat.GLM, CallFormat.GLM_4_7])
@pytest.mark.parametrize("choice", ["auto", "required"])
def test_a_value_runs_on_into_the_next_parameter_only_at_that_tags_own_token(gateway_with, form, choice):
    gateway, fields = gateway_with(TEMPLATES[form]), tools(False) | {"tool_choice": choice}
    before, _, after = written(form, [("f", {"p": "@"})]).partition("@")
    before, value = opening(gateway, fields).rstrip() + before, "grep '<arg_key>' src"

    assert reply_to(gateway, [before, Quote(value), after], **fields) == ("", "", [{"p": value}])

    gateway.tokens = tokens_of(gateway.model, before, value, after)
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields}).json()

    assert reply["error"]["code"] == "invalid_tool_call"


def test_a_listed_value_may_spell_a_tag(gateway_with):
    before, _, after = written(TAGGED, [("f", {"p": "@"})]).partition("@")
    fields = tools(True, {"enum": ["</tool_call>"]})

    found = reply_to(gateway_with(TEMPLATES[TAGGED]), [before, Quote("</tool_call>"), after], **fields)

    assert found == ("", "", [{"p": "</tool_call>"}])


def around(gateway: ScriptedGateway, thinker: str) -> tuple[str, str, str]:
    """What opens a thought, its end, and what then leads to the answer."""
    _, form, fields = THINKERS[thinker]
    marks = THOUGHTS[parse(gateway.model, **fields).syntax.reasoning]
    before, after = around_thought(marks, form)
    return (before + marks.begin) * bool(marks.begin), marks.end, after + marks.answer


@pytest.mark.parametrize("thinker", THINKERS)
@pytest.mark.parametrize("answer", ANSWERS)
def test_a_thought_goes_on_after_it_quotes_its_end(gateway_with, thinker, answer):
    template, _, fields = THINKERS[thinker]
    begin, end, then = around(gateway := gateway_with(template), thinker)
    thought = f"Is {end}{then} a tag? \N{SNOWMAN}"

    found = reply_to(gateway, [begin, Quote(thought), f"{end}{then}[1]"], **fields, **ANSWERS[answer])

    assert found == (thought, "[1]", [])


@pytest.mark.parametrize("thinker", [each for each in THINKERS if each not in ("open", "harmony")])
@pytest.mark.parametrize("answer", ANSWERS)
@pytest.mark.parametrize("spelled", [Quote, str])
def test_a_thought_that_ordinary_tokens_open_may_end_in_either_way(gateway_with, thinker, answer, spelled):
    begin, end, then = around(gateway := gateway_with(THINKERS[thinker][0]), thinker)

    found = reply_to(gateway, [Quote(f"{begin}Hm."), spelled(end), f"{then}[1]"], **ANSWERS[answer])

    assert found == ("Hm.", "[1]", [])


@pytest.mark.parametrize("begun", ["<think>", "<think>Well"])
def test_so_may_one_that_a_continued_message_opens(gateway_with, begun):
    fields = {"messages": [*HELLO, {"role": "assistant", "content": begun}], "continue_final_message": True}

    found = reply_to(gateway_with(TEMPLATES[TAGGED]), [Quote("Hm.</think>\n\n[1]")], **fields)

    assert found == ("Hm.", "[1]", [])


def test_a_continued_message_that_ends_by_naming_the_tag_opens_no_thought(gateway_with):
    messages = [*HELLO, {"role": "assistant", "content": "It is <think>"}]

    found = reply_to(
        gateway_with(TEMPLATES[TAGGED]), [", see."], messages=messages, continue_final_message=True
    )

    assert found == ("", ", see.", [])


@pytest.mark.parametrize("form", [TAGGED, XML])
@pytest.mark.parametrize(("spelled", "calls"), [(Quote, []), (str, [{"p": "a"}])])
def test_a_turn_that_ends_inside_its_thought_makes_no_quoted_call(gateway_with, form, spelled, calls):
    parts = ["Hm. ", spelled(written(form, [("f", {"p": "a"})]))]

    assert reply_to(gateway_with(TEMPLATES[form]), parts, **HIGH, **tools(False))[2] == calls


@pytest.mark.parametrize("stop", ["<tool_call>x", "a</think>x"])
def test_text_that_a_stop_string_holds_back_keeps_its_tags(gateway_with, stop):
    call = written(TAGGED, [("f", {"p": "a"})])
    parts = [Quote("a</think>a"), "</think>", Quote(call), call]

    found = reply_to(gateway_with(TEMPLATES[TAGGED]), parts, stop=[stop], **HIGH, **tools(False))

    assert found == ("a</think>a", call, [{"p": "a"}])


@MARKED
@pytest.mark.parametrize(
    "schema", [{"enum": ["a."]}, {"type": "integer", "minimum": 1, "maximum": 9}], ids=str
)
def test_a_model_that_would_spell_each_tag_of_a_forced_call_is_given_their_tokens(gateway_with, form, schema):
    model = (gateway := gateway_with(TEMPLATES[form])).model
    fields = tools(True, schema) | {"tool_choice": "required", "parallel_tool_calls": False, "steer": True}
    thought = model.encode(opening(gateway, fields).strip())
    scores = np.array([9 * (b"<" in each or b"[" in each) for each in model.token_bytes], np.float32)
    scores[[*model.tags]], scores[END] = -9, 1

    def score(tokens) -> np.ndarray:
        return scores + 99 * np.isin(np.arange(len(scores)), thought[len(tokens) :][:1])

    gateway.tokens = decoded(model, grammar_of(model, **fields), score)
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields}).json()

    assert reply["choices"][0]["finish_reason"] == "tool_calls", model.decode(gateway.tokens)


def test_under_a_regex_the_header_of_harmonys_answer_has_only_its_own_tokens(gateway_with):
    model = gateway_with(TEMPLATES[HARMONY]).model
    tokens = tokens_of(
        model, f"<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant{in_answer(HARMONY)}"
    )
    start = model.engines.start(grammar_of(model, guided_regex=".+"))

    for at, token in enumerate(takewhile(END.__ne__, tokens)):
        if TAGS.fullmatch(tag := model.decode([token])) and tag != "<|end|>":
            allowed = unpack_mask(start.after(tokens[:at]).mask, len(model.token_bytes))
            assert np.flatnonzero(allowed).tolist() == [token]
