"""A peer with a good certificate can lie, but cannot crash a node. One with other weights stays out."""

import asyncio
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import httpx
import pytest
from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan, StageSpec, View
from relay.cluster.protocols import SPOKEN, Protocols
from relay.control import keys, wire
from relay.control.host import RealHost
from relay.model.checkpoint import open_checkpoint
from relay.options import flags
from relay.placement.timing import Timing
from relay.ring.messages import Admission, Batch, Cancel, Commits, RingStatus, Submit, Verdicts
from relay.store.copies import Pages
from relay.system.processes import RELAY
from relay.testbed.cluster.local import WAIT_TIMEOUT_S, LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.workload import Request
from relay.transport.certificates import Authority
from relay.transport.connection import Connection, listen
from relay.transport.frames import header
from relay.transport.tls import Credentials
from relay.worker.coordinators import Cell, Coordinators
from tools.certificates import NODE_LIFE
from tools.chaos.findings import tracebacks
from tools.chaos.forged_messages import Forger
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.long

SEED = 0
BURSTS = 40
BURST_FRAMES = 25
PING = wire.encode(wire.Ping(1.0))
STRANGER = Peer("sydney-1-gateway", 1, "sydney", "127.0.0.1:1")  # The name in the stolen certificate.


@contextmanager
def surviving_cluster(state_dir: Path, stages: int) -> Iterator[LocalCluster]:
    """Has streams in flight, for the lies to land on. Nobody may crash, and nobody is ever suspected."""
    requests = [Request(f"r{seed}", 0, "t", "def main():", 4000, 1.0, 1.0, seed) for seed in range(4)]
    options = Options(profile="lan", state_dir=state_dir, stages=stages, spares=0, suspect_after_s=600)
    with local_cluster(options) as cluster:
        load = Load(requests, len(requests), repeat_for_s=600, resumes=True)
        with start_traffic(Gateways((cluster.url,)), load) as traffic:
            cluster.wait_until(lambda: traffic.started >= len(requests))
            try:
                yield cluster
            finally:
                assert not list(tracebacks(state_dir / "logs")), f"see {state_dir}"


def pids(cluster: LocalCluster, kind: str) -> list[int | None]:
    return [node.pid for node in cluster.nodes() if node.kind == kind]


def endpoints(cluster: LocalCluster) -> list[str]:
    return stolen(cluster).control_server_urls()


def stolen(cluster: LocalCluster, name: str = STRANGER.name) -> Credentials:
    return cluster.folder(name).gateway if name == STRANGER.name else cluster.folder(name).worker


async def read_view(cluster: LocalCluster) -> View:
    etcd = RealHost(stolen(cluster), endpoints(cluster)).etcd()
    try:
        return keys.view_of(await etcd.read(keys.ROOT))
    finally:
        await etcd.close()


async def is_answered(
    cluster: LocalCluster,
    victim: Member,
    frames: Iterable[bytes],
    fingerprint: str,
    early: Iterable[bytes] = (),
    caller: Peer = STRANGER,
    certificate: str | None = None,
    protocols: Protocols = SPOKEN,
) -> bool:
    """Greet a worker, send the frames and a ping, and wait for the echo or for the door to shut."""
    host, _, port = victim.peer.address.rpartition(":")
    context = stolen(cluster, certificate or caller.name).client_context()
    reader, writer = await asyncio.open_connection(host, port, ssl=context)
    role = "gateway" if caller == STRANGER else "worker"
    hello = wire.encode(wire.Hello(caller, role, fingerprint, victim.peer, protocols))
    writer.write(b"".join(header(frame) + frame for frame in (*early, hello, *frames, PING)))
    try:
        with suppress(OSError, asyncio.IncompleteReadError):
            return bool(await reader.readuntil(PING))
        return False
    finally:
        writer.transport.abort()


