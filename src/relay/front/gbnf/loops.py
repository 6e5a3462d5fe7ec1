"""Takes loops out of loops, which changes no language: `(x+ | y)*` is `(x | y)*`.

A parser that reads a character at a time would otherwise follow every way to cut a run of `x` into pieces,
and a page of free text would take it seconds a token. This is Brüggemann-Klein's *star normal form*.
"""

from relay.front.gbnf.syntax import Kind, Node


def flatten_loops(root: Node) -> None:
    nodes, seen = [root], {root}
    for node in nodes:
        nodes += (part for part in dict.fromkeys(node.parts) if part not in seen)
        seen.update(node.parts)
    flattener = _Flattener(nodes)
    loops = [node for node in nodes if _is_loop(node)]
    for loop, body in [(loop, flattener.once(loop.parts[0])) for loop in loops]:
        loop.parts = [body]


def _is_loop(node: Node) -> bool:
    return node.kind is Kind.REPEAT and node.times in ((0, None), (1, None))


class _Flattener:
    def __init__(self, nodes: list[Node]) -> None:
        self._once: dict[Node, Node] = {}
        self._may_be_empty: set[Node] = set()
        known = None
        while known != (known := len(self._may_be_empty)):
            self._may_be_empty.update(filter(self._is_optional, reversed(nodes)))

    def _is_optional(self, node: Node) -> bool:
        parts = (part in self._may_be_empty for part in node.parts)
        if node.kind is Kind.CHARACTER:
            return False
        return any(parts) if node.kind is Kind.CHOICE else node.times[0] == 0 or all(parts)

    def once(self, node: Node) -> Node:
        """What may stand for the node as the body of a loop: the same, without the loops that it could be."""
        if node not in self._once:
            self._once[node] = node  # A rule that leads back to itself stays as it is there.
            parts = self._parts_once(node)
            if _is_loop(node):
                self._once[node] = Node(Kind.REPEAT, parts, (node.times[0], 1))
            elif parts != node.parts:
                self._once[node] = Node(node.kind, parts, node.times)
        return self._once[node]

    def _parts_once(self, node: Node) -> list[Node]:
        if node.kind is Kind.SERIES:  # A part could be all of it only if no other is needed.
            needed = [part for part in node.parts if part not in self._may_be_empty]
            return [self.once(part) if needed in ([], [part]) else part for part in node.parts]
        return list(map(self.once, node.parts)) if node.times[0] <= 1 else node.parts
