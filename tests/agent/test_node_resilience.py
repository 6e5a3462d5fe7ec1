"""A machine goes on through trouble with its disk, its worker, strangers and other machines."""

import base64
import gzip
import os
import resource
import shutil
import socket
import struct
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import msgspec
import psutil
import pytest
from msgspec.structs import replace

from relay.cluster.plan import Member
from relay.control import keys, wire
from relay.model.checkpoint import TOY
from relay.transport.frames import header
from relay.transport.tcp import allow_many_connections, split_address
from relay.transport.tls import Credentials
from tests.gateway.readings import TIMEOUT_S, Reading, connect, reference
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("node-resilience")]

WAIT_S = 90
CHUNK_BYTES = 100_000
# Stands in for a library that never returns, and never lets go of the interpreter's lock.
STUCK_LIBRARY = """
import _thread, ctypes, os, signal, sys
def log():  # In a thread, since the signal may come while the main one holds the logger's lock.
    try:
        __import__("structlog").get_logger().info("x" * 1000)
    except Exception:
        os._exit(1)
if "worker" in sys.orig_argv:
    signal.signal(signal.SIGUSR1, lambda *_: ctypes.PyDLL(None).pause())
    signal.signal(signal.SIGURG, lambda *_: _thread.start_new_thread(log, ()))
"""


@dataclass
class Cluster:
    machines: Machines
    first: Machine
    second: Machine

    def pid(self, machine: Machine) -> int | None:
        node = self.first.nodes().get(machine.name)
        return node.pid if node else None

    def member(self, machine: Machine) -> keys.Registration:
        key = keys.member_key(machine.name)
        with client(self.first.folder.gateway) as http:
            (found,) = http.post("v3/kv/range", content=msgspec.json.encode({"key": key})).json()["kvs"]
        return keys.decode(base64.b64decode(found["value"]), keys.Registration)

    def spare(self, label: str) -> tuple[Machine, keys.Registration]:
        """One whose certificate is now ours to use."""
        spare = self.machines.join(label, self.first.token(), f"--site={label}")
        self.machines.wait_until(lambda: spare.folder.identity and self.pid(spare))
        record = self.member(spare)
        spare.power_off()
        return spare, record

    def assert_serves(self) -> None:
        self.machines.wait_until(self.first.is_serving, WAIT_S)
        with connect(self.first.url) as http:
            assert Reading(http, max_tokens=20).until().tokens == reference(20)


def client(credentials: Credentials) -> httpx.Client:
    url, context = credentials.control_server_urls()[0], credentials.control_server_context()
    return httpx.Client(base_url=url, verify=context, trust_env=False, timeout=TIMEOUT_S)


@pytest.fixture(scope="module")
def pair(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("machines")
    (folder / "sitecustomize.py").write_text(STUCK_LIBRARY)
    path = os.pathsep.join([str(folder), *filter(None, [os.environ.get("PYTHONPATH")])])
    with closing(Machines(folder, {"PYTHONPATH": path})) as machines:
        first = machines.serve(
            "toy", "--stages=2", "--rings=1", "--suspect-after-s=5", "--advertise=localhost"
        )
        second = machines.join("second", first.token())
        machines.wait_until(first.is_serving)
        yield Cluster(machines, first, second)


def test_no_token_shows_in_a_command_line(pair: Cluster) -> None:
    agent = psutil.Process(pair.second.process.pid)
    assert not any("relay1_" in " ".join(each.cmdline()) for each in (agent, *agent.children()))


def test_etcd_listens_at_no_port_that_other_machines_are_told_of(pair: Cluster) -> None:
    (etcd,) = [each for each in psutil.Process(pair.first.process.pid).children() if each.name() == "etcd"]
    _, peer_port = split_address(pair.first.folder.roster.gateways[pair.first.name].peer_url)

    addresses = [each.laddr for each in etcd.net_connections()]

    assert {host for host, _ in addresses} == {"127.0.0.1"}
    assert peer_port not in {port for _, port in addresses}


def test_an_installed_etcd_is_preferred_if_it_is_newer(tmp_path: Path) -> None:
    def chosen_beside(version: str) -> str:
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}")
        (tmp_path / "etcd").chmod(0o755)
        script = "from relay.control.etcd.server import binary; print(binary())"
        environment = os.environ | {"PATH": str(tmp_path)}
        return subprocess.check_output([sys.executable, "-c", script], env=environment, text=True).strip()

    assert chosen_beside("3.5.21") == str(tmp_path / "etcd") != chosen_beside("3.4.23")


def test_a_worker_that_holds_the_interpreters_lock_is_ended_from_outside(pair: Cluster) -> None:
    pid = pair.pid(pair.second)

    subprocess.check_call(["kill", "-USR1", str(pid)])

    pair.machines.wait_until(lambda: pair.pid(pair.second) not in (None, pid), WAIT_S)
    assert pair.second.has_said("had been silent")
    # If it was slow to restart, the first serves alone until the ring has grown back.
    pair.machines.wait_until(lambda: {0, 1} <= {node.stage for node in pair.first.nodes().values()}, WAIT_S)
    pair.assert_serves()


