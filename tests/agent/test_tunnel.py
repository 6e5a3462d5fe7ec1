"""The tunnel that carries etcd's peer traffic."""

import asyncio
import gc
import socket
import struct
import time
from contextlib import AsyncExitStack, closing
from types import SimpleNamespace

import pytest
import uvloop

from relay.agent.etcd.tunnel import REDIAL_S, inner_url, tunnel
from relay.cluster.roster import Gateway, Roster
from relay.system.processes import LOOPBACK, Ports
from relay.transport.tls import Credentials

BODY_BYTES = 200_000
TASKS = 4  # The test's, the connection's, and one for each direction.


def knowing(*ports: int) -> SimpleNamespace:
    """The gossiper of the first of these gateways."""
    gateways = {
        str(port): Gateway(1, f"control_server:{port}", f"https://{LOOPBACK}:{port}") for port in ports
    }
    return SimpleNamespace(name=str(ports[0]), roster=Roster(gateways=gateways))


async def dial(proxy: int, port: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader, writer = await asyncio.open_connection(LOOPBACK, proxy)
    target = inner_url(f"https://{LOOPBACK}:{port}").removeprefix("https://")
    writer.write(f"CONNECT {target} HTTP/1.1\r\n\r\n".encode())
    return reader, writer


def test_a_gateway_whose_member_is_not_running_is_seldom_dialled(credentials: Credentials) -> None:
    handshakes = []

    def hang_up(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        handshakes.append(writer)
        writer.close()

    async def keep_dialling(ports: Ports) -> None:
        ours, theirs, proxy = (ports.reserve() for _ in range(3))
        with closing(await asyncio.start_server(hang_up, LOOPBACK, theirs, ssl=credentials.server_context())):
            async with tunnel(credentials, knowing(ours, theirs), LOOPBACK, ports.reserve(), proxy):
                for _ in range(30):
                    reader, writer = await dial(proxy, theirs)
                    with closing(writer):
                        await reader.read()

    began_s = time.monotonic()
    with closing(Ports()) as ports:
        uvloop.run(keep_dialling(ports))

    # The next may be dialled just before the last is known to have failed.
    assert 1 <= len(handshakes) <= 2 * (1 + (time.monotonic() - began_s) / REDIAL_S)


def test_connections_in_turn_share_a_handshake_and_no_byte_until_their_gateway_is_removed(
    credentials: Credentials, monkeypatch
) -> None:
    context, hellos = credentials.server_context(), []
    context.sni_callback = lambda *_: hellos.append(None)
    monkeypatch.setattr(Credentials, "server_context", lambda _: context)

    async def echo_and_say_more(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            writer.write(await reader.readexactly(BODY_BYTES) + b"unread" * 1000)
            await writer.drain()

    async def echoed(proxy: int, port: int, body: bytes) -> bytes:
        reader, writer = await dial(proxy, port)
        with closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(body)
            return await reader.readexactly(len(body))

    async def call_in_turn(ports: Ports) -> None:
        ours, theirs, proxy, etcd = (ports.reserve() for _ in range(4))
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(await asyncio.start_server(echo_and_say_more, LOOPBACK, etcd))
            near, far = knowing(ours, theirs), knowing(theirs, ours)
            await stack.enter_async_context(tunnel(credentials, near, LOOPBACK, ports.reserve(), proxy))
            await stack.enter_async_context(tunnel(credentials, far, LOOPBACK, etcd, ports.reserve()))
            for body in (bytes([number]) * BODY_BYTES for number in range(30)):
                assert await echoed(proxy, theirs, body) == body
            assert len(hellos) < 10
            far.roster = SimpleNamespace(removed={credentials.holder.name})
            with pytest.raises((EOFError, ConnectionError)):
                await echoed(proxy, theirs, body)

    with closing(Ports()) as ports:
        uvloop.run(call_in_turn(ports))


def test_a_connection_to_a_frozen_gateway_is_not_collected_while_it_closes(credentials: Credentials) -> None:
    complaints = []

    async def reset_while_the_other_end_is_frozen(ports: Ports) -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, what: complaints.append(what["message"]))
        ours, theirs, proxy = (ports.reserve() for _ in range(3))
        frozen: asyncio.Queue[asyncio.StreamWriter] = asyncio.Queue()

        def freeze(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            writer.transport.pause_reading()
            frozen.put_nowait(writer)

        with closing(await asyncio.start_server(freeze, LOOPBACK, theirs, ssl=credentials.server_context())):
            async with tunnel(credentials, knowing(ours, theirs), LOOPBACK, ports.reserve(), proxy):
                reader, writer = await dial(proxy, theirs)
                assert b"200" in await reader.readline()
                far = await frozen.get()
                at_once = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, at_once)
                while len(asyncio.all_tasks()) < TASKS:  # noqa: ASYNC110
                    await asyncio.sleep(0)
                writer.transport.abort()
                while len(asyncio.all_tasks()) == TASKS:  # noqa: ASYNC110
                    await asyncio.sleep(0)
                await asyncio.to_thread(int)  # Callbacks that are already due would still hold the task.
                gc.collect()
                assert complaints == []
                far.transport.abort()

    with closing(Ports()) as ports:
        uvloop.run(reset_while_the_other_end_is_frozen(ports))


def test_dials_that_etcd_has_given_up_cost_no_handshake_and_hold_up_no_other(
    credentials: Credentials,
) -> None:
    context, hellos = credentials.server_context(), []
    context.sni_callback = lambda *_: hellos.append(None)

    async def dial_behind_the_dead(ports: Ports) -> None:
        ours, theirs, proxy = (ports.reserve() for _ in range(3))
        target, far = inner_url(f"https://{LOOPBACK}:{theirs}").removeprefix("https://"), []
        with closing(
            await asyncio.start_server(lambda _, end: far.append(end), LOOPBACK, theirs, ssl=context)
        ):
            async with tunnel(credentials, knowing(ours, theirs), LOOPBACK, ports.reserve(), proxy):
                for _ in range(20):
                    with socket.create_connection((LOOPBACK, proxy)) as dead:
                        dead.sendall(f"CONNECT {target} HTTP/1.1\r\n\r\n".encode())
                reader, writer = await dial(proxy, theirs)
                with closing(writer):
                    assert b"200" in await reader.readline()

    with closing(Ports()) as ports:
        uvloop.run(dial_behind_the_dead(ports))

    assert len(hellos) == 1
