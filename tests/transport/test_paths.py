"""Links by other paths, on real sockets: cuts, nodes that only dial, and bad forwarders."""

import asyncio
from collections.abc import AsyncIterator, Callable, Container
from contextlib import AsyncExitStack, asynccontextmanager, closing
from dataclasses import dataclass, field
from datetime import timedelta
from functools import partial
from pathlib import Path
from random import Random

import pytest

from relay.system.processes import LOOPBACK, Ports
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.profile import Profile
from relay.transport.certificates import Authority
from relay.transport.connection import Connection, Dialer
from relay.transport.paths.calls import ANSWER_MARK, CALL_ID_BYTES
from relay.transport.paths.steering import GONE_MARK
from relay.transport.paths.switch import Switch
from relay.transport.paths.trunks import Node, Pool, in_order
from relay.transport.tls import Credentials
from tools.certificates import issue

pytestmark = pytest.mark.anyio

DAY_S = 86400
NAMES = ("a", "b", "c")
FRAMES = [Random(size).randbytes(size) for size in (1, 10, 1500, 100_000, 900_000, 7)]


@pytest.fixture
def anyio_backend() -> tuple[str, dict[str, bool]]:
    return "asyncio", {"use_uvloop": True}


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.005)


@dataclass
class Echo:
    """A link to a node that returns every frame."""

    opened: list[Connection] = field(default_factory=list)
    frames: list[bytes] = field(default_factory=list)
    dialer: Dialer = field(init=False)

    def send(self, frames: list[bytes]) -> None:
        for frame in frames:
            self.dialer.send(frame)

    async def has_returned(self, frames: list[bytes]) -> bool:
        await until(lambda: len(self.frames) >= len(frames))
        return self.frames == frames

    @property
    def forwarder(self) -> str | None:
        return self.opened[-1].forwarder


@dataclass
class Cluster:
    stack: AsyncExitStack
    proxy: Proxy
    network: Network
    switches: dict[str, Switch]
    addresses: dict[str, str]
    callers: dict[str, set[Connection]]

    def dial(self, source: str, target: str, *, datagrams: bool = True, is_movable: bool = True) -> Echo:
        echo = Echo()
        echo.dialer = self.switches[source].dial(
            self.addresses[target],
            target,
            datagrams=datagrams,
            is_movable=is_movable,
            on_open=echo.opened.append,
            on_frame=lambda _, frame: echo.frames.append(frame),
            on_close=lambda _: None,
        )
        self.stack.callback(echo.dialer.close)
        return echo


def _echo(callers: set[Connection], connection: Connection, frame: bytes) -> None:
    connection.is_paced, connection.is_trusted = lambda: False, lambda: True
    callers.add(connection)
    connection.send(frame)


@asynccontextmanager
async def cluster_of(
    folder: Path, names: tuple[str, ...] = NAMES, dial_only: Container[str] = (), *, datagrams: bool = True
) -> AsyncIterator[Cluster]:
    async with AsyncExitStack() as stack:
        ports, hosts, switches = stack.enter_context(closing(Ports())), [], {}
        addresses, callers = {}, {name: set[Connection]() for name in names}
        for name, site in zip(names, (profile := Profile(hops_ms=(2, 2, 2, 2))).sites, strict=False):
            port, proxy_port = ports.reserve(), ports.reserve()
            credentials = Credentials(folder / name) if (folder / name).exists() else issue(folder, name)
            addresses[name] = f"{LOOPBACK}:{port}"
            hosts.append(EmulatedHost(name, site, None if name in dial_only else addresses[name], proxy_port))
            switches[name] = stack.enter_context(closing(Switch(credentials, f"{LOOPBACK}:{proxy_port}")))
            await switches[name].listen(LOOPBACK, port, partial(_echo, callers[name]), callers[name].discard)
        proxy = stack.enter_context(closing(Proxy(network := Network(Topology(profile, tuple(hosts))))))
        await proxy.listen()
        for switch in switches.values():
            switch.trunks.know(
                "", Pool(in_order(Node(name, name, addresses[name]) for name in names), names, datagrams)
            )
        yield Cluster(stack, proxy, network, switches, addresses, callers)


@pytest.mark.parametrize(("one_way", "datagrams"), [(False, True), (True, True), (False, False)])
async def test_a_cut_link_goes_through_a_third_node_and_loses_no_frame(
    tmp_path: Path, one_way: bool, datagrams: bool
) -> None:
    async with cluster_of(tmp_path, datagrams=datagrams) as cluster:
        (echo := cluster.dial("a", "b", datagrams=datagrams)).send(FRAMES)
        await until(
            lambda: echo.frames and all("c" in cluster.switches[end].trunks.ways_to("") for end in "ab")
        )

        cluster.network.cut("a", "b", one_way=one_way)
        echo.send(FRAMES)

        assert await echo.has_returned(FRAMES * 2)
        assert (echo.forwarder, len(echo.opened)) == ("c", 1)


