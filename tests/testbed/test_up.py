"""`relay up` and `relay fault`, as real processes."""

import json
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import httpx
import psutil
import pytest
from rich.console import Console

from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.client import Client
from relay.model.checkpoint import open_checkpoint
from relay.system.processes import LOOPBACK, PORT_BLOCKS, RELAY, Ports, ProcessGroup, wait_until
from relay.testbed.cluster import demo, probes
from relay.testbed.cluster.local import START_TIMEOUT_S, LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.fault_commands import FaultClient
from relay.testbed.traffic.gateways import Gateways
from tests.processes import have_ended
from tools.certificates import issue
from tools.chaos.targets import Targets

pytestmark = pytest.mark.long

WAIT_S = 120
PROMPT = [5, 6, 7, 5, 6, 7]
SMALLEST = Options(profile="lan", stages=1, spares=0)


@pytest.fixture(scope="module")
def expected() -> list[int]:
    return decode(whole_model(open_checkpoint()), PROMPT, Sampling(seed=1), 24)


@pytest.fixture(scope="module")
def breakable() -> Iterator[LocalCluster]:
    with local_cluster(Options(profile="lan", stages=2, gateways=3)) as cluster:
        yield cluster


def complete(url: str) -> list[int]:
    body = {"prompt": PROMPT, "seed": 1, "max_tokens": 24, "ignore_eos": True, "return_token_ids": True}
    reply = httpx.post(f"{url}/v1/completions", json=body, timeout=WAIT_S, trust_env=False)
    return list(reply.raise_for_status().json()["choices"][0]["token_ids"])


def relay(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*RELAY, *arguments], capture_output=True, text=True, timeout=WAIT_S)


def complaint(*arguments: str) -> str:
    result = relay(*arguments)
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    return line


def pid_of(cluster: LocalCluster, name: str) -> int | None:
    return next(node.pid for node in cluster.nodes() if node.name == name)


def test_four_cities_serve_the_references_tokens(cluster: LocalCluster, expected: list[int]) -> None:
    stages = [(node["stage"], node["site"]) for node in cluster.status() if node["role"] == "stage"]

    assert stages == list(enumerate(["sydney", "melbourne", "perth", "brisbane"]))
    assert complete(cluster.url) == expected


def test_a_stage_for_every_layer_in_a_users_own_cities(expected: list[int], tmp_path: Path) -> None:
    profile = tmp_path / "mine.toml"
    profile.write_text('sites = ["oslo", "turku", "riga"]\nhops_ms = [1, 2, 1]')

    with local_cluster(Options(profile=str(profile), stages=8, spares=0)) as cluster:
        sites = [node["site"] for node in cluster.status() if node["role"] == "stage"]
        assert (len(sites), set(sites)) == (8, {"oslo", "turku", "riga"})
        assert complete(cluster.url) == expected


def test_one_stage_serves_beside_another_cluster(cluster: LocalCluster, expected: list[int]) -> None:
    with local_cluster(SMALLEST) as other:
        assert complete(other.url) == complete(cluster.url) == expected
    assert complete(cluster.url) == expected


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_its_end_ends_every_process_and_it_starts_again_in_the_same_place(
    number: signal.Signals, expected: list[int], tmp_path: Path
) -> None:
    with closing(Ports()) as ports:
        options = replace(SMALLEST, port=ports.reserve(), state_dir=tmp_path)
        with local_cluster(options) as first:
            children = psutil.Process(first.process.pid).children(recursive=True)
            assert {node.pid for node in first.nodes()} <= {child.pid for child in children}
            first.pause("sydney-1")

            first.process.send_signal(number)

            assert first.process.wait(WAIT_S) == (-number if number == signal.SIGKILL else 0)
            assert have_ended(children)

        with local_cluster(options) as second:
            assert complete(second.url) == expected


