"""Each family's calls and reasoning are read, and forced, as its real chat template writes them."""

import json
import re

import jsonschema_rs
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from experiments.chat_templates import check
from relay.backend.reference import decode, whole_model
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.blocks import Blocks
from relay.front.reply.choice import make_choices
from relay.gateway.interface import Progress
from relay.grammar.calls.formats import CallFormat
from tests.gateway.conversations import (
    HELLO,
    PARAMETERS,
    STRICT,
    allows,
    called,
    parse,
    prompt,
)
from tests.gateway.families import (
    ALL,
    FOLDER,
    FORMATS,
    GPT_OSS,
    NEMO,
    TOOLS,
    blocks_of,
    model_of,
)
from tests.gateway.families import tagged as tagged

THOUGHTS = {  # As they follow the prompt.
    "GLM-4.6": "\n<think>Hm.</think>\n",
    "GLM-4.7-Flash": "Hm.</think>",
    "deepseek-ai-DeepSeek-R1-Distill-Llama-8B": "Hm.\n</think>\n\n",
    "Kimi-K2-Thinking": "<think>Hm.</think>",
    "MiniMax-M2": "Hm.\n</think>\n\n",
    "mistralai-Ministral-3-14B-Reasoning-2512": "[THINK]Hm.[/THINK]",
}
MOST_CALLS = {
    GPT_OSS: 1,
    "deepseek-ai-DeepSeek-R1-Distill-Llama-8B": 2,
}  # Their templates end the turn there.
END_OF_TURN = ("<|call|>", "<|endoftext|>", "<|im_end|>", "[e~[", "<\uff5cend")
# What follows the prompt, in a reply that has calls alone.
FIRST_MARKS = ("<tool_call>", "<minimax:", "<\uff5ctool", "<|tool_calls", "[TOOL_CALLS]", " to=")

arguments = st.fixed_dictionaries(
    {},
    optional={
        "text": st.text(' \n1aé{}[]<>"\\:,', max_size=20),
        "count": st.integers(-9, 9),
        "flag": st.booleans(),
        "items": st.lists(st.text('a{]"\\', max_size=3) | st.none(), max_size=3),
    },
)


def written(name: str, calls: list[dict], tools: list[dict] = TOOLS) -> str:
    """The template's own words for a reply that makes these calls."""
    tool = tools[0]["function"]["name"]
    made = [
        {"id": f"call_{at}", "function": {"name": tool, "arguments": each}} for at, each in enumerate(calls)
    ]
    messages = [{"role": "user", "content": "The question."}, {"role": "assistant", "tool_calls": made}]
    text = prompt(model_of(name), messages=messages, tools=tools, add_generation_prompt=False)
    reply = text.partition("The question.")[2]
    for end in END_OF_TURN:
        reply = reply[min(at for mark in FIRST_MARKS if (at := reply.find(mark)) >= 0) :].partition(end)[0]
    return reply


@ALL
@settings(max_examples=30, deadline=None)
@given(st.lists(arguments, min_size=1, max_size=3), st.lists(st.integers(0, 400)))
def test_calls_are_read_back_from_the_templates_own_words_however_they_are_cut(name, calls, cuts):
    syntax, calls = parse(model_of(name), tools=TOOLS).syntax, calls[: MOST_CALLS.get(name)]
    text = "</think>" * (syntax.reasoning == "open") + written(name, calls)

    found = blocks_of(syntax, text, cuts)

    assert syntax.calls is FORMATS[name]
    assert [(tool, json.loads(content)) for tool, content in found] == [("f", each) for each in calls]
    assert found == blocks_of(syntax, text, range(len(text)))


@ALL
def test_no_message_or_tool_is_lost_under_a_real_template(name):
    assert check(model_of(name)) == ([], [])


