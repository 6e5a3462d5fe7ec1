"""Lets a worker that reaches no gateway fetch its layers through another worker, by any path to that one.

Every worker may read the weights, and each piece has a checksum. So the other learns and alters nothing.
"""

import asyncio
import random
from collections.abc import Callable, Sequence
from functools import partial

import msgspec

from relay.cluster.joining.client import NoAnswerError
from relay.cluster.joining.manifest import PIECE_BYTES, Piece
from relay.cluster.joining.replica import CONNECTIONS
from relay.cluster.plan import Peer
from relay.control.host import Host
from relay.transport.connection import CONNECT_TIMEOUT_S, Connection, Redialer

# It begins a request, and no other frame. The reply is the request, a zero and the piece.
MARK = b"\xc1relay piece"
REPLY_S, IDLE_S = 60.0, 5.0
MAX_SERVED = 4 * CONNECTIONS  # Pieces in memory for others, at once.

_requests = msgspec.json.Decoder(tuple[str, int])  # A file's name, and where in it the piece starts.


class PieceExchange:
    def __init__(self, host: Host, name: str, read: Callable[[str, int], bytes]) -> None:
        """`read` blocks, and gives what another has asked for, or nothing."""
        self._host, self._name, self._read = host, name, read
        self._loop = asyncio.get_running_loop()
        self.workers: Sequence[Peer] = ()
        self._link: Redialer | None = None  # One for all, since a port holds few links from any one node.
        self._timer: asyncio.TimerHandle | None = None
        self._awaited: dict[bytes, asyncio.Future[bytes]] = {}  # By request.
        self._served = 0

    def fetch(self, name: str, piece: Piece) -> bytes:
        """From any thread but the loop's. Raises NoAnswerError."""
        if not (others := [each for each in self.workers if each.name != self._name]):
            raise NoAnswerError("no other worker is known")
        request = MARK + msgspec.json.encode((name, piece.start))
        asking = asyncio.run_coroutine_threadsafe(self._ask(request, others), self._loop)
        if not piece.matches(content := asking.result()):
            self._loop.call_soon_threadsafe(self._hang_up)
            raise NoAnswerError("another worker could not pass it on either")
        return content

    async def _ask(self, request: bytes, others: Sequence[Peer]) -> bytes:
        if not self._link:
            peer = random.choice(others)
            self._link = self._host.dial(
                peer.address,
                peer.name,
                datagrams=False,
                on_open=lambda _: self._hang_up_after(REPLY_S),
                on_frame=self._on_reply,
                on_close=lambda _: self._hang_up(),
            )
            self._hang_up_after(CONNECT_TIMEOUT_S)
        elif not self._awaited:
            self._hang_up_after(REPLY_S)
        if request not in self._awaited:
            self._awaited[request] = self._loop.create_future()
            self._link.send(request)
        return await self._awaited[request]

    def _on_reply(self, _: Connection, frame: bytes) -> None:
        request, _zero, content = frame.partition(b"\0")
        if awaited := self._awaited.pop(request, None):
            awaited.set_result(content)
            self._hang_up_after(REPLY_S if self._awaited else IDLE_S)

    def _hang_up_after(self, wait_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_later(wait_s, self._hang_up)

    def _hang_up(self) -> None:
        if self._link:
            self._link.close()
        for awaited in self._awaited.values():
            awaited.set_result(b"")
        self._link, self._awaited = None, {}

    def on_request(self, connection: Connection, request: bytes) -> None:
        try:
            name, start = _requests.decode(request.removeprefix(MARK))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            return connection.refuse(error)
        holder, places = connection.holder, self._served + connection.unsent_bytes // PIECE_BYTES
        if holder.role != "worker" or holder.name in self._host.removed() or places >= MAX_SERVED:
            return connection.abort()
        self._served += 1
        reading = self._loop.run_in_executor(None, self._read, name, start)
        reading.add_done_callback(partial(self._reply, connection, request))

    def _reply(self, connection: Connection, request: bytes, reading: asyncio.Future[bytes]) -> None:
        self._served -= 1
        connection.send(request + b"\0" + reading.result())
