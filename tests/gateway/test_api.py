"""The HTTP API of a real cluster, while nothing fails."""

import json
import math
import socket
import subprocess
import sys

import openai
import pytest

from relay.front.request.preprocessor import MIN_BODY_LIMIT_BYTES
from tests.gateway.readings import (
    HALF_CHARACTERS,
    PROMPT,
    SAMPLING_OPTIONS,
    TOKENIZER,
    Reading,
    connect,
    metric,
    reference,
    request,
    start_together,
)

EXACT = {"ignore_eos": True, "return_token_ids": True}


@pytest.fixture
def http(cluster):
    with connect(cluster.url) as client:
        yield client


@pytest.fixture
def sdk(cluster):
    with openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="unused", max_retries=0) as client:
        yield client


def complete(http, **fields):
    return http.post("/v1/completions", json=request(**fields)).raise_for_status().json()


def run_relay(cluster, *arguments, stdin=""):
    command = [sys.executable, "-m", "relay", *arguments, "--url", cluster.url]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, check=True)


def relay(cluster, *arguments, stdin=""):
    return run_relay(cluster, *arguments, stdin=stdin).stdout


def test_the_openai_client_streams_the_references_tokens(sdk):
    (model,) = sdk.models.list().data
    options = {"stream": True, "stream_options": {"include_usage": True}, "extra_body": EXACT}

    *chunks, last = sdk.completions.create(model=model.id, prompt=PROMPT, max_tokens=40, seed=7, **options)

    choices = [chunk.choices[0] for chunk in chunks]
    assert [token for choice in choices for token in choice.token_ids] == reference(40)
    assert "".join(choice.text for choice in choices) == TOKENIZER.decode(reference(40))
    assert [choice.finish_reason for choice in choices] == [*[None] * (len(choices) - 1), "length"]
    assert (last.usage.prompt_tokens, last.usage.completion_tokens) == (len(TOKENIZER.encode(PROMPT)), 40)


def test_the_openai_client_chats_streamed_and_whole(sdk):
    chat = {"model": "toy", "messages": [{"role": "user", "content": "hi"}], "seed": 7, "extra_body": EXACT}
    chat |= {"max_completion_tokens": 20, "logprobs": True, "top_logprobs": 2}
    expected = TOKENIZER.decode(reference(20, "# user:\nhi\n# assistant:\n"))

    (whole,) = sdk.chat.completions.create(**chat).choices
    chunks = [chunk.choices[0] for chunk in sdk.chat.completions.create(**chat, stream=True)]

    assert whole.message.content == "".join(chunk.delta.content for chunk in chunks) == expected
    assert whole.message.role == "".join(chunk.delta.role or "" for chunk in chunks) == "assistant"
    assert whole.logprobs.content == [entry for chunk in chunks for entry in chunk.logprobs.content]
    assert bytes(byte for entry in whole.logprobs.content for byte in entry.bytes).decode() == expected


@pytest.mark.parametrize("speculation", ["on", "off"])
def test_every_sampling_option_is_exact(http, speculation):
    requests = [{"max_tokens": 40, "speculation": speculation, **options} for options in SAMPLING_OPTIONS]

    outputs = [reading.until().tokens for reading in start_together(http, requests)]

    assert outputs == [reference(40, **options) for options in SAMPLING_OPTIONS]
    assert len(set(map(tuple, outputs))) == len(outputs), "an option changed nothing, so it was not tested"


def test_logprobs_are_the_models_own_whatever_was_drafted(http):
    on, off = (
        complete(http, temperature=0, logprobs=3, max_tokens=30, speculation=speculation)["choices"][0]
        for speculation in ("on", "off")
    )

    logprobs = on["logprobs"]
    assert on == off
    assert [max(top, key=top.get) for top in logprobs["top_logprobs"]] == logprobs["tokens"]
    assert all(len(top) == 3 and sum(map(math.exp, top.values())) <= 1 for top in logprobs["top_logprobs"])
    assert logprobs["text_offset"] == [len("".join(logprobs["tokens"][:count])) for count in range(30)]


