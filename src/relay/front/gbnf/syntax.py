"""Reads GBNF into a graph of nodes. Every use of a rule leads to that rule's one body."""

import re
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import groupby

from llguidance.gbnf_to_lark import is_lark_syntax

BEYOND_ASCII = 128  # The bit that stands for all other characters, since many of those begin with one byte.

_TOKEN = re.compile(
    r"""\s+|\#[^\r\n]*|(?P<token>[\w-]+(?:\s*::=)?|"(?:[^"\\]|\\.)*+"|\[(?:[^\]\\]|\\.)*+\]|\{[^}]*\}|.)""",
    re.DOTALL,
)
_CHARACTER = r"""\\x[0-9a-fA-F]{2}|\\u[0-9a-fA-F]{4}|\\U[0-9a-fA-F]{8}|\\.|."""
_RANGE = re.compile(f"({_CHARACTER})(?:-({_CHARACTER}))?", re.DOTALL)
_ESCAPES = {"n": "\n", "r": "\r", "t": "\t", **{each: each for each in '"\\[]-'}}
_COUNTS = re.compile(r"\{\s*([0-9]+)\s*(?:(,)\s*([0-9]*)\s*)?\}")
_SIGNS = {"*": (0, None), "+": (1, None), "?": (0, 1)}


class Kind(Enum):
    CHARACTER = auto()
    SERIES = auto()
    CHOICE = auto()
    REPEAT = auto()
    USE = auto()  # Of a rule, whose body is its one part.


@dataclass(eq=False)
class Node:
    kind: Kind
    parts: list["Node"] = field(default_factory=list)
    times: tuple[int, int | None] = (1, 1)  # The least and the most, of a repeat.
    regex: str = ""  # Of a character.
    bits: int = 0  # One for each ASCII character that it may be, and BEYOND_ASCII.
    is_regular: bool = False  # It leads to no rule that uses itself.


def is_gbnf(text: str) -> bool:
    return not is_lark_syntax(text) or bool(re.search(r"^[ \t]*root\s*::=", text, re.MULTILINE))


def read(text: str) -> Node:
    """A use of the rule `root`. Raises ValueError."""
    reader = _Reader(text)
    bodies = reader.rules()
    root = reader.use("root")
    names = {use: name for name, use in reader.uses}
    bodies = {name: _as_loop(name, body, names) for name, body in bodies.items()}
    for name, use in reader.uses:
        if name not in bodies:
            raise ValueError(f"it has no rule '{name}'")
        use.parts = [bodies[name]]
    return root


def _as_loop(name: str, body: Node, names: dict[Node, str]) -> Node:
    """`a ::= x a | y` is `x* y`, which need not recur, and so may be one lexeme."""
    options = _options(body)
    looping = [
        each
        for each in options
        if each.kind is Kind.SERIES and each.parts[1:] and names.get(each.parts[-1]) == name
    ]
    if not 0 < len(looping) < len(options):
        return body
    again = _of(Kind.CHOICE, [_of(Kind.SERIES, each.parts[:-1]) for each in looping])
    last = [each for each in options if each not in looping]
    if [each.parts[:-1] for each in looping] == [
        each.parts if each.kind is Kind.SERIES else [each] for each in last
    ]:
        return Node(Kind.REPEAT, [again], (1, None))
    return Node(Kind.SERIES, [Node(Kind.REPEAT, [again], (0, None)), _of(Kind.CHOICE, last)])


def _options(node: Node) -> list[Node]:
    """Those of a choice, where `x?` is `x | ""`, and `x y?` is `x y | x`."""
    if node.kind is Kind.CHOICE:
        return [option for part in node.parts for option in _options(part)]
    *before, last = node.parts if node.kind is Kind.SERIES and node.parts else [node]
    if last.kind is Kind.REPEAT and last.times == (0, 1):
        return [_of(Kind.SERIES, [*before, *last.parts]), _of(Kind.SERIES, before)]
    return [node]


def find_regular(node: Node, seen: set[Node]) -> None:
    """Regular neighbours become one part, which can then be one lexeme."""
    if node in seen:
        return
    seen.add(node)
    for part in node.parts:
        find_regular(part, seen)
    node.is_regular = all(part.is_regular for part in node.parts)
    if not node.is_regular and len(node.parts) > 1:
        runs = [(is_regular, [*run]) for is_regular, run in groupby(node.parts, lambda part: part.is_regular)]
        node.parts = [
            part
            for is_regular, run in runs
            for part in ([Node(node.kind, run, is_regular=True)] if is_regular and run[1:] else run)
        ]


