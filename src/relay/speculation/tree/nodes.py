"""One sequence's draft tree. Each node is a row in flight, with the candidates for the token after it.

The *root* is the row of the newest committed token. A node's *survival* is the probability that it will be
accepted: the product of the probabilities on its path from the root. A node's life is `plant` or `grow` as it
is sent, `take_candidates` if the drafter is run on it, and `commit` when its verdict comes.

What must always hold: while the tree has a root, the slots from `root` up to `stop` are exactly the rows that
were sent to the stages, with the same tokens and parents. Only the probabilities may be wrong.

All of this is compiled by Numba: see journal/first-stage-cpu.md.
"""

import math
from collections.abc import Sequence
from hashlib import blake2b
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats, Ints, Sampling
from relay.backend.kernels.jit import inline, inner
from relay.speculation.interface import CANDIDATES
from relay.speculation.prompt_lookup.ngram import (
    LONGEST_MATCH,
    NgramIndex,
    append,
    index_text,
    longest_match,
)
from relay.speculation.tree.acceptance import (
    FIRST,
    MATCH,
    SECOND,
    AcceptanceStats,
    calibrated,
    claim_of_match,
    observe,
)

TREE_SLOTS = 512  # The most slots from the root to the newest draft. Nodes are a ring buffer.
MAX_FORCED = 3
_SPEED_SPAN_S = 10.0  # Over less, a run of easy tokens would be braked, though its drafts are the cheapest.
_MIN_DOUBT, _MIN_PROBABILITY = 0.01, 0.004
# A stream's outlook begins at this, which weighs as much as so many tokens. It drifts back there while the
# drafter is not asked, or one hard passage would be held against the stream for the rest of its answer.
_USUAL_OUTLOOK, _USUAL_TOKENS, _OUTLOOK_FADE = 0.6, 2, 0.92

_NODE = np.dtype(
    [
        ("token", "i4"),
        ("parent", "i4"),  # A slot.
        ("position", "i4"),
        ("survival", "f4"),
        ("sent_s", "f8"),
        ("hint", "i4"),  # What the n-gram index says comes next...
        ("source", "i4"),  # ...from this place in its text...
        ("matched", "i4"),  # ...after a match this long. Zero if there is none.
        ("claim", "f4"),  # The drafter's stated probability for its best candidate, or zero.
        ("second_share", "f4"),  # The share of the rest that it gave its second.
        ("claim_depth", "i2"),  # Its child's depth when the drafter was run on it.
        ("queried", "u1"),  # The drafter has been run on it.
        ("children", "i2"),
        ("candidates", "i2"),  # How many entries the next three fields hold.
        ("tokens", "i4", CANDIDATES),
        ("probabilities", "f4", CANDIDATES),
        ("sent", "u1", CANDIDATES),  # Whether the candidate has become a child.
        ("forced", "i2"),  # How many tokens a grammar forces after the first candidate...
        ("forced_tokens", "i4", MAX_FORCED),  # ...which are these...
        ("forced_probability", "f4"),  # ...each this likely. A grammar with no mask lets the model differ.
    ],
    align=True,
)
_STATE = np.dtype(
    [
        ("total", "i8"),  # The length of the finished text.
        ("limit_slots", "i8"),
        ("tenant", "i8"),
        ("weight", "f8"),  # Its tenant's.
        ("is_catching_up", "u1"),  # Its drafts do not pay the slowdown guard's charge.
        ("has_root", "u1"),
        ("root", "i8"),
        ("fresh", "i8"),  # Slots from here on belong to the step that is being decided.
        ("stop", "i8"),  # The next free slot.
        ("speed", "f8"),  # Tokens a second, as a moving mean.
        ("speed_at_s", "f8"),
        ("unseen", "f8"),  # The share of that mean which is still a guess: the ring's mean fills it in.
        ("saved_s", "f8"),  # By how long its accepted drafts have left before their verdicts came, in all.
        ("outlook", "f8"),  # The share of its recent tokens that were, or could have been, drafted...
        ("evidence", "f8"),  # ...and how many tokens that rests on.
    ],
    align=True,
)
Node = Any  # A record of `_NODE`.
State = Any  # A record of `_STATE`.


class SequenceInfo(NamedTuple):
    """What a tree needs to know of its sequence."""

    tenant: str
    sampling: Sampling
    text: Sequence[int]  # The committed tokens, prompt first.
    prompt_length: int
    total: int  # The length of the text when it is finished.
    limit_slots: int
    prediction: Sequence[int] = ()  # Text that the output is expected to resemble.
    history: Sequence[int] = ()  # What its tenant's earlier requests wrote.
    weight: float = 1  # Its tenant's.


class Tree(NamedTuple):
    nodes: NDArray[np.void]
    state: Any  # An array of one `_STATE`.
    ngrams: NgramIndex
    acceptance: AcceptanceStats


Trees = dict[int, Tree]  # By sequence. Numba's own kind of dictionary, which only kernels may touch.


