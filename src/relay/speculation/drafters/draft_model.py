"""`--draft-model`: a small model of the same family drafts, with no training.

It samples under the request's own noise, so it picks the served model's token wherever the two models nearly
agree. It reads tokens and nothing else, so it suits any split, and has no use for `note` or for feedback.
"""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.footprint import work_in_layers
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Ints, Rows
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint, Config
from relay.speculation.drafters.draft_model_cache import PathCache
from relay.speculation.drafters.draft_model_readout import DraftModelReadout
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Hints, Path
from relay.speculation.prompt_lookup.ngram import EVEN_MATCH

MAX_PENDING_HINTS = 4096
LEARNING_RATE = 0.004
MAX_BOOST = 3.0


class _Hinted(NamedTuple):
    """A hint whose position has no true token yet."""

    text: Sequence[int]
    start: int  # The position of tokens[0].
    tokens: list[int]  # The path's drafts, and then the hinted token.
    strength: float
    drafted: bool  # It was the first choice.


class HintBoost:
    """How many logits the n-gram index's hint gains for each doubling of its match.

    A model that copies poorly needs a large boost, and one that copies well needs none. So it is learned:
    it rises when a hint that was passed over comes true, and falls when one that was drafted does not.
    """

    def __init__(self) -> None:
        self.logits = 0.5
        self._pending: deque[_Hinted] = deque(maxlen=MAX_PENDING_HINTS)

    def expect(self, path: Path, token: int, strength: float, drafted: bool) -> None:
        if strength:
            self._pending.append(_Hinted(path.text, len(path.text), [*path.drafts, token], strength, drafted))

    def learn(self) -> None:
        """Learn from the oldest hints, up to the first whose outcome is not known yet."""
        while self._pending:
            text, start, tokens, strength, drafted = self._pending[0]
            truth = list(text[start : start + len(tokens)])
            if len(truth) == len(tokens) and truth[:-1] == tokens[:-1]:
                step = LEARNING_RATE * strength * ((truth[-1] == tokens[-1]) - drafted)
                self.logits = min(max(self.logits + step, 0), MAX_BOOST)
            elif truth == tokens[: len(truth)] and len(self._pending) < MAX_PENDING_HINTS // 2:
                return
            self._pending.popleft()


class DraftModel(Drafter):
    def __init__(self, draft: Checkpoint, served: Config, capacity_pages: int) -> None:
        self.description = f"the draft model {draft.name}"
        self.draft_share = work_in_layers(draft.config, served)
        self._layers = LayerRange(draft, range(draft.config.layers), capacity_pages * PAGE_SLOTS)
        self._paths, self.boost = PathCache(self._layers), HintBoost()
        self._readout = DraftModelReadout(self._layers.sampler, served.vocabulary)

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        """Rows that the draft model has not caught up with yet keep prompt lookup's hint."""
        chosen = np.repeat(hints.tokens[:, None], CANDIDATES, axis=1)
        chances = np.zeros(chosen.shape, np.float32)
        chances[:, 0] = hints.lengths / (hints.lengths + EVEN_MATCH)
        paths = hints.get_paths()
        reached, finals, rows_run = self._paths.run(paths)
        if reached:
            self.boost.learn()
            hinted, strengths = hints.tokens[reached], np.log2(1 + hints.lengths[reached].astype(np.float32))
            boosts, asked = np.float32(self.boost.logits) * strengths, [draws[row] for row in reached]
            listed = self._readout.top_k(finals, hinted, boosts, asked, CANDIDATES)
            chosen[reached], chances[reached] = listed.tokens, listed.chances
            firsts = (listed.tokens[:, 0] == hinted).tolist()
            for row, *hint in zip(reached, hinted.tolist(), strengths.tolist(), firsts, strict=True):
                self.boost.expect(paths[row], *hint)
        return Candidates(chosen, chances, extra_rows=rows_run - len(draws))
