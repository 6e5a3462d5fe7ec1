r"""The parts of a pattern that stand for one character: `a`, `\d`, `\p{L}` and `[^a-z]`."""

import re
from collections.abc import Callable
from typing import NamedTuple

from relay.grammar.schema.characters import (
    ALL,
    HIGH_HALVES,
    LOW_HALVES,
    Ranges,
    all_but,
    common,
    of_halves,
)
from relay.grammar.work import spend

_SPACES: Ranges = ((0x09, 0x0D), (0x20, 0x20), (0xA0, 0xA0), (0x1680, 0x1680), (0x2000, 0x200A))
_SPACES += ((0x2028, 0x2029), (0x202F, 0x202F), (0x205F, 0x205F), (0x3000, 0x3000), (0xFEFF, 0xFEFF))
_CLASSES: dict[str, Ranges] = {"d": ((48, 57),), "w": ((48, 57), (65, 90), (95, 95), (97, 122)), "s": _SPACES}
_CLASSES |= {name.upper(): all_but(ranges) for name, ranges in _CLASSES.items()}
_CONTROLS = {"a": 7, "t": 9, "n": 10, "v": 11, "f": 12, "r": 13}
_OTHER_ENGINES_ESCAPES = "ABEGHKNPQRXZbceghkpz"
_ALL_BUT_ODD_CASES = all_but([(0x17F, 0x17F), (0x212A, 0x212A)])  # Those of `s` and `k`.

_PAIR = re.compile(r"u([dD][89abAB][0-9a-fA-F]{2})\\u([dD][c-fC-F][0-9a-fA-F]{2})")
_CODE = re.compile(r"x([0-9a-fA-F]{2})|u([0-9a-fA-F]{4})|[ux]\{0*((?:10|[0-9a-fA-F]?)[0-9a-fA-F]{1,4})\}")
_LONG_CODE = re.compile(r"U00((?:10|0[0-9a-fA-F])[0-9a-fA-F]{4})")  # Python's.
_OCTAL, _CONTROL = re.compile("[0-3][0-7]{0,2}|[4-7][0-7]?"), re.compile("c([A-Za-z])")
_PROPERTY = re.compile(r"([pP])(?:\{([A-Za-z_=]{1,48})\}|([A-Z]))")
_USE_OF_PROPERTY = re.compile(rf"(?<=\\){_PROPERTY.pattern}")
_RANGE = re.compile(r"-(?!\])")
# JavaScript would read these as lists of marks, which no writer means.
_OTHER_ENGINES_SET = re.compile(r"(?:&&|--|~~)(?:\[\^?\w|\\[pP])")
_POSIX_CLASSES = {  # The first and the last character of each range.
    **{"alnum": "09AZaz", "alpha": "AZaz", "digit": "09", "lower": "az", "upper": "AZ", "xdigit": "09AFaf"},
    **{"blank": "\t\t  ", "space": "\t\r  ", "cntrl": "\0\x1f\x7f\x7f", "ascii": "\0\x7f"},
    **{"graph": "!~", "print": " ~", "punct": "!/:@[`{~", "word": "09AZ__az"},
}
_POSIX_CLASS = re.compile(rf"\[:({'|'.join(_POSIX_CLASSES)}):\]")


class Foreign(Exception):
    """The pattern is invalid, or has another engine's syntax."""


class CharacterClass(NamedTuple):
    ranges: Ranges = ()
    properties: tuple[str, ...] = ()  # As in `\p{L}`, or `\P{L}`.
    is_negated: bool = False

    def members(self, look_up: Callable[[str], Ranges]) -> Ranges:
        ranges = [*self.ranges]
        for each in self.properties:
            found = look_up(each[3:-1])
            ranges += found if each[1] == "p" else all_but(found)
        others = all_but(ranges)
        return common(others if self.is_negated else all_but(others), ALL)

    def spelled(self, may_ignore_case: bool) -> str:
        """With every character but a letter or a digit as its number."""
        ranges = common(all_but(all_but(self.ranges)), ALL)
        if may_ignore_case:  # Or `\W` would take two letters.
            ranges = common(ranges, _ALL_BUT_ODD_CASES) or ranges
        listed = "".join("-".join(map(_spelled, dict.fromkeys(each))) for each in ranges)
        if not (listed := listed + "".join(self.properties)):
            return r"[\s\S]" if self.is_negated else r"[^\s\S]"
        return f"[^{listed}]" if self.is_negated else listed if len(listed) == 1 else f"[{listed}]"

    def is_within(self, ranges: Ranges) -> bool:
        return bool(self.ranges) and self == CharacterClass(common(self.ranges, ranges))


