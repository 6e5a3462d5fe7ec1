"""Every speculating sequence's tree, and the way into the compiled code that works on them.

A call costs far more than the work on one tree, so each method covers a whole step. What the verdicts
teach is noted as they arrive, and reaches the trees in `catch_up`, before any slot is used again.
"""

from collections import abc
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.jit import kernel
from relay.ring.drafting.auction import BIDDER, Terms, sell
from relay.ring.drafting.odds import MatchTable
from relay.ring.drafting.tree import (
    Tree,
    can_grow,
    commit_token,
    doubt,
    make_tree,
    node_at,
    observe_outcome,
    plant,
    pool_late_choices,
    revalue,
    take_early_choices,
)
from relay.ring.messages import Window
from relay.ring.sequence import Sequence
from relay.speculation.interface import CHOICES, Choices, Hints
from relay.speculation.ngram import LONGEST_MATCH

Trees = dict[int, Tree]  # By sequence. Numba's own kind of dictionary, which only kernels may touch.
Table = NDArray[np.int64]
Records = Any  # An array of one of the types below.
LateDrafts = abc.Sequence[tuple[int, float]]


# A window of the step, whose sequence has a root. `window` and `first_row` are its indices in the step.
_SPAN = np.dtype([(name, "i8") for name in ("sequence", "root", "start", "stop", "window", "first_row")])
_LOOK = np.dtype(
    [("sequence", "i8"), *((name, "i4") for name in ("row", "slot", "position", "hint", "matched"))]
)


class Looks(NamedTuple):
    """The rows of a step that the early head should draft after."""

    records: Records
    gain: float  # In tokens, beyond the cost of these rows.
    offered: int  # How many rows it could have looked at.

    @property
    def rows(self) -> Ints:
        return np.array(self.records["row"])

    @property
    def hints(self) -> Hints:
        return Hints(np.array(self.records["hint"]), np.array(self.records["matched"]))


class Forest:
    def __init__(self) -> None:
        self.sequences: dict[int, Sequence] = {}
        self._matches = MatchTable()
        self._trees: Any = None  # `Trees`, once Numba has learned their type from the first.
        self._tokens: list[int] = []  # Sequence and token, for each that has been committed...
        self._outcomes: list[int] = []  # ...and sequence, slot and token, if it followed a row in flight.
        self._late_drafts: dict[Sequence, LateDrafts] = {}

    def add(self, sequence: Sequence) -> None:
        tree = make_tree(sequence, self._matches.for_request(sequence.job.sampling))
        if self._trees is None:
            self._trees = _make_trees(sequence.number, tree)
        _put(self._trees, sequence.number, tree)
        self.sequences[sequence.number] = sequence

    def remove(self, sequence: Sequence) -> None:
        if self.sequences.pop(sequence.number, None):
            _remove(self._trees, sequence.number)
            self._late_drafts.pop(sequence, None)

    def note_token(self, sequence: Sequence, token: int) -> None:
        """Call with each true token, before it is committed."""
        if sequence.number in self.sequences:
            self._tokens += sequence.number, token
            if sequence.root is not None:
                self._outcomes += sequence.number, sequence.root, token

    def note_late_drafts(self, sequence: Sequence, drafts: LateDrafts) -> None:
        """The tail's, at the token after the committed text."""
        if drafts and sequence.number in self.sequences:
            self._late_drafts[sequence] = drafts
        else:
            self._late_drafts.pop(sequence, None)

    def catch_up(self, taken: Iterable[Sequence], now_s: float) -> None:
        """Apply what has been noted, and plant the roots that have just been `taken` into windows."""
        roots = [(a.number, a.root) for a in taken if a.root is not None and a.number in self.sequences]
        if self._trees is not None and (roots or self._tokens):
            _catch_up(
                self._trees, _table(self._tokens, 2), _table(self._outcomes, 3), _table(roots, 2), now_s
            )
            self._tokens, self._outcomes = [], []
        if rooted := [sequence for sequence in self._late_drafts if sequence.root is not None]:
            drafts = [_padded(self._late_drafts.pop(sequence)) for sequence in rooted]
            tokens, chances = np.array(drafts).transpose(2, 0, 1)
            slots = _table([(sequence.number, sequence.root) for sequence in rooted], 2)
            _pool_late_drafts(
                self._trees, slots, tokens.astype(np.int32, "C"), chances.astype(np.float32, "C")
            )

    def grow(self, terms: Terms, taken: dict[Sequence, None]) -> None:
        """Put the drafts that are worth the price into the next windows, and their sequences into `taken`."""
        if not (rooted := [sequence for sequence in self.sequences.values() if sequence.root is not None]):
            return
        tenants: dict[str, int] = {}
        bidders = [
            (a.number, tenants.setdefault(a.job.tenant, len(tenants)), a.root, a.window_start, a.slots)
            for a in rooted
        ]
        for bidder, parent, token in sell(self._trees, np.array(bidders, BIDDER), terms).tolist():
            rooted[bidder].add_draft(parent, token)
            taken[rooted[bidder]] = None

    def choose_looks(self, windows: abc.Sequence[Window], row_cost: float) -> Looks:
        """Of the rows of the windows just cut, those whose doubt is worth `row_cost` tokens to settle."""
        records = np.empty(sum(len(window.tokens) for window in windows), _LOOK)
        count, gain, offered = _choose_looks(self._trees, self._spans(windows), row_cost, records)
        return Looks(records[:count], gain, offered)

    def draws(self, looks: Looks) -> list[Draw]:
        """Of the tokens after those rows."""
        samplings = [self.sequences[number].job.sampling for number in looks.records["sequence"].tolist()]
        return list(map(Draw, samplings, (looks.records["position"] + 1).tolist()))

    def take_choices(self, looks: Looks, choices: Choices) -> None:
        # A peer's broken states must not put a NaN in the auction's order.
        chances = np.ascontiguousarray(np.fmin(np.fmax(choices.chances, 0), 1), np.float32)
        _take_choices(self._trees, looks.records, np.array(choices.tokens, np.int32), chances)

    def count_doomed(self, windows: abc.Sequence[Window], min_survival: float) -> list[int]:
        """For each of the windows just cut, how many drafts at its end fall short of `min_survival`."""
        counts = np.zeros(len(windows), np.int64)
        _count_doomed(self._trees, self._spans(windows), min_survival, counts)
        return list(counts.tolist())

    def _spans(self, windows: abc.Sequence[Window]) -> Records:
        spans: list[int] = []
        first = 0
        for index, window in enumerate(windows):
            sequence = self.sequences.get(window.sequence)
            if sequence and sequence.root is not None:
                spans += window.sequence, sequence.root, window.start, sequence.slots, index, first
            first += len(window.tokens)
        return np.array(spans, np.int64).view(_SPAN)


