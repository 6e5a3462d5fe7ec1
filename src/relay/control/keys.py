"""Where Relay's records live in etcd, and how they are written: as JSON, for `etcdctl get` to show.

These are the keys of one pool. A control server puts the pool's own prefix before them.
"""

from collections.abc import Iterator
from functools import lru_cache
from typing import TypeVar

import msgspec
from msgspec import Struct

from relay.cluster.plan import Member, Peer, Plan, View
from relay.control.etcd.bodies import Snapshot

ROOT = b"relay/"
MEMBERS = ROOT + b"members/"
PLANS = ROOT + b"plans/"
PLANNER = ROOT + b"planner"

MAX_DECODED = 4096  # One change to a large cluster must not cost decoding all of it.


class Registration(Struct, frozen=True):
    member: Member
    joined: int = 0  # etcd's revision when a gateway's life began. Of two under one name, the later wins.
    serial: int = 0  # That of a worker's record...
    sponsor: int | None = None  # ...and the incarnation of the coordinator that wrote it here.


Record = TypeVar("Record", Registration, Plan)


def member_key(name: str) -> bytes:
    return MEMBERS + name.encode()


def plan_key(ring: int) -> bytes:
    return PLANS + str(ring).encode()


def drain_key(peer: Peer) -> bytes:
    """It asks one life of a node to drain. Coordinators pass that on to a worker."""
    return PLANS + f"drain/{peer.name}/{peer.incarnation}".encode()


def encode(record: Registration | Plan) -> bytes:
    return msgspec.json.encode(record)


def decode(value: bytes, kind: type[Record]) -> Record | None:
    """None for a value that no node wrote, which must not stop every node at once."""
    record = _decode(value, kind)
    return record if isinstance(record, kind) else None


@lru_cache(MAX_DECODED)
def _decode(value: bytes, kind: type) -> object:
    try:
        return msgspec.json.decode(value, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None


def _records(snapshot: Snapshot, prefix: bytes, kind: type[Record]) -> Iterator[Record]:
    for key, entry in snapshot.entries.items():
        if key.startswith(prefix) and (record := decode(entry.value, kind)) and key == _key_of(record):
            yield record


def _key_of(record: Registration | Plan) -> bytes:
    """A record under any other key is not believed: it would stand in for the true one."""
    return plan_key(record.ring) if isinstance(record, Plan) else member_key(record.member.peer.name)


def registrations(snapshot: Snapshot) -> Iterator[Registration]:
    return _records(snapshot, MEMBERS, Registration)


def plans_in(snapshot: Snapshot) -> dict[int, Plan]:
    return {plan.ring: plan for plan in _records(snapshot, PLANS, Plan)}


def view_of(snapshot: Snapshot) -> View:
    """Workers count only beside a coordinator, since without one nobody deletes their records."""
    view = View({r.member.peer.name: r.member for r in registrations(snapshot)}, plans_in(snapshot))
    return view if view.gateways else View({}, view.plans)