def _spelled(code: int) -> str:
    if code < 0x80:
        return chr(code) if chr(code).isalnum() else rf"\x{code:02x}"
    return rf"\u{{{code:x}}}"


def properties_in(source: str) -> list[str]:
    """The names of the properties of characters that a pattern may need looked up."""
    return [found[2] or found[3] for found in _USE_OF_PROPERTY.finditer(source)]


class ClassReader:
    """A place in a pattern's text. Its methods raise Foreign."""

    def __init__(self, source: str) -> None:
        self._source, self._at = source, 0

    def peek(self) -> str:
        return self._source[self._at : self._at + 1]

    def takes(self, text: str) -> bool:
        is_next = self._source.startswith(text, self._at)
        self._at += is_next * len(text)
        return is_next

    def match(self, expected: re.Pattern[str]) -> re.Match[str] | None:
        if found := expected.match(self._source, self._at):
            self._at = found.end()
        return found

    def characters(self) -> CharacterClass:
        r"""JavaScript counts in UTF-16, so `\ud83d[\ude00-\ude4f]` stands for one character too."""
        first, after_first = self._one_class(), self._at
        if not (first.is_within(HIGH_HALVES) and self._source.startswith(("[", r"\u"), self._at)):
            return first
        if not (second := self._one_class()).is_within(LOW_HALVES):
            self._at = after_first
            return first
        highs = [high for a, b in all_but(all_but(first.ranges)) for high in range(a, b + 1)]
        lows = all_but(all_but(second.ranges))
        spend(2 * len(highs) * len(lows))
        return CharacterClass(tuple((of_halves(n, a), of_halves(n, b)) for n in highs for a, b in lows))

    def _one_class(self) -> CharacterClass:
        if not self.takes("["):
            return _as_class(self._member())
        is_negated = self.takes("^")
        members = self._range() if self._begins_with_bracket() else []
        while not self.takes("]"):
            members += self._range()
        classes = [*map(_as_class, members)]
        ranges = tuple(each for member in classes for each in member.ranges)
        return CharacterClass(ranges, tuple(name for each in classes for name in each.properties), is_negated)

    def _begins_with_bracket(self) -> bool:
        """`[^]` is whole in JavaScript, but `[^]]` can only be meant as Python reads it."""
        if self.peek() != "]" or (end := self._source.find("]", self._at + 1)) < 0:
            return False
        return self._source[end - 1] != "\\" and "[" not in self._source[self._at : end - 1]

    def _range(self) -> list[int | CharacterClass]:
        first = self._in_class()
        if _OTHER_ENGINES_SET.match(self._source, self._at) or not self.match(_RANGE):
            return [first]
        last = self._in_class()
        if not (isinstance(first, int) and isinstance(last, int)):
            return [first, ord("-"), last]  # As in `[\w-.]`.
        if last < first:
            raise Foreign
        return [CharacterClass(((first, last),))]

    def _in_class(self) -> int | CharacterClass:
        if self.match(_OTHER_ENGINES_SET):
            raise Foreign
        if found := self.match(_POSIX_CLASS):
            edges = _POSIX_CLASSES[found[1]].encode()
            return CharacterClass(tuple(zip(edges[::2], edges[1::2], strict=True)))
        return ord("\b") if self.takes(r"\b") else self._member()

    def _member(self) -> int | CharacterClass:
        if (character := self._next()) != "\\":
            return ord(character)
        if found := self.match(_PAIR):
            return of_halves(int(found[1], 16), int(found[2], 16))
        if found := self.match(_CODE) or self.match(_LONG_CODE):
            return int(next(filter(None, found.groups())), 16)
        if found := self.match(_OCTAL):
            return int(found[0], 8)
        if found := self.match(_CONTROL):
            return ord(found[1]) % 32
        if found := self.match(_PROPERTY):
            return CharacterClass(properties=(f"\\{found[1]}{{{found[2] or found[3]}}}",))
        if (name := self._next()) in _OTHER_ENGINES_ESCAPES:
            raise Foreign
        return CharacterClass(_CLASSES[name]) if name in _CLASSES else _CONTROLS.get(name, ord(name))

    def _next(self) -> str:
        if not (character := self.peek()):
            raise Foreign
        self._at += 1
        return character


def _as_class(member: int | CharacterClass) -> CharacterClass:
    return CharacterClass(((member, member),)) if isinstance(member, int) else member
