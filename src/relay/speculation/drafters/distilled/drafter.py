"""The drafter that `relay distill` fits, which like EAGLE drafts from the model's own hidden states.

Its forward pass is in `relay.speculation.drafters.distilled.kernels`.
"""

from collections.abc import Sequence

from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.backend.layers import LayerRange
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.speculation.drafters.distilled.kernels.network import Network
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Feedback, Hints


class DistilledDrafter(Drafter):
    """The layers must have been loaded `for_drafter`."""

    def __init__(self, file: DrafterFile, layers: LayerRange) -> None:
        self.network = Network(file, layers)
        self.forget = layers.cache.forget_drafter_memory
        self.note_share, self.draft_share = file.shares(layers.checkpoint.config)
        self.taps = (layers.checkpoint.config.layers - 1,)
        self.description = file.label.describe(layers.count)

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        top_k, chances, _ = self.network.draft(rows, tokens, states, hints[:2], draws)
        return Candidates(top_k[:, :CANDIDATES].copy(), chances[:, :CANDIDATES].copy())

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        self.network.note(rows, tokens, states)

    def skip(self, rows: Rows) -> None:
        self.network.skip(rows)

    def absorb(self, feedback: Feedback) -> None:
        self.network.absorb(feedback.sequences, feedback.slots, feedback.states[:, 0])