@pytest.mark.long
@pytest.mark.untimed
async def test_a_link_outlives_its_forwarder_and_goes_back_to_a_healed_path(tmp_path: Path) -> None:
    async with cluster_of(tmp_path, (*NAMES, "d")) as cluster:
        (echo := cluster.dial("a", "b")).send(FRAMES)
        await until(lambda: echo.frames)
        cluster.network.cut("a", "b")
        echo.send(FRAMES)
        await until(lambda: echo.forwarder)

        cluster.switches[first := str(echo.forwarder)].close()
        echo.send(FRAMES)
        assert await echo.has_returned(FRAMES * 3)
        assert echo.forwarder not in (None, first)

        cluster.proxy.heal()
        await until(lambda: not echo.forwarder)
        cluster.network.cut("c")
        cluster.network.cut("d")
        echo.send(FRAMES)
        assert await echo.has_returned(FRAMES * 4)
        assert len(echo.opened) == 1


@pytest.mark.long
@pytest.mark.untimed
async def test_a_plain_link_that_a_call_opened_is_replaced_once_it_can_be_dialled(tmp_path: Path) -> None:
    async with cluster_of(tmp_path) as cluster:
        cluster.network.cut("a", "b")
        (echo := cluster.dial("a", "b", datagrams=False, is_movable=False)).send(FRAMES)
        assert await echo.has_returned(FRAMES)
        assert echo.forwarder == "c"

        cluster.proxy.heal()
        await until(lambda: len(echo.opened) > 1)
        echo.send(FRAMES)

        assert await echo.has_returned(FRAMES * 2)
        assert [(each.is_open, each.shell is None) for each in echo.opened] == [(False, False), (True, True)]


@pytest.mark.parametrize("datagrams", [True, False])
async def test_two_nodes_that_only_dial_link_through_a_third(tmp_path: Path, datagrams: bool) -> None:
    async with cluster_of(tmp_path, dial_only="ab", datagrams=datagrams) as cluster:
        (echo := cluster.dial("a", "b")).send(FRAMES)

        assert await echo.has_returned(FRAMES)
        assert echo.forwarder == "c"
        assert [each.holder.name for each in (*echo.opened, *cluster.callers["b"])] == ["b", "a"]
        assert not cluster.callers["c"]

        echo.dialer.close()
        await until(lambda: not cluster.callers["b"])


async def test_a_node_that_only_dials_is_reached_with_no_third(tmp_path: Path) -> None:
    async with cluster_of(tmp_path, ("a", "b"), dial_only="b") as cluster:
        (echo := cluster.dial("a", "b")).send(FRAMES)

        assert await echo.has_returned(FRAMES)
        assert echo.forwarder is None
        await until(lambda: echo.opened[-1].is_reversed)
        assert not any(each.is_reversed for each in cluster.callers["b"])


async def test_a_private_address_that_is_another_nodes_here_is_passed_over(tmp_path: Path) -> None:
    async with cluster_of(tmp_path, dial_only="b") as cluster:
        cluster.addresses["b"] = cluster.addresses["c"]
        (echo := cluster.dial("a", "b")).send(FRAMES)

        assert await echo.has_returned(FRAMES)
        assert [each.holder.name for each in echo.opened] == ["b"]


def _meddle(switch: Switch, change: Callable[[str, bytes], tuple[str, bytes]]) -> None:
    """As a forwarder's owner might: `change` is given each parcel's receiver and itself."""
    put = switch.trunks._put

    def meddling(way: str, is_forwarded: bool, name: str, parcel: bytes) -> None:
        way, parcel = change(way, parcel) if is_forwarded else (way, parcel)
        put(way, is_forwarded, name, parcel)

    switch.trunks._put = meddling  # type: ignore[method-assign]


async def test_a_forwarder_reads_nothing_and_what_it_alters_is_sent_again(tmp_path: Path) -> None:
    secret, seen = b"the hidden states of a prompt" * 100, list[bytes]()

    def alter_the_first_large_one(receiver: str, parcel: bytes) -> tuple[str, bytes]:
        is_first = len(parcel) > len(secret) and all(len(each) <= len(secret) for each in seen)
        seen.append(parcel)
        return receiver, parcel[:99] + bytes([parcel[99] ^ is_first]) + parcel[100:] if is_first else parcel

    async with cluster_of(tmp_path, dial_only="ab") as cluster:
        echo = cluster.dial("a", "b")
        await until(lambda: echo.opened)
        _meddle(cluster.switches["c"], alter_the_first_large_one)
        echo.send([secret])

        assert await echo.has_returned([secret])
        assert sum(len(parcel) > len(secret) for parcel in seen) >= 3
        assert not any(secret[:20] in parcel for parcel in seen)


async def test_a_forwarder_cannot_have_another_node_answer_a_call(tmp_path: Path) -> None:
    answers = list[bytes]()

    def misdirect(receiver: str, parcel: bytes) -> tuple[str, bytes]:
        answers.extend([parcel] * (receiver == "a"))
        return "d" if receiver == "b" else receiver, parcel

    async with cluster_of(tmp_path, (*NAMES, "d"), dial_only="abd") as cluster:
        _meddle(cluster.switches["c"], misdirect)
        (echo := cluster.dial("a", "b")).send(FRAMES)

        await until(lambda: len(answers) > 1)
        assert not echo.opened and not cluster.callers["d"]


