"""Arguments that are written between tags. A value is bare: a string has no quotes, and all else is JSON.

What must always hold: a value may close only if it is valid as the parser will read it.
"""

from collections.abc import Mapping
from typing import NamedTuple

from relay.grammar.calls.formats import PYTHON_WORDS, Marks
from relay.grammar.calls.parameters import Parameter, parameter_named
from relay.grammar.calls.pieces import SPACES, Alias, Gap, Later, Rare, either, marked
from relay.grammar.calls.value_ends import ValueEnds
from relay.grammar.calls.values import is_string
from relay.grammar.guards import InCall
from relay.grammar.quotes import is_quote
from relay.grammar.schema import Bare, Member, Members
from relay.grammar.schema.structure import MAX_SPACES
from relay.grammar.states import Literal, State, literal, read
from relay.grammar.work import spend

NEWLINE = ord("\n")
_CHUNK_BYTES = 256
_ASK = 0  # JSON never has this byte. It ends a number, and only `_Filled` takes it.


class TagList:
    """One call's parameters. `closing` reads the tag that ends the list, and all after it."""

    def __init__(
        self, marks: Marks, declared: Mapping[str, Parameter], value_ends: ValueEnds, closing: State
    ) -> None:
        assert marks.parameter
        self.value_ends = value_ends
        self.marks, self._declared, self._closing = marks, declared, closing
        self._opening, between, after, self._between_tags = marks.parameter
        self._between, self._has_own_line = between.rstrip("\n"), between.endswith("\n")
        self.name_ends = b"\n<" + between[:1].encode()
        self.ends = tuple(dict.fromkeys([after.encode(), after.strip().encode()]))  # Canonical first.

    def at(self, members: Members) -> State:
        """Before a parameter, or the end of the list."""
        closing = self._closing if members.may_close else None
        if not members.takes_key:
            return either(closing)
        key = Literal(self._opening.encode(), _Key(self, members.key()))
        return either(key if members.wants_key else Rare(key, len(self._opening.replace(" ", ""))), closing)

    def after_value(self, members: Members) -> State:
        return Gap(Later(lambda: self.at(members)), self._between_tags.encode())

    def after_name(self, member: Member) -> State:
        spend(40)
        parameter = parameter_named(member.name, self._declared)
        json = member.json(_Filled, with_strings="string" not in parameter.types)
        words = (_word(word, read(json, meant.encode())) for word, meant in PYTHON_WORDS.items())
        is_text = parameter.types == {"string"}
        content = _Content(member.bare(), None if is_text else either(json, *words), None if is_text else b"")
        value: State = _Value(self, parameter, content, ())
        if self._has_own_line:
            value = _OwnLine(value)
        return marked(self._between, value if self.value_ends.steers else InCall(value, is_first=True))


def _word(word: str, then: State | None) -> State | None:
    return then and Rare(Gap(Literal(word.encode(), then)), len(word))


class _Key(State):
    __slots__ = ("_list", "_text", "is_settled")

    def __init__(self, within: TagList, text: Bare[Member]) -> None:
        self._list, self._text, self.is_settled = within, text, text.is_canonical

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte not in self._list.name_ends:
            return _Key(self._list, text) if (text := self._text.add(byte)) else None
        member = self._text.close(canonical)
        return Gap(self._list.after_name(member)).step(byte, canonical) if member else None

    def ahead(self) -> bytes:
        rest, is_whole = self._text.ahead()
        return rest + self._list.name_ends[-1:] * is_whole


class _OwnLine(Alias):
    """The newline after the opening tag is no part of the value, and may be left out."""

    def __init__(self, value: State) -> None:
        self.state = value

    def step(self, byte: int, canonical: bool) -> State | None:
        return self.state if byte == NEWLINE else None if canonical else self.state.step(byte, False)

    def ahead(self) -> bytes:
        return b"\n"

    def finished(self, byte: int) -> None:
        return None

    def stopped(self) -> State:
        return self


class _Filled(State):
    """After a value in JSON."""

    def __init__(self, members: Members, spaces: int = 0) -> None:
        self.members, self._spaces = members, spaces

    def step(self, byte: int, canonical: bool) -> State | None:
        if byte == _ASK:
            return self
        is_space = byte in SPACES and self._spaces < MAX_SPACES and not canonical
        return _Filled(self.members, self._spaces + 1) if is_space else None


