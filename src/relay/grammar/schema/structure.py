"""States between JSON's marks. Its syntax has no ambiguity, so there is one stack, which `then` holds.

White space is valid wherever JSON allows it. It is usual where `json.dumps` writes it.
"""

import re
from collections.abc import Sequence
from functools import partial
from itertools import accumulate
from typing import TypeVar

from relay.grammar.schema.characters import QUOTE
from relay.grammar.schema.containers import ArrayShape, ObjectShape
from relay.grammar.schema.keywords import Shape
from relay.grammar.schema.numbers import NumberShape
from relay.grammar.schema.progress import Items, Progress, Slot
from relay.grammar.schema.scalars import BeforeDigit, InNumber, InString, Then, WordShape
from relay.grammar.schema.stray_quotes import AfterQuote
from relay.grammar.schema.strings import StringShape, Text
from relay.grammar.states import SPOILED, Literal, State, TooShort
from relay.grammar.work import spend

MAX_SPACES = 64  # In a row. A model that is lost writes them without end.

SPACE, COMMA, COLON, OPEN_ARRAY, CLOSE_ARRAY, OPEN_OBJECT, CLOSE_OBJECT = b" ,:[]{}"
_SPACES = frozenset(b" \t\r\n")
_MARKS = b'",-0123456789:[]fnt{}'
_BEGIN_NUMBERS = frozenset(b"-0123456789")
_BEGIN_COMMENTS = b"/#"
# These begin a closing mark, a comment or an ellipsis, or end the turn. Others may begin a misspelled item.
_NO_ITEM = frozenset(b"]}<.\0" + _BEGIN_COMMENTS + "…".encode()[:1])
_WORDS = {word[0]: word for word in (b"true", b"false", b"null")}
# White space, a comma, or the start of an ending: a bracket, a closing mark, a fence or the end of the turn.
_MAY_FOLLOW_A_VALUE = _SPACES.union(b",]})<`\0")
_OPENINGS = {"string": b'"', "array": b"[", "object": b"{", "null": b"n"}
_REVERSED_STRING = re.compile(rb'"(?:[^"]|"\\)*+"?')

S = TypeVar("S", bound=Shape)


class _Between(State):
    """Where white space may come before the next mark."""

    __slots__ = ()

    wants_space = False

    def step(self, byte: int, usual: bool) -> State | None:
        if byte in _SPACES:
            return _InSpace(self, 1) if not usual or (byte == SPACE and self.wants_space) else None
        return None if usual and self.wants_space else self.mark(byte, usual)

    def ahead(self) -> bytes:
        return b" " if self.wants_space else self.next_mark()

    def choices(self) -> bytes:
        return b" " if self.wants_space else _MARKS

    def finished(self, byte: int) -> State | None:
        after = self.mark(byte, False) if byte in (CLOSE_ARRAY, CLOSE_OBJECT) else None
        return after and Literal(bytes([byte]), after)

    def mark(self, byte: int, usual: bool) -> State | None:
        raise NotImplementedError

    def next_mark(self) -> bytes:
        """The only one that is usual, if there is no choice."""
        return b""


class _InSpace(State):
    __slots__ = ("_count", "_then", "is_settled")

    def __init__(self, then: _Between, count: int) -> None:
        self._then, self._count, self.is_settled = then, count, then.is_settled

    @property
    def may_end(self) -> bool:
        return self._then.may_end

    def step(self, byte: int, usual: bool) -> State | None:
        if byte not in _SPACES:
            return self._then.mark(byte, usual)
        return None if usual or self._count == MAX_SPACES else _InSpace(self._then, self._count + 1)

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

    def mark(self, byte: int, usual: bool) -> None:
        return None


