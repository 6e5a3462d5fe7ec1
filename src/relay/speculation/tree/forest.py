"""The draft trees of all speculating sequences: the Python interface to the compiled code in `nodes`.

A call into compiled code costs far more than the work on one tree, so each method covers a whole step or a
whole message. A step calls `begin_step`, one of the two `grow` methods, `drafts` and `queries`. The drafter's
answers come back through `take_candidates`, and verdicts through `commit`.
A step with no speculation calls only `rest`.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from relay.backend.interface import Draw, Floats, Ints, Sampling
from relay.backend.kernels.jit import brief
from relay.grammar.constraint import Constraint, Constraints
from relay.speculation.interface import Candidates
from relay.speculation.tree import nodes
from relay.speculation.tree.acceptance import MatchTable
from relay.speculation.tree.grammar_guide import GrammarGuide
from relay.speculation.tree.layout import Layouts
from relay.speculation.tree.nodes import (
    SequenceInfo,
    Tree,
    Trees,
    catch_up,
    commit,
    depth,
    node_at,
    plant,
    take_candidates,
)
from relay.speculation.tree.queries import QUERY, Queries, Records, choose_queries
from relay.speculation.tree.selection import Terms, greatest_boost, grow_best_first, grow_chains, usual_speed
from relay.speculation.tree.weights import Owner, draft_weights

MAX_QUERIES = 4096
_REVIEWED_FROM = 4  # Times the price. A less likely draft seldom has a child before the drafter has run.

Table = NDArray[np.int64]


class Drafts(Struct, frozen=True, gc=False):
    """What one step adds to one tree, in consecutive slots."""

    start: int = 0  # The slot of tokens[0]...
    position: int = 0  # ...and its position.
    tokens: Sequence[int] = ()
    parent_offsets: Sequence[int] = ()  # From each slot to its parent's.


class Outcome(Struct, frozen=True, gc=False):
    """What a committed token did to its tree."""

    slot: int | None = None  # The slot of the accepted draft, now the root. None if no draft matched.
    drafted: bool = False  # There was a draft at its position, right or wrong.


class _Weight(NamedTuple):
    owner: Owner
    in_tree: NDArray[np.float64]  # A writable view.


class Forest:
    """Trees are keyed by sequence number. A sequence that was never added simply has no drafts."""

    def __init__(self, constraints: Constraints | None = None) -> None:
        """`constraints` are needed if any sequence has a grammar."""
        self._constraints = constraints
        self._limits: dict[int, Table] = {}  # Writable views of each tree's `limit_slots`...
        self._outlooks: dict[int, NDArray[np.float64]] = {}  # ...of its `outlook`...
        self._savings: dict[int, NDArray[np.float64]] = {}  # ...and of its `saved_s`.
        self._missed: dict[int, list[int]] | None = None  # The tokens since the trees were left alone.
        self._guides: dict[int, GrammarGuide] = {}
        self._samplings: dict[int, Sampling] = {}
        self._weights: dict[int, _Weight] = {}
        self.mean_weight = 0.0
        self._matches, self._layouts = MatchTable(), Layouts()
        self._trees: Any = None  # `Trees`, once Numba has learned their type from the first.

    def __len__(self) -> int:
        return len(self._samplings)

    def __contains__(self, sequence: object) -> bool:
        return sequence in self._samplings

    @property
    def sequences(self) -> Container[int]:
        """A live view, which is quicker to ask than the forest is."""
        return self._samplings.keys()

    def _reweigh(self) -> None:
        weights = draft_weights([each.owner for each in self._weights.values()])
        for each, weight in zip(self._weights.values(), weights, strict=True):
            each.in_tree[0] = weight
        self.mean_weight = sum(weights) / max(len(weights), 1)

    def newest_but(self, sequence: int | None) -> int:
        """The newest other sequence, or this one if it is alone."""
        return max(self._samplings, key=lambda each: (each != sequence, each))

    def take_drafter_record(self) -> list[int]:
        """How often the drafter's first choice has been right since the last call, and how often tested."""
        record: list[int] = self._matches.totals.tolist()
        self._matches.totals[:] = 0
        return record

    def add(self, sequence: int, info: SequenceInfo) -> None:
        tree = nodes.make_tree(info, self._matches.for_request(info.sampling))
        if self._trees is None:
            self._trees = _make_trees(sequence, tree)
        _put(self._trees, sequence, tree)
        self._samplings[sequence], self._limits[sequence] = info.sampling, tree.state["limit_slots"]
        self._savings[sequence], self._outlooks[sequence] = tree.state["saved_s"], tree.state["outlook"]
        self._weights[sequence] = _Weight(Owner(info.tenant, info.weight), tree.state["weight"])
        self._reweigh()
        if (grammar := info.sampling.grammar) is not None:
            assert self._constraints
            constraint = Constraint(self._constraints, info.tenant, grammar, info.prompt_length)
            self._guides[sequence] = GrammarGuide(tree, constraint, info.text, self._layouts)

    def constraint_of(self, sequence: int) -> Constraint | None:
        return guide.constraint if (guide := self._guides.get(sequence)) else None

    def remove(self, sequence: int) -> None:
        if self._samplings.pop(sequence, None):
            _remove(self._trees, sequence)
            self._guides.pop(sequence, None)
            del self._limits[sequence], self._savings[sequence], self._outlooks[sequence]
            del self._weights[sequence]
            self._reweigh()
            if self._missed:
                self._missed.pop(sequence, None)

    def take_saved_s(self, sequence: int) -> float:
        """The time that the sequence's right drafts have saved it since the last call."""
        if (savings := self._savings.get(sequence)) is None:
            return 0.0
        saved_s, savings[0] = savings.item(), 0
        return saved_s

    def outlook(self, sequence: int) -> float:
        """How well the sequence's recent tokens could be guessed, from zero to one."""
        return self._outlooks[sequence].item() if sequence in self._outlooks else 0.0

    def rest(self) -> None:
        """Once the rows in flight are back, leave the trees alone until the next `begin_step`."""
        if self._missed is None and not _has_roots(self._trees):
            self._missed = {}

    def limit(self, sequence: int, slots: int) -> None:
        """Keep the sequence's drafts below this slot, the end of its grant of KV cache."""
        if sequence in self:
            self._limits[sequence][0] = slots

    def let_catch_up(self, sequence: int, is_catching_up: bool) -> None:
        """Say whether the sequence's drafts are spared the slowdown guard's charge."""
        if sequence in self:
            _let_catch_up(self._trees, sequence, is_catching_up)

    def uproot(self, sequence: int) -> None:
        """Forget the sequence's rows in flight, which a rebuild has abandoned."""
        if sequence in self:
            _uproot(self._trees, sequence)

    def commit(self, tokens: Sequence[tuple[int, int]], now_s: float) -> list[Outcome]:
        """Move each tree's root along verified tokens, given in order as `(sequence, token)`."""
        if self._missed is not None:
            for sequence, token in tokens:
                if sequence in self._samplings:
                    self._missed.setdefault(sequence, []).append(token)
        if not self or not tokens or self._missed is not None:
            return [Outcome()] * len(tokens)
        outcomes = _commit(self._trees, _table(tokens), float(now_s)).tolist()
        return [Outcome(slot if accepted else None, bool(drafted)) for accepted, slot, drafted in outcomes]

    def begin_step(self, roots: Mapping[int, int], now_s: float) -> None:
        """Start a new tree for each sequence in `roots`, whose newest committed token leaves in this step."""
        missed, self._missed = self._missed or {}, None
        for sequence, tokens in missed.items():
            _catch_up(self._trees, sequence, np.array(tokens, np.int32))
        _begin_step(self._trees, _table(roots.items()), float(now_s))
        for sequence in self._guides.keys() & roots.keys():
            self._guides[sequence].plant()

    def usual_speed(self, mean_speed: float, now_s: float) -> float:
        return usual_speed(self._trees, mean_speed, now_s)

    def least_price(self, terms: Terms) -> float:
        """The price as the slowest stream sees it, which has the largest fairness boost."""
        return terms.price / greatest_boost(self._trees, terms)

    def grow_best_first(self, terms: Terms) -> int:
        room = grow_best_first(self._trees, terms)
        self._check_fresh(_REVIEWED_FROM * terms.price * terms.has_drafter)
        return room

    def grow_chains(self, length: int, room: int, now_s: float) -> None:
        grow_chains(self._trees, length, room, float(now_s))
        self._check_fresh(least_survival=0)

    def _check_fresh(self, least_survival: float) -> None:
        for guide in self._guides.values():
            guide.check_fresh(least_survival)

    def drafts(self) -> dict[int, Drafts]:
        """The drafts that this step has added, by sequence."""
        spans, rows = _fresh_drafts(self._trees)
        (tokens, parent_offsets), first, drafts = rows.tolist(), 0, {}
        for sequence, start, position, count in spans.tolist():
            own, first = slice(first, first + count), first + count
            drafts[sequence] = Drafts(start, position, tokens[own], parent_offsets[own])
        return drafts

    def queries(
        self, terms: Terms, row_cost: float, least_gain: float = 0.0, only: int | None = None
    ) -> Queries:
        """The rows after which running the drafter is expected to gain more than `row_cost` tokens.

        A row is left out if even a certain draft after it would gain less than `least_gain`. With `only`,
        all are but that sequence's first.
        """
        records = np.empty(MAX_QUERIES, QUERY)
        count, gain, offered = choose_queries(self._trees, terms, float(row_cost), least_gain, records)
        records = records[:count]
        records = records if only is None else records[records["sequence"] == only][:1]
        samplings = [self._samplings[sequence] for sequence in records["sequence"].tolist()]
        draws = list(map(Draw, samplings, (records["position"] + 1).tolist()))
        for number, sequence in enumerate(records["sequence"].tolist() if self._guides else ()):
            if guide := self._guides.get(sequence):
                draws[number] = guide.constrained(draws[number], int(records["slot"][number]))
        return Queries(records, draws, gain, offered)

    def drafts_down_to(self, queries: Queries) -> list[list[int]]:
        """For each query, the drafts from its tree's root down to its row."""
        tokens, depths = _drafts_down_to(self._trees, queries.records)
        return [row[:count] for row, count in zip(tokens.tolist(), depths.tolist(), strict=True)]

    def take_candidates(self, queries: Queries, candidates: Candidates) -> None:
        """Store the drafter's answers to `queries`. No token may have been committed in between."""
        tokens = np.array(candidates.tokens, np.int32)
        _take_candidates(self._trees, queries.records, tokens, _probabilities(candidates.probabilities))
        if self._guides:
            for sequence, slot in zip(queries.sequences, queries.slots.tolist(), strict=True):
                if guide := self._guides.get(sequence):
                    guide.steer(slot)


