"""The traced ring in virtual time, with the real datagram protocol on every hop: a quiet machine for tuning.

    python -m experiments.transports.virtual TRACES PROFILE [off|adaptive]

TRACES is a folder from `experiments.traced.sweep`. It needs no root. Its figures are never published as real.
"""

import sys
from collections import deque
from functools import partial
from itertools import chain
from pathlib import Path

from experiments.traced.record import read
from experiments.traced.ring import WINDOW_BYTES, Ring
from experiments.traced.sweep import shipped_shares
from relay.ring.interface import Forward
from relay.ring.messages import Batch
from relay.speculation.config import SpeculationConfig
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.profile import load_profile
from relay.transport.datagrams.formats import Offer
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import Link

HEADER_BYTES, TIMER_S = 28, 0.001


class End:
    """Of a hop. Frames are blank, and the messages that they stand for wait beside them."""

    def __init__(self, link: Link, line, at) -> None:
        self.link, self.line, self._at = link, line, at
        self.other: End
        self.on_frame = None
        self._last_arrival_s = self._timer_s = 0.0

    def poll(self, now_s: float) -> None:
        output, line = self.link.poll(now_s, 64_000), self.line
        for record in output.records:
            self._carry(len(record), partial(self.other.link.on_record, record), now_s)
        for packet in chain(*output.bursts):
            size = len(packet) + HEADER_BYTES
            if size <= line.mtu_bytes and line.has_room(now_s) and not line.loses():
                self._carry(size, partial(self.other.link.on_packets, [packet]), now_s)
        wake_s = max(self.link.wake_s, now_s + TIMER_S)
        if self._timer_s <= now_s or wake_s < self._timer_s:
            self._timer_s = min(wake_s, now_s + 1)
            self._at(self._timer_s, lambda at_s: at_s == self._timer_s and self.poll(at_s))

    def _carry(self, size: int, take, now_s: float) -> None:
        self._last_arrival_s = max(self._last_arrival_s, self.line.book(size, now_s))
        self._at(self._last_arrival_s, partial(self.other._arrive, take))

    def _arrive(self, take, now_s: float) -> None:
        for _ in take(now_s):
            self.on_frame(now_s)
        self.poll(now_s)


class PacketRing(Ring):
    def __init__(self, traces, profile, *arguments) -> None:
        super().__init__(traces, profile, *arguments)
        sites = profile.sites
        network = Network(Topology(profile, tuple(EmulatedHost(site, site, None, None) for site in sites)))
        self.senders, self._flying = [], [deque() for _ in sites]
        for index, path in enumerate(zip(sites, [*sites[1:], sites[0]], strict=True)):
            offer = Offer.draw()
            near = End(Link(offer, 0, is_dialer=True), network.line(*path), self._at)
            far = End(Link(offer, 0, is_dialer=False), network.line(*reversed(path)), self._at)
            near.other, far.other, far.on_frame = far, near, partial(self._deliver, index)
            self.senders.append(near)
        self._stages.append(_Clock())
        self._wake_s.append(None)

    def _at(self, at_s: float, event) -> None:
        self._post(at_s, len(self._flying), event)

    def _deliver(self, index: int, now_s: float) -> None:
        self._post(now_s, (index + 1) % len(self._flying), self._flying[index].popleft())

    def _perform(self, index, effects, now_s) -> None:
        super()._perform(index, [effect for effect in effects if not isinstance(effect, Forward)], now_s)
        for (message,) in (effect for effect in effects if isinstance(effect, Forward)):
            windows = message.windows if isinstance(message, Batch) else message.verdicts
            self._flying[index].append(message)
            frame = bytes(int(self._payload_bytes(message)) + len(windows) * WINDOW_BYTES + 200)
            self.senders[index].link.send(frame, Priority.NORMAL)
            self.senders[index].poll(now_s)


class _Clock:
    """Stands among the stages, so that the ring's event queue runs the links' events too."""

    wake_s = float("inf")

    def receive(self, event, _, now_s: float) -> list:
        event(now_s)
        return []


def main(traces: str, profile: str, speculation: str = "adaptive") -> PacketRing:
    arguments = load_profile(profile), SpeculationConfig.parse(speculation), shipped_shares()
    ring = PacketRing(read(Path(traces, "steady.npz")), *arguments)
    print(profile, speculation, *(f"{name} {value:.3g}" for name, value in ring.run().figures().items()))
    print("  resent blocks on each hop:", *(end.link.stats.resent_blocks for end in ring.senders))
    return ring


if __name__ == "__main__":
    main(*sys.argv[1:])
