"""One process's dialling and listening, by whatever path there is. Call everything from the loop's thread.

What a trunk brings that belongs to no link of ours, a call above all, gets a share of the loop's time, and a
bounded number of places.
"""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple, Unpack

import structlog

from relay.transport.backoff import Backoff
from relay.transport.connection import (
    LINKS_PER_NODE,
    Callbacks,
    Connection,
    Dialer,
    Listener,
    OnChange,
    OnFrame,
    allowances,
    listen,
)
from relay.transport.datagrams.encryption import ID_BYTES
from relay.transport.datagrams.formats import Offer
from relay.transport.link_shell import NOTE_MARK
from relay.transport.paths.calls import ANSWER_MARK, CALL_ID_BYTES, CALL_MARK, Handshake, NoStream
from relay.transport.paths.choice import OWN, Way
from relay.transport.paths.steering import GONE_MARK, Steering
from relay.transport.paths.trunks import TRUNK_MARK, Node, Trunks
from relay.transport.tls import Credentials, holder_of

HEAD_START_S = 0.6  # For a direct connection: longer than a round trip to anywhere.
BUSY_S = 10.0  # For so long a slow end is taken to be busy. A call would cost it three more handshakes.
LATE_TIMER_S = 0.1
CALL_S = 3.0
FIRST_RECALL_S, LONGEST_RECALL_S = 0.6, 2.0
FIRST_REDIAL_S, LONGEST_REDIAL_S = 10.0, 300.0
CALLS_PER_TRUNK = 64  # Being answered. A gateway that starts calls every worker, but each only once.

log = structlog.get_logger()


class _Call(NamedTuple):
    """One of ours."""

    handshake: Handshake
    dialer: "PathDialer"


class _Answer(NamedTuple):
    handshake: Handshake
    way: Way
    began_s: float


