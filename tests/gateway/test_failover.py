"""What clients see when a stage or a gateway goes, on a cluster with two gateways and API keys."""

import re
import shutil
import socket
import subprocess

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from relay.client import Client, RelayError
from relay.system.processes import RELAY
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import (
    HALF_CHARACTERS,
    PROMPT,
    SAMPLING_OPTIONS,
    TIMEOUT_S,
    TOKENIZER,
    Reading,
    connect,
    metric,
    reference,
    start_together,
)

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("gateway-failover")]

KEY, OPERATORS_KEY = "key-of-ali-baba-0123", "key-of-an-operator"
PHONE = {"width": 375, "height": 740}
TOKENS = 120  # Without speculation that many trips, so a fault ordered at the first token lands mid-stream.


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    keys = tmp_path_factory.mktemp("keys") / "keys"
    keys.write_text(f"# Who may ask.\n{KEY} ali-baba\nkey-with-no-tenant\n{OPERATORS_KEY} operator\n")
    with local_cluster(Options(profile="lan", gateways=2, api_keys=keys)) as started:
        yield started


@pytest.fixture
def guarded(running):
    running.wait_until(running.is_whole)
    return running


@pytest.fixture
def http(guarded):
    with connect(guarded.url, KEY) as client:
        yield client


@pytest.fixture
def operator(guarded):
    with connect(guarded.url, OPERATORS_KEY) as client:
        yield client


@pytest.mark.parametrize("key", [None, "wrong"])
def test_keys_guard_every_route_but_health(guarded, http, key):
    described = http.get("/openapi.json").json()["paths"]
    routes = [
        ("get", "/"),
        ("get", "/openapi.json"),
        *((verb, at) for at in described for verb in described[at]),
    ]

    with connect(guarded.url, key) as stranger:
        statuses = {path: stranger.request(verb, path).status_code for verb, path in routes}

    assert {path: status for path, status in statuses.items() if status != 401} == {"/health": 200}
    with Client(guarded.url, key) as client, pytest.raises(RelayError, match="API key"):
        next(client.complete(PROMPT))


def test_every_option_is_exact_across_a_stage_kill(guarded, http, operator):
    stop = TOKENIZER.decode(reference(TOKENS)[-12:-8])
    options = [*SAMPLING_OPTIONS, HALF_CHARACTERS]
    requests = [*options, {"stop": stop}, {"logprobs": 2}]
    requests = [
        {"max_tokens": TOKENS, "speculation": mode, **each} for mode in ("on", "off") for each in requests
    ]
    unbroken = [reading.until() for reading in start_together(http, requests)]
    last_stage, recoveries = guarded.stage(3), metric(operator, "relay:recoveries_total")
    drafts = metric(operator, "vllm:spec_decode_num_draft_tokens_total")

    readings = start_together(http, requests)
    guarded.kill(last_stage)

    assert [reading.until().outcome for reading in readings] == [reading.outcome for reading in unbroken]
    assert [reading.tokens for reading in readings[: len(options)]] == [
        reference(TOKENS, **each) for each in options
    ]
    assert readings[-2].outcome[1:] == (TOKENIZER.decode(reference(TOKENS)).partition(stop)[0], "stop")
    assert logprobs(readings[-1]) == logprobs(unbroken[-1])
    assert metric(operator, "relay:recoveries_total") - recoveries >= len(requests) / 2
    assert metric(operator, "vllm:spec_decode_num_draft_tokens_total") >= drafts


def logprobs(reading):
    return [top for choice in reading.choices for top in choice["logprobs"]["top_logprobs"]]


def test_the_client_resumes_by_itself_when_its_front_dies(guarded):
    with Client(guarded.gateway_urls, KEY) as client:
        stream = client.complete(PROMPT, max_tokens=TOKENS, speculation="off", stop="é!", **HALF_CHARACTERS)
        chunks = [next(stream) for _ in range(5)]

        guarded.kill(guarded.front(), guarded.gateway())
        chunks += stream

    expected = reference(TOKENS, seed=chunks[0].seed, **HALF_CHARACTERS)
    assert [token for chunk in chunks for token in chunk.token_ids] == expected
    assert "".join(chunk.text for chunk in chunks) == TOKENIZER.decode(expected)
    assert len({chunk.id for chunk in chunks}) == 1 and chunks[0].id
    guarded.wait_until(lambda: '"tenant": "ali-baba"' in guarded.log(guarded.front(1)).read_text())


