"""Training on many cores: pupil processes add gradients to a shared sum, and the caller takes the steps.

Nobody waits for a slow process. In return a gradient may be a step old, which momentum hides.
"""

import time
from collections.abc import Callable
from multiprocessing.synchronize import Lock, Semaphore
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.multiprocessing.spawn import start_processes
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.speculation.distill.lessons import random_lesson
from relay.speculation.distill.network import Network
from relay.speculation.distill.samples import Sample, studied_and_held_out
from relay.speculation.distill.teacher import Teacher
from relay.speculation.shape import Shape

MATRIX_RATE, VECTOR_RATE, TABLE_RATE = 0.005, 0.003, 0.024  # For a width of `RATE_WIDTH`.
RATE_WIDTH = 128
WEIGHT_DECAY = 0.03
WARM_UP_STEPS, DECAY_SHARE, LAST_RATE_SHARE = 50, 0.8, 0.01
NARROWEST_MATRIX = 16  # Muon is for the matrices that mix many features into many.
LESSONS_A_PUPIL = 1.5  # In a step.
COUNTED_SAMPLES = 2000
PATIENCE_S = 1.0


class Course(NamedTuple):
    folder: Path  # Of samples.
    seconds: float
    pupils: int
    rate_share: float  # Of the usual learning rates.


class _Board(NamedTuple):
    """Shared by all the processes."""

    weights: Tensor
    gradient: Tensor
    agreement: Tensor  # A running mean.
    lock: Lock
    lessons: Semaphore  # Released for each lesson in the gradient.


def train(
    checkpoint: Checkpoint,
    network: Network,
    shape: Shape,
    course: Course,
    report: Callable[[float], None],
) -> None:
    """After each step, `report` hears the early head's agreement with the model."""
    folder, seconds, pupils, rate_share = course
    context = torch.multiprocessing.get_context("spawn")
    weights = parameters_to_vector(network.parameters()).detach()
    # PyTorch moves a tensor to shared memory when it is sent to another process.
    board = _Board(weights, torch.zeros_like(weights), torch.zeros(()), context.Lock(), context.Semaphore(0))
    samples, _ = studied_and_held_out(folder)
    tokens = np.concatenate([Sample.load(path).tokens for path in samples[:COUNTED_SAMPLES]])
    counts = torch.tensor(np.bincount(tokens, minlength=checkpoint.config.vocabulary)).float()
    arguments = (checkpoint.path, shape, folder, counts, board)
    team = start_processes(_study, arguments, pupils, join=False, daemon=True)  # type: ignore[no-untyped-call]
    optimizer, started_s = Optimizer(network, checkpoint.config.width, rate_share), None
    try:
        while started_s is None or time.monotonic() < started_s + seconds:
            for _ in range(max(4, round(LESSONS_A_PUPIL * pupils))):
                while not board.lessons.acquire(timeout=PATIENCE_S):
                    team.join(0)  # Raises whatever a pupil died of.
            started_s = started_s or time.monotonic()
            optimizer.step(_take_gradient(board), (time.monotonic() - started_s) / seconds)
            board.weights.copy_(parameters_to_vector(network.parameters()).detach())
            report(float(board.agreement))
    finally:
        for process in team.processes:
            process.kill()
            process.join()


def _take_gradient(board: _Board) -> Tensor:
    with board.lock:
        gradient = board.gradient.clone()
        board.gradient.zero_()
        while board.lessons.acquire(block=False):
            pass  # These are in this gradient too.
    return nn.functional.normalize(gradient, dim=0)


def _study(seed: int, model: Path, shape: Shape, folder: Path, counts: Tensor, board: _Board) -> None:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # Sharp softmaxes make many, and they are slow.
    torch.manual_seed(seed)
    checkpoint, rng = open_checkpoint(model), np.random.default_rng(seed)
    network, teacher = Network(checkpoint.config, shape), Teacher(checkpoint, counts)
    samples, _ = studied_and_held_out(folder)
    weights, gradient = board.weights.clone(), torch.zeros_like(board.weights)
    vector_to_parameters(weights, network.parameters())
    _point_gradients(network, gradient)
    while True:
        sample = Sample.load(samples[int(rng.integers(len(samples)))])
        lesson = random_lesson(sample, rng)
        weights.copy_(board.weights)
        gradient.zero_()
        agreement = teacher.teach(network, lesson, float(sample.temperature))
        with board.lock:
            board.gradient.add_(gradient)
            board.agreement.lerp_(torch.tensor(agreement), 0.002 if board.agreement else 1.0)
            board.lessons.release()


def _point_gradients(network: Network, gradient: Tensor) -> None:
    """Make each parameter's gradient a view of one vector."""
    parameters = list(network.parameters())
    for parameter, part in zip(
        parameters, torch.split(gradient, [p.numel() for p in parameters]), strict=True
    ):
        parameter.grad = part.view_as(parameter)


class Optimizer:
    """Muon for the matrices and Adam for the rest, warmed up by the step and cooled by the clock."""

    def __init__(self, network: Network, width: int, rate_share: float = 1.0) -> None:
        linears = (module.weight for module in network.modules() if isinstance(module, nn.Linear))
        matrices = [weight for weight in linears if min(weight.shape) >= NARROWEST_MATRIX]
        table = network.early.tables.token
        rest = [p for p in network.parameters() if all(p is not taken for taken in (table, *matrices))]
        muon = torch.optim.Muon(matrices, weight_decay=WEIGHT_DECAY, adjust_lr_fn="match_rms_adamw")
        groups = [{"params": rest}, {"params": [table]}]
        self._optimizers: list[torch.optim.Optimizer] = [
            muon,
            torch.optim.Adam(groups, betas=(0.9, 0.99), fused=True),
        ]
        rates = MATRIX_RATE * (RATE_WIDTH / width) ** 0.5, VECTOR_RATE, TABLE_RATE
        self._rates = [rate * rate_share for rate in rates]
        self._network, self._steps = network, 0

    def step(self, gradient: Tensor, done: float) -> None:
        self._steps += 1
        share = min(1, self._steps / WARM_UP_STEPS, LAST_RATE_SHARE + max(1 - done, 0) / DECAY_SHARE)
        groups = [group for optimizer in self._optimizers for group in optimizer.param_groups]
        for group, rate in zip(groups, self._rates, strict=True):
            group["lr"] = rate * share
        _point_gradients(self._network, gradient)
        for optimizer in self._optimizers:
            optimizer.step()
