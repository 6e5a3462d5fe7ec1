"""A client for etcd's JSON gateway: the few calls that Relay makes, and a mirror of a prefix."""

from relay.control.etcd.bodies import Entry, EtcdError, Snapshot, last_changed_at, put, unchanged_since
from relay.control.etcd.client import RETRY_S, Etcd
from relay.control.etcd.endpoint import Endpoint

__all__ = [
    "RETRY_S",
    "Endpoint",
    "Entry",
    "Etcd",
    "EtcdError",
    "Snapshot",
    "last_changed_at",
    "put",
    "unchanged_since",
]