async def test_a_node_that_garbles_the_calls_that_it_is_given_keeps_no_link_from_opening(
    tmp_path: Path,
) -> None:
    """It answers them itself, so it is always quicker than a forwarder."""

    def garble(receiver: str, parcel: bytes) -> tuple[str, bytes]:
        return "a", ANSWER_MARK + parcel[1 : 1 + CALL_ID_BYTES] + b"no record of TLS"

    async with cluster_of(tmp_path, (*NAMES, "d"), dial_only="ab") as cluster:
        _meddle(cluster.switches["d"], garble)
        await until(lambda: {"c", "d"} <= set(cluster.switches["a"].trunks.ways_to("b")))
        (echo := cluster.dial("a", "b")).send(FRAMES)

        assert await echo.has_returned(FRAMES)
        assert echo.forwarder == "c"


async def test_only_its_peer_or_its_forwarder_can_end_a_link(tmp_path: Path) -> None:
    """Every way is probed, so each learns the link's id."""
    async with cluster_of(tmp_path, (*NAMES, "d"), dial_only="abd") as cluster:
        (echo := cluster.dial("a", "b")).send(FRAMES)
        assert await echo.has_returned(FRAMES)
        (link_id,), other = cluster.switches["a"]._links, cluster.switches["d"].trunks
        await until(lambda: "c" in other.ways_to("a"))

        other.send("c", "a", GONE_MARK + link_id)
        (after_it := cluster.dial("d", "a")).send(FRAMES)

        assert await after_it.has_returned(FRAMES)
        assert [each.is_open for each in echo.opened] == [True]


@pytest.mark.long
@pytest.mark.untimed
async def test_nothing_is_forwarded_for_a_removed_node(tmp_path: Path) -> None:
    async with cluster_of(tmp_path, dial_only="ab") as cluster:
        forwarder = cluster.switches["c"]
        await until(lambda: "a" in forwarder.trunks.ways_to("a"))

        Credentials(forwarder.credentials.directory).removed.add(["a"])

        await until(lambda: "a" not in forwarder.trunks.ways_to("a"))
        assert "b" in forwarder.trunks.ways_to("b")


async def test_a_removed_node_is_refused_behind_a_forwarder_that_has_not_heard(tmp_path: Path) -> None:
    issue(tmp_path, "b").removed.add(["a"])
    async with cluster_of(tmp_path, dial_only="ab") as cluster:
        (echo := cluster.dial("a", "b")).send(FRAMES[:1])

        await until(lambda: len(echo.opened) > 1)
        assert not echo.frames and not cluster.callers["b"]


@pytest.mark.parametrize("dial_only", ["", "ab"])
async def test_a_certificate_expires_by_the_gateways_date(tmp_path: Path, dial_only: str) -> None:
    """By the clock that all here share, it ended ten days ago."""
    Authority.at(tmp_path).issue(Credentials(tmp_path / "a"), "a", "worker", timedelta(days=-10))
    async with cluster_of(tmp_path, dial_only=dial_only) as cluster:
        clocks = [cluster.switches[name].credentials.clock_ahead_s for name in "bc"]
        clocks[1].publish(str(40 * DAY_S))
        clocks[0].publish(str(9 * DAY_S))
        (echo := cluster.dial("a", "b")).send(FRAMES[:1])
        await until(lambda: len(echo.opened) > 1)
        assert not echo.frames

        clocks[0].publish(str(40 * DAY_S))
        (echo := cluster.dial("a", "b")).send(FRAMES)
        assert await echo.has_returned(FRAMES)


@pytest.mark.long
@pytest.mark.untimed
async def test_a_gateway_forwards_before_every_silent_worker_has_been_tried(tmp_path: Path) -> None:
    """In a pool that is all behind NAT, nobody can reach a worker until then."""
    issue(tmp_path, "b", role="gateway")
    tried = list[asyncio.StreamWriter]()
    with closing(await asyncio.start_server(lambda _, each: tried.append(each), LOOPBACK)) as silent:
        address = f"{LOOPBACK}:{silent.sockets[0].getsockname()[1]}"
        workers = [Node(f"w{number}", "", address) for number in range(60)]
        async with cluster_of(tmp_path, ("b",)) as cluster:
            trunks = cluster.stack.enter_context(closing(Switch(issue(tmp_path, "a"), None))).trunks
            trunks.meet(Node("b", "", cluster.addresses["b"]))
            trunks.know("", Pool(workers, (), datagrams=False))

            await until(lambda: trunks.ways_to("b"))

            assert len(tried) < len(workers)
        for each in tried:
            each.close()


def test_forwarders_are_taken_from_each_site_in_turn() -> None:
    nodes = [Node(name, name[0], "") for name in ("s2", "p1", "s1", "m1", "s3", "m2")]

    assert [node.name for node in in_order(nodes)] == ["m1", "p1", "s1", "m2", "s2", "s3"]
