"""States between JSON's marks. Its syntax has no ambiguity, so there is one stack, which `then` holds.

White space is valid wherever JSON allows it. It is canonical where `json.dumps` writes it.
"""

from collections.abc import Sequence
from typing import TypeVar

from relay.grammar.schema.characters import QUOTE
from relay.grammar.schema.containers import ArrayShape, ObjectShape
from relay.grammar.schema.keywords import Shape
from relay.grammar.schema.numbers import NumberShape
from relay.grammar.schema.progress import Items, Progress, Slot
from relay.grammar.schema.scalars import InNumber, InString, Then, WordShape
from relay.grammar.schema.strings import StringShape, Text
from relay.grammar.states import Literal, State
from relay.grammar.work import spend

MAX_SPACES = 64  # In a row. A model that is lost writes them without end.

SPACE, COMMA, COLON, OPEN_ARRAY, CLOSE_ARRAY, OPEN_OBJECT, CLOSE_OBJECT = b" ,:[]{}"
_SPACES = frozenset(b" \t\r\n")
_MARKS = b'",-0123456789:[]fnt{}'
_BEGIN_NUMBERS = frozenset(b"-0123456789")
_WORDS = {word[0]: word for word in (b"true", b"false", b"null")}
_OPENINGS = {"string": b'"', "array": b"[", "object": b"{", "null": b"n"}

S = TypeVar("S", bound=Shape)


class _Between(State):
    """Where white space may come before the next mark."""

    __slots__ = ()

    wants_space = False

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte in _SPACES:
            return _InSpace(self, 1) if not canonical or (byte == SPACE and self.wants_space) else None
        return None if canonical and self.wants_space else self.mark(byte, canonical)

    def ahead(self) -> bytes:
        return b" " if self.wants_space else self.next_mark()

    def choices(self) -> bytes:
        return b" " if self.wants_space else _MARKS

    def finished(self, byte: int) -> State | None:
        after = self.mark(byte, False) if byte in (CLOSE_ARRAY, CLOSE_OBJECT) else None
        return after and Literal(bytes([byte]), after)

    def mark(self, byte: int, canonical: bool) -> State | None:
        raise NotImplementedError

    def next_mark(self) -> bytes:
        """The only one that is canonical, if there is no choice."""
        return b""


class _InSpace(State):
    __slots__ = ("_count", "_then", "is_settled")

    def __init__(self, then: _Between, count: int) -> None:
        self._then, self._count, self.is_settled = then, count, then.is_settled

    @property
    def may_end(self) -> bool:
        return self._then.may_end

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte not in _SPACES:
            return self._then.mark(byte, canonical)
        return None if canonical or self._count == MAX_SPACES else _InSpace(self._then, self._count + 1)

    def ahead(self) -> bytes:
        return self._then.next_mark()

    def choices(self) -> bytes:
        return _MARKS

    def finished(self, byte: int) -> State | None:
        return self._then.finished(byte)


class AfterDocument(_Between):
    __slots__ = ()

    @property
    def may_end(self) -> bool:
        return True

    def mark(self, byte: int, canonical: bool) -> None:
        return None


