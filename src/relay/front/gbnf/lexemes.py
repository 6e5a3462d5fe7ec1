"""Which parts of a grammar may each be one lexeme.

GBNF has no lexer. llguidance's reads on for as long as any lexeme could, and never backs up. So a lexeme must
not be able to run past a place where it, or a rival, could end and be followed by that very character.
One that can is split into its parts, down to single characters if need be. The rest stay whole, since each
token copies the parse so far, which has a row for each lexeme.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache, reduce
from itertools import pairwise, product
from operator import or_
from typing import Generic, NamedTuple, TypeVar

from relay.front.gbnf.syntax import Kind, Node

Leaf = TypeVar("Leaf")
_Place = tuple[Node, bool]  # Before a node, or with True after it.


class _Next(NamedTuple):
    leaves: frozenset[Node]
    may_end: bool


class _Paths(Generic[Leaf]):
    """Which leaf can follow which. It allows too much: a rule may return to any use, and counts are lost."""

    def __init__(
        self,
        root: Node,
        is_leaf: Callable[[Node], bool],
        may_skip: Callable[[Node], bool],
        kind_of: Callable[[Node], Leaf],
    ) -> None:
        """Leaves of one kind read the same texts."""
        self._end, self._is_leaf, self._kind_of = (root, True), is_leaf, kind_of
        self._steps = defaultdict[_Place, list[_Place]](list)
        unseen, seen = [root], {root}
        while unseen:
            if not is_leaf(node := unseen.pop()):
                for place, onward in _steps_within(node):
                    self._steps[place].append(onward)
                unseen += (part for part in node.parts if part not in seen)
                seen.update(node.parts)
            elif may_skip(node):
                self._steps[node, False].append((node, True))
        self.first = self._from([(root, False)])
        self.moves = cache(self._moves)

    def _moves(self, here: _Next) -> dict[Leaf, _Next]:
        ends = defaultdict[Leaf, list[_Place]](list)
        for leaf in here.leaves:
            ends[self._kind_of(leaf)].append((leaf, True))
        return {kind: self._from(places) for kind, places in ends.items()}

    def _from(self, starts: list[_Place]) -> _Next:
        unseen, seen = list(starts), set(starts)
        while unseen:
            onward = set(self._steps[unseen.pop()]) - seen
            unseen += onward
            seen |= onward
        leaves = frozenset(node for node, is_after in seen if not is_after and self._is_leaf(node))
        return _Next(leaves, self._end in seen)


def _steps_within(node: Node) -> Iterator[tuple[_Place, _Place]]:
    for run in [[part] for part in node.parts] if node.kind is Kind.CHOICE else [node.parts]:
        places = [(node, False), *product(run, (False, True)), (node, True)]
        yield from list(pairwise(places))[::2]
    least, most = node.times
    if least == 0:
        yield (node, False), (node, True)
    if most != 1:
        yield (node.parts[0], True), (node.parts[0], False)


def _side_by_side(
    ours: _Paths[Leaf], theirs: _Paths[Leaf], may_match: Callable[[Leaf, Leaf, _Next], bool]
) -> set[tuple[_Next, _Next]]:
    """Where each can be once both have read the same text. `may_match` is also told where ours would be."""
    unseen, seen = [(ours.first, theirs.first)], set[tuple[_Next, _Next]]()
    while unseen:
        here, there = unseen.pop()
        pairs = product(ours.moves(here).items(), theirs.moves(there).items())
        onward = {
            (after_a, after_b) for (a, after_a), (b, after_b) in pairs if may_match(a, b, after_a)
        } - seen
        unseen += onward
        seen |= onward
    return seen


def _bits(place: _Next) -> int:
    return reduce(or_, (leaf.bits for leaf in place.leaves), 0)


def body_of(node: Node) -> Node:
    """Only for a regular node, whose uses of rules come to an end."""
    while node.kind is Kind.USE:
        node = node.parts[0]
    return node


class _Rivalry(NamedTuple):
    may_match: bool  # The two have a text in common.
    onward: int  # The characters that the second may read after a whole text of the first.


class Lexemes:
    def __init__(self, root: Node) -> None:
        self._split: set[Node] = set()
        self._paths: dict[Node, _Paths[int]] = {}
        self._rivalries: dict[tuple[Node, Node], _Rivalry] = {}
        while not root.is_regular and (greedy := self._greedy_in(root)):
            self._split |= greedy

    def __contains__(self, node: Node) -> bool:
        return node.is_regular and body_of(node) not in self._split

    def _greedy_in(self, root: Node) -> set[Node]:
        paths = _Paths(root, self.__contains__, lambda lexeme: self._within(lexeme).first.may_end, body_of)
        greedy = set()

        @cache
        def compare(lexeme: Node, rival: Node, after: _Next) -> bool:
            rivalry = self._rivalry(lexeme, rival)
            if any(rivalry.onward & _bits(self._within(each).first) for each in paths.moves(after)):
                greedy.add(rival)
            return rivalry.may_match

        _side_by_side(paths, paths, compare)
        return greedy

    def _within(self, lexeme: Node) -> _Paths[int]:
        if (body := body_of(lexeme)) not in self._paths:
            self._paths[body] = _Paths(
                body, lambda node: node.kind is Kind.CHARACTER, lambda _: False, lambda node: node.bits
            )
        return self._paths[body]

    def _rivalry(self, lexeme: Node, rival: Node) -> _Rivalry:
        if (lexeme, rival) not in self._rivalries:
            pairs = _side_by_side(self._within(lexeme), self._within(rival), lambda a, b, _: a & b > 0)
            places = [theirs for ours, theirs in pairs if ours.may_end]
            onward = reduce(or_, map(_bits, places), 0)
            may_match = any(place.may_end for place in places)
            self._rivalries[lexeme, rival] = _Rivalry(may_match, onward)
        return self._rivalries[lexeme, rival]
