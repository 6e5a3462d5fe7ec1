"""Early heads that were tried beside the shipped one (journal/guess-heads.md), each trained on one core.

    python experiments/drafters/variants.py write FOLDER --minutes 10 [--layers 2]
    python experiments/drafters/variants.py train FOLDER '{"pointer": true}' [--steps 1200]

Samples written with `--layers 4` or `--layers 6` give a head for a middle stage.
"""

import math
from pathlib import Path

import msgspec
import numpy as np
import torch
import typer
from torch import Tensor, nn
from torch.nn.utils import parameters_to_vector

from relay.backend import tensors
from relay.model.checkpoint import open_checkpoint
from relay.speculation.distill import recipe
from relay.speculation.distill.corpus import read_corpus
from relay.speculation.distill.lessons import ROWS, Lesson, plain_lesson, random_lags
from relay.speculation.distill.network import Network
from relay.speculation.distill.parts import normed
from relay.speculation.distill.samples import Sample, studied_and_held_out
from relay.speculation.distill.training import Optimizer
from relay.speculation.shape import Shape

TOY = open_checkpoint()
WIDTH, VOCABULARY = TOY.config.width, TOY.config.vocabulary
EMBEDDING = normed(torch.tensor(tensors.embedding(TOY)))
OUTPUT = torch.tensor(tensors.output_matrix(TOY) * tensors.output_gains(TOY))
LESSONS_A_STEP, MAX_HELD_OUT, HIT_RATE = 4, 100, 0.72
app = typer.Typer()


class Variant(msgspec.Struct, forbid_unknown_fields=True):
    mlps: tuple[int, ...] = (128, 128)  # One alone has no attention; three have it twice.
    joined_heads: int = 2
    table_width: int = 1
    feedback: bool = True
    hint: bool = True
    bigram_buckets: int = 0  # A hashed table of the last two tokens.
    counts: bool = False  # Boost every token by how often it has followed the last 0, 1 and 2 tokens.
    pointer: bool = False  # Boost every token by the attention that its earlier occurrences get.
    variation: float = 2.0
    cross_entropy: float = 0.2


class FirstStage(Network):
    def __init__(self, variant: Variant) -> None:
        super().__init__(TOY.config, Shape(0, variant.mlps, variant.joined_heads, variant.table_width, 16))
        self.variant, self.gates = variant, nn.Linear(WIDTH, 5)
        self.bigrams, self.widen = nn.Embedding(max(variant.bigram_buckets, 1), 16), nn.Linear(16, WIDTH)
        self.pointer_query = nn.Linear(WIDTH, TOY.config.head_width, bias=False)
        nn.init.normal_(self.bigrams.weight, std=0.1)

    def logits(self, lesson: Lesson) -> Tensor:
        variant, tokens, early = self.variant, lesson.tokens, lesson.early.float()
        if variant.bigram_buckets:
            buckets = (tokens * 2654435761 + tokens.roll(1) * 40503) % 1000003 % variant.bigram_buckets
            early = early + self.widen(self.bigrams(buckets))
        match, hinted = lesson.match * variant.hint, lesson.hinted * variant.hint
        lesson = lesson._replace(early=early, fed=lesson.fed & variant.feedback, match=match, hinted=hinted)
        features, boosts, _ = self(lesson, EMBEDDING, torch.arange(1))
        logits = ((features * self.early.chooser.gain) @ OUTPUT.T).float()
        logits, gates = logits.scatter_add(1, hinted[:, None], boosts[:, None]), self.gates(features).float()
        if variant.counts:
            logits = logits + sum(
                gates[:, [order]] * follower_counts(tokens, order).log1p() for order in range(3)
            )
        if variant.pointer:
            copied = self.point(lesson, features)
            logits = logits + gates[:, [3]] * (100 * copied).log1p() + gates[:, [4]] * 3 * copied
        return logits

    def point(self, lesson: Lesson, features: Tensor) -> Tensor:
        memory, length = self.early.memory, len(lesson.tokens)
        keys = memory.turn(memory.parent(lesson.early.roll(1, 0)), 0)
        scores = memory.turn(self.pointer_query(features), lesson.start) @ keys.T / math.sqrt(keys.shape[1])
        future = torch.arange(length) > torch.arange(lesson.start, length)[:, None]
        return by_token(lesson.tokens, scores.float().masked_fill(future, -math.inf).softmax(1))


def by_token(tokens: Tensor, weights: Tensor) -> Tensor:
    return torch.zeros(ROWS, VOCABULARY).index_add(1, tokens, weights)


def follower_counts(tokens: Tensor, order: int) -> Tensor:
    rows, earlier = torch.arange(len(tokens) - ROWS, len(tokens))[:, None], torch.arange(len(tokens))
    alike = (earlier <= rows) & (earlier >= order)
    for back in range(order):
        alike &= tokens.roll(1 + back) == tokens[rows - back]
    return by_token(tokens, alike.float())


def compare(head: FirstStage, path: Path, rng: np.random.Generator) -> tuple[Tensor, Tensor]:
    """The head's log-probabilities and the model's."""
    sample = Sample.load(path)
    lesson, temperature = plain_lesson(sample, random_lags(rng, HIT_RATE)), sample.temperature.clip(0.7, 1.5)
    with torch.autocast("cpu", torch.bfloat16):
        drafted, true = head.logits(lesson), (lesson.final[-ROWS:].float() @ OUTPUT.T).float()
    return (drafted / float(temperature)).log_softmax(1), (true / float(temperature)).log_softmax(1)


@app.command()
def write(folder: Path, minutes: float = 10, layers: int = 2, seed: int = 0) -> None:
    folder.mkdir(exist_ok=True)
    job = recipe.Job(
        TOY.path, recipe.choose_shape(TOY.config, layers), folder, 60 * minutes / recipe.WRITING_SHARE, 1
    )
    recipe.write_samples(job, read_corpus([]), None, seed)


@app.command()
def train(folder: Path, options: str, steps: int = 1200) -> None:
    torch.set_num_threads(1)
    variant, rng = msgspec.json.decode(options, type=Variant), np.random.default_rng(0)
    head, (studied, held_out) = FirstStage(variant), studied_and_held_out(folder)
    optimizer = Optimizer(head, WIDTH)
    for step in range(steps):
        head.zero_grad()
        for path in rng.choice(studied, LESSONS_A_STEP):
            drafted, true = compare(head, path, rng)
            overlap, surprise = torch.minimum(drafted, true).exp().sum(), -(true.exp() * drafted).sum()
            (variant.cross_entropy * surprise - variant.variation * overlap).backward()
        gradient = parameters_to_vector(
            p * 0 if p.grad is None else p.grad for p in head.parameters()
        ).detach()
        optimizer.step(gradient / gradient.norm(), step / steps)
    hits = []
    for path in held_out[:MAX_HELD_OUT]:
        noise = torch.tensor(rng.gumbel(size=(ROWS, VOCABULARY)))
        drafted, true = ((x.detach() + noise).argmax(1) for x in compare(head, path, rng))
        hits.append((drafted == true).float().mean())
    print(f"{options}: hit rate {np.mean(hits):.4f}")


if __name__ == "__main__":
    app()
