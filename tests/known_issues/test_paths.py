"""Nodes that have a path to each other, and open no link on it."""

import asyncio
from collections.abc import Callable
from unittest.mock import Mock

import pytest

from relay.transport import connection
from relay.transport.paths import switch, trunks
from relay.transport.paths.trunks import FORWARDERS, Node, Pool, Trunks
from relay.transport.tls import Holder
from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster, job
from tests.support.virtual import in_virtual_time

pytestmark = pytest.mark.untimed


@pytest.mark.parametrize("count", [FORWARDERS - 1, pytest.param(FORWARDERS, marks=known_issue("H3060"))])
def test_workers_behind_one_nat_keep_a_trunk_to_their_gateway(
    monkeypatch: pytest.MonkeyPatch, count: int
) -> None:
    """Nobody outside can dial them, so a gateway that restarts has no other way to call."""
    workers = [Node(f"w{n}", "office", f"w{n}") for n in range(count)]

    async def connect(address: str, _: object, __: object, make: Callable[[None], Mock], **___: bool) -> None:
        await asyncio.sleep(0.1)
        trunk = make(None)
        trunk.holder = Holder(address, "gateway" if address == "gateway" else "worker")
        trunk.on_open(trunk)

    def unopened(_credentials: object, on_open: object, *_: object, **__: object) -> Mock:
        return Mock(on_open=on_open, local_host="192.0.2.1")

    monkeypatch.setattr(trunks, "connect", connect)
    monkeypatch.setattr(trunks, "Connection", unopened)

    async def ways_to_the_gateway() -> list[str]:
        ours = Trunks(Mock(holder=Holder("w0", "worker"), removed=frozenset), None, Mock())
        ours.know("pool", Pool(workers, (), datagrams=True))
        await asyncio.sleep(10)
        ours.meet(Node("gateway", "", "gateway"))
        await asyncio.sleep(30)
        return ours.ways_to("gateway")

    assert "gateway" in in_virtual_time(ways_to_the_gateway(), trunks)


@pytest.mark.parametrize("is_answered", [False, pytest.param(True, marks=known_issue("H3061"))])
def test_a_peer_whose_handshakes_never_end_is_called_through_a_third_node(
    monkeypatch: pytest.MonkeyPatch, is_answered: bool
) -> None:
    """A path with a small MTU and no ICMP passes TCP's own handshake, and loses that of TLS."""

    async def connect(_: str, __: object, ___: object, make: Callable[[None], object], **____: bool) -> None:
        if is_answered:
            make(None)
        await asyncio.sleep(connection.CONNECT_TIMEOUT_S)

    monkeypatch.setattr(connection, "connect", connect)
    monkeypatch.setattr(connection, "Connection", Mock())

    async def has_called() -> bool:
        callbacks = {"on_open": Mock(), "on_frame": Mock(), "on_close": Mock()}
        switch.PathDialer(ours := Mock(), "peer:1", "peer", datagrams=True, is_movable=True, **callbacks)
        await asyncio.sleep(2 * connection.CONNECT_TIMEOUT_S)
        return bool(ours.call.called)

    assert in_virtual_time(has_called(), switch)


@pytest.mark.long
@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=known_issue("H3061"))])
def test_a_worker_that_is_cut_from_the_only_gateway_serves_through_a_third_node(restarts: bool) -> None:
    sim = cluster(40e-6, spares=0, forwards=True)
    name = sim.stage(2)
    sim.network.cut([("gateway-0", name), (name, "gateway-0")])
    sim.run_for(10)

    if restarts:
        sim.crash(name)
        sim.restart(name)
    sim.run_for(60)
    stream = sim.submit_job(job(sim.rng, "a"))
    sim.finish()

    assert stream.tokens and name in [spec.worker.name for spec in sim.plans[0].stages]
