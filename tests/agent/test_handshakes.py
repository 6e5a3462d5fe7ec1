"""What an event loop reports."""

import asyncio
import gc
import socket
import ssl
import subprocess
import sys

import pytest
import uvloop

from relay.system.logs import report


async def give_up_a_handshake(after_turns: int) -> None:
    ours, theirs = socket.socketpair()
    with theirs:
        theirs.shutdown(socket.SHUT_WR)
        context = ssl.create_default_context()
        task = asyncio.create_task(asyncio.open_connection(sock=ours, ssl=context, server_hostname="peer"))
        for _ in range(after_turns):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


async def lose_a_task(_: int) -> None:
    async def crash() -> None:
        raise ConnectionResetError

    await asyncio.wait([asyncio.create_task(crash())])


@pytest.mark.parametrize(("story", "is_reported"), [(give_up_a_handshake, False), (lose_a_task, True)])
def test_a_task_that_dies_is_reported_and_a_handshake_that_is_given_up_is_not(story, is_reported, caplog):
    async def run() -> None:
        asyncio.get_running_loop().set_exception_handler(report)
        for turns in range(5):
            await story(turns)
        gc.collect()

    uvloop.run(run())
    assert ("never retrieved" in caplog.text) == is_reported


def test_a_node_that_is_stopped_as_it_starts_logs_no_traceback():
    script = "import runpy, typer, signal; typer.Typer = lambda **_: signal.default_int_handler(2, None)"
    script = f"import relay.cli; {script}; runpy.run_module('relay', run_name='__main__')"

    assert subprocess.run([sys.executable, "-c", script], capture_output=True).stderr == b""
