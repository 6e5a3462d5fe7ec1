"""A `resume` goes on only with its own model, and with the room that its answer began with."""

import pytest

from relay.front.prompt.served_model import ServedModel
from relay.front.reply.writers import EventWriter
from tests.gateway.calls import TAGGED, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import CHECKPOINT
from tests.gateway.scripted import ScriptedGateway, ScriptedStream

CHAT = "/v1/chat/completions"
BODY = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 500, "seed": 1}


@pytest.fixture
def gateway():
    gateway = ScriptedGateway(ServedModel(CHECKPOINT))
    gateway.tokens = [7, 8]
    return gateway


@pytest.mark.parametrize("resumed_under", [128, 384])
@pytest.mark.parametrize(("began_under", "least_room"), [(256, 256), (1024, 501)])
def test_a_resumed_answer_has_the_room_that_it_began_with(gateway, began_under, least_room, resumed_under):
    gateway.cache_slots = [began_under]
    committed, room = (
        gateway.http.post(CHAT, json=BODY).json()["error"]["committed"],
        gateway.terms.room_slots,
    )
    gateway.cache_slots = [resumed_under]

    again = gateway.http.post(CHAT, json=BODY | {"resume": committed}).json()["error"]["committed"]

    assert gateway.terms.room_slots == room >= least_room and again == committed


@pytest.mark.parametrize(
    ("prompt_tokens", "max_tokens", "status"), [(200, 1, 503), (100, 156, 503), (100, 157, 400)]
)
def test_a_request_that_only_the_whole_ring_would_hold_may_be_sent_again(
    gateway, prompt_tokens, max_tokens, status
):
    gateway.cache_slots, gateway.regrown_slots = [128], 256

    reply = gateway.http.post(
        "/v1/completions", json={"prompt": [5] * prompt_tokens, "max_tokens": max_tokens}
    )

    code = "cache_too_small" if status == 503 else "context_length_exceeded"
    assert (reply.status_code, reply.json()["error"]["code"]) == (status, code)
    assert ("retry-after" in reply.headers) == (status == 503)


@pytest.mark.parametrize(
    ("body", "status"),
    [
        ({"prompt": [5] * 60, "n": 4}, 503),
        ({"prompt": [[5] * 60] * 4}, 503),
        ({"prompt": [5] * 60, "n": 5}, 400),
        ({"prompt": [5] * 200, "truncate_prompt_tokens": -1}, 503),
        ({"prompt": [5] * 300, "truncate_prompt_tokens": -1}, 503),
    ],
)
def test_a_short_ring_neither_cuts_a_prompt_nor_refuses_choices_for_good(gateway, body, status):
    gateway.cache_slots, gateway.regrown_slots = [128], 256

    assert gateway.http.post("/v1/completions", json=body | {"max_tokens": 1}).status_code == status


def test_a_completion_that_had_to_fit_keeps_its_room_even_by_its_tokens_alone(gateway):
    gateway.cache_slots = [128]

    body = {"prompt": [5], "max_tokens": 500, "seed": 1, "resume": {"token_ids": [7]}}
    gateway.http.post("/v1/completions", json=body)

    assert gateway.terms.room_slots == 501


def test_an_errors_prefix_is_refused_by_another_model(gateway):
    committed = gateway.http.post(CHAT, json=BODY).json()["error"]["committed"]
    other = ScriptedGateway(ServedModel(CHECKPOINT))
    other.model.system_fingerprint = "fp_other"

    reply = other.http.post(CHAT, json=BODY | {"resume": committed})

    assert reply.json()["error"]["code"] == "fingerprint_mismatch"


def test_a_new_cluster_does_not_go_on_from_another_models_tokens_alone(gateway):
    gateway.tokens = [7, 8, 9, 10]

    reply = gateway.http.post(CHAT, json=BODY | {"max_tokens": 4, "resume": {"token_ids": [70, 80]}})

    assert (reply.status_code, reply.json()["error"]["code"]) == (400, "fingerprint_mismatch")


def test_a_chat_that_began_elsewhere_is_not_given_this_clusters_room_even_by_a_second_resume(gateway):
    gateway.cache_slots = [256]
    error = gateway.http.post(CHAT, json=BODY | {"resume": {"token_ids": [7]}}).json()["error"]
    room = gateway.terms.room_slots

    gateway.http.post(CHAT, json=BODY | {"resume": error["committed"]})

    assert gateway.terms.room_slots == room > 500


