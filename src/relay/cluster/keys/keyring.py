"""The cluster's API keys. Only an operator's command changes them, and only their digests are kept. No I/O.

Issued keys and revocations both only grow, so copies may meet in any order and at any age, and a revocation
is for ever. The keys are split into shards by their digests' first digits. Disks, gossip, workers and the
gateway's process all compare shards by hash and move only those that differ, so a change costs one shard.
A tenant's settings lie in the shard of its name's digest.
"""

import hashlib
import re
import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from relay.cluster.keys.key_lists import KeyLists
from relay.cluster.keys.tenants import Settings, Tenant, merge_settings
from relay.cluster.merging import canonical

OPERATOR = "operator"  # The tenant that may read /status and /metrics.
MAX_KEYS = 200_000  # In use at once. Revoked ones do not count, so there is always a way back under it.
MAX_TENANT_CHARS = 128
ID_DIGITS = 16  # Of its digest. They name a key, and its tenant if it was given none.
SHARD_DIGITS = 2
SHARD_GLOB = "[0-9a-f]" * SHARD_DIGITS
SHARDS_A_MESSAGE = 16  # About 0.7 MB at 100,000 keys, which holds an event loop for some tens of ms.
MAX_ROUND_TRIPS = 2 * 16**SHARD_DIGITS // SHARDS_A_MESSAGE + 2  # For any two copies to become the same.
HASH_BYTES = 12

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
ShardName = Annotated[str, Meta(pattern=rf"\A[0-9a-f]{{{SHARD_DIGITS}}}\Z")]
Hashes = Mapping[str, bytes]  # By the shards' names.


class Issue(Struct, frozen=True, order=True, array_like=True, gc=False, forbid_unknown_fields=True):
    at_ms: int
    tenant: str
    is_admin: bool = False
    note: str = ""
    revision: int = 0  # Only for a key that a migration found. It rose whenever that key's tenant changed.

    def merge(self, other: "Issue") -> "Issue":
        """Of two commands' issues the earlier holds, and of two migrations' the later. A command's wins."""
        if self.revision and other.revision:
            return max(self, other, key=lambda each: (each.revision, each))
        return min(self, other, key=lambda each: (each.revision, each))


class Shard(Struct, frozen=True, dict=True, omit_defaults=True):
    issued: dict[str, Issue] = {}  # By digest.
    revoked: frozenset[str] = frozenset()
    lists: KeyLists = field(default=KeyLists(), name="old")  # Its stored name.
    tenants: dict[str, Settings] = {}  # By name.

    def merge(self, other: "Shard") -> "Shard":
        """Itself, if the other adds nothing."""
        issued = self.issued | other.issued
        for key in self.issued.keys() & other.issued.keys():
            if self.issued[key] != other.issued[key]:
                issued[key] = self.issued[key].merge(other.issued[key])
        lists, tenants = self.lists.merge(other.lists), merge_settings(self.tenants, other.tenants)
        merged = Shard(issued, self.revoked | other.revoked, lists, tenants)
        return self if merged == self else merged

    @cached_property
    def hash(self) -> bytes:
        return hashlib.sha256(canonical(self)).digest()[:HASH_BYTES]

    @cached_property
    def known(self) -> dict[str, Issue]:
        inherited = {key: Issue(0, tenant or id_of(key)) for key, tenant in self.lists.holding.keys}
        return inherited | self.issued if inherited else self.issued

    @cached_property
    def in_use(self) -> dict[str, Issue]:
        if not self.revoked:
            return self.known
        return {key: issue for key, issue in self.known.items() if key not in self.revoked}


_NO_KEYS = Shard()


class Offer(Struct, frozen=True):
    """What one copy tells another."""

    hashes: dict[ShardName, bytes] = {}  # Of every shard that the sender has.
    shards: dict[ShardName, Shard] = {}  # Some of those in which the receiver was last known to differ.


