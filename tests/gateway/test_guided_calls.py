"""A call that the parser takes as valid is never changed, and a model is only ever driven to such a call."""

import json
from contextlib import suppress
from random import Random

import jsonschema_rs
import numpy as np
import pytest

from relay.front.tools.checks import flaw_in_form
from relay.front.tools.parser import OutputParser
from relay.grammar import forms
from relay.grammar.calls.formats import MARKS, CallFormat
from relay.grammar.states import DeadEnd, read
from tests.gateway.calls import BARE, NUMBER, SLIPS, TAGGED, TEXT, WITH_TAGS, XML, may_write, tool
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.calls import written as written_with_arguments
from tests.gateway.conversations import parse
from tests.gateway.driving import decoded, driven
from tests.gateway.scripted import END
from tests.gateway.sdks import SCHEMA

EACH_FORMAT = pytest.mark.parametrize("form", CallFormat)
PROPERTIES = {
    "path": TEXT | {"maxLength": 6},
    "mode": {"enum": ["read", "read all", 7]},
    "n": NUMBER | {"minimum": 1, "maximum": 99},
    "flags": {"type": "array", "items": {"type": "boolean"}, "maxItems": 2},
    "why": {"type": ["string", "null"], "pattern": "^[ab]{2}$"},
    "force": {"type": "boolean"},
}
OPEN = tool("open", True, properties=PROPERTIES, required=[*PROPERTIES][:5])
TOOLS = [OPEN, tool("open_all", True, properties={})]
ARGUMENTS = {"path": "a</b>", "mode": "read", "n": 12, "flags": [True], "why": None}
ONLY_OPEN = {"mode": "auto", "tools": [{"type": "function", "function": {"name": "open"}}]}
CHOICES = {
    "required": {"tool_choice": "required"},
    "auto": {},
    "barred": {"tool_choice": {"type": "allowed_tools", "allowed_tools": ONLY_OPEN}},
    "or json": {"guided_json": {"type": "array", "maxItems": 0}},
    "or regex": {"guided_regex": "[0-9]"},
}


def written(form: CallFormat, *calls: tuple[str, dict]) -> str:
    text = written_with_arguments(form, [*calls])
    return text.replace('"arguments"', '"parameters"') if form is BARE else text


class Request:
    """A chat under a format's template. Texts follow an empty thought, if the template has opened one."""

    def __init__(self, gateway, **fields) -> None:
        self.model, self._tools = gateway.model, fields.setdefault("tools", TOOLS)
        parsed = parse(gateway.model, reasoning_effort="none", truncate_prompt_tokens=9, **fields)
        self.syntax, self.grammar = parsed.syntax, parsed.prompts[0].job.sampling.grammar
        self.thought = "</think>\n\n" * (self.syntax.reasoning == "open")

    def output(self, meant: str) -> str:
        return driven(self.model, self.grammar, self.thought + meant).removeprefix(self.thought)

    def calls(self, text: str) -> list[tuple[str, dict]] | None:
        """None unless the client would get them all."""
        (parser := OutputParser(self.syntax)).feed(self.thought + text, is_last=True, is_end_of_turn=True)
        schemas = {each["function"]["name"]: each["function"]["parameters"] for each in self._tools}
        calls = [
            (c.name, json.loads(c.arguments))
            for c in parser.parts.finished
            if not flaw_in_form(c, self.syntax)
        ]
        is_valid = all(jsonschema_rs.is_valid(schemas.get(name, {}), each) for name, each in calls)
        return calls if is_valid and len(calls) == parser.parts.calls else None


@EACH_FORMAT
@pytest.mark.parametrize("choice", CHOICES)
def test_a_valid_call_is_written_as_it_was_meant(gateway_for, form, choice):
    request = Request(gateway_for(form), **CHOICES[choice])
    calls = [("open", ARGUMENTS), ("open", {"force": True} | ARGUMENTS)][
        : 1 + (form is not CallFormat.HARMONY)
    ]
    usual = written(form, *calls)
    spellings = [
        usual,
        usual.replace('": ', '":').replace(", ", ","),
        "\n" + usual.replace('": ', '" :\n ') + "\n",
    ]
    spellings += [usual.replace(">\n<", "><"), usual.replace("12", "1.2e1"), usual.replace(":0<", ":31<")]

    for text in spellings:
        assert request.calls(text) == calls, text
        assert read(forms.start(request.grammar.form), (request.thought + text).encode()).may_end, text
    # The toy spells an opening in so many tokens that no trial has room for it.
    assert (choice.startswith("or") and len(MARKS[form].call) > 20) or request.output(usual) == usual


