"""The late head, on the last stage: feedback for the early head, and a draft to go with each correction."""

from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.thread_pool import threads
from relay.backend.layers import LayerRange
from relay.speculation.chooser import Chooser
from relay.speculation.interface import Choices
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
from relay.speculation.shape import FEEDBACK_STEPS, TRUTH_RANGE, Shape, truth_bytes


class Late:
    """See `LateHead` for what each method promises."""

    def __init__(self, tensors: Tensors, shape: Shape, layers: LayerRange) -> None:
        layer_weights = layers.checkpoint.config.layer_weights
        self._tensors, self._embed = tensors, layers.embed
        self._feedback = Linear.load(tensors, "feedback")
        self._truth_bytes = truth_bytes(layers.checkpoint.config) if shape.hindsight else 0
        self._mlp = Mlp.load(under(tensors, "mlp"))
        self._chooser = Chooser(under(tensors, "chooser"), layers.sampler)
        self.feedback_share = count_weights(under(tensors, "feedback")) / layer_weights
        self.draft_share = count_weights(tensors) / layer_weights - self.feedback_share

    def feedback(self, states: Floats) -> bytes:
        final = normed(kernel_floats(states))
        for_memory = np.tanh(project(self._feedback, final, threads()))
        levels = np.hstack([for_memory, final[:, : self._truth_bytes] / TRUTH_RANGE])
        levels = np.fmin(np.fmax(levels, -1), 1)  # Unlike `clip`, this leaves no NaN.
        return bytes(np.rint(levels * FEEDBACK_STEPS).astype(np.int8))

    def draft(self, states: Floats, drawn: Ints, draws: Sequence[Draw]) -> Choices:
        tensors = self._tensors
        x = normed(kernel_floats(states)) * tensors["state_gain"]
        x += normed(self._embed(drawn)) * tensors["token_gain"]
        add_mlp(self._mlp, x, threads())
        no_boosts = np.zeros(len(x), np.float32)
        return self._chooser.choose(normed(x), drawn, no_boosts, draws)
