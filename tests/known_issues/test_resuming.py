"""A `resume` by tokens alone cannot say which of two identical requests it continues."""

import pytest

from relay.gateway.api.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue


@pytest.fixture
def gateway() -> ScriptedGateway:
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [64]
    return gateway


@known_issue("H75")
@pytest.mark.parametrize("resumed_under", [64, 128])
def test_a_prompt_that_was_only_ever_cut_to_one_size_is_resumed_by_its_tokens_alone(gateway, resumed_under):
    prompt = list(range(100, 199))
    body = {"prompt": prompt, "truncate_prompt_tokens": -1, "max_tokens": 4, "seed": 1}
    gateway.http.post("/v1/completions", json=body).raise_for_status()
    gateway.cache_slots = [resumed_under]

    resumed = body | {"resume": {"token_ids": [7]}, "return_token_ids": True}
    reply = gateway.http.post("/v1/completions", json=resumed)

    assert reply.status_code == 200 and reply.json()["choices"][0]["prompt_token_ids"] == prompt[-60:]


@known_issue("W391")
def test_a_resume_from_a_larger_cluster_is_not_given_the_room_of_an_identical_request(gateway):
    body = {"messages": [{"role": "user", "content": "Hello"}], "seed": 1}
    gateway.http.post("/v1/chat/completions", json=body)

    gateway.http.post("/v1/chat/completions", json=body | {"resume": {"token_ids": [7]}})

    assert gateway.terms.room_slots > 64
