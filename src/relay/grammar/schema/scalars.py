"""States inside JSON's words, numbers and strings. Each hands the shapes that its value kept to `then`."""

import json
import re
from collections.abc import Callable, Sequence

from relay.grammar.schema.characters import (
    BACKSLASH,
    MUST_ESCAPE,
    NEED_HEX,
    QUOTE,
    common,
    first_bytes,
    of_escape,
    of_utf8,
)
from relay.grammar.schema.keywords import Parts, Shape, scalars
from relay.grammar.schema.numbers import NumberShape
from relay.grammar.schema.strings import Text
from relay.grammar.states import SPOILED, Literal, State, TooShort
from relay.grammar.work import spend

MAX_NUMBER_BYTES = 400

Then = Callable[[Sequence[Shape]], State | None]
AfterText = Callable[[str, Sequence[Shape]], State | None]

_DIGITS = frozenset(b"0123456789")
_IN_NUMBERS = frozenset(b"0123456789+-.eE")
_BETWEEN_DIGITS = frozenset(b",_' /:.-x")  # As in 1,000 or 10:30, which JSON does not take for one number.
_IN_STRINGS = bytes([*range(0x20, 0x80), *range(0xC2, 0xF5)])
_NUMBER = re.compile(rb"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?0*[0-9]{1,9})?")


class WordShape(Shape):
    """`null`, or a boolean."""

    def __init__(self, kind: str, parts: Parts) -> None:
        words = {None: b"null"} if kind == "null" else {True: b"true", False: b"false"}
        lists = scalars(parts, kind)
        self.kind = kind
        self.words = [word for value, word in words.items() if all(value in each for each in lists)]
        self.is_possible = bool(self.words)


class InNumber(State):
    """Any number may be begun. Whether it is valid shows when it ends."""

    __slots__ = ("_shapes", "_text", "_then", "is_settled")

    def __init__(self, shapes: Sequence[NumberShape], then: Then, text: bytes) -> None:
        spend(2 * len(shapes))
        self._shapes, self._then, self._text = shapes, then, text
        self.is_settled = any(each.may_reach(text) for each in shapes)

    @property
    def may_end(self) -> bool:
        return (closed := self._closed()) is not None and closed.may_end

    def step(self, byte: int, usual: bool) -> State | None:
        after = self._step(byte, usual)
        if isinstance(after, InNumber) or (usual and not after):
            return after
        if byte in _DIGITS:  # As in 09.
            return BeforeDigit(None, self._shapes, self._then).step(byte, usual)
        if byte not in _BETWEEN_DIGITS or not ((closed := self._closed()) or self._text == b"-"):
            return after
        is_between_items = byte == ord(",") and closed and closed.finished(ord("]"))
        return after if is_between_items else BeforeDigit(after, self._shapes, self._then)

    def _step(self, byte: int, usual: bool) -> State | None:
        if byte not in _IN_NUMBERS:
            return (after := self._closed() or self._passed()) and after.step(byte, usual)
        text = self._text + bytes([byte])
        is_begun = _NUMBER.fullmatch(text) or _NUMBER.fullmatch(text + b"0")
        return (
            InNumber(self._shapes, self._then, text) if is_begun and len(text) <= MAX_NUMBER_BYTES else None
        )

    def choices(self) -> bytes:
        closed = self._closed()
        return bytes(sorted({*b".0123456789", *(closed.choices() if closed else b"")}))

    def finished(self, byte: int) -> State | None:
        if byte in _IN_NUMBERS:
            return None
        if closed := self._closed():
            rest = closed.finished(byte)
            return TooShort(rest.is_within, closed) if isinstance(rest, TooShort) else rest or closed
        if self.is_settled and _NUMBER.fullmatch(self._text):
            return SPOILED
        return (passed := self._passed()) and passed.finished(byte)

    def stopped(self) -> State:
        return self._closed() or (SPOILED if _NUMBER.fullmatch(self._text) else self)

    def _closed(self) -> State | None:
        if not _NUMBER.fullmatch(self._text):
            return None
        spend(len(self._shapes))
        kept = [each for each in self._shapes if each.holds(self._text)]
        return self._then(kept) if kept else None

    def _passed(self) -> State | None:
        """After it, if it is a whole number on trial and not a valid one, or if it ends with its point."""
        if not self._text.endswith(b".") and (self.is_settled or not _NUMBER.fullmatch(self._text)):
            return None
        return (after := self._then(self._shapes)) and _PastWrongNumber(after, is_next=True)