@pytest.mark.xdist_group("breakable")
class TestFaults:
    @pytest.fixture(autouse=True)
    def _whole(self, breakable: LocalCluster) -> None:
        breakable.wait_until(breakable.is_whole)

    @pytest.mark.parametrize("fault", ["kill", "drain"])
    def test_a_stage_that_ends_comes_back_as_a_spare(
        self, fault: str, breakable: LocalCluster, expected: list[int]
    ) -> None:
        name = breakable.stage(1)
        old_pid = pid_of(breakable, name)

        assert relay("fault", fault, name, "--url", breakable.url).returncode == 0

        breakable.wait_until(lambda: pid_of(breakable, name) != old_pid and breakable.is_whole())
        assert [node["role"] for node in breakable.status() if node["name"] == name] == ["spare"]
        assert complete(breakable.url) == expected

    def test_a_cut_stage_is_replaced_though_its_process_lives(
        self, breakable: LocalCluster, expected: list[int]
    ) -> None:
        name = breakable.stage(1)
        old_pid = pid_of(breakable, name)

        assert relay("fault", "cut", name, "--url", breakable.url).returncode == 0
        breakable.wait_until(lambda: name not in {node["name"] for node in breakable.status()})
        breakable.wait_until(lambda: probes.is_healthy(breakable.url))
        assert complete(breakable.url) == expected

        assert relay("fault", "heal", "--url", breakable.url).returncode == 0
        breakable.wait_until(breakable.is_whole)
        assert pid_of(breakable, name) == old_pid

    def test_a_stopped_gateway_returns_to_its_port_when_resumed_through_another(
        self, breakable: LocalCluster, expected: list[int]
    ) -> None:
        first, second, _ = breakable.gateway_urls

        breakable.stop("sydney-1-gateway")
        assert complete(second) == expected
        assert pid_of(breakable, "sydney-1-gateway") is None

        FaultClient(second).resume("sydney-1-gateway")
        breakable.wait_until(breakable.is_whole)
        assert complete(first) == expected

    def test_clients_that_share_a_list_spread_over_it_when_its_first_is_lost(
        self, breakable: LocalCluster
    ) -> None:
        urls = [f"http://{LOOPBACK}:1", *breakable.gateway_urls[1:]]

        for _ in range(30):
            with Client(urls, trust_env=False) as client:
                assert list(client.complete(PROMPT, max_tokens=1, user="spread"))

        logs = [breakable.log(breakable.front(number)) for number in (1, 2)]
        breakable.wait_until(lambda: sum(log.read_text().count('"spread"') for log in logs) == 30)
        assert all('"spread"' in log.read_text() for log in logs)

    def test_a_wiped_etcd_member_counts_towards_the_quorum_again(
        self, breakable: LocalCluster, expected: list[int]
    ) -> None:
        has_three_voters = Targets(breakable, Gateways((breakable.url,))).etcd_is_whole
        breakable.wait_until(has_three_voters)
        identity = ask_etcd(breakable, "sydney-2-etcd", "kv/put", key="a2V5", value="a2VwdA==")["header"]
        breakable.wipe("sydney-2-etcd")
        breakable.wait_until(lambda: any(breakable.state_dir.glob("sydney-2/etcd/*/member/wal/*.wal")))
        breakable.wait_until(lambda: breakable.is_whole() and has_three_voters())
        remembered = ask_etcd(breakable, "sydney-2-etcd", "kv/range", key="a2V5", serializable=True)
        assert remembered["kvs"] and remembered["header"]["member_id"] != identity["member_id"]

        # A new life registers, and its ring is mended, only if etcd can still commit without the first.
        breakable.stop("sydney-1-etcd")
        breakable.kill(breakable.stage(0))
        breakable.wait_until(lambda: is_whole_but_for(breakable, "sydney-1-etcd"))
        assert complete(breakable.url) == expected
        breakable.resume("sydney-1-etcd")

    def test_the_cluster_outlives_its_emulator(self, breakable: LocalCluster, expected: list[int]) -> None:
        breakable.kill("emulator")
        breakable.wait_until(breakable.is_whole)
        assert complete(breakable.url) == expected


def test_its_workers_do_not_reach_etcd(cluster: LocalCluster) -> None:
    worker, call = cluster.folder("perth-1").worker, {"key": "cmVsYXkvcGxhbm5lcg=="}
    (etcd,) = [node.url for node in cluster.nodes() if node.kind == "etcd"]

    with httpx.Client(verify=worker.control_server_context(), trust_env=False) as http:
        assert http.post(f"{worker.control_server_urls()[0]}/v3/kv/range", json=call).status_code == 403
        assert http.post(f"{worker.control_server_urls()[0]}/v3/kv/put", json=call).status_code == 403
        with pytest.raises(httpx.TransportError):
            http.post(f"{etcd}/v3/kv/range", json=call)
    with pytest.raises(httpx.TransportError):
        httpx.post(f"{etcd}/v3/kv/range", json=call, verify=False, trust_env=False)


def ask_etcd(cluster: LocalCluster, member: str, path: str, **body: object) -> Any:
    (url,) = (node.url for node in cluster.nodes() if node.name == member)
    tls = cluster.folder(member).control_server.client_context()
    return httpx.post(f"{url}/v3/{path}", json=body, verify=tls, trust_env=False).raise_for_status().json()


def is_whole_but_for(cluster: LocalCluster, name: str) -> bool:
    return probes.is_whole([node for node in cluster.nodes() if node.name != name], cluster.options)


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        ("--profile=atlantis", "harbourline"),
        ("--stages=9", "from 1 to 8"),
        ("--speculation=eager", "fixed:N"),
        ("--model=/no/such/model", "--model"),
        ("--api-keys=/no/such/keys", "--api-keys"),
        ("--ssl-certfile=/no/such/certificate", "--ssl-certfile"),
    ],
)
def test_a_bad_option_gets_one_line_of_advice(arguments: str, advice: str, tmp_path: Path) -> None:
    assert advice in complaint("up", "--port=0", f"--state-dir={tmp_path}", arguments)


