"""Parses a schema's `pattern`, which is written as in ECMA-262.

What must always hold: the terms match all that the pattern does. Where they match more, `is_exact` is false.
"""

import re
from typing import NamedTuple

from relay.grammar.schema.characters import ALL, Ranges, all_but, common
from relay.grammar.schema.keywords import UNLIMITED
from relay.grammar.schema.pattern_terms import Anchor, Characters, Group, Repeat, Term, Thread
from relay.grammar.schema.unicode_properties import with_property
from relay.grammar.work import spend

MAX_NESTING = 32
UNITS_PER_PROPERTY = 4000

ANYTHING = Repeat(Characters(ALL), 0, UNLIMITED)

_SPACES: Ranges = ((0x09, 0x0D), (0x20, 0x20), (0xA0, 0xA0), (0x1680, 0x1680), (0x2000, 0x200A))
_SPACES += ((0x2028, 0x2029), (0x202F, 0x202F), (0x205F, 0x205F), (0x3000, 0x3000), (0xFEFF, 0xFEFF))
_CLASSES: dict[str, Ranges] = {"d": ((48, 57),), "w": ((48, 57), (65, 90), (95, 95), (97, 122)), "s": _SPACES}
_CONTROLS = {"t": 9, "n": 10, "v": 11, "f": 12, "r": 13}
_COUNTS = {"*": (0, UNLIMITED), "+": (1, UNLIMITED), "?": (0, 1)}

_COUNT = re.compile(r"(?:([*+?])|\{([0-9]{1,9})(,([0-9]{0,9}))?\})\??")
_GROUP = re.compile(r"\((?:\?(?::|P?<\w+>|(<?[=!])))?")
_CODE = re.compile(r"x([0-9a-fA-F]{2})|u([0-9a-fA-F]{4})|[ux]\{([0-9a-fA-F]{1,5})\}")
_PROPERTY = re.compile(r"([pP])(?:\{(?:Script=|sc=)?[A-Z][a-z]*(?:_[A-Z][a-z]+)?\}|[A-Z])")
_USE_OF_PROPERTY = re.compile(rf"(?<=\\){_PROPERTY.pattern}")
_BACK_REFERENCE = re.compile(r"\\([1-9][0-9]*|k<\w+>)")
_BOUNDARY = re.compile(r"\\[bB](?!\{)")
_SET_OPERATION = re.compile(r"\[|&&|--|~~")  # The validator reads these in a class as Rust does.


class Parsed(NamedTuple):
    group: Group
    is_exact: bool


class _Unreadable(Exception):
    """It is invalid, or engines differ in how they read it."""


def parse(source: str) -> Parsed:
    spend(5 * len(source))
    parser = _Parser(source)
    try:
        return Parsed(parser.whole(), parser.is_exact)
    except _Unreadable:
        return Parsed(Group([()]), is_exact=False)


def properties_in(source: str) -> list[str]:
    """The names of the properties of characters that `parse` may look up."""
    return [found[0][1:].strip("{}") for found in _USE_OF_PROPERTY.finditer(source)]


class _Parser:
    def __init__(self, source: str) -> None:
        self._source, self._at, self.is_exact = source, 0, True

    def whole(self) -> Group:
        group = self._group(0)
        if self._at < len(self._source):
            raise _Unreadable
        return group

    def _group(self, depth: int) -> Group:
        if depth > MAX_NESTING:
            raise _Unreadable
        branches = [self._branch(depth)]
        while self._takes("|"):
            branches.append(self._branch(depth))
        return Group(branches)

    def _branch(self, depth: int) -> Thread:
        terms = []
        while self._source[self._at : self._at + 1] not in ("", "|", ")"):
            term = self._atom(depth)
            if count := self._match(_COUNT):
                term = Repeat(term if isinstance(term, Characters) else Group([(term,)]), *_bounds(count))
            terms.append(term)
        return tuple(terms)

    def _atom(self, depth: int) -> Term:
        if opening := self._match(_GROUP):
            group = self._group(depth + 1)
            if not self._takes(")"):
                raise _Unreadable
            return self._widened(Group([()])) if opening[1] else group
        if self._match(_BOUNDARY):
            return self._widened(Group([()]))
        if self._match(_BACK_REFERENCE):
            return self._widened(ANYTHING)
        if (character := self._next()) in "^$":
            return Anchor(character)
        if character in "*+?{":
            raise _Unreadable
        if character == ".":
            return Characters(common(all_but(_only(10)), ALL))
        ranges = self._class() if character == "[" else self._member(character)
        return Characters(common(ranges, ALL))

    def _class(self) -> Ranges:
        is_negated, members = self._takes("^"), []
        if self._takes("]"):
            raise _Unreadable
        while not self._takes("]"):
            members.append(self._range())
        others = all_but(each for member in members for each in member)
        return others if is_negated else all_but(others)

    def _range(self) -> Ranges:
        first = self._in_class()
        if self._source.startswith("-]", self._at) or not self._source.startswith("-", self._at):
            return first
        if self._match(_SET_OPERATION) or not _is_one(first):
            raise _Unreadable
        self._takes("-")
        if not (_is_one(last := self._in_class()) and first <= last):
            raise _Unreadable
        return ((first[0][0], last[0][0]),)

    def _in_class(self) -> Ranges:
        if self._match(_SET_OPERATION):
            raise _Unreadable
        return self._member(self._next())

    def _member(self, character: str) -> Ranges:
        if character != "\\":
            return _only(ord(character))
        if code := self._match(_CODE):
            return _only(int(code[1] or code[2] or code[3], 16))
        if found := self._match(_PROPERTY):
            return _property(found)
        if (name := self._next()) in "dwsDWS":
            return _CLASSES[name] if name.islower() else all_but(_CLASSES[name.lower()])
        if name in _CONTROLS:
            return _only(_CONTROLS[name])
        if name.isalnum() or name in "<>":
            raise _Unreadable
        return _only(ord(name))

    def _widened(self, term: Term) -> Term:
        self.is_exact = False
        return term

    def _next(self) -> str:
        if self._at == len(self._source):
            raise _Unreadable
        self._at += 1
        return self._source[self._at - 1]

    def _takes(self, character: str) -> bool:
        is_next = self._source.startswith(character, self._at)
        self._at += is_next
        return is_next

    def _match(self, expected: re.Pattern[str]) -> re.Match[str] | None:
        if found := expected.match(self._source, self._at):
            self._at = found.end()
        return found


def _bounds(count: re.Match[str]) -> tuple[int, int]:
    if count[1]:
        return _COUNTS[count[1]]
    least = int(count[2])
    most = least if not count[3] else int(count[4]) if count[4] else UNLIMITED
    if most < least:
        raise _Unreadable
    return least, most


def _property(found: re.Match[str]) -> Ranges:
    spend(UNITS_PER_PROPERTY)
    if (ranges := with_property(found[0][1:].strip("{}"))) is None:
        raise _Unreadable
    return ranges if found[1] == "p" else all_but(ranges)


def _only(code: int) -> Ranges:
    if 0xD800 <= code <= 0xDFFF:
        raise _Unreadable
    return ((code, code),)


def _is_one(ranges: Ranges) -> bool:
    return len(ranges) == 1 and ranges[0][0] == ranges[0][1]
