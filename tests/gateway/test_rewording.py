"""However a conversation is reworded, the model may call tools in its own format."""

import pytest

from relay.front.prompt.served_model import ServedModel
from relay.grammar.calls.formats import CallFormat
from tests.gateway.conversations import CHECKPOINT, parse, prompt
from tests.gateway.conversations import served as served
from tests.gateway.families import ALL, FOLDER, FORMATS, GPT_OSS, TOOLS, model_of
from tests.gateway.templates import QWEN, QWEN_CODER, SMOLLM3

CALL = {"role": "assistant", "tool_calls": [{"id": "c", "function": {"name": "f", "arguments": "{}"}}]}
TURNS = {
    "S": {"role": "system"},
    "U": {"role": "user"},
    "A": {"role": "assistant"},
    "W": CALL,
    "T": {"role": "tool", "tool_call_id": "c"},
    "C": CALL | {"content": ""},
    "E": {"role": "assistant", "content": ""},
}


def messages_of(shape: str) -> list[dict]:
    return [{"content": f"kept_{at}_"} | TURNS[letter] for at, letter in enumerate(shape)]


@ALL
@pytest.mark.parametrize("shape", ["UWTAU", "SUWTWT", "UCTU", "SUCTUCTU", "TAU", "STAUCT", "UCAT", "UEU"])
def test_an_agents_history_keeps_the_models_format_and_its_order(name, shape):
    fields = {"messages": messages_of(shape), "tools": TOOLS}

    text = prompt(model_of(name), **fields)

    assert parse(model_of(name), **fields).syntax.calls is FORMATS[name]
    assert text.count("Does it.") == 1 and "<tool_call>\n{" not in text
    said = [f"kept_{at}_" for at, letter in enumerate(shape) if letter in "UAT"]
    assert said == sorted(said, key=text.index)


@pytest.mark.parametrize("thinks", [True, False])
@pytest.mark.parametrize("thought", [None, "Hm."])
def test_a_call_in_text_has_one_empty_thought_and_its_result_is_marked(served, thinks, thought):
    """In other wordings the trained SmolLM3 often gives no answer, or loses its cached prefix."""
    model, fields = served(SMOLLM3), {"tools": TOOLS, "enable_thinking": thinks}
    system, user, call, result = messages_of("SUWT")
    history = [system, user, call | {"reasoning": thought}, result]

    first, second, third = (
        prompt(model, messages=messages, **fields)
        for messages in (history[:2], history, [*history, *messages_of("WT")])
    )

    assert second.startswith(first) and third.startswith(second)
    assert (
        "# assistant:\n<think>\n\n</think>\nkept_2_\n"
        '<tool_call>\n{"name": "f", "arguments": {}}\n</tool_call>\n'
        "# user:\nThe tool returned: kept_3_\n"
    ) in second


@pytest.mark.parametrize(
    ("source", "said"),
    [(SMOLLM3, "<think>Hm.</think>"), (SMOLLM3.replace("</think>", ""), "Wait.")],
    ids=["the text has a thought", "the model never thinks"],
)
def test_a_call_in_text_gets_no_thought_that_it_has_no_use_for(served, source, said):
    messages = [*messages_of("U"), CALL | {"content": said}, *messages_of("T")]

    assert f"# assistant:\n{said}\n<tool_call>" in prompt(served(source), messages=messages, tools=TOOLS)


def test_harmony_is_asked_for_its_own_calls_even_in_plain_words(served):
    source = (FOLDER / f"{GPT_OSS}.jinja").read_text().replace("= tool_call.function", "= {}")
    fields = {"messages": messages_of("UCT"), "tools": TOOLS}

    assert parse(served(source), **fields).syntax.calls is CallFormat.HARMONY
    assert "reply with:\n<|channel|>commentary to=functions." in prompt(served(source), **fields)


@pytest.mark.parametrize(
    ("source", "example"), [(QWEN, '{"name": <'), (QWEN_CODER, "<parameter=<a")], ids="ab"
)
def test_tools_that_a_template_cannot_write_are_described_in_its_format(served, source, example):
    endless = "{% macro typed(x) %}{{ typed(x) }}{% endmacro %}{% if tools %}{{ typed(tools) }}{% endif %}"

    text = prompt(served(endless + source), tools=TOOLS)

    assert "Does it." in text and example in text


@ALL
def test_a_message_that_is_continued_may_speak_of_the_end_of_a_thought(name):
    reply = {"role": "assistant", "content": "The tag </think> ends"}

    text = prompt(model_of(name), messages=[*messages_of("U"), reply], continue_final_message=True)

    assert text.endswith(reply["content"])


def test_a_model_whose_template_has_no_tools_is_told_to_answer_once_it_has_a_result():
    """Otherwise SmolLM2 repeats its call without end."""
    text = prompt(ServedModel(CHECKPOINT), tools=[{"function": {"name": "f"}}])

    assert "answer in plain words" in text.partition("</tool_call>")[2]


def words_of(history: str) -> list[dict]:
    """`Cab` makes the calls a and b, and a small letter is that call's result."""

    def message(word: str) -> dict:
        if word in "UA":
            return TURNS[word] | {"content": "Words."}
        if word[0] != "C":
            return {"role": "tool", "tool_call_id": word, "content": f"result_{word}"}
        return CALL | {"tool_calls": [CALL["tool_calls"][0] | {"id": each} for each in word[1:]]}

    return [*map(message, history.split())]


@ALL
@pytest.mark.parametrize(
    ("history", "late"), [("U Ca U Cb U A a", "a"), ("U Cab b x a", "x"), ("U Ca U Cc a c", "a")]
)
def test_a_result_that_would_stand_as_another_calls_is_labelled(name, history, late):
    text = prompt(model_of(name), messages=words_of(history), tools=TOOLS)

    assert f"returned: result_{late}" in text and "result_a" not in text.partition("result_b")[2]
