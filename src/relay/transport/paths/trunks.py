"""A node's trunks: connections that carry other links' notes, and which it forwards between.

All the nodes of a pool put its workers in one order, which takes each site in turn, and keep a trunk to the
first few that they can dial. So any two have *forwarders* in common, in as many cities as may be, without
having agreed on any. An idle trunk sends nothing: the kernel finds out if it is dead.
"""

import asyncio
import itertools
import math
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from relay.transport.backoff import Backoff
from relay.transport.connection import Connection, allowances, connect
from relay.transport.datagrams.link import LinkStats
from relay.transport.frames import FrameError
from relay.transport.tcp import is_loopback, join_address
from relay.transport.tls import Credentials

TRUNK_MARK = b"\xc1relay trunk"  # Its dialer's first frame. No MessagePack value begins with that byte.
FORWARDERS, GATEWAYS = 6, 3
MAX_PARCEL_BYTES = 256 << 10
# Beyond these a parcel is dropped, and its link sends it again.
MAX_UNSENT_BYTES, MAX_TOTAL_UNSENT_BYTES = 12 << 20, 64 << 20
LOOK_EVERY_S = 1.0
FIRST_REST_S, LONGEST_REST_S = 1.0, 20.0
UNUSED_S = 60.0  # A trunk that we dialled, and not to a forwarder, is then closed.
VOUCHED_S = 2.0
# While a pool of more nodes is growing, a node that has enough forwarders changes none for a newcomer.
FEW_NODES, JOINING_PAUSE_S = 32, 3.0

_HEAD = struct.Struct(
    "!?H"
)  # Whether it has been forwarded; the length of its sender's name, or else its receiver's.

OnParcel = Callable[[str, str, bytes], None]  # The way that it came by, who it claims to be from, and itself.


class Node(NamedTuple):
    name: str
    site: str
    address: str


class Pool(NamedTuple):
    nodes: list[Node]  # In the order in which they are taken as forwarders.
    staged: Container[str]
    datagrams: bool


def in_order(nodes: Iterable[Node]) -> list[Node]:
    by_site = defaultdict(list)
    for node in sorted(nodes):
        by_site[node.site].append(node)
    turns = itertools.zip_longest(*(by_site[site] for site in sorted(by_site)))
    return [node for turn in turns for node in turn if node]


@dataclass(slots=True)
class _Dialling:
    """What we have tried with one node."""

    backoff: Backoff = field(default_factory=partial(Backoff, FIRST_REST_S, LONGEST_REST_S))
    failures: int = 0
    other_address: str = ""
    rests_until_s: float = -math.inf
    attempt: asyncio.Task[None] | None = None
    trunk: Connection | None = None
    opened_s: float = math.inf
    used_s: float = -math.inf


