"""Connections between processes, with a profile's delay, jitter and bandwidth.

As with TCP, a connection delivers in order, holds its frames through a cut, and loses them only when it
breaks. If the network `forwards`, one that has no direct path goes through a third node, as soon as a real
link would. That is a model of `relay.transport.paths`, whose own tests use real sockets.
"""

import asyncio
import itertools
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from random import Random
from typing import NamedTuple, cast

from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import Profile
from relay.transport.connection import Callbacks, Connection, OnChange, OnFrame, Priority, Redialer
from relay.transport.datagrams.link import LinkStats
from relay.transport.frames import check_size
from relay.transport.paths.choice import ROUND_S, far_slower_s
from relay.transport.paths.switch import HEAD_START_S
from relay.transport.tls import Holder
from tools.simulator.message_faults import MessageFaults
from tools.simulator.virtual_time import Clock, Process, raise_failure

LOCAL_DELAY_S = 0.0001
HANDSHAKE_DELAYS = 4  # A round trip for TCP, and one for TLS.
PACKET_BYTES = 1400
MOVE_S = 0.5  # From a cut until a link is on another way.

THIN_MBIT_S = 0.25

Direction = tuple[str | None, str | None]  # From one name to another. None is everyone.


class Listener(NamedTuple):
    """One side's part in a connection."""

    process: Process
    holder: Holder
    on_frame: OnFrame
    on_close: OnChange

    def close(self) -> None:
        """Its process is about to end, after which nobody can connect anyway."""


class End:
    """Stands in for `Connection`: one process's end of one."""

    other: "End"
    has_used_datagrams = is_tcp_alone = is_reversed = False

    def __init__(self, network: "Network", side: Listener, number: int) -> None:
        self.process, self.number = side.process, number
        self.is_open = True
        self.as_connection = cast(Connection, self)
        self._network, self._side = network, side
        self._awaited_bytes = 0  # Sent to this end, and not yet read.
        self._incoming: deque[bytes | None] = deque()  # None is the other end closing.
        self._last_arrival_s = 0.0

    @property
    def holder(self) -> Holder:
        return self.other._side.holder

    @property
    def forwarder(self) -> str | None:
        way = self._network.way(self.process, self.other.process)
        return way[1].name if len(way) > 2 else None

    @property
    def stats(self) -> LinkStats:
        """No packets are counted here, and no link needs warming up."""
        way = self._network.way(self.process, self.other.process)
        return LinkStats(0, 2 * self._network.length_s(way) if len(way) > 2 else 0, 0, 0, 0, 0, 0)

    @property
    def unsent_bytes(self) -> int:
        return self.other._awaited_bytes

    def send(self, frame: bytes, priority: Priority = Priority.NORMAL) -> None:
        if not self.is_open:
            return
        check_size(len(frame))
        network = self._network
        arrival_s = network.arrival_by_any_way_s(self.process, self.other.process, len(frame))
        if "front" in (self.holder.role, self._side.holder.role):
            return self.other._expect(frame, arrival_s)
        in_turn, strays, held_s = network.message_faults.fate(self.process.name, frame)
        if in_turn:
            self.other._expect(frame, arrival_s + held_s)
        for stray, detour_s in strays:
            self.other._expect_late(stray, arrival_s, detour_s)

    def is_behind_by(self, seconds: float) -> bool:
        is_thin = self._network.is_thin(self.process, self.other.process)
        return is_thin and self.other._last_arrival_s > self._network.clock.now_s + seconds

    def send_together(self, frames: list[bytes]) -> None:
        for frame in frames:
            self.send(frame)

    def close(self) -> None:
        if self.is_open:
            self.abandon()
            self.other._expect(None, self._network.arrival_s(self.process, self.other.process, 0))

    abort = close

    def refuse(self, error: Exception) -> None:
        """A real node drops a link that breaks the protocol. Here our own code has done so, and fails."""
        if self._network.strangers.isdisjoint((self.process, self.other.process)):
            raise error
        self.close()

    def abandon(self) -> None:
        """Close without a word to the other end."""
        if self.is_open:
            self.is_open = False
            del self._network.ends[self.number]
            self.process.after(0, partial(self._side.on_close, self.as_connection))

    def stall(self, duration_s: float) -> None:
        """Hold up what is sent to this end from now on, as a lost packet does."""
        self._last_arrival_s = max(self._last_arrival_s, self._network.clock.now_s + duration_s)

    def _expect(self, frame: bytes | None, arrival_s: float) -> None:
        self._awaited_bytes += len(frame or b"")
        if arrival_s > self._last_arrival_s:
            self._last_arrival_s = arrival_s
        self._network.clock.at(self._last_arrival_s, partial(self._arrive, frame), self.process)

    def _expect_late(self, frame: bytes, arrival_s: float, detour_s: float) -> None:
        """Later frames may pass it, but it passes none."""
        self._awaited_bytes += len(frame)
        self.process.at(max(self._last_arrival_s, arrival_s) + detour_s, partial(self._arrive, frame))

    def _arrive(self, frame: bytes | None) -> None:
        self._incoming.append(frame)
        self.drain()

    def drain(self) -> None:
        while self._incoming and self._network.carries(self.other.process, self.process):
            frame = self._incoming.popleft()
            self._awaited_bytes -= len(frame or b"")
            if frame is None:
                self.abandon()
            elif self.is_open:
                self._network.clock.record(self.process.name.encode() + frame)
                self._side.on_frame(self.as_connection, frame)


