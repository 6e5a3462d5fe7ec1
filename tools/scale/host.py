"""A hollow worker's sockets. To gateways it sends all that a real worker does.

What workers send each other does not grow with the cluster, and would be most of a hollow one's cost. So it
has one link, by TCP, to the next stage, with one in three of the heartbeats and no pings.
"""

import time
from typing import Any, Unpack, cast

from relay.control import wire
from relay.control.host import Closable, RealHost
from relay.placement.timing import HEARTBEAT_S
from relay.transport.connection import Callbacks, Connection, OnChange, OnFrame, Priority, Redialer
from relay.transport.tcp import split_address
from relay.transport.tls import Credentials

HEARTBEATS_FOR_ONE = 3


class HollowHost(RealHost):
    def __init__(self, credentials: Credentials, listen: str) -> None:
        super().__init__(credentials, [], datagrams=False, listen_at=split_address(listen))
        self._servers, self._accepted = list[Closable](), set[Connection]()

    def dial(
        self, address: str, name: str | None = None, *, datagrams: bool, **callbacks: Unpack[Callbacks]
    ) -> Redialer:
        on_open = callbacks["on_open"]
        callbacks["on_open"] = lambda connection: on_open(_thinned(connection))
        return super().dial(address, name, datagrams=False, **callbacks)

    async def listen(self, on_frame: OnFrame, on_close: OnChange) -> Closable:
        def heard(connection: Connection, frame: bytes) -> None:
            if connection not in self._accepted:
                self._accepted.add(_thinned(connection) if connection.holder.role == "worker" else connection)
            on_frame(connection, frame)

        def closed(connection: Connection) -> None:
            self._accepted.discard(connection)
            on_close(connection)

        self._servers.append(await super().listen(heard, closed))
        return self

    def close(self) -> None:
        """As when a process ends."""
        while self._servers:
            self._servers.pop().close()
        for connection in list(self._accepted):
            connection.abort()


def _thinned(connection: Connection) -> Connection:
    send, due_s = connection.send_together, 0.0

    def send_some(frames: list[bytes], priority: Priority = Priority.NORMAL) -> None:
        nonlocal due_s
        kind, now_s = wire.kind_of(frames[0]), time.monotonic()
        if kind is not wire.Ping and (kind is not wire.Heartbeat or now_s >= due_s):
            due_s = now_s + (HEARTBEATS_FOR_ONE - 1) * HEARTBEAT_S  # A count would multiply the loop's lag.
            send(frames, priority)

    cast(Any, connection).send_together = send_some
    return connection
