"""How copies of a record are merged: under each name the greater value wins, in whatever order they meet."""

from collections.abc import Mapping
from typing import Any, Protocol, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace


class _Ordered(Protocol):
    def __lt__(self, other: Any, /) -> bool: ...


Key = TypeVar("Key")
Value = TypeVar("Value", bound=_Ordered)


class Stamped(Struct, frozen=True, order=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A number that an operator has set. The latest is the greatest."""

    stamp: int
    value: float


def greatest(ours: Mapping[Key, Value], theirs: Mapping[Key, Value]) -> dict[Key, Value]:
    return {**ours, **{name: max(value, ours.get(name, value)) for name, value in theirs.items()}}


def canonical(record: Struct) -> bytes:
    """JSON that is the same for equal records, whether they were made, merged or decoded."""
    return msgspec.json.encode(_with_own_defaults(record), order="sorted")


def _with_own_defaults(record: Struct) -> Struct:
    """msgspec omits only the very object that is a field's default, and no other empty set or record."""
    changes = {}
    for name, default in zip(
        reversed(record.__struct_fields__), reversed(record.__struct_defaults__), strict=False
    ):
        if (value := getattr(record, name)) == default:
            changes[name] = default
        elif isinstance(value, Struct):
            changes[name] = _with_own_defaults(value)
    return replace(record, **changes)
