"""A machine that runs only a front outlives any gateway (P110), and is trusted with nothing (P82)."""

import os
import signal
import socket
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from relay.agent.join import enrolment
from relay.backend.interface import Sampling
from relay.gateway.channel import FROM_COORDINATOR
from relay.gateway.protocol.messages import PART_BYTES, Ask, Hello, Standing, Start
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.testbed.cluster import probes
from relay.transport.frames import FrameReader, header
from relay.transport.tcp import split_address
from relay.transport.tls import Credentials
from tests.agent import links
from tests.agent.machines import import_keys, list_each_other, revoke_key, status_for
from tests.gateway.readings import TIMEOUT_S, Reading, connect, metric, reference, request
from tests.gateway.stock_clients import KINDS, harmed, stock_load
from tests.processes import has_ended
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("fronts")]

KEY, TOKENS = "key-of-alice-0123456789", 60
JOB = Job("someone else", (1, 2), 5, Sampling(0))


@dataclass
class Cluster:
    machines: Machines
    near: Machine  # The gateway that the front prefers.
    far: Machine  # It has the only stage.
    front: Machine
    admin_key: str

    def fronts(self, gateway: Machine) -> dict[str, int]:
        nodes = probes.listed_nodes(gateway.url)
        return {node["name"]: node["pid"] for node in nodes if node["role"] == "front"}

    def is_whole(self) -> bool:
        gateways = [self.near, self.far]
        return list_each_other(gateways, [self.far]) and all(
            len(self.fronts(each)) == 3 and each.is_serving() for each in gateways
        )

    def reply_to(self, message: object, caller: Credentials | None = None) -> object:
        """From a coordinator, on a link of our own. None if it hangs up."""
        address = split_address(self.far.folder.roster.gateways[self.far.name].coordinator)
        context, frames = (caller or self.front.folder.worker).client_context(), FrameReader()
        (pool,) = self.far.folder.node_config().pools
        frame = msgspec.msgpack.encode([Hello("", "a", "http://a:1", 0, False, pool=pool.id), message])
        with context.wrap_socket(socket.create_connection(address, TIMEOUT_S)) as link:
            link.sendall(header(frame) + frame)
            try:
                while data := link.recv(2**16):
                    for reply in (
                        each for heard in frames.feed(data) for each in FROM_COORDINATOR.decode(heard)
                    ):
                        if not isinstance(reply, Standing):
                            return reply
            except ConnectionError:
                pass
        return None


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[Cluster]:
    with closing(Machines(tmp_path_factory.mktemp("fronts"))) as machines:
        far = machines.serve("toy", "--site=far", "--speculation=off", "--layer-step-ms=2")
        near = machines.join("near", far.token("--gateway"), "--gateway", "--no-worker", "--site=near")
        front = machines.join("front", far.token("--front"), "--front", "--site=near", "--front-processes=2")
        machines.wait_until(lambda: front.has_said("Serving at") and near.has_said("Serving at"))
        import_keys(far, f"{KEY} alice\n")
        admin_key = far.operate("keys", "create", "root", "--admin").stdout.strip()
        yield Cluster(machines, near, far, front, admin_key)


@pytest.fixture
def fronted(running: Cluster) -> Cluster:
    running.machines.wait_until(running.is_whole)
    return running


@pytest.mark.parametrize(
    "fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda each: each.name
)
def test_no_stock_client_notices_the_loss_of_a_coordinator(fronted, fault):
    coordinator = fronted.near.child("gateway")
    with connect(fronted.front.url, fronted.admin_key) as http:
        carried = metric(http, "relay:carried_streams_total")
        with stock_load(fronted.front.url, len(KINDS), TOKENS, KEY) as calls:
            long = Reading(http, max_tokens=200, logprobs=1).until(1)
            fronted.machines.wait_until(lambda: any(call.text for call in calls))

            coordinator.send_signal(fault)

            assert long.until().tokens == reference(200)
        if fault == signal.SIGSTOP:
            coordinator.resume()
        assert harmed(calls, TOKENS) == []
        assert sum(len(each["logprobs"]["tokens"]) for each in long.choices) == 200
        assert metric(http, "relay:carried_streams_total") > carried

    fronted.machines.wait_until(fronted.is_whole)
    if fault == signal.SIGSTOP:
        coordinator.kill()  # Its lease may yet lapse, which no view shows. The next test gets a new life.
        fronted.machines.wait_until(lambda: has_ended(coordinator))


