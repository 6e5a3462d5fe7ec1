"""On three real gateways and a front: usage is what clients were told (P113), and limits hold (P114)."""

import json
import resource
import secrets
import shutil
import signal
import sqlite3
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass

import httpx
import msgspec
import psutil
import pytest
from playwright.sync_api import expect, sync_playwright

from relay.accounts.database import Database
from relay.accounts.totals import Row, Scope
from relay.cluster.keys.keyring import digest_of, id_of
from tests.agent.machines import is_whole, list_each_other, power_off, status_for
from tests.processes import has_ended
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("tenants")]

COUNTS = "requests", "prompt_tokens", "cached_tokens", "output_tokens"
PROMPT = "def add(a, b):\n    return a + b\n\n" * 6
LONG = {"prompt": PROMPT, "max_tokens": 300, "ignore_eos": True, "seed": 1, "return_token_ids": True}
STREAMED = {"stream": True, "stream_options": {"include_usage": True}}


def told(usage: dict) -> Counter:
    cached = usage["prompt_tokens_details"]["cached_tokens"]
    return Counter(
        dict(zip(COUNTS, (1, usage["prompt_tokens"], cached, usage["completion_tokens"]), strict=True))
    )


class Stream:
    def __init__(self, http: httpx.Client, through: Machine, request_id: str = "", **fields: object) -> None:
        url, headers = f"{through.url}/v1/completions", {"X-Request-Id": request_id}
        asked = http.build_request("POST", url, json=LONG | STREAMED | fields, headers=headers)
        self.response, self.tokens, self.usage = http.send(asked, stream=True), [], None
        self._lines, self.close = self.response.iter_lines(), self.response.close

    def until(self, tokens: float = float("inf")) -> "Stream":
        for chunk in (json.loads(line[6:]) for line in self._lines if line.startswith("data: {")):
            self.tokens += [token for choice in chunk["choices"] for token in choice["token_ids"]]
            self.usage = chunk.get("usage")
            if len(self.tokens) >= tokens:
                break
        return self


@dataclass
class Cluster:
    machines: Machines
    gateways: list[Machine]  # The first has the only stage. The front prefers the second.
    front: Machine
    admin: httpx.Client

    def client(self, tenant: str) -> httpx.Client:
        key = self.admin.post("/admin/keys", json={"tenant": tenant}).json()["key"]
        self.machines.wait_until(lambda: all(status_for(each, key) == 200 for each in self.gateways))
        return httpx.Client(headers={"x-api-key": key}, timeout=120, trust_env=False)

    def usage(self, tenant: str, gateway: int = 0) -> Counter:
        reply = self.admin.get(f"{self.gateways[gateway].url}/admin/usage", params={"tenant": tenant})
        return sum(
            (Counter({name: row[name] for name in COUNTS}) for row in reply.raise_for_status().json()),
            Counter(),
        )

    def explain(self, request_id: str) -> dict:
        return json.loads(self.gateways[2].operate("explain", request_id, "--json").stdout)

    def coordinator(self, gateway: int) -> psutil.Process:
        return self.gateways[gateway].child("gateway")

    def is_whole(self) -> bool:
        return is_whole(self.gateways) and list_each_other(self.gateways, self.gateways[:1])


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[Cluster]:
    with closing(Machines(tmp_path_factory.mktemp("tenants"))) as machines:
        gateways = [machines.serve("toy", "--site=a", "--speculation=off", "--layer-step-ms=2")]
        for site in "bc":
            token = gateways[0].token("--gateway")
            gateways.append(machines.join(site, token, "--gateway", "--no-worker", f"--site={site}"))
        front = machines.join(
            "front", gateways[0].token("--front"), "--front", "--site=b", "--front-processes=1"
        )
        machines.wait_until(lambda: is_whole(gateways) and front.is_serving())
        headers = {"x-api-key": gateways[0].operate("keys", "create", "root", "--admin").stdout.strip()}
        with httpx.Client(base_url=gateways[0].url, headers=headers, timeout=120, trust_env=False) as admin:
            yield Cluster(machines, gateways, front, admin)


@pytest.fixture
def billed(running: Cluster) -> Cluster:
    running.machines.wait_until(running.is_whole)
    return running


