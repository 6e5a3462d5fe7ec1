"""The JSON of etcd's requests and replies."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct, field

Json = dict[str, Any]
Reply = TypeVar("Reply")


class EtcdError(Exception):
    """No endpoint gave an answer. A write may have taken effect all the same."""


class RefusedError(EtcdError):
    """etcd has answered that it does not take this call."""


class Entry(Struct, frozen=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0
    lease: int = 0


class Snapshot(NamedTuple):
    """Every key under a prefix, as of one revision."""

    revision: int
    entries: Mapping[bytes, Entry]


class _Header(Struct):
    revision: int = 0


class Range(Struct):
    header: _Header
    kvs: list[Entry] = field(default_factory=list)


class _Response(Struct):
    response_range: Range | None = None


class Transaction(Struct):
    responses: list[_Response]


class Lease(Struct, rename="upper"):
    id: int
    ttl: int = 0


class Renewal(Struct):
    result: Lease


class Event(Struct):
    kv: Entry
    type: str = "PUT"


class _Changes(Struct):
    events: list[Event] = field(default_factory=list)
    canceled: bool = False


class Changed(Struct):
    result: _Changes


def put(key: bytes, value: bytes, lease: int = 0) -> Json:
    return {"request_put": {"key": key, "value": value, "lease": lease}}


def delete(key: bytes) -> Json:
    return {"request_delete_range": {"key": key}}


def last_changed_at(key: bytes, revision: int) -> Json:
    """A condition. An absent key last changed at revision 0."""
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def unchanged_since(prefix: bytes, revision: int) -> Json:
    """A condition on every key under `prefix`."""
    return {**under(prefix), "target": "MOD", "result": "LESS", "mod_revision": revision + 1}


def under(prefix: bytes) -> Json:
    return {"key": prefix, "range_end": prefix[:-1] + bytes([prefix[-1] + 1])}


def snapshot_of(reply: Range) -> Snapshot:
    return Snapshot(reply.header.revision, {entry.key: entry for entry in reply.kvs})


def advance(snapshot: Snapshot, events: Sequence[Event]) -> Snapshot:
    entries = dict(snapshot.entries)
    for event in events:
        if event.type == "DELETE":
            entries.pop(event.kv.key, None)
        else:
            entries[event.kv.key] = event.kv
    return Snapshot(events[-1].kv.mod_revision, entries)


def parse(text: str, reply: type[Reply]) -> Reply:
    """Every reply has a field without a default, which an error's body lacks."""
    try:
        return msgspec.json.decode(text, type=reply, strict=False)  # Integers come as strings.
    except msgspec.DecodeError:
        raise EtcdError(text[:200].strip()) from None
