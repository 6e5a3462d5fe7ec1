"""An object's members, whatever marks stand around them: JSON's own, or the tags of a tool call."""

from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from relay.grammar.schema.characters import of_utf8
from relay.grammar.schema.keywords import Shape
from relay.grammar.schema.progress import Progress, Slot
from relay.grammar.schema.strings import StringShape, Text
from relay.grammar.schema.structure import BeforeValue
from relay.grammar.states import State

T = TypeVar("T", covariant=True)


class Bare(Generic[T]):
    """A key or a string in UTF-8, with no quotes or escapes. Its caller knows where it ends."""

    __slots__ = ("_pending", "_text", "_then", "is_canonical")

    def __init__(
        self, text: Text, then: Callable[[str, Sequence[Shape]], T | None], pending: bytes, is_canonical: bool
    ) -> None:
        self._text, self._then, self._pending, self.is_canonical = text, then, pending, is_canonical

    def add(self, byte: int) -> "Bare[T] | None":
        if byte < 0x80 and self._text.is_free and not self._pending:
            return self
        if isinstance(meaning := of_utf8(written := self._pending + bytes([byte])), int):
            text = self._text.took(meaning)
            return Bare(text, self._then, b"", text.is_canonical) if text else None
        if not self._text.may_take(meaning, canonical=False):
            return None
        return Bare(self._text, self._then, written, self._text.may_take(meaning, canonical=True))

    def ahead(self) -> tuple[bytes, bool]:
        """The bytes with which all canonical text goes on, and whether it all ends there."""
        rest, is_whole = self._text.ahead()
        return rest.encode()[len(self._pending) :], is_whole

    def close(self, canonical: bool = False) -> T | None:
        """None if it may not end here."""
        kept = [] if self._pending else self._text.closed(canonical)
        return self._then(self._text.written, kept) if kept else None


class Members:
    """An object, between two of its members."""

    __slots__ = ("_progress",)

    def __init__(self, progress: Progress) -> None:
        self._progress = progress

    @property
    def may_close(self) -> bool:
        return bool(self._progress.closed())

    @property
    def takes_key(self) -> bool:
        return bool(self._progress.next_keys())

    @property
    def wants_key(self) -> bool:
        """Whether a model may be driven to one."""
        return any(each.is_canonical for each in self._progress.next_keys())

    def key(self) -> "Bare[Member]":
        text = Text.empty(self._progress.next_keys(), is_key=True)
        return Bare(text, lambda name, _: self.member(name), b"", text.is_canonical)

    def member(self, name: str) -> "Member | None":
        """None if the key may not come next."""
        return Member(name, slot) if (slot := self._progress.slot(name)) else None


class Member:
    """A key whose value is to come."""

    __slots__ = ("_slot", "name")

    def __init__(self, name: str, slot: Slot[Progress]) -> None:
        self.name, self._slot = name, slot

    @property
    def kinds(self) -> frozenset[str]:
        """As `type` names them. An integer is a number."""
        return frozenset(each.kind for each in self._slot.wanted)

    def json(self, then: Callable[[Members], State | None], with_strings: bool = True) -> State:
        shapes = [each for each in self._slot.wanted if with_strings or each.kind != "string"]
        return BeforeValue(shapes, lambda kept: then(Members(self._slot.filled(kept))), wants_space=False)

    def bare(self) -> Bare[Members] | None:
        """None if it cannot be a string."""
        if not (shapes := [each for each in self._slot.wanted if isinstance(each, StringShape)]):
            return None
        return Bare(Text.empty(shapes), lambda _, kept: Members(self._slot.filled(kept)), b"", True)
