"""The links that a node dials: one to each peer it wants, carrying messages and heartbeats.

Every connection begins with who we are and the plan that we act on. So a peer always knows a
generation before it sees any message of it, however far behind its own news is.
"""

import math
from collections.abc import Callable, Container
from functools import partial
from itertools import islice
from typing import NamedTuple

import structlog

from relay.cluster.plan import Forwarded, Member, Peer, Plan
from relay.control import wire
from relay.control.host import Host
from relay.fields import MAX_STAGES
from relay.placement.timing import HeartbeatTimer
from relay.ring.messages import LinkReport, ProtocolError, Verdicts
from relay.store.copies import Pages
from relay.transport.connection import Connection, Priority, Redialer
from relay.transport.warmup import WarmUp

SILENT_LINK_S = 1.0
DEAD_LINK_S = 5.0  # After a long cut, a new connection is quicker than TCP's backed-off retransmission.
DEAD_DATAGRAM_LINK_S = 20.0  # Datagrams do not back off, so their link is kept for longer.
# An idle datagram link costs each end far more than TCP does, whose acks are the kernel's work. So a
# gateway with more links than this has datagrams only to first stages, and to no more of them.
MAX_DATAGRAM_LINKS = 24
# When a path narrows, what was in flight may take it half a minute, and is mostly drafts. The ring sends
# again what it still needs. That may be slow too, so a link is not dropped again for a while.
STALE_S, STALE_AGAIN_S = 3.0, 120.0
HEARTBEAT = wire.encode(wire.Heartbeat())

log = structlog.get_logger()


def _priority(message: wire.Message) -> Priority:
    """A message may pass less urgent ones, but is never passed by them. So `Hello` is always first."""
    if isinstance(message, wire.Ping | wire.News | Plan | Verdicts):
        return Priority.URGENT
    return Priority.BULK if isinstance(message, Pages) else Priority.NORMAL


def is_dead(connection: Connection, silent_s: float) -> bool:
    """Whether a silent connection should be dropped, so that it is dialled again."""
    return silent_s > DEAD_LINK_S and (silent_s > DEAD_DATAGRAM_LINK_S or not connection.has_used_datagrams)


class _Open(NamedTuple):
    connection: Connection
    timer: HeartbeatTimer
    warm_up: WarmUp | None

    def pad(self, now_s: float) -> None:
        """One round trip's padding. The ping's echo says when it is through, and the next is due."""
        if self.warm_up and not self.warm_up.is_done:
            padding = bytes(self.warm_up.padding_bytes(self.connection.sent_bytes))
            self.connection.send(wire.encode(wire.Heartbeat(padding)))
            self.connection.send(wire.encode(wire.Ping(now_s)))


