"""The rarer spellings of a call that is one JSON object. They are tentative, and are judged when they end."""

from collections.abc import Callable, Mapping

import msgspec

from relay.grammar.calls.formats import ARGUMENTS_KEYS, NOTE_KEYS
from relay.grammar.calls.values import decoded
from relay.grammar.schema import Schema
from relay.grammar.states import END, State, read
from relay.grammar.work import spend

_ANY_OBJECT = Schema({"type": "object"}, keeps_order=False).start(END)
_decode = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode

# Given an object's members as they were written, the state after it, or None if it is no valid call.
Judge = Callable[[Mapping[str, bytes]], State | None]


class _Rest(State):
    __slots__ = ("_json", "_judge", "_written")

    is_settled = False

    def __init__(self, json: State, written: bytes, judge: Judge) -> None:
        self._json, self._written, self._judge = json, written, judge

    def step(self, byte: int, canonical: bool) -> State | None:
        if canonical or (after := self._json.step(byte, False)) is None:
            return None
        written = self._written + bytes([byte])
        if after is not END:
            return _Rest(after, written, self._judge)
        spend(len(written))
        try:
            return self._judge({key: bytes(raw) for key, raw in _decode(written).items()})
        except (msgspec.DecodeError, RecursionError):
            return None


class RestOfObject(State):
    """Any members, after this beginning of an object. If there are `firsts`, one of them comes next."""

    is_settled = False

    def __init__(self, beginning: bytes, judge: Judge, firsts: bytes = b"") -> None:
        self._beginning, self._judge, self._firsts = beginning, judge, firsts

    def step(self, byte: int, canonical: bool) -> State | None:
        if canonical or (self._firsts and byte not in self._firsts):
            return None
        json = read(_ANY_OBJECT, self._beginning)
        return json and _Rest(json, self._beginning, self._judge).step(byte, False)


def arguments_among(members: Mapping[str, bytes]) -> bytes | None:
    """As the parser takes them: an object, or one in a string, or nothing. None if the call is faulty."""
    given = [members[key] for key in ARGUMENTS_KEYS if key in members]
    if len(given) > 1 or not members.keys() <= {"name", *ARGUMENTS_KEYS, *NOTE_KEYS}:
        return None
    value = decoded(given[0].decode()) if given else None
    return (value or "{}").strip().encode() if isinstance(value, str | None) else given[0]
