"""The gateway says whether an error is worth another try, and Relay's own client waits its turn."""

import json

import httpx
import pytest

from relay.client import SILENCE_S, Client, RelayError
from relay.front.http.shedding import PEEK_BYTES
from relay.gateway.errors import bad_field, error_for
from relay.placement.terms import Reason
from relay.placement.timing import Timing
from tests.gateway.readings import connect

TWICE = {"type": "array", "items": {"const": 1}, "minItems": 2, "maxItems": 2, "uniqueItems": True}
CHOICE = {"text": "a", "token_ids": [1], "finish_reason": "length"}
ENDING = {"choices": [CHOICE], "seed": 1, "system_fingerprint": "f", "id": "cmpl-1"}


def event(body: object) -> bytes:
    return b"data: %b\n\n" % json.dumps(body).encode()


@pytest.mark.parametrize("has_its_200", [False, True])
@pytest.mark.parametrize("reason", Reason)
def test_the_client_asks_again_only_if_that_may_help(monkeypatch, reason, has_its_200):
    error = error_for(reason)
    replies = [
        httpx.Response(200, content=event(error.body()))
        if has_its_200
        else httpx.Response(error.status, headers=error.headers, json=error.body()),
        httpx.Response(200, content=event(ENDING)),
    ]
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *_: replies.pop(0))

    with Client("http://127.0.0.1:1") as client:
        if reason in ("full", "unavailable", "cache_too_small", "stalled", "shutdown"):
            assert [chunk.text for chunk in client.complete("a")] == ["a"]
        else:
            with pytest.raises(RelayError, match=str(error)[:20]):
                list(client.complete("a"))


def test_the_client_waits_longer_for_a_queued_streams_status_than_for_its_next_chunk(monkeypatch):
    timeouts_s = []

    def reply(_, request: httpx.Request) -> httpx.Response:
        def body():
            timeouts_s.append(request.extensions["timeout"]["read"])
            yield event(ENDING)

        timeouts_s.append(request.extensions["timeout"]["read"])
        return httpx.Response(200, content=body())

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", reply)

    with Client("http://127.0.0.1:1") as client:
        list(client.complete("a"))

    assert timeouts_s[0] > Timing().headers_s > timeouts_s[1] == SILENCE_S


@pytest.mark.parametrize(
    ("fields", "should_retry"), [({}, "true"), ({"seed": 1}, "false"), ({"temperature": 0}, "false")], ids=str
)
def test_an_sdk_is_told_to_ask_for_an_invalid_answer_again_only_if_it_would_get_another(
    cluster, fields, should_retry
):
    with connect(cluster.url) as http:
        body = {"prompt": "a", "guided_json": TWICE, "max_tokens": 200} | fields
        reply = http.post("/v1/completions", json=body)

    assert (reply.json()["error"]["code"], reply.headers["x-should-retry"]) == (
        "invalid_output",
        should_retry,
    )


def test_a_failed_reply_of_responses_has_its_log_probabilities(cluster):
    text = {"format": {"type": "json_schema", "schema": TWICE}}
    with connect(cluster.url) as http:
        body = {"input": "hi", "top_logprobs": 1, "text": text, "temperature": 0}
        error = http.post("/v1/responses", json=body).json()["error"]

    assert "".join(each["token"] for each in error["logprobs"]) == error["committed"]["text"] != ""


def test_a_final_error_is_final_from_a_gateway_that_has_yet_to_be_upgraded(monkeypatch):
    error = {"error": {"code": "invalid_output", "message": "Do not use it."}}
    replies = [httpx.Response(200, content=event(each)) for each in (error, ENDING)]
    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", lambda *_: replies.pop(0))

    with Client("http://127.0.0.1:1") as client, pytest.raises(RelayError, match="Do not use it"):
        list(client.complete("a"))