class BeforeValue(_Between):
    __slots__ = ("_shapes", "_then", "wants_space")

    def __init__(self, shapes: Sequence[Shape], then: Then, wants_space: bool = True) -> None:
        self._shapes, self._then, self.wants_space = shapes, then, wants_space

    def mark(self, byte: int, canonical: bool) -> State | None:
        then = self._then
        if byte == QUOTE and (strings := self._of(StringShape)):
            return InString(Text.empty(strings), lambda _, kept: then(kept))
        if byte == OPEN_OBJECT and (objects := self._of(ObjectShape)):
            return _InObject(Progress(objects), then)
        if byte == OPEN_ARRAY and (arrays := self._of(ArrayShape)):
            return _InArray(Items(arrays), then)
        if byte in _BEGIN_NUMBERS and (numbers := self._of(NumberShape)):
            return InNumber(numbers, then, bytes([byte]))
        if (word := _WORDS.get(byte)) and (words := [s for s in self._of(WordShape) if word in s.words]):
            return (after := then(words)) and Literal(word[1:], after)
        return None

    def next_mark(self) -> bytes:
        kinds = {each.kind for each in self._shapes}
        return _OPENINGS.get(kinds.pop(), b"") if len(kinds) == 1 else b""

    def _of(self, kind: type[S]) -> list[S]:
        spend(len(self._shapes) // 4)
        return [each for each in self._shapes if isinstance(each, kind)]


class _InArray(_Between):
    """After `[`, or after an item."""

    __slots__ = ("_items", "_then")

    def __init__(self, items: Items, then: Then) -> None:
        self._items, self._then = items, then

    def mark(self, byte: int, canonical: bool) -> State | None:
        if byte == CLOSE_ARRAY:
            return self._then(kept) if (kept := self._items.closed()) else None
        is_first, then = not self._items.length, self._then
        if not (is_first or byte == COMMA) or (slot := self._items.slot()) is None:
            return None
        value = BeforeValue(slot.wanted, lambda kept: _InArray(slot.filled(kept), then))
        return value.mark(byte, canonical) if is_first else value

    def next_mark(self) -> bytes:
        if self._items.slot() is None:
            return b"]"
        return b"," if self._items.length and not self._items.closed() else b""


class _InObject(_Between):
    """After `{`, or after a member."""

    __slots__ = ("_progress", "_then")

    def __init__(self, progress: Progress, then: Then) -> None:
        self._progress, self._then = progress, then

    def mark(self, byte: int, canonical: bool) -> State | None:
        if byte == CLOSE_OBJECT:
            return self._then(kept) if (kept := self._progress.closed()) else None
        is_first = not self._progress.seen
        if byte != (QUOTE if is_first else COMMA) or not (keys := self._progress.next_keys()):
            return None
        key = _BeforeKey(InString(Text.empty(keys, is_key=True), self._took_key))
        return key.mark(byte, canonical) if is_first else key

    def next_mark(self) -> bytes:
        if not any(each.is_canonical for each in self._progress.next_keys()):
            return b"}"
        return b"" if self._progress.closed() else b"," if self._progress.seen else b'"'

    def _took_key(self, name: str, _: Sequence[Shape]) -> State | None:
        return _BeforeColon(slot, self._then) if (slot := self._progress.slot(name)) else None


class _BeforeKey(_Between):
    __slots__ = ("_key", "is_settled")

    wants_space = True

    def __init__(self, key: InString) -> None:
        self._key, self.is_settled = key, key.is_settled

    def mark(self, byte: int, canonical: bool) -> State | None:
        return self._key if byte == QUOTE else None

    def next_mark(self) -> bytes:
        return b'"'


class _BeforeColon(_Between):
    __slots__ = ("_slot", "_then")

    def __init__(self, slot: Slot[Progress], then: Then) -> None:
        self._slot, self._then = slot, then

    def mark(self, byte: int, canonical: bool) -> State | None:
        if byte != COLON:
            return None
        slot, then = self._slot, self._then
        return BeforeValue(slot.wanted, lambda kept: _InObject(slot.filled(kept), then))

    def next_mark(self) -> bytes:
        return b":"


def _past_spaces(state: State) -> State:
    return state._then if isinstance(state, _InSpace) else state


def array_at(state: State) -> Items | None:
    """The array so far, if the state is after its opening bracket or one of its items."""
    state = _past_spaces(state)
    return state._items if isinstance(state, _InArray) else None


def begins_odd_number(state: State, byte: int) -> bool:
    """Whether a number may come here, and the byte begins one as JSON does not: `+5` or `.5`."""
    return byte in b"+." and isinstance(_past_spaces(state).step(ord("0"), False), InNumber)
