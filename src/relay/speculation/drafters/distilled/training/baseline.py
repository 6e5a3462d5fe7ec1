"""What a distilled drafter must beat to be worth having: the one that a model gets with no training."""

from pathlib import Path

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.training.samples import (
    KEPT_ROWS,
    ROWS,
    Sample,
    studied_and_held_out,
)
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Hints
from relay.speculation.prompt_lookup.ngram import hints_along

MAX_SAMPLES = 200


def retrieval_hit_rate(checkpoint: Checkpoint, folder: Path) -> float:
    """On the held-out samples. Their seeds were not kept, so it does without the noise, and about 0.01."""
    layers = LayerRange(checkpoint, range(1), KEPT_ROWS + PAGE_SLOTS, for_drafter=True)
    drafter, (sequence, _), hits = RetrievalDrafter(layers), layers.open(KEPT_ROWS, []), []
    asked, draws = slice(-ROWS, -1), [Draw(Sampling(seed=0, temperature=0), 0)] * (ROWS - 1)
    for sample in map(Sample.load, studied_and_held_out(folder)[1][:MAX_SAMPLES]):
        states = sample.first.floats()
        tokens, slots = sample.tokens[-len(states) :], np.arange(len(states), dtype=np.int32)
        rows = Rows(np.full_like(slots, sequence), slots, np.ones_like(slots))
        layers.cache.reach(rows)
        link_rows(layers.cache.slots, rows, KEPT_ROWS)
        drafter.note(rows, tokens, states)
        hinted, lengths = hints_along(sample.tokens)
        hints = Hints(hinted[asked], lengths[asked])
        found = drafter.draft(
            Rows(*(part[asked] for part in rows)), tokens[asked], states[asked], hints, draws
        )
        hits.append(found.tokens[:, 0] == tokens[1 - ROWS :])
    return float(np.mean(hits))