def test_nor_the_restart_of_every_coordinator(fronted):
    coordinators = [each.child("gateway") for each in (fronted.near, fronted.far)]
    with stock_load(fronted.far.url, len(KINDS), TOKENS, KEY) as calls:
        fronted.machines.wait_until(lambda: any(call.text for call in calls))

        for coordinator in coordinators:
            coordinator.kill()

        assert status_for(fronted.front, KEY) in (200, None)  # It is held, perhaps for longer than we wait.
    assert harmed(calls, TOKENS) == []


def test_a_revoked_keys_stream_ends_with_its_prefix_when_it_loses_its_coordinator(fronted):
    key, coordinator = (
        fronted.far.operate("keys", "create", "dora").stdout.strip(),
        fronted.near.child("gateway"),
    )
    with connect(fronted.front.url, key) as http:
        fronted.machines.wait_until(lambda: status_for(fronted.near, key) == 200)
        stream = Reading(http, max_tokens=900).until(1)
        (stage := fronted.far.child("worker")).suspend()  # So that the stream cannot finish first.
        try:
            assert revoke_key(fronted.far, key).returncode == 0
            fronted.machines.wait_until(lambda: status_for(fronted.far, key) == 401)
            coordinator.kill()
            stream.until()
        finally:
            stage.resume()

    assert stream.error and stream.error["code"] == "invalid_api_key"
    assert stream.error["committed"]["token_ids"] == stream.tokens == reference(len(stream.tokens))
    fronted.machines.wait_until(lambda: has_ended(coordinator))


def test_its_processes_share_a_port_and_their_counts_and_one_that_dies_is_replaced(fronted):
    def served() -> float:
        with connect(fronted.front.url, fronted.admin_key) as http:
            assert http.post("/v1/completions", json=request(max_tokens=1)).status_code == 200
            return metric(http, "vllm:request_success_total")

    first, _ = fronted.front.child("front").children()
    counts = [served() for _ in range(10)]
    first.kill()
    fronted.machines.wait_until(lambda: not first.is_running())
    counts += [served() for _ in range(10)]

    assert [count - counts[0] for count in counts] == list(range(20))


def test_the_coordinator_decides_whose_key_opens_what(fronted):
    key = fronted.far.operate("keys", "create", "bob").stdout.strip()
    with connect(fronted.front.url, key) as bob, connect(fronted.front.url, fronted.admin_key) as admin:
        assert [bob.get(path).status_code for path in ("/v1/models", "/status", "/admin/keys")] == [
            200,
            403,
            403,
        ]
        padded = b'{"tenant": "carol"%b}' % (b" " * 3 * PART_BYTES)
        assert admin.post("/admin/keys", content=padded).json()["tenant"] == "carol"

    assert revoke_key(fronted.far, key).returncode == 0

    fronted.machines.wait_until(
        lambda: status_for(fronted.front, key) == status_for(fronted.front, "") == 401
    )


@pytest.mark.parametrize(
    ("message", "status"),
    [
        (Start(1, (), JOB, ()), 401),
        (Start(1, ("guess",), JOB, ()), 401),
        (Ask(1, (KEY,), "/status"), 403),
        (Ask(1, (KEY,), "/admin/keys"), 403),
        (Ask(1, (KEY,), "/gossip", "POST"), 404),
        (Ask(1, (KEY,), "/health", body=bytes(PART_BYTES)), 413),
        (Ask(1, (), "/health", body=b"a", has_more=True), 413),
    ],
)
def test_a_front_that_skips_its_own_checks_gains_nothing(fronted, message, status):
    assert fronted.reply_to(message).status == status


@pytest.mark.parametrize(
    "changes",
    [
        {"prompt": ()},
        {"prompt": (2**30,)},
        {"max_tokens": 2**30},
        {"sampling": Sampling(0, temperature=-1)},
        {"sampling": Sampling(0, grammar=Grammar(form=b"no form"))},
        {"prompt": (1,) * 8000, "sampling": Sampling(0, prompt_logprobs=20)},
    ],
    ids=range(6),
)
def test_the_coordinator_checks_every_job(fronted, changes):
    assert fronted.reply_to(Start(1, (KEY,), replace(JOB, **changes), ())).reason == "invalid_job"


