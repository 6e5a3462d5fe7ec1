"""One front of two processes, before several models, and before cells of one."""

import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import httpx
import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from relay.cluster.catalog import Catalog
from relay.cluster.roster import Roster
from relay.model.checkpoint import TOY
from relay.system.processes import RELAY
from tests.gateway.readings import TIMEOUT_S, connect, metric
from tests.gateway.stock_clients import KINDS, MESSAGES, harmed, stock_load, unsplit_text
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

SIBLING, TOKENS = TOY / "sibling", 24
NO_WORKER = "--no-worker", "--front-processes=1"


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with closing(Machines(tmp_path)) as started:
        yield started


def front_processes(machine: Machine) -> list[psutil.Process]:
    return machine.child("front").children()


def test_each_route_of_each_process_follows_the_models_as_they_come_and_go(machines: Machines) -> None:
    def ask(path: str, **body: object) -> httpx.Response:
        """On a new connection, and so of either process."""
        return httpx.request(
            "POST" if body else "GET", first.url + path, json=body or None, timeout=TIMEOUT_S
        )

    def chat(**fields: object) -> httpx.Response:
        return ask("/v1/chat/completions", **fields, messages=MESSAGES, seed=1, max_tokens=TOKENS)

    def text_of(**fields: object) -> str:
        return chat(**fields).raise_for_status().json()["choices"][0]["message"]["content"]

    def change(*words: str) -> None:
        subprocess.run([*RELAY, "model", *words, f"--state-dir={first.folder.path}"], check=True)

    first = machines.serve("toy", "--stages=1", "--rings=1", "--front-processes=2")
    machines.join("second", first.token())
    machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)
    processes, ours, theirs = (
        front_processes(first),
        unsplit_text(1, TOKENS),
        unsplit_text(1, TOKENS, SIBLING),
    )

    change("add", str(SIBLING), "--name=org/small")

    for _ in range(8):
        assert [card["id"] for card in ask("/v1/models").json()["data"]] == ["toy", "org/small"]
        assert text_of() == text_of(model="toy") == ours != theirs == text_of(model="org/small")
        assert text_of(metadata={"model": "toy"}, model="org/small") == theirs
        assert text_of(metadata={"model": "org/small"}) == ours
    resume = {"token_ids": [], "system_fingerprint": chat(model="org/small").json()["system_fingerprint"]}
    assert text_of(resume=resume) == theirs
    assert chat(model="toy", resume=resume).json()["error"]["code"] == "fingerprint_mismatch"
    for path in ("/v1/completions", "/completion", "/tokenize"):
        assert "'toy', 'org/small'" in ask(path, model="large", prompt="a").json()["error"]["message"]
    assert ask("/completion", model="org/small", prompt="a", n_predict=1).json()["model"] == "org/small"
    assert ask("/tokenize", model="org/small", prompt="a").is_success
    assert ask("/props?model=org/small").json()["model_alias"] == ask("/v1/models/org/small").json()["id"]
    assert [ask(f"/health?model={name}").status_code for name in ("org/small", "large")] == [200, 404]
    samples = (
        each for family in text_string_to_metric_families(ask("/metrics").text) for each in family.samples
    )
    timed = (each for each in samples if each.name == "vllm:time_to_first_token_seconds_count")
    assert {each.labels["model_name"]: each.value for each in timed} == {"toy": 24, "org/small": 19}

    change("remove", "org/small")

    assert {chat(model="org/small").status_code for _ in range(8)} == {404} and text_of() == ours
    machines.wait_until(lambda: all(len(each.children()) == 1 for each in processes), 60)
    assert front_processes(first) == processes


def test_two_cells_share_the_gateways_and_no_request_fails_when_one_is_lost(machines: Machines) -> None:
    first = machines.serve("toy", "--stages=1", *NO_WORKER)
    token = first.token("--gateway")
    workers = [machines.join(label, token, "--layer-step-ms=8") for label in "xy"]
    machines.wait_until(lambda: first.is_serving() and len(first.nodes()) == 3)
    first.power_off()  # By itself, a cluster founds its second cell only at 28 such machines.
    catalog = (roster := first.folder.roster).catalog
    [pool] = catalog.live.values()
    founding = Catalog({(cell := f"{pool.id}.1"): pool}).merge(catalog.post([workers[1].name], cell))
    first.folder.save_roster(roster.merge(Roster(catalog=founding)))
    machines.reboot(first)
    machines.wait_until(first.is_serving)  # Or a joiner, being on the same host, might take its ports.
    gateways = [first, *(machines.join(label, token, "--gateway", *NO_WORKER) for label in "bcd")]

    def until_calls(count: int) -> None:
        machines.wait_until(lambda: len(calls) > count)

    def held() -> list[str]:
        return sorted(
            order.id for each in gateways for order in each.folder.node_config().pools if order.is_held
        )

    machines.wait_until(lambda: held() == [pool.id, pool.id, cell, cell])
    machines.wait_until(lambda: all(each.has_said("Serving at") for each in gateways))

    with connect(first.url) as http, stock_load(first.url, len(KINDS), TOKENS) as calls:
        for worker in workers:  # The clients' one conversation is in one of them.
            until_calls(len(calls) + 12)
            worker.power_off()
            until_calls(len(calls) + 12)
            machines.reboot(worker)
            machines.wait_until(lambda: all(map(sees_both_rings, gateways)))
        assert metric(http, "relay:carried_streams_total") > 0

    assert harmed(calls, TOKENS) == []


def sees_both_rings(gateway: Machine) -> bool:
    with connect(gateway.url) as http:
        rings = http.get("/status").json()["rings"]
    return [ring["state"] for ring in rings] == ["serving"] * 2
