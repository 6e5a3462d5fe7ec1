"""A client for etcd's JSON gateway: the few calls that Relay makes, and a mirror of a prefix."""

from relay.control.etcd.bodies import Entry, EtcdError, Snapshot, last_changed_at, put, unchanged_since
from relay.control.etcd.client import RETRY_S, Etcd, Urls

__all__ = [
    "RETRY_S",
    "Entry",
    "Etcd",
    "EtcdError",
    "Snapshot",
    "Urls",
    "last_changed_at",
    "put",
    "unchanged_since",
]
