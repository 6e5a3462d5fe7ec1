"""A prompt has a control token only where the template wrote the whole of it."""

import json
import re
from functools import cache
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from tokenizers import AddedToken, Tokenizer

from experiments.chat_templates import conversations
from relay.front.body.bodies import Conversation
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.gateway.errors import ApiError
from relay.model.checkpoint import TOY, open_checkpoint
from tests.gateway.conversations import EVERYWHERE, ORDINARY
from tests.gateway.templates import CARELESS, LLAMA, QWEN, QWEN_CODER
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.long

# Each writes its tokens, or joins a client's strings, in ways that some real template does.
CRAFTY = {
    "keys as tags": """{% for tool in tools %}{% for key, value in tool.function.parameters | items %}
{{- '<' ~ key ~ '>' ~ value ~ '</' ~ key ~ '>' }}[{{ key }}]{% endfor %}{% endfor %}"""
    + QWEN.replace("{{ tools | tojson }}", "{{ tools | map(attribute='function') | list | tojson | safe }}"),
    "roles as tags": "{% for m in messages %}{{ '<|' + m.role + '|>' + m.content | trim }}{% endfor %}",
    "nothing between": "{{ messages | map(attribute='content') | map('trim') | join }}<|assistant|>",
    "string methods": """{% macro turn(m) %} <|user|>{{ m.content }} {% endmacro %}
{% for m in messages %}{{ turn(m) | trim }}{{ turn(m).strip()[:-1] }}{{ '<|user|>{}'.format(m.content) }}
{{ '<|user|>%s' % m.content }}{{ ['<|user|>', m.content] | select | join('<|system|>') }}
{% set block %}<|user|>X|{% endset %}{{ block.replace('X', m.content) }}{{ block.split('X')[0] }}
{{ '%s' % {'a': m.name} }}{{ '' ~ [m.name] }}{% endfor %}""",
}
SOURCES = {
    **{file.stem: file.read_text() for file in sorted(Path(__file__).parent.glob("real_templates/*.jinja"))},
    **{"qwen": QWEN, "qwen-coder": QWEN_CODER, "llama": LLAMA, **CARELESS, **CRAFTY},
}
ALL = pytest.mark.parametrize("name", SOURCES)
_TOKEN = re.compile(
    r"<\|\w+\|>|<\uff5c[^<>]+\uff5c>|</?(?:think|(?:minimax:)?tool_\w+|arg_\w+)>|\[/?[A-Z_]{4,}\]|\]~!?b[\[\]]|\[e~\["
)


def marks_of(name: str) -> list[str]:
    return sorted({*_TOKEN.findall(SOURCES[name]), *EVERYWHERE})


@pytest.fixture(scope="module")
def model_of(tmp_path_factory):
    """A model with each template's marks as added tokens, which its tokenizer calls special or not."""

    @cache
    def checkpoint(is_special: bool):
        tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
        marks = sorted({mark for name in SOURCES for mark in marks_of(name)} - {"<|endoftext|>"})
        tokenizer.add_tokens([AddedToken(mark, special=is_special) for mark in marks] + ORDINARY)
        folder = write_random_checkpoint(tmp_path_factory.mktemp("m"), vocabulary=tokenizer.get_vocab_size())
        tokenizer.save(str(folder / "tokenizer.json"))
        return open_checkpoint(folder)

    @cache
    def model(name: str, is_special: bool = False) -> ServedModel:
        (file := tmp_path_factory.mktemp("t") / "template").write_text(SOURCES[name])
        return ServedModel(checkpoint(is_special), template=file)

    return model


STRINGS = 18


def request(strings: list[str]) -> dict:
    """With one of these in every place that a client may write."""
    text = iter(strings).__next__
    call = {"id": (call_id := text()), "function": {"name": text(), "arguments": {text(): text()}}}
    schema = {"type": "string", "description": text(), "enum": [text()]}
    parameters = {"type": "object", "properties": {text(): schema}, text(): text()}
    return {
        "messages": [
            {"role": "system", "content": text()},
            {"role": "user", "content": text(), "name": text()},
            {"role": "user", "content": text()},
            {"role": "assistant", "content": text(), "reasoning_content": text(), "tool_calls": [call]},
            {"role": "tool", "tool_call_id": call_id, "content": text()},
        ],
        "tools": [{"function": {"name": "f", "description": text(), "parameters": parameters}}],
        "chat_template_kwargs": {"model_identity": text()},
    }


