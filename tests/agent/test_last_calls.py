"""What becomes of the calls that a control server holds as it stops."""

import asyncio
import socket
import time

import pytest
from aiohttp import web

from relay.agent.control_server import LAST_REPLIES_S, serving

pytestmark = pytest.mark.anyio


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.mark.parametrize("held_s", [LAST_REPLIES_S / 4, 3600])
async def test_a_held_call_ends_with_no_traceback_when_a_busy_agent_stops(
    held_s: float, caplog: pytest.LogCaptureFixture
) -> None:
    is_held, has_ended, loop = asyncio.Event(), asyncio.Event(), asyncio.get_running_loop()

    async def hold(_: web.Request) -> web.Response:
        is_held.set()
        try:
            await asyncio.sleep(held_s)
        finally:
            has_ended.set()
        return web.Response()

    (app := web.Application()).router.add_get("/", hold)
    async with serving(app) as server:
        ours, theirs = socket.socketpair()
        await loop.connect_accepted_socket(server, theirs)
        _, writer = await asyncio.open_connection(sock=ours)
        writer.write(b"GET / HTTP/1.1\r\nHost: here\r\n\r\n")
        await is_held.wait()
        loop.call_later(LAST_REPLIES_S / 10, time.sleep, LAST_REPLIES_S)  # The agent is busy.
    writer.close()

    assert has_ended.is_set()
    assert not [each for each in caplog.records if each.name.startswith("aiohttp")]
