"""Every speculating attempt's tree, and the way into the compiled code that works on them.

A call costs far more than the work on one tree, so each method covers a whole step. What the verdicts
teach is noted as they arrive, and reaches the trees in `catch_up`, before any cell is used again.
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.guess.interface import CHOICES, Choices, Hints
from relay.guess.ngram import LONGEST_MATCH
from relay.model.interface import Floats, Ints
from relay.model.kernels.jit import kernel
from relay.ring.attempt import Attempt
from relay.ring.guessing.auction import BIDDER, Terms, sell
from relay.ring.guessing.odds import MatchTable
from relay.ring.guessing.tree import (
    Tree,
    can_grow,
    doubt,
    learn,
    make_tree,
    node_at,
    plant,
    pool_late_choices,
    revalue,
    score,
    take_early_choices,
)
from relay.ring.messages import Window

Trees = dict[int, Tree]  # By attempt. Numba's own kind of dictionary, which only kernels may touch.
Table = NDArray[np.int64]
LateGuesses = Sequence[tuple[int, float]]


class Looks(NamedTuple):
    """The rows of a step that the early head should guess after, a column each."""

    indices: Ints  # In the step.
    attempts: Table
    cells: Ints
    positions: Ints
    hints: Hints
    gain: float  # In tokens, beyond the cost of these rows.
    offered: int  # How many rows it could have looked at.


class Forest:
    def __init__(self) -> None:
        self.attempts: dict[int, Attempt] = {}
        self._matches = MatchTable()
        self._trees: Any = None  # `Trees`, once Numba has learned their type from the first.
        self._tokens: list[int] = []  # Attempt and token, for each that has been committed...
        self._outcomes: list[int] = []  # ...and attempt, cell and token, if it followed a row in flight.
        self._late_guesses: dict[Attempt, LateGuesses] = {}

    def add(self, attempt: Attempt) -> None:
        tree = make_tree(attempt, self._matches.for_request(attempt.job.sampling))
        if self._trees is None:
            self._trees = _make_trees(attempt.number, tree)
        _put(self._trees, attempt.number, tree)
        self.attempts[attempt.number] = attempt

    def remove(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.number, None):
            _remove(self._trees, attempt.number)
            self._late_guesses.pop(attempt, None)

    def note_token(self, attempt: Attempt, token: int) -> None:
        """Call with each true token, before it is committed."""
        if attempt.number in self.attempts:
            self._tokens += attempt.number, token
            if attempt.root is not None:
                self._outcomes += attempt.number, attempt.root, token

    def note_late_guesses(self, attempt: Attempt, guesses: LateGuesses) -> None:
        """The tail's, at the token after the committed text."""
        if guesses and attempt.number in self.attempts:
            self._late_guesses[attempt] = guesses
        else:
            self._late_guesses.pop(attempt, None)

    def catch_up(self, taken: Iterable[Attempt], now_s: float) -> None:
        """Apply what has been noted, and plant the roots that have just been `taken` into windows."""
        roots = [(a.number, a.root) for a in taken if a.root is not None and a.number in self.attempts]
        if self._trees is not None and (roots or self._tokens):
            _catch_up(
                self._trees, _table(self._tokens, 2), _table(self._outcomes, 3), _table(roots, 2), now_s
            )
            self._tokens, self._outcomes = [], []
        if rooted := [attempt for attempt in self._late_guesses if attempt.root is not None]:
            guesses = [_padded(self._late_guesses.pop(attempt)) for attempt in rooted]
            tokens, chances = np.array(guesses).transpose(2, 0, 1)
            cells = _table([(attempt.number, attempt.root) for attempt in rooted], 2)
            _pool(self._trees, cells, tokens.astype(np.int32, "C"), chances.astype(np.float32, "C"))

    def grow(self, terms: Terms, taken: dict[Attempt, None]) -> None:
        """Put the guesses that are worth the price into the next windows, and their attempts into `taken`."""
        if not (rooted := [attempt for attempt in self.attempts.values() if attempt.root is not None]):
            return
        tenants: dict[str, int] = {}
        bidders = [
            (a.number, tenants.setdefault(a.job.tenant, len(tenants)), a.root, a.window_start, a.cells)
            for a in rooted
        ]
        for bidder, parent, token in sell(self._trees, np.array(bidders, BIDDER), terms).tolist():
            rooted[bidder].add_guess(parent, token)
            taken[rooted[bidder]] = None

    def choose_looks(self, windows: Sequence[Window], row_cost: float) -> Looks:
        """Of the rows of the windows just cut, those whose doubt is worth `row_cost` tokens to settle."""
        found, gain, offered = _choose_looks(self._trees, self._spans(windows), row_cost)
        indices, cells, positions, hinted, matched = found[1:].astype(np.int32)
        return Looks(indices, found[0].copy(), cells, positions, Hints(hinted, matched), gain, offered)

    def take_choices(self, looks: Looks, choices: Choices) -> None:
        # A peer's broken states must not put a NaN in the auction's order.
        chances = np.ascontiguousarray(np.fmin(np.fmax(choices.chances, 0), 1), np.float32)
        _take_choices(self._trees, looks.attempts, looks.cells, np.array(choices.tokens, np.int32), chances)

    def count_doomed(self, windows: Sequence[Window], least_survival: float) -> list[int]:
        """For each of the windows just cut, how many guesses at its end fall short of `least_survival`."""
        counts = np.zeros(len(windows), np.int64)
        _count_doomed(self._trees, self._spans(windows), least_survival, counts)
        return list(counts.tolist())

    def _spans(self, windows: Sequence[Window]) -> Table:
        """For each window with a tree: its attempt, root, start and stop; its index, and its first row's."""
        spans: list[int] = []
        first = 0
        for index, window in enumerate(windows):
            attempt = self.attempts.get(window.attempt)
            if attempt and attempt.root is not None:
                spans += window.attempt, attempt.root, window.start, attempt.cells, index, first
            first += len(window.tokens)
        return _table(spans, 6)


