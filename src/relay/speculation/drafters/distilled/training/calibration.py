"""Fits the calibration network, which says how often the top k are right, on held-out samples."""

import time
from collections.abc import Sequence
from itertools import cycle, islice
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.thread_pool import threads
from relay.backend.sampler import Sampler
from relay.backend.tensors import Table
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.kernels.constants import NONE
from relay.speculation.drafters.distilled.kernels.readout import Readout, top_k
from relay.speculation.drafters.distilled.training.examples import Example, random_example
from relay.speculation.drafters.distilled.training.network import Network, Weights, log_odds
from relay.speculation.drafters.distilled.training.samples import (
    ROWS,
    Sample,
    random_sampling,
    random_temperature,
)

OTHER_TEMPERATURE_SHARE = 0.05  # Of examples, tried at another temperature than they were written at.
MAX_TRIAL_BYTES = 400 * 2**20
MAX_STEPS, MAX_EPOCHS, STEP_ROWS, RATE = 4000, 20, 1024, 0.01


class Trials(NamedTuple):
    """Drafts whose outcome is known."""

    expected: Floats
    signals: Floats
    outcomes: Ints  # The true token's place on the top k, or `NONE`.


class Evaluator:
    """Evaluates a drafter.

    The network runs in PyTorch, but the readout and the sampler are those that serve.
    """

    def __init__(self, checkpoint: Checkpoint, network: Network, tokens: Ints) -> None:
        self._network, self._sampler = network, Sampler(checkpoint)
        self._readout = Readout(
            checkpoint, tokens, Table(checkpoint, checkpoint.config.output_name).__getitem__
        )

    @torch.no_grad()
    def top_k(self, example: Example, draws: Sequence[Draw]) -> tuple[Floats, Ints, Floats]:
        """For each row: the state that the drafter expects, its top k, and the signals."""
        expected, boosts = (part.numpy() for part in self._network(example))
        readout_inputs = self._readout.readout_inputs(example.hinted.numpy(), draws)
        return expected, *top_k(self._readout.columns, readout_inputs, 0, expected, boosts, threads())

    def evaluate(self, sample: Sample, rng: np.random.Generator) -> Trials:
        """Draft under fresh noise, and only on the model's own text: nothing is drafted in a prompt."""
        own, example = rng.random() > OTHER_TEMPERATURE_SHARE, random_example(sample, rng, earlier_share=0)
        sampling = random_sampling(rng, sample.temperature if own else random_temperature(rng))
        draws = [Draw(sampling, example.position + row + 1) for row in range(ROWS)]
        expected, tokens, signals = self.top_k(example, draws)
        right = tokens == np.array(self._sampler.sample(example.final.numpy(), draws)[0])[:, None]
        return Trials(expected, signals, np.where(right.any(1), right.argmax(1), NONE))


def gather_trials(evaluator: Evaluator, samples: Sequence[Path], width: int, seconds: float) -> Trials:
    rng, end_s, parts = np.random.default_rng(0), time.monotonic() + seconds, []
    for path in islice(cycle(samples), MAX_TRIAL_BYTES // (4 * ROWS * width)):
        parts.append(evaluator.evaluate(Sample.load(path), rng))
        if time.monotonic() > end_s:
            break
    return Trials(*map(np.concatenate, zip(*parts, strict=True)))


def calibrate(weights: Weights, trials: Trials) -> float:
    """Fit the calibration's weights in place. Returns how often its first choice is right in the trials."""
    expected, signals, outcomes = map(torch.from_numpy, trials)
    ours: dict[str, Tensor] = {
        n: x.detach().requires_grad_() for n, x in weights.items() if "calibration" in n
    }
    steps = min(MAX_STEPS, MAX_EPOCHS * -(-len(outcomes) // STEP_ROWS))
    optimizer = torch.optim.AdamW(ours.values(), RATE)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, steps)
    for _ in range(steps):
        rows = torch.randint(len(outcomes), (STEP_ROWS,))
        optimizer.zero_grad()
        torch.autograd.backward(
            functional.cross_entropy(log_odds(ours, expected[rows], signals[rows]), outcomes[rows])
        )
        optimizer.step()
        schedule.step()
    with torch.no_grad():
        return float((log_odds(ours, expected, signals)[:, :NONE].argmax(1) == outcomes).float().mean())
