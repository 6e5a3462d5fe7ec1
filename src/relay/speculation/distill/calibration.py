"""Teaches each head's `Chooser` how often its shortlist is right, on samples that training never saw."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from relay.backend import tensors
from relay.backend.interface import Draw, Floats, Ints
from relay.backend.sampler import Sampler
from relay.model.checkpoint import Checkpoint
from relay.speculation.chooser import NONE, consider
from relay.speculation.distill.lessons import ROWS, random_lesson
from relay.speculation.distill.network import Network
from relay.speculation.distill.parts import Chooser, normed
from relay.speculation.distill.samples import Sample, random_sampling, random_temperature

OTHER_TEMPERATURE_SHARE = 0.15  # Of samples, tried at another temperature than they were written at.
LATE_ROWS = 256
MAX_STEPS, MAX_EPOCHS, STEP_ROWS, RATE = 4000, 20, 1024, 0.01


class Trials(NamedTuple):
    """Drafts whose outcome is known."""

    features: Floats
    evidence: Floats
    outcomes: Ints  # The true token's place on the shortlist, or `NONE`.

    @staticmethod
    def join(parts: Sequence["Trials"]) -> "Trials":
        return Trials(*map(np.concatenate, zip(*parts, strict=True)))


class Examiner:
    def __init__(self, checkpoint: Checkpoint, network: Network) -> None:
        self._network, self._sampler = network, Sampler(checkpoint)
        self._embedding = normed(torch.tensor(tensors.embedding(checkpoint)))

    @torch.no_grad()
    def examine(self, sample: Sample, rng: np.random.Generator) -> tuple[Trials, Trials]:
        """The early head's trials and the late head's, under fresh noise."""
        own = rng.random() > OTHER_TEMPERATURE_SHARE
        sampling = random_sampling(rng, float(sample.temperature) if own else random_temperature(rng))
        lesson = random_lesson(sample, rng)
        draws = [Draw(sampling, lesson.start + row + 1) for row in range(ROWS)]
        drawn = np.array(self._sampler.sample(lesson.final[lesson.start :].float().numpy(), draws)[0])
        early, boosts, late = self._network(lesson, self._embedding, torch.arange(LATE_ROWS))

        def trials(chooser: Chooser, features: Tensor, boosts: Tensor) -> Trials:
            x, rows = (features * chooser.gain).numpy(), slice(len(features))
            tokens, evidence = consider(
                self._sampler, x, lesson.hinted[rows].numpy(), boosts.numpy(), draws[rows]
            )
            right = tokens == drawn[rows, None]
            return Trials(features.numpy(), evidence, np.where(right.any(1), right.argmax(1), NONE))

        heads = self._network.early, self._network.late
        return trials(heads[0].chooser, early, boosts), trials(heads[1].chooser, late, torch.zeros(LATE_ROWS))


def calibrate(chooser: Chooser, trials: Trials) -> float:
    """Fit `chooser` to the trials, and return how often its first choice is right in them."""
    features, evidence, outcomes = map(torch.from_numpy, trials)
    steps = min(MAX_STEPS, MAX_EPOCHS * -(-len(outcomes) // STEP_ROWS))
    optimizer = torch.optim.AdamW(chooser.parameters(), RATE)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, steps)
    for _ in range(steps):
        rows = torch.randint(len(outcomes), (STEP_ROWS,))
        optimizer.zero_grad()
        torch.autograd.backward(
            functional.cross_entropy(chooser(features[rows], evidence[rows]), outcomes[rows])
        )
        optimizer.step()
        schedule.step()
    with torch.no_grad():
        return float((chooser(features, evidence)[:, :NONE].argmax(1) == outcomes).float().mean())
