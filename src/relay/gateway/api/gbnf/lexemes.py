"""Which parts of a grammar may each be one lexeme.

GBNF has no lexer. llguidance's reads on for as long as any lexeme could, and never backs up. So a lexeme must
not be able to run past a place where it, or a rival, could end and be followed by that very character.
One that can is split into its parts, down to single characters if need be, which are exact but slow.

Over a word or free text they are too slow for a large vocabulary. So such a run may take in what follows it
in two cases, which lose next to nothing: where more of the same follows, or a space could part the two.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import cache, reduce
from itertools import pairwise, product
from operator import or_
from typing import Generic, NamedTuple, TypeVar

from relay.gateway.api.gbnf.syntax import Kind, Node

WIDE = 20  # A class of so many characters makes a word, or with the space among them, free text.
_SPACE = 1 << ord(" ")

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
    onward: frozenset[int]  # The classes that the second may read after a whole text of the first.
    past_a_space: int  # The characters that it may read after that text and a space.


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
            if rivalry.onward and self._overruns(rival, lexeme, after, paths.moves(after)):
                greedy.add(rival)
            return rivalry.may_match

        _side_by_side(paths, paths, compare)
        return greedy

    def _overruns(self, rival: Node, lexeme: Node, after: _Next, followers: Mapping[Node, _Next]) -> bool:
        may_end_in_space = any(bits & _SPACE for bits in self._rivalry(lexeme, lexeme).onward)
        spaces = (then for each, then in followers.items() if self._after_a_space(each).may_end)
        parted = (
            followers.keys() if may_end_in_space else {body_of(x) for each in spaces for x in each.leaves}
        )
        # Two that are read as one must leave open all that the second would have.
        twice = followers.get(rival, after) if lexeme is rival else after
        is_one_enough = {*map(body_of, twice.leaves)} <= followers.keys() and twice.may_end <= after.may_end
        rivalry = self._rivalry(lexeme, rival)
        for bits, follower in product(rivalry.onward, followers):
            taken = bits & _bits(self._within(follower).first)
            may_be_parted = follower in parted or not taken & ~_bits(self._after_a_space(follower))
            is_word = not (bits & _SPACE or taken & rivalry.past_a_space)
            is_harmless = (follower is rival and is_one_enough) or (may_be_parted and is_word)
            if taken and not (bits.bit_count() >= WIDE and is_harmless):
                return True
        return False

    def _after_a_space(self, lexeme: Node) -> _Next:
        within = self._within(lexeme)
        places = [place for bits, place in within.moves(within.first).items() if bits & _SPACE]
        leaves = frozenset(leaf for place in places for leaf in place.leaves)
        return _Next(leaves, any(place.may_end for place in places))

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
            onward = frozenset(leaf.bits for place in places for leaf in place.leaves)
            moves = (move for place in places for move in self._within(rival).moves(place).items())
            past_a_space = reduce(or_, (_bits(after) for bits, after in moves if bits & _SPACE), 0)
            may_match = any(place.may_end for place in places)
            self._rivalries[lexeme, rival] = _Rivalry(may_match, onward, past_a_space)
        return self._rivalries[lexeme, rival]
