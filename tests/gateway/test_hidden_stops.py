"""A stop string may hold a special token, which the answer's text never shows."""

import pytest

from relay.front.prompt.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway

MARK = "<|endoftext|>"


@pytest.mark.parametrize(
    ("stop", "text", "reason"),
    [
        (MARK, "a", "stop"),
        (f"{MARK}c", "ab", "stop"),
        (f"b{MARK}", "a", "stop"),
        (f"{MARK}e", "abc", "length"),
    ],
)
def test_it_matches_though_special_tokens_are_skipped(stop, text, reason):
    (gateway := ScriptedGateway(ServedModel(CHECKPOINT))).says(f"a{MARK}b{MARK}c")
    body = {"prompt": "x", "stop": [stop], "ignore_eos": True, "max_tokens": len(gateway.tokens)}

    (choice,) = gateway.http.post("/v1/completions", json=body).json()["choices"]

    assert (choice["text"], choice["finish_reason"]) == (text, reason)
