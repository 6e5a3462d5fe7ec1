"""A worker's place in its cell: it sends the coordinators its record, and takes plans from them.

Both ride on the links that coordinators dial. It dials them itself only while too few do, as when it has just
started, or can take no calls. It never talks to etcd. With no coordinator, the last plans stay.
"""

import asyncio
import math
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import structlog
from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan, View
from relay.control import wire
from relay.control.fingerprint import differences
from relay.control.host import Host
from relay.control.namesakes import about_namesakes
from relay.errors import UserError
from relay.placement.timing import Timing
from relay.ring.messages import ProtocolError
from relay.transport.connection import Connection, Redialer

ENOUGH_COORDINATORS = 3  # The others read our record in etcd, and call us.
LOOK_EVERY_S = 0.25
REPEAT_S = 1.0  # On a link that we have dialled, our record is our heartbeat.
QUIET_S = 2.5  # A coordinator that has missed two pings may not be hearing us.
COMPLAIN_AFTER_S = 15.0

log = structlog.get_logger()


class Cell(NamedTuple):
    pool: str
    addresses: Callable[[], Sequence[str]]  # Of its coordinators, the nearest first.


@dataclass(slots=True)
class _Channel:
    """One link with a coordinator, and all that has come by it."""

    name: str
    send: Callable[[wire.Message], None]
    heard_s: float
    sent_s: float = -math.inf
    is_told: bool = False
    is_in_touch: bool = False
    plans: dict[int, Plan] = field(default_factory=dict)
    version: int = 0  # The highest of `plans`.
    workers: dict[str, Peer] = field(default_factory=dict)


