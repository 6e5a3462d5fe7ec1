"""What strangers can take from the event loop behind a TLS port."""

import asyncio
import gc
import select
import socket
import ssl
import weakref
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from functools import partial
from pathlib import Path

import psutil
import pytest

from relay.system.processes import LOOPBACK
from relay.transport.door import AGENTS_PORT, API_PORT, Door, Policy
from relay.transport.strangers import HandshakeQueue
from relay.transport.tcp import listen_on
from relay.transport.tls import Credentials, trusting
from tools.certificates import issue

pytestmark = pytest.mark.anyio

GIVE_UP_S = 60
PATIENT = AGENTS_PORT._replace(late_s=GIVE_UP_S)  # So that a busy machine makes nobody late.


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
async def echoing(context: ssl.SSLContext, policy: Policy = PATIENT) -> AsyncIterator[int]:
    listener = listen_on(LOOPBACK, 0)
    async with asyncio.timeout(GIVE_UP_S):
        with closing(Door(listener, context, Echo, per_holder=100, policy=policy)):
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


class Clock(asyncio.SelectorEventLoop):
    """Stands still until it is moved."""

    now_s = 0.0

    def time(self) -> float:
        return self.now_s

    def call_later(self, delay, callback, *args, context=None):
        return super().call_later(delay if delay > 1 else 0, callback, *args, context=context)


def test_begun_handshakes_go_first_then_fresh_hosts_in_turn_and_last_the_stale_newest_first():
    loop = Clock()

    async def order_of_turns() -> list[str]:
        queue, order = HandshakeQueue(share=1, fresh_s=1), asyncio.Queue()
        asked = {"a0": 0, "b0": 1, "c0": 5, "c1": 5.1, "d0": 5.2}  # The host is the letter.
        for name, loop.now_s in asked.items():
            queue.ask(name[0], partial(order.put_nowait, name))
        queue.ask_for_earned(partial(order.put_nowait, "begun"))
        return [await order.get() for _ in range(len(asked) + 1)]

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        assert runner.run(order_of_turns()) == ["begun", "c1", "d0", "c0", "b0", "a0"]


def said_hello(port: int, hello: bytes) -> socket.socket:
    """Without a pass of the loop, so it is left in the kernel's queue."""
    sock = socket.create_connection((LOOPBACK, port))
    sock.sendall(hello)
    sock.setblocking(False)
    return sock


async def test_the_dead_in_the_kernels_queue_get_no_handshake_and_the_newest_of_the_living_is_first(
    credentials,
):
    context, greeted = credentials.server_context(), asyncio.Queue()
    context.sni_callback = lambda _tls, name, _context: greeted.put_nowait(name)

    async with echoing(context) as port:
        with ExitStack() as stack:
            for name in [*["gone"] * 40, *["old"] * 20, "newest", *["gone"] * 5]:
                sock = stack.enter_context(said_hello(port, client_hello(credentials, name)))
                if name == "gone":
                    sock.close()

            assert [await greeted.get() for _ in range(21)] == ["newest", *["old"] * 20]


def test_callers_that_are_late_or_silent_are_dropped_with_no_handshake(credentials):
    loop, callers = Clock(), 30

    async def first_bytes() -> list[bytes]:
        listener = listen_on(LOOPBACK, 0)
        port, hello = listener.getsockname()[1], client_hello(credentials, "late")
        with closing(Door(listener, credentials.server_context(), Echo)), ExitStack() as stack:
            socks = [stack.enter_context(said_hello(port, each)) for each in [b"", *[hello] * callers]]
            while not select.select(socks, [], [], 0)[0]:  # noqa: ASYNC110
                await asyncio.sleep(0)
            loop.now_s += AGENTS_PORT.late_s
            answers = [await loop.sock_recv(sock, 1) for sock in socks[1:]]
            loop.now_s += AGENTS_PORT.handshake_s
            return [await loop.sock_recv(socks[0], 1), *answers]

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        silent, *answers = runner.run(first_bytes())

    assert silent == b""
    assert answers[:20] == [b""] * 20
    assert answers[-1] == b"\x16"  # A record of a handshake.


async def test_a_flood_keeps_to_the_strangers_places_and_cuts_short_no_handshake(credentials):
    context, has_begun, places = credentials.server_context(), asyncio.Event(), 8
    context.sni_callback = lambda *_: has_begun.set()
    client = credentials.client_context()

    async with echoing(context, PATIENT._replace(max_strangers=places)) as port:
        with ExitStack() as stack:
            opening = asyncio.open_connection(LOOPBACK, port, ssl=client, server_hostname="node")
            call = asyncio.create_task(opening)
            await has_begun.wait()
            flood = [stack.enter_context(said_hello(port, b"")) for _ in range(50)]
            before = psutil.Process().num_fds()
            await asyncio.get_running_loop().sock_recv(flood[-places - 1], 1)
            assert psutil.Process().num_fds() - before <= places

            reader, writer = await call
            with closing(writer):
                writer.write(b"hi")
                assert await reader.readexactly(2) == b"hi"


async def test_nothing_is_kept_of_a_connection_that_has_closed(credentials):
    ends, sessions, listener = asyncio.Queue(), weakref.WeakSet(), listen_on(LOOPBACK, 0)

    class Noted(Echo):
        def connection_made(self, transport) -> None:
            super().connection_made(transport)
            sessions.add(transport.get_extra_info("ssl_object"))

        def connection_lost(self, exc) -> None:
            ends.put_nowait(len(sessions))

    with closing(Door(listener, credentials.server_context(), Noted, per_holder=100, policy=PATIENT)):
        assert await echo(listener.getsockname()[1], credentials.client_context(), b"hi") == b"hi"
        assert await ends.get() == 1
        await asyncio.to_thread(int)  # Callbacks that are already due would still hold it.
        gc.collect()

        assert not sessions


async def test_a_caller_with_no_certificate_may_ask_a_little_and_no_more(credentials):
    anonymous = trusting(credentials.authority.read_bytes())

    async with echoing(credentials.server_context(clients=credentials.authority)) as port:
        assert await echo(port, anonymous, bytes(20_000)) == bytes(20_000)
        assert await echo(port, anonymous, bytes(2**20)) == b""


def test_a_burst_of_clients_is_not_dropped_for_the_time_that_their_own_handshakes_take(credentials):
    """1,000 with a large RSA key take this long."""
    context, loop, clients = credentials.server_context(), Clock(), 20
    context.sni_callback = lambda *_: setattr(loop, "now_s", loop.now_s + 30 / clients)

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
