"""Writes a grammar that was read from GBNF as Lark.

GBNF has no lexer, and llguidance's reads on for as long as it can, and never backs up. Only two ways round it
are exact: the whole grammar is one lexeme, if it does not recur, or else each character is one.
"""

from relay.gateway.api.gbnf.syntax import Kind, Node, read
from relay.grammar.lark.states import REVIEWED

MAX_DEPTH = 8  # Of brackets. llguidance refuses about 30, and converters spell a count as nested options.


def to_lark(gbnf: str) -> str:
    """Raises ValueError, or RecursionError if it is nested too deeply."""
    root = read(gbnf)
    writer = _Writer(is_one_lexeme=root.is_regular)
    lines = ["%llguidance {}", f"start: {writer.written(root)}"]
    while writer.unwritten:
        node = writer.unwritten.pop()
        lines.append(f"{writer.names[node]}: {writer.written(node)}")
    return ("" if root.is_regular else REVIEWED) + "\n".join(lines) + "\n"


class _Writer:
    def __init__(self, *, is_one_lexeme: bool) -> None:
        self._is_one_lexeme = is_one_lexeme
        self.names: dict[Node, str] = {}
        self.unwritten: list[Node] = []

    def written(self, node: Node, depth: int = 0) -> str:
        if node.kind is Kind.USE:
            return self._name(node.parts[0])
        if regex := _plain_regex(node) if self._is_one_lexeme else node.regex:
            return f"/{regex}/"
        if depth == MAX_DEPTH:
            return self._name(node)
        parts = [self.written(part, depth + 1) for part in node.parts]
        if node.kind is Kind.REPEAT:
            least, most = node.times
            return f"({parts[0]}{{{least},{most or ''}}})"
        return f"({(' | ' if node.kind is Kind.CHOICE else ' ').join(parts)})" if parts else '""'

    def _name(self, node: Node) -> str:
        if node not in self.names:
            self.names[node] = f"{'LEXEME' if self._is_one_lexeme else 'rule'}_{len(self.names)}"
            self.unwritten.append(node)
        return self.names[node]


def _plain_regex(node: Node) -> str:
    """Empty unless it is a character, or a series of nothing else."""
    characters = node.parts if node.kind is Kind.SERIES else [node]
    return "".join(each.regex for each in characters) if all(each.regex for each in characters) else ""
