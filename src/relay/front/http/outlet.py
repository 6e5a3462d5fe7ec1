"""The way out of one HTTP connection, and the only place where its bytes wait for the kernel.

A byte has been *sent* once the kernel has it, since the kernel delivers it even if this process is killed.
The event loop's transports cannot say when that is: under TLS one buffer hides behind another, and both are
dropped soon after a close. So an outlet encrypts and writes for itself, and leaves them only the reading.

What must always hold: closing loses no byte that was written, and neither does an exit that follows `leave`.
"""

import asyncio
import fcntl
import os
import socket
import ssl
import subprocess
import termios
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import structlog

from relay.transport.tcp import TCP_NOTSENT_LOWAT

DEAF_CLIENT_MS = 120_000  # A client that takes none of its reply for this long is dropped.
# The kernel would take megabytes for a slow reader, and then have no room for an ending.
KERNEL_UNSENT_BYTES = 64 * 2**10
TLS_RECORD_BYTES = 16 * 2**10
RETRY_S, LONGEST_LOOK_S = 0.05, 5.0
_MOST = 2**31 - 1  # Of a socket's option. The kernel lowers it to what it allows.

log = structlog.get_logger()


def limit_slow_readers(listener: socket.socket) -> None:
    """Every connection that it accepts has the same limits."""
    with suppress(AttributeError, OSError):  # This kernel lacks an option.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAF_CLIENT_MS)
        listener.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)


class _Session(ssl.SSLObject):
    ciphertext: ssl.MemoryBIO
    outlet: Callable[[], "Outlet | None"] = staticmethod(lambda: None)  # A weak reference.

    def read(self, *args: Any) -> Any:
        """Reading makes records too, as in a key update. The transport would send them out of turn."""
        try:
            return super().read(*args)
        finally:
            if self.ciphertext.pending and (outlet := self.outlet()):
                outlet.send(self.ciphertext.read())


class OutletContext(ssl.SSLContext):
    """Its sessions have their `ciphertext`, so that an outlet can take it."""

    sslobject_class = _Session

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *args: Any, **named: Any) -> Any:
        session: Any = super().wrap_bio(incoming, outgoing, *args, **named)
        session.ciphertext = outgoing
        return session


