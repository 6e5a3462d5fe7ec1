"""The drafter's whole pass: from the first stage's output for a row to drafts at the next token.

The row's state, its token and the n-gram index's *hint* go through blocks of attention and an MLP. What comes
out are *features*, which once corrected stand in for the model's own final state, and a *boost* for the
hinted token's logit. Most of the weights are in tables, which cost nothing to run
(journal/cheaper-drafter.md). It is all one kernel, so that threads wake once.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.rowwise import add
from relay.backend.kernels.slots import Slots
from relay.backend.kernels.thread_pool import threads
from relay.backend.layers import LayerRange, kernel_rows
from relay.speculation.drafters.distilled.file import MATCH_STARTS, TOP_K, DrafterFile
from relay.speculation.drafters.distilled.kernels import parts
from relay.speculation.drafters.distilled.kernels.attention import add_attention, note
from relay.speculation.drafters.distilled.kernels.calibration import choose
from relay.speculation.drafters.distilled.kernels.correction import Correction, correct, learn
from relay.speculation.drafters.distilled.kernels.memory import Layout, clear
from relay.speculation.drafters.distilled.kernels.parts import Bank, load_bank, normed, project
from relay.speculation.drafters.distilled.kernels.readout import Columns, Readout, ReadoutInputs, top_k

_MATCH_CLASSES = np.searchsorted(MATCH_STARTS, np.arange(MATCH_STARTS[-1] + 1), "right").astype(np.int32)

ROWS_AT_ONCE = 96  # Rows go through the whole pass this many at a time, and so stay in the cache.


class _Vectors(NamedTuple):
    """The scales lift a state's smallest dimensions: of the input, and of the predicted final state."""

    input_scale: Floats
    token_gain: Floats
    state_gain: Floats
    boost: Floats
    final_scale: Floats
    output_gain: Floats


class _Tables(NamedTuple):
    """Lookup tables. The first two are indexed by a token's rank, and the others by its hint's class."""

    code: Floats
    wide: Floats  # A row to add, then a gate on the state.
    match: Floats  # A row to add, then gains for the hinted token's embedding.
    boost: Floats


class _Weights(NamedTuple):
    vectors: _Vectors
    tables: _Tables
    bank: Bank
    correction: Correction


class _Pass(NamedTuple):
    """Each field has an entry for each row. The pass fills the last three."""

    rows: Rows
    inputs: Floats
    ranks: Ints  # Of its token.
    matches: Ints  # The class of its hint's match.
    readout_inputs: ReadoutInputs
    expected: Floats  # The predicted final hidden state, normed.
    tokens: Ints
    chances: Floats


class Drafts(NamedTuple):
    tokens: Ints  # Best first.
    chances: Floats
    expected: Floats


class Network:
    def __init__(self, file: DrafterFile, layers: LayerRange) -> None:
        tensors, self._layers, self._layout = file.tensors, layers, Layout.of(layers.checkpoint.config)
        self._vectors = _Vectors(*(tensors[name] for name in _Vectors._fields))
        tables = _Tables(*(tensors[f"table.{name}"] for name in _Tables._fields))
        gains = (tensors[f"correction.{name}_gain"] for name in ("key", "draft", "error"))
        bank, self._dense = load_bank(file)
        self._weights = _Weights(self._vectors, tables, bank, Correction(self._layout, *gains))
        self._readout = Readout(layers.checkpoint, file.tokens, layers.output_rows)

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        cache, inputs = self._layers.cache.slots, self._inputs(tokens, states)
        note(self._weights.bank, self._layout, cache, kernel_rows(rows), inputs, threads())

    def skip(self, rows: Rows) -> None:
        clear(self._layers.cache.slots, kernel_rows(rows))

    def absorb(self, sequences: Ints, slots: Ints, finals: Floats) -> None:
        assert finals.shape == (len(slots), self._layers.width), finals.shape
        truths = normed(np.array(finals, np.float32, order="C"))
        sequences, slots = np.array([sequences, slots], np.int32)
        learn(self._layout, self._layers.cache.slots, sequences, slots, truths * self._vectors.final_scale)

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: tuple[Ints, Ints], draws: Sequence[Draw]
    ) -> Drafts:
        readout, matches, listed = (
            self._readout,
            _MATCH_CLASSES.take(hints[1], mode="clip"),
            (len(tokens), TOP_K),
        )
        inputs, readout_inputs = (
            self._inputs(tokens, states),
            readout.readout_inputs(hints[0] * (matches > 0), draws),
        )
        outputs = np.empty_like(inputs), np.empty(listed, np.int32), np.empty(listed, np.float32)
        work = _Pass(
            kernel_rows(rows), inputs, readout.columns.ranks[tokens], matches, readout_inputs, *outputs
        )
        _draft(self._weights, readout.columns, self._layers.cache.slots, work, threads())
        return Drafts(work.tokens, work.chances, work.expected)

    def _inputs(self, tokens: Ints, states: Floats) -> Floats:
        assert states.shape == (len(tokens), self._layers.width), states.shape
        return _inputs(self._vectors, np.array(states, np.float32, order="C"), self._readout.rows(tokens))


