"""A node's calls over HTTP fail only in ways that their callers handle."""

import socket
import struct
import threading
from contextlib import suppress

import httpx
import pytest
import uvloop

from relay.transport.http_client import AsyncClient

CALLS = 200  # Without the fix, about one in seven raised an AttributeError.


def reset_each_connection(server: socket.socket) -> None:
    with suppress(OSError):
        while True:
            with server.accept()[0] as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def test_a_connection_that_is_reset_as_it_opens_is_a_transport_error():
    async def call(port: int) -> None:
        async with AsyncClient(trust_env=False) as http:
            for _ in range(CALLS):
                with pytest.raises(httpx.TransportError):
                    await http.get(f"http://127.0.0.1:{port}/health")

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=reset_each_connection, args=(server,), daemon=True).start()
        uvloop.run(call(server.getsockname()[1]))
        server.shutdown(socket.SHUT_RDWR)
