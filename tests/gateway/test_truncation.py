"""`truncate_prompt_tokens: -1` where the KV cache, whose size may change, sets the context."""

import pytest

from relay.front.prompt.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue

PROMPT = list(range(100, 199))
BODY = {"prompt": PROMPT, "truncate_prompt_tokens": -1, "max_tokens": 4, "seed": 1, "return_token_ids": True}


@pytest.fixture
def gateway():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [64]
    return gateway


def test_a_prompt_is_truncated_to_fit_a_cache_that_is_smaller_than_the_models_context(gateway):
    (choice,) = gateway.http.post("/v1/completions", json=BODY).json()["choices"]

    assert (choice["prompt_token_ids"], choice["token_ids"]) == (PROMPT[-60:], gateway.tokens)


@pytest.mark.parametrize(("began_under", "kept"), [(64, 60), (128, 99)])
def test_a_stream_resumes_from_the_prompt_that_it_began_with(gateway, began_under, kept):
    gateway.tokens, gateway.cache_slots = [7, 8], [began_under]
    committed = gateway.http.post("/v1/completions", json=BODY).json()["error"]["committed"]
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [101]

    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": committed}).json()

    assert reply["choices"][0]["prompt_token_ids"] == PROMPT[-kept:]
    assert reply["system_fingerprint"] == committed["system_fingerprint"]


@pytest.mark.parametrize("served_under", [[], [64], [128], [64, CHECKPOINT.config.context]])
@pytest.mark.parametrize("resumed_under", [64, 128, CHECKPOINT.config.context])
def test_a_resume_by_its_tokens_alone_is_refused_since_nothing_says_where_its_prompt_was_cut(
    gateway, served_under, resumed_under
):
    for slots in served_under:
        gateway.cache_slots = [slots]
        gateway.http.post("/v1/completions", json=BODY).raise_for_status()
    gateway.cache_slots = [resumed_under]

    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": {"token_ids": [7]}})

    assert reply.status_code == 400 and "system_fingerprint" in reply.json()["error"]["message"]


def test_a_prompt_that_is_cut_to_a_given_length_is_resumed_by_its_tokens_alone(gateway):
    body = BODY | {"truncate_prompt_tokens": 50, "resume": {"token_ids": [7]}}

    (choice,) = gateway.http.post("/v1/completions", json=body).json()["choices"]

    assert (choice["prompt_token_ids"], choice["token_ids"]) == (PROMPT[-50:], [8, 9, 10])


@pytest.mark.parametrize("began_under", [64, 128])
def test_a_stream_that_broke_before_its_first_token_is_told_to_wait_for_a_larger_cache(gateway, began_under):
    gateway.cache_slots = [began_under]
    fingerprint = gateway.http.post("/v1/completions", json=BODY).json()["system_fingerprint"]
    gateway.cache_slots = [48]

    resume = {"token_ids": [], "system_fingerprint": fingerprint}
    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": resume})

    assert (reply.status_code, reply.json()["error"]["code"]) == (503, "cache_too_small")


def test_such_a_stream_goes_on_with_its_first_room_if_its_prompt_fits(gateway):
    fingerprint = gateway.http.post("/v1/completions", json=BODY).json()["system_fingerprint"]
    gateway.cache_slots = [62]

    resume = {"token_ids": [], "system_fingerprint": fingerprint}
    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": resume})

    assert (reply.status_code, gateway.terms.room_slots) == (200, 64)


@known_issue("H2260")
def test_a_stream_whose_prompt_may_be_cut_is_resumed_by_its_tokens_alone() -> None:
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [CHECKPOINT.config.context]

    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": {"token_ids": [7]}})

    assert reply.status_code == 200
