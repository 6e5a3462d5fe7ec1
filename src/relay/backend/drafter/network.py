"""The drafter's whole pass: from the first stage's output for a row to drafts at the next token.

The row's state, its token and the n-gram index's *hint* go through blocks of attention and an MLP. What comes
out are *features*, which once corrected stand in for the model's own final state, and a *boost* for the
hinted token's logit. Most of the weights are in tables, which cost nothing to run
(journal/cheaper-drafter.md).
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.drafter.attention import Attention, add_attention, note
from relay.backend.drafter.calibration import Calibration, choose
from relay.backend.drafter.correction import Correction, correct, learn
from relay.backend.drafter.memory import Layout, clear
from relay.backend.drafter.parts import Linear, normed, project
from relay.backend.drafter.readout import Readout
from relay.backend.feedback import decode_feedback
from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.rowwise import add
from relay.backend.kernels.slots import Slots
from relay.backend.kernels.thread_pool import threads
from relay.backend.layers import LayerRange, kernel_rows
from relay.model.drafter import MATCH_STARTS, DrafterFile, Tensors

_MATCH_CLASSES = np.searchsorted(MATCH_STARTS, np.arange(MATCH_STARTS[-1] + 1), "right").astype(np.int32)


class _Block(NamedTuple):
    attention: Attention
    up: Linear
    down: Linear

    @staticmethod
    def load(tensors: Tensors, number: int) -> "_Block":
        query, gate, out, up, down = (
            Linear.load(tensors, f"block{number}.{name}") for name in ("query", "gate", "out", "up", "down")
        )
        return _Block(Attention(query, gate, out), up, down)


class _Vectors(NamedTuple):
    """The scales lift a state's smallest columns, as it comes in and as it is expected."""

    input_scale: Floats
    token_gain: Floats
    state_gain: Floats
    boost: Floats
    final_scale: Floats
    output_gain: Floats


class _Tables(NamedTuple):
    """The first two go by a token's rank, and the others by the class of its hint's match."""

    code: Floats
    wide: Floats  # A row to add, then a gate on the state.
    match: Floats  # A row to add, then gains for the hinted token's embedding.
    boost: Floats


class Network:
    def __init__(self, file: DrafterFile, layers: LayerRange) -> None:
        tensors, self._layers, self._layout = file.tensors, layers, Layout.of(layers.checkpoint.config)
        self._vectors = _Vectors(*(tensors[name] for name in _Vectors._fields))
        self._tables = _Tables(*(tensors[f"table.{name}"] for name in _Tables._fields))
        self._note, self._widen = Linear.load(tensors, "note"), Linear.load(tensors, "widen")
        self._blocks = [_Block.load(tensors, number) for number in range(len(file.label.shape.mlps))]
        gains = (tensors[f"correction.{name}_gain"] for name in ("key", "draft", "error"))
        self._correction = Correction(self._layout, Linear.load(tensors, "correction.knobs"), *gains)
        self._readout = Readout(layers.checkpoint, file.tokens, layers.output_rows)
        self._calibration = Calibration.load(tensors)

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        inputs = self._inputs(tokens, states)
        note(self._note, self._layout, self._layers.cache.slots, kernel_rows(rows), inputs, threads())

    def skip(self, rows: Rows) -> None:
        clear(self._layers.cache.slots, kernel_rows(rows))

    def absorb(self, sequences: Ints, slots: Ints, feedback: bytes) -> None:
        if len(feedback) != len(slots) * self._layers.width:
            raise ValueError(f"{len(feedback)} bytes are not the feedback of {len(slots)} rows")
        truths = decode_feedback(feedback, self._layers.width)
        sequences, slots = np.array([sequences, slots], np.int32)
        learn(self._layout, self._layers.cache.slots, sequences, slots, truths * self._vectors.final_scale)

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: tuple[Ints, Ints], draws: Sequence[Draw]
    ) -> tuple[Ints, Floats]:
        """For each row, the tokens of its shortlist and their chances, best first."""
        expected, boosts = self.expect(rows, tokens, states, hints)
        top_k, evidence = self._readout.top_k(expected, hints[0] * (hints[1] > 0), boosts, draws)
        return choose(self._calibration, expected, top_k, evidence)

    def expect(
        self, rows: Rows, tokens: Ints, states: Floats, hints: tuple[Ints, Ints]
    ) -> tuple[Floats, Floats]:
        """The normed final state that each row should reach, and its hint's boost: zero if it has none."""
        cache, rows, vectors = self._layers.cache.slots, kernel_rows(rows), self._vectors
        matches, x = _MATCH_CLASSES.take(hints[1], mode="clip"), self._inputs(tokens, states)
        hinted_rows = self._readout.rows(hints[0] * (matches > 0))
        _blend(vectors, self._tables, self._widen, self._readout.ranks[tokens], matches, hinted_rows, x)
        for block in self._blocks:
            _add_block(block, cache, rows, x, threads())
        return _finish(vectors, self._tables, self._correction, cache, rows, matches, x, threads())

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
def _blend(
    vectors: _Vectors,
    tables: _Tables,
    widen: Linear,
    ranks: Ints,
    matches: Ints,
    hinted_rows: Floats,
    x: Floats,
) -> None:
    codes = project(widen, tables.code[np.minimum(ranks, len(tables.code) - 1)], 1)
    hints, width = normed(hinted_rows), x.shape[1]
    for row in range(len(x)):
        wide, match = tables.wide[min(ranks[row], len(tables.wide) - 1)], tables.match[matches[row]]
        for at in range(width):
            x[row, at] *= vectors.state_gain[at] + wide[width + at]
            x[row, at] += codes[row, at] + wide[at] + match[at] + hints[row, at] * match[width + at]


@kernel
def _add_block(block: _Block, cache: Slots, rows: Rows, x: Floats, threads: int) -> None:
    add_attention(block.attention, cache, rows, x, threads)
    hidden = project(block.up, normed(x), threads)
    for row in range(len(hidden)):
        for at in range(hidden.shape[1]):
            hidden[row, at] *= max(hidden[row, at], np.float32(0))
    add(x, project(block.down, hidden, threads))


@kernel
def _finish(
    vectors: _Vectors,
    tables: _Tables,
    correction: Correction,
    cache: Slots,
    rows: Rows,
    matches: Ints,
    x: Floats,
    threads: int,
) -> tuple[Floats, Floats]:
    features, boosts = normed(x), np.zeros(len(x), np.float32)
    for row, match in enumerate(matches):
        if match > 0:
            boosts[row] = tables.boost[match, 0] + (features[row] * vectors.boost).sum()
    correct(correction, cache, rows, features, threads)
    return features * (vectors.output_gain / vectors.final_scale), boosts
