"""API keys that a cluster inherited as one whole list, which recorded no deletions. No I/O.

Only a migration makes a list. An old disk may bring an earlier one at any time, and nothing but comparing
the two shows which keys had been deleted. So the lists are kept, and the latest holds.
"""

from msgspec import Struct, field


class KeyList(Struct, frozen=True, order=True, array_like=True, forbid_unknown_fields=True):
    """One shard's part of a list."""

    stamp: int = 0  # The time of its edit, in milliseconds.
    digest: str = ""  # Of the whole list, so that every shard breaks a tie alike.
    keys: tuple[tuple[str, str], ...] = ()  # Digests and tenants.


class KeyLists(Struct, frozen=True, omit_defaults=True):
    found: frozenset[KeyList] = field(default=frozenset(), name="texts")  # Its stored name.
    # When the gateways had all compared theirs, if they have. A list of a later date is a stray machine's.
    closed_ms: int = 0

    def merge(self, other: "KeyLists") -> "KeyLists":
        return KeyLists(self.found | other.found, max(self.closed_ms, other.closed_ms))

    @property
    def holding(self) -> KeyList:
        in_time = (each for each in self.found if not self.closed_ms or each.stamp <= self.closed_ms)
        return max(in_time, default=KeyList())