class Trunks:
    def __init__(self, credentials: Credentials, proxy: str | None, on_parcel: OnParcel) -> None:
        self._credentials, self._proxy, self._on_parcel = credentials, proxy, on_parcel
        self._me, self._allowances = credentials.holder.name, allowances()
        self._pools: dict[str, Pool] = {}
        self._nodes: dict[str, tuple[Node, Pool]] = {}
        self._gateways: list[Node] = []
        self._names: dict[Connection, str] = {}
        self._open: dict[str, list[Connection]] = {}  # By name. The last to be heard is last, and is used.
        self._dialling: dict[str, _Dialling] = defaultdict(_Dialling)
        self._forwarders: list[str] = []
        self._vouched_s: dict[str, float] = {}
        self._grew_s = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self.port = 0  # At which this node listens...
        self._host = ""  # ...and where its newest trunk leaves from.

    @property
    def address(self) -> str:
        """Its own as it is now, which may not be the one that it registered with. Empty if not known."""
        return join_address(self._host, self.port) if self._host and self.port else ""

    def hear_of(self, name: str, address: str) -> None:
        """That node's `address`, in its own words. It is tried in turn with the registered one."""
        if name in self._nodes and address:
            self._dialling[name].other_address = address

    def know(self, pool_id: str, pool: Pool) -> None:
        """A pool with no nodes is forgotten."""
        before = self._pools.pop(pool_id, None)
        if pool.nodes:
            self._pools[pool_id] = pool
        if len(pool.nodes) > max(len(before.nodes) if before else 0, FEW_NODES):
            self._grew_s = time.monotonic()
        self._list_nodes()
        if not before or before.nodes != pool.nodes:
            self._look()

    def close(self) -> None:
        self._pools, self._nodes = {}, {}
        for trunk in list(self._names):
            trunk.abort()
        self._look()

    def ways_to(self, peer: str, present: str = "") -> list[str]:
        """Our forwarders, and then nodes that have dialled us, which may have dialled the peer too."""
        known = (present, peer, *self._forwarders, *itertools.islice(self._open, FORWARDERS))
        return [way for way in dict.fromkeys(known) if way in self._open]

    def meet(self, gateway: Node) -> None:
        """It is a forwarder of last resort, for a pool in which few workers can be dialled, or none."""
        self._gateways = [gateway, *(each for each in self._gateways if each.name != gateway.name)][:GATEWAYS]
        self._list_nodes()
        self._dialling[gateway.name].rests_until_s = -math.inf  # It has just answered.
        self._look()

    def _list_nodes(self) -> None:
        self._nodes = {
            node.name: (node, pool)
            for pool in self._pools.values()
            for node in (*pool.nodes, *self._gateways)
        }

    def seek(self, name: str) -> None:
        """Try for a trunk straight to that node, as it will to us. Whichever can dial, does."""
        if name in self._nodes and name not in self._open:
            self._dial(name)

    def cannot_dial(self, name: str) -> bool:
        return name in self._dialling and self._dialling[name].failures > 0 and not self._dialling[name].trunk

    def vouch_for(self, way: str) -> None:
        """It has just brought the records of a link that is not paced, so for now it is not paced either."""
        self._vouched_s[way] = time.monotonic()

    def stats(self, way: str) -> LinkStats | None:
        return self._open[way][-1].stats if way in self._open else None

    def send(self, way: str, receiver: str, parcel: bytes) -> None:
        self._put(way, False, receiver, parcel)

    def _put(self, way: str, is_forwarded: bool, name: str, parcel: bytes) -> None:
        if way not in self._open or self._is_full(trunk := self._open[way][-1]):
            return
        if dialling := self._dialling.get(way):
            dialling.used_s = time.monotonic()
        trunk.send(b"".join((_HEAD.pack(is_forwarded, len(encoded := name.encode())), encoded, parcel)))

    def _is_full(self, trunk: Connection) -> bool:
        return trunk.unsent_bytes > MAX_PARCEL_BYTES and (
            trunk.unsent_bytes > MAX_UNSENT_BYTES
            or sum(each.unsent_bytes for each in self._names) > MAX_TOTAL_UNSENT_BYTES
        )

    def adopt(self, trunk: Connection) -> None:
        """It has been opened, by either end."""
        name, role = trunk.holder
        if role not in ("worker", "gateway") or name in self._credentials.removed():
            return trunk.refuse(FrameError("it may not have a trunk"))
        trunk.hand_over(self._on_frame, self._on_close)
        trunk.is_trusted = is_trusted = partial(self._is_trusted, name, role)
        trunk.is_paced = lambda: not is_trusted()
        trunk.end_when_unanswered()
        self._names[trunk] = name
        self._open.setdefault(name, []).append(trunk)
        self._look_later()

    def _is_trusted(self, name: str, role: str) -> bool:
        return (
            role == "gateway"
            or any(name in pool.staged for pool in self._pools.values())
            or time.monotonic() - self._vouched_s.get(name, -math.inf) < VOUCHED_S
        )

    def _on_frame(self, trunk: Connection, frame: bytes) -> None:
        way = self._names[trunk]
        if not _HEAD.size <= len(frame) <= MAX_PARCEL_BYTES:
            return trunk.refuse(FrameError(f"no parcel is {len(frame)} bytes"))
        is_forwarded, length = _HEAD.unpack_from(frame)
        name = frame[_HEAD.size : _HEAD.size + length].decode(errors="ignore")
        parcel = frame[_HEAD.size + length :]
        if (trunks := self._open[way])[-1] is not trunk:
            trunks.sort(key=lambda each: each is trunk)
        if is_forwarded or name == self._me:
            self._on_parcel(way, name if is_forwarded else way, parcel)
        elif len(parcel) <= MAX_PARCEL_BYTES - _HEAD.size - len(
            way.encode()
        ):  # Or we would be blamed for it.
            self._put(name, True, way, parcel)

    def _on_close(self, trunk: Connection) -> None:
        if (name := self._names.pop(trunk, None)) is None:
            return
        self._open[name].remove(trunk)
        if not self._open[name]:
            del self._open[name]
            self._vouched_s.pop(name, None)
        if (dialling := self._dialling.get(name)) and dialling.trunk is trunk:
            # Opening proves little: under TLS 1.3 a refused client learns so only afterwards.
            if time.monotonic() - dialling.opened_s > LONGEST_REST_S:
                self._dialling[name] = _Dialling(other_address=dialling.other_address)
            else:
                self._rest(dialling)

    def _look_later(self) -> None:
        if self._timer is None and (self._pools or self._names):
            self._timer = asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        removed, now_s = self._credentials.removed(), time.monotonic()
        self._forwarders = [name for pool in self._pools.values() for name in self._keep(pool, removed)]
        for name in [name for name in self._open if name in removed]:
            for trunk in self._open[name]:
                trunk.abort()
        for name, dialling in list(self._dialling.items()):
            if dialling.trunk and name not in self._forwarders:
                if now_s - max(dialling.used_s, dialling.opened_s) > UNUSED_S:
                    dialling.trunk.close()
            elif name not in self._nodes and (attempt := self._dialling.pop(name).attempt):
                attempt.cancel()
        self._look_later()

    def _keep(self, pool: Pool, removed: Container[str]) -> list[str]:
        """Dial those that come before the last of its forwarders, a few at a time, and return those."""
        found, ready, now_s = list[str](), dict[str, _Dialling](), time.monotonic()
        for name, *_ in (*pool.nodes, *self._gateways):
            if len(found) == FORWARDERS:
                break
            if name == self._me or (dialling := self._dialling[name]).trunk:
                found.append(name)
            elif name not in removed and dialling.rests_until_s <= now_s:
                ready[name] = dialling
        # Behind NAT each worker takes seconds to fail, and meanwhile nobody could reach us.
        has_any_failed = any(each.failures for each in self._dialling.values())
        sure = {node.name for node in self._gateways if has_any_failed}
        likeliest = sorted(
            ready, key=lambda name: (not ready[name].attempt, name not in sure, ready[name].failures)
        )
        least = 0 if now_s - self._grew_s < JOINING_PAUSE_S else 1
        for name in likeliest[: max(FORWARDERS - len(found), least)]:
            self._dial(name)
        return found

    def _dial(self, name: str) -> None:
        dialling = self._dialling[name]
        if not (dialling.attempt or dialling.trunk) and time.monotonic() >= dialling.rests_until_s:
            dialling.attempt = asyncio.create_task(self._attempt(*self._nodes[name], dialling))

    async def _attempt(self, node: Node, pool: Pool, dialling: _Dialling) -> None:
        def on_open(trunk: Connection) -> None:
            if trunk.holder.name != node.name:  # Behind another NAT, the same address is another machine's.
                return trunk.abort()
            trunk.send(TRUNK_MARK)
            self.adopt(trunk)
            if trunk.is_open:
                dialling.trunk, dialling.opened_s = trunk, time.monotonic()
                self._host = self._host if is_loopback(trunk.local_host) else trunk.local_host

        make = partial(
            Connection,
            self._credentials,
            on_open,
            self._on_frame,
            self._on_close,
            allowances=self._allowances,
        )
        address = (dialling.failures % 2 and dialling.other_address) or node.address
        await connect(address, self._credentials, self._proxy, make, datagrams=pool.datagrams)
        dialling.attempt = None
        if dialling.opened_s == math.inf:
            self._rest(dialling)

    @staticmethod
    def _rest(dialling: _Dialling) -> None:
        dialling.trunk, dialling.opened_s, dialling.failures = None, math.inf, dialling.failures + 1
        dialling.rests_until_s = time.monotonic() + dialling.backoff.draw_s()