@pytest.mark.parametrize("with_other_models", [2, 3])
def test_a_stream_is_given_up_only_if_every_gateway_has_another_model(monkeypatch, with_other_models):
    error, asked = bad_field("resume", "is another model's", "fingerprint_mismatch"), []

    def reply(_, request: httpx.Request) -> httpx.Response:
        if "resume" not in json.loads(request.content):
            return httpx.Response(
                200, content=event(ENDING | {"choices": [CHOICE | {"finish_reason": None}]})
            )
        asked.append(request.url.port)
        if len(asked) > with_other_models:
            return httpx.Response(200, content=event(ENDING))
        return httpx.Response(error.status, json=error.body())

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", reply)

    with Client([f"http://127.0.0.1:{port}" for port in (1, 2, 3)]) as client:
        if with_other_models == 2:
            assert [chunk.text for chunk in client.complete("a")] == ["a", "a"]
        else:
            with pytest.raises(RelayError, match="another model's"):
                list(client.complete("a"))
    assert sorted(asked) == [1, 2, 3]


def test_the_usage_of_a_resumed_answer_is_the_sum_of_what_its_requests_are_billed(monkeypatch):
    def usage(prompt: int, cached: int, output: int) -> dict:
        details = {"cached_tokens": cached}
        return {"prompt_tokens": prompt, "completion_tokens": output, "prompt_tokens_details": details}

    going_on = CHOICE | {"finish_reason": None}
    tries = [
        (going_on, usage(10, 0, 1)),
        (going_on | {"token_ids": []}, usage(11, 0, 0)),
        (CHOICE, usage(11, 8, 1)),
    ]
    replies = [event(ENDING | {"choices": [choice], "usage": told}) for choice, told in tries]
    monkeypatch.setattr(
        httpx.HTTPTransport, "handle_request", lambda *_: httpx.Response(200, content=replies.pop(0))
    )

    with Client([f"http://127.0.0.1:{port}" for port in (1, 2, 3)]) as client:
        chunks = list(client.complete("a", stream_options={"include_usage": True}))

    assert [chunk.usage for chunk in chunks] == [usage(10, 0, 1), usage(21, 8, 2)]


def test_a_full_gateway_can_tell_the_resume_of_a_long_prompt(monkeypatch):
    bodies = []

    def reply(_, request: httpx.Request) -> httpx.Response:
        choice = CHOICE if bodies else CHOICE | {"finish_reason": None}
        bodies.append(request.content)
        return httpx.Response(200, content=event(ENDING | {"choices": [choice]}))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", reply)

    with Client("http://127.0.0.1:1") as client:
        list(client.complete("a" * PEEK_BYTES))

    assert [b'"resume"' in each[:PEEK_BYTES] for each in bodies] == [False, True]


def test_every_try_sends_the_request_as_it_was_when_the_caller_made_it(monkeypatch):
    bodies = []

    def reply(_, request: httpx.Request) -> httpx.Response:
        bodies.append(json.loads(request.content))
        choice = CHOICE if "resume" in bodies[-1] else CHOICE | {"finish_reason": None}
        return httpx.Response(200, content=event(ENDING | {"choices": [choice]}))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", reply)
    history, stops = [{"role": "user", "content": "hi"}], ["."]

    with Client(["http://127.0.0.1:1", "http://127.0.0.1:2"]) as client:
        chunks = client.chat(history, stop=stops)
        history[0]["content"] = "another question"
        for chunk in chunks:
            history.append({"role": "assistant", "content": chunk.text})
            stops.clear()

    asked = [{"role": "user", "content": "hi"}], ["."]
    assert [(each["messages"], each["stop"]) for each in bodies] == [asked, asked]


@pytest.mark.parametrize("key", ["secret\n", "\ufeffsecret\r\n"])
def test_a_key_is_sent_without_what_its_file_left_on_it(monkeypatch, key):
    sent = []

    def reply(_, request: httpx.Request) -> httpx.Response:
        sent.append(request.headers["authorization"])
        return httpx.Response(200, content=event(ENDING))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", reply)

    with Client("http://127.0.0.1:1", key) as client:
        list(client.complete("a"))

    assert sent == ["Bearer secret"]


@pytest.mark.parametrize("key", ["secret\nsecret", "secret\u2026"])
def test_a_key_that_no_header_can_carry_is_refused_at_once_and_not_shown(key):
    with pytest.raises(ValueError, match="one line of plain ASCII") as refusal:
        Client("http://127.0.0.1:1", key)

    assert "secret" not in str(refusal.value)
