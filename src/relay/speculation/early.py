"""The early head, which drafts the next token from the first stage's output.

A row's state, its token and the n-gram index's *hint* go through MLPs, with attention over the head's
`memory` between each and the next. What comes out are *features*, which stand in for the model's own
final state, and a *boost* for the hinted token's logit. `hindsight` corrects the features, and the
`Chooser` makes drafts of them.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.slots import Slots
from relay.backend.kernels.thread_pool import threads
from relay.backend.layers import LayerRange, kernel_rows
from relay.speculation.attention import Attention, add_attention
from relay.speculation.chooser import Chooser
from relay.speculation.hindsight import Hindsight, correct, learn
from relay.speculation.interface import Choices, Hints
from relay.speculation.memory import Memory, absorb, note
from relay.speculation.parts import (
    Linear,
    Mlp,
    Tensors,
    add_mlp,
    count_weights,
    kernel_floats,
    normed,
    project,
    under,
)
from relay.speculation.plane import clear, clear_flags
from relay.speculation.shape import MATCH_CLASS, Shape


class Tables(NamedTuple):
    """Weights that are looked up, not run: the first by a row's token, the rest by its hint's match class."""

    token: Floats
    match: Floats
    hint_gain: Floats
    boost: Floats


class Weights(NamedTuple):
    tables: Tables
    widen: Linear  # From the token table's width to the model's.
    state_gain: Floats
    token_gain: Floats
    mlps: tuple[Mlp, ...]
    attentions: tuple[Attention, ...]
    boost: Floats

    @staticmethod
    def load(tensors: Tensors, shape: Shape) -> "Weights":
        blocks = len(shape.early_mlps)
        return Weights(
            Tables(**under(tensors, "tables")),
            Linear.load(tensors, "widen"),
            tensors["state_gain"],
            tensors["token_gain"],
            tuple(Mlp.load(under(tensors, f"mlps.{block}")) for block in range(blocks)),
            tuple(Attention.load(under(tensors, f"attentions.{block}")) for block in range(blocks - 1)),
            tensors["boost"],
        )


class Inputs(NamedTuple):
    """A row of each for every draft."""

    states: Floats
    token_codes: Floats  # From the head's token table.
    token_embeddings: Floats  # From the model's.
    hint_embeddings: Floats
    match: Ints


class Early:
    """See `Drafter` for what each method promises."""

    def __init__(self, tensors: Tensors, shape: Shape, layers: LayerRange) -> None:
        self._layers, self._weights = layers, Weights.load(tensors, shape)
        self._memory = Memory.load(under(tensors, "memory"), shape, layers, plane=0)
        self._hindsight: Hindsight | None = None
        if shape.hindsight:
            self._hindsight = Hindsight.load(under(tensors, "hindsight"), layers, plane=1)
        self._chooser = Chooser(under(tensors, "chooser"), layers.sampler)
        layer_weights = layers.checkpoint.config.layer_weights
        noting, looked_up = count_weights(under(tensors, "memory")), count_weights(under(tensors, "tables"))
        self.note_share = noting / layer_weights
        self.draft_share = (count_weights(tensors) - noting - looked_up) / layer_weights

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        assert states.shape == (len(rows.slots), self._layers.width), states.shape
        cache, rows = self._layers.cache.slots, kernel_rows(rows)
        note(self._memory, cache, rows, kernel_floats(states), threads())
        if self._hindsight:
            clear_flags(self._hindsight.plane, cache, rows)

    def skip(self, rows: Rows) -> None:
        cache, rows = self._layers.cache.slots, kernel_rows(rows)
        clear(self._memory.plane, cache, rows)
        if self._hindsight:
            clear_flags(self._hindsight.plane, cache, rows)

    def absorb(self, sequences: Ints, slots: Ints, feedback: bytes) -> None:
        memory_bytes = len(self._memory.feedback_gain)
        row_bytes = memory_bytes + (len(self._hindsight.error_gain) if self._hindsight else 0)
        if len(feedback) != len(slots) * row_bytes:
            raise ValueError(f"{len(feedback)} bytes are not the feedback of {len(slots)} rows")
        cache, rows = self._layers.cache.slots, kernel_rows(Rows(sequences, slots, np.ones_like(slots)))
        levels = np.frombuffer(feedback, np.int8).reshape(-1, row_bytes)
        absorb(self._memory, cache, rows, levels[:, :memory_bytes].copy())
        if self._hindsight:
            learn(self._hindsight, cache, rows, levels[:, memory_bytes:].copy())

    def draft(self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]) -> Choices:
        assert states.shape == (len(rows.slots), self._layers.width), states.shape
        cache, rows, embed = self._layers.cache.slots, kernel_rows(rows), self._layers.embed
        match = MATCH_CLASS.take(hints.lengths, mode="clip")
        hinted = hints.tokens * (match > 0)
        codes = self._weights.tables.token.take(tokens, axis=0)
        inputs = Inputs(kernel_floats(states), codes, embed(tokens), embed(hinted), match)
        features, boosts = _run(self._weights, self._memory, cache, rows, inputs, threads())
        if self._hindsight:
            correct(self._hindsight, cache, rows, features, threads())
        return self._chooser.choose(features, hinted, boosts, draws)


@kernel
def _run(
    weights: Weights, memory: Memory, cache: Slots, rows: Rows, inputs: Inputs, threads: int
) -> tuple[Floats, Floats]:
    """Each row's features and boost."""
    x = _blend(weights, inputs, threads)
    add_mlp(weights.mlps[0], x, threads)
    for block, attention in enumerate(weights.attentions):
        add_attention(attention, memory, cache, rows, x, threads)
        add_mlp(weights.mlps[block + 1], x, threads)
    features = normed(x)
    return features, _boosts(weights, features, inputs.match)


@kernel
def _blend(weights: Weights, inputs: Inputs, threads: int) -> Floats:
    x, tables = project(weights.widen, inputs.token_codes, threads), weights.tables
    states, tokens = normed(inputs.states), normed(inputs.token_embeddings)
    hints = normed(inputs.hint_embeddings)
    for row, match in enumerate(inputs.match):
        for at in range(x.shape[1]):
            x[row, at] += states[row, at] * weights.state_gain[at] + tokens[row, at] * weights.token_gain[at]
            x[row, at] += hints[row, at] * tables.hint_gain[match, at] + tables.match[match, at]
    return x


@kernel
def _boosts(weights: Weights, features: Floats, matches: Ints) -> Floats:
    """Zero where there is no hint."""
    boosts = np.zeros(len(features), np.float32)
    for row, match in enumerate(matches):
        if match > 0:
            boost = weights.tables.boost[match]
            for at in range(features.shape[1]):
                boost += features[row, at] * weights.boost[at]
            boosts[row] = boost
    return boosts
