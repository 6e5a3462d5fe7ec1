"""`relay serve` and `relay join`, as real commands. The tests share one cluster, and leave it serving."""

import asyncio
import os
import shutil
import socket
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import psutil
import pytest
from msgspec.structs import replace

from relay.agent.specs.model_files import copy_files
from relay.cluster.joining.token import parse_token
from relay.control import keys
from relay.control.etcd.bodies import put
from relay.model.checkpoint import TOY, open_checkpoint
from relay.system.terminal import Terminal
from relay.testbed.cluster import probes
from relay.transport import certificates
from relay.transport.tcp import split_address
from relay.transport.tls import trusting
from tests.agent.links import ask, entry, takes_link
from tests.gateway.readings import TIMEOUT_S, Reading, connect, reference, request
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("joining")]

TLS_HANDSHAKE = b"\x16"
CERTIFICATE_LIFE_S = 45  # So that every test runs across renewals.


@dataclass
class Cluster:
    machines: Machines
    model: Path
    first: Machine
    token: str
    refusals: list[str]  # What a request and `/health` were told before the second machine joined.
    second: Machine
    held: bytes  # Its file of weights, as the ring began to serve. Later it fetches its neighbour's too.


@pytest.fixture(scope="module")
def joined(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("machines")
    model = shutil.copytree(TOY, folder / "toy")
    environment = {
        "RELAY_CERTIFICATE_LIFE_S": str(CERTIFICATE_LIFE_S),
        "XDG_CACHE_HOME": str(folder / "cache"),
    }
    with closing(Machines(folder, environment)) as machines:
        first = machines.serve(str(model), "--sites=sydney,perth", "--rings=1", "--suspect-after-s=5")
        machines.wait_until(lambda: first.has_said("waiting for 1 more machine"))
        with connect(first.url) as http:
            replies = [http.post("/v1/completions", json=request()), http.get("/health")]
        refusals = [f"{reply.status_code} {reply.json()['error']['message']}" for reply in replies]
        (printed,) = [
            line for line in first.log.read_text().splitlines() if line.startswith("    relay join ")
        ]
        second = machines.join("second", token := printed.split()[-1])
        machines.wait_until(first.is_serving)
        (weights,) = second.folder.files.rglob("model.safetensors")
        yield Cluster(machines, model, first, token, refusals, second, weights.read_bytes())


def last_stage(cluster: Cluster) -> str | None:
    return next((name for name, node in cluster.first.nodes().items() if node.stage == 1), None)


def test_until_a_ring_forms_everyone_is_told_whom_it_waits_for(joined: Cluster) -> None:
    assert all(told.startswith("503 Not serving: waiting for 1 more machine") for told in joined.refusals)
    assert joined.first.has_said("waiting for 1 more machine, of 2, in perth")


def test_two_commands_make_a_cluster_that_streams_the_references_tokens(joined: Cluster) -> None:
    stages = [(node.stage, node.site) for node in joined.first.nodes().values() if node.role == "stage"]

    assert stages == [(0, "sydney"), (1, "perth")]
    with connect(joined.first.url) as http:
        assert Reading(http, max_tokens=40).until().tokens == reference(40)


def test_a_joiner_starts_with_its_own_layers_and_no_others(joined: Cluster) -> None:
    original, weights, held = open_checkpoint(), (TOY / "model.safetensors").read_bytes(), joined.held
    layers = joined.first.nodes()[joined.second.name].layers
    assert layers

    for layer in range(1, original.config.layers - 1):
        for _, start, stop in original.extents(range(layer, layer + 1)):
            assert held[start:stop] == (weights[start:stop] if layer >= layers[0] else bytes(stop - start))


def test_a_worker_gets_no_key_but_its_own(joined: Cluster) -> None:
    files = [path for path in joined.second.folder.path.rglob("*") if path.is_file()]
    (key,) = [path for path in files if b"PRIVATE KEY" in path.read_bytes()]

    assert key.stat().st_mode & 0o077 == 0
    assert key.read_bytes() not in [path.read_bytes() for path in joined.first.folder.path.rglob("*.pem")]


def test_a_bad_token_or_address_gets_a_clear_error_and_changes_nothing(joined: Cluster) -> None:
    first, good = joined.first, parse_token(joined.token)
    revoked = first.token()
    assert first.operate("token", f"--revoke={revoked}").returncode == 0
    promoted = replace(good, permission=replace(good.permission, kind=True))
    attempts = {
        "not a whole Relay token": [joined.token[:-4]],
        "for another cluster": [str(replace(good, pin=bytes(16)))],
        "was altered": [str(promoted), "--gateway"],
        "expired at": [first.token("--hours=0")],
        "has been revoked": [revoked],
        "takes an operator's token": [joined.token, "--gateway"],
        "cannot reach this machine": [joined.token, "--advertise=nowhere.invalid"],
    }
    roster = first.folder.roster

    started = {error: joined.machines.join(f"bad-{n}", *attempts[error]) for n, error in enumerate(attempts)}

    for error, machine in started.items():
        assert error in machine.refusal()
        assert not machine.folder.path.exists()
    assert first.folder.roster == roster


def test_a_machine_of_another_version_is_told_so_and_not_admitted(joined: Cluster) -> None:
    folder, request = joined.first.folder, certificates.signing_request(certificates.new_key())
    roster = folder.roster

    answer = ask(folder.worker, "enrol", {"request": request, "token": joined.token})

    assert answer.status_code == 403 and "differs from the cluster in its protocol" in answer.text
    assert folder.roster == roster


def test_a_workers_certificate_neither_reads_nor_writes_etcd(joined: Cluster) -> None:
    stolen, key = joined.second.folder.worker, keys.member_key(joined.second.name)
    own, _ = entry(joined.first.folder.gateway, key)

    for path in ("v3/auth/user/add", "v3/cluster/member/add", "member/v3/cluster/member/add"):
        assert ask(stolen, path, {}).status_code == 404, path
    for path, body in {
        "v3/kv/txn": {"compare": [], "success": [put(key, own)], "failure": []},
        "member/v3/kv/put": {"key": key},
        "v3/kv/range": {"key": key},
        "v3/watch": {"create_request": {"key": key}},
        "v3/lease/grant": {"TTL": 5},
        "v3/lease/revoke": {"ID": 1},
        "v3/kv/put": {"key": key},
        "gossip": {"known": {"removed": [joined.first.name]}},
        "readmit": {"name": "me", "peer_url": "https://127.0.0.1:1"},
    }.items():
        assert ask(stolen, path, body).status_code == 403, path


def test_a_workers_certificate_does_not_open_etcd_itself(joined: Cluster) -> None:
    peer_url = joined.first.folder.roster.gateways[joined.first.name].peer_url

    def answer_to(context: ssl.SSLContext) -> bytes:
        """To the greeting with which etcd's own TLS begins, inside Relay's."""
        plain = socket.create_connection(split_address(peer_url.removeprefix("https://")), TIMEOUT_S)
        inner, sent = joined.first.folder.control_server.client_context(), ssl.MemoryBIO()
        with suppress(ssl.SSLWantReadError):
            inner.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
        with suppress(OSError), context.wrap_socket(plain) as link:
            link.sendall(sent.pending.to_bytes(4) + sent.read())  # Each chunk follows its length.
            with link.makefile("rb") as answer:
                return answer.read(5)[4:]
        return b""

    assert answer_to(joined.first.folder.control_server.client_context()) == TLS_HANDSHAKE
    assert answer_to(joined.second.folder.worker.control_server_context()) == b""


def test_nor_does_it_on_etcds_own_machine(joined: Cluster) -> None:
    words = (word for each in psutil.Process(joined.first.process.pid).children() for word in each.cmdline())
    url = (
        next(word for word in words if word.startswith("--listen-peer-urls=")).partition("=")[2] + "/members"
    )

    assert httpx.get(
        url, verify=joined.first.folder.control_server.client_context(), trust_env=False
    ).is_success
    with pytest.raises(httpx.TransportError):
        httpx.get(url, verify=joined.second.folder.worker.control_server_context(), trust_env=False)


def test_a_stranger_cannot_keep_a_connection_to_the_control_server(joined: Cluster) -> None:
    worker = joined.second.folder.worker
    silent, plain = (
        socket.create_connection(split_address(worker.gateways()[0]), TIMEOUT_S) for _ in range(2)
    )

    with silent, trusting(worker.control_server_authority.read_bytes()).wrap_socket(plain) as slow:
        slow.sendall(b"POST /enrol HTTP/1.1\r\nHost: relay\r\nContent-Length: 100\r\n\r\n{")
        for link in (silent, slow):
            link.settimeout(45)  # Less than a TLS handshake, or an idle connection, is given by default.
            with suppress(ConnectionError):
                assert link.recv(1) == b""


def is_answered(cluster: Cluster, caller: Machine, role: str) -> bool:
    return takes_link(cluster.first, cluster.first, caller, role)


def test_revoking_an_empty_token_is_an_error_and_makes_no_new_one(joined: Cluster) -> None:
    done = joined.first.operate("token", "--revoke=")

    assert (done.returncode, done.stdout) == (1, "")


def test_a_workers_certificate_cannot_call_as_a_gateway(joined: Cluster) -> None:
    assert is_answered(joined, joined.second, "worker")
    assert not is_answered(joined, joined.second, "gateway")


def test_a_running_node_comes_to_show_a_new_certificate(joined: Cluster) -> None:
    node = joined.first.nodes()[joined.second.name]

    def shown() -> bytes | None:
        plain = socket.create_connection(split_address(node.address), TIMEOUT_S)
        with joined.first.folder.gateway.client_context().wrap_socket(plain) as link:
            return link.getpeercert(binary_form=True)

    before = shown()
    joined.machines.wait_until(lambda: shown() != before, CERTIFICATE_LIFE_S)

    assert joined.first.nodes()[joined.second.name].pid == node.pid


def test_a_new_drafter_reaches_a_joiner(joined: Cluster) -> None:
    replica = joined.second.folder.replicas()[-1]
    copy = replica.path(replica.spec.drafter)
    drafter = joined.model / copy.name
    original = drafter.read_bytes()

    for content in (original[:-1] + bytes([original[-1] ^ 1]), original):
        drafter.with_name("new").write_bytes(content)
        drafter.with_name("new").replace(drafter)
        joined.machines.wait_until(lambda content=content: copy.read_bytes() == content)


@contextmanager
def rotten(path: Path, offset: int) -> Iterator[None]:
    with path.open("r+b") as file:
        original = os.pread(file.fileno(), 4, offset)
        os.pwrite(file.fileno(), b"rot!", offset)
        try:
            yield
        finally:
            os.pwrite(file.fileno(), original, offset)


def test_a_corrupted_transfer_is_refused_and_the_next_goes_on_from_the_good_pieces(joined: Cluster) -> None:
    token, weights = joined.first.token("--gateway"), joined.model / "model.safetensors"
    original = weights.read_bytes()
    with rotten(weights, len(original) - 4):
        machine = joined.machines.join("unlucky", token, "--gateway")
        assert "model.safetensors is corrupted" in machine.refusal()

    (copy,) = machine.folder.files.rglob("model.safetensors")
    assert copy.read_bytes()[-4:] == bytes(4)
    assert list(joined.first.folder.roster.current_gateways) == [joined.first.name]
    with rotten(weights, len(original) // 4):  # So it would fail if it fetched that part again.
        spec = joined.first.folder.replicas()[-1].spec
        asyncio.run(copy_files(machine.folder, spec, None, Terminal()))
    assert copy.read_bytes() == original


def test_a_spare_takes_over_a_lost_stage_which_comes_back_and_then_from_a_removed_one(
    joined: Cluster,
) -> None:
    machines, first, second = joined.machines, joined.first, joined.second
    spare = machines.join("spare", joined.token, "--site=perth", f"--model={TOY}")
    machines.wait_until(lambda: spare.folder.identity and spare.name in first.nodes())
    assert first.operate("token", f"--revoke={joined.token}").returncode == 0  # A reboot needs no token.

    with connect(first.url) as http:
        reading = Reading(http, max_tokens=1500).until(20)
        second.power_off()
        machines.wait_until(lambda: last_stage(joined) == spare.name)
        assert reading.until().tokens == reference(1500)

        machines.reboot(second)
        machines.wait_until(lambda: second.name in first.nodes())
        assert is_answered(joined, spare, "worker")
        reading = Reading(http, max_tokens=1500).until(20)
        assert first.operate("remove", spare.name).returncode == 0
        machines.wait_until(lambda: last_stage(joined) == second.name)
        assert reading.until().tokens == reference(1500)

    assert "has been removed" in spare.refusal()
    machines.wait_until(lambda: not is_answered(joined, spare, "worker"), CERTIFICATE_LIFE_S / 3)
    machines.reboot(spare)
    assert "has been removed" in spare.refusal()
    assert probes.is_healthy(first.url)
