"""A simulated node's connections, with the conduct of `relay.control.links` and `relay.worker.callers`."""

from collections.abc import Callable, Container
from functools import partial

from relay.control import wire
from relay.control.fingerprint import differences
from relay.control.heartbeat import DEAD_LINK_S, HeartbeatTimer
from relay.control.plan import Member, Peer, Plan
from relay.testbed.simulator.network import End, Network
from relay.testbed.simulator.world import Process
from relay.transport.connection import MAX_BACKOFF_S, MIN_BACKOFF_S

HANDSHAKE_DELAYS = 4  # A round trip for TCP, and one for TLS.


class Pulse:
    """Beats on a connection, and closes it once it has long been silent."""

    def __init__(self, end: End, on_message: Callable[[wire.Message], None]) -> None:
        self.end, self._on_message = end, on_message
        self._timer = HeartbeatTimer(end.process.clock.now_s)
        end.on_message = self._hear

    def _hear(self, message: wire.Message) -> None:
        self._timer.hear(self.end.process.clock.now_s)
        self._on_message(message)

    def beat(self, now_s: float) -> None:
        if self._timer.tick(now_s) > DEAD_LINK_S:
            self.end.close()
        else:
            self.end.send(wire.Beat())


class _Dialer:
    def __init__(self, links: "Links", peer: Peer, plan: Plan | None) -> None:
        self.plan = plan
        self.pulse: Pulse | None = None
        self._links, self._peer = links, peer
        self._queue: list[wire.Message] = []
        self._wanted = True
        self._dial(after_s=0)

    @property
    def unsent_bytes(self) -> int:
        queued_bytes = sum(len(wire.encode(message)) for message in self._queue)
        return queued_bytes + (self.pulse.end.other.awaited_bytes if self.pulse else 0)

    def send(self, message: wire.Message) -> None:
        if self.pulse and self.pulse.end.is_open:
            self.pulse.end.send(message)
        else:
            self._queue.append(message)

    def close(self) -> None:
        self._wanted = False
        if self.pulse:
            self.pulse.end.close()

    def _dial(self, after_s: float) -> None:
        process, network = self._links.process, self._links.network
        process.after(after_s + HANDSHAKE_DELAYS * network.delay_s(process.site, self._peer.site), self._open)

    def _open(self) -> None:
        if not self._wanted:
            return
        links, me = self._links, self._links.me
        if (end := links.network.connect(links.process, self._peer.address)) is None:
            return self._dial(after_s=MAX_BACKOFF_S)
        self.pulse = Pulse(end, lambda message: links.on_message(self._peer, message))
        end.on_close = self._closed
        hello = wire.Hello(me.peer, me.role, me.fingerprint, to=self._peer)
        queued, self._queue = self._queue, []
        for message in (hello, *([self.plan] if self.plan else []), *queued):
            end.send(message)

    def _closed(self) -> None:
        self.pulse = None
        if self._wanted:
            self._links.on_lost(self._peer)
            self._dial(after_s=self._links.network.rng.uniform(MIN_BACKOFF_S, MAX_BACKOFF_S))


class Links:
    """Those that it dials."""

    def __init__(
        self,
        network: Network,
        process: Process,
        me: Member,
        on_message: Callable[[Peer, wire.Message], None],
        on_lost: Callable[[Peer], None],
    ) -> None:
        self.network, self.process, self.me = network, process, me
        self.on_message, self.on_lost = on_message, on_lost
        self._dialers: dict[Peer, _Dialer] = {}

    def keep(self, wanted: dict[Peer, Plan | None], warm: Container[Peer] = ()) -> None:
        """There is no slow start here, so nothing to warm."""
        for peer in [peer for peer in self._dialers if peer not in wanted]:
            self._dialers.pop(peer).close()
        for peer in sorted(wanted, key=lambda peer: peer.incarnation):  # A set's order is not the seed's.
            plan, dialer = wanted[peer], self._dialers.get(peer)
            if dialer is None:
                self._dialers[peer] = _Dialer(self, peer, plan)
            elif plan != dialer.plan:
                dialer.plan = plan
                if plan:
                    dialer.send(plan)

    def send(self, peer: Peer | None, message: wire.Message) -> None:
        if peer in self._dialers:
            self._dialers[peer].send(message)

    def unsent_bytes(self, peer: Peer | None) -> int:
        return self._dialers[peer].unsent_bytes if peer in self._dialers else 0

    def report(self, peer: Peer | None) -> None:
        """There are no packets here to count."""

    def beat(self, now_s: float) -> None:
        for dialer in self._dialers.values():
            if dialer.pulse:
                dialer.pulse.beat(now_s)


class Callers:
    """Those that a worker accepts."""

    def __init__(
        self,
        me: Member,
        on_message: Callable[[wire.Hello, int, wire.Message], None],
        on_lost: Callable[[int], None],
    ) -> None:
        self._me, self._on_message, self._on_lost = me, on_message, on_lost
        self._by_number: dict[int, tuple[wire.Hello, Pulse]] = {}

    def accept(self, end: End) -> None:
        end.on_message = partial(self._greet, end)

    def _greet(self, end: End, hello: wire.Message) -> None:
        assert isinstance(hello, wire.Hello), hello
        if hello.to != self._me.peer or differences(self._me.fingerprint, [hello.fingerprint]):
            return end.close()
        self._by_number[end.number] = hello, Pulse(end, partial(self._on_message, hello, end.number))
        end.on_close = partial(self._closed, end.number)

    def _closed(self, number: int) -> None:
        del self._by_number[number]
        self._on_lost(number)

    def send(self, number: int, message: wire.Message) -> None:
        if number in self._by_number:
            _, pulse = self._by_number[number]
            pulse.end.send(message)

    def tell_gateways(self, message: wire.Message) -> None:
        for hello, pulse in self._by_number.values():
            if hello.role == "gateway":
                pulse.end.send(message)

    def beat(self, now_s: float) -> None:
        for _, pulse in self._by_number.values():
            pulse.beat(now_s)
