"""A front's port, without TLS. It does nothing for a caller who has hung up while waiting to be served."""

import asyncio
import select
import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from relay.transport.accepting import Acceptor

OPENED_A_PASS = 16  # Each is a request's work in a later pass, and streams must have their turns.
MAX_WAITING = 4096  # Beyond this the oldest is dropped.
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)  # Only Linux tells of an end behind unread bytes.


class PlainPort:
    def __init__(self, listener: socket.socket, make_protocol: Callable[[], asyncio.Protocol]) -> None:
        self._make_protocol, self._loop = make_protocol, asyncio.get_running_loop()
        self._waiting, self._opening = deque[socket.socket](), set[asyncio.Task[None]]()
        self._acceptor = Acceptor(listener, self._take)

    def close(self) -> None:
        self._acceptor.close()
        while self._waiting:
            self._waiting.pop().close()

    def _take(self, sock: socket.socket, _host: str) -> None:
        if not self._waiting:
            self._loop.call_soon(self._open_some)
        self._waiting.append(sock)
        if len(self._waiting) > MAX_WAITING:
            self._waiting.popleft().close()

    def _open_some(self) -> None:
        left = OPENED_A_PASS
        while self._waiting and left:
            if _has_hung_up(sock := self._waiting.popleft()):
                sock.close()
            else:
                self._opening.add(task := self._loop.create_task(self._open(sock)))
                task.add_done_callback(self._opening.discard)
                left -= 1
        if self._waiting:
            self._loop.call_soon(self._open_some)

    async def _open(self, sock: socket.socket) -> None:
        with suppress(OSError):
            await self._loop.connect_accepted_socket(self._make_protocol, sock)


def _has_hung_up(sock: socket.socket) -> bool:
    (poll := select.poll()).register(sock, _HUNG_UP)
    return bool(poll.poll(0))