def make_tree(info: SequenceInfo, acceptance: AcceptanceStats) -> Tree:
    # The prediction is indexed as if it had once followed the prompt. So drafts start at its
    # beginning, and find their place in it again after a difference.
    prompt_end = info.text[max(info.prompt_length - LONGEST_MATCH, 0) : info.prompt_length]
    preface = [*info.history, *prompt_end, *info.prediction] if info.prediction else info.history
    ngrams = index_text([*preface, *info.text], len(preface) + info.total)
    state = np.zeros(1, _STATE)
    state["total"], state["limit_slots"], state["speed_at_s"] = info.total, info.limit_slots, math.inf
    state["unseen"], state["weight"] = 1, info.weight
    state["outlook"] = _USUAL_OUTLOOK
    state["tenant"] = int.from_bytes(blake2b(info.tenant.encode(), digest_size=7).digest())
    return Tree(np.zeros(TREE_SLOTS, _NODE), state, ngrams, acceptance)


@inline
def node_at(tree: Tree, slot: int) -> Node:
    return tree.nodes[slot % TREE_SLOTS]


@inline
def depth(tree: Tree, node: Node) -> int:
    return int(node.position - node_at(tree, tree.state[0].root).position)


@inline
def speed(tree: Tree, mean_speed: float, now_s: float) -> float:
    """The stream's tokens a second. For the time before it began, it counts as having had `mean_speed`."""
    state = tree.state[0]
    return float((state.speed + state.unseen * mean_speed) * _fade(state, now_s))


@inline
def _fade(state: State, now_s: float) -> float:
    return math.exp(min(state.speed_at_s - now_s, 0) / _SPEED_SPAN_S)


@inline
def can_grow(tree: Tree, node: Node) -> bool:
    """Whether `node` may have a child. The output's last token needs no row: nothing is sampled after it."""
    state = tree.state[0]
    return bool(
        node.position + 2 < state.total and state.stop < min(state.limit_slots, state.root + TREE_SLOTS)
    )


@inner
def plant(tree: Tree, root: int, now_s: float) -> None:
    """Start the tree afresh at the newest committed token, which is about to be sent in slot `root`."""
    state, node = tree.state[0], node_at(tree, root)
    state.has_root, state.root, state.fresh, state.stop = True, root, root, root + 1
    node.position, node.survival, node.sent_s = root, 1, now_s
    node.source, node.matched = longest_match(tree.ngrams, tree.ngrams.length[0])
    _take_hint(tree, node)


@inner
def grow(tree: Tree, parent_slot: int, token: int, now_s: float) -> Node:
    """Add a draft token in the next free slot, and look up the n-gram candidate for the token after it."""
    state = tree.state[0]
    parent, node = node_at(tree, parent_slot), node_at(tree, state.stop)
    state.stop += 1
    node.token, node.parent, node.position, node.sent_s = token, parent_slot, parent.position + 1, now_s
    _attach(parent, node)
    goes_on = parent.matched and parent.hint == token
    if goes_on and parent.source + 1 < tree.ngrams.length[0]:
        node.source, node.matched = parent.source + 1, parent.matched + 1
    else:
        _write_path(tree, node)
        node.source, node.matched = longest_match(tree.ngrams, _end_of_path(tree, node))
        if goes_on:
            node.matched = max(node.matched, parent.matched + 1)  # The index caps its lengths.
    _take_hint(tree, node)
    if token == parent.tokens[0] and parent.forced:
        _inherit_forced(parent, node)
    return node


@inline
def _end_of_path(tree: Tree, node: Node) -> int:
    return int(tree.ngrams.length[0] + depth(tree, node))


@inner
def _write_path(tree: Tree, node: Node) -> None:
    """Write the drafts down to `node` after the index's text."""
    for place in range(_end_of_path(tree, node) - 1, tree.ngrams.length[0] - 1, -1):
        tree.ngrams.text[place] = node.token
        node = node_at(tree, node.parent)


@inner
def _take_hint(tree: Tree, node: Node) -> None:
    """Give a new node its candidate from prompt lookup."""
    node.claim = node.queried = node.children = node.candidates = node.forced = 0
    node.hint = tree.ngrams.text[node.source]
    if node.matched:
        probability = calibrated(tree.acceptance, MATCH, node.matched, claim_of_match(node.matched))
        _add_candidate(node, node.hint, max(probability, 1e-4))


@inner
def _inherit_forced(parent: Node, node: Node) -> None:
    """The next forced token is the node's only candidate, so that several can leave in one step."""
    node.candidates = 0
    _add_candidate(node, parent.forced_tokens[0], parent.forced_probability)
    node.forced, node.forced_probability = parent.forced - 1, parent.forced_probability
    for index in range(node.forced):
        node.forced_tokens[index] = parent.forced_tokens[index + 1]