def test_a_log_rotates_as_it_grows_and_may_be_moved_or_fill_its_disk(pair: Cluster) -> None:
    pid, log = pair.pid(pair.second), pair.second.folder.logs / "worker.log"

    def after_a_line(condition) -> None:
        pair.machines.wait_until(lambda: subprocess.check_call(["kill", "-URG", str(pid)]) or condition(), 30)

    os.truncate(log, 20 * 2**20)
    after_a_line(log.with_suffix(".old").exists)
    shutil.rmtree(log.parent)
    after_a_line(log.exists)
    (log.parent / "full").symlink_to("/dev/full")
    (log.parent / "full").replace(log)
    after_a_line(lambda: True)

    pair.assert_serves()
    log.unlink()
    assert pair.pid(pair.second) == pid


def test_a_node_whose_output_cannot_be_written_goes_on() -> None:
    script = "import structlog, relay.system.logs as l, relay.system.terminal as t; l.configure('n')"
    script += "; structlog.get_logger().info('a'); t.Terminal().say('b')"
    with Path("/dev/full").open("w") as full:
        assert subprocess.call([sys.executable, "-c", script], stdout=full, stderr=full) == 0


def test_an_agent_whose_output_nobody_reads_goes_on() -> None:
    script = (
        "import relay.system.terminal as t; terminal = t.Terminal(); [terminal.say('x' * 1000) for _ "
        "in range(999)]"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as process:
        assert process.wait(WAIT_S) == 0


def test_so_it_does_when_a_library_logs() -> None:
    script = "import logging, relay.system.logs as l; l.log_impatiently()"
    script += "; [logging.error('x' * 1000) for _ in range(999)]"
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE) as process:
        assert process.wait(WAIT_S) == 0


def test_an_agent_needs_no_standard_error() -> None:
    script = "import relay.system.logs as l; l.log_impatiently()"

    assert subprocess.call(["sh", "-c", 'exec "$@" 2>&-', "sh", sys.executable, "-c", script]) == 0


