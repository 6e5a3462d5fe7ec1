"""Opinions on one sequence's rows in flight: after each, the likely tokens and their chances.

A row's *survival* is the product of the chances from the root down to it. Which slots are in flight
is the `Sequence`'s to say, and is passed in. All of this is compiled: see journal/head-time.md.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inline, inner
from relay.ring.drafting.odds import Odds, chance_of_claim, chance_of_match, observe_claim, observe_match
from relay.ring.sequence import Sequence
from relay.speculation.interface import CHOICES
from relay.speculation.ngram import LONGEST_MATCH, NgramIndex, append, index_text, longest_match

TREE_SLOTS = 512  # From the root to the newest draft. Nodes are reused in a circle.
_SPEED_SPAN_S = 2.0
_MIN_DOUBT, _MIN_CHANCE = 0.01, 0.004

_NODE = np.dtype(
    [
        ("token", "i4"),
        ("parent", "i4"),  # A slot.
        ("position", "i4"),
        ("survival", "f4"),
        ("sent_s", "f8"),
        ("weight", "f4"),  # Its worth when it was sent, over its survival.
        ("hint", "i4"),  # What the n-gram index says comes next...
        ("source", "i4"),  # ...from this place in its text...
        ("matched", "i4"),  # ...after a match this long. Zero if there is none.
        ("claim", "f4"),  # The early head's chance for its first choice. Zero until it has looked.
        ("children", "i2"),
        ("choices", "i2"),  # How many of the next three there are.
        ("tokens", "i4", CHOICES),
        ("chances", "f4", CHOICES),
        ("sent", "u1", CHOICES),
    ],
    align=True,
)
_STREAM = np.dtype([("total", "i8"), ("limit_slots", "i8"), ("speed", "f8"), ("speed_at_s", "f8")])
Node = Any  # A record of `_NODE`.


class Tree(NamedTuple):
    nodes: NDArray[np.void]
    stream: Any  # An array of one `_STREAM`.
    ngrams: NgramIndex
    odds: Odds


def make_tree(sequence: Sequence, odds: Odds) -> Tree:
    # The prediction is indexed as if it had once followed the prompt. So drafts start at its
    # beginning, and find their place in it again after a difference.
    job = sequence.job
    preface = [*job.prompt[-LONGEST_MATCH:], *job.prediction] if job.prediction else []
    ngrams = index_text([*preface, *sequence.text], len(preface) + sequence.total)
    stream = np.array([(sequence.total, sequence.limit_slots, 0, -math.inf)], _STREAM)
    return Tree(np.zeros(TREE_SLOTS, _NODE), stream, ngrams, odds)


@inline
def node_at(tree: Tree, slot: int) -> Node:
    return tree.nodes[slot % TREE_SLOTS]


@inline
def speed(tree: Tree, now_s: float) -> float:
    """In tokens a second."""
    stream = tree.stream[0]
    return float(stream.speed * math.exp(min(stream.speed_at_s - now_s, 0) / _SPEED_SPAN_S))


@inline
def can_grow(tree: Tree, node: Node, root: int, slots: int) -> bool:
    """The last token needs no row: nothing is sampled after it."""
    stream = tree.stream[0]
    return bool(node.position + 2 < stream.total and slots < min(stream.limit_slots, root + TREE_SLOTS))


@inner
def plant(tree: Tree, root: int, now_s: float) -> None:
    """The last committed token is about to leave, in the slot of its position."""
    node, length = node_at(tree, root), tree.ngrams.length[0]
    node.position, node.survival, node.weight, node.sent_s = root, 1, 1, now_s
    node.source, node.matched = longest_match(tree.ngrams, length)
    _take_hint(tree, node)


@inner
def grow(tree: Tree, root: int, parent_slot: int, token: int, slot: int, now_s: float) -> Node:
    parent, node = node_at(tree, parent_slot), node_at(tree, slot)
    node.token, node.parent, node.position, node.sent_s = token, parent_slot, parent.position + 1, now_s
    _attach(parent, node)
    goes_on = parent.matched and parent.hint == token
    if goes_on and parent.source + 1 < tree.ngrams.length[0]:
        node.source, node.matched = parent.source + 1, parent.matched + 1
    else:
        node.source, node.matched = longest_match(tree.ngrams, _spell_path(tree, root, node))
        if goes_on:
            node.matched = max(node.matched, parent.matched + 1)  # The index stops counting; we do not.
    _take_hint(tree, node)
    return node


@inner
def _spell_path(tree: Tree, root: int, node: Node) -> int:
    """Write the drafts down to `node` after the index's text. Returns where they end."""
    length = tree.ngrams.length[0]
    end: int = length + node.position - node_at(tree, root).position
    for place in range(end - 1, length - 1, -1):
        tree.ngrams.text[place] = node.token
        node = node_at(tree, node.parent)
    return end


