"""How often a drafter's first choice is right on samples, with the kernels and the sampler that serve."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.speculation.drafters.distilled.training.samples import (
    FEWEST_JUDGED,
    KEPT_ROWS,
    ROWS,
    Kind,
    Sample,
    Use,
)
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Drafter, Feedback, Hints
from relay.speculation.prompt_lookup.ngram import hints_along

RUN_ROWS = 8  # Feedback catches up after this many drafts, about as it does on a ring.


class HitRate(NamedTuple):
    """On the first answers of samples, to their ends."""

    hits: Counter[Kind]
    tokens: Counter[Kind]

    @property
    def overall(self) -> float:
        return self.hits.total() / max(self.tokens.total(), 1)

    @property
    def by_kind(self) -> dict[Kind, float]:
        return {kind: self.hits[kind] / tokens for kind, tokens in sorted((+self.tokens).items())}


def hit_rates(
    model: Checkpoint, files: Sequence[DrafterFile], samples: Sequence[Path], seconds: float
) -> list[HitRate]:
    """Each file's, and lastly that of retrieval, which they must beat. All are on the same samples."""
    makers: list[Callable[[LayerRange], Drafter]] = [
        *(partial(DistilledDrafter, file) for file in files),
        RetrievalDrafter,
    ]
    trials = [(_Trial(model, make), HitRate(Counter(), Counter())) for make in makers]
    end_s = time.monotonic() + seconds
    for seed, sample in enumerate(map(Sample.load, samples)):
        for trial, rate in trials:
            hits = trial.hits(sample, seed)
            rate.hits[sample.kind] += sum(hits)
            rate.tokens[sample.kind] += len(hits)
        if time.monotonic() > end_s and seed + 1 >= FEWEST_JUDGED:
            break
    return [rate for _, rate in trials]


class _Trial:
    """A drafter with a cache of its own, since it keeps its notes there."""

    def __init__(self, model: Checkpoint, make: Callable[[LayerRange], Drafter]) -> None:
        self._layers = LayerRange(model, range(1), KEPT_ROWS + PAGE_SLOTS, for_drafter=True)
        self._drafter, (self._sequence, _) = make(self._layers), self._layers.open(KEPT_ROWS, [])

    def hits(self, sample: Sample, seed: int) -> list[bool]:
        """For each row that is judged."""
        layers, drafter, hits = self._layers, self._drafter, list[bool]()
        states, finals = sample.first.floats(), sample.final.floats(slice(-ROWS, None))
        tokens, slots = sample.tokens[-len(states) :], np.arange(len(states), dtype=np.int32)
        rows = Rows(np.full_like(slots, self._sequence), slots, np.ones_like(slots))
        layers.cache.reach(rows)
        link_rows(layers.cache.slots, rows, KEPT_ROWS)
        judged = np.flatnonzero(sample.uses[-ROWS:] == Use.JUDGED)
        draws = [Draw(Sampling(seed, sample.temperature), position) for position in judged.tolist()]
        truths, hints = (
            layers.sample(finals[judged], draws)[0],
            np.array(hints_along(sample.tokens))[:, -ROWS:],
        )
        drafter.note(rows, tokens, states)
        for run in (slice(start, start + RUN_ROWS) for start in range(0, len(judged), RUN_ROWS)):
            at, hinted = slots[-ROWS:][judged[run]], Hints(*hints.take(judged[run], axis=1))
            asked = Rows(*(part[at] for part in rows))
            found = drafter.draft(asked, tokens[at], states[at], hinted, draws[run])
            drafter.absorb(Feedback(asked.sequences, at, finals[judged[run], None]))
            hits += (found.tokens[:, 0] == truths[run]).tolist()
        return hits
