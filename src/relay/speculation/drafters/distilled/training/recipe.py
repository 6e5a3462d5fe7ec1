"""The recipe: how large a drafter is, and how the time is spent on samples and on training."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import torch
from msgspec.structs import replace

from relay.backend.footprint import model_bytes, slot_bytes
from relay.backend.interface import PAGE_SLOTS, Floats
from relay.backend.tensors import Table, output_gains
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint, Config
from relay.speculation.drafters.distilled.file import WEIGHT_LIMIT, DrafterFile, Label, Shape, roomy_shape
from relay.speculation.drafters.distilled.training.collecting import (
    BATCH_TIME_SHARE,
    Collection,
    Teacher,
)
from relay.speculation.drafters.distilled.training.evaluation import HitRate, hit_rates
from relay.speculation.drafters.distilled.training.network import Weights, initial_weights
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, studied_and_held_out
from relay.speculation.drafters.distilled.training.split import TINY_MODEL_BYTES, SplitModel, as_sampled
from relay.speculation.drafters.distilled.training.syllabus import LONGEST_SAMPLE, Syllabus
from relay.speculation.drafters.distilled.training.training import TrainingSpec, train

COLLECTING_SHARE, EVALUATING_SHARE = 0.6, 0.02  # Of the time, at most. Training takes the rest.
WEIGHTS_A_CORE_SECOND = 400  # That distilling can fill. With less time, a second block costs hits.
ROWS_A_WEIGHT = 64  # More samples than this would not repay their time.
COUNTED_SAMPLES, MEASURED_SAMPLES = 6000, 64
SMALLEST_COLUMN = 0.35  # Of a normed state. Most of Gemma's are far smaller. Making all alike does harm.
# Of the split model, side by side; and the most that one's KV cache holds.
MAX_COPIES, BATCH_SLOTS = (16, 2**16)
FULL_BATCH = 32  # Samples. With fewer, a step's time goes on reading the weights.
SLOW_CORE_RATE = 50e9  # Multiply-adds a second. It sizes the first batch, before any has been timed.
PROCESS_BYTES = 250 * 2**20  # Besides weights and KV cache.
MEMORY_SHARE = 0.6

Report = Callable[[str], None]  # Hears, from time to time, what is going on.


@dataclass(frozen=True, slots=True)
class Distillation:
    checkpoint: Checkpoint
    shape: Shape
    folder: Path  # For the samples.
    seconds: float
    end_s: float  # By the monotonic clock.
    cores: int

    @property
    def collecting_s(self) -> float:
        return self.seconds * COLLECTING_SHARE


def choose_shape(config: Config, first_layers: int, core_seconds: float = 0) -> Shape:
    """Two blocks if there is time to train them. If the limit allows not even one, it is narrower."""
    if config.context < 2 * ROWS:
        raise UserError(f"distilling needs a context of {2 * ROWS} tokens or more")
    roomy, limit = roomy_shape(config, first_layers), WEIGHT_LIMIT * config.weights
    deep, readout = replace(roomy, mlps=roomy.mlps * 2), roomy.readout_tokens
    if deep.weights(config) <= min(limit, WEIGHTS_A_CORE_SECOND * core_seconds):
        return deep
    if roomy.weights(config) <= limit:
        return roomy
    tight = Shape(first_layers, (config.width,), readout, min(readout, 4096), 24, wide_tokens=1)
    if (spare := limit - tight.weights(config)) < 0:
        raise UserError(f"this model is too small for a drafter within {WEIGHT_LIMIT:.0%} of its weights")
    return replace(tight, wide_tokens=min(1 + int(spare / (2 * config.width)), readout))


def local_teachers(job: Distillation, split: Sequence[range]) -> list[Teacher]:
    """Copies of the split model. Several with few threads each are quicker than one with many.

    But each reads all the weights for each step, so there are only as many as have time for a full batch.
    """
    checkpoint = as_sampled(job.checkpoint)
    cores = job.cores
    memory_bytes = MEMORY_SHARE * psutil.virtual_memory().available
    config = checkpoint.config
    if model_bytes(checkpoint) < TINY_MODEL_BYTES:
        split = [split[0], range(split[0].stop, config.layers)]
    samples = int(BATCH_TIME_SHARE * job.collecting_s * cores * SLOW_CORE_RATE / (2 * ROWS * config.weights))
    each_slot_bytes = sum(slot_bytes(config, layers) for layers in split)
    fixed_bytes = model_bytes(checkpoint) + len(split) * PROCESS_BYTES
    fitting = int(memory_bytes // (fixed_bytes + BATCH_SLOTS * each_slot_bytes))
    most = max(min(MAX_COPIES, cores, fitting, samples // FULL_BATCH), 1)
    copies = max(count for count in range(1, most + 1) if cores % count * 8 <= cores)
    slots = np.clip(
        (memory_bytes / copies - fixed_bytes) / each_slot_bytes, LONGEST_SAMPLE + PAGE_SLOTS, BATCH_SLOTS
    )
    first_samples = max(samples // copies, min(FULL_BATCH, int(samples / BATCH_TIME_SHARE)), 2)
    return [
        SplitModel(checkpoint.path, split, int(slots), cores // copies, first_samples) for _ in range(copies)
    ]


class Outcome(NamedTuple):
    """The hit rates are all on the same text, which none of them has seen."""

    drafter: DrafterFile
    own: HitRate
    retrieval: HitRate
    rival: HitRate | None


def distill(
    job: Distillation,
    teachers: Sequence[Teacher],
    syllabus: Syllabus,
    report: Report,
    find_rival: Callable[[], DrafterFile | None],
) -> Outcome:
    """Train a drafter from random weights. Its rival is the drafter that it would replace."""
    model, shape, evaluating_s = job.checkpoint, job.shape, EVALUATING_SHARE * job.seconds
    wanted = ROWS_A_WEIGHT * shape.weights(model.config) // ROWS
    collection = Collection(syllabus.draw, job.folder, wanted, job.collecting_s)
    collection.run(teachers, lambda: report(f"sampling the model: {collection.tokens:,} tokens"))
    studied, held_out = studied_and_held_out(job.folder)
    spec, source = _course(model, shape, studied), f"on the {collection.tokens:,} tokens that it studies"
    seconds = job.end_s - time.monotonic() - evaluating_s
    weights = train(
        spec, _start(spec), seconds, job.cores, lambda rate: report(f"hit rate {rate:.3f} {source}")
    )
    label = Label(model.digest(), shape, 0, job.seconds / 60)
    tensors = {n: x.detach().numpy() for n, x in weights.items()}
    rival = find_rival()
    files = [DrafterFile(label, spec.tokens, tensors), *filter(None, [rival])]
    rates = hit_rates(as_sampled(model), files, held_out, evaluating_s)
    drafter = DrafterFile(replace(label, hit_rate=rates[0].overall), spec.tokens, tensors)
    return Outcome(drafter, rates[0], rates[-1], rates[1] if rival else None)


def _course(checkpoint: Checkpoint, shape: Shape, samples: Sequence[Path]) -> TrainingSpec:
    config = checkpoint.config
    # Tokenizers number tokens roughly by how common they are, which ranks those that no sample has.
    counts = np.linspace(1, 0.5, config.vocabulary)
    for path in samples[:: -(-len(samples) // COUNTED_SAMPLES)]:
        np.add.at(counts, Sample.load(path).tokens, 1)
    ranked = np.argsort(-counts, kind="stable").astype(np.int32)
    counts[ranked[shape.readout_tokens :]] = 0
    table, matrix = Table(checkpoint, config.output_name), torch.empty(len(counts), config.width).bfloat16()
    for tokens in np.array_split(np.arange(len(counts), dtype=np.int32), 64):
        matrix[tokens[0] : tokens[-1] + 1] = torch.from_numpy(table[tokens])
    gains, frequencies = torch.tensor(output_gains(checkpoint)), torch.tensor(counts).float()
    return TrainingSpec(config, shape, ranked[: shape.readout_tokens], frequencies, matrix, gains, samples)


def _start(spec: TrainingSpec) -> Weights:
    """Random weights, and the scales that lift the states' smallest columns."""
    weights, samples = initial_weights(spec.config, spec.shape), spec.samples[:MEASURED_SAMPLES]
    loaded = [Sample.load(path) for path in samples]
    weights["input_scale"][:] = _scales([sample.first.floats() for sample in loaded])
    weights["final_scale"][:] = _scales([sample.final.floats() for sample in loaded])
    return weights


def _scales(states: Sequence[Floats]) -> torch.Tensor:
    sizes = np.sqrt(np.square(np.concatenate(states)).mean(axis=0) + 1e-4)
    return torch.from_numpy(np.maximum(SMALLEST_COLUMN / sizes, 1))
