"""The recipe: how large the heads are, and how the time is spent on writing, training and calibrating."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import torch
from msgspec.structs import replace

from relay.backend.kernels.simd import LANES
from relay.backend.probe import warm
from relay.errors import UserError
from relay.model.checkpoint import Config, open_checkpoint
from relay.speculation.distill.calibration import Examiner, Trials, calibrate
from relay.speculation.distill.corpus import Prompts
from relay.speculation.distill.network import Network
from relay.speculation.distill.samples import OUTPUT_TOKENS, Sample, Writer, studied_and_held_out
from relay.speculation.distill.training import Course, train
from relay.speculation.heads import Heads
from relay.speculation.shape import WEIGHT_LIMIT, Shape

Result = TypeVar("Result")

WRITING_SHARE, TRAINING_SHARE, EXAMINING_SHARE = 0.3, 0.66, 0.04  # Of the time.
RESUMED_RATE = 0.3  # Of the usual learning rates, which would undo what the heads know.
TICK_S = 1.0
MAX_EXAMINED = 1500
WIDEST_JOINED_HEAD, WIDEST_TABLE = 64, 32
EARLY_MLPS, LATE_MLP = (0.75, 2.0), 0.75  # In widths of the model.


@dataclass(frozen=True, slots=True)
class Job:
    model: Path
    shape: Shape
    folder: Path  # For the samples.
    seconds: float
    processes: int
    resumed: Heads | None = None  # To go on from, in place of random weights. They have the job's shape.


class Fit(NamedTuple):
    heads: Heads
    early_hit_rate: float  # On held-out samples, at every temperature.
    late_hit_rate: float


def choose_shape(config: Config, early_layers: int) -> Shape:
    """The token table costs nothing to run, so it takes whatever weights the limit leaves."""
    if config.context < 2 * OUTPUT_TOKENS:
        raise UserError(f"distilling needs a context of {2 * OUTPUT_TOKENS} tokens or more")

    def mlp(widths: float) -> int:
        return max(1, round(widths * config.width / LANES)) * LANES

    joined = 2 if config.key_heads % 2 == 0 and 2 * config.head_width <= WIDEST_JOINED_HEAD else 1
    mlps = tuple(map(mlp, EARLY_MLPS))
    shape = Shape(early_layers, mlps, joined, table_width=1, late_mlp=mlp(LATE_MLP), hindsight=True)
    spare = WEIGHT_LIMIT * config.weights - sum(p.numel() for p in Network(config, shape).parameters())
    if spare < 0:
        raise UserError(f"this model is too small for drafters within {WEIGHT_LIMIT:.0%} of its weights")
    return replace(shape, table_width=min(1 + int(spare / (config.vocabulary + config.width)), WIDEST_TABLE))


def distill(job: Job, corpus: str, chat: str | None, report: Callable[[str], None]) -> Fit:
    """`report` hears, from time to time, what is going on."""
    warm()  # Or each process would compile the kernels for itself.
    _in_parallel(job, partial(write_samples, job, corpus, chat), partial(report, "writing samples"))
    return fit(job, report)


def fit(job: Job, report: Callable[[str], None]) -> Fit:
    """Train and calibrate on the samples in the job's folder."""
    torch.set_num_threads(1)
    checkpoint, (studied, held_out) = open_checkpoint(job.model), studied_and_held_out(job.folder)
    network = Network(checkpoint.config, job.shape)
    if job.resumed:
        network.load_state_dict({name: torch.tensor(x) for name, x in job.resumed.tensors.items()})
    rate_share = RESUMED_RATE if job.resumed else 1.0
    course = Course(job.folder, job.seconds * TRAINING_SHARE, job.processes, rate_share)

    def on_step(agreement: float) -> None:
        report(f"training on {len(studied)} samples: agreement {agreement:.3f}")

    train(checkpoint, network, job.shape, course, on_step)
    parts = _in_parallel(job, partial(_examine, job, network, held_out), partial(report, "calibrating"))
    pairs = [pair for part in parts for pair in part]
    early, late = map(Trials.join, zip(*pairs, strict=True))
    hit_rates = calibrate(network.early.chooser, early), calibrate(network.late.chooser, late)
    return Fit(Heads(job.shape, {name: x.numpy() for name, x in network.state_dict().items()}), *hit_rates)


def write_samples(job: Job, corpus: str, chat: str | None, seed: int) -> None:
    checkpoint, rng, names = open_checkpoint(job.model), np.random.default_rng(seed), count()
    writer, prompts = (
        Writer(checkpoint, job.shape.early_layers),
        Prompts(corpus, checkpoint.tokenizer(), chat),
    )
    deadline_s = time.monotonic() + job.seconds * WRITING_SHARE
    while True:
        for sample in writer.write_some(prompts, rng):
            sample.save(job.folder / f"{seed}-{next(names)}.safetensors")
        if time.monotonic() > deadline_s:
            return


def _examine(job: Job, network: Network, samples: Sequence[Path], seed: int) -> list[tuple[Trials, Trials]]:
    torch.set_num_threads(1)
    examiner, rng = Examiner(open_checkpoint(job.model), network), np.random.default_rng(seed)
    deadline_s, pairs = time.monotonic() + job.seconds * EXAMINING_SHARE, []
    for index in range(seed, MAX_EXAMINED, job.processes):
        pairs.append(examiner.examine(Sample.load(samples[index % len(samples)]), rng))
        if time.monotonic() > deadline_s:
            break
    return pairs


def _in_parallel(job: Job, work: Callable[[int], Result], tick: Callable[[], None]) -> list[Result]:
    with ProcessPoolExecutor(job.processes, get_context("spawn")) as pool:
        futures = [pool.submit(work, seed) for seed in range(job.processes)]
        while wait(futures, TICK_S).not_done:
            tick()
        return [future.result() for future in futures]