@kernel
def _inputs(vectors: _Vectors, states: Floats, token_rows: Floats) -> Floats:
    x, tokens = normed(states), normed(token_rows)
    for row in range(len(x)):
        for at in range(x.shape[1]):
            x[row, at] = x[row, at] * vectors.input_scale[at] + tokens[row, at] * vectors.token_gain[at]
    return x


@kernel
def _draft(weights: _Weights, columns: Columns, cache: Slots, work: _Pass, threads: int) -> None:
    bank, vectors = weights.bank, weights.vectors
    for first in range(0, len(work.inputs), ROWS_AT_ONCE):
        some = slice(first, first + ROWS_AT_ONCE)
        rows = Rows(work.rows.sequences[some], work.rows.slots[some], work.rows.parent_offsets[some])
        x, matches = work.inputs[some], work.matches[some]
        _blend(weights, work.ranks[some], matches, work.readout_inputs.hinted_rows[some], x)
        for block in range(parts.BLOCKS, len(bank.matrices), parts.BLOCK_MATRICES):
            add_attention(bank, block, cache, rows, x, threads)
            _add_mlp(bank, block + parts.UP, x, threads)
        features, expected = normed(x), work.expected[some]
        boosts = _boosts(weights, matches, features)
        correct(weights.correction, bank, cache, rows, features, threads)
        for row in range(len(x)):
            for at in range(x.shape[1]):
                expected[row, at] = features[row, at] * vectors.output_gain[at] / vectors.final_scale[at]
        listed, signals = top_k(columns, work.readout_inputs, first, expected, boosts, threads)
        choose(bank, expected, listed, signals, work.tokens[some], work.chances[some])


@kernel
def _blend(weights: _Weights, ranks: Ints, matches: Ints, hinted_rows: Floats, x: Floats) -> None:
    tables, hints, width = weights.tables, normed(hinted_rows), x.shape[1]
    codes = project(weights.bank, parts.WIDEN, tables.code[np.minimum(ranks, len(tables.code) - 1)], 1)
    for row in range(len(x)):
        wide, match = min(ranks[row], len(tables.wide) - 1), matches[row]
        for at in range(width):
            x[row, at] *= weights.vectors.state_gain[at] + tables.wide[wide, width + at]
            x[row, at] += codes[row, at] + tables.wide[wide, at] + tables.match[match, at]
            x[row, at] += hints[row, at] * tables.match[match, width + at]


@kernel
def _add_mlp(bank: Bank, up: int, x: Floats, threads: int) -> None:
    hidden = project(bank, up, normed(x), threads)
    for row in range(len(hidden)):
        for at in range(hidden.shape[1]):
            hidden[row, at] *= max(hidden[row, at], np.float32(0))
    add(x, project(bank, up + 1, hidden, threads))


@kernel
def _boosts(weights: _Weights, matches: Ints, features: Floats) -> Floats:
    """How many logits each row's hinted token gains: zero if it has none."""
    boosts = np.zeros(len(features), np.float32)
    for row, match in enumerate(matches):
        if match > 0:
            boosts[row] = weights.tables.boost[match, 0] + (features[row] * weights.vectors.boost).sum()
    return boosts