def test_usage_is_what_clients_were_told_as_soon_as_they_were(billed):
    http, expected = billed.client("mixed"), Counter()
    kinds = [
        {"max_tokens": 20},
        {"stop": [" ", "e"]},
        {"n": 3, "max_tokens": 30, "stop": "\n"},
        {"prompt": [PROMPT, "x = 1"], "n": 2, "max_tokens": 5},
        {"max_tokens": 0},
        {"max_tokens": 0, "echo": True},
    ]
    for number, fields in enumerate(kinds):
        through = billed.gateways[number % 3]
        expected += told(http.post(f"{through.url}/v1/completions", json=LONG | fields).json()["usage"])
        expected += told(Stream(http, billed.front, **fields).until().usage)
        assert http.post(f"{through.url}/v1/completions", json={"prompt": 7}).status_code == 400

        assert billed.usage("mixed", (number + 1) % 3) == expected
    printed = json.loads(billed.gateways[1].operate("usage", "--tenant=mixed", "--json").stdout)
    assert (
        printed == [{"tenant": "mixed", "model": printed[0]["model"], **expected}]
        and expected["cached_tokens"]
    )


@pytest.mark.parametrize(
    "fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda each: each.name
)
def test_streams_that_are_carried_to_another_coordinator_count_once_and_pass_any_limit(billed, fault):
    http, coordinator = billed.client(fault.name), billed.coordinator(1)
    billed.gateways[0].operate("tenants", "set", fault.name, "--max-streams=2", "--tokens-per-minute=700")
    stream = Stream(http, billed.gateways[1], fault.name, n=2).until(200)  # It leaves its tenant in debt.

    coordinator.send_signal(fault)
    stream.until()
    if fault == signal.SIGSTOP:
        coordinator.resume()
    billed.machines.wait_until(billed.is_whole)

    assert len(stream.tokens) == 600
    assert [billed.usage(fault.name, gateway) for gateway in range(3)] == [told(stream.usage)] * 3
    record = billed.explain(fault.name)
    assert (record["outcome"], record["output_tokens"]) == ("complete", 600) and record["recoveries"] >= 2
    if fault == signal.SIGSTOP:
        coordinator.kill()  # Its lease may yet lapse, which no view shows. The next test gets a new life.
        billed.machines.wait_until(lambda: has_ended(coordinator))


def test_a_resume_is_billed_by_itself_as_its_usage_says(billed):
    http = billed.client("resumer")
    with closing(Stream(http, billed.gateways[1], "broken off")) as broken:
        tokens = broken.until(100).tokens[:60]
    billed.machines.wait_until(lambda: billed.explain("broken off")["outcome"] != "unfinished")
    before = billed.usage("resumer")
    resumed = told(Stream(http, billed.gateways[2], resume={"token_ids": tokens}).until().usage)

    assert before["requests"] == 1 and before["output_tokens"] >= 100
    assert (resumed["prompt_tokens"], resumed["output_tokens"]) == (before["prompt_tokens"] + 60, 240)
    assert billed.usage("resumer") == before + resumed

    def lines(gateway: Machine) -> list:
        with closing(Database(gateway.folder.accounts)) as database:
            batches = database.subtotal(database.versions(), Scope()).lines
        found = (row for batch in batches for row in msgspec.msgpack.decode(batch, type=list[Row]))
        return [row for row in found if row.heading.tenant == "resumer"]

    billed.machines.wait_until(lambda: not any(map(lines, billed.gateways)))  # Both have joined the sums.


def test_more_choices_than_the_limit_are_refused_for_good(billed):
    http = billed.client("choosy")
    billed.gateways[0].operate("tenants", "set", "choosy", "--max-streams=2")

    refusal = http.post(f"{billed.front.url}/v1/completions", json=LONG | {"n": 3})
    assert refusal.status_code == 400 and "your limit is 2" in refusal.text
    assert Stream(http, billed.front, n=2, max_tokens=2).until().usage


