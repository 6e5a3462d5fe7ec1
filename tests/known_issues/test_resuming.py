"""What a `resume` by tokens alone cannot say: where its prompt was cut, its model, and its room."""

import pytest

from relay.backend.interface import Sampling
from relay.gateway.api.served_model import ServedModel
from relay.ring.messages import Job
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue
from tools.simulator import Simulation


@known_issue("H75")
@pytest.mark.parametrize("resumed_under", [64, 128])
def test_a_prompt_that_was_only_ever_cut_to_one_size_is_resumed_by_its_tokens_alone(resumed_under):
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [64]
    prompt = list(range(100, 199))
    body = {"prompt": prompt, "truncate_prompt_tokens": -1, "max_tokens": 4, "seed": 1}
    gateway.http.post("/v1/completions", json=body).raise_for_status()
    gateway.cache_slots = [resumed_under]

    resumed = body | {"resume": {"token_ids": [7]}, "return_token_ids": True}
    reply = gateway.http.post("/v1/completions", json=resumed)

    assert reply.status_code == 200 and reply.json()["choices"][0]["prompt_token_ids"] == prompt[-60:]


@known_issue("W390")
def test_a_new_cluster_does_not_go_on_from_another_models_tokens_alone():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens = [7, 8, 9, 10]

    body = {"prompt": [5], "max_tokens": 4, "seed": 1, "resume": {"token_ids": [70, 80]}}

    assert gateway.http.post("/v1/completions", json=body).status_code == 400


@known_issue("W391")
def test_a_chat_that_is_resumed_by_its_tokens_alone_on_a_smaller_cluster_is_not_called_finished():
    job, large, small = Job("a", (1,) * 180, 40, Sampling(1)), Simulation(), Simulation(capacity_pages=12)
    (resumed := small.submit_job(job, retries=False)).tokens += large.unsplit(job)[:5]

    small.finish(limit_s=100)

    assert not resumed.is_out_of_room
