"""How copies of a record are merged: under each name the greater value wins, in whatever order they meet."""

from collections.abc import Mapping
from typing import Any, Protocol, TypeVar

from msgspec import Struct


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
