"""The emulated network as arithmetic: when bytes arrive, and who is cut from whom. No I/O."""

from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from msgspec import Struct

from relay.testbed.profile import Profile

CHUNK_S = 0.002  # Bytes travel in chunks of at most this much link time.
MIN_CHUNK_BYTES = 1500
MAX_CHUNK_BYTES = 256 << 10
MIN_WINDOW_BYTES = 1 << 20
BUFFER_S = 0.05  # A packet that would wait longer for its line is dropped, as by a full router.


class EmulatedHost(Struct, frozen=True):
    name: str
    site: str
    address: str | None  # Where it listens, if others may dial it.
    proxy_port: int | None  # Where it dials through. The port is how we know who is calling.


class Topology(Struct, frozen=True):
    profile: Profile
    hosts: tuple[EmulatedHost, ...]
    seed: int = 0


class Impairment(NamedTuple):
    """Of what one node sends, on top of its line's conditions."""

    delay_s: float = 0
    loss_share: float = 0


@dataclass(slots=True)
class Line:
    """One direction between two sites. All its connections share it, first come first served."""

    delay_s: float
    jitter_s: float
    bytes_per_s: float
    random: Random
    loss_share: float = 0
    loss_burst: int = 1  # Packets are lost in runs of this many.
    mtu_bytes: int = 9000
    free_s: float = 0  # When the last byte booked so far will have left.
    losing: int = 0  # What is left of the present run.

    @property
    def chunk_bytes(self) -> int:
        return int(max(MIN_CHUNK_BYTES, min(MAX_CHUNK_BYTES, self.bytes_per_s * CHUNK_S)))

    @property
    def window_bytes(self) -> int:
        """What one connection may have in flight: enough to fill the line, as a tuned TCP would."""
        flight_s = self.delay_s + self.jitter_s
        return MIN_WINDOW_BYTES + (int(2 * flight_s * self.bytes_per_s) if flight_s else 0)

    def has_room(self, now_s: float) -> bool:
        return self.free_s - now_s < BUFFER_S

    def loses(self) -> bool:
        """Draws the fate of the next packet."""
        if self.loss_share >= 1 or self.random.random() * self.loss_burst < self.loss_share:
            self.losing = self.loss_burst
        if not self.losing:
            return False
        self.losing -= 1
        return True

    def resending_s(self, size_bytes: int) -> float:
        """What loss adds to the trip of a stream's chunk: TCP takes a round trip to replace a packet."""
        packets = -(-size_bytes // self.mtu_bytes) if self.loss_share else 0
        return 2 * self.delay_s if sum(self.loses() for _ in range(packets)) else 0

    def book(self, size_bytes: int, now_s: float) -> float:
        """Queue a chunk behind all others, and return when its last byte arrives."""
        self.free_s = max(self.free_s, now_s) + size_bytes / self.bytes_per_s
        return self.free_s + self.delay_s + self.random.uniform(0, self.jitter_s)


class Network:
    def __init__(self, topology: Topology) -> None:
        self.hosts = {host.name: host for host in topology.hosts}
        random = Random(topology.seed)
        sites = topology.profile.sites
        self._lines = {(a, b): _line(topology.profile, a, b, random) for a in sites for b in sites}
        self.impairments: dict[str, Impairment] = {}  # By name.
        self._cuts: set[tuple[str, str]] = set()

    def line(self, source: str, target: str) -> Line:
        return self._lines[self.hosts[source].site, self.hosts[target].site]

    def is_cut(self, source: str, target: str) -> bool:
        return (source, target) in self._cuts

    def cut(self, name: str, other: str | None = None, *, one_way: bool = False) -> None:
        self._cuts |= self._paths(name, other, one_way=one_way)

    def heal(self, name: str | None = None, other: str | None = None) -> None:
        self._cuts = set() if name is None else self._cuts - self._paths(name, other, one_way=False)
        if other is None:
            self.impairments = {
                each: how for each, how in self.impairments.items() if name not in (None, each)
            }

    def _paths(self, name: str, other: str | None, *, one_way: bool) -> set[tuple[str, str]]:
        others = self.hosts.keys() - {name} if other is None else {other}
        outward = {(name, target) for target in others}
        return outward if one_way else outward | {(source, name) for source in others}


def _line(profile: Profile, source: str, target: str, random: Random) -> Line:
    if source == target:
        return Line(0, 0, float("inf"), random)
    delay_s = profile.delay_ms(source, target) / 1e3
    jitter_s, bytes_per_s = profile.jitter_ms / 1e3, profile.link_mbit_s * 1e6 / 8
    loss = profile.loss_percent / 100, profile.loss_burst
    return Line(delay_s, jitter_s, bytes_per_s, random, *loss, profile.mtu_bytes)