def _table(pairs: Iterable[tuple[int, int]]) -> Table:
    return np.fromiter(chain.from_iterable(pairs), np.int64).reshape(-1, 2)


def _probabilities(probabilities: Floats) -> Floats:
    """A peer's broken states must not put a NaN in the candidates' order."""
    return np.ascontiguousarray(np.fmin(np.fmax(probabilities, 0), 1), np.float32)


@brief
def _make_trees(sequence: int, tree: Tree) -> Trees:
    return {sequence: tree}


@brief
def _put(trees: Trees, sequence: int, tree: Tree) -> None:
    trees[sequence] = tree


@brief
def _remove(trees: Trees, sequence: int) -> None:
    del trees[sequence]


@brief
def _let_catch_up(trees: Trees, sequence: int, is_catching_up: bool) -> None:
    trees[sequence].state[0].is_catching_up = is_catching_up


@brief
def _uproot(trees: Trees, sequence: int) -> None:
    trees[sequence].state[0].has_root = False


@brief
def _has_roots(trees: Trees) -> bool:
    roots = 0
    for tree in trees.values():
        roots += tree.state[0].has_root
    return roots > 0


@brief
def _catch_up(trees: Trees, sequence: int, tokens: Ints) -> None:
    catch_up(trees[sequence], tokens)