class _Content(NamedTuple):
    """A value so far, under each of its readings that can still be valid."""

    string: Bare[Members] | None
    json: State | None
    written: bytes | None  # None if it can only be a string.
    latest: bytes = b""  # More of that, so that a long value is not copied for each byte.

    def add(self, byte: int) -> "_Content | None":
        string = self.string and self.string.add(byte)
        json = self.json.step(byte, False) if self.json and byte != _ASK else None
        if not (string or json):
            return None
        if self.written is None:
            return self if string is self.string else _Content(string, None, None)
        if len(self.latest) < _CHUNK_BYTES:
            return _Content(string, json, self.written, self.latest + bytes([byte]))
        return _Content(string, json, self.written + self.latest, bytes([byte]))

    def as_json(self) -> Members | None:
        end = self.json and self.json.step(_ASK, False)
        return end.members if isinstance(end, _Filled) else None


class _Closing(NamedTuple):
    """A closing tag that may have begun."""

    rest: bytes
    content: _Content  # All before it.
    is_canonical: bool


class _Value(State):
    """`content` takes the bytes of closing tags as its own, since the value may go on after one."""

    __slots__ = ("_closings", "_content", "_list", "_parameter", "is_settled")

    def __init__(
        self, within: TagList, parameter: Parameter, content: _Content | None, closings: tuple[_Closing, ...]
    ) -> None:
        self._list, self._parameter, self._content, self._closings = within, parameter, content, closings
        # From `</` on, a tag that could not close is tentative. Else the value would keep half of it.
        begun = [each for each in closings if len(each.rest) <= len(within.ends[-1]) - 2][:1]
        if content and not begun and self._is_canonical(content):
            self.is_settled = True
        else:
            self.is_settled = any(self._closed(each.content) for each in begun or closings)

    def step(self, byte: int, canonical: bool) -> State | None:
        content, ends = self._content, self._list.ends
        closings = self._closings
        if content and (byte == ends[0][0] or byte == ends[-1][0]):
            closings += tuple(
                _Closing(end, content, end is ends[0]) for end in ends if not is_quote(byte, end)
            )
        if closings:
            closings = tuple(each._replace(rest=each.rest[1:]) for each in closings if each.rest[0] == byte)
        if canonical and not self._takes_as_canonical(byte, closings):
            return None
        after = content and content.add(byte)
        if closings and not closings[0].rest:
            return self._after_tag(closings[0].content, after)
        if after is None:
            closings = tuple(each for each in closings[:1] if self._closed(each.content))
        if after is content and not (closings or self._closings):
            return self
        return _Value(self._list, self._parameter, after, closings) if after or closings else None

    def _after_tag(self, before: _Content, with_tag: _Content | None) -> State | None:
        if with_tag is None:
            return self._closed(before)
        within = _Value(self._list, self._parameter, with_tag, ())
        return self._list.value_ends.after_tag(self._closed(before), within)

    def ahead(self) -> bytes:
        if self._content is None:
            return self._closings[0].rest
        if self._closings or self._content.json or not self._content.string:
            return b""
        rest, is_whole = self._content.string.ahead()
        return rest + self._list.ends[0] * is_whole

    def finished(self, byte: int) -> State | None:
        content, closings = self._content, [each for each in self._closings if each.rest[0] == byte]
        if closings and len(closings[0].rest) == 1 and (after := self._closed(closings[0].content)):
            return Literal(closings[0].rest, after)
        if content is None:
            return None
        ends_json = content.json and not content.string and content.json.finished(byte)
        return self._ending() if byte in SPACES or ends_json or not content.add(byte) else None

    def stopped(self) -> State:
        return self._ending() or self

    def _ending(self) -> State | None:
        """The closing tag, if the value is a whole one in JSON, and no string."""
        if not self._content or self._content.string or not (after := self._closed(self._content)):
            return None
        return literal(self._closings[0].rest if self._closings else self._list.ends[0], after)

    def _is_canonical(self, content: _Content) -> bool:
        if content.string and content.string.is_canonical:
            return True
        if not (content.json and content.json.is_settled):
            return False
        if not self._parameter.may_be_string:
            return True
        # The parser may take it for a string all the same, as it does one with white space around it.
        is_indented = (content.written or content.latest)[:1].isspace()
        return bool(self._closed(content)) if isinstance(content.json, _Filled) else not is_indented

    def _takes_as_canonical(self, byte: int, closings: tuple[_Closing, ...]) -> bool:
        content, is_under_way = self._content, bool(self._closings)
        if any((each.is_canonical or is_under_way) and self._closed(each.content) for each in closings):
            return True
        if content and content.string and (string := content.string.add(byte)) and string.is_canonical:
            return True
        return bool(content and content.json and read(content.json, bytes([byte]), canonical=True))

    def _closed(self, content: _Content) -> State | None:
        members, in_json = content.string.close() if content.string else None, content.as_json()
        if content.written is not None and (members or in_json):
            spend(len(content.written) // 256)
            written = (content.written + content.latest).decode(errors="replace")
            members = members if is_string(written, self._parameter, self._list.marks) else in_json
        return self._list.after_value(members) if members else None
