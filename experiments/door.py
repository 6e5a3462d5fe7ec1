"""What does an agent's port do when more call than it can serve, and what does it keep of those who left?

python -m experiments.door queue [--port PORT] [--hosts 1] [--rate 150]
python -m experiments.door memory [--port PORT] [--connections 3000]
python -m experiments.door flood [--port PORT]
"""

import asyncio
import multiprocessing
import socket
import ssl
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
import typer
import uvloop

from relay.system.processes import LOOPBACK
from relay.transport.door import Door
from relay.transport.tcp import allow_many_connections, listen_on
from relay.transport.tls import Credentials
from tools.certificates import issue

PATIENCE_S, SPAN_S = 2, 5

app = typer.Typer()


class Echo(asyncio.Protocol):
    def connection_made(self, transport) -> None:
        self.data_received = transport.write


async def serve(listener: socket.socket, credentials: Credentials, pass_s: float) -> None:
    Door(listener, credentials.server_context(), Echo, per_holder=100)
    while True:
        time.sleep(pass_s)  # noqa: ASYNC251 - Its other work.
        await asyncio.sleep(0 if pass_s else 1)


@contextmanager
def door(port: int, pass_s: float = 0) -> Iterator[tuple[psutil.Process, Path]]:
    allow_many_connections()
    with tempfile.TemporaryDirectory() as folder, listen_on(LOOPBACK, port) as listener:
        credentials = issue(Path(folder), "door", [LOOPBACK])
        server = multiprocessing.Process(target=lambda: uvloop.run(serve(listener, credentials, pass_s)))
        server.start()
        try:
            yield psutil.Process(server.pid), Path(folder)
        finally:
            server.kill()


async def call(port: int, context: ssl.SSLContext, host: str = LOOPBACK) -> bool:
    with suppress(OSError):
        async with asyncio.timeout(PATIENCE_S):
            reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=context, local_addr=(host, 0))
            writer.write(b"!")
            answer = await reader.read(1)
            writer.transport.abort()
            return bool(answer)
    return False


@app.command()
def queue(port: int = 16000, hosts: int = 1, rate: int = 150) -> None:
    """Passes take 50 ms. `rate` call each second for 15 s, and then 4. Prints the served in each 5 s."""

    async def spans(context: ssl.SSLContext) -> list[str]:
        found = []
        for now_rate in [rate] * 3 + [4] * 3:
            found.append(calls := [])
            began_s = time.monotonic()
            for number in range(SPAN_S * now_rate):
                host = "127.1.{}.{}".format(*divmod(1 + number % hosts, 256))
                calls.append(asyncio.create_task(call(port, context, host)))
                await asyncio.sleep(began_s + (number + 1) / now_rate - time.monotonic())
        return [f"{sum(await asyncio.gather(*calls))}/{len(calls)}" for calls in found]

    with door(port, pass_s=0.05) as (_, folder):
        print("served", *uvloop.run(spans(issue(folder, "caller", [LOOPBACK]).client_context())))


@app.command()
def memory(port: int = 16000, connections: int = 3000) -> None:
    """Each caller has a name of its own, calls once and hangs up."""
    with door(port) as (server, folder):
        for number in range(connections + 1):
            assert uvloop.run(call(port, issue(folder, f"node{number}", [LOOPBACK]).client_context()))
            if number % (connections // 6) == 0:
                print(f"{number}: {server.memory_info().rss / 1e6:.0f} MB, {server.num_fds()} descriptors")


@app.command()
def flood(port: int = 16000, seconds: float = 8) -> None:
    """One host connects as fast as it can. Another has a link already, and makes a new call every 0.1 s."""

    def connect_for_ever() -> None:
        open_sockets = []
        while True:
            open_sockets.append(sock := socket.socket())
            sock.setblocking(False)
            sock.connect_ex((LOOPBACK, port))
            if len(open_sockets) > 2000:
                open_sockets.pop(0).close()

    async def watch(server: psutil.Process, context: ssl.SSLContext) -> None:
        reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=context)
        (flooder := multiprocessing.Process(target=connect_for_ever, daemon=True)).start()
        trips_s, calls, descriptors, ends_s = [], [], 0, time.monotonic() + seconds
        while (began_s := time.monotonic()) < ends_s:
            writer.write(b"!")
            await reader.read(1)
            trips_s.append(time.monotonic() - began_s)
            calls.append(asyncio.create_task(call(port, context, "127.0.0.2")))
            descriptors = max(descriptors, server.num_fds())
            await asyncio.sleep(0.1)
        served = sum(await asyncio.gather(*calls))
        flooder.kill()
        print(f"the link's trip: {1e3 * np.median(trips_s):.1f} ms, at worst {1e3 * max(trips_s):.0f} ms")
        print(f"served {served}/{len(calls)}; at most {descriptors} descriptors")

    with door(port) as (server, folder):
        uvloop.run(watch(server, issue(folder, "caller", [LOOPBACK]).client_context()))


if __name__ == "__main__":
    app()