class Coordinators:
    def __init__(
        self,
        host: Host,
        member: Member,
        cell: Cell,
        timing: Timing,
        on_view: Callable[[View], None],
        on_workers: Callable[[list[Peer]], None],
    ) -> None:
        self.host, self.member, self._cell, self._timing = host, member, cell, timing
        self.view, self.workers = View(), list[Peer]()  # The view holds only plans.
        self._on_view, self._on_workers = on_view, on_workers
        self._channels: dict[Hashable, _Channel] = {}  # By a caller's number, or an address that we dialled.
        self._dialers: dict[str, tuple[Redialer, float]] = {}  # With when each began.
        self._names: dict[str, str] = {}  # Of those that have answered, by address.
        self._tried_s: dict[str, float] = {}  # When each address was last given up.
        self._born_s, self._version_seen = host.now_s(), 0
        self._namesakes: tuple[Peer, ...] = ()  # As the operator was last told.
        self._record = wire.Record(member, cell.pool, serial=0)
        self.has_joined, self._refusal = asyncio.Event(), list[str]()

    async def join(self) -> None:
        """Register, and take a first view. Raises UserError."""
        log.info("registering")
        complain_s = self.host.now_s() + COMPLAIN_AFTER_S
        while not self.has_joined.is_set():
            self._look(now_s := self.host.now_s())
            if now_s > complain_s:
                complain_s = math.inf
                log.warning("no coordinator answers; trying again", addresses=list(self._cell.addresses()))
            with suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S):
                    await self.has_joined.wait()
        if self._refusal:
            await self.leave()
            raise UserError(
                f"{self.member.peer.name} is refused: it differs from the cluster in its "
                f"{', '.join(self._refusal)}; "
                "give every node the same model, chat template and version of Relay"
            )

    async def run(self) -> None:
        """For ever."""
        while True:
            self._look(self.host.now_s())
            await asyncio.sleep(LOOK_EVERY_S)

    async def leave(self) -> None:
        """A coordinator that misses our last record gives us up when the link has been silent."""
        self._record = replace(self._record, serial=self._record.serial + 1, has_left=True)
        self._send_to_all()
        await asyncio.sleep(LOOK_EVERY_S if self._channels else 0)
        self.hang_up()

    def hang_up(self) -> None:
        for address in list(self._dialers):
            self._stop_dialling(address)

    @property
    def is_in_touch(self) -> bool:
        """Whether a coordinator has etcd. If not, the view may be old, and no plan can change."""
        since_s = self.host.now_s() - self._timing.lease_s
        return any(each.is_in_touch and each.heard_s > since_s for each in self._channels.values())

    def publish(self, **changes: Any) -> None:
        """Change some fields of our `Member`."""
        if (member := replace(self.member, **changes)) != self.member:
            self.member = member
            self._restate()

    def on_caller(
        self, number: int, name: str, send: Callable[[int, wire.Message], None], message: wire.Message
    ) -> None:
        """For whatever a coordinator sends on a link that it has dialled."""
        if number not in self._channels:
            self._open(number, name, partial(send, number))
        self._hear(self._channels[number], message)

    def on_lost(self, channel: Hashable) -> None:
        self._channels.pop(channel, None)

    def _open(self, channel: Hashable, name: str, send: Callable[[wire.Message], None]) -> None:
        self._restate()  # One that has just started must learn what we have seen.
        self._channels[channel] = _Channel(name, send, self.host.now_s())
        self._send(self._channels[channel])

    def _restate(self) -> None:
        member = replace(self.member, version_seen=max(self.member.version_seen, self._version_seen))
        if member != self._record.member:
            self._record = replace(self._record, member=member, serial=self._record.serial + 1)
            self._send_to_all()

    def _send_to_all(self) -> None:
        for channel in list(self._channels.values()):
            self._send(channel)

    def _send(self, channel: _Channel) -> None:
        channel.sent_s = now_s = self.host.now_s()
        channel.send(replace(self._record, age_s=now_s - self._born_s, wants_all=not channel.is_told))

    def _hear(self, channel: _Channel, message: wire.Message) -> None:
        channel.heard_s = self.host.now_s()
        if not isinstance(message, wire.News) or not (channel.is_told or message.is_whole):
            return
        self.host.learn_removed(message.removed)
        if not self.has_joined.is_set():
            self._refusal = differences(self.member.fingerprint, message.fingerprints)
            self.has_joined.set()
        if message.is_whole:
            channel.plans, channel.workers = {}, {}
        channel.is_told, channel.is_in_touch = True, message.is_in_touch
        channel.plans = channel.plans | {plan.ring: plan for plan in message.plans}
        channel.version = View({}, channel.plans).written_version
        for peer in message.went:
            channel.workers.pop(peer.name, None)
        channel.workers |= {peer.name: peer for peer in message.came}
        if self.member.peer in message.namesakes and message.namesakes != self._namesakes:
            self._namesakes = message.namesakes
            log.warning("namesakes", notice=about_namesakes(self.member.peer.name, message.namesakes))
        if self.member.peer in message.to_drain and not self.member.draining:
            log.info("asked to drain")
            self.publish(draining=True, can_stay=True)
        if not self._refusal:
            self._follow()

    def _follow(self) -> None:
        """The coordinator whose word is the latest. In a tie, the one that we have heard for longest."""
        since_s = self.host.now_s() - QUIET_S
        best = max(
            (each for each in self._channels.values() if each.is_told),
            key=lambda each: (each.heard_s > since_s, each.is_in_touch, each.version),
        )
        if (workers := list(best.workers.values())) != self.workers:
            self.workers = workers
            self._on_workers(workers)
        if best.plans != self.view.plans:
            self._show(View({}, best.plans))

    def _show(self, view: View) -> None:
        has_gone_back, self.view = view.written_version < self.view.written_version, view
        is_newly_assigned = view.generation_of(self.member.peer) > self._version_seen
        self._version_seen = max(self._version_seen, view.written_version)
        self._on_view(view)
        if has_gone_back or is_newly_assigned:  # The latter tells the planner that its choice is alive.
            self._restate()

    def _look(self, now_s: float) -> None:
        self._keep_dialling(now_s)
        for address in [each for each in self._dialers if each in self._channels]:
            if not (channel := self._channels[address]).is_told or now_s - channel.sent_s >= REPEAT_S:
                self._send(channel)  # It may have yet to open our pool.
        if any(each.is_told for each in self._channels.values()) and not self._refusal:
            self._follow()

    def _keep_dialling(self, now_s: float) -> None:
        for address, (_, began_s) in list(self._dialers.items()):
            heard_s = self._channels[address].heard_s if address in self._channels else began_s
            if now_s - heard_s > self._timing.lease_s:  # Another gets its turn, or a new connection.
                self._stop_dialling(address)
                self._tried_s[address] = now_s
        calls = (each for key, each in self._channels.items() if key not in self._dialers)
        calling = {each.name for each in calls if each.is_told and now_s - each.heard_s < QUIET_S}
        others = [each for each in self._cell.addresses() if self._names.get(each) not in calling]
        others.sort(key=lambda each: self._tried_s.get(each, -math.inf))
        wanted = others[: max(ENOUGH_COORDINATORS - len(calling), 0)]
        for address in [each for each in self._dialers if each not in wanted]:
            self._stop_dialling(address)
        for address in [each for each in wanted if each not in self._dialers]:
            self._dialers[address] = self._dial(address), now_s

    def _stop_dialling(self, address: str) -> None:
        self._dialers.pop(address)[0].close()
        self.on_lost(address)

    def _dial(self, address: str) -> Redialer:
        return self.host.dial(
            address,
            on_open=partial(self._opened, address),
            on_frame=partial(self._received, address),
            on_close=lambda _: self.on_lost(address),
            datagrams=False,
        )

    def _opened(self, address: str, connection: Connection) -> None:
        name, role = connection.holder
        if role != "gateway" or name in self.host.removed():
            return connection.abort()
        self._names[address] = name
        self._open(address, name, lambda message: connection.send(wire.encode(message)))

    def _received(self, address: str, connection: Connection, frame: bytes) -> None:
        try:
            if connection.holder.name in self.host.removed():
                raise ProtocolError("it has been removed from the cluster")
            self._hear(self._channels[address], wire.decode(frame))
        except ProtocolError as error:
            connection.refuse(error)