@inner
def _take_hint(tree: Tree, node: Node) -> None:
    node.claim = node.children = node.choices = 0
    node.hint = tree.ngrams.text[node.source]
    if node.matched:
        _add_choice(node, node.hint, chance_of_match(tree.odds, node.matched))


@inline
def _add_choice(node: Node, token: int, chance: float) -> None:
    for choice in range(node.choices):
        if node.tokens[choice] == token:
            node.chances[choice] += chance
            return
    if node.choices < CHOICES:
        last = node.choices
        node.tokens[last], node.chances[last], node.sent[last] = token, chance, False
        node.choices += 1


@inline
def _attach(parent: Node, node: Node) -> None:
    parent.children += 1
    node.survival = 0
    for choice in range(parent.choices):
        if parent.tokens[choice] == node.token:
            parent.sent[choice] = True
            node.survival = parent.survival * parent.chances[choice]


@inner
def revalue(tree: Tree, root: int, slots: int) -> None:
    """Bring every survival up to date, and which choices have been sent."""
    for slot in range(root, slots):
        node = node_at(tree, slot)
        node.children = 0
        node.sent[:] = False
        if slot == root:
            node.survival = 1
        elif node.parent < root:  # A sibling of one of its ancestors has been accepted.
            node.survival = 0
        else:
            _attach(node_at(tree, node.parent), node)


@inline
def doubt(node: Node) -> float:
    """The chance that the likeliest next token is wrong."""
    best = 0.0
    for choice in range(node.choices):
        best = max(best, node.chances[choice])
    return 1 - best


@inner
def take_early_choices(tree: Tree, node: Node, tokens: Ints, claims: Floats) -> None:
    """The early head has seen the n-gram's draft too, so its word replaces all others."""
    best = chance_of_claim(tree.odds, claims[0])
    rest = (1 - best) / (1 - claims[0]) if claims[0] < 1 else 0
    node.claim, node.choices = claims[0], 0
    _add_choice(node, tokens[0], best)
    for choice in range(1, len(tokens)):
        if claims[choice] >= _MIN_CHANCE:
            _add_choice(node, tokens[choice], claims[choice] * rest)


@inner
def pool_late_choices(node: Node, tokens: Ints, chances: Floats) -> None:
    """Add the late head's odds to the n-gram's, so that their agreement counts for more than either alone."""
    if node.claim:
        return
    for choice in range(node.choices):
        node.chances[choice] /= max(1 - node.chances[choice], _MIN_DOUBT)
    none_of_them = max(1 - chances.sum(), _MIN_DOUBT)
    for choice in range(len(tokens)):
        if chances[choice]:
            _add_choice(node, tokens[choice], chances[choice] / none_of_them)
    whole = 1 + node.chances[: node.choices].sum()
    for choice in range(node.choices):
        node.chances[choice] /= whole


@inner
def commit_token(tree: Tree, token: int, now_s: float) -> None:
    """A token has been committed."""
    stream = tree.stream[0]
    stream.speed, stream.speed_at_s = speed(tree, now_s) + 1 / _SPEED_SPAN_S, now_s
    append(tree.ngrams, token)


@inner
def observe_outcome(tree: Tree, node: Node, token: int) -> None:
    """`token` has proved to be the one after `node`."""
    if node.matched:
        observe_match(tree.odds, node.matched, node.hint == token)
    if node.claim:
        observe_claim(tree.odds, node.claim, node.tokens[0] == token)
