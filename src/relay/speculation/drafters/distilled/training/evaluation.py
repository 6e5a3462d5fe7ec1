"""How often a drafter's first choice is right on samples, with the kernels and the sampler that serve."""

import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.speculation.drafters.distilled.training.samples import KEPT_ROWS, ROWS, Sample
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Feedback, Hints
from relay.speculation.prompt_lookup.ngram import hints_along

RUN_ROWS = 8  # Feedback catches up after this many drafts, about as it does on a ring.


def hit_rates(model: Checkpoint, file: DrafterFile, samples: Sequence[Path], seconds: float) -> list[float]:
    """The file's, and that of retrieval, which it must beat to be worth having."""
    layers = LayerRange(model, range(1), KEPT_ROWS + PAGE_SLOTS, for_drafter=True)
    drafters = (DistilledDrafter(file, layers), RetrievalDrafter(layers))
    sequence, _ = layers.open(KEPT_ROWS, [])
    end_s, hits = time.monotonic() + seconds, np.zeros((len(samples), len(drafters)))
    for seed, sample in enumerate(map(Sample.load, samples)):
        states, finals = sample.first.floats(), sample.final.floats(slice(-ROWS, None))
        tokens, slots = sample.tokens[-len(states) :], np.arange(len(states), dtype=np.int32)
        rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
        layers.cache.reach(rows)
        link_rows(layers.cache.slots, rows, KEPT_ROWS)
        draws = [Draw(Sampling(seed, sample.temperature), position) for position in range(ROWS)]
        truths, hints = layers.sample(finals, draws)[0], np.array(hints_along(sample.tokens))[:, -ROWS:]
        for number, drafter in enumerate(drafters):
            drafter.note(rows, tokens, states)
            for run in (slice(start, start + RUN_ROWS) for start in range(0, ROWS, RUN_ROWS)):
                at = slots[-ROWS:][run]
                asked = Rows(*(part[at] for part in rows))
                found = drafter.draft(asked, tokens[at], states[at], Hints(*hints[:, run]), draws[run])
                drafter.absorb(Feedback(asked.sequences, at, finals[run, None]))
                hits[seed, number] += (found.tokens[:, 0] == truths[run]).sum() / ROWS
        if time.monotonic() > end_s:
            break
    return list(hits[: seed + 1].mean(axis=0).tolist())