def test_a_burst_through_three_gateways_is_held_to_the_limit_on_streams(billed):
    http = billed.client("burst")
    assert billed.gateways[2].operate("tenants", "set", "burst", "--max-streams=4").returncode == 0
    with ThreadPoolExecutor(18) as threads, ExitStack() as stack:
        asked = threads.map(lambda through: Stream(http, through), billed.gateways * 6)
        streams = sorted(
            (stack.enter_context(closing(each)) for each in asked), key=lambda s: s.response.status_code
        )

        assert [each.response.status_code for each in streams] == [200] * 4 + [429] * 14
        assert [len(each.until().tokens) for each in streams[:4]] == [300] * 4
    headers = streams[-1].response.headers
    assert (headers["retry-after"], headers["x-ratelimit-limit-requests"]) == ("1", "4")
    assert billed.usage("burst")["requests"] == 4
    assert billed.explain(headers["x-request-id"])["outcome"] == "rate_limit_exceeded"


def test_a_client_with_one_stream_may_start_its_next_at_once_on_any_gateway(billed):
    http = billed.client("single")
    billed.gateways[0].operate("tenants", "set", "single", "--max-streams=1")

    assert all(Stream(http, through, max_tokens=2).until().usage for through in billed.gateways * 5)


def test_a_limit_on_tokens_cuts_no_stream_and_refuses_the_next_everywhere(billed):
    http = billed.client("thrifty")
    billed.gateways[0].operate("tenants", "set", "thrifty", "--tokens-per-minute=400")
    billed.gateways[1].operate("tenants", "set", "thrifty", "--weight=2.5")

    for too_large in {"max_tokens": 400}, {"n": 2}, {"prompt": [[5] * 200] * 2, "max_tokens": 1}:
        refusal = http.post(f"{billed.front.url}/v1/completions", json=LONG | too_large)
        assert (refusal.status_code, refusal.json()["error"]["code"]) == (400, "larger_than_limit")
    assert len(Stream(http, billed.front).until().tokens) == 300
    for through in billed.gateways:
        refusal = http.post(f"{through.url}/v1/completions", json=LONG)
        assert (refusal.status_code, refusal.headers["x-ratelimit-remaining-tokens"]) == (429, "0")
        assert 0 < int(refusal.headers["retry-after"]) <= 60
    listed = json.loads(billed.gateways[2].operate("tenants", "list", "--json").stdout)
    assert {"name": "thrifty", "weight": 2.5, "max_streams": None, "tokens_per_minute": 400} in listed

    billed.gateways[0].operate("tenants", "set", "thrifty", "--tokens-per-minute=0")
    assert Stream(http, billed.gateways[0], max_tokens=2).until().usage


@pytest.mark.parametrize("has_fingerprint", [False, True])
def test_a_resume_that_is_larger_than_its_limit_is_served_and_then_paid_off(billed, has_fingerprint):
    url, body = f"{billed.front.url}/v1/completions", LONG | {"prompt": [5] * 900, "max_tokens": 4}
    whole = billed.client(f"free-{has_fingerprint}").post(url, json=body).json()
    tokens, http = whole["choices"][0]["token_ids"], billed.client(name := f"large-{has_fingerprint}")
    billed.gateways[0].operate("tenants", "set", name, "--tokens-per-minute=100")
    resume = {"token_ids": tokens[:2]}
    if has_fingerprint:
        resume["system_fingerprint"] = whole["system_fingerprint"]

    new, first, second = (http.post(url, json=body | {"resume": each}) for each in (None, resume, resume))

    assert new.status_code == 400 and first.json()["choices"][0]["token_ids"] == tokens[2:]
    assert second.status_code == 429 and int(second.headers["retry-after"]) > 400