class Outlet(asyncio.Transport):
    """It pauses its protocol's writing for exactly as long as a byte is unsent."""

    def __init__(self, transport: asyncio.Transport, protocol: asyncio.BaseProtocol) -> None:
        self._transport, self._loop = transport, asyncio.get_running_loop()
        self._protocol = weakref.proxy(protocol)  # It refers to us, and a cycle would wait for the collector.
        self._tls = transport.get_extra_info("ssl_object")
        if self._tls:
            self._tls.outlet = weakref.ref(self)
        self._descriptor: int = transport.get_extra_info("socket").fileno()  # Ours until it is closing.
        self._watched: int | None = (
            None  # A copy of that, since the loop lets only a transport watch its own.
        )
        self._unsent = bytearray()
        self._is_closing = self._is_leaving = False
        self._may_linger, self._look_s = True, RETRY_S  # Once it is closing.
        self.is_clear = asyncio.Event()  # No byte waits, or none is waited for.
        self.is_clear.set()

    def get_extra_info(self, name: str, default: object = None) -> Any:
        return self._transport.get_extra_info(name, default)

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def get_write_buffer_size(self) -> int:
        """No fewer than the bytes that a client would lack if we were killed now."""
        unreadable = TLS_RECORD_BYTES if self._tls and self._unsent else 0  # A part of a record is of no use.
        return len(self._unsent) + unreadable

    def is_on_its_way(self) -> bool:
        """Whether the kernel holds bytes that the client has yet to acknowledge."""
        if self._transport.is_closing():
            return False
        try:
            return any(fcntl.ioctl(self._descriptor, termios.TIOCOUTQ, bytes(4)))
        except OSError:  # This kernel does not say.
            return False

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self.is_closing() or not data:
            return
        if self._tls:
            try:
                self._tls.write(data)
            except ssl.SSLError:
                return self.abort()
            data = self._tls.ciphertext.read()
        self.send(data)

    def send(self, data: bytes | bytearray | memoryview) -> None:
        """As it is, after all that waits."""
        if self.is_closing():
            return
        sent_bytes = 0 if self._unsent else self._give_to_kernel(data)
        if sent_bytes < len(data):
            self._unsent += data[sent_bytes:]
            self._flush()

    def write_chunk(self, part: bytes) -> bool:
        """More of a streamed reply, past ASGI's layers. False, having taken none, if it must wait."""
        if self._unsent:
            return False
        self.write(b"%x\r\n%b\r\n" % (len(part), part))
        return True

    def close(self) -> None:
        if self._tls and not self.is_closing():
            with suppress(ssl.SSLError):  # It would wait for the client's own goodbye.
                self._tls.unwrap()
            self._unsent += self._tls.ciphertext.read()
        self._is_closing = True
        self._flush()

    def evict(self) -> None:
        """Close, and free the descriptor once the kernel has all. The kernel goes on sending that."""
        self._may_linger = False
        self.close()

    def abort(self) -> None:
        self._transport.abort()
        self.on_lost()

    def on_lost(self) -> None:
        self._unsent.clear()
        self._stop_watching()
        self._tell_protocol()

    def leave(self) -> None:
        """The process is about to exit, so from now on nothing waits for the client."""
        self._is_leaving, self._may_linger = True, False
        self._flush()

    def _give_to_kernel(self, data: bytes | bytearray | memoryview) -> int:
        """Returns how many of its bytes are done with."""
        try:
            return os.write(self._descriptor, data)
        except BlockingIOError:
            return 0
        except OSError:
            self._transport.abort()
            return len(data)

    def _flush(self) -> None:
        if self._transport.is_closing():
            return self.on_lost()
        if self._unsent:
            del self._unsent[: self._give_to_kernel(self._unsent)]
        if self._unsent and self._is_closing and self._is_leaving:
            return self._hand_over()
        if self._unsent:
            self._watch()
        else:
            self._stop_watching()
            if self._is_closing:
                self._close_once_received()
        self._tell_protocol()

    def _close_once_received(self) -> None:
        """A closed socket drops what it still holds if the client sends anything, such as a next request."""
        if self._may_linger and self.is_on_its_way():
            with suppress(OSError), self.get_extra_info("socket").dup() as connection:
                connection.shutdown(socket.SHUT_WR)  # It fails if the client has gone.
                self._loop.call_later(self._look_s, self._flush)
                self._look_s = min(2 * self._look_s, LONGEST_LOOK_S)
                return
        self._transport.close()

    def _tell_protocol(self) -> None:
        must_wait = bool(self._unsent) and not self._is_leaving
        if must_wait and self.is_clear.is_set():
            self.is_clear.clear()
            self._protocol.pause_writing()
        elif not (must_wait or self.is_clear.is_set()):
            self.is_clear.set()
            self._protocol.resume_writing()

    def _watch(self) -> None:
        if self._watched is None:
            try:
                self._watched = os.dup(self._descriptor)
            except OSError:  # No descriptor is free.
                self._loop.call_later(RETRY_S, self._flush)
            else:
                self._loop.add_writer(self._watched, self._flush)

    def _stop_watching(self) -> None:
        if self._watched is not None:
            self._loop.remove_writer(self._watched)
            os.close(self._watched)
            self._watched = None

    def _hand_over(self) -> None:
        """The kernel takes what it has room for, and a `cat` that outlives us sends the rest."""
        rest, self._unsent = self._unsent, bytearray()
        # A size that we set may be less than the one that the kernel chose, so that one is filled first.
        for option in (socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT), (socket.SOL_SOCKET, socket.SO_SNDBUF):
            with suppress(OSError):
                self.get_extra_info("socket").setsockopt(*option, _MOST)
            del rest[: self._give_to_kernel(rest)]
        self.abort()  # The descriptor is closed in the loop's next pass.
        if rest:
            try:
                _send_from_another_process(rest, self._descriptor)
            except OSError as error:
                log.warning("a reply was cut", unsent_bytes=len(rest), problem=str(error))


def _send_from_another_process(data: bytearray, connection: int) -> None:
    """It ends once the client has taken all, has hung up, or has been deaf for `DEAF_CLIENT_MS`."""
    os.set_blocking(connection, True)
    with os.fdopen(os.memfd_create("reply"), "w+b") as file:
        file.write(data)
        file.seek(0)
        subprocess.Popen(
            ["cat"], stdin=file, stdout=connection, stderr=subprocess.DEVNULL, cwd="/", start_new_session=True
        )
