"""What a `resume` by tokens alone cannot say: its model."""

from relay.gateway.api.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue


@known_issue("W390")
def test_a_new_cluster_does_not_go_on_from_another_models_tokens_alone():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens = [7, 8, 9, 10]

    body = {"prompt": [5], "max_tokens": 4, "seed": 1, "resume": {"token_ids": [70, 80]}}

    assert gateway.http.post("/v1/completions", json=body).status_code == 400
