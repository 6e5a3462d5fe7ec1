"""Turns the API keys that Relay 0.3 and 0.4 stored, secrets and all, into a keyring. No I/O."""

import re
from collections import defaultdict

from msgspec import Struct

from relay.control.joining.key_shapes import why_no_key
from relay.control.joining.keyring import SHARD_DIGITS, Keyring, Shard, digest_of, id_of
from relay.control.joining.old_keys import OldKey, OldKeys, OldText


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
            name: OldKeys(texts.get(name, frozenset()), closed_ms, records[name])
            for name in {*texts, *records}
        }
        return Keyring({name: Shard(old=old[name]) for name in sorted(old)})

    def words(self) -> set[str]:
        """The ids of those in use that anyone could guess, which are not converted."""
        records = [
            (each.secret, _without_remark(each.tenant)) for each in self.records.values() if each.secret
        ]
        lines = [line for line in _pairs(self.text) if digest_of(line[0]) not in self.records]
        return {id_of(digest_of(key)) for key, tenant in records + lines if not _is_key(key, tenant)}

    def _text_by_shard(self) -> dict[str, frozenset[OldText]]:
        """Every shard gets a part, even if it is empty, since a later text deletes the keys that it lacks."""
        if not self.stamp:
            return {}
        parts: dict[str, list[tuple[str, str]]] = {
            f"{n:0{SHARD_DIGITS}x}": [] for n in range(16**SHARD_DIGITS)
        }
        for key, tenant in sorted(old_lines(self.text).items()):
            parts[key[:SHARD_DIGITS]].append((key, tenant))
        rank = self.stamp, id_of(digest_of(self.text))
        return {name: frozenset({OldText(*rank, tuple(keys))}) for name, keys in parts.items()}

    def _records_by_shard(self) -> defaultdict[str, dict[str, OldKey]]:
        parts = defaultdict[str, dict[str, OldKey]](dict)
        for key, each in self.records.items():
            is_shared = _is_key(each.secret, _without_remark(each.tenant))
            tenant = _without_remark(each.tenant) if is_shared else ""
            parts[key[:SHARD_DIGITS]][key] = OldKey(each.generation, each.revision, tenant, is_shared)
        return parts


class OldFile(Struct, frozen=True):
    """A roster of either version, plain or unsealed, or a `keys-taken-*.json` of 0.4."""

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