class BeforeValue(_Between):
    __slots__ = ("_shapes", "_then", "wants_space")

    def __init__(self, shapes: Sequence[Shape], then: Then, wants_space: bool = True) -> None:
        self._shapes, self._then, self.wants_space = shapes, then, wants_space

    def mark(self, byte: int, usual: bool) -> State | None:
        then = self._then
        if byte == QUOTE and (strings := self._of(StringShape)):
            return InString(Text.empty(strings), lambda _, kept: then(kept))
        if byte == OPEN_OBJECT and (objects := self._of(ObjectShape)):
            return _InObject(Progress(objects), then)
        if byte == OPEN_ARRAY and (arrays := self._of(ArrayShape)):
            return _InArray(Items(arrays), then)
        if byte in _BEGIN_NUMBERS and (numbers := self._of(NumberShape)):
            return InNumber(numbers, then, bytes([byte]))
        if byte in b"+." and not usual and (numbers := self._of(NumberShape)):
            return BeforeDigit(None, numbers, then)
        if (word := _WORDS.get(byte)) and (words := [s for s in self._of(WordShape) if word in s.words]):
            return (after := then(words)) and Literal(word[1:], after)
        return None

    def next_mark(self) -> bytes:
        kinds = {each.kind for each in self._shapes}
        return _OPENINGS.get(kinds.pop(), b"") if len(kinds) == 1 else b""

    def _of(self, kind: type[S]) -> list[S]:
        spend(len(self._shapes) // 4)
        return [each for each in self._shapes if isinstance(each, kind)]


def _after(value: Sequence[Shape], state: State) -> State:
    is_free_text = any(isinstance(each, StringShape) and each.is_open_ended for each in value)
    return AfterQuote(state, isinstance(state, _InArray)) if is_free_text else state


class _BeforeItem(BeforeValue):
    __slots__ = ()

    def finished(self, byte: int) -> State | None:
        return _without_item(byte)


def _without_item(byte: int) -> TooShort | None:
    """After `[` or a comma. If that was the model's own and it writes no item, any would be invented."""
    return TooShort(lambda text: text.rstrip().endswith((b"[", b","))) if byte in _NO_ITEM else None


class _InArray(_Between):
    """After `[`, or after an item."""

    __slots__ = ("_items", "_then")

    def __init__(self, items: Items, then: Then) -> None:
        self._items, self._then = items, then

    def mark(self, byte: int, usual: bool) -> State | None:
        if byte == CLOSE_ARRAY:
            return self._then(kept) if (kept := self._items.closed()) else None
        is_first, then = not self._items.length, self._then
        if not (is_first or byte == COMMA) or (slot := self._items.slot()) is None:
            return None
        value = _BeforeItem(slot.wanted, lambda kept: _after(kept, _InArray(slot.filled(kept), then)))
        return value.mark(byte, usual) if is_first else value

    def next_mark(self) -> bytes:
        if self._items.slot() is None:
            return b"]"
        return b"," if self._items.length and not self._items.closed() else b""

    def finished(self, byte: int) -> State | None:
        if byte == CLOSE_ARRAY and not self._items.closed():
            return _CUT_ARRAY
        if self._items.length and self._lacks_comma(byte):
            return _CUT_ARRAY
        return super().finished(byte) or (None if self._items.length else _without_item(byte))

    def _lacks_comma(self, byte: int) -> bool:
        """Before what may be an item. A bracket there would drop it, and a comma might invent one."""
        return byte in b'"[{' or (byte not in _MAY_FOLLOW_A_VALUE and self._items.slot() is not None)


def _opens(opening: int, closing: int, text: bytes) -> bool:
    """Whether JSON that stops between items or members has their bracket. It may begin inside a string."""
    marks = _REVERSED_STRING.sub(b"", text[::-1])
    return 1 in accumulate((byte == opening) - (byte == closing) for byte in marks)


_CUT_ARRAY = TooShort(partial(_opens, OPEN_ARRAY, CLOSE_ARRAY))
_CUT_OBJECT = TooShort(partial(_opens, OPEN_OBJECT, CLOSE_OBJECT))


class _InObject(_Between):
    """After `{`, or after a member."""

    __slots__ = ("_progress", "_then")

    def __init__(self, progress: Progress, then: Then) -> None:
        self._progress, self._then = progress, then

    def mark(self, byte: int, usual: bool) -> State | None:
        if byte == CLOSE_OBJECT:
            return self._then(kept) if (kept := self._progress.closed()) else None
        is_first = not self._progress.seen
        if byte != (QUOTE if is_first else COMMA) or not (keys := self._progress.next_keys()):
            return None
        key = _BeforeKey(InString(Text.empty(keys, is_key=True), self._took_key))
        return key.mark(byte, usual) if is_first else key

    def next_mark(self) -> bytes:
        if not any(each.is_usual for each in self._progress.next_keys()):
            return b"}"
        return b"" if self._progress.closed() else b"," if self._progress.seen else b'"'

    def finished(self, byte: int) -> State | None:
        progress = self._progress
        is_slip = byte not in _MAY_FOLLOW_A_VALUE and (progress.seen or byte != QUOTE)
        if is_slip and progress.closed() and progress.next_keys():
            return _CUT_OBJECT  # A member may follow, which a brace there would drop.
        return super().finished(byte)

    def _took_key(self, name: str, _: Sequence[Shape]) -> State | None:
        return _BeforeColon(slot, self._then) if (slot := self._progress.slot(name)) else None


class _BeforeKey(_Between):
    __slots__ = ("_key", "is_settled")

    wants_space = True

    def __init__(self, key: InString) -> None:
        self._key, self.is_settled = key, key.is_settled

    def mark(self, byte: int, usual: bool) -> State | None:
        return self._key if byte == QUOTE else None

    def finished(self, byte: int) -> State | None:
        """A comma on trial would be taken back for a comment or `'`, and with it all later members."""
        return SPOILED if byte in _BEGIN_COMMENTS + b"'" and not self.is_settled else None

    def next_mark(self) -> bytes:
        return b'"'


class _BeforeColon(_Between):
    __slots__ = ("_slot", "_then")

    def __init__(self, slot: Slot[Progress], then: Then) -> None:
        self._slot, self._then = slot, then

    def mark(self, byte: int, usual: bool) -> State | None:
        if byte != COLON:
            return None
        slot, then = self._slot, self._then
        return BeforeValue(slot.wanted, lambda kept: _after(kept, _InObject(slot.filled(kept), then)))

    def next_mark(self) -> bytes:
        return b":"
