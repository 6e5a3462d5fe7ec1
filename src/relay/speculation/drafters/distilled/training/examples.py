"""Training examples: a stretch of a sample, as the drafter would have met it on a ring.

On a ring, feedback is a trip behind the drafts. Under load the drafter is not run on every row, and at times
does not even note them. Examples imitate all three.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from relay.speculation.drafters.distilled.file import MATCH_STARTS, WINDOW, match_classes
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, Use
from relay.speculation.prompt_lookup.ngram import hints_along

MAX_LAG = 32
HIT_RATES = (0.6, 0.72, 0.72, 0.8, 0.8, 0.95)
KNOWN_SHARES = (1.0, 1.0, 0.9, 0.9, 0.8, 0.8, 0.8, 0.5, 0.1)
CONTEXT_STEP = 64  # PyTorch compiles a product for each new length, which would take half of the time.
EARLIER_SHARE = 0.2  # Of examples, that end before their sample does, and so reach into its prompt.
SKIPPED_SHARE = 0.04  # Of examples, with a stretch of rows that were not noted.
LOOP_SHARE, LOOPS_STUDIED = 0.7, 0.25  # An example is a loop if this share of it is long matches.


class Example(NamedTuple):
    """Draft after each of the last `ROWS` rows. The first three fields have the rows before those too."""

    tokens: Tensor
    first: Tensor
    noted: Tensor
    final: Tensor
    studied: Tensor
    known: Tensor  # Whether the drafter ever learns its error there: it was asked, and the feedback came.
    lags: Tensor  # How many rows before this one still await their feedback.
    hinted: Tensor
    match: Tensor  # The class of the hint's match.
    temperature: float


def plain_example(sample: Sample, lags: Tensor, earlier: int = 0) -> Example:
    """It ends `earlier` rows before the sample does. Nothing is missing but the latest feedback."""
    tokens = sample.tokens[: len(sample.tokens) - earlier]
    context = min(len(sample.first.levels) - earlier - ROWS, WINDOW) // CONTEXT_STEP * CONTEXT_STEP
    hinted, lengths = (part[-ROWS:] for part in hints_along(tokens))
    studied = sample.uses[-earlier - ROWS : -earlier or None] != Use.NONE
    return Example(
        tokens=torch.tensor(tokens[-context - ROWS :]).long(),
        first=torch.from_numpy(sample.first.floats(slice(-earlier - ROWS - context, -earlier or None))),
        noted=torch.ones(context + ROWS, dtype=torch.bool),
        final=torch.from_numpy(sample.final.floats(slice(-earlier - ROWS, -earlier or None))),
        studied=torch.tensor(studied),
        known=torch.tensor(studied),
        lags=lags,
        hinted=torch.tensor(hinted).long(),
        match=torch.from_numpy(match_classes(lengths)),
        temperature=sample.temperature,
    )


def random_lags(rng: np.random.Generator, hit_rate: float) -> Tensor:
    """The lag grows with each right draft, and a wrong one lets the feedback catch up."""
    rows = np.arange(ROWS)
    last_miss = np.maximum.accumulate(np.where(rng.random(ROWS) > hit_rate, rows, 0))
    return torch.from_numpy(np.minimum(rows - last_miss, MAX_LAG))


def random_example(sample: Sample, rng: np.random.Generator) -> Example:
    earlier = int(rng.integers(len(sample.final.levels) - ROWS + 1)) if rng.random() < EARLIER_SHARE else 0
    example = plain_example(sample, random_lags(rng, rng.choice(HIT_RATES)), earlier)
    example.known.logical_and_(torch.from_numpy(rng.random(ROWS) < rng.choice(KNOWN_SHARES)))
    if rng.random() < SKIPPED_SHARE:
        example.noted[: rng.integers(len(example.noted) - ROWS + 1)] = False
    return example


def draw_example(samples: Sequence[Path], rng: np.random.Generator) -> Example:
    """Most loops are passed over: they teach little, and the n-gram index already drafts them."""
    while True:
        example = random_example(Sample.load(samples[int(rng.integers(len(samples)))]), rng)
        if (example.match == len(MATCH_STARTS)).float().mean() < LOOP_SHARE or rng.random() < LOOPS_STUDIED:
            return example
