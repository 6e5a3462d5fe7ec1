"""Which shapes of an array or an object are still alive, as its values are read."""

from collections.abc import Callable, Sequence
from typing import Generic, NamedTuple, TypeVar

from relay.grammar.schema.containers import ArrayShape, ObjectShape, Seen
from relay.grammar.schema.keywords import Shape
from relay.grammar.schema.strings import StringShape
from relay.grammar.work import spend

S = TypeVar("S", bound=Shape)
T = TypeVar("T")


class Slot(Generic[T]):
    """The place of one value. Each shape of its container has its own shapes for it."""

    __slots__ = ("filled", "wanted")

    def __init__(self, wanted: Sequence[Shape], filled: Callable[[Sequence[Shape]], T]) -> None:
        self.wanted, self.filled = wanted, filled


def _slot(options: list[tuple[S, tuple[Shape, ...]]], then: Callable[[list[S]], T]) -> Slot[T] | None:
    if not (options := [each for each in options if each[1]]):
        return None
    if len(options) == 1:
        return Slot(options[0][1], lambda _: then([options[0][0]]))

    def filled(kept: Sequence[Shape]) -> T:
        spend(size)
        keys = {each.key for each in kept}
        return then([outer for outer, inner in options if any(each.key in keys for each in inner)])

    spend(size := sum(1 + len(inner) // 2 for _, inner in options))
    return Slot([*{each.key: each for _, inner in options for each in inner}.values()], filled)


class Items(NamedTuple):
    """An array so far."""

    shapes: Sequence[ArrayShape]
    length: int = 0

    def closed(self) -> list[ArrayShape]:
        return [each for each in self.shapes if self.length >= each.least]

    def slot(self) -> "Slot[Items] | None":
        options = [(each, each.item(self.length)) for each in self.shapes]
        return _slot(options, lambda kept: Items(kept, self.length + 1))


class Progress(NamedTuple):
    """An object so far."""

    shapes: Sequence[ObjectShape]
    seen: Seen = frozenset()

    def closed(self) -> list[ObjectShape]:
        return [each for each in self.shapes if each.may_close(self.seen)]

    def next_keys(self) -> list[StringShape]:
        return [key for each in self.shapes for key in each.next_keys(self.seen)]

    def slot(self, name: str) -> "Slot[Progress] | None":
        options = [(each, each.member(self.seen, name)) for each in self.shapes]
        return _slot(options, lambda kept: Progress(kept, self.seen | {name}))