def test_sigterm_fails_health_and_only_later_refuses_new_requests_and_finishes_the_open_ones(guarded, http):
    def ask() -> httpx.Response:
        return http.post("/v1/completions", json={"prompt": PROMPT, "max_tokens": 1})

    narrow = httpx.HTTPTransport(socket_options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)])
    with httpx.Client(
        base_url=guarded.url, headers=http.headers, transport=narrow, timeout=TIMEOUT_S
    ) as slow:
        # More than the kernel will hold, so it is open until we read it.
        reading, before = Reading(slow, max_tokens=TOKENS, n=32, logprobs=20, temperature=0), guarded.nodes()

        guarded.drain(guarded.front())
        guarded.wait_until(lambda: http.get("/health").status_code == 503)
        served = ask()
        guarded.wait_until(lambda: ask().status_code == 503)

        assert served.status_code == 200 and ask().headers["Retry-After"] == "1"
        outputs: list[list[int]] = [[] for _ in range(32)]
        for choice in reading.until().choices:
            outputs[choice["index"]] += choice["token_ids"]
        assert outputs == 32 * [reference(TOKENS, temperature=0)] and reading.done
    guarded.wait_until(lambda: guarded.nodes() != before)


def test_the_live_page_asks_for_a_key_and_races_through_a_failover(guarded):
    if (chromium := shutil.which("chromium") or shutil.which("google-chrome")) is None:
        pytest.skip("Chromium is not installed")
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda sent: urls.append(sent.url))

        page.goto(guarded.url)
        page.get_by_label("API key").fill(OPERATORS_KEY)
        page.get_by_role("button", name="Connect").click()
        cities = [node["site"] for node in guarded.status() if node["role"] == "stage"]
        assert sorted(cities) == ["brisbane", "melbourne", "perth", "sydney"]
        expect(page.locator("#ring .healthy .city")).to_have_text(cities)
        page.get_by_label("tokens").fill(str(TOKENS))
        page.get_by_role("button", name="Race").click()
        expect(page.locator("#lane-off pre")).not_to_be_empty()
        guarded.kill(victim := guarded.stage(2))

        expect(page.locator("#verdict")).to_contain_text(f"The same {TOKENS} tokens")
        expect(page.locator("#ring .stage.healthy")).to_have_count(4)
        expect(page.locator("#ring")).not_to_contain_text(victim)
        expect(page.locator("#figures div", has_text="streams recovered").locator("dd")).not_to_have_text("0")
        expect(page.locator("#timeline rect.accepted")).not_to_have_count(0)
    assert not errors
    assert all(url.startswith(guarded.url) for url in urls)


def test_the_live_page_and_the_status_command_show_a_long_prompts_progress():
    if (chromium := shutil.which("chromium") or shutil.which("google-chrome")) is None:
        pytest.skip("Chromium is not installed")
    options = Options(profile="lan,layer_row_us=20000", stages=1, spares=0)
    with local_cluster(options) as slow, connect(slow.url) as http, sync_playwright() as playwright:
        body = {"prompt": [5] * 8000, "max_tokens": 1, "stream": True}
        with http.stream("POST", "/v1/completions", json=body):
            page = playwright.chromium.launch(executable_path=chromium).new_page()
            page.goto(slow.url)
            some = re.compile(r"[1-9][0-9,]* of a prompt's 8,000 tokens read")
            expect(page.locator("#prompts li")).to_contain_text(some, timeout=TIMEOUT_S * 1000)
            status = subprocess.check_output([*RELAY, "status", "--url", slow.url], text=True)
    assert re.search(r"[1-9][0-9,]*\W+8,000\W+\d+%", status)


def test_on_a_phone_the_live_page_fits_chats_and_kills_a_stage(guarded, capsys):
    if (chromium := shutil.which("chromium") or shutil.which("google-chrome")) is None:
        pytest.skip("Chromium is not installed")
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page(viewport=PHONE)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(guarded.url)
        page.get_by_label("API key").fill(KEY)
        page.get_by_role("button", name="Connect").click()

        page.get_by_label("Message").fill("def add(a, b):")
        page.get_by_role("button", name="Send").click()
        expect(page.locator("#chat-note")).to_contain_text("a second")
        expect(page.locator("#ring")).to_be_hidden()

        page.get_by_role("button", name="give an operator's key").click()
        page.get_by_label("API key").fill(OPERATORS_KEY)
        page.get_by_role("button", name="Connect").click()
        expect(page.locator("#emulation")).to_contain_text("These cities are emulated")
        page.get_by_label("Which stage").select_option(victim := guarded.stage(1))
        page.get_by_role("button", name="Kill this stage").click()
        expect(page.locator("#kill output")).to_contain_text(f"{victim} was killed")
        expect(page.locator("#ring")).not_to_contain_text(victim)

        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]
        snippet = page.locator("#snippet").text_content()
    assert not errors
    guarded.wait_until(guarded.is_whole)
    exec(snippet.replace("YOUR_KEY", KEY).replace("max_tokens=100", "max_tokens=100, seed=1"), {})
    assert capsys.readouterr().out


def test_only_an_operators_key_reads_the_status_or_kills(guarded, http, operator):
    assert http.get("/status").status_code == 403
    assert http.post("/fault/kill", params={"node": guarded.stage(1)}).status_code == 403
    assert http.get("/v1/models", headers={"Authorization": "", "x-api-key": KEY}).status_code == 200
    assert operator.get("/status").json()["ready"]


def test_only_an_operators_key_reads_the_metrics(http, operator):
    assert (http.get("/metrics").status_code, operator.get("/metrics").status_code) == (403, 200)