def test_every_request_has_a_record_under_its_callers_id_and_none_has_its_text(billed):
    http, url = billed.client("curious"), f"{billed.front.url}/v1/completions"
    cases = {
        "good/1 ?": ({}, {"prompt": "swordfish", "max_tokens": 3}, 200, "complete", "curious"),
        "bad body": ({}, {"prompt": "x", "swordfish": 1}, 400, None, "curious"),
        "no key": ({"x-api-key": "swordfish"}, {"prompt": "x"}, 401, "invalid_api_key", None),
    }
    for name, (headers, body, status, outcome, tenant) in cases.items():
        reply = http.post(url, json=body, headers=headers | {"X-Request-Id": name})
        record = billed.explain(name)

        assert (reply.status_code, reply.headers["x-request-id"]) == (status, name)
        assert (record["status"], record["tenant"]) == (status, tenant)
        assert record["outcome"] == (outcome or reply.json()["error"]["code"])
        assert record["key"] == (tenant and id_of(digest_of(http.headers["x-api-key"])))
    good = billed.explain("good/1 ?")
    assert 0 < good["queued_s"] <= good["first_token_s"] <= good["duration_s"] and good["rings"]
    assert "It was complete after" in billed.gateways[0].operate("explain", "good/1 ?").stdout
    assert billed.gateways[0].operate("explain", "unheard of").returncode == 1
    files = (file for each in billed.gateways for file in each.folder.accounts.iterdir())
    assert not any(b"swordfish" in file.read_bytes() for file in files)


def test_the_live_page_shows_an_admin_the_tenants_and_requests_as_text(billed):
    if (chromium := shutil.which("chromium") or shutil.which("google-chrome")) is None:
        pytest.skip("Chromium is not installed")
    http = billed.client(name := "<img/src=x/onerror=alert(1)>")
    billed.gateways[0].operate("tenants", "set", name, "--weight=4", "--tokens-per-minute=50000")
    assert Stream(http, billed.front, "<b>bold</b>", prompt=[1, 2], max_tokens=7).until().usage
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        page.goto(billed.gateways[2].url)
        page.get_by_label("API key").fill(billed.admin.headers["x-api-key"])
        page.get_by_role("button", name="Connect").click()

        cells = page.locator("#tenants tr", has_text=name).locator("td")
        expect(cells).to_have_text([name, "4", "\N{EN DASH}", "50,000", "1", "2", "7"])
        expect(page.locator("#requests tbody tr").first).to_contain_text(f"<b>bold</b>{name}complete")
        expect(page.locator("#latencies tbody tr").first).to_contain_text(" s")
        assert page.locator("#requests").is_visible() and page.locator("main img, main b").count() == 0


def test_on_a_full_disk_serving_goes_on_with_an_alert_and_no_usage_is_lost(billed):
    http, coordinator, through = billed.client("crowded"), billed.coordinator(2), billed.gateways[2]

    def is_alerting() -> bool:
        return "relay:usage_unsaved 1.0" in billed.admin.get(f"{through.url}/metrics").text

    coordinator.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    expected = sum((told(Stream(http, through, max_tokens=80).until().usage) for _ in range(3)), Counter())
    assert is_alerting()
    billed.machines.wait_until(lambda: billed.usage("crowded") == expected, 60)

    coordinator.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    billed.machines.wait_until(lambda: not is_alerting(), 60)
    assert [billed.usage("crowded", gateway) for gateway in range(3)] == [expected] * 3


def test_a_gateway_that_is_switched_off_once_it_has_drained_takes_no_usage_with_it(billed):
    http, machine, machines = billed.client("drained"), billed.gateways[2], billed.machines
    expected = told(Stream(http, machine, max_tokens=2).until().usage)
    billed.admin.post("/admin/drain", json={"node": f"{machine.name}-gateway"}).raise_for_status()
    power_off(machines, machine)
    found = billed.usage("drained")
    machines.reboot(machine)

    assert found == expected


