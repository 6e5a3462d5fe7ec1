"""The drafter that `relay distill` fits, which like EAGLE drafts from the model's own hidden states.

Its forward pass is in `kernels`. It is read out as a head is, and the ring calibrates it likewise.
"""

from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.backend.kernels.thread_pool import threads
from relay.backend.layers import LayerRange, kernel_rows
from relay.backend.shortlist import Shortlist
from relay.backend.tensors import Table, output_gains
from relay.speculation.drafters.distilled.file import DrafterFile, match_classes
from relay.speculation.drafters.distilled.kernels import attention, correction, memory, network
from relay.speculation.drafters.distilled.kernels.parts import normed
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Feedback, Hints


class DistilledDrafter(Drafter):
    """The layers must have been loaded `for_drafter`."""

    def __init__(self, file: DrafterFile, layers: LayerRange) -> None:
        model, config = layers.checkpoint, layers.checkpoint.config
        self.note_share, self.draft_share = file.shares(model)
        self.taps, self.description = (config.layers - 1,), file.label.describe(layers.count)
        self.forget = layers.cache.forget_drafter_memory
        self._cache, self._width, self._layout = layers.cache, config.width, memory.Layout.of(config)
        self._weights, self._matrices = network.load_weights(file, self._layout)
        self._outputs, self._gains = Table(model, config.output_name), output_gains(model)
        self._shortlist = Shortlist.of(model, config.vocabulary, file.tokens)
        self._ranks = np.full(config.vocabulary, len(file.tokens), np.int32)
        self._ranks[file.tokens] = np.arange(len(file.tokens))

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        expected, boosts = self.predict(rows, tokens, states, hints)
        matched = hints.lengths > 0
        self._shortlist.admit(
            hints.tokens[matched], None if hints.tenants is None else hints.tenants[matched]
        )
        return Candidates(
            *self._shortlist.top_k(
                expected * self._gains, hints.tokens, boosts, draws, CANDIDATES, hints.tenants
            )
        )

    def predict(self, rows: Rows, tokens: Ints, states: Floats, hints: Hints) -> tuple[Floats, Floats]:
        """For each row, the model's normed final state, and the logits that its hint should gain."""
        hinted = self._outputs[hints.tokens * (hints.lengths > 0)]
        work = network.Pass(kernel_rows(rows), self._ranks[tokens], match_classes(hints.lengths), hinted)
        inputs = self._inputs(tokens, states)
        return inputs, network.predict(self._weights, self._cache.slots, work, inputs, threads())

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        inputs, bank = self._inputs(tokens, states), self._weights.bank
        attention.note(bank, self._layout, self._cache.slots, kernel_rows(rows), inputs, threads())

    def skip(self, rows: Rows) -> None:
        memory.clear(self._cache.slots, kernel_rows(rows))

    def absorb(self, feedback: Feedback) -> None:
        sequences, slots = np.array(feedback[:2], np.int32)
        assert feedback.states.shape == (len(slots), 1, self._width), feedback.states.shape
        truths = normed(np.array(feedback.states[:, 0], np.float32)) * self._weights.vectors.final_scale
        correction.learn(self._layout, self._cache.slots, sequences, slots, truths)

    def _inputs(self, tokens: Ints, states: Floats) -> Floats:
        assert states.shape == (len(tokens), self._width), states.shape
        states = np.array(states, np.float32, order="C")
        return network.inputs_of(self._weights.vectors, states, self._outputs[tokens])
