"""Every speculating attempt's tree, and the way into the compiled code that works on them.

A call costs far more than the work on one tree, so each method covers a whole step. What the verdicts
teach is noted as they arrive, and reaches the trees in `catch_up`, before any cell is used again.
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.speculation.interface import CHOICES, Choices, Hints
from relay.speculation.ngram import LONGEST_MATCH
from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.jit import kernel
from relay.ring.attempt import Attempt
from relay.ring.guessing.auction import BIDDER, Terms, sell
from relay.ring.guessing.odds import MatchTable
from relay.ring.guessing.tree import (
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

Trees = dict[int, Tree]  # By attempt. Numba's own kind of dictionary, which only kernels may touch.
Table = NDArray[np.int64]
Records = Any  # An array of one of the types below.
LateGuesses = Sequence[tuple[int, float]]


# A window of the step, whose attempt has a root. `window` and `first_row` are its indices in the step.
_SPAN = np.dtype([(name, "i8") for name in ("attempt", "root", "start", "stop", "window", "first_row")])
_LOOK = np.dtype(
    [("attempt", "i8"), *((name, "i4") for name in ("row", "cell", "position", "hint", "matched"))]
)


class Looks(NamedTuple):
    """The rows of a step that the early head should guess after."""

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
            _pool_late_guesses(
                self._trees, cells, tokens.astype(np.int32, "C"), chances.astype(np.float32, "C")
            )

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
        records = np.empty(sum(len(window.tokens) for window in windows), _LOOK)
        count, gain, offered = _choose_looks(self._trees, self._spans(windows), row_cost, records)
        return Looks(records[:count], gain, offered)

    def draws(self, looks: Looks) -> list[Draw]:
        """Of the tokens after those rows."""
        samplings = [self.attempts[number].job.sampling for number in looks.records["attempt"].tolist()]
        return list(map(Draw, samplings, (looks.records["position"] + 1).tolist()))

    def take_choices(self, looks: Looks, choices: Choices) -> None:
        # A peer's broken states must not put a NaN in the auction's order.
        chances = np.ascontiguousarray(np.fmin(np.fmax(choices.chances, 0), 1), np.float32)
        _take_choices(self._trees, looks.records, np.array(choices.tokens, np.int32), chances)

    def count_doomed(self, windows: Sequence[Window], min_survival: float) -> list[int]:
        """For each of the windows just cut, how many guesses at its end fall short of `min_survival`."""
        counts = np.zeros(len(windows), np.int64)
        _count_doomed(self._trees, self._spans(windows), min_survival, counts)
        return list(counts.tolist())

    def _spans(self, windows: Sequence[Window]) -> Records:
        spans: list[int] = []
        first = 0
        for index, window in enumerate(windows):
            attempt = self.attempts.get(window.attempt)
            if attempt and attempt.root is not None:
                spans += window.attempt, attempt.root, window.start, attempt.cells, index, first
            first += len(window.tokens)
        return np.array(spans, np.int64).view(_SPAN)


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
            commit_token(trees[attempt], token, now_s)
    for attempt, cell, token in outcomes:
        if attempt in trees:
            tree = trees[attempt]
            observe_outcome(tree, node_at(tree, cell), token)
    for attempt, root in roots:
        plant(trees[attempt], root, now_s)


@kernel
def _pool_late_guesses(trees: Trees, roots: Table, tokens: Ints, chances: Floats) -> None:
    for number, (attempt, root) in enumerate(roots):
        pool_late_choices(node_at(trees[attempt], root), tokens[number], chances[number])


@kernel
def _choose_looks(trees: Trees, spans: Records, row_cost: float, looks: Records) -> tuple[int, float, int]:
    """Returns how many `looks` it has filled, their gain, and how many rows it had to choose from."""
    count, whole_gain, offered = 0, 0.0, 0
    for span in spans:
        tree = trees[span.attempt]
        for cell in range(max(span.root, span.start), span.stop):
            node = node_at(tree, cell)
            if not can_grow(tree, node, span.root, span.stop):
                continue
            offered += 1
            gain = node.survival * node.weight * doubt(node) - row_cost
            if gain > 0:
                look = looks[count]
                look.attempt, look.cell, look.position = span.attempt, cell, node.position
                look.row = span.first_row + cell - span.start
                look.hint, look.matched = node.hint, min(node.matched, LONGEST_MATCH)
                count, whole_gain = count + 1, whole_gain + gain
    return count, whole_gain, offered


@kernel
def _take_choices(trees: Trees, looks: Records, tokens: Ints, chances: Floats) -> None:
    for number, look in enumerate(looks):
        tree = trees[look.attempt]
        take_early_choices(tree, node_at(tree, look.cell), tokens[number], chances[number])


@kernel
def _count_doomed(trees: Trees, spans: Records, min_survival: float, counts: Table) -> None:
    for span in spans:
        tree, count = trees[span.attempt], 0
        revalue(tree, span.root, span.stop)
        for cell in range(max(span.root + 1, span.start), span.stop):
            count = count + 1 if node_at(tree, cell).survival < min_survival else 0
        counts[span.window] = count
