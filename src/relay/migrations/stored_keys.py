"""The API keys as earlier releases stored them, and what each becomes in a keyring. No I/O.

Relay 0.3 kept one text, which becomes a `KeyList`. Relay 0.4 kept a record of each key, which becomes an
issue or a revocation. It could bring a deleted key back, and a revocation is for ever. So such a key ends if
any disk still has it as deleted. That is the safe error: the other is to take a key that has leaked.
"""

import re
from collections import defaultdict

from msgspec import Struct

from relay.cluster.keys.key_lists import KeyList, KeyLists
from relay.cluster.keys.key_shapes import why_no_key
from relay.cluster.keys.keyring import SHARD_DIGITS, Issue, Keyring, Shard, digest_of, id_of
from relay.cluster.keys.tenants import Settings

REVISIONS_A_GENERATION = 10**6


class KeyRecord(Struct, frozen=True, array_like=True):
    """What Relay 0.4 knew of a key, less its secret."""

    generation: int  # Odd while it is in use, and even once it is deleted.
    revision: int  # It rose with each change of tenant.
    tenant: str
    is_shared: bool  # Or else it was only for a gateway with a file of its own.

    @property
    def is_deleted(self) -> bool:
        """From the cluster's keys, though one gateway's own file may have listed it again."""
        return self.generation % 2 == 0 or (self.generation > 1 and not self.is_shared)

    def issue_of(self, digest: str) -> Issue:
        revision = self.generation * REVISIONS_A_GENERATION + self.revision
        return Issue(0, self.tenant or id_of(digest), revision=revision)


class StoredInheritance(Struct, frozen=True):
    texts: frozenset[KeyList] = frozenset()
    closed_ms: int = 0
    records: dict[str, KeyRecord] = {}  # By digest.


class StoredShard(Struct, frozen=True):
    """A shard of Relay 0.5 or any later release."""

    issued: dict[str, Issue] = {}
    revoked: frozenset[str] = frozenset()
    old: StoredInheritance = StoredInheritance()
    tenants: dict[str, Settings] = {}

    @property
    def has_records(self) -> bool:
        return bool(self.old.records)

    def converted(self) -> Shard:
        records = self.old.records.items()
        deleted = {key for key, each in records if each.is_deleted}
        in_use = {key: each.issue_of(key) for key, each in records if each.is_shared and not each.is_deleted}
        lists = KeyLists(self.old.texts, self.old.closed_ms)
        return Shard(in_use | self.issued, self.revoked | deleted, lists, self.tenants)


class StoredKey(Struct, frozen=True):
    generation: int = 0
    revision: int = 0
    tenant: str = ""
    secret: str = ""


class StoredKeys(Struct, frozen=True):
    """Relay 0.3 stored the first two fields, and 0.4 all four."""

    stamp: int = 0
    text: str = ""
    is_final: bool = False
    records: dict[str, StoredKey] = {}

    def converted(self) -> Keyring:
        texts, records = self._text_by_shard(), self._records_by_shard()
        closed_ms = self.stamp if self.is_final else 0
        old = {
            name: StoredInheritance(texts.get(name, frozenset()), closed_ms, records[name])
            for name in {*texts, *records}
        }
        return Keyring({name: StoredShard(old=old[name]).converted() for name in sorted(old)})

    def words(self) -> set[str]:
        """The ids of those in use that anyone could guess, which are not converted."""
        records = [
            (each.secret, _without_remark(each.tenant)) for each in self.records.values() if each.secret
        ]
        lines = [line for line in _pairs(self.text) if digest_of(line[0]) not in self.records]
        return {id_of(digest_of(key)) for key, tenant in records + lines if not _is_key(key, tenant)}

    def _text_by_shard(self) -> dict[str, frozenset[KeyList]]:
        """Every shard gets a part, even if it is empty, since a later text deletes the keys that it lacks."""
        if not self.stamp:
            return {}
        parts: dict[str, list[tuple[str, str]]] = {
            f"{n:0{SHARD_DIGITS}x}": [] for n in range(16**SHARD_DIGITS)
        }
        for key, tenant in sorted(old_lines(self.text).items()):
            parts[key[:SHARD_DIGITS]].append((key, tenant))
        rank = self.stamp, id_of(digest_of(self.text))
        return {name: frozenset({KeyList(*rank, tuple(keys))}) for name, keys in parts.items()}

    def _records_by_shard(self) -> defaultdict[str, dict[str, KeyRecord]]:
        parts = defaultdict[str, dict[str, KeyRecord]](dict)
        for key, each in self.records.items():
            is_shared = _is_key(each.secret, _without_remark(each.tenant))
            tenant = _without_remark(each.tenant) if is_shared else ""
            parts[key[:SHARD_DIGITS]][key] = KeyRecord(each.generation, each.revision, tenant, is_shared)
        return parts


class OldFile(Struct, frozen=True):
    """A roster of either version, plain or decrypted, or a `keys-taken-*.json` of 0.4."""

    api_keys: StoredKeys | None = None
    known: StoredKeys | None = None

    @property
    def keys(self) -> StoredKeys | None:
        return self.api_keys or self.known


def old_lines(text: str) -> dict[str, str]:
    """Tenants by digest, as those versions read a file of keys."""
    return {digest_of(key): tenant for key, tenant in _pairs(text) if _is_key(key, tenant)}


def _pairs(text: str) -> list[tuple[str, str]]:
    lines = filter(None, (line.split(maxsplit=1) for line in text.replace("\ufeff", "").splitlines()))
    return [(key, _without_remark("".join(rest))) for key, *rest in lines if not key.startswith("#")]


def _is_key(word: str, tenant: str) -> bool:
    """They took the first word of any line for a key, even if the real one came after it."""
    return not word.startswith("#") and why_no_key(word, tenant) is None


def _without_remark(tenant: str) -> str:
    return re.split(r"(?:^|\s)#", tenant, maxsplit=1)[0].strip()
