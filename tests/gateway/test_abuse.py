"""What one caller can cost a gateway is bounded. `tools/attacks` times these cases beside another tenant."""

import asyncio
import json
import os
import signal
import socket
from contextlib import ExitStack, suppress

import httpx
import psutil
import pytest

from relay.front.http.connections import MAX_HEAD_S
from relay.front.reply.detokenizer import Detokenizer
from relay.front.reply.send_buffer import ALL_REPLIES_BYTES, SendBuffer
from relay.front.request.preprocessor import ALL_BODIES_BYTES
from relay.front.request.stop_criteria import StopCriteria
from relay.gateway import process_pool
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares
from tests.gateway.readings import PROMPT, TIMEOUT_S, TOKENIZER, Reading, connect, metric, reference, request
from tests.processes import has_ended, have_ended
from tools.attacks.catalogue import MIB, head, post


@pytest.fixture
def http(cluster):
    with connect(cluster.url) as client:
        yield client


def send(cluster, payload: bytes) -> socket.socket:
    """The gateway may hang up before it has all."""
    client = socket.create_connection(("127.0.0.1", httpx.URL(cluster.url).port), TIMEOUT_S)
    with suppress(ConnectionError):
        client.sendall(payload)
    return client


def status(client: socket.socket) -> int:
    return int(client.recv(12)[-3:])


def gateway_of(cluster) -> psutil.Process:
    return psutil.Process(next(node.pid for node in cluster.nodes() if node.kind == "front"))


@pytest.mark.parametrize("connection", ["Upgrade, HTTP2-Settings", "Upgrade, close"])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_a_post_that_offers_an_upgrade_keeps_its_body(http, connection, is_chunked):
    offer = {"Connection": connection, "Upgrade": "h2c", "HTTP2-Settings": "AAMAAABk"}
    body = json.dumps(request(max_tokens=5)).encode() + b" " * 20_000

    for _ in range(2):
        response = http.post("/v1/completions", content=iter([body]) if is_chunked else body, headers=offer)
        assert response.json()["choices"][0]["token_ids"] == reference(5)


def test_no_place_in_the_text_is_tried_twice_for_a_stop_string():
    class Counted(str):
        comparisons = 0

        def startswith(self, text):
            Counted.comparisons += 1
            return super().startswith(text)

    stops = ["a" * 255 + "b", *("a" + letter * 255 for letter in "cdefghijklmnopq")]

    detokenizer = Detokenizer([b"a"], StopCriteria(1000, stops=tuple(map(Counted, stops))))
    for _ in range(1000):
        detokenizer.take_one(0)

    assert Counted.comparisons <= 2 * 1000 * len(stops)


@pytest.mark.long
def test_a_whole_reply_takes_little_more_memory_than_its_bytes(cluster, http):
    fields = {"n": 64, "max_tokens": 200, "temperature": 0, "logprobs": True, "top_logprobs": 20}
    gateway = gateway_of(cluster)
    before, peak = gateway.memory_info().rss, 0

    with http.stream(
        "POST",
        "/v1/chat/completions",
        json={"messages": [{"role": "user", "content": "a"}], **fields, "ignore_eos": True},
    ) as response:
        peak = gateway.memory_info().rss
        content = response.read()

    assert [len(choice["logprobs"]["content"]) for choice in json.loads(content)["choices"]] == [200] * 64
    assert peak - before < 2.5 * len(content)


