"""The drafter's whole pass: from the first stage's output for a row to the final state that it expects.

The row's state, its token and the n-gram index's *hint* go through blocks of attention and an MLP. What comes
out are *features*, which once corrected stand in for the model's own final state, and a *boost* for the
hinted token's logit. Most of the weights are in tables, which cost nothing to run
(journal/cheaper-drafter.md). It is all one kernel, so that threads wake once. They share out the rows of a
small drafter, and each matrix of a large one.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.formats import PANEL
from relay.backend.interface import Floats, Ints, Rows
from relay.backend.kernels.forward import CACHED_LAYER_BYTES
from relay.backend.kernels.jit import brief, kernel
from relay.backend.kernels.rowwise import add
from relay.backend.kernels.slots import Slots
from relay.backend.kernels.thread_pool import Tickets, take_tickets, together
from relay.backend.matrix import Matrix
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.speculation.drafters.distilled.kernels import parts
from relay.speculation.drafters.distilled.kernels.attention import add_attention
from relay.speculation.drafters.distilled.kernels.correction import Correction, correct
from relay.speculation.drafters.distilled.kernels.memory import Layout
from relay.speculation.drafters.distilled.kernels.parts import Bank, load_bank, normed, project

Classes = NDArray[np.int64]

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


class Pass(NamedTuple):
    """Each field has an entry for each row."""

    rows: Rows
    ranks: Ints  # Of its token, by frequency.
    matches: Classes  # Of its hint's match.
    hinted_rows: Floats  # Of the output matrix.


def load_weights(file: DrafterFile, layout: Layout) -> tuple[_Weights, list[Matrix]]:
    """Keep the matrices: the weights hold only their addresses."""
    tensors, (bank, matrices) = file.tensors, load_bank(file)
    vectors = _Vectors(*(tensors[name] for name in _Vectors._fields))
    tables = _Tables(*(tensors[f"table.{name}"] for name in _Tables._fields))
    gains = (tensors[f"correction.{name}_gain"] for name in ("key", "draft", "error"))
    return _Weights(vectors, tables, bank, Correction(layout, *gains)), matrices


@brief
def inputs_of(vectors: _Vectors, states: Floats, token_rows: Floats) -> Floats:
    x, tokens = normed(states), normed(token_rows)
    for row in range(len(x)):
        for at in range(x.shape[1]):
            x[row, at] = x[row, at] * vectors.input_scale[at] + tokens[row, at] * vectors.token_gain[at]
    return x


@kernel
def predict(weights: _Weights, cache: Slots, work: Pass, inputs: Floats, threads: int) -> Floats:
    """Overwrite the `inputs` with the normed final states that it expects. Returns the boosts."""
    matrices, matrix_bytes = weights.bank.matrices, 0
    for index in range(len(matrices)):
        matrix_bytes += matrices[index]["panel_bytes"] * matrices[index]["outputs"] // PANEL
    boosts, tickets = np.empty(len(inputs), np.float32), np.zeros(1, np.int64)
    tile_rows = int(matrices[parts.BLOCKS]["tile_rows"])
    by_rows = threads > 1 and matrix_bytes <= CACHED_LAYER_BYTES and len(inputs) >= threads * tile_rows
    teams, rows_at_once = (threads, tile_rows) if by_rows else (1, ROWS_AT_ONCE)
    _predict_tasks(teams, (weights, cache, work, inputs, boosts, rows_at_once, threads // teams, tickets))
    return boosts


@together
def _predict_tasks(
    weights: _Weights,
    cache: Slots,
    work: Pass,
    inputs: Floats,
    boosts: Floats,
    rows_at_once: int,
    threads: int,
    tickets: Tickets,
) -> None:
    bank, vectors, first = weights.bank, weights.vectors, take_tickets(tickets, rows_at_once)
    while first < len(inputs):
        some = slice(first, first + rows_at_once)
        rows = Rows(work.rows.sequences[some], work.rows.slots[some], work.rows.parent_offsets[some])
        x, matches = inputs[some], work.matches[some]
        _blend(weights, work.ranks[some], matches, work.hinted_rows[some], x)
        for block in range(parts.BLOCKS, len(bank.matrices), parts.BLOCK_MATRICES):
            add_attention(bank, block, cache, rows, x, threads)
            _add_mlp(bank, block + parts.UP, x, threads)
        features = normed(x)
        for row, match in enumerate(matches):
            boost = weights.tables.boost[match, 0] + (features[row] * vectors.boost).sum()
            boosts[first + row] = boost if match else 0
        correct(weights.correction, bank, cache, rows, features, threads)
        for row in range(len(x)):
            for at in range(x.shape[1]):
                x[row, at] = features[row, at] * vectors.output_gain[at] / vectors.final_scale[at]
        first = take_tickets(tickets, rows_at_once)


@kernel
def _blend(weights: _Weights, ranks: Ints, matches: Classes, hinted_rows: Floats, x: Floats) -> None:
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