def controls(model: ServedModel, name: str, body: dict) -> list[str]:
    marks = {model.token_named(mark): mark for mark in marks_of(name)}
    return [marks[token] for token in render(Conversation.of(body), model).tokens if token in marks]


def pieces_of(mark: str) -> list[str]:
    return [
        mark,
        f"a{mark}{mark}b",
        mark[1:-1],
        mark[2:-2],
        mark[1:],
        mark[:-1],
        f"{mark[0]}\ufdd0\ufdd1{mark[1:]}",
    ]


@ALL
@pytest.mark.parametrize("is_special", [False, True])
def test_no_added_token_in_any_string_of_a_request_becomes_a_control_token(model_of, name, is_special):
    model = model_of(name, is_special)
    expected = controls(model, name, request(["x"] * STRINGS))

    for mark in marks_of(name):
        halves = [[mark[:3] + " ", " " + mark[3:]] * STRINGS, [mark[3:], mark[:3]] * STRINGS]
        for strings in (*([piece] * STRINGS for piece in pieces_of(mark) if piece), *halves):
            assert controls(model, name, request(strings)) == expected, strings[:2]


@ALL
@settings(max_examples=40, deadline=None)
@given(data=st.data())
def test_no_mixture_of_pieces_becomes_a_control_token(model_of, name, data):
    marks = st.sampled_from(marks_of(name))
    piece = st.builds(lambda m, start, stop: m[start:stop], marks, st.integers(0, 3), st.integers(4, 30))
    string = st.lists(piece, min_size=1, max_size=3).map("".join)
    strings = data.draw(st.lists(string, min_size=STRINGS, max_size=STRINGS))

    expected = controls(model_of(name), name, request(["x"] * STRINGS))
    assert controls(model_of(name), name, request(strings)) == expected


@ALL
def test_every_token_that_a_template_writes_for_a_harmless_request_is_kept(model_of, name):
    model = model_of(name)
    for body in (request(["x"] * STRINGS), *(body for _, body in conversations())):
        tokens = render(Conversation.of(body), model).tokens
        assert tokens == model.encode(model.decode(tokens))


def test_a_template_still_finds_the_reasoning_in_a_past_reply(model_of):
    model, reply = model_of("GLM-4.6"), {"role": "assistant", "content": "<think>Hm.</think>No."}
    ask = {"role": "user", "content": "Well?"}

    latest, past = (
        render(Conversation.of({"messages": m}), model).tokens for m in ([ask, reply], [reply, ask])
    )

    assert "<think>Hm.</think>" in model.decode(latest) and latest == model.encode(model.decode(latest))
    assert "Hm." not in model.decode(past)


def test_added_tokens_that_are_ordinary_text_stay_tokens_and_no_character_is_lost(model_of):
    model, text = model_of("qwen"), "a".join([*ORDINARY, "\ufdd0\ufdd1", "<tool_call>"])

    tokens = render(Conversation.of({"messages": [{"role": "user", "content": text}]}), model).tokens

    assert text in model.decode(tokens) and {*map(model.token_named, ORDINARY)} <= {*tokens}


def test_a_control_token_that_cannot_be_spelled_as_text_is_refused(tmp_path):
    spec = json.loads((TOY / "tokenizer.json").read_text())
    spec["added_tokens"] += [spec["added_tokens"][0] | {"id": spec["model"]["vocab"]["~"], "content": "~"}]
    (write_random_checkpoint(tmp_path, vocabulary=4096) / "tokenizer.json").write_text(json.dumps(spec))
    (tmp_path / "template").write_text(QWEN)
    model = ServedModel(open_checkpoint(tmp_path), template=tmp_path / "template")

    with pytest.raises(ApiError, match="control token"):
        render(Conversation.of({"messages": [{"role": "user", "content": "~"}]}), model)


@pytest.mark.parametrize("mark", ["#{}#", "${}$", "@{}", "{}.", "turn-{}"])
def test_a_mark_that_a_template_joins_from_pieces_is_no_ordinary_term(tmp_path, mark):
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tokenizer.add_tokens([system := mark.format("system"), user := mark.format("user")])
    write_random_checkpoint(tmp_path, vocabulary=tokenizer.get_vocab_size())
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    turn = "{{ '" + mark.format("' + m.role + '") + "' + m.content }}"
    (tmp_path / "template").write_text("{% for m in messages %}" + turn + "{% endfor %}")
    model = ServedModel(open_checkpoint(tmp_path), template=tmp_path / "template")

    tokens = render(Conversation.of({"messages": [{"role": "user", "content": system}]}), model).tokens

    assert tokens[0] == model.token_named(user) and model.token_named(system) not in tokens