def _table(values: abc.Sequence[Any], columns: int) -> Table:
    return np.array(values, np.int64).reshape(-1, columns)


def _padded(drafts: LateDrafts) -> LateDrafts:
    return [*drafts, *[(0, 0.0)] * CHOICES][: CHOICES - 1]  # One place is the n-gram's.


@kernel
def _make_trees(sequence: int, tree: Tree) -> Trees:
    return {sequence: tree}


@kernel
def _put(trees: Trees, sequence: int, tree: Tree) -> None:
    trees[sequence] = tree


@kernel
def _remove(trees: Trees, sequence: int) -> None:
    del trees[sequence]


@kernel
def _catch_up(trees: Trees, tokens: Table, outcomes: Table, roots: Table, now_s: float) -> None:
    for sequence, token in tokens:
        if sequence in trees:
            commit_token(trees[sequence], token, now_s)
    for sequence, slot, token in outcomes:
        if sequence in trees:
            tree = trees[sequence]
            observe_outcome(tree, node_at(tree, slot), token)
    for sequence, root in roots:
        plant(trees[sequence], root, now_s)


@kernel
def _pool_late_drafts(trees: Trees, roots: Table, tokens: Ints, chances: Floats) -> None:
    for number, (sequence, root) in enumerate(roots):
        pool_late_choices(node_at(trees[sequence], root), tokens[number], chances[number])


@kernel
def _choose_looks(trees: Trees, spans: Records, row_cost: float, looks: Records) -> tuple[int, float, int]:
    """Returns how many `looks` it has filled, their gain, and how many rows it had to choose from."""
    count, whole_gain, offered = 0, 0.0, 0
    for span in spans:
        tree = trees[span.sequence]
        for slot in range(max(span.root, span.start), span.stop):
            node = node_at(tree, slot)
            if not can_grow(tree, node, span.root, span.stop):
                continue
            offered += 1
            gain = node.survival * node.weight * doubt(node) - row_cost
            if gain > 0:
                look = looks[count]
                look.sequence, look.slot, look.position = span.sequence, slot, node.position
                look.row = span.first_row + slot - span.start
                look.hint, look.matched = node.hint, min(node.matched, LONGEST_MATCH)
                count, whole_gain = count + 1, whole_gain + gain
    return count, whole_gain, offered


@kernel
def _take_choices(trees: Trees, looks: Records, tokens: Ints, chances: Floats) -> None:
    for number, look in enumerate(looks):
        tree = trees[look.sequence]
        take_early_choices(tree, node_at(tree, look.slot), tokens[number], chances[number])


@kernel
def _count_doomed(trees: Trees, spans: Records, min_survival: float, counts: Table) -> None:
    for span in spans:
        tree, count = trees[span.sequence], 0
        revalue(tree, span.root, span.stop)
        for slot in range(max(span.root + 1, span.start), span.stop):
            count = count + 1 if node_at(tree, slot).survival < min_survival else 0
        counts[span.window] = count