@pytest.mark.long
def test_a_prompts_logprobs_are_those_that_its_tokens_had_as_output(http):
    ids = TOKENIZER.encode(PROMPT).ids
    (written,) = complete(http, max_tokens=600, logprobs=2)["choices"]
    # The prompt is longer than a step, and the request above has left it in the prefix cache.
    ask = {"prompt": ids + written["token_ids"], "logprobs": 2, "echo": True}

    (echoed,) = complete(http, **ask, max_tokens=0, prompt_logprobs=1)["choices"]
    streamed = Reading(http, **ask, max_tokens=1).until()

    scores = echoed["logprobs"]
    assert (scores["token_logprobs"][0], echoed["prompt_logprobs"][0], echoed["token_ids"]) == (
        None,
        None,
        [],
    )
    assert {name: column[len(ids) :] for name, column in scores.items() if name != "text_offset"} == {
        name: column for name, column in written["logprobs"].items() if name != "text_offset"
    }
    ranked = zip(echoed["prompt_logprobs"][1:], ask["prompt"][1:], strict=True)
    assert [each[str(token)]["logprob"] for each, token in ranked] == scores["token_logprobs"][1:]
    in_chunks = [value for choice in streamed.choices for value in choice["logprobs"]["token_logprobs"]]
    assert in_chunks[:-1] == scores["token_logprobs"] and len(streamed.tokens) == 1