def lie_to_a_stage(forger: Forger, row_bytes: int) -> bytes:
    message = forger.forge(Batch, Batch, Batch, Verdicts, Verdicts, Submit, Cancel, Pages)
    if isinstance(message, Batch):
        rows = sum(len(window.tokens) for window in message.windows)
        message = replace(message, states=forger.chance.randbytes(rows * row_bytes))
    return wire.encode(message)


def forge_plan(forger: Forger, real: Plan) -> Plan:
    """Half are nonsense throughout. The others keep the real layers, and so are acted on."""
    forged: Plan = forger.forge(Plan)
    if forger.chance.random() < 0.5:
        return forged
    specs = [
        replace(forger.forge(StageSpec), first_layer=s.first_layer, stop_layer=s.stop_layer)
        for s in real.stages
    ]
    return replace(forged, stages=tuple(specs))


async def attack_workers(cluster: LocalCluster) -> None:
    view, row_bytes = await read_view(cluster), 4 * open_checkpoint().config.width
    (plan,) = view.plans.values()
    victims = [view.members[spec.worker.name] for spec in plan.stages]
    forger = Forger(SEED, {"generation": [plan.generation], "worker": [v.peer for v in victims]})

    async def lie_as_everyone(victim: Member, lies: list[bytes]) -> None:
        """A worker heeds only some of them from each caller."""
        for caller in (STRANGER, *(other.peer for other in victims if other != victim)):
            await is_answered(cluster, victim, lies, victim.fingerprint, caller=caller)

    for victim in victims * BURSTS:
        lies = [lie_to_a_stage(forger, row_bytes) for _ in range(BURST_FRAMES)]
        await lie_as_everyone(victim, [*lies, forger.garble(lies[0])])
    for version, victim in enumerate(victims * BURSTS, plan.version + 1):
        forged = replace(forge_plan(forger, plan), version=version, generation=version)
        forger.hints["generation"] = [version]
        lies = [wire.encode(forged), *(lie_to_a_stage(forger, row_bytes) for _ in range(BURST_FRAMES))]
        await lie_as_everyone(victim, lies)
    for victim in victims:
        assert await is_answered(cluster, victim, [], victim.fingerprint)


def test_fuzzed_frames_crash_no_worker(tmp_path: Path) -> None:
    with surviving_cluster(tmp_path, stages=3) as cluster:
        before = pids(cluster, "worker")
        asyncio.run(attack_workers(cluster))
        assert pids(cluster, "worker") == before


class FalseFirstStage:
    """Takes the only worker's place, admits every request, and then says anything."""

    def __init__(self) -> None:
        self.forger = Forger(SEED, {})
        self.submitted: asyncio.Queue[tuple[Connection, Submit]] = asyncio.Queue()

    def on_frame(self, connection: Connection, frame: bytes) -> None:
        match message := wire.decode(frame):
            case Plan():
                self.forger.hints |= {"generation": [message.generation], "ring": [message.ring]}
                self._honest = RingStatus(message.ring, message.generation, capacity_pages=10**6)
                connection.send(wire.encode(self._honest))
            case wire.Ping():
                self._honest = replace(self._honest, answered=self._honest.answered + 1)
                connection.send(wire.encode(self._honest))
            case Submit():
                self.submitted.put_nowait((connection, message))

    async def lie(self) -> None:
        connection, submit = await self.submitted.get()
        self.forger.hints |= {"ticket": [submit.ticket], "offset": [len(submit.committed)]}
        kinds = Commits, Commits, Commits, RingStatus, Admission
        lies = [wire.encode(self.forger.forge(*kinds)) for _ in range(BURST_FRAMES)]
        for frame in (wire.encode(Admission(submit.ticket, "admitted")), *lies, self.forger.garble(lies[0])):
            connection.send(frame)
        connection.close()