@ALL
def test_a_second_turn_keeps_the_familys_format_whatever_the_clients_ids(name):
    call = {"id": "call_0123456789abcdef", "function": {"name": "f", "arguments": "{}"}}
    result = {"role": "tool", "tool_call_id": call["id"], "content": "Done."}
    messages = [*HELLO, {"role": "assistant", "tool_calls": [call]}, result]

    assert parse(model_of(name), messages=messages, tools=TOOLS).syntax.calls is FORMATS[name]
    assert "Does it." in (text := prompt(model_of(name), messages=messages, tools=TOOLS))
    assert "Kimi" not in name or "Return of functions.f:0" in text


@ALL
@pytest.mark.parametrize("choice", ["required", "auto"])
def test_a_grammar_allows_what_the_template_writes_and_no_wrong_value(name, choice):
    model, call = model_of(name), {"path": "ab", "mode": "read", "lines": [1, 2]}
    request = parse(model, tools=STRICT, tool_choice=choice)
    text = THOUGHTS.get(name, "") + written(name, [call] * MOST_CALLS.get(name, 2), STRICT).strip()

    assert allows(model, request.prompts[0].job.sampling.grammar, text)
    assert not allows(model, request.prompts[0].job.sampling.grammar, text.replace("read", "burn"))


@ALL
def test_a_forced_call_is_valid_and_may_be_framed_by_the_models_special_tokens(tagged, name):
    model, named = (
        ServedModel(tagged, template=FOLDER / f"{name}.jinja"),
        {"type": "function", "function": {"name": "open"}},
    )
    closing = {str(model.token_named(tag)): 100 for tag in ("</think>", "[/THINK]", "<|end|>")}
    (choice,) = make_choices(
        parse(model, tools=STRICT, tool_choice=named, seed=1, logit_bias=closing, steer=True), model
    )
    blocks = Blocks()

    tokens = decode(whole_model(tagged), choice.job.prompt, choice.job.sampling, 400)
    piece = choice.take(Progress(tokens, (), ()))
    blocks.extend(piece.deltas)

    (call,) = blocks.of("call")
    assert (call.name, call.is_finished, choice.finish_reason, blocks.joined("text")) == (
        "open",
        True,
        "stop",
        "",
    )
    jsonschema_rs.validate(PARAMETERS, json.loads(call.content))
    tags = [model.tags[token] for token in piece.tokens if token in model.tags]
    assert set(tags) - {"</think>", "[/THINK]", "<|end|>"}


THOUGHT = "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant"


@pytest.mark.parametrize(
    ("name", "text", "expected"),
    [
        (GPT_OSS, "<|channel|>commentary to=repo.open<|message|>{}", [("repo.open", "{}")]),
        (GPT_OSS, "<|channel|>final analysis<|message|>Yes", [("text", "Yes")]),
        (GPT_OSS, f"{THOUGHT}<|channel|>final<|message|>4 < 5", [("reasoning", "Hm."), ("text", "4 < 5")]),
        (
            GPT_OSS,
            f'{THOUGHT}<|channel|>commentary to=functions.f <|constrain|>json<|message|>{{"a": 1}}',
            [("reasoning", "Hm."), ("f", '{"a": 1}')],
        ),
        (
            GPT_OSS,
            "<|channel|>commentary<|message|>Wait.<|end|>"
            "<|start|>assistant to=functions.f<|channel|>commentary<|message|>{}",
            [("text", "Wait."), ("f", "{}")],
        ),
        (GPT_OSS, "<|channel|>analysis to=python<|message|>print(1)", [("reasoning", "print(1)")]),
        (NEMO, '{"name": "Alice", "age": 3}', [("text", '{"name": "Alice", "age": 3}')]),
        (NEMO, 'Look.[TOOL_CALLS] [{"name": "f", "arguments": {}}]', [("text", "Look."), ("f", "{}")]),
        ("Kimi-K2-Thinking", "<|tool_call_begin|> f:0 <|tool_call_argument_begin|> {}", [("f", "{}")]),
        (GPT_OSS, "No header.", [("text", "No header.")]),
        (
            "mistralai-Ministral-3-14B-Reasoning-2512",
            "[THINK]Hm.[/THINK]Sure.[TOOL_CALLS]f{}",
            [("reasoning", "Hm."), ("text", "Sure."), ("f", "{}")],
        ),
        (
            "GLM-4.6",
            "\n<think>Hm.</think>\nSure.\n<tool_call>f</tool_call>",
            [("reasoning", "Hm."), ("text", "Sure."), ("f", "{}")],
        ),
        ("GLM-4.6", "<tool_call> is a tag.", [("text", "<tool_call> is a tag.")]),
        ("MiniMax-M2", "Hm.\n</think>\n\nNo.", [("reasoning", "Hm."), ("text", "No.")]),
    ],
)
def test_reasoning_text_and_calls_are_told_apart(name, text, expected):
    syntax = parse(model_of(name), tools=TOOLS).syntax

    assert blocks_of(syntax, text) == blocks_of(syntax, text, range(len(text))) == expected


