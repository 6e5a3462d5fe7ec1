"""Writes a grammar that was read from GBNF as Lark."""

from relay.front.gbnf.lexemes import Lexemes, body_of
from relay.front.gbnf.loops import flatten_loops
from relay.front.gbnf.syntax import Kind, Node, find_regular, read
from relay.grammar.lark.states import REVIEWED

MAX_DEPTH = 8  # Of brackets. llguidance refuses about 30, and converters spell a count as nested options.


def to_lark(gbnf: str) -> str:
    """Raises ValueError, or RecursionError if it is nested too deeply."""
    root = read(gbnf)
    flatten_loops(root)
    find_regular(root, set())
    writer = _Writer(Lexemes(root))
    lines = ["%llguidance {}", f"start: {writer.written(root, in_lexeme=False)}"]
    while writer.unwritten:
        node, is_lexeme = named = writer.unwritten.pop()
        lines.append(f"{writer.names[named]}: {writer.written(node, in_lexeme=is_lexeme)}")
    return ("" if root.is_regular else REVIEWED) + "\n".join(lines) + "\n"


class _Writer:
    def __init__(self, lexemes: Lexemes) -> None:
        self._lexemes = lexemes
        self.names: dict[tuple[Node, bool], str] = {}  # A rule's body may be both a lexeme and a rule.
        self.unwritten: list[tuple[Node, bool]] = []

    def written(self, node: Node, *, in_lexeme: bool, depth: int = 0) -> str:
        if not in_lexeme and node in self._lexemes:
            return self._name(body_of(node), is_lexeme=True)
        if node.kind is Kind.USE:
            return self._name(node.parts[0], is_lexeme=in_lexeme)
        if in_lexeme and (regex := _plain_regex(node)):
            return f"/{regex}/"
        if depth == MAX_DEPTH:
            return self._name(node, is_lexeme=in_lexeme)
        parts = [self.written(part, in_lexeme=in_lexeme, depth=depth + 1) for part in node.parts]
        if node.kind is Kind.REPEAT:
            least, most = node.times
            return f"({parts[0]}{{{least},{most or ''}}})"
        return f"({(' | ' if node.kind is Kind.CHOICE else ' ').join(parts)})" if parts else '""'

    def _name(self, node: Node, *, is_lexeme: bool) -> str:
        if (named := (node, is_lexeme)) not in self.names:
            self.names[named] = f"{'LEXEME' if is_lexeme else 'rule'}_{len(self.names)}"
            self.unwritten.append(named)
        return self.names[named]


def _plain_regex(node: Node) -> str:
    """Empty unless it is a character, or a series of nothing else."""
    characters = node.parts if node.kind is Kind.SERIES else [node]
    return "".join(each.regex for each in characters) if all(each.regex for each in characters) else ""
