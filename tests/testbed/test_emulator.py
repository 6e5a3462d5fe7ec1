"""The emulator on real sockets. That something was held is shown by a later message overtaking it."""

import asyncio
import random
from collections.abc import AsyncIterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass

import pytest

from relay.system.processes import LOOPBACK, Ports
from relay.testbed.emulator.clock import precise_loop
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.profile import Profile
from relay.transport import tcp

pytestmark = pytest.mark.anyio

PROFILE = Profile(hops_ms=(3, 3), jitter_ms=3, link_mbit_s=400)


@dataclass
class Socket:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def read(self, size: int = -1) -> bytes:
        """So many bytes, or by default all until the close."""
        with suppress(ConnectionResetError):
            return await asyncio.wait_for(
                self.reader.read() if size < 0 else self.reader.readexactly(size), 60
            )
        return b""


class Bench:
    """A `caller` and a `witness` in one city, and a `callee` in another."""

    def __init__(self, stack: ExitStack) -> None:
        self.ports = stack.enter_context(closing(Ports()))
        self.address = f"{LOOPBACK}:{self.ports.reserve()}"
        self.down_address = f"{LOOPBACK}:{self.ports.reserve()}"
        hosts = (
            EmulatedHost("caller", "sydney", None, self.ports.reserve()),
            EmulatedHost("witness", "sydney", None, self.ports.reserve()),
            EmulatedHost("callee", "melbourne", self.address, None),
            EmulatedHost("down", "melbourne", self.down_address, None),
        )
        self.network = Network(Topology(PROFILE, hosts))
        self.proxy = stack.enter_context(closing(Proxy(self.network)))
        self._accepted: asyncio.Queue[Socket] = asyncio.Queue()
        self._stack = stack

    async def start(self) -> None:
        await self.proxy.listen()
        server = await asyncio.start_server(
            lambda *ends: self._accepted.put_nowait(Socket(*ends)), *tcp.split_address(self.address)
        )
        self._stack.callback(server.close)

    async def connect(self, name: str = "caller", address: str | None = None) -> tuple[Socket, Socket]:
        proxy = f"{LOOPBACK}:{self.network.hosts[name].proxy_port}"
        stream = await tcp.connect(address or self.address, proxy)
        near = Socket(*await asyncio.open_connection(sock=stream.socket))
        far = await self._accepted.get()
        for end in (near, far):
            self._stack.callback(end.writer.close)
        return near, far

    async def outlast(self) -> None:
        """Returns after anything sent before, and not held, would have arrived."""
        near, far = await self.connect("witness")
        for sender, receiver in [(near, far), (far, near)] * 3:
            sender.writer.write(b"?")
            await receiver.read(1)


@pytest.fixture
def anyio_backend() -> tuple[str, dict[str, object]]:
    return "asyncio", {"loop_factory": precise_loop}


@pytest.fixture
async def bench() -> AsyncIterator[Bench]:
    with ExitStack() as stack:
        bench = Bench(stack)
        await bench.start()
        yield bench


async def test_bytes_stay_in_order_under_jitter_and_the_close_comes_last(bench: Bench) -> None:
    near, far = await bench.connect()
    data = random.Random(0).randbytes(12 << 20)  # Many windows, so the pipe fills and empties.

    near.writer.write(data)
    near.writer.close()

    assert await far.read() == data


async def test_a_cut_holds_bytes_and_the_close_in_silence_until_it_heals(bench: Bench) -> None:
    near, far = await bench.connect()
    bench.network.cut("caller")
    near.writer.write(b"held")
    near.writer.close()
    first_byte = asyncio.create_task(far.read(1))

    await bench.outlast()
    assert not first_byte.done()

    bench.proxy.heal()
    assert await first_byte + await far.read() == b"held"


async def test_a_one_way_cut_lets_the_other_way_through(bench: Bench) -> None:
    near, far = await bench.connect()
    bench.network.cut("caller", "callee", one_way=True)
    near.writer.write(b"out")
    far.writer.write(b"back")
    outward = asyncio.create_task(far.read(3))

    assert await near.read(4) == b"back"
    await bench.outlast()
    assert not outward.done()

    bench.proxy.heal("caller", "callee")
    assert await outward == b"out"


async def test_a_new_connection_hangs_in_a_cut(bench: Bench) -> None:
    bench.network.cut("callee", "caller", one_way=True)
    connecting = asyncio.create_task(bench.connect())

    await bench.outlast()
    assert not connecting.done()

    bench.proxy.heal()
    near, far = await connecting
    near.writer.write(b"through")
    assert await far.read(7) == b"through"


async def test_a_cut_pushes_back_on_its_sender(bench: Bench) -> None:
    near, _ = await bench.connect()
    bench.network.cut("caller")

    near.writer.write(bytes(32 << 20))
    for _ in range(20):  # Time enough for the line to have carried it all.
        await bench.outlast()

    assert near.writer.transport.get_write_buffer_size() > 16 << 20


async def test_a_reset_ends_one_nodes_connections_and_no_others(bench: Bench) -> None:
    near, far = await bench.connect()
    other_near, other_far = await bench.connect("witness")

    bench.proxy.reset("caller")

    assert (await near.read(), await far.read()) == (b"", b"")
    other_near.writer.write(b"still")
    assert await other_far.read(5) == b"still"


async def test_a_node_that_is_down_refuses(bench: Bench) -> None:
    with pytest.raises(ConnectionRefusedError):
        await bench.connect(address=bench.down_address)


async def test_the_proxy_leads_only_to_the_clusters_nodes(bench: Bench) -> None:
    listening_but_no_node = f"{LOOPBACK}:{bench.network.hosts['witness'].proxy_port}"
    with pytest.raises(ConnectionRefusedError):
        await bench.connect(address=listening_but_no_node)
