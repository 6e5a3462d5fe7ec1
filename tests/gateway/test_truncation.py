"""`truncate_prompt_tokens: -1` where the KV cache, whose size may change, sets the context."""

import pytest

from relay.gateway.api.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT, check_room_in_a_cache_of_64
from tests.gateway.scripted import ScriptedGateway

PROMPT = list(range(100, 199))
BODY = {"prompt": PROMPT, "truncate_prompt_tokens": -1, "max_tokens": 4, "seed": 1, "return_token_ids": True}


@pytest.fixture
def gateway():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [64]
    return gateway


def test_a_prompt_is_truncated_to_fit_a_cache_that_is_smaller_than_the_models_context(gateway):
    check_room_in_a_cache_of_64(gateway, "/v1/completions", prompt=[5] * 99, truncate_prompt_tokens=-1)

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


def test_a_resume_that_does_not_say_how_its_prompt_was_cut_is_refused(gateway):
    reply = gateway.http.post("/v1/completions", json=BODY | {"resume": {"token_ids": [7]}})

    assert reply.status_code == 400 and "system_fingerprint" in reply.json()["error"]["message"]
