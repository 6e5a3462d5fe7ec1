"""Training on many cores: worker processes add gradients to a shared sum, and the caller takes the steps.

Nobody waits for a slow process. In return a gradient may be a step old, which momentum hides.
"""

import time
from collections.abc import Callable, Sequence
from multiprocessing.synchronize import Lock, Semaphore
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.multiprocessing.spawn import start_processes

from relay.backend.interface import Ints
from relay.model.config import Config
from relay.speculation.drafters.distilled.file import Shape
from relay.speculation.drafters.distilled.training.examples import draw_example
from relay.speculation.drafters.distilled.training.loss import Loss
from relay.speculation.drafters.distilled.training.muon import Muon
from relay.speculation.drafters.distilled.training.network import TorchDrafter, Weights
from relay.speculation.drafters.distilled.training.orphans import deaf_to_ctrl_c, end_with_parent

MATRIX_RATE, VECTOR_RATE, TABLE_RATE = 0.006, 0.002, 0.02  # For a width of `RATE_WIDTH`.
RATE_WIDTH = 128
MOMENTUM, DECAY = 0.9, 0.02  # Muon's.
COOLING_SHARE = 0.9  # Of the time, over which the rates fall.
WARM_UP_STEPS, LAST_RATE_SHARE = 20, 0.005
NARROWEST_MATRIX = 16  # Muon is for the matrices that mix many features into many.
FROZEN = ("input_scale", "final_scale")  # These are measured.
CORES_A_THREAD = 8  # The optimizer gets one thread for this many cores.
POLL_S = 1.0
BLEND = 0.005  # Of each new agreement, into the running mean.


class TrainingSpec(NamedTuple):
    """All that a worker needs."""

    config: Config
    shape: Shape
    tokens: Ints  # The readout's.
    frequencies: Tensor  # Of every token.
    matrix: Tensor  # The model's LM head,
    gains: Tensor  # and its norm's gains.
    samples: Sequence[Path]

    def network(self, weights: Weights) -> TorchDrafter:
        return TorchDrafter(self.config, self.shape, self.tokens, weights, self.matrix)

    def views(self, vector: Tensor) -> Weights:
        """One vector, cut into a drafter's tensors."""
        shapes = self.shape.tensors(self.config)
        parts = torch.split(vector, [int(np.prod(shape)) for shape in shapes.values()])
        return {name: part.view(shapes[name]) for name, part in zip(shapes, parts, strict=True)}


class _Shared(NamedTuple):
    """PyTorch moves a tensor to shared memory when it is sent to another process."""

    weights: Tensor
    gradient: Tensor
    agreement: Tensor  # A running mean.
    lock: Lock
    handed_in: Semaphore  # Released for each addition to the gradient.


def train(
    spec: TrainingSpec, start: Weights, seconds: float, cores: int, report: Callable[[float], None]
) -> Weights:
    """After each step, `report` hears the drafter's agreement with the model."""
    context = torch.multiprocessing.get_context("spawn")
    vector = torch.cat([tensor.flatten() for tensor in start.values()])
    shared = _Shared(
        vector.clone(), torch.zeros_like(vector), torch.zeros(()), context.Lock(), context.Semaphore(0)
    )
    threads = max(cores // CORES_A_THREAD, 1)
    torch.set_num_threads(threads)
    workers = max(cores - threads + 1, 1)
    with deaf_to_ctrl_c():
        team = start_processes(_work, (spec, shared), workers, join=False, daemon=True)  # type: ignore[no-untyped-call]
    gradient, end_s, started_s = torch.zeros_like(vector), time.monotonic() + seconds, None
    optimizer = _Optimizer(_trainable(spec.views(vector), spec.views(gradient)), spec)
    try:
        while started_s is None or time.monotonic() < end_s:
            for _ in range(max(4, workers)):
                while not shared.handed_in.acquire(timeout=POLL_S):
                    team.join(0)  # Raises whatever a worker died of.
            started_s = started_s or time.monotonic()
            _take_gradient(shared, gradient)
            done = (time.monotonic() - started_s) / max(end_s - started_s, POLL_S)
            optimizer.step(done)
            shared.weights.copy_(vector)
            report(float(shared.agreement))
    finally:
        for process in team.processes:
            process.kill()
            process.join()
    return spec.views(vector)


def _take_gradient(shared: _Shared, gradient: Tensor) -> None:
    with shared.lock:
        gradient.copy_(shared.gradient)
        shared.gradient.zero_()
        while shared.handed_in.acquire(block=False):
            pass  # These are in this gradient too.
    gradient.nan_to_num_(0, 0, 0).div_(gradient.norm() + 1e-12)


def _trainable(weights: Weights, gradients: Weights) -> Weights:
    """Those of `weights` that are, now gathering their gradients in `gradients`."""
    trainable = {name: tensor for name, tensor in weights.items() if name not in FROZEN}
    for name, tensor in trainable.items():
        tensor.requires_grad_().grad = gradients[name]
    return trainable


def _work(seed: int, spec: TrainingSpec, shared: _Shared) -> None:
    end_with_parent()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # Sharp softmaxes make many, and they are slow.
    torch.manual_seed(seed)
    vector = shared.weights.clone()
    gradient = torch.zeros_like(shared.weights)
    rng = np.random.default_rng(seed)
    network = spec.network(spec.views(vector))
    loss = Loss(spec.matrix, spec.gains, spec.frequencies)
    _trainable(network.weights, spec.views(gradient))
    while True:
        vector.data.copy_(shared.weights)
        gradient.zero_()
        agreement = loss.backward(network, draw_example(spec.samples, rng))
        with shared.lock:
            shared.gradient.add_(gradient)
            shared.agreement.lerp_(torch.tensor(agreement), BLEND if shared.agreement else 1.0)
            shared.handed_in.release()


class _Optimizer:
    """Muon for the matrices and Adam for the rest, warmed up by the step and cooled by the clock."""

    def __init__(self, weights: Weights, spec: TrainingSpec) -> None:
        matrices, vectors, tables = groups = list[Tensor](), list[Tensor](), list[Tensor]()
        for name, tensor in weights.items():
            if name in ("table.code", "table.wide"):
                tables.append(tensor)
            elif tensor.ndim == 2 and min(tensor.shape) >= NARROWEST_MATRIX:
                matrices.append(tensor)
            else:
                vectors.append(tensor)
        self._muon, self._steps = Muon(matrices, DECAY, MOMENTUM), 0
        self._adam = torch.optim.Adam(
            [{"params": group} for group in groups[1:]], betas=(0.9, 0.99), fused=True
        )
        self._narrowness = (RATE_WIDTH / spec.config.width) ** 0.5

    def step(self, done: float) -> None:
        self._steps += 1
        share = min(1, self._steps / WARM_UP_STEPS, LAST_RATE_SHARE + max(1 - done, 0) / COOLING_SHARE)
        for group, rate in zip(
            self._adam.param_groups, (VECTOR_RATE, TABLE_RATE * self._narrowness), strict=True
        ):
            group["lr"] = rate * share
        self._muon.step(MATRIX_RATE * self._narrowness * share)
        self._adam.step()