def test_tokens_whose_check_broke_off_are_not_handed_back_as_this_models(gateway):
    gateway.age_s = 60

    reply = gateway.http.post(CHAT, json=BODY | {"resume": {"token_ids": [7, 8, 9]}})

    assert reply.json()["error"]["committed"]["token_ids"] == [7, 8, 9] and "fp_" not in reply.text


def test_a_long_check_goes_on_after_the_200_and_can_still_refuse(gateway):
    gateway.age_s = 60

    reply = gateway.http.post(CHAT, json=BODY | {"stream": True, "resume": {"token_ids": [7, 9]}})

    assert reply.status_code == 200 and "fingerprint_mismatch" in reply.text and "[DONE]" not in reply.text


def test_a_long_check_sends_empty_chunks_that_vouch_for_nothing(gateway, monkeypatch):
    monkeypatch.setattr("relay.front.reply.writers.KEEP_ALIVE_S", 0)
    gateway.age_s = 60

    reply = gateway.http.post(CHAT, json=BODY | {"stream": True, "resume": {"token_ids": [7, 9]}})

    assert reply.text.count('"choices"') > 2 and "fp_" not in reply.text


def test_a_keep_alive_that_is_nearly_due_as_a_check_ends_is_not_put_off(gateway, monkeypatch):
    async def read(stream, wait_s, at_once=None, plainly=ScriptedStream.read):
        waits_s.setdefault(stream, []).append(wait_s)
        return await plainly(stream, wait_s, at_once)

    monkeypatch.setattr(ScriptedStream, "read", read)
    monkeypatch.setattr(EventWriter, "wait_s", 0.5)
    gateway.age_s, waits_s = 60, {}

    gateway.http.post(CHAT, json=BODY | {"stream": True, "resume": {"token_ids": [7]}})

    _of_the_check, of_the_answer = waits_s.values()
    assert set(of_the_answer) == {0.5}


def test_a_prompts_scores_are_not_resumed_unchecked_where_another_model_may_have_begun_them(gateway):
    body = {"prompt": [5, 6, 7], "echo": True, "logprobs": 0, "stream": True, "seed": 1}
    reply = gateway.http.post(
        "/v1/completions", json=body | {"resume": {"token_ids": [], "scored_tokens": 2}}
    )

    assert (reply.status_code, reply.json()["error"]["code"]) == (400, "fingerprint_mismatch")


def test_llama_cpps_first_chunk_has_the_fingerprint_to_resume_with(gateway):
    reply = gateway.http.post("/completion", json={"prompt": "a", "stream": True})

    assert gateway.model.system_fingerprint in reply.text.split("\n\n")[0]


def test_tokens_alone_are_not_given_the_room_of_an_identical_request_even_by_a_second_resume(gateway):
    gateway.cache_slots = [256]
    gateway.http.post(CHAT, json=BODY)
    error = gateway.http.post(CHAT, json=BODY | {"resume": {"token_ids": [7]}}).json()["error"]
    room = gateway.terms.room_slots

    gateway.http.post(CHAT, json=BODY | {"resume": error["committed"]})

    assert gateway.terms.room_slots == room > 500


def test_a_chat_that_comes_before_any_ring_is_known_has_the_room_of_the_one_that_takes_it(gateway):
    gateway.coming_slots = [256]

    reply = gateway.http.post(CHAT, json=BODY | {"stream": True})

    assert gateway.terms.room_slots == 0 and reply.text.count("_cut256") == reply.text.count("fp_") > 2


@pytest.mark.parametrize("is_streamed", [True, False])
def test_once_a_call_has_begun_a_resume_needs_the_fingerprint(gateway_for, is_streamed):
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, [("f", {"cmd": "rm -r the/build/of/last/week"})]))
    body = BODY | {"tools": [tool(required=["cmd"])], "stream": is_streamed}
    alone = {"token_ids": gateway.tokens[:-12]}
    named = alone | {"system_fingerprint": gateway.model.system_fingerprint}

    refused, served = (gateway.http.post(CHAT, json=body | {"resume": each}) for each in (alone, named))

    assert refused.status_code == 400 and "system_fingerprint" in refused.json()["error"]["message"]
    assert served.status_code == 200 and "the/build/of/last/week" in served.text


def test_tokens_alone_are_enough_before_a_call_and_once_the_answer_has_ended(gateway_for):
    (gateway := gateway_for(TAGGED)).says("Let me look. " + written(TAGGED, [("f", {"cmd": "ls"})]))
    body = BODY | {"tools": [tool(required=["cmd"])]}

    for tokens in gateway.tokens[:2], gateway.tokens:
        reply = gateway.http.post(CHAT, json=body | {"resume": {"token_ids": tokens}})
        assert reply.json()["choices"][0]["finish_reason"] == "tool_calls"
