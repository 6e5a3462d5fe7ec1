"""The API keys of Relay 0.3 and 0.4, without their secrets. Only the migration makes these. No I/O.

They keep those versions' own order, so converting and merging may come in either order: an old disk is
converted whenever it turns up. A deletion of 0.4 is no revocation, since 0.4 could bring a key back.
"""

from msgspec import Struct


class OldKey(Struct, frozen=True, order=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Of two records of one key, the greater holds."""

    generation: int  # Odd while it is in use, and even once it is deleted.
    revision: int  # It rose with each change of tenant.
    tenant: str
    is_shared: bool  # Or else it was only for a gateway with a file of its own.


class OldText(Struct, frozen=True, order=True, array_like=True, forbid_unknown_fields=True):
    """Relay 0.3 kept all the keys as one text, of which the latest held. This is one shard's part of it."""

    stamp: int = 0  # The time of its edit, in milliseconds.
    digest: str = ""  # Of the whole text, so that every shard breaks a tie alike.
    keys: tuple[tuple[str, str], ...] = ()  # Digests and tenants.


class OldKeys(Struct, frozen=True, omit_defaults=True):
    texts: frozenset[OldText] = frozenset()  # Each that has turned up.
    # When the gateways had left 0.3, if they have. A later text is from an old image that still ran it.
    closed_ms: int = 0
    records: dict[str, OldKey] = {}  # By digest. They outrank the text.

    def merge(self, other: "OldKeys") -> "OldKeys":
        later = {key: max(record, self.records.get(key, record)) for key, record in other.records.items()}
        return OldKeys(self.texts | other.texts, max(self.closed_ms, other.closed_ms), self.records | later)

    @property
    def text(self) -> OldText:
        """The one that holds."""
        in_time = (each for each in self.texts if not self.closed_ms or each.stamp <= self.closed_ms)
        return max(in_time, default=OldText())

    @property
    def tenants(self) -> dict[str, str]:
        """Of the keys that were the cluster's, and of those that were deleted, which have none."""
        of_text = {key: tenant for key, tenant in self.text.keys if key not in self.records}
        shared = {key: record.tenant for key, record in self.records.items() if record.is_shared}
        return of_text | shared | dict.fromkeys(self.deleted, "")

    @property
    def deleted(self) -> set[str]:
        return {key for key, record in self.records.items() if record.generation % 2 == 0}
