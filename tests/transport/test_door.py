"""What strangers can take from the event loop behind a TLS port."""

import asyncio
import socket
import ssl
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest

from relay.processes import LOOPBACK
from relay.transport.door import API_PORT, Door
from relay.transport.strangers import HandshakeQueue
from relay.transport.tcp import listen_on
from relay.transport.tls import Credentials, trusting
from tools.certificates import issue

pytestmark = pytest.mark.anyio

GIVE_UP_S = 60


@pytest.fixture(params=[False, True], ids=["asyncio", "uvloop"])
def anyio_backend(request: pytest.FixtureRequest) -> object:
    return "asyncio", {"use_uvloop": request.param}


@pytest.fixture
def credentials(tmp_path: Path) -> Credentials:
    return issue(tmp_path / "tls", "node", [LOOPBACK])


class Echo(asyncio.Protocol):
    def connection_made(self, transport) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._transport.write(data)


@asynccontextmanager
async def echoing(context: ssl.SSLContext) -> AsyncIterator[int]:
    listener = listen_on(LOOPBACK, 0)
    async with asyncio.timeout(GIVE_UP_S):
        with closing(Door(listener, context, Echo, per_holder=100)):
            yield listener.getsockname()[1]


async def echo(port: int, context: ssl.SSLContext, data: bytes) -> bytes:
    """Empty if the connection is cut."""
    with suppress(OSError, EOFError):
        reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=context)
        with closing(writer):
            writer.write(data)
            return await reader.readexactly(len(data))
    return b""


def client_hello(credentials: Credentials, name: str) -> bytes:
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        credentials.client_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=name).do_handshake()
    return outgoing.read()


async def connected(stack: ExitStack, port: int, hosts: list[str]) -> Iterator[socket.socket]:
    """Once the door has taken them all."""
    socks = [socket.create_connection((LOOPBACK, port), source_address=(host, 0)) for host in hosts]
    for _ in range(2 * len(hosts) + 10):
        await asyncio.sleep(0)
    return map(stack.enter_context, socks)


async def test_a_long_chain_is_not_read(credentials, tmp_path):
    """Even one that begins with a good certificate."""
    (chain := tmp_path / "chain.pem").write_bytes(credentials.certificate.read_bytes() * 100)
    long_winded = trusting(credentials.authority.read_bytes())
    long_winded.load_cert_chain(chain, credentials.key)

    async with echoing(credentials.server_context()) as port:
        assert await echo(port, long_winded, b"hello") == b""
        assert await echo(port, credentials.client_context(), bytes(2**20)) == bytes(2**20)


async def test_handshakes_run_one_at_a_time_and_a_busy_host_holds_up_no_other(credentials):
    context, greeted, most_in_a_pass = credentials.server_context(), [], 0
    context.sni_callback = lambda _tls, name, _context: greeted.append(name)
    hosts = [LOOPBACK] * 30 + ["127.0.0.2"]
    hellos = [client_hello(credentials, "busy" if host == LOOPBACK else "other") for host in hosts]

    async with echoing(context) as port:
        with ExitStack() as stack:
            for sock, hello in zip(await connected(stack, port, hosts), hellos, strict=True):
                sock.sendall(hello)
            while (before := len(greeted)) < len(hosts):
                await asyncio.sleep(0)
                most_in_a_pass = max(most_in_a_pass, len(greeted) - before)

    assert most_in_a_pass <= 2  # A timer's turn may fall in the same pass as the next.
    assert greeted.index("other") <= 2


async def test_a_caller_that_hangs_up_as_it_waits_gets_no_handshake(credentials):
    context, greeted = credentials.server_context(), []
    context.sni_callback = lambda _tls, name, _context: greeted.append(name)

    async with echoing(context) as port:
        with ExitStack() as stack:
            *leaving, staying = await connected(stack, port, [LOOPBACK] * 31)
            for sock in leaving:
                sock.sendall(client_hello(credentials, "gone"))
                sock.close()
            staying.sendall(client_hello(credentials, "there"))
            while "there" not in greeted:  # noqa: ASYNC110
                await asyncio.sleep(0)

    assert greeted.count("gone") <= 5


async def test_a_handshake_that_has_begun_goes_first_and_one_that_is_late_goes_last():
    queue, order = HandshakeQueue(share=1, late_s=GIVE_UP_S), asyncio.Queue()
    with patch.object(queue, "_late_s", -1):
        queue.ask("a", partial(order.put_nowait, "late"))
    queue.ask("b", partial(order.put_nowait, "new"))
    queue.ask_for_second(partial(order.put_nowait, "begun"))

    assert [await order.get() for _ in range(3)] == ["begun", "new", "late"]


async def test_a_caller_with_no_certificate_may_ask_a_little_and_no_more(credentials):
    anonymous = trusting(credentials.authority.read_bytes())

    async with echoing(credentials.server_context(clients=credentials.authority)) as port:
        assert await echo(port, anonymous, bytes(20_000)) == bytes(20_000)
        assert await echo(port, anonymous, bytes(2**20)) == b""


class SlowMachine(asyncio.SelectorEventLoop):
    lost_s = 0.0

    def time(self) -> float:
        return self.lost_s  # Nothing else takes any time.

    def call_later(self, delay, callback, *args, context=None):
        return super().call_later(delay if delay > 1 else 0, callback, *args, context=context)


def test_a_burst_of_clients_is_not_dropped_for_the_time_that_their_own_handshakes_take(credentials):
    """1,000 with a large RSA key take this long."""
    context, loop, clients = credentials.server_context(), SlowMachine(), 20
    context.sni_callback = lambda *_: setattr(loop, "lost_s", loop.lost_s + 30 / clients)

    async def burst() -> list[bytes]:
        listener = listen_on(LOOPBACK, 0)
        with closing(Door(listener, context, Echo, per_holder=clients, policy=API_PORT)):
            port = listener.getsockname()[1]
            return await asyncio.gather(
                *(echo(port, credentials.client_context(), b"hi") for _ in range(clients))
            )

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        assert runner.run(burst()) == [b"hi"] * clients


async def test_a_large_hello_that_comes_with_its_connection_is_answered(credentials):
    """A browser's is over one turn's bytes, if it resumes a session with a post-quantum key."""
    context, hello = credentials.client_context(), ssl.MemoryBIO()
    context.set_alpn_protocols(["x" * 200] * 12)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello).do_handshake()

    async with echoing(credentials.server_context()) as port:
        with socket.create_connection((LOOPBACK, port)) as sock:
            sock.sendall(hello.read())
            sock.setblocking(False)

            assert await asyncio.get_running_loop().sock_recv(sock, 1) == b"\x16"  # A record of a handshake.
