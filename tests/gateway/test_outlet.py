"""An outlet's count, and its closing, over real sockets."""

import asyncio
import os
import shutil
import socket
import ssl
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import pytest
import uvloop

from relay.front.http.outlet import Outlet, OutletContext, limit_slow_readers
from relay.system.processes import LOOPBACK
from relay.transport.tls import trusting
from tools.certificates import issue

pytestmark = pytest.mark.untimed

REPLY = bytes(range(251)) * 4000
UPDATES = 20


@pytest.fixture(params=["plain", "tls"])
def connected(request, tmp_path):
    site, context = issue(tmp_path, "site"), OutletContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site.certificate, site.key)
    # A reply that the transport's own closing had to send would be cut at once.
    tls = {"ssl": context, "ssl_shutdown_timeout": 1e-6} if request.param == "tls" else {}

    def call(address: tuple[str, int]) -> socket.socket:
        client = socket.create_connection(address)
        trust = trusting(site.authority.read_bytes())
        return trust.wrap_socket(client, server_hostname=LOOPBACK) if tls else client

    @asynccontextmanager
    async def connect() -> AsyncIterator[tuple[Outlet, socket.socket]]:
        loop = asyncio.get_running_loop()
        with socket.create_server((LOOPBACK, 0)) as listener:
            limit_slow_readers(listener)
            calling = loop.run_in_executor(None, call, listener.getsockname())
            accepted, _ = await asyncio.to_thread(listener.accept)
        writer = Writer()
        transport, _ = await loop.connect_accepted_socket(lambda: writer, accepted, **tls)
        with await calling as client:
            yield Outlet(transport, writer), client

    return connect


class Writer(asyncio.Protocol):
    """It has nothing to pause."""


def read_all(client: socket.socket) -> bytes:
    parts = []
    with suppress(ssl.SSLError):
        while part := client.recv(2**16):
            parts.append(part)
    return b"".join(parts)


def test_closing_waits_for_the_last_byte(connected):
    async def story() -> None:
        async with connected() as (outlet, client):
            outlet.write(REPLY)
            outlet.close()
            assert not outlet.is_clear.is_set()

            assert await asyncio.to_thread(read_all, client) == REPLY

    uvloop.run(story())


def test_a_client_that_sends_more_after_the_close_still_gets_the_last_byte(connected):
    async def story() -> None:
        async with connected() as (outlet, client):
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)  # Or it would grow to hold all.
            outlet.write(REPLY)
            outlet.close()
            start = b""
            while not outlet.is_clear.is_set():
                start += await asyncio.to_thread(client.recv, 2**12)
            await asyncio.to_thread(client.send, b"a next request")

            assert start + await asyncio.to_thread(read_all, client) == REPLY

    uvloop.run(story())


@pytest.mark.skipif(not shutil.which("openssl"), reason="openssl is not installed")
def test_a_key_update_waits_its_turn_behind_what_is_unsent(tmp_path):
    site, context = issue(tmp_path, "site"), OutletContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site.certificate, site.key)
    writer = Writer()

    async def story(listener: socket.socket, client: subprocess.Popen) -> None:
        accepted, _ = await asyncio.to_thread(listener.accept)
        loop = asyncio.get_running_loop()
        transport, _ = await loop.connect_accepted_socket(lambda: writer, accepted, ssl=context)
        (outlet := Outlet(transport, writer)).write(REPLY * UPDATES)
        whole = 0
        for _ in range(UPDATES):
            os.write(client.stdin.fileno(), b"K\n")  # OpenSSL answers one as it reads the next.
            whole += await asyncio.to_thread(client.stdout.read, len(REPLY)) == REPLY
        outlet.abort()

        assert whole == UPDATES

    with socket.create_server((LOOPBACK, 0)) as listener:
        limit_slow_readers(listener)
        address = f"{LOOPBACK}:{listener.getsockname()[1]}"
        command = ["openssl", "s_client", "-quiet", "-no_ign_eof", "-connect", address]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
            uvloop.run(story(listener, client))


def test_what_it_counts_as_sent_arrives_though_the_rest_is_dropped(connected):
    async def story() -> None:
        async with connected() as (outlet, client):
            outlet.write(REPLY)
            sent_bytes = len(REPLY) - outlet.get_write_buffer_size()
            outlet.abort()

            assert 0 < sent_bytes <= len(await asyncio.to_thread(read_all, client)) < len(REPLY)

    uvloop.run(story())


def test_a_slow_reader_is_served_by_a_process_with_no_descriptor_to_spare(connected, monkeypatch):
    def refuse(_descriptor: int) -> int:
        raise OSError

    async def story() -> None:
        async with connected() as (outlet, client):
            monkeypatch.setattr(os, "dup", refuse)
            outlet.write(REPLY)
            outlet.close()

            assert await asyncio.to_thread(read_all, client) == REPLY
            monkeypatch.undo()

    uvloop.run(story())
