"""Kinds of hindsight that were tried beside the shipped one (journal/hindsight.md), each on one core.

    python -m experiments.drafters.variants write FOLDER --minutes 10
    python -m experiments.drafters.hindsights FOLDER '{"delta": true}' [--steps 400]

Each takes the place of the shipped heads' own, and is then trained together with the rest of them.
"""

from pathlib import Path

import msgspec
import numpy as np
import torch
import typer
from torch import Tensor, nn
from torch.nn import functional
from torch.nn.utils import parameters_to_vector

from relay.model.checkpoint import open_checkpoint
from relay.speculation.distill.lessons import ROWS, Lesson, plain_lesson, random_lags, random_lesson
from relay.speculation.distill.network import Network
from relay.speculation.distill.parts import Mlp, filled, linear
from relay.speculation.distill.recall import KNOBS_AT_FIRST, MASKED
from relay.speculation.distill.samples import Sample, studied_and_held_out
from relay.speculation.distill.teacher import Teacher
from relay.speculation.distill.training import Optimizer
from relay.speculation.heads import load_heads

TOY = open_checkpoint()
WIDTH = TOY.config.width
LESSONS_A_STEP, MAX_HELD_OUT, HIT_RATE, RATE_SHARE = 8, 100, 0.76, 0.2


class Variant(msgspec.Struct, forbid_unknown_fields=True):
    heads: int = 1
    key_width: int = 64  # For all the heads together.
    own_query: bool = False  # A matrix for queries, besides the one for keys.
    knobs: bool = True  # Otherwise every draft has the same sharpness, bar and recency.
    delta: bool = False  # Keep the error that is left after the correction, as the delta rule does.
    mlp: int = 0  # The width of an MLP after the correction.


class Hindsight(nn.Module):
    def __init__(self, variant: Variant) -> None:
        super().__init__()
        self.variant, heads = variant, variant.heads
        self.key, self.query = linear(WIDTH, variant.key_width), linear(WIDTH, variant.key_width, 0)
        self.knobs, self.mlp = linear(WIDTH, 4 * heads, 0.1), Mlp(WIDTH, max(variant.mlp, 1))
        self.usual = nn.Parameter(torch.tensor(KNOBS_AT_FIRST)[:, None, None, None].repeat(1, heads, 1, 1))
        self.guess_gain, self.error_gain = filled(1.0, WIDTH), filled(0.6 / heads, heads, 1, WIDTH)
        self.carried = filled(0.3, 1)

    @torch.autocast("cpu", enabled=False)
    def forward(self, lesson: Lesson, features: Tensor) -> Tensor:
        variant, rows = self.variant, torch.arange(ROWS)
        keys, own = (
            f(features).view(ROWS, variant.heads, -1).transpose(0, 1) for f in (self.key, self.query)
        )
        keys = functional.normalize(keys, dim=2)
        knobs = self.usual + variant.knobs * self.knobs(features).T.view(4, -1, ROWS, 1)
        gate, sharpen, nothing, recency = knobs
        ages = rows[:, None] - rows
        known = (ages > lesson.lags[:, None]) & lesson.drafted & lesson.fed[lesson.start :]
        likeness = (keys + variant.own_query * own / 8) @ keys.transpose(1, 2)
        scores = (likeness - nothing) * sharpen.exp() - recency * ages.clamp(min=1).log() + ~known * MASKED
        weights = functional.pad(scores, (0, 1)).softmax(2)[..., :-1]
        errors = lesson.final[lesson.start :] - features * self.guess_gain
        if variant.delta:
            errors = torch.linalg.solve_triangular(
                weights * self.carried, errors, upper=False, unitriangular=True
            )
        change = (weights @ errors * self.error_gain * 2 * gate.sigmoid()).sum(0)
        return features + change + bool(variant.mlp) * self.mlp(features + 3 * change)


def main(folder: Path, options: str, steps: int = 400) -> None:
    torch.set_num_threads(1)
    heads, rng = load_heads(TOY), np.random.default_rng(0)
    network = Network(TOY.config, heads.shape)
    network.load_state_dict({name: torch.tensor(tensor) for name, tensor in heads.tensors.items()})
    network.early.hindsight = Hindsight(msgspec.json.decode(options, type=Variant))
    teacher, optimizer = Teacher(TOY, torch.ones(1)), Optimizer(network, WIDTH, RATE_SHARE)
    studied, held_out = studied_and_held_out(folder)
    for step in range(steps):
        network.zero_grad()
        for sample in map(Sample.load, rng.choice(studied, LESSONS_A_STEP)):
            teacher.teach(network, random_lesson(sample, rng), float(sample.temperature))
        gradient = parameters_to_vector(p * 0 if p.grad is None else p.grad for p in network.parameters())
        optimizer.step(functional.normalize(gradient.detach(), dim=0), step / steps)
    agreements = [
        teacher.teach(network, plain_lesson(sample, random_lags(rng, HIT_RATE)), float(sample.temperature))
        for sample in map(Sample.load, held_out[:MAX_HELD_OUT])
    ]
    print(f"{options}: agreement {np.mean(agreements):.4f}")


if __name__ == "__main__":
    typer.run(main)
