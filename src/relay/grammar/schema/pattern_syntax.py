"""Parses a schema's `pattern`, which is written as in ECMA-262, with the leniency of its Annex B.

One reading gives the terms that guide a model, and a spelling of them that the validator cannot misread.
What must always hold: the terms match all that the pattern does. Where they match more, `is_exact` is false.
"""

import re
from collections.abc import Callable
from typing import NamedTuple

from relay.grammar.schema.characters import ALL, Ranges, all_but
from relay.grammar.schema.keywords import UNLIMITED
from relay.grammar.schema.pattern_classes import CharacterClass, ClassReader, Foreign
from relay.grammar.schema.pattern_terms import Anchor, Characters, Group, Repeat, Term
from relay.grammar.schema.unicode_properties import with_property
from relay.grammar.work import bounded, spend

MAX_NESTING = 32
UNITS_PER_PROPERTY = 4000
# The validator compiles a count into so many copies, within a limit. A property takes much more room.
MAX_COPIES, COPIES_PER_PROPERTY = 4096, 40

ANYTHING = Repeat(Characters(ALL), 0, UNLIMITED)

_COUNTS = {"*": (0, UNLIMITED), "+": (1, UNLIMITED), "?": (0, 1)}
_COUNT = re.compile(r"(?:([*+?])|\{(?!,?\})([0-9]{0,9})(,([0-9]{0,9}))?\})(\??)")  # Python's `{,2}` too.
_GROUP = re.compile(r"\((?:\?(?::|P?<(?P<name>\w+)>|(?P<look><?[=!])|(?P<flags>[ims-]+):))?")
_FLAGS = re.compile(r"\(\?[ims-]+\)")
_BACK_REFERENCE = re.compile(r"\\(?:([1-9][0-9]*)|k<(\w+)>)")
_ANCHOR, _BOUNDARY = re.compile(r"[$^]|\\[AzZ]"), re.compile(r"\\[bB](?!\{)")
_WORD = "[0-9A-Z_a-z]"
_SPELLINGS = {
    r"\A": r"(?<![\s\S])",
    r"\z": r"(?![\s\S])",
    r"\Z": r"(?![\s\S])",
    r"\b": f"(?:(?<={_WORD})(?!{_WORD})|(?<!{_WORD})(?={_WORD}))",
    r"\B": f"(?:(?<={_WORD})(?={_WORD})|(?<!{_WORD})(?!{_WORD}))",
}
_ALL_BUT_NEWLINE = CharacterClass(all_but([(10, 10)]))


class Parsed(NamedTuple):
    group: Group
    is_exact: bool


def parse(source: str) -> Parsed:
    spend(5 * len(source))
    parser = _Parser(source, _look_up)
    try:
        return Parsed(parser.whole()[0], parser.is_exact)
    except Foreign:
        return Parsed(Group([()]), is_exact=False)


def for_validator(source: str, longest: int = UNLIMITED) -> str:
    """For strings no longer than the `longest`.

    A pattern in another engine's syntax stays as it is. That guides no model, so it has one reader.
    """
    try:
        return bounded(UNLIMITED, _Parser(source, lambda _: (), longest).whole)[1]  # No token pays for it.
    except Foreign:
        return source


def _look_up(name: str) -> Ranges:
    spend(UNITS_PER_PROPERTY)
    if (ranges := with_property(name)) is None:
        raise Foreign
    return ranges


class _Parser:
    """Each method gives what it has read, and the validator's spelling of that."""

    def __init__(self, source: str, look_up: Callable[[str], Ranges], longest: int = UNLIMITED) -> None:
        self._longest = longest
        self._text, self._look_up, self.is_exact = ClassReader(source), look_up, True
        self._has_flags = False
        self._captures = self._copies = 0
        self._numbers: dict[str, int] = {}  # Of the groups that have names.

    def whole(self) -> tuple[Group, str]:
        group, spelled = self._group(0)
        if self._text.peek():
            raise Foreign
        return (self._passed_over() if self._has_flags else group), spelled

    def _group(self, depth: int) -> tuple[Group, str]:
        if depth > MAX_NESTING:
            raise Foreign
        branches: list[list[Term]] = [[]]
        pieces = []
        while self._text.peek() not in ("", ")"):
            if self._text.takes("|"):
                branches.append([])
                pieces.append("|")
            else:
                term, spelled = self._counted(depth)
                branches[-1].append(term)
                pieces.append(spelled)
        return Group(map(tuple, branches)), "".join(pieces)

    def _counted(self, depth: int) -> tuple[Term, str]:
        copies_before = self._copies
        term, spelled = self._atom(depth)
        if not (count := self._text.match(_COUNT)):
            return term, spelled
        least, most = _bounds(count)
        repeat = Repeat(term if isinstance(term, Characters) else Group([(term,)]), least, most)
        size, times = self._copies - copies_before, count[0].replace("{,", "{0,")
        if self._longest <= most and size * most > MAX_COPIES:  # No string can pass this bound.
            most, times = least, f"{{{least},}}{count[5]}"
        if most > 1 and copies_before + size * most > MAX_COPIES:
            return repeat, f"(?:{spelled}(?=)){times}"  # What holds a lookaround is counted, and not copied.
        self._copies = copies_before + size * max(most, 1)
        return repeat, spelled + times

    def _atom(self, depth: int) -> tuple[Term, str]:
        text = self._text
        if found := text.match(_FLAGS):
            self._has_flags = True
            return self._passed_over(), found[0]
        if found := text.match(_GROUP):
            return self._in_brackets(found, depth)
        if found := text.match(_ANCHOR):
            # A lookaround makes the validator backtrack, but a flag may make a plain mark mean any line.
            anchor = "^" if found[0][-1] in "^A" else "$"
            return Anchor(anchor), _SPELLINGS.get(found[0], anchor) if self._has_flags else anchor
        if found := text.match(_BOUNDARY):
            return self._passed_over(), _SPELLINGS[found[0]]
        if found := text.match(_BACK_REFERENCE):
            if not (number := found[1] or self._numbers.get(found[2])):
                raise Foreign
            self.is_exact = False
            return ANYTHING, rf"(?:\{number})"
        if text.match(_COUNT):
            raise Foreign
        self._copies += 1
        if text.takes("."):
            return Characters(_ALL_BUT_NEWLINE.members(self._look_up)), "."
        characters = text.characters()
        self._copies += COPIES_PER_PROPERTY * len(characters.properties)
        return Characters(characters.members(self._look_up)), characters.spelled(self._has_flags)

    def _in_brackets(self, opening: re.Match[str], depth: int) -> tuple[Term, str]:
        self._has_flags |= bool(opening["flags"])
        self._captures += bool(opening[0] == "(" or opening["name"])
        if opening["name"]:
            self._numbers[opening["name"]] = self._captures
        group, spelled = self._group(depth + 1)
        if not self._text.takes(")"):
            raise Foreign
        spelled = f"{'(' if opening['name'] else opening[0]}{spelled})"
        return (self._passed_over() if opening["look"] else group), spelled

    def _passed_over(self) -> Group:
        self.is_exact = False
        return Group([()])


def _bounds(count: re.Match[str]) -> tuple[int, int]:
    if count[1]:
        return _COUNTS[count[1]]
    least = int(count[2] or 0)
    most = least if not count[3] else int(count[4]) if count[4] else UNLIMITED
    if most < least:
        raise Foreign
    return least, most
