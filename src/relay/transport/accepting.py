"""Takes connections from the kernel as they come, and lets them wait where the dead can be told apart.

The kernel's queue is strictly in order. Once it is longer than its callers' patience, a port that works
through it serves only those who have left.
"""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from contextlib import suppress

from relay.transport.strangers import TURN_BYTES, HandshakeQueue

# So that an endless flood cannot hold the loop, accepting may take this share of the time since it last ran.
ACCEPTING_SHARE, MIN_ACCEPTING_S, MAX_ACCEPTING_S = 0.25, 0.001, 0.05
OUT_OF_DESCRIPTORS_S = 0.1


class Acceptor:
    """Empties a listener's queue in each pass of the loop, where uvloop would take one connection."""

    def __init__(self, listener: socket.socket, take: Callable[[socket.socket, str], None]) -> None:
        self._listener, self._take = listener, take
        self._loop = asyncio.get_running_loop()
        self._rest: asyncio.TimerHandle | None = None
        self._ended_s = -math.inf
        listener.setblocking(False)
        self._watch()

    def close(self) -> None:
        if self._rest:
            self._rest.cancel()
        self._loop.remove_reader(self._listener)
        self._listener.close()

    def _watch(self) -> None:
        self._loop.add_reader(self._listener, self._on_readable)

    def _on_readable(self) -> None:
        earned_s = ACCEPTING_SHARE * (time.monotonic() - self._ended_s)
        self._accept_for(min(max(earned_s, MIN_ACCEPTING_S), MAX_ACCEPTING_S))
        self._ended_s = time.monotonic()

    def _accept_for(self, work_s: float) -> None:
        until_s = time.thread_time() + work_s
        while time.thread_time() < until_s:
            try:
                sock, (host, *_) = self._listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:
                self._loop.remove_reader(self._listener)
                self._rest = self._loop.call_later(OUT_OF_DESCRIPTORS_S, self._watch)
                return
            sock.setblocking(False)
            self._take(sock, host)


class Arrival:
    """A connection that waits for its handshake to begin. It has no TLS yet, so it is cheap to drop.

    It is dropped if it hangs up, says nothing for `silent_s`, or has then had no turn for `late_s`.
    """

    def __init__(
        self,
        sock: socket.socket,
        host: str,
        turns: HandshakeQueue,
        silent_s: float,
        late_s: float,
        on_turn: Callable[["Arrival"], None],
        on_leaving: Callable[["Arrival"], None],
    ) -> None:
        self.socket, self.host, self.hello = sock, host, b""
        self._turns, self._late_s, self._on_turn, self._on_leaving = turns, late_s, on_turn, on_leaving
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(silent_s, self.cancel)
        self._loop.add_reader(sock, self._read_hello)

    def cancel(self) -> None:
        self._leave()
        self.socket.close()

    def _read_hello(self) -> None:
        with suppress(BlockingIOError):
            self.hello = self._receive(TURN_BYTES)
            if not self.hello or self._has_hung_up():
                return self.cancel()
            self._timer.cancel()
            self._timer = self._loop.call_later(self._late_s, self.cancel)
            self._loop.add_reader(self.socket, self._on_more)
            self._turns.ask(self.host, self._take_turn)

    def _on_more(self) -> None:
        self._loop.remove_reader(self.socket)
        if self._has_hung_up():
            self.cancel()

    def _take_turn(self) -> None:
        self._leave()
        self._on_turn(self)

    def _leave(self) -> None:
        self._timer.cancel()
        self._loop.remove_reader(self.socket)
        self._turns.cancel(self.host, self._take_turn)
        self._on_leaving(self)

    def _has_hung_up(self) -> bool:
        with suppress(BlockingIOError):
            return not self._receive(1, socket.MSG_PEEK)
        return False

    def _receive(self, size: int, flags: int = 0) -> bytes:
        """Empty once the connection has ended. Raises BlockingIOError."""
        try:
            return self.socket.recv(size, flags)
        except BlockingIOError:
            raise
        except OSError:
            return b""