def test_a_command_that_is_started_as_a_daemon_needs_no_standard_stream() -> None:
    script = (
        "import typer, relay.cli, relay.system.terminal; app = typer.Typer();"
        "app.command('say')(lambda: relay.system.terminal.Terminal().say('hello')); relay.cli.main(app)"
    )

    assert subprocess.call(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", sys.executable, "-c", script]) == 0


def test_a_gateway_that_cannot_write_its_roster_serves_and_saves_it_later(pair: Cluster) -> None:
    agent, (_, hard) = psutil.Process(pair.first.process.pid), resource.getrlimit(resource.RLIMIT_FSIZE)
    token, revoked = pair.first.token(), pair.first.folder.roster.revoked
    agent.rlimit(resource.RLIMIT_FSIZE, (100, hard))

    refusal = pair.first.operate("token", f"--revoke={token}")

    assert "cannot save it" in refusal.stderr
    assert pair.first.process.poll() is None
    agent.rlimit(resource.RLIMIT_FSIZE, (hard, hard))
    pair.machines.wait_until(lambda: pair.first.folder.roster.revoked > revoked, WAIT_S)
    pair.assert_serves()
    assert not list(pair.first.folder.path.glob("*.partial"))


@pytest.mark.parametrize("port", ["worker", "control_server", "etcd"])
def test_strangers_cannot_use_up_a_nodes_descriptors(port: str, pair: Cluster) -> None:
    gateway, node = pair.first.folder.roster.gateways[pair.first.name], pair.first.nodes()[pair.second.name]
    address = {"worker": node.address, "control_server": gateway.address, "etcd": gateway.peer_url[8:]}[port]
    victim = psutil.Process(node.pid if port == "worker" else pair.first.process.pid)
    allow_many_connections()
    before, most = victim.num_fds(), 0

    with ExitStack() as held:
        for number in range(2000):
            held.enter_context(socket.create_connection(split_address(address), TIMEOUT_S))
            most = max(most, victim.num_fds()) if number % 20 == 0 else most
        pair.assert_serves()
        most = max(most, victim.num_fds())

    assert most - before < 1100
    assert pair.pid(pair.second) == node.pid


def peak_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def heavy(kind: str) -> bytes:
    """A frame that decodes to some fifty times its size."""
    fields = {"type": kind, "ring": 0, "generation": 0, "closed": False}
    return msgspec.msgpack.encode(fields | {"loads": [[[0, 0]]] * 450_000})


@pytest.mark.parametrize("standing", ["spare", "removed"])
def test_a_machine_with_no_stage_can_make_a_stage_hold_and_decode_little(
    standing: str, pair: Cluster
) -> None:
    spare, record = pair.spare(standing)
    if standing == "removed":
        assert pair.first.operate("remove", spare.name).returncode == 0
        pair.machines.wait_until(lambda: spare.name in pair.second.folder.worker.removed())
    stage, context = pair.member(pair.second).member, spare.folder.worker.client_context()
    hello = wire.encode(wire.Hello(record.member.peer, "worker", stage.fingerprint, stage.peer))
    before = peak_bytes(stage.pid)
    attacks = [struct.pack("!I", 32 << 20) + bytes(size << 19) for size in (3, 62)]
    attacks += [header(frame) + frame for frame in map(heavy, ("RingStatus", "Batch"))]

    with ExitStack() as held:
        for attack in attacks * 20:
            for greeting in (b"", header(hello) + hello):
                with suppress(OSError):
                    plain = socket.create_connection(split_address(stage.peer.address), TIMEOUT_S)
                    held.enter_context(context.wrap_socket(plain)).sendall(greeting + attack)
        pair.assert_serves()

    assert peak_bytes(stage.pid) - before < 50 * 2**20


def send_records(spare: Machine, members: Iterable[Member], stack: ExitStack) -> None:
    """On a link to its coordinator, which stays open."""
    (pool,) = spare.folder.node_config().pools
    plain = socket.create_connection(split_address(pool.coordinators[0]), TIMEOUT_S)
    link = stack.enter_context(spare.folder.worker.client_context().wrap_socket(plain))
    for serial, member in enumerate(members):
        link.sendall(header(frame := wire.encode(wire.Record(member, pool.id, serial))) + frame)


def test_a_gateway_decodes_nothing_large_from_a_spare(pair: Cluster) -> None:
    spare, record = pair.spare("talker")
    pid = pair.first.child("gateway").pid
    before, frame = peak_bytes(pid), heavy("RingStatus")

    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        peer = replace(record.member.peer, incarnation=1, address=f"127.0.0.1:{server.getsockname()[1]}")
        send_records(spare, [replace(record.member, peer=peer)], stack)
        while True:  # Workers may call too, but only a gateway's links are sure to offer datagrams.
            link = spare.folder.worker.server_context().wrap_socket(server.accept()[0], server_side=True)
            if (("title", "gateway"),) in link.getpeercert()["subject"]:
                break
        starts = range(0, len(frame), CHUNK_BYTES)
        chunks = [(0, start == starts[-1], frame[start : start + CHUNK_BYTES]) for start in starts]
        chunks += [(number % 3, False, bytes(CHUNK_BYTES)) for number in range(900)]  # They end no frame.
        with link, suppress(OSError):
            for number, (lane, is_last, chunk) in enumerate(chunks):
                block = struct.pack("!B?I", lane, is_last, len(chunk)) + chunk
                link.sendall(header(data := msgspec.msgpack.encode([0, number, block])) + data)
        pair.assert_serves()

    assert peak_bytes(pid) - before < 30 * 2**20


def test_a_spare_cannot_fill_etcd(pair: Cluster) -> None:
    spare, record = pair.spare("writer")

    member = replace(record.member, peer=replace(record.member.peer, incarnation=1))
    padding = {f"{number:250}": 1.0 for number in range(50)}

    def read() -> tuple[int, int]:
        """The spare's pid, and how many times its record has been written."""
        with client(pair.first.folder.gateway) as http:
            body = msgspec.json.encode({"key": keys.member_key(spare.name)})
            (found,) = http.post("v3/kv/range", content=body).json()["kvs"]
        return keys.decode(base64.b64decode(found["value"]), keys.Registration).member.pid, int(
            found["version"]
        )

    _, before = read()
    with ExitStack() as stack:
        send_records(spare, (replace(member, pid=pid, round_trips_ms=padding) for pid in range(200)), stack)
        pair.machines.wait_until(lambda: read()[0] == 199, WAIT_S)

    assert 0 < read()[1] - before < 100
    pair.assert_serves()


def test_a_compressed_copy_beside_the_model_does_not_hinder_joining(tmp_path: Path) -> None:
    weights = shutil.copytree(TOY, tmp_path / "model") / "model.safetensors"
    weights.with_suffix(".safetensors.gz").write_bytes(gzip.compress(b"anything" * 1000))

    with closing(Machines(tmp_path)) as machines:
        first = machines.serve(str(weights.parent), "--stages=2")
        second = machines.join("second", first.token())
        machines.wait_until(lambda: first.is_serving() or second.process.poll(), WAIT_S)

        assert first.is_serving()


@pytest.mark.parametrize(
    "damage", [lambda _: b"", lambda data: data[:-99] + bytes(99)], ids=["empty", "zeroed"]
)
def test_a_damaged_kernel_is_compiled_again(damage, tmp_path: Path) -> None:
    script = tmp_path / "doubling.py"
    script.write_text(
        "from relay.backend.kernels.jit import kernel\n@kernel\ndef f(x): return 2 * x\nprint(f(21))"
    )
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    subprocess.check_output([sys.executable, script], env=environment)
    (file,) = tmp_path.rglob("*.nbc")

    file.write_bytes(damage(file.read_bytes()))

    assert subprocess.check_output([sys.executable, script], env=environment) == b"42\n"
