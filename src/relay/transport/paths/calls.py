"""Opens a link that cannot be dialled: a mutual TLS handshake, in parcels, which ends with the link's keys.

It is the handshake that any link has, so a forwarder can pose as neither end. The caller sends its first
flight by every way, and the other end answers the one that comes first.
"""

import asyncio
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from relay.transport.datagrams.formats import Offer
from relay.transport.strangers import MAX_HANDSHAKE_BYTES

CALL_MARK, ANSWER_MARK = b"C", b"A"  # Before a call's id and TLS records, from the caller and to it.
CALL_ID_BYTES = 8


class Handshake:
    """One end's. No I/O."""

    def __init__(self, context: ssl.SSLContext, offer: Offer | None) -> None:
        """The caller has the `offer`."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self._incoming, self._outgoing, server_side=offer is None)
        self._ours, self._bytes_left = offer, MAX_HANDSHAKE_BYTES
        self.agreed: Offer | None = None

    def feed(self, data: bytes) -> bytes:
        """Returns what to send. Raises OSError."""
        self._bytes_left -= len(data)
        if self._bytes_left < 0:
            raise ConnectionError("the handshake is too long")
        self._incoming.write(data)
        with suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
            if self._ours:
                self.tls.write(self._ours.encode())
            self.agreed = self._ours or Offer.decode(self.tls.read())
        return self._outgoing.read()

    @property
    def certificate(self) -> bytes:
        """The other end's, once the keys are agreed."""
        certificate = self.tls.getpeercert(binary_form=True)
        assert certificate
        return certificate


class NoStream(asyncio.Transport):
    """In place of a TCP connection, for a link that a call opened. What is written to it is lost."""

    def __init__(self, handshake: Handshake, on_lost: Callable[[None], None]) -> None:
        super().__init__({"ssl_object": handshake.tls})
        self._on_lost: Callable[[None], None] | None = on_lost

    def write(self, data: Any) -> None:
        pass

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass

    def get_write_buffer_size(self) -> int:
        return 0

    def is_closing(self) -> bool:
        return self._on_lost is None

    def close(self) -> None:
        if on_lost := self._on_lost:
            self._on_lost = None
            asyncio.get_running_loop().call_soon(on_lost, None)

    abort = close