@pytest.mark.parametrize("fields", [{"tool_choice": "required"}, {}, CHOICES["or json"]], ids=str)
@pytest.mark.parametrize("name", [each for each in SLIPS if not each.endswith(("unclosed", "mistral-lists"))])
def test_several_calls_in_one_tag_pass_their_grammar_and_are_guided(gateway_for, name, fields):
    (form, text, calls), tools = SLIPS[name], [tool("sh", True, **SCHEMA)]
    text = text.replace('"arguments"', '"parameters"') if form is BARE else text
    wrong = (
        text.replace(f"{calls[-1][1]['cmd']}", "@")
        .replace('"cmd": "@', '"no": "')
        .replace("cmd</arg_key>", "no</arg_key>")
    )

    assert may_write(gateway_for(form).model, text, tools=tools, **fields)
    # In free text, a name on a line of its own may be prose. Such a call is only checked.
    is_free = not fields and name.endswith("one-tag") and form not in WITH_TAGS
    assert may_write(gateway_for(form).model, wrong, tools=tools, **fields) == is_free


@pytest.mark.parametrize("form", [TAGGED, CallFormat.MISTRAL_LIST])
@pytest.mark.parametrize(
    "call",
    [
        '{"arguments": {"n": N}, "name": "f"}',
        '{"name": "f", "arguments": "{\\"n\\": N}"}',
        '{"name": "f", "parameters": {"n": N}}',
        '{"name": "f", "arguments": {"n": N}, "id": "a"}',
        '{"name": "f", "id": 7, "arguments": {"n": N}}',
        '{"id": 7, "name": "f", "arguments": {"n": N}}',
        '{"type": "function", "name": "f", "arguments": {"n": N}}',
    ],
)
def test_a_forced_call_may_have_any_spelling_that_the_parser_takes(gateway_for, form, call):
    marks, tools = MARKS[form], [tool(properties={"n": NUMBER | {"maximum": 5}}, required=["n"])]
    request = Request(gateway_for(form), tools=tools, tool_choice="required")
    head, tail = marks.begin + marks.call, marks.end_call + marks.end
    valid, invalid = (head + call.replace("N", n) + tail for n in "17")

    assert request.output(valid) == valid and request.calls(valid) == [("f", {"n": 1})]
    with suppress(DeadEnd):
        assert request.calls(request.output(invalid))[0][1]["n"] <= 5


@EACH_FORMAT
@pytest.mark.parametrize("choice", ["required", "auto", "barred"])
def test_a_key_that_is_refused_lengthens_no_value_and_adds_none(gateway_for, form, choice):
    request = Request(gateway_for(form), steer=True, **CHOICES[choice])

    output = request.output(written(form, ("open", ARGUMENTS | {"flags_too": 1})))

    assert request.calls(output) == [("open", ARGUMENTS)]


@pytest.mark.parametrize("form", WITH_TAGS)
@pytest.mark.parametrize(
    ("schema", "meant", "value"),
    [(NUMBER, "12px", 12), (NUMBER, "12 days", 12), ({"type": "boolean"}, "true!", True)],
)
def test_a_value_in_tags_that_is_finished_is_closed_and_not_lengthened(
    gateway_for, form, schema, meant, value
):
    request = Request(gateway_for(form), tools=[tool("f", True, properties={"p": schema})], steer=True)

    assert request.calls(request.output(written(form, ("f", {"p": meant})))) == [("f", {"p": value})]


@EACH_FORMAT
@pytest.mark.parametrize("choice", ["auto", "barred"])
@pytest.mark.parametrize("name", ["example", "ope", "opens", "open_al"])
def test_a_name_that_is_no_tools_is_never_driven_to_one(gateway_for, form, choice, name):
    request, call = Request(gateway_for(form), **CHOICES[choice]), written(form, (name, {"a": "b"}))

    for text in (f"Write `{call}`, like so.", call, call.partition(name)[0], call.partition(name)[0] + name):
        assert request.output(text) == text