class Links:
    def __init__(
        self,
        host: Host,
        me: Member,
        on_message: Callable[[Peer, wire.Message], None],
        on_lost: Callable[[Peer], None] = lambda _: None,
        *,
        datagrams: bool = True,
    ) -> None:
        self._datagram_links = MAX_DATAGRAM_LINKS if datagrams else 0
        self._host, self._me = host, me
        self._on_message, self._on_lost = on_message, on_lost
        self._dialers: dict[Peer, Redialer] = {}
        self._open: dict[Peer, _Open] = {}
        self._plans: dict[Peer, Plan | None] = {}
        self._warm: Container[Peer] = ()
        self._bulk: Container[Peer] = ()
        # Only a gateway's first stages answer with more than heartbeats and echoes.
        self._trusted: set[Peer] = set()
        self._dropped_stale_s = -math.inf

    def keep(
        self, wanted: dict[Peer, Plan | None], warm: Container[Peer] = (), bulk: Container[Peer] = ()
    ) -> None:
        """Have links to these peers and no others, and tell each its plan. Those in `warm` take batches.

        Those in `bulk` take only pages, over a short path. TCP carries them for far less of our time.
        """
        before, self._plans, self._warm = self._plans, wanted, warm
        was_bulk, self._bulk = self._bulk, bulk
        if self._me.role == "gateway":
            self._trusted = {peer for peer, plan in wanted.items() if plan or peer in self._trusted}
        for peer, dialer in list(self._dialers.items()):
            has_changed = (peer in bulk) != (peer in was_bulk)
            if peer not in wanted or has_changed or (dialer.is_movable and self._is_one_of_many(peer)):
                self._dialers.pop(peer).close()
                self._open.pop(peer, None)
        for peer, plan in wanted.items():
            if peer not in self._dialers:
                self._dialers[peer] = self._dial(peer)
            elif plan and plan != before[peer]:
                self.send(peer, plan)

    def send(self, peer: Peer | None, message: wire.Message) -> None:
        if peer and (dialer := self._dialers.get(peer)):
            dialer.send(wire.encode(message), _priority(message))

    def ping(self, peer: Peer, now_s: float) -> None:
        """Only on a link that is open and warm, so that the echo times the path and nothing else."""
        if (link := self._open.get(peer)) and not (link.warm_up and not link.warm_up.is_done):
            self.send(peer, wire.Ping(now_s))

    def hears(self, peer: Peer | None) -> bool:
        """A peer sends heartbeats back on every link that is open."""
        return peer is not None and peer in self._open and self._open[peer].timer.seconds < SILENT_LINK_S

    def unsent_bytes(self, peer: Peer | None) -> int:
        return self._dialers[peer].unsent_bytes if peer and peer in self._dialers else 0

    def report(self, peer: Peer | None) -> LinkReport | None:
        if peer is None or peer not in self._open:
            return None
        if (stats := (dialer := self._dialers[peer]).stats) and not self._open[peer].connection.is_tcp_alone:
            return LinkReport(*stats, why_tcp=None if stats.packet_bytes else "unanswered")
        return LinkReport(why_tcp="unavailable" if dialer.wants_datagrams else "unwanted")

    @property
    def forwarded(self) -> tuple[Forwarded, ...]:
        """The links that are working, but not by their peers' ports."""
        found = (
            Forwarded(peer, via, math.ceil(stats.round_trip_s * 1000))
            for peer, (connection, *_) in self._open.items()
            if (via := peer.name if connection.is_reversed else connection.forwarder)
            if (stats := connection.stats) and self.hears(peer)
        )
        return tuple(islice((each for each in found if each.round_trip_ms), MAX_STAGES))

    def heartbeat(self, now_s: float) -> None:
        for peer, link in self._open.items():
            if is_dead(link.connection, link.timer.tick(now_s)) or peer.name in self._host.removed():
                link.connection.abort()
            elif self._is_stale(peer, link.connection, now_s):
                log.warning("link dropped: its path has become too thin for its backlog", peer=peer.name)
                self._dropped_stale_s = now_s
                link.connection.abort()
            elif self._me.role == "worker":  # A gateway's pings stand for its heartbeats.
                link.connection.send(HEARTBEAT, Priority.URGENT)

    def _is_stale(self, peer: Peer, connection: Connection, now_s: float) -> bool:
        is_due = peer in self._warm and now_s > self._dropped_stale_s + STALE_AGAIN_S
        return is_due and connection.is_behind_by(STALE_S)

    def _is_one_of_many(self, peer: Peer) -> bool:
        return len(self._plans) > MAX_DATAGRAM_LINKS and peer not in self._trusted

    def _dial(self, peer: Peer) -> Redialer:
        has_room = sum(each.is_movable for each in self._dialers.values()) < self._datagram_links
        return self._host.dial(
            peer.address,
            peer.name,
            on_open=partial(self._opened, peer),
            on_frame=partial(self._received, peer),
            on_close=partial(self._closed, peer),
            datagrams=has_room and peer not in self._bulk and not self._is_one_of_many(peer),
        )

    def _opened(self, peer: Peer, connection: Connection) -> None:
        if connection.holder.name != peer.name:
            log.warning("link dropped: another node answered", peer=peer.name, other=connection.holder.name)
            return connection.abort()
        if peer.name in self._host.removed():
            return connection.abort()
        connection.is_trusted = lambda: peer in self._trusted
        connection.is_paced = lambda: not self._has_a_stage(peer)
        is_cold = peer in self._warm and connection.is_tcp_alone  # Datagrams start with a wide window.
        link = _Open(connection, HeartbeatTimer(self._host.now_s()), WarmUp() if is_cold else None)
        self._open[peer] = link
        hello = wire.Hello(self._me.peer, self._me.role, self._me.fingerprint, peer, self._me.protocols)
        connection.send(wire.encode(hello), Priority.URGENT)
        if plan := self._plans[peer]:
            connection.send(wire.encode(plan), Priority.URGENT)
        link.pad(self._host.now_s())

    def _has_a_stage(self, peer: Peer) -> bool:
        specs = plan.stages if (plan := self._plans.get(peer)) else ()
        return peer in self._trusted or any(peer in (spec.worker, spec.twin) for spec in specs)

    def _received(self, peer: Peer, connection: Connection, frame: bytes) -> None:
        self._open[peer].timer.hear(self._host.now_s())
        try:
            is_heeded = peer in self._trusted or wire.is_plain(frame)
            message = wire.decode(frame) if is_heeded else wire.Heartbeat()
            if isinstance(message, wire.Ping):
                self._open[peer].pad(self._host.now_s())
            self._on_message(peer, message)
        except ProtocolError as error:
            connection.refuse(error)

    def _closed(self, peer: Peer, _: Connection) -> None:
        self._open.pop(peer, None)
        self._on_lost(peer)
