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
from relay.grammar.states import Literal, State
from relay.grammar.work import spend

MAX_NUMBER_BYTES = 400

Then = Callable[[Sequence[Shape]], State | None]
AfterText = Callable[[str, Sequence[Shape]], State | None]

_IN_NUMBERS = frozenset(b"0123456789+-.eE")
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

    is_in_value = True

    def __init__(self, shapes: Sequence[NumberShape], then: Then, text: bytes) -> None:
        spend(2 * len(shapes))
        self._shapes, self._then, self._text = shapes, then, text
        self.is_settled = any(each.may_reach(text) for each in shapes)

    @property
    def may_end(self) -> bool:
        return (closed := self._closed()) is not None and closed.may_end

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte not in _IN_NUMBERS:
            return (after := self._closed()) and after.step(byte, canonical)
        text = self._text + bytes([byte])
        is_begun = _NUMBER.fullmatch(text) or _NUMBER.fullmatch(text + b"0")
        return (
            InNumber(self._shapes, self._then, text) if is_begun and len(text) <= MAX_NUMBER_BYTES else None
        )

    def choices(self) -> bytes:
        closed = self._closed()
        return bytes(sorted({*b".0123456789", *(closed.choices() if closed else b"")}))

    def finished(self, byte: int) -> State | None:
        closed = self.ended_by(byte)
        return closed and (closed.finished(byte) or closed)

    def stopped(self) -> State:
        return self._closed() or self

    def ended_by(self, byte: int) -> State | None:
        """The state after the number, if it is valid and the byte can be no part of it."""
        return None if byte in _IN_NUMBERS else self._closed()

    def _closed(self) -> State | None:
        if not _NUMBER.fullmatch(self._text):
            return None
        spend(len(self._shapes))
        kept = [each for each in self._shapes if each.holds(self._text)]
        return self._then(kept) if kept else None


class InString(State):
    """Between two characters of a string or a key."""

    __slots__ = ("_text", "_then", "is_settled")

    def __init__(self, text: Text, then: AfterText) -> None:
        self._text, self._then, self.is_settled = text, then, text.is_canonical

    @property
    def is_in_value(self) -> bool:  # type: ignore[override]
        return self._text.is_composed

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte == QUOTE:
            kept = self._text.closed(canonical)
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
        if byte != QUOTE or self._text.is_key:
            return None
        return (after := self.step(byte, False)) and Literal(b'"', after)

    def begun(self, written: bytes) -> State | None:
        """After some or all of the bytes of a character."""
        is_escape = written[0] == BACKSLASH
        if isinstance(meaning := (of_escape if is_escape else of_utf8)(written), int):
            return self._took(meaning)
        # No model is driven through an escape to a character that needs none.
        canonical = common(meaning, MUST_ESCAPE if len(written) == 1 else NEED_HEX) if is_escape else meaning
        is_settled = self.is_settled and self._text.may_take(canonical, canonical=True)
        if is_settled or self._text.may_take(meaning, canonical=False):
            return _InCharacter(self, written, is_settled)
        return None

    def _took(self, code: int) -> State | None:
        return InString(text, self._then) if (text := self._text.took(code)) else None


class _InCharacter(State):
    __slots__ = ("_string", "_written", "is_settled")

    def __init__(self, string: InString, written: bytes, is_settled: bool) -> None:
        self._string, self._written, self.is_settled = string, written, is_settled

    def step(self, byte: int, canonical: bool) -> State | None:
        return self._string.begun(self._written + bytes([byte]))

    @property
    def is_in_value(self) -> bool:  # type: ignore[override]
        return self._string.is_in_value
