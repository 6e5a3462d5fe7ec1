"""The connections that a worker accepts. Nothing is taken from one until it has said who it is."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import cast

from relay.cluster.plan import Member, Peer
from relay.control import wire
from relay.control.fingerprint import differences
from relay.control.host import Host
from relay.control.links import HEARTBEAT, is_dead
from relay.placement.timing import HeartbeatTimer
from relay.ring.messages import Batch, ProtocolError, Submit
from relay.store.copies import Pages
from relay.transport.connection import MAX_UNTRUSTED_BYTES, Connection

# A packet for each gateway at each step would cost a first stage more than its rows do. So it turns from one
# gateway to another at most this often in a heartbeat, and then whatever can wait leaves with the next.
MAX_TURNS = 64
# Where coordinators have many rings each, it is they that cannot afford a packet for each step.
MAX_TURNS_AMONG_MANY = 2


@dataclass(slots=True)
class Caller:
    number: int
    connection: Connection
    hello: wire.Hello
    timer: HeartbeatTimer
    held: list[bytes] = field(default_factory=list)  # Frames that will leave with the next.
    has_timed_out: bool = False
    has_been_sent_any: bool = False  # Since the last heartbeat.

    def send(self, frame: bytes, *, hold: bool = False) -> None:
        self.held.append(frame)
        if not hold:
            frames, self.held = self.held, []
            self.connection.send_together(frames)
            self.has_been_sent_any = True


class Callers:
    def __init__(
        self,
        host: Host,
        me: Member,
        may_send: Callable[[wire.Hello, type], bool],
        is_our_spare: Callable[[Peer], bool],
        on_message: Callable[[wire.Hello, int, wire.Message], None],
        on_lost: Callable[[int], None],
    ) -> None:
        """Each connection is known by a number, which the callbacks are given."""
        self._host, self._me, self._on_message, self._on_lost = host, me, on_message, on_lost
        self._may_send, self._is_our_spare = may_send, is_our_spare
        self._numbers = itertools.count()
        self._by_connection: dict[Connection, Caller] = {}
        self._by_number: dict[int, Caller] = {}
        self._turns, self._latest, self.max_turns = 0, -1, MAX_TURNS
        self._gateways_heard_s: dict[str, float] = {}  # By name. One that hangs up is forgotten.

    @property
    def has_gateway(self) -> bool:
        """A gateway keeps a link to every worker that it knows of."""
        return any(caller.hello.role == "gateway" for caller in self._by_number.values())

    def gateways_silent_s(self, now_s: float) -> tuple[float, ...]:
        """For each that has a link, or whose link has timed out, which may only mean that it is cut off."""
        return tuple(now_s - heard_s for heard_s in self._gateways_heard_s.values())

    def on_frame(self, connection: Connection, frame: bytes) -> None:
        try:
            kind = wire.kind_of(frame)
            if caller := self._by_connection.get(connection):
                caller.timer.hear(self._host.now_s())
                # What it may not send may only be late, so it just shows that the caller is alive.
                message = wire.decode(frame) if self._may_send(caller.hello, kind) else wire.Heartbeat()
                self._on_message(caller.hello, caller.number, message)
            elif kind is wire.Hello:
                self._greet(connection, cast(wire.Hello, wire.decode(frame)))
            else:
                raise ProtocolError("the first frame must say who is calling")
        except ProtocolError as error:
            connection.refuse(error)

    def _greet(self, connection: Connection, hello: wire.Hello) -> None:
        holder = connection.holder
        if (holder.name, holder.role) != (hello.peer.name, hello.role):
            raise ProtocolError(
                f"{hello.peer.name} has called with the certificate of the {holder.role} {holder.name}"
            )
        if holder.name in self._host.removed():
            raise ProtocolError(f"{holder.name} has been removed from the cluster")
        if hello.to != self._me.peer:
            connection.abort()  # Usual after a restart or a move to another pool, until the plan changes.
            return
        found = self._me.protocols.differences(hello.protocols)
        if found := found + differences(self._me.fingerprint, [hello.fingerprint]):
            raise ProtocolError(f"{hello.peer.name} differs from this worker in its {', '.join(found)}")
        connection.is_trusted = partial(self._is_trusted, hello)
        connection.is_paced = lambda: not self._is_trusted(hello) or self._is_our_spare(hello.peer)
        caller = Caller(next(self._numbers), connection, hello, HeartbeatTimer(self._host.now_s()))
        self._by_connection[connection] = self._by_number[caller.number] = caller

    def _is_trusted(self, hello: wire.Hello) -> bool:
        return any(self._may_send(hello, kind) for kind in (Submit, Batch, Pages))

    def on_close(self, connection: Connection) -> None:
        if caller := self._by_connection.pop(connection, None):
            del self._by_number[caller.number]
            if not caller.has_timed_out:
                self._gateways_heard_s.pop(caller.hello.peer.name, None)
            self._on_lost(caller.number)

    def send(self, number: int, message: wire.Message, *, can_wait: bool = False) -> None:
        if caller := self._by_number.get(number):
            self._turns, self._latest = self._turns + (number != self._latest), number
            caller.send(wire.encode(message), hold=can_wait and self._turns > self.max_turns)

    def peer_of(self, number: int) -> Peer | None:
        return caller.hello.peer if (caller := self._by_number.get(number)) else None

    def tell_gateways(self, message: wire.Message) -> None:
        frame = wire.encode(message)
        for caller in self._by_number.values():
            if caller.hello.role == "gateway":
                caller.send(frame, hold=self._turns > self.max_turns)

    def reject(self, number: int, reason: str) -> None:
        if caller := self._by_number.get(number):
            caller.connection.refuse(ProtocolError(reason))

    def heartbeat(self, now_s: float, *, to_gateways: bool) -> None:
        """A gateway has a hundred workers, so most only answer its pings."""
        self._turns = 0
        for caller in self._by_number.values():
            silent_s = caller.timer.tick(now_s)
            is_deaf = caller.hello.role == "worker" and caller.connection.unsent_bytes > MAX_UNTRUSTED_BYTES
            name, heard_s = caller.hello.peer.name, now_s - silent_s
            if caller.hello.role == "gateway":
                self._gateways_heard_s[name] = max(heard_s, self._gateways_heard_s.get(name, heard_s))
            caller.has_timed_out |= is_dead(caller.connection, silent_s)
            if is_deaf or caller.has_timed_out or name in self._host.removed():
                caller.connection.abort()
            elif (
                caller.held or caller.hello.role == "worker" or (to_gateways and not caller.has_been_sent_any)
            ):
                caller.send(HEARTBEAT)
            caller.has_been_sent_any = False
