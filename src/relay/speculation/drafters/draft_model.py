"""A drafter that was trained elsewhere: an MTP head, an EAGLE-3 head, or a sibling. See `model.draft_model`.

It samples under the request's own noise, so it picks the served model's token wherever the two nearly agree.
It has a KV cache of its own, so it suits any split.
"""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.draft_network import load_network
from relay.backend.footprint import work_in_layers
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Ints, Rows
from relay.model.checkpoint import Checkpoint
from relay.model.draft_model import DraftModel
from relay.speculation.drafters.path_cache import PathCache
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Feedback, Hints, Path
from relay.speculation.prompt_lookup.ngram import EVEN_MATCH
from relay.speculation.windows import MAX_LEAD_IN_ROWS

MAX_PENDING_HINTS = 4096
LEARNING_RATE = 0.004
MAX_BOOST = 3.0
MAX_LEVELS_AHEAD = 16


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


class TrainedDrafter(Drafter):
    def __init__(self, draft: DraftModel, served: Checkpoint, capacity_pages: int) -> None:
        """Raises CheckpointError."""
        self.description = draft.describe()
        self.draft_share = work_in_layers(draft.checkpoint.config, served.config)
        self.taps, self.lead_in_rows = draft.taps, MAX_LEAD_IN_ROWS if draft.taps else 0
        # Each of a step's first rows reads experts of its own, so deeper drafts would delay their root.
        self.levels_ahead = 1 if served.config.experts else MAX_LEVELS_AHEAD
        self._network = load_network(draft, served, capacity_pages * PAGE_SLOTS)
        self._paths, self.boost = PathCache(self._network, self.draft_share), HintBoost()

    @property
    def running_rows(self) -> float:
        return self._network.layers.running_rows

    def absorb(self, feedback: Feedback) -> None:
        states = self._network.state_of(feedback.states)
        for text, position, state in zip(feedback.texts, feedback.positions, states, strict=True):
            self._paths.absorb(text, position, state)
        self._paths.evict()

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        """Rows that the network has not caught up with yet keep prompt lookup's hint."""
        chosen = np.repeat(hints.tokens[:, None], CANDIDATES, axis=1)
        probabilities = np.zeros(chosen.shape, np.float32)
        probabilities[:, 0] = hints.lengths / (hints.lengths + EVEN_MATCH)
        paths = hints.get_paths()
        reached, finals, rows_run = self._paths.run(paths, hints.reading_budget)
        if reached:
            own = [paths[row] for row in reached], [draws[row] for row in reached]
            found = self._read_out(np.array(finals), hints.tokens[reached], hints.lengths[reached], *own)
            chosen[reached], probabilities[reached] = found
        return Candidates(chosen, probabilities, extra_rows=rows_run - len(draws))

    def _read_out(
        self, states: Floats, hinted: Ints, lengths: Ints, paths: Sequence[Path], draws: Sequence[Draw]
    ) -> tuple[Ints, Floats]:
        shortlist, tenants = self._network.shortlist, np.array([path.tenant for path in paths], np.int64)
        self.boost.learn()
        shortlist.admit(hinted, tenants)
        is_listed = shortlist.lists(hinted, tenants)
        strengths = np.log2(1 + lengths * is_listed, dtype=np.float32)
        boosts = np.float32(self.boost.logits) * strengths
        tokens, probabilities = shortlist.top_k(
            self._network.for_readout(states), hinted, boosts, draws, CANDIDATES, tenants
        )
        firsts = (tokens[:, 0] == hinted).tolist()
        for path, *hint in zip(paths, hinted.tolist(), strengths.tolist(), firsts, strict=True):
            self.boost.expect(path, *hint)
        # A head cannot name a token outside its shortlist, so there the hint stands on its own match.
        for row in np.flatnonzero(lengths * ~is_listed).tolist():
            probability = lengths[row] / (lengths[row] + EVEN_MATCH)
            probabilities[row] *= 1 - probability
            tokens[row, -1], probabilities[row, -1] = hinted[row], probability
            order = np.argsort(-probabilities[row])
            tokens[row], probabilities[row] = tokens[row, order], probabilities[row, order]
        return tokens, probabilities