def test_unread_replies_use_up_only_their_own_tenants_share():
    ledger = TenantShares()
    hog, neighbour, stranger = (
        SendBuffer(None, ledger, tenant) for tenant in ("mallory", "mallory", "alice")
    )
    hog.hold(ALL_REPLIES_BYTES // 2)
    hog.check_share()

    neighbour.put(b"a token")
    stranger.put(bytes(MIB))

    with pytest.raises(ApiError, match="too large"):
        hog.check_share()
    neighbour.check_share()
    stranger.check_share()
    hog.release()
    assert ledger.held("mallory") == len(b"a token")


def test_many_tenants_that_hold_little_make_no_reply_too_large_until_memory_is_short():
    ledger = TenantShares()
    for tenant in range(600):
        ledger.add(tenant, 1000)
    (reply := SendBuffer(None, ledger, "alice")).put(bytes(MIB))

    reply.check_share()

    for tenant in range(600):
        ledger.add(tenant, ALL_REPLIES_BYTES // 600)
    with pytest.raises(ApiError, match="too large"):
        reply.check_share()


@pytest.mark.parametrize(
    ("payload", "refusal"),
    [
        (b"GET /health HTTP/1.1\r\n" + b"a:b\r\n" * 1000, 431),
        (b"GET /health HTTP/1.1\r\na: " + b"b" * 50_000, 431),
        (b"GET /health HTTP/1.1\r\na: " + b"b" * 33_000 + b"\r\n\r\n", 431),
        (b"GET /" + b"a" * 50_000, 431),
        (head("POST /tokenize", "Transfer-Encoding: chunked") + b"1\r\n \r\n0\r\na: " + b"b" * 50_000, 431),
        (head("POST /tokenize", "Transfer-Encoding: chunked") + b"1\r\n \r\n" * 17_000, 413),
    ],
    ids=["many headers", "long header", "whole long head", "long path", "long trailer", "tiny chunks"],
)
def test_a_request_without_end_is_refused_before_it_ends(cluster, payload, refusal):
    with send(cluster, payload) as client:
        assert status(client) == refusal


@pytest.mark.long
def test_half_a_header_is_not_held_for_long(cluster):
    with send(cluster, b"GET /health HTTP/1.1\r\nHost:") as client:
        client.settimeout(4 * MAX_HEAD_S)

        assert client.recv(1) == b""


def test_a_hang_up_is_noticed_behind_a_pipelined_request(cluster, http):
    cluster.wait_until(lambda: metric(http, "vllm:num_requests_running") == 0)
    finished = metric(http, "relay:committed_tokens_total")
    endless = post(close=False, **request(max_tokens=8000, speculation="off"))

    with send(cluster, endless + head("GET /health")):
        cluster.wait_until(lambda: metric(http, "vllm:num_requests_running") == 1)

    cluster.wait_until(lambda: metric(http, "vllm:num_requests_running") == 0)
    assert metric(http, "relay:committed_tokens_total") - finished < 8000


def test_the_first_of_two_pipelined_requests_is_answered_and_the_connection_closed(cluster):
    with send(cluster, post(close=False, **request()) + head("GET /health")) as client:
        headers, _, body = client.makefile("rb").read().partition(b"\r\n\r\n")

    assert b"connection: close" in headers and json.loads(body)["choices"][0]["token_ids"] == reference(16)


def test_unfinished_uploads_crowd_out_no_ordinary_request(cluster, http):
    unfinished = head("POST /tokenize", f"Content-Length: {MIB}") + b" " * (MIB - 1)
    with ExitStack() as uploads:
        for _ in range(ALL_BODIES_BYTES // 2 // MIB):  # All that one tenant may have.
            uploads.enter_context(send(cluster, unfinished))

        for _ in range(50):  # In each pass of its loop, the gateway reads more of them.
            http.get("/health")

        assert Reading(http, prompt=PROMPT * 200).until().tokens == reference(16, PROMPT * 200)


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ({"Host": "evil.example"}, 403),
        ({"Origin": "http://evil.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": "localhost:1", "Origin": "http://localhost:2"}, 403),
        ({"Host": "localhost:1", "Origin": "http://localhost:1", "Content-Type": "text/plain"}, 415),
        ({"Host": "localhost:1", "Origin": "http://localhost:1"}, 200),
        ({"Host": "[::1]:1", "Content-Type": "application/x-www-form-urlencoded"}, 200),  # As curl sends it.
    ],
)
def test_no_other_web_page_can_use_a_gateway_without_keys(http, headers, expected):
    assert http.post("/tokenize", json={"prompt": "a"}, headers=headers).status_code == expected


def test_requests_are_served_after_every_helper_process_is_killed(cluster, http):
    http.post("/tokenize", json={"prompt": "a"}).raise_for_status()
    killed = gateway_of(cluster).children(recursive=True)
    for process in killed:
        process.send_signal(signal.SIGKILL)
    cluster.wait_until(lambda: all(map(has_ended, killed)))

    assert http.post("/tokenize", json={"prompt": PROMPT}).json()["tokens"] == TOKENIZER.encode(PROMPT).ids


def misbehave(question: bytes) -> bytes:
    while question == b"spin":
        pass
    try:
        return bytes(len(bytearray(2**32)) // 2**32) if question == b"swell" else b"%d" % os.getpid()
    except MemoryError:
        return b"no memory"


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_helper_that_passes_its_limits_is_stopped_and_holds_up_no_other(monkeypatch):
    monkeypatch.setattr(process_pool, "PATIENCE", 100)  # A starved helper is not silent.

    async def story():
        pool = process_pool.ProcessPool(misbehave)
        spinning = asyncio.create_task(pool.run(b"spin"))
        await asyncio.sleep(0)

        assert await pool.run(b"swell") == b"no memory"
        with pytest.raises(process_pool.TooCostly):
            await spinning
        assert await pool.run(b"who") == await pool.run(b"who") != b"%d" % os.getpid()

    asyncio.run(story())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_question_outlives_a_helper_that_is_killed_with_it(tmp_path):
    def die_once(question: bytes) -> bytes:
        if not (tmp_path / "died").exists():
            (tmp_path / "died").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return question

    assert asyncio.run(process_pool.ProcessPool(die_once).run(b"a")) == b"a"


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize(
    ("ending", "error"), [(signal.SIGKILL, TimeoutError), (signal.SIGABRT, process_pool.TooCostly)]
)
def test_a_question_is_blamed_only_if_its_helpers_ended_of_themselves(ending, error):
    with pytest.raises(error):
        asyncio.run(process_pool.ProcessPool(lambda _: os.kill(os.getpid(), ending)).run(b"a"))


def stop_or_tell(question: bytes) -> bytes:
    if question == b"stop":
        os.kill(os.getpid(), signal.SIGSTOP)
    return b"%d" % os.getpid()


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("victim", ["helper", "parent"])
def test_a_request_outlives_a_helper_or_its_parent_being_stopped(victim):
    async def story():
        pool = process_pool.ProcessPool(stop_or_tell)
        helper = psutil.Process(int(await pool.run(b"who")))
        stopped = helper if victim == "helper" else helper.parent()
        stopped.suspend()
        try:
            await asyncio.wait_for(asyncio.gather(pool.run(b"who"), pool.run(b"who")), TIMEOUT_S)
            assert have_ended([stopped])
        finally:
            with suppress(psutil.NoSuchProcess):
                stopped.kill()

    asyncio.run(story())


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_request_that_no_helper_answers_ends():
    async def story():
        asking = asyncio.create_task(process_pool.ProcessPool(stop_or_tell).run(b"stop"))
        await asyncio.wait([asking], timeout=TIMEOUT_S)
        assert asking.done() and isinstance(asking.exception(), TimeoutError)

    asyncio.run(story())