def _table(values: Sequence[Any], columns: int) -> Table:
    return np.array(values, np.int64).reshape(-1, columns)


def _padded(guesses: LateGuesses) -> LateGuesses:
    return [*guesses, *[(0, 0.0)] * CHOICES][: CHOICES - 1]  # One place is the n-gram's.


@kernel
def _make_trees(attempt: int, tree: Tree) -> Trees:
    return {attempt: tree}


@kernel
def _put(trees: Trees, attempt: int, tree: Tree) -> None:
    trees[attempt] = tree


@kernel
def _remove(trees: Trees, attempt: int) -> None:
    del trees[attempt]


@kernel
def _catch_up(trees: Trees, tokens: Table, outcomes: Table, roots: Table, now_s: float) -> None:
    for attempt, token in tokens:
        if attempt in trees:
            learn(trees[attempt], token, now_s)
    for attempt, cell, token in outcomes:
        if attempt in trees:
            tree = trees[attempt]
            score(tree, node_at(tree, cell), token)
    for attempt, root in roots:
        plant(trees[attempt], root, now_s)


@kernel
def _pool(trees: Trees, roots: Table, tokens: Ints, chances: Floats) -> None:
    for number, (attempt, root) in enumerate(roots):
        pool_late_choices(node_at(trees[attempt], root), tokens[number], chances[number])


@kernel
def _choose_looks(trees: Trees, spans: Table, row_cost: float) -> tuple[Table, float, int]:
    found = np.empty((6, (spans[:, 3] - spans[:, 2]).sum()), np.int64)
    count, whole_gain, offered = 0, 0.0, 0
    for attempt, root, start, stop, _, first in spans:
        tree = trees[attempt]
        for cell in range(max(root, start), stop):
            node = node_at(tree, cell)
            if not can_grow(tree, node, root, stop):
                continue
            offered += 1
            gain = node.survival * node.weight * doubt(node) - row_cost
            if gain > 0:
                found[0, count], found[1, count], found[2, count] = attempt, first + cell - start, cell
                found[3, count], found[4, count] = node.position, node.hint
                found[5, count] = min(node.matched, LONGEST_MATCH)
                count, whole_gain = count + 1, whole_gain + gain
    return found[:, :count], whole_gain, offered


@kernel
def _take_choices(trees: Trees, attempts: Table, cells: Ints, tokens: Ints, chances: Floats) -> None:
    for look, attempt in enumerate(attempts):
        tree = trees[attempt]
        take_early_choices(tree, node_at(tree, cells[look]), tokens[look], chances[look])


@kernel
def _count_doomed(trees: Trees, spans: Table, least_survival: float, counts: Table) -> None:
    for attempt, root, start, stop, index, _ in spans:
        tree = trees[attempt]
        revalue(tree, root, stop)
        for cell in range(max(root + 1, start), stop):
            counts[index] = counts[index] + 1 if node_at(tree, cell).survival < least_survival else 0