class Keyring(Struct, frozen=True, dict=True):
    shards: dict[str, Shard] = {}  # None is empty.

    @classmethod
    def of(cls, issued: Mapping[str, Issue] | None = None, revoked: Iterable[str] = ()) -> "Keyring":
        issues, revocations = defaultdict[str, dict[str, Issue]](dict), defaultdict[str, set[str]](set)
        for key, issue in (issued or {}).items():
            issues[key[:SHARD_DIGITS]][key] = issue
        for key in revoked:
            revocations[key[:SHARD_DIGITS]].add(key)
        names = sorted({*issues, *revocations})
        return cls({name: Shard(issues[name], frozenset(revocations[name])) for name in names})

    @classmethod
    def of_tenants(cls, tenants: Mapping[str, Settings]) -> "Keyring":
        by_shard = defaultdict[str, dict[str, Settings]](dict)
        for name, settings in tenants.items():
            by_shard[digest_of(name)[:SHARD_DIGITS]][name] = settings
        return cls({name: Shard(tenants=own) for name, own in by_shard.items()})

    def merge(self, shards: Mapping[str, Shard]) -> "Keyring":
        """Itself, if they add nothing."""
        merged = {name: self.shard(name).merge(theirs) for name, theirs in shards.items()}
        changed = {name: shard for name, shard in merged.items() if shard is not self.shard(name)}
        return Keyring(self.shards | changed) if changed else self

    def shard(self, digest: str) -> Shard:
        """The one that a digest, or an id, belongs to."""
        return self.shards.get(digest[:SHARD_DIGITS], _NO_KEYS)

    def look_up(self, digest: str, own_file: Mapping[str, str] | None = None) -> Issue | None:
        """A gateway with a file of its own takes that file's keys in place of the cluster's."""
        shard = self.shard(digest)
        if digest in shard.revoked:
            return None
        if own_file is None:
            return shard.known.get(digest)
        return Issue(0, own_file[digest]) if digest in own_file else None

    def settings_of(self, tenant: str) -> Settings:
        return self.shard(digest_of(tenant)).tenants.get(tenant, {})

    def tenant(self, name: str) -> Tenant:
        return Tenant.of(name, self.settings_of(name))

    def in_use(self) -> Iterator[tuple[str, Issue]]:
        return (entry for shard in self.shards.values() for entry in shard.in_use.items())

    def count_in_use(self) -> int:
        return sum(len(shard.in_use) for shard in self.shards.values())

    @cached_property
    def has_had_any(self) -> bool:
        """No merge makes this false again."""
        return any(
            each.issued or each.revoked or any(found.keys for found in each.lists.found)
            for each in self.shards.values()
        )

    @cached_property
    def hashes(self) -> dict[str, bytes]:
        return {name: shard.hash for name, shard in self.shards.items()}

    def offer(self, theirs: Hashes | None) -> Offer:
        """For a copy that last had these hashes, if we know them."""
        if theirs is None or theirs == self.hashes:
            return Offer(self.hashes)
        differing = sorted(name for name, ours in self.hashes.items() if theirs.get(name) != ours)
        return Offer(self.hashes, {name: self.shards[name] for name in differing[:SHARDS_A_MESSAGE]})

    def covers(self, merged: Offer) -> bool:
        """Whether, having merged this offer, we are sure to have all that its sender had."""
        ours = self.hashes
        return all(name in merged.shards or ours.get(name) == hash for name, hash in merged.hashes.items())

    def closing(self, now_ms: int) -> "Keyring":
        """What a gateway adds once it has synced with the others. See `KeyLists.closed_ms`."""
        closed = {
            name: Shard(lists=KeyLists(closed_ms=max(now_ms, shard.lists.holding.stamp)))
            for name, shard in self.shards.items()
            if shard.lists.found and not shard.lists.closed_ms
        }
        return Keyring(closed)

    def from_worker(self, theirs: "Keyring") -> "Keyring":
        """A worker's keys, as they count here.

        It may have seen the lists closed by an upgrade that the gateways then took back. If ours was edited
        after that, its closing would undo the edit.
        """
        reopened = {
            name: replace(shard, lists=KeyLists(shard.lists.found))
            for name, shard in theirs.shards.items()
            if 0 < shard.lists.closed_ms < self.shard(name).lists.holding.stamp
        }
        return Keyring(theirs.shards | reopened)


def new_key() -> str:
    """With 128 random bits, its digest needs no salt."""
    return f"relay-{secrets.token_hex(16)}"


def digest_of(key: str) -> str:
    """Keys are looked up by this, so the time that a look-up takes says nothing of the key."""
    return hashlib.sha256(key.encode()).hexdigest()


def id_of(digest: str) -> str:
    return digest[:ID_DIGITS]


def is_tenant(name: str) -> bool:
    """One word, which can stand in a file of keys and in a log."""
    return name.isprintable() and bool(re.fullmatch(rf'(?!//)[^ #,;"\ufffd]{{1,{MAX_TENANT_CHARS}}}', name))