class Switch:
    def __init__(self, credentials: Credentials, proxy: str | None) -> None:
        self.credentials, self.proxy = credentials, proxy
        self._role = credentials.holder.role
        self.trunks = Trunks(credentials, proxy, self._on_parcel)
        self._links: dict[bytes, Steering] = {}  # By the id that their notes begin with.
        self._calls: dict[bytes, _Call] = {}
        self._answers: dict[bytes, _Answer] = {}  # Oldest first.
        self._answered: dict[str, list[Connection]] = {}  # By name, oldest first.
        self._allowances = allowances()  # By way, for what belongs to no link.
        self._listener: Listener | None = None
        self._accept: Callable[[], Connection] | None = None

    def dial(
        self,
        address: str,
        name: str | None,
        *,
        datagrams: bool,
        is_movable: bool,
        **callbacks: Unpack[Callbacks],
    ) -> Dialer:
        """Without the `name` in the peer's certificate, a link can be moved but not opened by another way."""
        return PathDialer(self, address, name, datagrams=datagrams, is_movable=is_movable, **callbacks)

    async def listen(self, host: str, port: int, on_frame: OnFrame, on_close: OnChange) -> None:
        """Until `close`. No caller is trusted until its connection is told otherwise. Raises OSError."""

        def on_first_frame(connection: Connection, frame: bytes) -> None:
            if frame == TRUNK_MARK:
                return self.trunks.adopt(connection)
            self.steer(connection)
            connection.hand_over(on_frame, on_close)
            on_frame(connection, frame)

        def on_answered_close(connection: Connection) -> None:
            (held := self._answered[connection.holder.name]).remove(connection)
            if not held:
                del self._answered[connection.holder.name]
            on_close(connection)

        self._listener = await listen(host, port, self.credentials, on_first_frame, on_close, trusting=False)
        self.trunks.port = port
        self._accept = partial(self._listener.connection, on_frame, on_answered_close)

    def close(self) -> None:
        if self._listener:
            self._listener.close()
        self._listener = self._accept = None
        self.trunks.close()

    def steer(self, connection: Connection, way: Way = OWN) -> None:
        if (shell := connection.shell) and "front" not in (self._role, connection.holder.role):
            steering = Steering(connection, shell, self.trunks, way, self._links.pop)
            if self._links.setdefault(steering.id, steering) is steering:
                shell.steer_by(steering)
            else:
                connection.abort()  # Its peer has offered the same keys twice.

    def call(self, dialer: "PathDialer", name: str, failures: int) -> None:
        """Any way can spoil a call that it is given. So after a failure, each in turn gets one of its own."""
        self.trunks.seek(name)
        if ways := self.trunks.ways_to(name):
            self._call_by(ways, dialer, name)
        if failures and len(ways) > 1:
            self._call_by([ways[failures % len(ways)]], dialer, name)

    def _call_by(self, ways: list[Way], dialer: "PathDialer", name: str) -> None:
        call_id = secrets.token_bytes(CALL_ID_BYTES)
        handshake = Handshake(self.credentials.links_context, Offer.draw())
        self._calls[call_id] = _Call(handshake, dialer)
        asyncio.get_running_loop().call_later(CALL_S, self._calls.pop, call_id, None)
        hello = handshake.feed(b"")
        for way in ways:
            self.trunks.send(way, name, CALL_MARK + call_id + hello)

    def _on_parcel(self, way: Way, sender: str, parcel: bytes) -> None:
        if (link := self._links.get(parcel[:ID_BYTES])) and link.on_forwarded(parcel, way):
            return
        if (allowance := self._allowances[way]).wait_s:
            return
        mark, call_id, data = parcel[:1], parcel[1 : 1 + CALL_ID_BYTES], parcel[1 + CALL_ID_BYTES :]
        with allowance.charging(), suppress(OSError):  # A handshake that fails is left to time out.
            if mark == NOTE_MARK and not link:
                self.trunks.send(way, sender, GONE_MARK + parcel[:ID_BYTES])
            elif mark == GONE_MARK and (link := self._links.get(parcel[1:])):
                link.on_gone(way, sender)
            elif mark == CALL_MARK:
                self._answer(way, sender, call_id, data)
            elif mark == ANSWER_MARK and call_id in self._calls:
                self._on_answer(way, call_id, data)

    def _on_answer(self, way: Way, call_id: bytes, data: bytes) -> None:
        handshake, dialer = self._calls[call_id]
        reply = handshake.feed(data)
        if not handshake.agreed:
            return
        del self._calls[call_id]
        name = holder_of(handshake.certificate).name
        if name == dialer.name and dialer.is_waiting and self._admits(handshake):
            self.trunks.send(way, name, CALL_MARK + call_id + reply)
            self._open(connection := dialer.connection(None), handshake, way, is_dialer=True)
            dialer.on_called(connection)

    def _answer(self, way: Way, sender: str, call_id: bytes, data: bytes) -> None:
        if not self._accept or not (answer := self._answers.get(call_id) or self._begin_answer(way, call_id)):
            return
        if answer.way != way or (handshake := answer.handshake).agreed:
            return  # It is kept meanwhile, so that the same call by a slower way is not answered again.
        if reply := handshake.feed(data):
            self.trunks.send(way, sender, ANSWER_MARK + call_id + reply)
        if handshake.agreed and self._admits(handshake):
            held = self._answered.setdefault(name := holder_of(handshake.certificate).name, [])
            held.append(connection := self._accept())
            self._open(connection, handshake, way, is_dialer=False)
            for oldest in held[:-LINKS_PER_NODE]:
                oldest.abort()
            self.trunks.seek(name)

    def _begin_answer(self, way: Way, call_id: bytes) -> _Answer | None:
        now_s = time.monotonic()
        self._answers = {key: each for key, each in self._answers.items() if now_s - each.began_s < CALL_S}
        if sum(each.way == way for each in self._answers.values()) >= CALLS_PER_TRUNK:
            return None
        return self._answers.setdefault(
            call_id, _Answer(Handshake(self.credentials.links_server_context, None), way, now_s)
        )

    def _admits(self, handshake: Handshake) -> bool:
        name, role = holder_of(handshake.certificate)
        is_shut_out = name in self.credentials.removed() or self.credentials.has_expired(
            handshake.certificate
        )
        return role in ("worker", "gateway") and not is_shut_out

    def _open(self, connection: Connection, handshake: Handshake, way: Way, *, is_dialer: bool) -> None:
        assert handshake.agreed
        stream = NoStream(handshake, connection.connection_lost)
        connection.open_with_keys(stream, handshake.agreed, is_dialer=is_dialer)
        self.steer(connection, way)