def test_harmony_puts_a_schema_on_the_final_message_alone():
    model = model_of(GPT_OSS)
    grammar = parse(model, guided_regex="[0-9]+").prompts[0].job.sampling.grammar

    assert allows(model, grammar, f"{THOUGHT}<|channel|>final<|message|>42")
    assert allows(model, grammar, "<|channel|>final<|message|>42")
    assert not allows(model, grammar, f"{THOUGHT}<|channel|>final<|message|>many")


def test_harmony_shows_the_reasoning_before_a_call_that_is_still_being_answered():
    call = {"id": "a", "function": {"name": "f", "arguments": "{}"}}
    reply = {"role": "assistant", "reasoning": "Hm.", "tool_calls": [call]}

    text = prompt(model_of(GPT_OSS), messages=[*HELLO, reply, {"role": "tool", "content": "A"}], tools=TOOLS)

    assert THOUGHT in text


@pytest.mark.parametrize("calls", [1, 2])
def test_harmony_keeps_every_thought_of_a_loop_in_which_a_call_came_with_text(calls):
    made = [{"id": str(at), "function": {"name": "f", "arguments": "{}"}} for at in range(calls)]
    results = [{"role": "tool", "tool_call_id": call["id"], "content": "A"} for call in made]
    reply = {"role": "assistant", "reasoning": "Hm.", "tool_calls": made}
    messages = [*HELLO, reply, *results, reply | {"reasoning": "So.", "content": "Wait."}, *results]

    text = prompt(model_of(GPT_OSS), messages=messages, tools=TOOLS)

    assert THOUGHT in text and "So.\n\nWait." in text and "<|channel|>final" not in text


def test_harmony_keeps_its_format_for_a_tool_whose_enum_has_a_number_for_default():
    parameters = {"type": "object", "properties": {"n": {"type": "integer", "enum": [1, 2], "default": 1}}}
    tools = [{"function": {"name": "f", "description": "", "parameters": parameters}}]

    assert parse(model_of(GPT_OSS), tools=tools).syntax.calls is CallFormat.HARMONY


@pytest.mark.parametrize("ids", ["bc", "aa"])
@pytest.mark.parametrize("name", [each for each in FORMATS if "Kimi" in each or each == NEMO])
def test_each_result_is_labelled_with_its_own_calls_id_in_every_round(name, ids):
    def round_of(ids: str) -> list[dict]:
        results = ({"role": "tool", "tool_call_id": each, "content": "Done."} for each in ids)
        return [{"role": "assistant", "tool_calls": [called(each, {}) for each in ids]}, *results]

    text = prompt(model_of(name), messages=[*HELLO, *round_of("a"), *round_of(ids)], tools=TOOLS)

    first, its_result, *later = re.findall(r"functions\.open:[0-9]+|call[0-9]{5}", text)
    assert first == its_result and later[:2] == later[2:] and later[0] != later[1]