def test_damage_to_a_page_that_no_coordinator_reads_is_repaired_from_the_other_gateways(billed, tmp_path):
    machine, machines = billed.gateways[2], billed.machines
    keys = {f"torn-{number}": secrets.token_hex(16) for number in range(600)}  # Each leaves a row of its own.
    (tmp_path / "keys").write_text("".join(f"{key} {tenant}\n" for tenant, key in keys.items()))
    assert machine.operate("keys", "import", str(tmp_path / "keys")).returncode == 0
    http, expected = billed.client("torn"), {}
    for tenant, key in keys.items():
        body, headers = LONG | {"max_tokens": 1}, {"x-api-key": key}
        expected[tenant] = told(
            http.post(f"{machine.url}/v1/completions", json=body, headers=headers).json()["usage"]
        )

    def torn(gateway: int) -> dict[str, Counter]:
        rows = billed.admin.get(f"{billed.gateways[gateway].url}/admin/usage").raise_for_status().json()
        ours = (row for row in rows if row["tenant"].startswith("torn"))
        return {row["tenant"]: Counter({name: row[name] for name in COUNTS}) for row in ours}

    assert torn(0) == expected
    power_off(machines, machine)
    with closing(sqlite3.connect(file := machine.folder.accounts / "accounts.sqlite")) as sql:
        (is_busy, *_) = sql.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
        assert not is_busy, "the log would put the page back"
        leaves = "SELECT pgoffset, pgsize FROM dbstat WHERE name = 'counts' AND pagetype = 'leaf'"
        offset, size = sql.execute(leaves).fetchall()[-3]
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(bytes(size))
    machines.reboot(machine)
    machines.wait_until(billed.is_whole)

    machines.wait_until(lambda: machine.operate("usage").returncode == 0, 30)
    expected["torn"] = told(Stream(http, machine, max_tokens=2).until().usage)
    machines.wait_until(billed.is_whole)
    assert [torn(gateway) for gateway in range(3)] == [expected] * 3
    machines.wait_until(lambda: "Damaged accounts" in billed.admin.get(f"{machine.url}/status").text, 30)


@pytest.mark.parametrize("disk", ["kept", "old", "empty", "damaged"])
def test_a_gateway_that_loses_power_or_its_disk_loses_no_usage_and_counts_none_twice(billed, disk, tmp_path):
    http, machine, machines = billed.client(disk), billed.gateways[1], billed.machines
    shutil.copytree(folder := machine.folder.accounts, old := tmp_path / "old")
    expected = told(Stream(http, machine, max_tokens=5).until().usage)
    with closing(Stream(http, machine, seed=2, max_tokens=600)) as cut:
        machines.wait_until(lambda: billed.usage(disk)["output_tokens"] > 5)
        power_off(machines, machine)
        with pytest.raises(httpx.TransportError):
            cut.until()
    before = billed.usage(disk)
    assert before["requests"] == 2 and 5 < before["output_tokens"] <= 5 + len(cut.tokens)

    if disk != "kept":
        shutil.rmtree(folder)
    if disk == "old":
        shutil.copytree(old, folder)
    if disk == "damaged":
        folder.mkdir()
        (folder / "accounts.sqlite").write_bytes(b"rubbish" * 1000)
    machines.reboot(machine)
    machines.wait_until(billed.is_whole)
    resumed = Stream(http, machine, seed=2, max_tokens=600, resume={"token_ids": cut.tokens}).until()

    after = billed.usage(disk)
    assert [billed.usage(disk, gateway) for gateway in (1, 2)] == [after] * 2
    # A disk that was kept may have more of the cut stream than had been copied.
    of_cut = after - told(resumed.usage) - expected
    assert after == expected + of_cut + told(resumed.usage) and before - expected <= of_cut
    assert of_cut["output_tokens"] <= len(cut.tokens)
    assert (of_cut["requests"], of_cut["prompt_tokens"]) == (1, expected["prompt_tokens"])


def test_what_whole_replies_had_committed_at_ctrl_c_counts(tmp_path):
    with closing(Machines(tmp_path)) as machines, ThreadPoolExecutor(20) as threads:
        only = machines.serve("toy", "--speculation=off")
        machines.wait_until(only.is_serving)

        def committed(name: int) -> int:
            body, headers = LONG | {"max_tokens": 8000}, {"X-Request-Id": str(name)}
            url = f"{only.url}/v1/completions"
            reply = httpx.post(url, json=body, headers=headers, timeout=120, trust_env=False)
            return len(reply.json()["error"]["committed"]["token_ids"])

        lengths = threads.map(committed, range(20))
        machines.wait_until(
            lambda: all(only.operate("explain", name).returncode == 0 for name in ("19", "0"))
        )
        only.process.send_signal(signal.SIGINT)
        only.process.wait(120)
        machines.reboot(only)
        machines.wait_until(only.is_serving)

        printed = json.loads(only.operate("usage", "--json").stdout)
        assert [row["output_tokens"] for row in printed] == [sum(lengths)]