class _Reader:
    def __init__(self, text: str) -> None:
        self.uses: list[tuple[str, Node]] = []
        self._left = [found["token"] for found in _TOKEN.finditer(text) if found["token"]][::-1]

    def rules(self) -> dict[str, Node]:
        bodies = {}
        while self._left:
            if not _is_head(head := self._left.pop()):
                raise ValueError(f"a rule should begin at {head[:40]!r}")
            bodies[head.removesuffix("::=").strip()] = self._choice()
        return bodies

    def use(self, name: str) -> Node:
        self.uses.append((name, node := Node(Kind.USE)))
        return node

    def _takes(self, token: str) -> bool:
        return self._left[-1:] == [token] and bool(self._left.pop())

    def _choice(self) -> Node:
        options = [self._series()]
        while self._takes("|"):
            options.append(self._series())
        return _of(Kind.CHOICE, options)

    def _series(self) -> Node:
        parts: list[Node] = []
        while self._left and self._left[-1] not in ("|", ")") and not _is_head(self._left[-1]):
            token = self._left.pop()
            if parts and (times := _times(token)):
                parts[-1] = Node(Kind.SERIES) if times[1] == 0 else Node(Kind.REPEAT, parts[-1:], times)
            else:
                parts.append(self._atom(token))
        return _of(Kind.SERIES, parts)

    def _atom(self, token: str) -> Node:
        if token == "(":
            node = self._choice()
            if not self._takes(")"):
                raise ValueError("a '(' is not closed")
            return node
        if token == ".":
            return _character([], is_negated=True)
        if token[0] == '"' and token[1:]:
            word = "".join(chr(_code(each)) for each in re.findall(_CHARACTER, token[1:-1], re.DOTALL))
            codes = map(
                ord, word.encode("utf-16", "surrogatepass").decode("utf-16")
            )  # JSON's pairs are joined.
            return _of(Kind.SERIES, [_character([(code, code)]) for code in codes])
        if token[0] == "[" and token[2:]:
            ranges = _RANGE.findall(token[1:-1].removeprefix("^"))
            return _character([(_code(a), _code(b or a)) for a, b in ranges], is_negated=token[1] == "^")
        if re.fullmatch(r"[\w-]+", token):
            return self.use(token)
        raise ValueError(f"{token[:40]!r} is out of place")


def _is_head(token: str) -> bool:
    return token.endswith("::=")


def _of(kind: Kind, parts: list[Node]) -> Node:
    return parts[0] if len(parts) == 1 else Node(kind, parts)


def _times(token: str) -> tuple[int, int | None] | None:
    if counts := _COUNTS.fullmatch(token):
        least, has_comma, most = counts.groups()
        if most and int(most) < int(least):
            raise ValueError(f"{token} runs backwards")
        return int(least), int(most) if most else None if has_comma else int(least)
    return _SIGNS.get(token)


def _code(written: str) -> int:
    if len(written) > 2:
        return int(written[2:], 16)
    if written[1:] and written[1] not in _ESCAPES:
        raise ValueError(f"{written} is no escape")
    return ord(_ESCAPES[written[1]] if written[1:] else written)


def _character(ranges: list[tuple[int, int]], *, is_negated: bool = False) -> Node:
    bits = 0
    for first, last in ranges:
        if last < first:
            raise ValueError("a range of characters runs backwards")
        bits |= (2 << min(last, BEYOND_ASCII)) - (1 << min(first, BEYOND_ASCII))
    listed = "".join(_escaped(a) if a == b else f"{_escaped(a)}-{_escaped(b)}" for a, b in ranges)
    if is_negated:
        others = (~bits & ((1 << BEYOND_ASCII) - 1)) | 1 << BEYOND_ASCII
        return Node(Kind.CHARACTER, regex=f"[^{listed}]" if listed else "(?s:.)", bits=others)
    is_one = len(ranges) == 1 and ranges[0][0] == ranges[0][1]
    return Node(Kind.CHARACTER, regex=listed if is_one else f"[{listed}]", bits=bits)


def _escaped(code: int) -> str:
    return chr(code) if code < BEYOND_ASCII and chr(code).isalnum() else f"\\x{{{code:x}}}"
