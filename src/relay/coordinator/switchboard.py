"""A coordinator's one port, for fronts and workers. Each link is handed to the pool that it names."""

from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, closing, contextmanager
from typing import NamedTuple

from relay.cluster.protocols import EDITION
from relay.control.host import Host
from relay.coordinator.fronts import Fronts
from relay.coordinator.workers import Workers, record_in
from relay.gateway.channel import FROM_FRONT, decode
from relay.gateway.protocol.messages import Hello
from relay.ring.messages import ProtocolError
from relay.transport.connection import Connection


class _Pool(NamedTuple):
    workers: Workers
    fronts: Fronts | None


class Switchboard:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._pools: dict[str, _Pool] = {}
        self._links: dict[Connection, Fronts | Workers] = {}

    @asynccontextmanager
    async def listening(self) -> AsyncIterator[None]:
        with closing(await self._host.listen(self._on_frame, self._on_close)):
            yield

    @contextmanager
    def connecting(self, pool: str, workers: Workers, fronts: Fronts | None) -> Iterator[None]:
        self._pools[pool] = _Pool(workers, fronts)
        try:
            yield
        finally:
            del self._pools[pool]

    def _on_frame(self, connection: Connection, frame: bytes) -> None:
        try:
            if owner := self._links.get(connection) or self._greet(connection, frame):
                owner.on_frame(connection, frame)
        except ProtocolError as error:
            connection.refuse(error)

    def _greet(self, connection: Connection, frame: bytes) -> Fronts | Workers | None:
        """A node may hear of a pool before its coordinator has opened it, and then goes on saying hello."""
        holder = connection.holder
        if holder.role == "worker":
            record = record_in(frame)
            if record.edition == EDITION and record.pool in self._pools:
                self._links[connection] = self._pools[record.pool].workers
            return self._links.get(connection)
        if holder.role != "front":
            raise ProtocolError(f"{holder.name} is no front")
        if holder.name in self._host.removed():
            raise ProtocolError(f"{holder.name} has been removed from the cluster")
        if not isinstance(hello := next(iter(decode(FROM_FRONT, frame)), None), Hello):
            raise ProtocolError("the first message must say who is calling")
        if fronts := self._pools[hello.pool].fronts if hello.pool in self._pools else None:
            fronts.greet(connection, hello)
            self._links[connection] = fronts
        return fronts

    def _on_close(self, connection: Connection) -> None:
        if owner := self._links.pop(connection, None):
            owner.on_close(connection)