def test_a_job_is_its_keys_tenants_whatever_the_front_says(fronted):
    prompt = tuple(range(100, 200))
    with connect(fronted.front.url, KEY) as alice:
        alice.post("/v1/completions", json=request(prompt=prompt, max_tokens=2)).raise_for_status()
    as_alice, as_another = (replace(JOB, tenant=tenant, prompt=prompt) for tenant in ("alice", "another"))

    assert fronted.reply_to(Start(1, (fronted.admin_key,), as_alice, ())).cached_tokens == 0
    assert fronted.reply_to(Start(1, (KEY,), as_another, ())).cached_tokens == 96
    assert fronted.reply_to(Start(1, (KEY,), JOB, ()), fronted.far.folder.worker) is None


def test_its_certificate_opens_nothing_of_workers_etcd_or_the_roster_even_once_renewed(fronted):
    credentials = fronted.front.folder.worker
    enrolment.renew(credentials)

    for path in (
        "v3/kv/range",
        "v3/lease/grant",
        "witness",
        "hand-back",
        "gossip",
        "access",
        "readmit",
        "admin/keys",
    ):
        assert links.ask(credentials, path, {}).status_code == 403, path
    assert not any(
        links.takes_link(fronted.far, fronted.far, fronted.front, role) for role in ("worker", "gateway")
    )


def test_it_has_no_secret_and_no_weights_and_can_fetch_none(fronted):
    folder, whole = fronted.front.folder, fronted.far.folder.replicas()[-1].spec
    replica, credentials = folder.replicas()[-1], folder.worker
    name, file = next((name, file) for name, file in whole.files.items() if file.has_tensors)
    tensors = [piece for piece in file.pieces if piece.is_tensor]
    wanted = [(name, tensors[0]), (whole.drafter, whole.files[whole.drafter].pieces[0])]

    assert not any(piece.is_in(replica.path(name)) for piece in tensors)
    kept = (
        folder.secrets,
        folder.keys_folder,
        folder.roster_file,
        folder.encrypted_roster,
        folder.encrypted_keys,
    )
    assert not any(map(os.path.exists, (*kept, replica.path(whole.drafter))))
    url, trust = credentials.control_server_urls()[0], credentials.control_server_context()
    with httpx.Client(base_url=url, verify=trust, trust_env=False) as http:
        for each, piece in wanted:
            for headers in ({}, {"Range": f"bytes={piece.start}-{piece.stop - 1}"}):
                assert http.get(f"files/{each}", headers=headers).status_code == 403


def test_each_kind_of_token_admits_only_its_own(fronted):
    fronts, workers = fronted.far.token("--front"), fronted.far.token()
    tries = {"a": (fronts,), "b": (fronts, "--gateway"), "c": (workers, "--front")}

    refusals = [each.refusal() for each in [fronted.machines.join(label, *tries[label]) for label in tries]]

    advice = ("add --front", "relay token --gateway", "relay token --front")
    assert all(words in said for words, said in zip(advice, refusals, strict=True)), refusals


def test_a_front_that_is_back_before_its_gateways_waits_for_them(fronted):
    """A lone gateway answers, but hands out no spec until the other is back too."""
    for each in (fronted.near, fronted.far):
        each.power_off()
    for each in (fronted.far, fronted.front):
        fronted.machines.reboot(each)
    fronted.machines.wait_until(
        lambda: fronted.front.has_said(fronted.near.name) or fronted.front.process.poll() is not None
    )

    fronted.machines.reboot(fronted.near)

    fronted.machines.wait_until(
        lambda: fronted.front.is_serving() or fronted.front.process.poll() is not None
    )
    assert fronted.front.process.poll() is None


def test_a_front_that_is_removed_is_shut_out(fronted):
    assert fronted.far.operate("remove", f"{fronted.front.name}-front").returncode == 0

    assert "has been removed" in fronted.front.refusal()
    fronted.machines.wait_until(lambda: fronted.reply_to(Ask(1, (), "/health")) is None)
