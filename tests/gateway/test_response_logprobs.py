"""Responses reports the log-probabilities of the tokens that wrote its text, and of no others."""

import json

import pytest

from tests.gateway.conversations import HELLO
from tests.gateway.conversations import served as served
from tests.gateway.scripted import ScriptedGateway

TEMPLATE = "{% for m in messages %}{{ m.content }}{% endfor %}{# <think> </think> #}"
CALL = '<tool_call>\n{"name": "ls", "arguments": {"t": "think"}}\n</tool_call>'
ASK = {"model": "toy", "input": HELLO, "tools": [{"type": "function", "name": "ls"}], "top_logprobs": 1}
# Each output's parts, which are tokenized apart. Every other one is text.
OUTPUTS = [
    ["", "a << b <tool\n\n  \N{GRINNING FACE} c"],
    ["<think>\nI think.\n</think>\n\n", "think"],
    ["<think>t</think>", "\N{GRINNING FACE}t", "\n" + CALL],
    ["", "First.", CALL, "Then.", CALL],
]


def reported(response) -> list[int]:
    """The scripted model's log-probability of a token is minus its id."""
    parts = (part for item in response.output if item.type == "message" for part in item.content)
    return [-int(each.logprob) for part in parts for each in part.logprobs]


def until_it_stalls(gateway) -> tuple[list[int], dict]:
    """The tokens that a stream reports, and what its error says is committed."""
    lines = gateway.http.post("/v1/responses", json=ASK | {"seed": 1, "stream": True}).text.splitlines()
    *events, error, _ = (json.loads(line[6:]) for line in lines if line.startswith("data:"))
    deltas = (each for each in events if each["type"] == "response.output_text.delta")
    return [-int(x["logprob"]) for each in deltas for x in each["logprobs"]], error["error"]["committed"]


@pytest.mark.parametrize("parts", OUTPUTS)
def test_they_are_the_texts_whether_whole_streamed_or_resumed(served, parts):
    gateway = ScriptedGateway(served(TEMPLATE))
    tokens = [(token, at % 2) for at, part in enumerate(parts) for token in gateway.model.encode(part)]
    gateway.tokens = [*(token for token, _ in tokens), 0]

    with gateway.gpt.responses.stream(**ASK) as stream:
        deltas = [event for event in stream if event.type == "response.output_text.delta"]
        streamed = stream.get_final_response()

    expected = [token for token, is_text in tokens if is_text]
    assert (
        [-int(each.logprob) for delta in deltas for each in delta.logprobs] == expected == reported(streamed)
    )
    for cut in range(1, len(tokens) + 1):
        whole, gateway.tokens = gateway.tokens, gateway.tokens[:cut]
        first, committed = until_it_stalls(gateway)
        gateway.tokens = whole
        is_in_a_call = "<tool_call>" in gateway.model.decode(whole[:cut])
        for resume in [committed] if is_in_a_call else [committed, {"token_ids": whole[:cut]}]:
            rest = gateway.gpt.responses.create(**ASK, extra_body={"seed": 1, "resume": resume})
            assert first + reported(rest) == expected


def test_a_stream_that_keeps_too_many_ends_with_an_error(served, monkeypatch):
    monkeypatch.setattr("relay.front.reply.send_buffer.ALL_REPLIES_BYTES", 2**18)
    gateway = ScriptedGateway(served(TEMPLATE))
    gateway.tokens = [*gateway.model.encode("a") * 400, 0]

    def ending(**fields) -> str:
        return gateway.http.post("/v1/responses", json=ASK | fields | {"stream": True}).text

    assert "reply_too_large" in ending() and "reply_too_large" not in ending(top_logprobs=0)