def test_a_cluster_that_listens_beyond_loopback_makes_a_key_and_keeps_it(tmp_path: Path) -> None:
    flags = [
        "--profile=lan",
        "--stages=1",
        "--spares=0",
        "--host=0.0.0.0",
        f"--state-dir={tmp_path / 'state'}",
    ]
    keys: list[str] = []
    for log in tmp_path / "first.log", tmp_path / "second.log":
        with closing(ProcessGroup()) as group, closing(Ports()) as ports:
            up = group.spawn([*RELAY, "up", *flags, f"--port={(port := ports.reserve())}"], log)
            wait_until(lambda: "Serving at" in log.read_text() or up.poll() is not None, START_TIMEOUT_S)  # noqa: B023
            keys += re.findall(r"relay-[0-9a-f]{32}", log.read_text())
            keys.append(
                subprocess.check_output([*RELAY, "keys", "create", "bob", flags[-1]], text=True).strip()
            )

            replies = (
                httpx.get(f"http://127.0.0.1:{port}/v1/models", headers={"x-api-key": key}, trust_env=False)
                for key in ("none", *keys)
            )
            assert [reply.status_code for reply in replies] == [401] + [200] * len(keys)
            up.terminate()
            up.wait()
    assert len(keys) == 4


def test_a_run_with_fewer_gateways_has_the_usage_of_the_others(tmp_path: Path) -> None:
    options = replace(SMALLEST, state_dir=tmp_path)
    with local_cluster(replace(options, gateways=2)) as earlier:
        complete(earlier.gateway_urls[1])
    shutil.rmtree(earlier.folder("sydney-1").accounts)  # As if it had yet to get its copy.

    with local_cluster(options):
        usage = relay("usage", "--json", "--strict", f"--state-dir={tmp_path}")

    assert usage.returncode == 0, usage.stderr
    assert [(row["requests"], row["output_tokens"]) for row in json.loads(usage.stdout)] == [(1, 24)]


def test_with_keys_and_no_home_it_sees_its_cluster_serve(tmp_path: Path) -> None:
    (keys := tmp_path / "keys").write_text("key-of-alice-0123456789 alice\n")
    flags = ["--port=0", "--profile=lan", "--stages=1", "--spares=0", f"--state-dir={tmp_path / 'state'}"]
    with closing(ProcessGroup()) as group:
        home = {"XDG_STATE_HOME": str(keys / "home")}  # Nobody can make a folder inside a file.
        up = group.spawn([*RELAY, "up", *flags, f"--api-keys={keys}"], log := tmp_path / "up.log", home)

        wait_until(lambda: "Serving at" in log.read_text() or up.poll() is not None, START_TIMEOUT_S)

        assert "Serving at" in log.read_text()


def test_the_demonstration_works_with_a_certificate_that_nobody_trusts(tmp_path: Path) -> None:
    site, console = issue(tmp_path, "site", ["relay.example"]), Console(record=True)

    with local_cluster(replace(SMALLEST, ssl_certfile=site.certificate, ssl_keyfile=site.key)) as cluster:
        demo.show(console, cluster.url, api_keys=None)

    assert "The same tokens" in console.export_text()


def test_no_log_holds_a_token(cluster: LocalCluster) -> None:
    assert not [log for log in (cluster.state_dir / "logs").iterdir() if b"relay1_" in log.read_bytes()]


def test_a_taken_port_gets_one_line_of_advice() -> None:
    with socket.create_server((LOOPBACK, 0)) as taken:
        assert "another --port" in complaint("up", f"--port={taken.getsockname()[1]}")


def test_two_clusters_cannot_share_a_state_folder(cluster: LocalCluster) -> None:
    assert "another --state-dir" in complaint("up", "--port=0", f"--state-dir={cluster.state_dir}")


def test_a_fault_on_an_unknown_node_lists_the_known_ones(cluster: LocalCluster) -> None:
    assert "sydney-1" in complaint("fault", "kill", "hobart-1", "--url", cluster.url)


def test_a_fault_goes_to_the_cluster_that_the_environment_names(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RELAY_URL", f"{cluster.url},http://{LOOPBACK}:1")
    assert cluster.url in relay("fault", "nodes").stdout


def test_the_demonstration_shows_the_same_tokens_twice(cluster: LocalCluster) -> None:
    console = Console(record=True)
    demo.show(console, cluster.url, api_keys=None)
    assert "The same tokens" in console.export_text()


@pytest.mark.parametrize("addresses", ["--listen=[::]:7000", "--listen=here:70000", "--advertise=no-port"])
def test_a_worker_that_nobody_could_dial_gets_one_line_of_advice(addresses: str) -> None:
    assert "--advertise" in complaint(
        "worker", "--name=w", "--site=s", "--tls-dir=t", "--node-config=n", "--pool=p", addresses
    )


def test_a_fault_meant_for_another_machine_does_not_strike_this_one(cluster: LocalCluster) -> None:
    elsewhere = cluster.url.replace(LOOPBACK, "192.0.2.1")
    assert "not on this machine" in complaint("fault", "heal", "--url", elsewhere)


def test_its_nodes_take_their_ports_from_the_node_port() -> None:
    with closing(Ports()) as ports:
        first = ports.reserve(PORT_BLOCKS) + 1
        with local_cluster(replace(SMALLEST, node_port=first)) as cluster:
            [stage] = [node for node in probes.listed_nodes(cluster.url) if node["role"] == "stage"]

    assert int(stage["address"].rpartition(":")[2]) in range(first, first + 10)