@EACH_FORMAT
def test_beside_an_answer_a_name_that_is_no_tools_gives_way_to_the_answer(gateway_for, form):
    request = Request(gateway_for(form), **CHOICES["or json"])

    assert request.calls(request.output(written(form, ("example", {})))) == []


@pytest.mark.parametrize("form", [XML, BARE, CallFormat.MINIMAX, CallFormat.MISTRAL, CallFormat.HARMONY])
def test_a_real_tools_name_without_arguments_is_not_driven_on_to_a_call(gateway_for, form):
    text = (
        written(form, ("open", {})).partition("open")[0]
        + "open"
        + {XML: ">", BARE: '"}'}.get(form, "")
        + "` is its name."
    )

    assert Request(gateway_for(form)).output(text) == text


@EACH_FORMAT
def test_a_name_that_the_model_has_finished_does_not_become_a_longer_one(gateway_for, form):
    tools = [tool("open", True, properties=PROPERTIES, required=[*PROPERTIES][:4]), TOOLS[1]]
    request = Request(gateway_for(form), tools=tools, tool_choice="required", steer=True)

    assert [name for name, _ in request.calls(request.output(written(form, ("open", {}))))] == ["open"]


@pytest.mark.parametrize("form", WITH_TAGS)
def test_a_strict_call_that_another_calls_value_quotes_is_not_guided(gateway_for, form):
    quoted = written(form, ("open", {})).removesuffix(MARKS[form].end)
    text = written(form, ("write", {"text": f"Try {quoted} now."}))

    assert Request(gateway_for(form), tools=[OPEN, tool("write")]).output(text) == text


def test_a_forced_reply_may_end_inside_its_thought_only_with_a_valid_call(gateway_for):
    request = Request(gateway_for(CallFormat.MINIMAX), tool_choice="required")
    texts = ["", *(written(CallFormat.MINIMAX, ("open", each)) for each in ({}, ARGUMENTS))]

    ends = [read(forms.start(request.grammar.form), f"<b>Hm. {each}".encode()).may_end for each in texts]

    assert ends == [False, False, True]


@pytest.mark.long
@pytest.mark.untimed
@EACH_FORMAT
@pytest.mark.parametrize("choice", ["required", "auto", "or json"])
def test_however_a_model_strays_its_calls_arrive_valid(gateway_for, form, choice):
    """It follows a valid call, but for a share of its tokens, which are any at all."""
    request = Request(gateway_for(form), steer=True, **CHOICES[choice])
    model, meant, ended = request.model, request.thought + written(form, ("open", ARGUMENTS)), 0
    sure = model.encode(meant[: len(request.thought) if choice != "auto" else meant.index("path")])
    script = [*sure, *model.encode(meant[len(model.decode(sure)) :]), END]

    for seed in range(40):

        def score(tokens, seed=seed) -> np.ndarray:
            chance = Random(f"{seed} {len(tokens)}")
            scores = np.random.default_rng([seed, len(tokens)]).gumbel(size=len(model.token_bytes))
            if len(tokens) < len(sure) or chance.random() > (0.03, 0.1, 0.5, 1)[seed % 4]:
                scores[script[min(len(tokens), len(script) - 1)]] = 99
            scores[END] += len(tokens) > len(script) and 50
            return scores.astype(np.float32)

        try:
            *tokens, last = decoded(model, request.grammar, score)
        except DeadEnd as error:
            assert "no text" not in str(error.__cause__), error
            continue
        text = model.decode(tokens).removeprefix(request.thought)
        ended += last == END
        calls = request.calls(text)

        # Under `auto`, prose after a call is free, and may fail it.
        assert (
            last != END or calls or (choice == "or json" and calls == []) or has_prose(form, choice, text)
        ), text
    assert ended >= 20


def has_prose(form: CallFormat, choice: str, text: str) -> bool:
    return choice == "auto" and not text.rstrip().endswith(
        (MARKS[form].end_call + MARKS[form].end).strip() or "}"
    )


@pytest.mark.parametrize("meant", ["\n\n7", " <b>", "\n<think>Hm.</think>\n\n7"])
def test_no_model_is_driven_into_a_thought(gateway_for, meant):
    model = gateway_for(TAGGED).model
    request = parse(model, tools=TOOLS, guided_regex="[0-9]", chat_template_kwargs={"enable_thinking": True})

    assert request.syntax.reasoning == "possible"
    assert driven(model, request.prompts[0].job.sampling.grammar, meant).isdigit()