class BeforeDigit(State):
    """After a mark that the model may have meant as a part of a number. A digit that is refused shows so.

    If JSON refuses the mark itself, there is no `state`, and the mark is on trial.
    """

    __slots__ = ("_shapes", "_state", "_then", "is_settled")

    def __init__(self, state: State | None, shapes: Sequence[NumberShape], then: Then) -> None:
        self._state, self._shapes, self._then = state or SPOILED, shapes, then
        self.is_settled = self._state.is_settled

    @property
    def may_end(self) -> bool:
        return self._state.may_end

    def step(self, byte: int, usual: bool) -> State | None:
        if (after := self._state.step(byte, usual)) or usual or byte not in _DIGITS:
            return after
        return (after := self._then(self._shapes)) and _PastWrongNumber(after, is_next=True, is_open=True)

    def ahead(self) -> bytes:
        return self._state.ahead()

    def choices(self) -> bytes:
        return self._state.choices()

    def finished(self, byte: int) -> State | None:
        return self._state.finished(byte)


class _PastWrongNumber(State):
    """If the model goes on with its document, it meant that number, and no other may take its place.

    If it strays from JSON first, the trial is dropped, and it is driven to a valid one.
    While it `is_open`, more may come of a number that is not spelled as in JSON.
    """

    __slots__ = ("_after", "_is_next", "_is_open", "must_be_decided")

    is_settled = False

    def __init__(self, after: State, is_next: bool, is_open: bool = False) -> None:
        self._after, self._is_next, self._is_open, self.must_be_decided = after, is_next, is_open, not is_open

    def step(self, byte: int, usual: bool) -> State | None:
        if usual or self.finished(byte):
            return None
        is_open = self._is_open and (bytes([byte]).isalnum() or byte in _BETWEEN_DIGITS)
        if (after := self._after.step(byte, False)) is None:
            return self if is_open else None
        return after if isinstance(after, _PastWrongNumber) else _PastWrongNumber(after, False, is_open)

    def finished(self, byte: int) -> State | None:
        is_taken = byte in b'"\0' and self._after.step(byte, False)
        has_gone_on = is_taken or self._after.may_end or byte in (b"}," if self._is_next else b"}")
        is_next_item = byte == ord(",") and self._after.step(byte, False)
        return SPOILED if has_gone_on and not is_next_item else None


class InString(State):
    """Between two characters of a string or a key."""

    __slots__ = ("_text", "_then", "is_settled")

    def __init__(self, text: Text, then: AfterText) -> None:
        self._text, self._then, self.is_settled = text, then, text.is_usual

    @property
    def is_free_text(self) -> bool:
        return self._text.is_open_ended

    def step(self, byte: int, usual: bool) -> State | None:
        if byte == QUOTE:
            kept = self._text.closed(usual)
            return self._then(self._text.written, kept) if kept else None
        if byte == BACKSLASH or byte >= 0x80:
            return self.begun(bytes([byte]))
        if byte < 0x20:
            return None
        return self if self._text.is_free else self._took(byte)

    def ahead(self) -> bytes:
        rest, is_whole = self._text.ahead()
        return json.dumps(rest, ensure_ascii=False)[1 : None if is_whole else -1].encode()

    def choices(self) -> bytes:
        if (ranges := self._text.choices()) is None:
            return _IN_STRINGS
        return bytes(sorted({QUOTE, *first_bytes(ranges)}))

    def finished(self, byte: int) -> State | None:
        if 0 < byte < 0x20 and self.is_free_text:  # It lacks its escape, and any replacement would lose it.
            return SPOILED
        if byte != QUOTE or self._text.is_key:
            return SPOILED if byte and self._text.is_full else None
        if after := self.step(byte, False):
            return Literal(b'"', after)
        return self._text.ended_early()

    def begun(self, written: bytes) -> State | None:
        """After some or all of the bytes of a character."""
        is_escape = written[0] == BACKSLASH
        if isinstance(meaning := (of_escape if is_escape else of_utf8)(written), int):
            return self._took(meaning)
        # No model is driven through an escape to a character that needs none.
        usual = common(meaning, MUST_ESCAPE if len(written) == 1 else NEED_HEX) if is_escape else meaning
        is_settled = self.is_settled and self._text.may_take(usual, usual=True)
        if is_settled or self._text.may_take(meaning, usual=False):
            return _InCharacter(self, written, is_settled)
        return None

    def _took(self, code: int) -> State | None:
        return InString(text, self._then) if (text := self._text.took(code)) else None


class _InCharacter(State):
    __slots__ = ("_string", "_written", "is_settled")

    def __init__(self, string: InString, written: bytes, is_settled: bool) -> None:
        self._string, self._written, self.is_settled = string, written, is_settled

    def step(self, byte: int, usual: bool) -> State | None:
        return self._string.begun(self._written + bytes([byte]))

    def finished(self, byte: int) -> State | None:
        is_unknown_escape = self._written[0] == BACKSLASH and byte and not self.step(byte, False)
        return SPOILED if is_unknown_escape and self._string.is_free_text else None
