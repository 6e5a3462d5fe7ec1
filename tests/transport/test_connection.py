"""Real sockets on the event loop that the nodes use: who gets in, and what happens at each limit."""

import asyncio
import ssl
import struct
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from pathlib import Path

import pytest

from relay.transport.connection import (
    MAX_FRAME_BYTES,
    MAX_QUEUED_FRAMES,
    MAX_UNSENT_BYTES,
    Connection,
    Dialer,
    listen,
)
from relay.transport.frames import header
from relay.transport.tls import Credentials, CredentialsError
from tools.certificates import issue

pytestmark = pytest.mark.anyio

HOST = "127.0.0.1"
KNOCK = header(b"knock") + b"knock"


class Inbox:
    """What one side's callbacks were told, in order."""

    def __init__(self) -> None:
        self.events: asyncio.Queue[bytes | str] = asyncio.Queue()
        self.connections: list[Connection] = []
        self.port = 0

    def on_frame(self, connection: Connection, frame: bytes) -> None:
        self.connections.append(connection)
        self.events.put_nowait(frame)

    def on_close(self, _: Connection) -> None:
        self.events.put_nowait("closed")

    async def take(self, count: int) -> list[bytes | str]:
        async with asyncio.timeout(60):
            return [await self.events.get() for _ in range(count)]

    def dial(self, port: int, credentials: Credentials) -> Dialer:
        return Dialer(
            f"{HOST}:{port}",
            credentials,
            None,
            on_open=lambda connection: connection.send(b"hello"),
            on_frame=self.on_frame,
            on_close=self.on_close,
        )


@pytest.fixture
def anyio_backend() -> tuple[str, dict[str, bool]]:
    return "asyncio", {"use_uvloop": True}


@pytest.fixture
async def server(credentials: Credentials) -> AsyncIterator[Inbox]:
    inbox = Inbox()
    with closing(await listen(HOST, 0, credentials, inbox.on_frame, inbox.on_close)) as listener:
        inbox.port = listener.sockets[0].getsockname()[1]
        yield inbox


async def answer_to(data: bytes, port: int, context: ssl.SSLContext | None) -> bytes:
    """All that the server says before it hangs up, which it must."""
    with suppress(ssl.SSLError, ConnectionError):
        reader, writer = await asyncio.open_connection(HOST, port, ssl=context)
        with closing(writer):
            writer.write(data)
            return await asyncio.wait_for(reader.read(), 60)
    return b""


async def test_the_greeting_goes_first_and_frames_of_any_size_follow_in_order(
    server: Inbox, credentials: Credentials
) -> None:
    frames = [b"", b"small", bytes(range(256)) * 20_000, b"last"]
    client = Inbox()
    with closing(client.dial(server.port, credentials)) as dialer:
        for frame in frames:
            dialer.send(frame)
        assert await server.take(5) == [b"hello", *frames]

        server.connections[0].send(b"reply")
        assert await client.take(1) == [b"reply"]


async def test_a_dialer_comes_back_and_greets_again_whoever_ended_the_connection(
    server: Inbox, credentials: Credentials
) -> None:
    client = Inbox()
    with closing(client.dial(server.port, credentials)) as dialer:
        assert await server.take(1) == [b"hello"]
        dialer.reset()
        assert set(await server.take(2)) == {"closed", b"hello"}
        server.connections[-1].close()
        assert set(await server.take(2)) == {"closed", b"hello"}
        assert await client.take(2) == ["closed", "closed"]


async def test_a_dialer_that_is_not_connected_keeps_only_its_newest_frames(
    server: Inbox, credentials: Credentials
) -> None:
    frames = [b"%d" % number for number in range(MAX_QUEUED_FRAMES + 10)]
    with closing(Inbox().dial(server.port, credentials)) as dialer:
        for frame in frames:
            dialer.send(frame)
        assert await server.take(1 + MAX_QUEUED_FRAMES) == [b"hello", *frames[10:]]


async def test_a_frame_over_the_limit_ends_the_connection(server: Inbox, credentials: Credentials) -> None:
    await answer_to(struct.pack("!I", MAX_FRAME_BYTES + 1), server.port, credentials.client_context())
    assert await server.take(1) == ["closed"]


async def test_a_peer_that_does_not_read_is_dropped(server: Inbox, credentials: Credentials) -> None:
    _, writer = await asyncio.open_connection(HOST, server.port, ssl=credentials.client_context())
    with closing(writer):
        writer.write(KNOCK)
        await server.take(1)
        frame = bytes(1 << 20)
        for _ in range(2 * MAX_UNSENT_BYTES // len(frame)):
            server.connections[0].send(frame)
            assert server.connections[0].unsent_bytes < MAX_UNSENT_BYTES + len(frame)
        assert await server.take(1) == ["closed"]


@pytest.mark.parametrize("stranger", ["plaintext", "no certificate", "another authority", "TLS 1.2"])
async def test_a_stranger_gets_nothing_and_is_not_heard(
    stranger: str, server: Inbox, credentials: Credentials, tmp_path: Path
) -> None:
    context = ssl.create_default_context(cafile=credentials.authority)
    if stranger == "another authority":
        theirs = issue(tmp_path, "node")
        context.load_cert_chain(theirs.certificate, theirs.key)
    elif stranger == "TLS 1.2":
        context.load_cert_chain(credentials.certificate, credentials.key)
        context.maximum_version = ssl.TLSVersion.TLSv1_2

    assert await answer_to(KNOCK * 10, server.port, None if stranger == "plaintext" else context) == b""

    with closing(Inbox().dial(server.port, credentials)):
        assert await server.take(1) == [b"hello"]


async def test_we_do_not_talk_to_a_server_of_another_authority(server: Inbox, tmp_path: Path) -> None:
    with pytest.raises(ssl.SSLCertVerificationError):
        await asyncio.open_connection(HOST, server.port, ssl=issue(tmp_path, "node").client_context())


def test_a_folder_without_certificates_says_how_to_get_them(tmp_path: Path) -> None:
    with pytest.raises(CredentialsError, match="relay join"):
        Credentials.load(tmp_path)