@inline
def _add_candidate(node: Node, token: int, probability: float) -> None:
    for rank in range(node.candidates):
        if node.tokens[rank] == token:
            node.probabilities[rank] += probability
            return
    if node.candidates < CANDIDATES:
        last = node.candidates
        node.tokens[last], node.probabilities[last], node.sent[last] = token, probability, False
        node.candidates += 1


@inline
def _attach(parent: Node, node: Node) -> None:
    parent.children += 1
    node.survival = 0
    for rank in range(parent.candidates):
        if parent.tokens[rank] == node.token:
            parent.sent[rank] = True
            node.survival = parent.survival * parent.probabilities[rank]


@inner
def revalue(tree: Tree) -> None:
    """Recompute each node's survival, and which candidates have been sent, after the root has moved."""
    state = tree.state[0]
    for slot in range(state.root, state.stop):
        node = node_at(tree, slot)
        node.children = 0
        node.sent[:] = False
        if slot == state.root:
            node.survival = 1
        elif node.parent < state.root:  # A sibling of one of its ancestors has been accepted.
            node.survival = 0
        else:
            _attach(node_at(tree, node.parent), node)


@inline
def likeliest(node: Node) -> int:
    """The index of the node's best candidate. It must have one."""
    best = 0
    for rank in range(node.candidates):
        best = rank if node.probabilities[rank] > node.probabilities[best] else best
    return best


@inline
def doubt(node: Node) -> float:
    """The probability that the likeliest next token is wrong."""
    return float(1 - node.probabilities[likeliest(node)]) if node.candidates else 1.0


@inner
def take_candidates(tree: Tree, node: Node, tokens: Ints, claims: Floats) -> None:
    """Replace the node's candidates with the drafter's. Passing on prompt lookup's hint is up to it."""
    node.claim, node.claim_depth = claims[0], depth(tree, node) + 1
    node.candidates, node.forced, node.queried = 0, 0, True
    best = calibrated(tree.acceptance, FIRST, node.claim_depth, claims[0])
    _add_candidate(node, tokens[0], best)
    for rank in range(1, len(tokens)):
        if claims[rank] >= _MIN_PROBABILITY:
            share = min(claims[rank] / max(1 - claims[0], _MIN_PROBABILITY), 1 - _MIN_DOUBT)
            node.second_share = share if node.candidates == 1 else node.second_share
            if_wrong = calibrated(tree.acceptance, SECOND, node.claim_depth, share)
            _add_candidate(node, tokens[rank], (1 - best) * if_wrong)


@inner
def commit(tree: Tree, token: int, now_s: float) -> bool:
    """Take the next verified token, and set `has_root` to whether a draft of it was accepted.

    An accepted draft is a child of the root, and becomes the root. Otherwise the whole tree is rejected.
    Returns whether the root had any child: if not, nothing was drafted, so this is no reject.
    """
    state = tree.state[0]
    fade = _fade(state, now_s)
    state.speed, state.unseen = state.speed * fade + 1 / _SPEED_SPAN_S, state.unseen * fade
    state.speed_at_s = now_s
    append(tree.ngrams, token)
    if not state.has_root:
        return False
    root = node_at(tree, state.root)
    _learn(tree, root, token)
    drafted = False
    for slot in range(state.root + 1, state.stop):
        node = node_at(tree, slot)
        if node.parent == state.root and node.token == token:
            state.root, state.saved_s = slot, state.saved_s + now_s - node.sent_s
            _update_outlook(state, 1.0, True)
            return True
        drafted |= node.parent == state.root
    state.has_root = False
    _update_outlook(state, 0.0 if drafted else 1 - doubt(root), root.queried > 0)
    return drafted


@inline
def _update_outlook(state: State, chance: float, is_known: bool) -> None:
    surplus = (state.outlook - _USUAL_OUTLOOK) * (state.evidence + _USUAL_TOKENS) * _OUTLOOK_FADE
    state.evidence = state.evidence * _OUTLOOK_FADE + is_known
    surplus += is_known * (chance - _USUAL_OUTLOOK)
    state.outlook = _USUAL_OUTLOOK + surplus / (state.evidence + _USUAL_TOKENS)


@inner
def catch_up(tree: Tree, tokens: Ints) -> None:
    """Take the tokens that were committed while the tree was left alone. Its speed is unknown again."""
    state = tree.state[0]
    state.speed, state.unseen, state.speed_at_s = 0, 1, math.inf
    for token in tokens:
        append(tree.ngrams, token)


@inline
def _learn(tree: Tree, node: Node, token: int) -> None:
    if node.matched:
        observe(tree.acceptance, MATCH, node.matched, claim_of_match(node.matched), node.hint == token)
    if node.claim:
        observe(tree.acceptance, FIRST, node.claim_depth, node.claim, node.tokens[0] == token)
        if node.candidates > 1 and node.tokens[0] != token:
            observe(tree.acceptance, SECOND, node.claim_depth, node.second_share, node.tokens[1] == token)
