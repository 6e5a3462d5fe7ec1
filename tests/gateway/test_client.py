"""Relay's own client passes on all of the output, or refuses the request."""

import json
import subprocess

import pytest

from relay.client import Client, RelayError
from relay.system.processes import RELAY
from tests.gateway.readings import PROMPT, TOKENIZER

HELLO = [{"role": "user", "content": "hi"}]
SCHEMA = {"type": "object", "properties": {"mode": {"const": "read only"}}, "required": ["mode"]}
FORCED = {
    "tools": [{"function": {"name": "open", "parameters": SCHEMA}}],
    "tool_choice": {"type": "function", "function": {"name": "open"}},
    "seed": 7,
    "steer": True,
}


@pytest.fixture
def client(cluster):
    with Client(cluster.url, trust_env=False) as opened:
        yield opened


def test_a_tool_call_arrives(client):
    chunks = list(client.chat(HELLO, **FORCED))

    pieces = [call["function"] for chunk in chunks for call in chunk.tool_calls]
    assert (pieces[0]["name"], chunks[-1].finish_reason) == ("open", "tool_calls")
    assert json.loads("".join(each["arguments"] for each in pieces)) == {"mode": "read only"}


def test_a_call_of_the_older_functions_arrives_as_a_tool_call(client):
    older = {"functions": [FORCED["tools"][0]["function"]], "function_call": {"name": "open"}}

    chunks = list(client.chat(HELLO, **FORCED | {"tools": None, "tool_choice": None} | older))

    pieces = [call["function"] for chunk in chunks for call in chunk.tool_calls if call["index"] == 0]
    assert (pieces[0]["name"], chunks[-1].finish_reason) == ("open", "function_call")
    assert json.loads("".join(each["arguments"] for each in pieces)) == {"mode": "read only"}


def test_a_call_that_breaks_a_keyword_which_no_grammar_keeps_is_raised_at_once(client):
    twice = {"type": "array", "items": {"const": 1}, "minItems": 2, "maxItems": 2, "uniqueItems": True}
    tools = [{"function": {"name": "open", "parameters": SCHEMA | {"properties": {"mode": twice}}}}]

    with pytest.raises(RelayError, match=r"^The model's tool call 1 breaks its schema"):
        list(client.chat(HELLO, **FORCED | {"tools": tools}))


def test_scores_and_usage_arrive(client):
    options = {"echo": True, "logprobs": 0, "stream_options": {"include_usage": True}}

    chunks = list(client.complete(PROMPT, max_tokens=3, ignore_eos=True, **options))

    total = len(TOKENIZER.encode(PROMPT).ids) + 3
    assert sum(len(chunk.logprobs["tokens"]) for chunk in chunks) == chunks[-1].usage["total_tokens"] == total


def test_predicted_tokens_are_counted_once_the_output_is_whole(client):
    options = {"max_tokens": 40, "ignore_eos": True, "logit_bias": {TOKENIZER.token_to_id("self"): 100}}
    prediction = {"type": "content", "content": "self" * 40}

    *others, last = client.complete(
        PROMPT, prediction=prediction, stream_options={"include_usage": True}, **options
    )

    counts = last.usage["completion_tokens_details"]
    assert (counts["accepted_prediction_tokens"], counts["rejected_prediction_tokens"]) == (40, 0)
    assert {count for each in others for count in each.usage["completion_tokens_details"].values()} == {0}


def test_half_a_character_is_sent_for_the_gateway_to_replace(client):
    def answer(text: str) -> list[int]:
        chunks = client.chat([{"role": "user", "content": text}], max_tokens=8, seed=1)
        return [token for chunk in chunks for token in chunk.token_ids]

    assert answer("caf\xe9\\\ud83d") == answer("caf\xe9\\\ufffd")


def test_a_number_that_json_lacks_is_refused_like_any_bad_request(client):
    with pytest.raises(RelayError):
        list(client.complete(PROMPT, temperature=float("inf")))


def test_a_null_counts_as_absent(client):
    assert list(client.complete(PROMPT, max_tokens=1, n=None, resume=None))[-1].finish_reason


@pytest.mark.parametrize("prompts", [["a", "b"], [[1], [2]]], ids=str)
def test_a_list_of_prompts_is_refused(prompts):
    with Client("http://127.0.0.1:1") as client, pytest.raises(ValueError, match="one prompt"):
        client.complete(prompts)


@pytest.mark.parametrize(
    ("words", "advice"),
    [(["hi", "--url=127.0.0.1:1o"], b"port"), ([b"caf\xe9", "--url=127.0.0.1:1"], b"UTF-8")],
    ids=["port", "latin-1"],
)
def test_a_mistyped_command_gets_advice(words, advice):
    said = subprocess.run([*RELAY, "complete", *words], capture_output=True).stderr

    assert advice in said and b"Traceback" not in said
