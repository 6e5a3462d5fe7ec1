"""Lessons: a sample as the early head would have met it on a ring.

There, feedback is a trip behind the drafts, and under load the head goes without feedback, or
without drafting after some rows, or without noting rows at all.
"""

from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from relay.speculation.distill.samples import OUTPUT_TOKENS, Sample
from relay.speculation.ngram import hints_along
from relay.speculation.shape import MATCH_CLASS

ROWS = OUTPUT_TOKENS
MAX_LAG = 32
HIT_RATES = (0.6, 0.72, 0.72, 0.8, 0.8, 0.95)
DRAFTED_SHARES = (1.0, 1.0, 0.9, 0.9, 0.8, 0.5)
LENGTH_STEP = 64  # PyTorch compiles a product for each new length, which would take half of the time.
PROMPT_SHARE = 0.05  # Of lessons, that start in the prompt.
UNFED_SHARE, SKIPPED_SHARE = 0.1, 0.05  # Of lessons, with a stretch that lacks feedback; that lacks notes.


class Lesson(NamedTuple):
    """Draft after each of the last `len(lags)` rows."""

    tokens: Tensor
    early: Tensor
    final: Tensor
    noted: Tensor  # Whether each row was.
    fed: Tensor  # Whether each row gets feedback in the end.
    drafted: Tensor  # For each draft, whether the ring asked for it, so that hindsight has it.
    lags: Tensor  # For each draft, how many rows before its own still await their feedback.
    hinted: Tensor
    match: Tensor  # The class of the hint's match.

    @property
    def start(self) -> int:
        return len(self.tokens) - len(self.lags)


def plain_lesson(sample: Sample, lags: Tensor, stop: int | None = None) -> Lesson:
    """Nothing is missing but the latest feedback."""
    tokens = sample.tokens[:stop]
    hinted, lengths = (part[-len(lags) :] for part in hints_along(tokens))
    early, final = torch.from_numpy(sample.early[:stop]), torch.from_numpy(sample.final[:stop])
    noted, fed = torch.ones(2, len(tokens), dtype=torch.bool)
    match = torch.from_numpy(MATCH_CLASS[lengths])
    drafted, hints = torch.ones(len(lags), dtype=torch.bool), torch.tensor(hinted).long()
    return Lesson(torch.tensor(tokens).long(), early, final, noted, fed, drafted, lags, hints, match)


def random_lags(rng: np.random.Generator, hit_rate: float) -> Tensor:
    """The lag grows with each right draft, and a wrong one lets the feedback catch up."""
    rows = np.arange(ROWS)
    last_miss = np.maximum.accumulate(np.where(rng.random(ROWS) > hit_rate, rows, 0))
    return torch.from_numpy(np.minimum(rows - last_miss, MAX_LAG))


def random_lesson(sample: Sample, rng: np.random.Generator) -> Lesson:
    length = len(sample.tokens)
    stop = int(rng.integers(ROWS, length)) + 1 if rng.random() < PROMPT_SHARE else length
    lesson = plain_lesson(sample, random_lags(rng, rng.choice(HIT_RATES)), stop - stop % LENGTH_STEP)
    lesson.drafted.bernoulli_(rng.choice(DRAFTED_SHARES))
    if rng.random() < UNFED_SHARE:
        lesson.fed[_stretch(rng, lesson.start, stop)] = False
    if rng.random() < SKIPPED_SHARE:
        skipped = _stretch(rng, lesson.start, lesson.start)
        lesson.noted[skipped] = lesson.fed[skipped] = False
    return lesson


def _stretch(rng: np.random.Generator, prompt: int, limit: int) -> slice:
    """The whole prompt, everything, or some run of rows."""
    stretches = slice(prompt), slice(limit), slice(*np.sort(rng.integers(limit + 1, size=2)))
    return stretches[rng.integers(len(stretches))]