class Network:
    def __init__(self, clock: Clock, profile: Profile, rng: Random) -> None:
        self.clock, self.profile, self.rng = clock, profile, rng
        self.message_faults = MessageFaults(rng)
        self.ends: dict[int, End] = {}  # Those that are open.
        self.listeners: dict[str, Listener] = {}  # By name, which is a node's address too.
        self.admitted_at: dict[str, str] = {}  # The site in each name, wherever its process is.
        self.strangers: set[Process] = set()  # They have other weights, so their links are rightly refused.
        self.impairments: dict[str, Impairment] = {}  # By name.
        self.detours_s: dict[tuple[str, str], float] = {}  # From one name to another.
        self.slow: dict[frozenset[str], float] = {}  # How many times as long the route between two sites is.
        self.thin: set[frozenset[str]] = set()
        self.moved: set[Process] = set()  # They are no longer at the addresses that they registered with.
        self.forwards = False
        self.dials_only: Callable[[str], bool] = lambda _name: False
        self.with_trunks: dict[str, Process] = {}  # By name: those that know of the pool's workers.
        self._cuts: set[Direction] = set()
        self._moved_s = 0.0
        self._free_s: dict[tuple[str, str], float] = defaultdict(float)
        self._numbers = itertools.count()
        self._delays_s = {
            (source, target): max(profile.delay_ms(source, target) / 1000, LOCAL_DELAY_S)
            for source, target in itertools.product(profile.sites, repeat=2)
        }

    def delay_s(self, source_site: str, target_site: str) -> float:
        times = self.slow.get(frozenset((source_site, target_site)), 1) if self.slow else 1
        return times * self._delays_s[source_site, target_site]

    def is_thin(self, a: Process, b: Process) -> bool:
        return bool(self.thin) and {a.site, b.site} in self.thin

    def arrival_s(self, source: Process, target: Process, frame_bytes: int) -> float:
        sent_s = self.clock.now_s
        if source.site != target.site:
            link = source.name, target.name
            mbit_s = THIN_MBIT_S if self.is_thin(source, target) else self.profile.link_mbit_s
            sent_s = max(sent_s, self._free_s[link]) + frame_bytes * 8 / (mbit_s * 1e6)
            self._free_s[link] = sent_s
            sent_s += self.rng.uniform(0, self.profile.jitter_ms / 1000)
        delay_s = self.delay_s(source.site, target.site)
        if impairment := self.impairments.get(source.name):
            sent_s += impairment.delay_s + 2 * delay_s * self._resendings(frame_bytes, impairment.loss_share)
        return sent_s + delay_s + self.detours_s.get((source.name, target.name), 0)

    def arrival_by_any_way_s(self, source: Process, target: Process, frame_bytes: int) -> float:
        if len(way := self.way(source, target)) < 3:
            return self.arrival_s(source, target, frame_bytes)
        return sum(self.arrival_s(*hop, frame_bytes) for hop in itertools.pairwise(way)) - self.clock.now_s

    def length_s(self, way: Iterable[Process]) -> float:
        return sum(self.delay_s(a.site, b.site) for a, b in itertools.pairwise(way))

    def way(self, a: Process, b: Process) -> tuple[Process, ...]:
        """The shortest, with both its ends. Empty if there is none, or if nothing is forwarded."""
        if not (self.forwards and self.with_trunks.get(a.name) is a and self.with_trunks.get(b.name) is b):
            return ()
        is_joined, sites = self._are_joined(a, b), frozenset((a.site, b.site))
        if is_joined and sites not in self.slow and sites not in self.thin:
            return a, b
        thirds = (each for each in self.with_trunks.values() if each.running and each not in (a, b))
        ways = ((a, each, b) for each in thirds if self._are_joined(a, each) and self._are_joined(each, b))
        best: tuple[Process, ...] = min(ways, key=self._probed_s, default=())
        is_left = not is_joined or (best and self._probed_s((a, b)) > far_slower_s(self._probed_s(best)))
        return best if is_left else (a, b)

    def _probed_s(self, way: Sequence[Process]) -> float:
        """Its round trip, behind the queue that a link would build on a thin hop."""
        has_queue = any(self.is_thin(*hop) for hop in itertools.pairwise(way))
        return 2 * self.length_s(way) + has_queue * ROUND_S

    def _are_joined(self, a: Process, b: Process) -> bool:
        return self._can_dial(a, b) or self._can_dial(b, a)

    def _can_dial(self, a: Process, b: Process) -> bool:
        return not (self.dials_only(b.name) or b in self.moved) and self.reaches(a, b) and self.reaches(b, a)

    def carries(self, source: Process, target: Process) -> bool:
        if self.reaches(source, target) and not (
            self.dials_only(source.name) and self.dials_only(target.name)
        ):
            return True
        return self.clock.now_s >= self._moved_s and bool(self.way(source, target))

    def _resendings(self, frame_bytes: int, loss_share: float) -> int:
        """There is no parity here, so a frame waits a round trip for each."""
        packets, rounds = frame_bytes // PACKET_BYTES + 1, 0
        while packets := sum(self.rng.random() < loss_share for _ in range(packets)):
            rounds += 1
        return rounds

    def connect(self, caller: Listener, address: str, *, may_call: bool = False) -> End | None:
        callee = self.listeners[address]
        a, b = caller.process, callee.process
        if not (b.running and (self._can_dial(a, b) or (may_call and self.way(a, b)))):
            return None
        ours, theirs = (End(self, side, next(self._numbers)) for side in (caller, callee))
        ours.other, theirs.other = theirs, ours
        self.ends |= {ours.number: ours, theirs.number: theirs}
        return ours

    def ends_of(self, process: Process) -> list[End]:
        return [end for end in self.ends.values() if end.process is process]

    def kill(self, process: Process, *, power_loss: bool) -> None:
        """A killed process's connections are closed for it. After a power loss they just fall silent."""
        for end in self.ends_of(process):
            end.abandon() if power_loss else end.close()
        process.die()

    def reaches(self, source: Process, target: Process) -> bool:
        return not self._cuts or self._cuts.isdisjoint(
            itertools.product((None, source.name), (None, target.name))
        )

    def cut(self, directions: Iterable[Direction]) -> None:
        self._cuts.update(directions)
        self._moved_s = self.clock.now_s + MOVE_S

    def mend(self, directions: Iterable[Direction]) -> None:
        self._cuts = self._cuts.difference(directions)
        for end in self.ends.values():
            end.process.after(0, end.drain)

    def heal(self) -> None:
        self.message_faults.chance = 0
        self.impairments.clear()
        self.slow.clear()
        self.thin.clear()
        self.mend(self._cuts)


class VirtualDialer(Redialer):
    def __init__(
        self,
        network: Network,
        process: Process,
        holder: Holder,
        address: str,
        name: str | None,
        callbacks: Callbacks,
    ) -> None:
        super().__init__(**callbacks)
        self._network, self._address, self._name = network, address, name
        self._side = Listener(process, holder, self._on_frame, self._ended)
        self._task.add_done_callback(raise_failure)

    async def _connect(self) -> None:
        if not (callee := self._network.listeners.get(self._address)):
            return
        sites = self._side.process.site, callee.process.site
        await asyncio.sleep(HANDSHAKE_DELAYS * self._network.delay_s(*sites))
        end = self._network.connect(self._side, self._address)
        if not end and self._name and self._network.forwards:
            await asyncio.sleep(HEAD_START_S)
            end = self._network.connect(self._side, self._address, may_call=True)
        if end:
            self._opened(end.as_connection)
