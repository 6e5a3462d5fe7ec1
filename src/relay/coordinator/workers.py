"""A coordinator's shell around `WorkerRecords`: it takes workers' records, and tells workers the plans.

Either end may have dialled a link. On each, the worker's first record asks for all the news, and from then on
it is sent only what changes. So an idle cell sends nothing here, and writes nothing to etcd.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from types import MappingProxyType
from typing import NamedTuple, cast

import structlog
from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan
from relay.control import keys, wire
from relay.control.etcd.bodies import EtcdError
from relay.control.host import Host
from relay.control.links import HEARTBEAT
from relay.control.membership import Membership
from relay.control.namesakes import about_namesakes
from relay.control.wire import MAX_RECORD_BYTES
from relay.control.worker_records import WorkerRecords
from relay.placement.timing import Timing
from relay.ring.messages import ProtocolError
from relay.transport.connection import Connection

WRITE_EVERY_S = 0.2  # So etcd's load has a bound, however many workers change, and however often.
MAX_WRITES = 64  # In one transaction. Of the largest records, etcd takes hardly more.

log = structlog.get_logger()


class _Told(NamedTuple):
    """What every worker has been sent."""

    is_in_touch: bool = False
    plans: Mapping[int, Plan] = MappingProxyType({})
    workers: frozenset[Peer] = frozenset()
    to_drain: frozenset[Peer] = frozenset()
    namesakes: frozenset[Peer] = frozenset()
    removed: frozenset[str] = frozenset()


class Workers:
    def __init__(
        self,
        host: Host,
        membership: Membership,
        send: Callable[[Peer, wire.Message], None],
        timing: Timing,
        now_s: Callable[[], float],
    ) -> None:
        """`send` is for the links that we have dialled. `now_s` leaves out our own pauses."""
        self._host, self._membership, self._send = host, membership, send
        self._timing, self._now_s = timing, now_s
        self._records = WorkerRecords(membership.member.peer, timing)
        membership.freshest = self._records.freshest
        self._callers: dict[Connection, float] = {}  # When each last spoke.
        self._told, self._namesakes = _Told(), frozenset[Peer]()

    async def run(self) -> None:
        """For ever. `membership` must be running."""
        paused_s = self._paused_s
        try:
            while True:
                before_s, paused_s = paused_s, self._paused_s
                self._records.on_pause(paused_s - before_s, self._now_s())
                self._look_for_namesakes()
                self.tell()
                self._drop_silent_callers()
                await self._correct_etcd()
                await asyncio.sleep(WRITE_EVERY_S)
        finally:
            for connection in list(self._callers):
                connection.abort()

    @property
    def _paused_s(self) -> float:
        """In all."""
        return self._host.now_s() - self._now_s()

    def on_echo(self, worker: Peer) -> None:
        self._records.hear(worker, self._now_s())

    def on_record(self, worker: Peer, record: wire.Record) -> None:
        """On a link that we have dialled. Raises ProtocolError."""
        self._take(worker.name, record, partial(self._send, worker))

    def on_frame(self, connection: Connection, frame: bytes) -> None:
        """On one that a worker has. Raises ProtocolError."""
        record = record_in(frame)
        if connection in self._callers:  # The answer is on its way, and is far larger than the question.
            record = replace(record, wants_all=False)
        self._callers[connection] = self._now_s()
        self._take(connection.holder.name, record, lambda news: connection.send(wire.encode(news)))
        connection.send(HEARTBEAT)

    def on_close(self, connection: Connection) -> None:
        self._callers.pop(connection, None)

    def tell(self) -> None:
        """Call on every view."""
        view, entries = self._membership.view, self._membership.snapshot.entries
        workers = frozenset(each.peer for each in view.members.values() if each.role == "worker")
        to_drain = frozenset(peer for peer in workers if keys.drain_key(peer) in entries)
        before, is_in_touch = self._told, self._membership.is_in_touch
        self._told = _Told(is_in_touch, view.plans, workers, to_drain, self._namesakes, self._host.removed())
        if self._told == before:
            return
        news = self._news(before if before.plans.keys() <= view.plans.keys() else None)
        for peer in self._records.peers:
            self._send(peer, news)
        frame = wire.encode(news)
        for connection in self._callers:
            connection.send(frame)

    def _news(self, before: _Told | None) -> wire.News:
        told, known = self._told, before or _Told()
        return wire.News(
            is_whole=before is None,
            is_in_touch=told.is_in_touch,
            plans=tuple(plan for ring, plan in told.plans.items() if plan != known.plans.get(ring)),
            came=_in_order(told.workers - known.workers),
            went=_in_order(known.workers - told.workers),
            to_drain=_in_order(told.to_drain - known.to_drain),
            namesakes=_in_order(told.namesakes) if told.namesakes - known.namesakes else (),
            removed=tuple(sorted(told.removed - known.removed)),
        )

    def _take(self, name: str, record: wire.Record, reply: Callable[[wire.News], None]) -> None:
        check_record(record.member, name, self._host.site_of(name))
        if name in self._host.removed():
            raise ProtocolError(f"{name} has been removed from the cluster")
        if self._records.take(record, self._now_s()):
            self._membership.refresh()
        if record.wants_all:
            fingerprints = {each.fingerprint for each in self._membership.view.gateways}
            reply(replace(self._news(None), fingerprints=tuple(sorted(fingerprints))))

    def _look_for_namesakes(self) -> None:
        before, self._namesakes = self._namesakes, self._records.namesakes(self._now_s())
        for name in sorted({peer.name for peer in self._namesakes - before}):
            log.warning("namesakes", notice=about_namesakes(name, self._namesakes))

    def _drop_silent_callers(self) -> None:
        since_s = self._now_s() - self._timing.lease_s
        for connection in [each for each, heard_s in self._callers.items() if heard_s < since_s]:
            connection.abort()

    async def _correct_etcd(self) -> None:
        seen, members = self._membership.snapshot, self._membership.view.members
        due = self._records.corrections(keys.registrations(seen), self._now_s())
        if due := dict(islice(due.items(), MAX_WRITES)):
            with suppress(EtcdError):  # `problem` tells the operator.
                await self._membership.swap(seen, due)
                self._report([name for name, record in due.items() if record is None], members)

    def _report(self, deleted: list[str], members: Mapping[str, Member]) -> None:
        for name in deleted:
            if not self._records.has_left(members[name].peer):
                log.warning("worker given up", worker=name)


def record_in(frame: bytes) -> wire.Record:
    """Raises ProtocolError."""
    if len(frame) > MAX_RECORD_BYTES or wire.kind_of(frame) is not wire.Record:
        raise ProtocolError("a worker that calls sends only its record")
    return cast(wire.Record, wire.decode(frame))


def check_record(member: Member, name: str, site: str) -> None:
    """Against the certificate with which it came. Raises ProtocolError."""
    if (member.peer.name, member.role, member.peer.site) != (name, "worker", site):
        raise ProtocolError(f"{name} may not register as another, or elsewhere")
    if len(keys.encode(keys.Registration(member))) > MAX_RECORD_BYTES:
        raise ProtocolError(f"{name} has sent a record of over {MAX_RECORD_BYTES} bytes")


def _in_order(peers: frozenset[Peer]) -> tuple[Peer, ...]:
    return tuple(sorted(peers, key=lambda peer: (peer.name, peer.incarnation)))
