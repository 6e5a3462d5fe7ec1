"""Gemma 4's arguments: JSON, but a key is bare, and a string lies between two marks, with nothing escaped.

The parser and the grammar both read them by turning them into JSON here, so they cannot differ.
"""

from enum import Enum, auto
from typing import NamedTuple

from relay.grammar.calls.formats import STRING_MARK
from relay.grammar.calls.pieces import SPACES
from relay.grammar.calls.values import escaped
from relay.grammar.states import DEAD_END, State, read

MAX_BRACKETS = 1024  # Open at once. No JSON reader here goes deeper.
_MARK = STRING_MARK.encode()  # Its first byte comes only once in it.
_NONE = b"None"  # The template writes a null so.
_IN_STRING = [escaped(chr(byte)).encode() if byte < 128 else bytes([byte]) for byte in range(256)]


class _Place(Enum):
    PLAIN = auto()  # Brackets, numbers and words, which are as in JSON.
    BEFORE_KEY = auto()
    KEY = auto()
    STRING = auto()


class Notation(NamedTuple):
    """How far an object has been read. It is whole once no `brackets` are open."""

    brackets: bytes = b""
    place: _Place = _Place.PLAIN
    owed: bytes = b""  # The rest of a mark or a word whose JSON has been given.
    held: bytes = b""  # In a string, what may be the start of its closing mark.
    space: bytes = b""  # What `json.dumps` puts before the next item.

    def step(self, byte: int) -> "tuple[Notation, bytes] | None":
        """With the JSON that the byte adds, which is not checked. None if it has no meaning here."""
        char = bytes([byte])
        if self.owed:
            return (self._replace(owed=self.owed[1:]), b"") if self.owed[0] == byte else None
        if self.place is _Place.STRING:
            return self._in_string(char)
        if self.place is _Place.KEY:
            if char == b":":
                return Notation(self.brackets, space=b" "), b'":'
            return None if char in b"<\n" else (self, _IN_STRING[byte])
        if byte in SPACES:
            return self._replace(space=b""), char
        if (found := self._outside_strings(char)) is None:
            return None
        return found[0], self.space + found[1]

    def _in_string(self, char: bytes) -> "tuple[Notation, bytes]":
        if (held := self.held + char) == _MARK:
            return Notation(self.brackets), b'"'
        kept = held if _MARK.startswith(held) else char if _MARK.startswith(char) else b""
        return self._replace(held=kept), _as_content(held.removesuffix(kept))

    def _outside_strings(self, char: bytes) -> "tuple[Notation, bytes] | None":
        brackets = self.brackets
        if char == b'"' or len(brackets) > MAX_BRACKETS:
            return None
        if char == _MARK[:1]:
            return Notation(brackets, _Place.STRING, _MARK[1:]), b'"'
        if char in b"}]":
            return Notation(brackets[:-1]), char
        if self.place is _Place.BEFORE_KEY:
            found = Notation(brackets, _Place.KEY).step(char[0])
            return found and (found[0], b'"' + found[1])
        if char == _NONE[:1]:
            return Notation(brackets, owed=_NONE[1:]), b"null"
        brackets += char if char in b"{[" else b""
        place = _Place.BEFORE_KEY if char in b"{," and brackets.endswith(b"{") else _Place.PLAIN
        return Notation(brackets, place, space=b" " if char in b",:" else b""), char


def _as_content(text: bytes) -> bytes:
    return b"".join(_IN_STRING[byte] for byte in text)


class InNotation(State):
    """Takes in this notation the object that a state takes in JSON, and then is that state."""

    __slots__ = ("_json", "_notation", "_readings", "is_in_value", "is_settled", "must_be_decided")

    def __init__(self, json: State, notation: Notation = Notation()) -> None:  # noqa: B008
        self._json, self._notation = json, notation
        # Half a mark may yet end its string, or be a part of it.
        texts = (b'"', _as_content(notation.held)) if notation.held else (b"",)
        self._readings = [(text, state) for text in texts if (state := read(json, text))]
        self.is_settled = any(state.is_settled for _, state in self._readings)
        self.is_in_value, self.must_be_decided = json.is_in_value, json.must_be_decided

    def step(self, byte: int, canonical: bool) -> State | None:
        if (found := self._notation.step(byte)) is None or (canonical and self._is_rare(byte, found[0])):
            return None
        notation, text = found
        if (json := read(self._json, text, canonical)) is None or not notation.brackets:
            return json
        after = InNotation(json, notation)
        is_open = any(not canonical or read(json, each, canonical=True) for each, _ in after._readings)
        return after if is_open else None

    def _is_rare(self, byte: int, after: Notation) -> bool:
        """No model is driven to white space between items, to Python's null, or to a key between marks."""
        place = self._notation.place
        if place in (_Place.KEY, _Place.STRING):
            return False
        is_marked_key = place is _Place.BEFORE_KEY and after.place is _Place.STRING
        return byte in SPACES or after.owed == _NONE[1:] or is_marked_key

    def ahead(self) -> bytes:
        notation = self._notation
        if notation.place in (_Place.BEFORE_KEY, _Place.KEY):
            opening = notation.space + b'"' if notation.place is _Place.BEFORE_KEY else b""
            key, quote, _ = self._json.ahead().removeprefix(opening).partition(b'"')
            return key + b":" * len(quote) if key.replace(b"_", b"").isalnum() else b""
        return notation.owed

    def finished(self, byte: int) -> State | None:
        found = self._notation.step(byte)
        rest = self._json.finished(found[1].lstrip()[0] if found and found[1].strip() else byte)
        return rest and self._instead(rest)

    def stopped(self) -> State:
        return self._instead(self._json.stopped())

    def _instead(self, json: State) -> State:
        return json if json is DEAD_END else InNotation(json, self._notation)
