"""One end of a link, as far as other ways are concerned: it probes them, and sends and takes records by them.

All that it sends is a *note*, encrypted under keys that only the link's two ends have.
"""

import hashlib
import hmac
import struct
import time
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial

import structlog

from relay.transport.connection import Connection
from relay.transport.datagrams.encryption import ID_BYTES, Cipher, Opener
from relay.transport.datagrams.link import LinkStats
from relay.transport.frames import FrameError
from relay.transport.link_shell import NOTE_MARK, LinkShell
from relay.transport.paths.choice import OWN, Action, Backlog, Chooser, Way
from relay.transport.paths.trunks import Trunks

GONE_MARK = b"G"  # Before a link's id, in place of a note: this node has no such link.
FORWARDED = "link is forwarded"  # In the log.
WINDOW_BYTES = 4 << 20  # Undelivered, by trunks. It fills a round trip of 0.25 s at 130 Mbit/s.

_RECORD, _PROBE, _ECHO = b"R", b"P", b"E"
_ROUND = struct.Struct("!Q")  # A probe's number. Its sender's address follows.
_MAX_ADDRESS_BYTES = 80

log = structlog.get_logger()


def _note_secret(secret: bytes) -> bytes:
    return hmac.digest(secret, b"relay notes", "sha256")


class Steering:
    """Implements `OtherWays`."""

    def __init__(
        self,
        connection: Connection,
        shell: LinkShell,
        trunks: Trunks,
        way: Way,
        on_close: Callable[[bytes], object],
    ) -> None:
        offer, self.peer = shell.offer, connection.holder.name
        self.id = NOTE_MARK + hashlib.sha256(offer.encode()).digest()[: ID_BYTES - 1]
        secrets = offer.dialer_secret, offer.listener_secret
        ours, theirs = map(_note_secret, secrets if shell.is_dialer else reversed(secrets))
        self._cipher, self._opener = Cipher(self.id, ours), Opener(theirs)
        self._connection, self._shell, self._link = connection, shell, shell.link
        self._trunks, self._on_close = trunks, on_close
        self._chooser = Chooser(self.peer, way)
        self._link.is_by_trunk = way != OWN

    @property
    def forwarder(self) -> str | None:
        return None if (way := self._chooser.way) in (OWN, self.peer) else way

    @property
    def is_reversed(self) -> bool:
        return self._chooser.way == self.peer and self._trunks.cannot_dial(self.peer)

    @property
    def stats(self) -> LinkStats:
        """Those of the first hop, with the whole way's round trip. That is zero until it is known."""
        first_hop = self._trunks.stats(self._chooser.way) or self._link.stats._replace(packet_bytes=0)
        return first_hop._replace(round_trip_s=self._chooser.round_trip_s) if self.forwarder else first_hop

    @property
    def room_bytes(self) -> int:
        return WINDOW_BYTES - self._link.undelivered_bytes

    @property
    def wake_s(self) -> float:
        return self._chooser.wake_s(self._backlog)

    @property
    def _backlog(self) -> Backlog:
        link = self._link
        thinness = (is_thin := link.is_thin), is_thin and link.waiting_bytes > 0
        return Backlog(link.delivered, link.oldest_s, link.round_trip_s, link.gets_through_until_s, *thinness)

    def poll(self) -> None:
        before = self.forwarder
        self._perform(self._chooser.poll(self._backlog, time.monotonic()))
        if self.forwarder != before:
            log.warning(FORWARDED if self.forwarder else "link is direct", peer=self.peer, via=self.forwarder)

    def write(self, records: list[bytes]) -> None:
        for record in records:
            self._send(self._chooser.way, _RECORD + record)

    def close(self) -> None:
        self._on_close(self.id)
        if self._link.is_by_trunk:
            self._trunks.send(self._chooser.way, self.peer, GONE_MARK + self.id)

    def on_gone(self, way: Way, sender: str) -> None:
        """Only the node that carries the link vouches for the `sender`. But that one could end it anyway."""
        if (way, sender) == (self._chooser.way, self.peer):
            self._connection.abort()

    def on_forwarded(self, note: bytes, way: Way) -> bool:
        """Returns whether it was authentic. A paced peer's is dropped, as its datagrams are."""
        allowance = self._shell.allowance()
        if allowance and allowance.wait_s:
            return True
        with allowance.charging() if allowance else nullcontext():
            try:
                return self._take(note, way, partial(self._trunks.send, way, self.peer))
            except FrameError as error:
                self._connection.refuse(error)
                return False

    def on_note(self, note: bytes, reply: Callable[[bytes], None]) -> None:
        self._take(note, OWN, reply)

    def _take(self, note: bytes, way: Way, reply: Callable[[bytes], None]) -> bool:
        if (opened := self._opener.open(note)) is None:
            return False
        kind, body = opened[1][:1], opened[1][1:]
        if kind == _RECORD and way != OWN:
            if not self._shell.allowance():
                self._trunks.vouch_for(way)
            self._shell.take_record(body)
            # The way that it came by works, which ours may not.
            if receipt := self._link.take_receipt():
                reply(self._seal(_RECORD + receipt))
        elif kind == _PROBE and _ROUND.size <= len(body) <= _ROUND.size + _MAX_ADDRESS_BYTES:
            reply(self._seal(_ECHO + body[: _ROUND.size]))
            self._trunks.hear_of(self.peer, body[_ROUND.size :].decode(errors="ignore"))
        elif kind == _ECHO and len(body) == _ROUND.size:
            self._perform(self._chooser.on_echo(way, _ROUND.unpack(body)[0], self._backlog, time.monotonic()))
        else:
            raise FrameError("a link's note is of no known kind")
        self._shell.flush()
        return True

    def _perform(self, action: Action | None) -> None:
        if action is Action.RESEND:
            self._link.resend(time.monotonic(), by_trunk=self._chooser.way != OWN)
        elif action is Action.PROBE:
            probe = _PROBE + _ROUND.pack(self._chooser.round) + self._trunks.address.encode()
            self._shell.write_note(self._seal(probe))
            self._shell.send_note(self._seal(probe))  # After a cut, TCP may back off for minutes.
            for way in self._trunks.ways_to(self.peer, self._chooser.way):
                self._send(way, probe)
            if self._link.is_by_trunk:
                self._trunks.seek(self.peer)

    def _send(self, way: Way, plaintext: bytes) -> None:
        self._trunks.send(way, self.peer, self._seal(plaintext))

    def _seal(self, plaintext: bytes) -> bytes:
        return self._cipher.encrypt([plaintext])[0]
