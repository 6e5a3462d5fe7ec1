"""What a connection still owes its client, and how many that owe nothing more a front keeps."""

import asyncio
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager

import pytest
import uvicorn
import uvloop
from uvicorn.server import ServerState

from relay.front.http import connections
from relay.front.http.connections import MAX_HEAD_BYTES, BoundedConnection
from relay.system.processes import LOOPBACK

pytestmark = pytest.mark.untimed

REPLY = bytes(12_000)  # The kernel takes it at once, and a client's small window does not.
GIVE_UP_S = 120
GET = b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n"


class Port:
    """Every reply begins at once, and ends when the test says."""

    def __init__(self) -> None:
        self.state, self.may_end, self.begun, self.ended = ServerState(), asyncio.Event(), 0, 0

    async def answer(self, _scope, _receive, send) -> None:
        headers = [(b"content-length", b"%d" % len(REPLY))]
        await send({"type": "http.response.start", "status": 200, "headers": headers})
        self.begun += 1
        await self.may_end.wait()
        await send({"type": "http.response.body", "body": REPLY})
        self.ended += 1


@asynccontextmanager
async def serving(port: Port) -> AsyncIterator[Callable[[bytes], socket.socket]]:
    """Yields what sends a request on a new connection."""

    def ask(request: bytes) -> socket.socket:
        client = clients.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        client.connect(server.sockets[0].getsockname())
        client.sendall(request)
        return client

    config = uvicorn.Config(port.answer, interface="asgi3", ws="none", log_config=None)
    loop = asyncio.get_running_loop()
    async with await loop.create_server(
        lambda: BoundedConnection(config, port.state, {}), LOOPBACK
    ) as server:
        with ExitStack() as clients:
            yield ask
        await until(lambda: not port.state.connections)


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(GIVE_UP_S):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


async def body_on(client: socket.socket) -> bytes:
    with client.makefile("rb") as file:
        return (await asyncio.to_thread(file.read)).partition(b"\r\n\r\n")[2]


def test_closing_connections_count_as_idle_and_the_evicted_still_get_their_replies(monkeypatch):
    monkeypatch.setattr(connections, "MAX_IDLE_CONNECTIONS", 2)
    monkeypatch.setattr(BoundedConnection, "_idle", {})

    async def story() -> None:
        async with serving(port := Port()) as ask:
            port.may_end.set()
            clients = []
            for _ in range(6):
                clients.append(ask(b"GET / HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n"))
                await until(lambda: port.ended == len(clients))

            await until(lambda: len(port.state.connections) <= 2)
            assert await asyncio.gather(*map(body_on, clients)) == [REPLY] * 6

    uvloop.run(story())


def test_a_reply_is_still_owed_once_its_client_has_sent_the_next_request():
    async def story() -> None:
        async with serving(port := Port()) as ask:
            port.may_end.set()
            client = ask(GET)
            await until(lambda: port.ended)
            (connection,) = port.state.connections
            first = connection.cycle

            client.sendall(GET)
            await until(lambda: port.begun == 2)

            assert connection.cycle is not first and connection.is_delivering(first)

    uvloop.run(story())


def test_a_large_pipelined_request_does_not_cut_the_reply_before_it():
    async def story() -> None:
        async with serving(port := Port()) as ask:
            client = ask(GET)
            await until(lambda: port.begun)
            (connection,) = port.state.connections

            connection.data_received(GET + bytes(2 * MAX_HEAD_BYTES))
            port.may_end.set()

            assert await body_on(client) == REPLY

    uvloop.run(story())
