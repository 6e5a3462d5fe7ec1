"""What clients get from a cluster that is full or has no ring, and what an operator's mistakes get."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import pytest

from relay.backend.interface import PAGE_SLOTS
from relay.errors import UserError
from relay.front.reply.writers import KEEP_ALIVE_S
from relay.front.request.admission import ALL_KEPT_BYTES
from relay.front.server import open_listener
from relay.gateway.request_limits import MAX_OPEN_CHOICES
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import HALF_CHARACTERS, TOKENIZER, Reading, connect, metric, reference, request
from tools.machines import Machines
from tools.simulator.models import toy_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("gateway-limits")]


@pytest.fixture(scope="module")
def lone():
    with local_cluster(Options(profile="lan", stages=1, spares=0, stall_s=KEEP_ALIVE_S + 2)) as running:
        yield running


def test_a_full_ring_refuses_with_429_until_streams_end(lone):
    greedy = request(max_tokens=8000, n=64, stream=True, speculation="off")
    most = MAX_OPEN_CHOICES // 64
    with connect(lone.url) as http, ThreadPoolExecutor(most) as threads:
        # Together: one that came to a full ring would wait, and the next would meet the queue's bound.
        requests = (http.build_request("POST", "/v1/completions", json=greedy) for _ in range(most))
        held = list(threads.map(partial(http.send, stream=True), requests))
        refused = http.post("/v1/completions", json=greedy)

        assert [each.status_code for each in held] == [200] * most
        assert (refused.status_code, refused.headers["Retry-After"]) == (429, "1")

    with connect(lone.url) as http:
        lone.wait_until(lambda: metric(http, "vllm:kv_cache_usage_perc") == 0)


def test_choices_that_an_empty_ring_could_not_hold_together_get_400_and_not_429(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        small = machines.serve("toy", "--memory-gb=0.5")
        machines.wait_until(small.is_serving)
        with connect(small.url) as http:
            response = http.post("/v1/completions", json=request(prompt=[5] * 4000, n=64, max_tokens=1))

    assert (response.status_code, response.json()["error"]["code"]) == (400, "too_large")


def test_a_stream_that_loses_its_only_ring_ends_with_its_prefix_and_can_be_resumed(lone):
    fields = {"max_tokens": 100, "speculation": "off", "stop": "é!", **HALF_CHARACTERS}
    with connect(lone.url) as http, ThreadPoolExecutor(1) as thread:
        worker = lone.stage(0)
        whole = thread.submit(http.post, "/v1/completions", json=request(**fields | {"max_tokens": 8000}))
        lone.wait_until(lambda: metric(http, "vllm:num_requests_running") == 1)
        broken = Reading(http, **fields).until(5)

        lone.stop(worker)

        assert broken.until().error["code"] == "stalled" and not broken.done
        assert broken.error["committed"] == {
            "text": broken.text,
            "token_ids": broken.tokens,
            "id": broken.id,
            "system_fingerprint": broken.error["system_fingerprint"],
        }
        assert (broken.choices[-1]["text"], broken.choices[-1]["token_ids"]) == ("", []), "no keep-alive"
        prefix = whole.result().json()["error"]["committed"]["token_ids"]
        assert whole.result().status_code == 503 and prefix == reference(len(prefix), **HALF_CHARACTERS) != []
        assert http.get("/health").status_code == 503
        assert http.post("/v1/completions", json=request(stream=True)).status_code == 503
        assert not any(node["role"] == "stage" for node in lone.status())

        lone.resume(worker)
        lone.wait_until(lone.is_whole)
        resumed = Reading(http, **fields, resume=broken.error["committed"]).until()

    assert broken.tokens + resumed.tokens == reference(100, **HALF_CHARACTERS)
    assert broken.text + resumed.text == TOKENIZER.decode(reference(100, **HALF_CHARACTERS))


def test_a_long_reply_that_is_not_streamed_is_exact_and_however_late_it_fails_is_a_503():
    options = Options(profile="lan,layer_row_us=0,layer_step_ms=40", stages=1, spares=0, stall_s=1)
    with local_cluster(options) as slow, connect(slow.url) as http, ThreadPoolExecutor(1) as thread:
        failing = thread.submit(
            http.post, "/v1/completions", json=request(max_tokens=8000, speculation="off")
        )
        slow.wait_until(lambda: metric(http, "vllm:num_requests_running") == 1)
        long = http.post("/v1/completions", json=request(max_tokens=24, speculation="off"))

        slow.stop(slow.stage(0))

        failed = failing.result()

    assert long.json()["choices"][0]["token_ids"] == reference(24)
    assert failed.status_code == 503
    prefix = failed.json()["error"]["committed"]["token_ids"]
    assert prefix == reference(len(prefix)) != []


def test_a_taken_port_gives_advice():
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(UserError, match="another --port"):
        open_listener("127.0.0.1", taken.getsockname()[1])


def test_a_gateway_that_cannot_answer_yet_refuses_connections() -> None:
    with open_listener("127.0.0.1", 0) as ours, pytest.raises(ConnectionRefusedError):
        socket.create_connection(ours.getsockname())


def test_an_output_that_fills_the_cache_ends_with_length_and_a_prompt_that_does_is_refused(tmp_path):
    model = shutil.copytree(toy_checkpoint().path, tmp_path / "model")
    config = json.loads((model / "config.json").read_text()) | {"max_position_embeddings": 2**17}
    (model / "config.json").write_text(json.dumps(config))
    with closing(Machines(tmp_path)) as machines:
        small = machines.serve(str(model), "--memory-gb=0.45")
        machines.wait_until(small.is_serving)
        with connect(small.url) as http:
            slots = PAGE_SLOTS * http.get("/status").json()["rings"][0]["report"]["capacity_pages"]
            too_much, refused = (
                http.post("/v1/completions", json=request(prompt=[5] * length, max_tokens=1000))
                for length in (slots - 7, slots)
            )
            chat = {"messages": [{"role": "user", "content": "a b " * slots}], "max_tokens": 1000}
            cut = http.post(
                "/v1/chat/completions", json=chat | {"truncate_prompt_tokens": slots - 7, "ignore_eos": True}
            )
            assert http.get("/v1/models").json()["data"][0]["max_model_len"] == slots
            fitting = request(prompt=[5] * slots, max_tokens=3, truncate_prompt_tokens=-1, echo=True)
            fitted = http.post("/v1/completions", json=fitting).json()

    assert (cut.json()["choices"][0]["finish_reason"], cut.json()["usage"]["completion_tokens"]) == (
        "length",
        7,
    )
    assert fitted["usage"]["total_tokens"] == slots
    assert fitted["choices"][0]["text"] == TOKENIZER.decode(
        [5] * (slots - 3) + fitted["choices"][0]["token_ids"]
    )
    for each in (too_much, refused):  # Only a completion's limit is not cut to fit.
        assert (each.status_code, each.json()["error"]["code"]) == (400, "context_length_exceeded")
    assert [each.json()["error"]["param"] for each in (too_much, refused)] == ["max_tokens", "prompt"]


def test_max_model_len_is_advertised_and_held_to(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        short = machines.serve("toy", "--max-model-len=64")
        machines.wait_until(short.is_serving)
        with connect(short.url) as http:
            card = http.get("/v1/models").json()["data"][0]
            fits, passes = (
                http.post("/v1/completions", json=request(prompt=[5] * 60, max_tokens=n)) for n in (4, 5)
            )

    assert (card["max_model_len"], fits.json()["usage"]["total_tokens"]) == (64, 64)
    assert (passes.status_code, passes.json()["error"]["code"]) == (400, "context_length_exceeded")


def test_a_stream_whose_text_is_held_back_is_still_pinged():
    options = Options(profile="lan,layer_row_us=0,layer_step_ms=40", stages=1, spares=0)
    body = {"messages": [{"role": "user", "content": "x"}], "max_tokens": 30, "logit_bias": {70: 100}}
    body |= {"stream": True, "speculation": "off", "stop_sequences": [TOKENIZER.decode([70]) * 31]}

    with local_cluster(options) as slow, connect(slow.url) as http:
        before_text = http.post("/v1/messages", json=body).text.partition("content_block_start")[0]

    assert "event: ping" in before_text  # Its thirty trips take at least twice `KEEP_ALIVE_S`.


def test_what_open_requests_will_echo_counts_against_their_tenant(lone):
    def ask(user: str, note: str):
        body = {"input": "hi", "ignore_eos": True, "stream": True, "user": user, "metadata": {"note": note}}
        return http.send(
            http.build_request("POST", "/v1/responses", json=body | {"speculation": "off"}), stream=True
        )

    note = "x" * 10**6
    with connect(lone.url) as http:
        held = [ask("mallory", note) for _ in range(ALL_KEPT_BYTES // 2 // len(note) + 3)]

        assert (held[0].status_code, held[-1].status_code) == (200, 429)
        assert "requests open" in held[-1].read().decode()
        assert ask("alice", note).status_code == ask("mallory", "short").status_code == 200