def test_each_choice_of_each_prompt_is_the_reference_for_its_own_seed(http):
    prompts = [PROMPT, "import os\n"]

    reply = complete(http, prompt=[TOKENIZER.encode(prompt).ids for prompt in prompts], n=3, seed=-5)

    assert reply["seed"] == reply["choices"][0]["seed"] == -5
    assert [choice["token_ids"] for choice in reply["choices"]] == [
        reference(16, prompts[choice["index"] // 3], choice["seed"] % 2**64) for choice in reply["choices"]
    ]
    assert len({choice["text"] for choice in reply["choices"]}) == 6


def test_a_drawn_seed_is_reported(http):
    reply = complete(http, seed=None)

    assert reply["choices"][0]["token_ids"] == reference(16, seed=reply["seed"])


def test_end_of_text_ends_a_completion(http):
    (choice,) = complete(http, ignore_eos=False, logit_bias={"0": 100})["choices"]

    assert (choice["token_ids"], choice["text"], choice["finish_reason"]) == ([0], "", "stop")


@pytest.mark.parametrize(
    ("stop", "ending"),
    [([], "length"), (["é\ufffdé"], "stop"), (["é!"], "length")],
    ids=["no stop", "stop met", "stop only begun"],
)
def test_a_stream_resumed_after_any_token_is_the_unbroken_stream(http, stop, ending):
    fields = {"max_tokens": 24, "stop": stop, **HALF_CHARACTERS}
    # One token a trip, so that nearly every token has a chunk to itself.
    unbroken = Reading(http, **fields, speculation="off").until()
    tokens, text, finish_reason = unbroken.outcome
    assert "é" in text and finish_reason == ending
    assert text == TOKENIZER.decode(tokens).partition(stop[0] if stop else "!")[0]
    heads = [unbroken.choices[:count] for count in range(len(unbroken.choices) + 1)]
    resumes = [{"token_ids": [token for choice in head for token in choice["token_ids"]]} for head in heads]

    readings = start_together(http, [fields | {"resume": resume} for resume in resumes])

    for head, reading in zip(heads, readings, strict=True):
        reading.until().choices[:0] = head
        assert reading.outcome == unbroken.outcome


@pytest.mark.parametrize(("tokens", "max_tokens"), [([1, 2], 1), ([0, 2], 16)])
def test_a_resume_past_the_end_of_its_stream_is_refused(http, tokens, max_tokens):
    body = request(resume={"token_ids": tokens}, max_tokens=max_tokens, ignore_eos=False, stream=True)

    response = http.post("/v1/completions", json=body)

    error = response.json()["error"]
    assert (response.status_code, error["param"]) == (400, "resume") and error["message"].startswith(
        "resume: "
    )


def test_a_prediction_is_counted_and_changes_nothing(http):
    tokens = reference(60)
    predicted = TOKENIZER.decode(tokens[:30]) + " quite_other words" + TOKENIZER.decode(tokens[35:])

    reply = complete(http, max_tokens=60, prediction={"type": "content", "content": predicted})

    counts = reply["usage"]["completion_tokens_details"]
    assert reply["choices"][0]["token_ids"] == tokens
    assert sum(counts.values()) == len(TOKENIZER.encode(predicted))
    assert counts["accepted_prediction_tokens"] > 40 and counts["rejected_prediction_tokens"] >= 3


def test_a_trace_shows_drafts_only_with_speculation_on(http):
    on, off = (
        complete(http, max_tokens=60, temperature=0, trace=True, speculation=speculation)["choices"][0]
        for speculation in ("on", "off")
    )

    assert {event["kind"] for event in on["trace"]} >= {"sent", "accepted"}
    assert {event["kind"] for event in off["trace"]} == {"sent"}


@pytest.mark.parametrize("stream", [True, False])
def test_a_disconnect_frees_the_request_on_every_stage(cluster, http, stream):
    def used_pages():
        return [load["used_pages"] for load in http.get("/status").json()["rings"][0]["report"]["loads"]]

    cluster.wait_until(lambda: used_pages() == [0] * 4)
    finished = metric(http, "relay:committed_tokens_total")
    body = json.dumps(request(max_tokens=8000, speculation="off", stream=stream)).encode()

    with socket.create_connection((http.base_url.host, http.base_url.port)) as client:
        client.sendall(
            b"POST /v1/completions HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
        )
        cluster.wait_until(lambda: all(used_pages()))

    cluster.wait_until(lambda: used_pages() == [0] * 4)
    assert metric(http, "relay:committed_tokens_total") - finished < 8000


@pytest.mark.long
def test_a_reader_that_takes_nothing_holds_up_nobody_and_loses_nothing(cluster, http):
    # With twenty log-probabilities a token, these choices come to more than the sockets' buffers hold.
    fields = {"n": 64, "max_tokens": 250, "logprobs": 20, "temperature": 0}
    committed = metric(http, "relay:committed_tokens_total")

    with connect(cluster.url) as slow:
        unread = Reading(slow, **fields)
        cluster.wait_until(lambda: metric(http, "relay:committed_tokens_total") - committed >= 64 * 250)

        assert Reading(http).until().tokens == reference(16)
        assert sorted(unread.until().tokens) == sorted(reference(250, temperature=0) * 64) and unread.done


def test_text_becomes_tokens_and_back(http):
    text = "naïve = '€'\n" * 400

    tokenized = http.post("/tokenize", json={"prompt": text}).json()

    assert tokenized["tokens"] == TOKENIZER.encode(text).ids
    assert http.post("/detokenize", json={"tokens": tokenized["tokens"]}).json() == {
        "prompt": text,
        "content": text,
    }


@pytest.mark.parametrize(
    ("content", "status", "code"),
    [
        (b'{"prompt": "a", "temperature": NaN, "stream": true}', 400, "invalid_value"),
        (b'{"prompt": "a", "max_tokens": 9000}', 400, "context_length_exceeded"),
        (b'{"prompt": "\\ud8"}', 400, "invalid_json"),
        (b"[" * 100_000, 400, "invalid_json"),
        (b'{"prompt": "a", "model": "another"}', 404, "model_not_found"),
        (b" " * (MIN_BODY_LIMIT_BYTES + 1), 413, "body_too_large"),
    ],
    ids=["nan", "too long", "escape", "nested", "model", "huge"],
)
def test_a_refusal_comes_before_the_200(http, content, status, code):
    response = http.post("/v1/completions", content=content)

    assert (response.status_code, response.json()["error"]["code"]) == (status, code)


def test_metrics_count_requests_and_drafts_under_vllms_names(cluster, http):
    names = [
        "vllm:generation_tokens_total",
        "vllm:request_success_total",
        "vllm:time_to_first_token_seconds_count",
    ]
    before = [metric(http, name) for name in names]
    accepted = metric(http, "vllm:spec_decode_num_accepted_tokens_total")

    complete(http, max_tokens=60, temperature=0)

    assert [metric(http, name) - was for name, was in zip(names, before, strict=True)] == [60, 1, 1]
    cluster.wait_until(lambda: metric(http, "vllm:spec_decode_num_accepted_tokens_total") > accepted)


def test_logs_have_the_requests_id_and_not_its_prompt(cluster, http):
    reply = complete(http, prompt="password = 'swordfish'")

    cluster.wait_until(lambda: reply["id"] in cluster.log(cluster.front()).read_text())
    assert not any("swordfish" in log.read_text() for log in cluster.log(cluster.gateway()).parent.iterdir())


def test_relay_status_lists_every_process(cluster):
    nodes = json.loads(relay(cluster, "status", "--json"))["nodes"]

    assert [(node["role"], node["ring"], node["stage"]) for node in nodes] == [
        ("gateway", None, None),
        *[("stage", 0, stage) for stage in range(4)],
        ("front", None, None),
    ]
    assert {(node["name"], node["site"], node["pid"]) for node in nodes} == {
        (node.name, node.site, node.pid)
        for node in cluster.nodes()
        if node.kind in ("gateway", "front", "worker")
    }
    table = relay(cluster, "status")
    assert cluster.url in table and all(str(node["pid"]) in table for node in nodes)


def test_relay_status_says_what_limits_drafts(cluster):
    """The ring is idle, once the streams of earlier tests have ended."""
    cluster.wait_until(lambda: '"draft_limit": "none"' in relay(cluster, "status", "--json"))

    assert "Drafts on ring 0 are limited by nothing but" in relay(cluster, "status")


def test_relay_complete_and_chat_print_the_references_text(cluster):
    options = ["--seed=7", "--temperature=1", "--max-tokens=8"]
    first = TOKENIZER.decode(reference(8, "# user:\na\n# assistant:\n"))
    second = TOKENIZER.decode(reference(8, f"# user:\na\n# assistant:\n{first}\n# user:\nb\n# assistant:\n"))

    assert relay(cluster, "complete", *options, stdin=PROMPT) == TOKENIZER.decode(reference(8))
    assert relay(cluster, "chat", *options, stdin="a\nb\n") == first + second


@pytest.mark.parametrize("command", ["chat", "complete"])
def test_relay_chat_and_complete_say_when_a_limit_cuts_a_reply(cluster, command):
    assert "cut short" in run_relay(cluster, command, "--seed=7", "--max-tokens=2", stdin="a\n").stderr


def test_pictures_count_apart_from_a_bodys_text(http):
    def ask(*parts: dict):
        messages = [{"role": "user", "content": [{"type": "text", "text": "Look."}, *parts]}]
        return http.post("/v1/chat/completions", json={"messages": messages, "max_tokens": 1})

    picture = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "AB/+" * 2**20}}

    seven = ask(*[picture] * 7)

    assert (seven.status_code, seven.headers["x-relay-ignored"]) == (200, "messages.image_url")
    assert ask(*[picture] * 9).status_code == 413
    assert ask(picture, {"type": "text", "text": "a " * MIN_BODY_LIMIT_BYTES}).status_code == 413
    assert http.post("/v1/responses", json={"input": "Hi.", "metadata": picture}).status_code == 413


def test_a_request_for_no_tokens_fills_the_cache(http):
    body = {"system": "Keep this in mind. " * 40, "messages": [{"role": "user", "content": "Warm."}]}

    warming = http.post("/v1/messages", json=body | {"max_tokens": 0}).json()
    usage = http.post("/v1/messages", json=body | {"max_tokens": 1}).json()["usage"]

    assert (warming["content"], warming["stop_reason"]) == ([], "max_tokens")
    assert warming["usage"]["output_tokens"] == 0
    assert usage["cache_read_input_tokens"] > 0.9 * warming["usage"]["input_tokens"]


def test_a_top_p_of_zero_keeps_only_the_likeliest_token(http):
    reply = http.post("/v1/completions", json=request(max_tokens=8, temperature=2, top_p=0)).json()

    assert reply["choices"][0]["token_ids"] == reference(8, temperature=0)
