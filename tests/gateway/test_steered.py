"""A guided reply lists the tokens that Relay chose, in each dialect, and `steer` lets it choose any."""

import json
import re

import pytest

from tests.gateway.readings import TOKENIZER, connect

HELLO = [{"role": "user", "content": "hi"}]
RECORD = {
    "type": "object",
    "properties": {"path": {"type": "string", "maxLength": 3}, "mode": {"enum": ["read", "write"]}},
    "required": ["path", "mode"],
    "additionalProperties": False,
}
# The model would write nothing but this word, so it runs past the `maxLength`.
STUBBORN = {"logit_bias": {str(TOKENIZER.token_to_id("a")): 100}, "structured_outputs": {"json": RECORD}}
BODIES = {
    "/v1/completions": {"prompt": "hi", "max_tokens": 60},
    "/v1/chat/completions": {"messages": HELLO, "max_tokens": 60},
    "/v1/responses": {"input": "hi", "max_output_tokens": 60},
    "/v1/messages": {"messages": HELLO, "max_tokens": 60},
    "/completion": {"prompt": "hi", "n_predict": 60},
}


@pytest.fixture
def post(cluster):
    with connect(cluster.url) as http:
        yield lambda path, **fields: http.post(path, json={**BODIES[path], **STUBBORN, **fields})


def listed(reply: str) -> list[int]:
    return [at for each in re.findall(r'"steered":(\[[0-9,]*\])', reply) for at in json.loads(each)]


@pytest.mark.parametrize("path", BODIES)
def test_every_dialect_lists_the_same_tokens_whole_and_streamed(post, path):
    whole, streamed = (post(path, steer=True, seed=1, stream=each) for each in (False, True))

    steered = whole.json().get("choices", [whole.json()])[0]["steered"]
    assert steered[0] == 0 and steered == listed(streamed.text)


def test_they_are_just_those_that_the_model_did_not_draw(post):
    reply = post("/v1/completions", steer=True, n=2, return_token_ids=True).json()

    for choice in reply["choices"]:
        others = [at for at, token in enumerate(choice["token_ids"]) if TOKENIZER.decode([token]) != "a"]
        assert (choice["steered"], json.loads(choice["text"])["path"]) == (others, "aaa")


def test_without_steer_the_request_fails_and_its_error_says_what_would_help(post):
    reply = post("/v1/completions", temperature=1)

    error = reply.json()["error"]
    assert (error["code"], reply.headers["x-should-retry"]) == ("invalid_output", "true")
    assert '"steer": true' in error["message"] and error["committed"]["text"] == '{"path": "aaa'


def test_a_resume_goes_on_counting_and_its_error_has_the_whole_list(post):
    error = post("/v1/completions", seed=1).json()["error"]
    first = post("/v1/completions", seed=1, max_tokens=2, return_token_ids=True).json()
    resume = {name: first["choices"][0][name] for name in ("token_ids", "steered")}

    again = post("/v1/completions", seed=1, resume=resume).json()["error"]

    assert resume["steered"] and again["committed"]["steered"] == error["committed"]["steered"]


def test_a_reply_that_is_not_guided_has_no_list(post):
    assert "steered" not in post("/v1/completions", structured_outputs=None).json()["choices"][0]