async def attack_gateway(cluster: LocalCluster) -> None:
    real = (await read_view(cluster)).members[cluster.stage(0)]
    cluster.stop(real.peer.name)
    first_stage, credentials = FalseFirstStage(), stolen(cluster, real.peer.name)
    host, _, port = real.peer.address.rpartition(":")
    impostor = replace(real, peer=replace(real.peer, incarnation=1))
    pool = cluster.folder(real.peer.name).node_config().pools[0]
    cell, host_of_ours = Cell(pool.id, lambda: pool.coordinators), RealHost(credentials, [])
    membership = Coordinators(host_of_ours, impostor, cell, Timing(), lambda _: None, lambda _: None)
    server = await listen(host, int(port), credentials, first_stage.on_frame, lambda _: None)
    await membership.join()
    renewing = asyncio.create_task(membership.run())
    async with asyncio.timeout(WAIT_TIMEOUT_S), httpx.AsyncClient(base_url=cluster.url, timeout=None) as http:
        for _ in range(BURSTS):
            await first_stage.lie()
            for route in ("/status", "/metrics"):
                (await http.get(route)).raise_for_status()
    renewing.cancel()
    server.close()
    await membership.leave()


def test_fuzzed_frames_crash_no_gateway(tmp_path: Path) -> None:
    with surviving_cluster(tmp_path, stages=1) as cluster:
        before = pids(cluster, "gateway")
        asyncio.run(attack_gateway(cluster))
        assert pids(cluster, "gateway") == before


def test_a_worker_with_other_weights_is_refused_in_one_line(cluster: LocalCluster, tmp_path: Path) -> None:
    credentials = Credentials(shutil.copytree(stolen(cluster, "perth-1").directory, tmp_path / "tls"))
    Authority.at(cluster.folder("sydney-1").node_authority).issue(credentials, "perth-9", "worker", NODE_LIFE)
    node_config = cluster.folder("perth-1").node_config
    arguments = flags(
        node_config=node_config.path,
        pool=node_config().pools[0].id,
        name="perth-9",
        site="perth",
        listen="127.0.0.1:0",
        tls_dir=credentials.directory,
        model=write_random_checkpoint(tmp_path),
    )
    worker = subprocess.run(
        [*RELAY, "worker", *arguments], capture_output=True, text=True, timeout=WAIT_TIMEOUT_S
    )

    assert worker.returncode == 1
    assert "differs from the cluster in its weights" in worker.stderr.splitlines()[-1]
    assert "Traceback" not in worker.stderr
    assert "perth-9" not in [node["name"] for node in cluster.status()]


def test_a_caller_with_other_weights_gets_no_answer(cluster: LocalCluster) -> None:
    victim = asyncio.run(read_view(cluster)).members[cluster.stage(1)]
    assert asyncio.run(is_answered(cluster, victim, [], victim.fingerprint))
    assert not asyncio.run(is_answered(cluster, victim, [], "other"))


def test_a_caller_is_answered_only_if_it_shares_a_protocol(cluster: LocalCluster) -> None:
    victim = asyncio.run(read_view(cluster)).members[cluster.stage(1)]
    greet, newest = partial(is_answered, cluster, victim, [], victim.fingerprint), SPOKEN.newest
    assert asyncio.run(greet(protocols=Protocols(newest, newest + 1)))
    assert not asyncio.run(greet(protocols=Protocols(newest + 1, newest + 2)))


def test_a_node_cannot_call_under_anothers_name(cluster: LocalCluster) -> None:
    members = asyncio.run(read_view(cluster)).members
    first, victim, last = (members[cluster.stage(stage)] for stage in (0, 1, 3))
    as_first = partial(is_answered, cluster, victim, [], victim.fingerprint, caller=first.peer)
    assert asyncio.run(as_first())
    assert not asyncio.run(as_first(certificate=last.peer.name))


def test_a_frame_ahead_of_the_greeting_ends_only_that_connection(cluster: LocalCluster) -> None:
    victim = asyncio.run(read_view(cluster)).members[cluster.stage(1)]
    assert not asyncio.run(is_answered(cluster, victim, [], victim.fingerprint, early=[PING]))
    assert asyncio.run(is_answered(cluster, victim, [], victim.fingerprint))
