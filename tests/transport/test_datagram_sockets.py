"""Links on real sockets, through the emulator: loss, blocked UDP, and a stranger at the port."""

import asyncio
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from dataclasses import dataclass, field
from random import Random

import pytest

from relay.system.processes import LOOPBACK, Ports
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.profile import Profile
from relay.transport.connection import Connection, Dialer, listen
from relay.transport.tls import Credentials
from relay.transport.udp import IS_AVAILABLE

pytestmark = [pytest.mark.anyio, pytest.mark.skipif(not IS_AVAILABLE, reason="only Linux sends datagrams")]

FRAMES = [Random(size).randbytes(size) for size in (0, 10, 1500, 100_000, 3_000_000, 7)] * 3


@pytest.fixture
def anyio_backend() -> tuple[str, dict[str, bool]]:
    return "asyncio", {"use_uvloop": True}


@dataclass
class Echo:
    """A dialer, and what has come back to it from a listener that returns every frame."""

    port: int
    dialer: Dialer
    frames: list[bytes] = field(default_factory=list)

    @property
    def packet_bytes(self) -> int:
        return self.dialer.stats.packet_bytes if self.dialer.stats else 0

    async def returns(self, frames: list[bytes]) -> bool:
        self.frames.clear()
        for frame in frames:
            self.dialer.send(frame)
        await until(lambda: len(self.frames) == len(frames))
        return self.frames == frames


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.005)


@asynccontextmanager
async def echoing(
    credentials: Credentials, profile: Profile | None, host: str = LOOPBACK
) -> AsyncIterator[Echo]:
    async with AsyncExitStack() as stack:
        ports = stack.enter_context(closing(Ports()))
        port, proxy_port, frames = ports.reserve(), ports.reserve(), []
        stack.enter_context(closing(await listen(host, port, credentials, Connection.send, lambda _: None)))
        address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        if profile:
            hosts = (
                EmulatedHost("near", "sydney", None, proxy_port),
                EmulatedHost("far", "melbourne", address, None),
            )
            await stack.enter_context(closing(Proxy(Network(Topology(profile, hosts))))).listen()
        dialer = Dialer(
            address,
            credentials,
            profile and f"{LOOPBACK}:{proxy_port}",
            on_open=lambda _: None,
            on_frame=lambda _, frame: frames.append(frame),
            on_close=lambda _: frames.append(b"closed"),
        )
        yield Echo(port, stack.enter_context(closing(dialer)), frames)


async def test_frames_cross_a_lossy_link_in_datagrams_of_its_size(credentials: Credentials) -> None:
    async with echoing(credentials, Profile(hops_ms=(2, 2), loss_percent=3, mtu_bytes=1400)) as echo:
        await until(lambda: echo.packet_bytes == 1352)

        assert await echo.returns(FRAMES)
        stats = echo.dialer.stats
        assert stats and stats.parity_packets > stats.lost_packets > 0


async def test_frames_cross_a_link_that_passes_no_datagram(credentials: Credentials) -> None:
    async with echoing(credentials, Profile(hops_ms=(2, 2), mtu_bytes=576)) as echo:
        assert await echo.returns(FRAMES)
        assert echo.dialer.stats and echo.dialer.stats.data_packets == 0


@pytest.mark.parametrize("host", [LOOPBACK, "::1"])
async def test_a_flood_of_junk_at_the_port_breaks_nothing(host: str, credentials: Credentials) -> None:
    family, random = socket.AF_INET6 if ":" in host else socket.AF_INET, Random(0)
    try:
        stranger = socket.socket(family, socket.SOCK_DGRAM)
        stranger.bind((host, 0))
    except OSError:
        pytest.skip(f"this machine has no {host}")
    with stranger:
        async with echoing(credentials, None, host) as echo:
            await until(lambda: echo.packet_bytes)
            for _ in range(20):
                for size in (0, 1, 11, 28, 1472, 60_000) * 5:
                    stranger.sendto(random.randbytes(size), (host, echo.port))
                assert await echo.returns(FRAMES[:4])
