"""Requests that are refused, though the documents would have them served."""

from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError
from tests.gateway.conversations import CHECKPOINT, check_room_in_a_cache_of_64
from tests.gateway.scripted import ScriptedGateway
from tests.known_issues.marks import known_issue


@known_issue("H27")
def test_a_prompt_is_truncated_to_fit_a_cache_that_is_smaller_than_the_models_context():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    try:
        check_room_in_a_cache_of_64(gateway, "/v1/completions", prompt=[5] * 99, truncate_prompt_tokens=-1)
    except ApiError as refusal:
        raise AssertionError(refusal) from None
