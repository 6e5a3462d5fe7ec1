"""A `resume` by tokens alone cannot say which of two identical requests it continues."""

from relay.gateway.api.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue


@known_issue("W391")
def test_a_resume_from_another_cluster_is_not_given_the_cut_of_an_identical_request() -> None:
    prompt = list(range(100, 199))
    body = {
        "prompt": prompt,
        "truncate_prompt_tokens": -1,
        "max_tokens": 4,
        "seed": 1,
        "return_token_ids": True,
    }
    large, small = (ScriptedGateway(ServedModel(CHECKPOINT)) for _ in range(2))
    for gateway, slots in ((large, 128), (small, 64)):
        gateway.tokens, gateway.cache_slots = [7, 8, 9, 10], [slots]
    began, _ = (each.http.post("/v1/completions", json=body).json()["choices"][0] for each in (large, small))

    reply = small.http.post("/v1/completions", json=body | {"resume": {"token_ids": began["token_ids"][:1]}})

    assert (
        reply.status_code == 400
        or reply.json()["choices"][0]["prompt_token_ids"] == began["prompt_token_ids"]
    )
