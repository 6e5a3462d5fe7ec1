"""What does it cost a front to send a reply, with TLS and without?

    .venv/bin/python -m experiments.fronts.sending

A real connection and send buffer write to `curl`, on loopback. The figures are this process's own processor
time. No model runs, and making the events is left out.
"""

import asyncio
import socket
import ssl
import time
from functools import partial

import uvicorn
import uvloop
from starlette.types import Receive, Scope, Send
from uvicorn.server import ServerState

from relay.front.http.connections import BoundedConnection
from relay.front.http.outlet import OutletContext, limit_slow_readers
from relay.front.reply.send_buffer import SendBuffer
from relay.gateway.fairness import TenantShares
from relay.system.processes import LOOPBACK, temporary_folder
from tools.certificates import issue

CASES = {"events of 200 B": (200, 30_000), "events of 4 kB": (4000, 10_000), "parts of 1 MB": (10**6, 35)}


async def answer(size_bytes: int, count: int, scope: Scope, _: Receive, send: Send) -> None:
    buffer, part = SendBuffer(send, TenantShares(), "", scope["outlet"]), bytes(size_bytes)
    buffer.open(200, {})
    delivering = asyncio.create_task(buffer.deliver())
    for _number in range(count):
        await asyncio.sleep(0)
        if size_bytes >= 10**6 or not buffer.put_if_clear(part, 0, 1):
            buffer.put(part, 0, 1)
    buffer.close()
    await delivering


async def cost_us(size_bytes: int, count: int, tls: ssl.SSLContext | None) -> float:
    config = uvicorn.Config(partial(answer, size_bytes, count), log_config=None, interface="asgi3")
    limit_slow_readers(listener := socket.create_server((LOOPBACK, 0)))
    connect = partial(BoundedConnection, config, ServerState(), {})
    async with await asyncio.get_running_loop().create_server(connect, sock=listener, ssl=tls):
        url = f"{'https' if tls else 'http'}://{LOOPBACK}:{listener.getsockname()[1]}"
        curl = await asyncio.create_subprocess_exec("curl", "-sk", "--noproxy", "*", "-o", "/dev/null", url)
        began_s = time.process_time()
        assert await curl.wait() == 0
        return (time.process_time() - began_s) / count * 1e6


def main() -> None:
    with temporary_folder("-relay") as folder:
        site, tls = issue(folder, "site"), OutletContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(site.certificate, site.key)
    for name, case in CASES.items():
        plain, secure = (uvloop.run(cost_us(*case, context)) for context in (None, tls))
        print(f"{name}: {plain:.1f} µs each, and {secure:.1f} with TLS")


if __name__ == "__main__":
    main()