class PathDialer(Dialer):
    """It dials, and while nothing answers at that address it calls too. The first link to open is kept.

    But one that was wanted as plain TCP is far dearer by trunks, and its peer may only have been busy.
    So that is dialled again now and then, and replaced if it can be.
    """

    def __init__(
        self,
        switch: Switch,
        address: str,
        name: str | None,
        *,
        datagrams: bool,
        is_movable: bool,
        **callbacks: Unpack[Callbacks],
    ) -> None:
        super().__init__(
            address, switch.credentials, switch.proxy, datagrams=datagrams, is_movable=is_movable, **callbacks
        )
        self._switch, self.name = switch, name
        self._recalls = Backoff(FIRST_RECALL_S, LONGEST_RECALL_S)
        self._timer: asyncio.TimerHandle | None = None
        self._redialling: asyncio.Task[None] | None = None
        self._begin_waiting()

    @property
    def is_waiting(self) -> bool:
        return self._connection is None and not self._closed

    def on_called(self, connection: Connection) -> None:
        if connection.is_open:
            super()._opened(connection)
            if not self.is_movable:
                self._redialling = asyncio.create_task(self._redial(connection))

    def close(self) -> None:
        super().close()
        if self._redialling:
            self._redialling.cancel()

    async def _redial(self, called: Connection) -> None:
        pauses = Backoff(FIRST_REDIAL_S, LONGEST_REDIAL_S)
        await pauses.wait()
        while called.is_open:
            await self._connect()
            await pauses.wait()

    def _begin_waiting(self) -> None:
        self._waiting_since_s, self._is_peer_slow = time.monotonic(), False
        self._call_after(HEAD_START_S)

    def _call_after(self, wait_s: float, failures: int = 0) -> None:
        if self._timer:
            self._timer.cancel()
        if self.name:
            due_s = time.monotonic() + wait_s
            self._timer = asyncio.get_running_loop().call_later(
                wait_s, self._call, self.name, failures, due_s
            )

    def _call(self, name: str, failures: int, due_s: float) -> None:
        """An end that is only busy would be as slow by any way."""
        if self.is_waiting:
            self._is_peer_slow |= self.is_shaking_hands
            now_s = time.monotonic()
            is_either_slow = self._is_peer_slow or now_s - due_s > LATE_TIMER_S
            if not (self.is_shaking_hands or (is_either_slow and now_s - self._waiting_since_s < BUSY_S)):
                self._switch.call(self, name, failures)
            self._call_after(self._recalls.draw_s(), failures + 1)

    def _opened(self, connection: Connection) -> None:
        if self.name not in (None, other := connection.holder.name):
            log.warning("link dropped: another node answered", peer=self.name, other=other)
            return connection.abort()
        if (called := self._connection) and called.shell and not self.is_movable:
            called.abort()
            self._ended(called)
        if self.is_waiting:
            if connection.holder.role == "gateway":
                self._switch.trunks.meet(Node(other, "", self.address))
            self._switch.steer(connection)
            super()._opened(connection)
        else:
            connection.abort()

    def _ended(self, connection: Connection) -> None:
        if connection is self._connection:
            self._recalls.reset()
            self._begin_waiting()
            super()._ended(connection)
