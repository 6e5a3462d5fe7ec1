"""The cluster's API keys, as a CRDT in which each key is a record of its own.

A record is never dropped, and a deletion outranks every record that was made without knowing of it. So
copies may meet in any order, however old they are.
"""

import hashlib
from collections.abc import Mapping
from functools import cached_property

from msgspec import Struct, field

OPERATOR = "operator"
UNNAMED_TENANT_CHARS = 16  # Of the key's digest, since tenants are logged and keys must not be.
SHORT_DIGEST_CHARS = 16
BYTE_ORDER_MARK = "\ufeff"  # Some editors begin a file with it.


class Key(Struct, frozen=True, order=True):
    """Of two records of one key, the greater holds."""

    generation: int = 0  # Odd while it is in use, and even once it is deleted.
    revision: int = 0  # Rises with each change of tenant.
    tenant: str = ""  # Empty for a key that is a tenant of its own.
    secret: str = ""  # Empty if it is deleted, or only for a gateway that has a file of its own.

    @property
    def is_deleted(self) -> bool:
        return self.generation > 0 and self.generation % 2 == 0

    def deleted(self) -> "Key":
        generation = max(self.generation, 1)
        return Key(generation + generation % 2)


class Keyring(Struct, frozen=True, dict=True):
    # Relay 0.3 kept all the keys as one text, of which the latest held. Only 0.3 changes these two.
    old_stamp: int = field(default=0, name="stamp")
    old_text: str = field(default="", name="text")
    records: dict[str, Key] = {}  # By each key's digest.
    is_upgraded: bool = False  # `serve` has compared its own file with that text, which it does only once.
    is_final: bool = False  # No gateway ran 0.3 any more, so any later text is from an old image of one.
    withheld: frozenset[str] = frozenset()  # Digests of what the comparison deletes, if it is the first.

    def merge(self, other: "Keyring") -> "Keyring":
        is_final, stamp, text = old = max(self._old, other._old)
        later = {
            digest: key for digest, key in other.records.items() if key > self.records.get(digest, Key())
        }
        is_upgraded, withheld = self.is_upgraded or other.is_upgraded, self.withheld | other.withheld
        if not later and (old, is_upgraded, withheld) == (self._old, self.is_upgraded, self.withheld):
            return self
        return Keyring(stamp, text, self.records | later, is_upgraded, is_final, withheld)

    def upgrade(self, *, has_compared: bool) -> "Keyring":
        """What a gateway adds once it is level, and so knows whether the comparison was made before."""
        if self.is_upgraded or not (self.withheld or (has_compared and self.old_text)):
            return Keyring()
        return Keyring(records=dict.fromkeys(self.withheld, Key().deleted()), is_upgraded=True)

    @property
    def _old(self) -> tuple[bool, int, str]:
        return self.is_final, self.old_stamp, self.old_text

    def unmarked(self) -> "Keyring":
        """As a worker's word counts. Its copy may be from an upgrade that every gateway went back on."""
        return Keyring(self.old_stamp, self.old_text, self.records)

    def record(self, secret: str) -> Key:
        return self._all.get(digest_of(secret), Key())

    @cached_property
    def shared(self) -> dict[str, str]:
        """The tenant of each key that is in use."""
        return {key.secret: key.tenant for key in self._all.values() if key.secret}

    @property
    def deletions(self) -> dict[str, Key]:
        return {digest: key for digest, key in self.records.items() if key.is_deleted}

    @property
    def text(self) -> str:
        return lines_for(self.shared)

    @cached_property
    def _all(self) -> dict[str, Key]:
        old = {
            digest_of(secret): Key(1, 1, tenant, secret) for secret, tenant in parse(self.old_text).items()
        }
        return old | self.records


def digest_of(secret: str) -> str:
    return hashlib.sha256(secret.encode()).hexdigest()


def short_digest(text: str) -> str:
    return digest_of(text)[:SHORT_DIGEST_CHARS]


def parse(text: str) -> dict[str, str]:
    """Each key's tenant. A line is `KEY TENANT`, or a key alone."""
    text = text.replace(BYTE_ORDER_MARK, "")
    lines = [line for line in map(str.strip, text.splitlines()) if line and not line.startswith("#")]
    return {key: "".join(tenant) for key, *tenant in (line.split(maxsplit=1) for line in lines)}


def lines_for(keys: Mapping[str, str]) -> str:
    in_order = sorted(keys, key=lambda secret: (keys[secret], len(secret), secret))
    return "".join(f"{secret} {keys[secret]}".strip() + "\n" for secret in in_order)


def tenant_of(secret: str, tenant: str) -> str:
    return tenant or digest_of(secret)[:UNNAMED_TENANT_CHARS]


def by_digest(keys: Mapping[str, str]) -> dict[str, str]:
    """As a gateway looks them up, so that the time this takes says nothing of the key."""
    return {digest_of(secret): tenant_of(secret, tenant) for secret, tenant in keys.items()}