@brief
def _commit(trees: Trees, tokens: Table, now_s: float) -> Table:
    """For each token: whether a draft matched it, that draft's slot, and whether it had any draft."""
    outcomes = np.zeros((len(tokens), 3), np.int64)
    for number, (sequence, token) in enumerate(tokens):
        if sequence in trees:
            tree = trees[sequence]
            outcomes[number, 2] = commit(tree, token, now_s)
            outcomes[number, 0], outcomes[number, 1] = tree.state[0].has_root, tree.state[0].root
    return outcomes


@brief
def _begin_step(trees: Trees, roots: Table, now_s: float) -> None:
    for tree in trees.values():
        tree.state[0].fresh = tree.state[0].stop
    for sequence, root in roots:
        if sequence in trees:
            plant(trees[sequence], root, now_s)


@brief
def _fresh_drafts(trees: Trees) -> tuple[Table, Table]:
    """For each tree that has grown: its sequence, start, position and count. Then all the new rows."""
    spans, grown = np.empty((len(trees), 4), np.int64), 0
    for sequence, tree in trees.items():
        state = tree.state[0]
        start = max(state.fresh, state.root + 1)
        if state.has_root and start < state.stop:
            span = spans[grown]
            span[0], span[1] = sequence, start
            span[2], span[3] = node_at(tree, start).position, state.stop - start
            grown += 1
    rows, row = np.empty((2, spans[:grown, 3].sum()), np.int64), 0
    for sequence, start, _, count in spans[:grown]:
        tree = trees[sequence]
        for slot in range(start, start + count):
            node = node_at(tree, slot)
            rows[0, row], rows[1, row] = node.token, slot - node.parent
            row += 1
    return spans[:grown], rows


@brief
def _take_candidates(trees: Trees, queries: Records, tokens: Ints, probabilities: Floats) -> None:
    for number, query in enumerate(queries):
        tree = trees[query.sequence]
        take_candidates(tree, node_at(tree, query.slot), tokens[number], probabilities[number])


@brief
def _drafts_down_to(trees: Trees, queries: Records) -> tuple[Ints, Ints]:
    depths = np.zeros(len(queries), np.int32)
    for row, query in enumerate(queries):
        tree = trees[query.sequence]
        depths[row] = depth(tree, node_at(tree, query.slot))
    tokens = np.zeros((len(queries), depths.max() if len(queries) else 0), np.int32)
    for row, query in enumerate(queries):
        tree = trees[query.sequence]
        node = node_at(tree, query.slot)
        for level in range(depths[row] - 1, -1, -1):
            tokens[row, level] = node.token
            node = node_at(tree, node.parent)
    return tokens, depths
