"""A teacher on one machine: the model as a chain of stage processes, so that none holds all of it.

These are the layers and the sampler that serve, so the drafter learns from what it will see.
"""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from relay.backend.footprint import max_sequences
from relay.backend.interface import Draw, Ints, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.training.orphans import deaf_to_ctrl_c, end_with_parent
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, States

Result = TypeVar("Result")


class StageRun:
    """Runs one batch of texts at a time through a range of layers."""

    def __init__(self, model: Path, layers: range, capacity_slots: int) -> None:
        self._layers = LayerRange(open_checkpoint(model), layers, capacity_slots)
        self._sequences = self._lengths = np.zeros(0, np.int32)
        self._samplings: Sequence[Sampling] = ()

    def begin(self, limits: Sequence[int], samplings: Sequence[Sampling] = ()) -> None:
        for sequence in self._sequences.tolist():
            self._layers.close(sequence)
        self._sequences = np.array([self._layers.open(limit, [])[0] for limit in limits], np.int32)
        self._lengths, self._samplings = np.zeros_like(self._sequences), samplings

    def extend(self, texts: Ints, inputs: Any) -> Any:
        """Add a row to each of `texts`, or several to one.

        Stages pass states on, but the first takes tokens, and the last gives each text's next token.
        """
        slots = self._lengths[texts] + (np.arange(len(inputs), dtype=np.int32) if len(texts) == 1 else 0)
        self._lengths[texts] += len(inputs) // len(texts)
        rows = Rows(np.broadcast_to(self._sequences[texts], slots.shape), slots, np.ones_like(slots))
        layers = self._layers
        states = layers.run(rows, layers.embed(inputs) if layers.layers.start == 0 else inputs)
        if layers.layers.stop < layers.checkpoint.config.layers:
            return states
        draws = [Draw(self._samplings[text], int(self._lengths[text])) for text in texts]
        return layers.sample(states[-len(texts) :], draws)[0]

    def states(self) -> list[States]:
        texts = zip(self._sequences.tolist(), self._lengths.tolist(), strict=True)
        return [States.of(self._layers.recall(sequence, 0, length)) for sequence, length in texts]


_stage: StageRun  # Of this process.


def _load(model: Path, layers: range, capacity_slots: int, threads: int) -> None:
    global _stage
    end_with_parent()
    set_threads(threads)
    _stage = StageRun(model, layers, capacity_slots)


def _call(method: Callable[..., Result], *arguments: Any) -> Result:
    return method(_stage, *arguments)


class StageProcess:
    def __init__(self, model: Path, layers: range, capacity_slots: int, threads: int) -> None:
        self._pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        with deaf_to_ctrl_c():
            self._loaded = self._pool.submit(_load, model, layers, capacity_slots, threads)

    def call(self, method: Callable[..., Result], *arguments: Any) -> Result:
        """Run one of `StageRun`'s methods there."""
        self._loaded.result()
        return self._pool.submit(_call, method, *arguments).result()

    def close(self) -> None:
        self._pool.shutdown(cancel_futures=True)


class SplitModel:
    """Implements `Teacher`. Only one of its stages works at a time, so each may use all the threads."""

    def __init__(
        self, model: Path, split: Sequence[range], capacity_slots: int, threads: int, first_samples: int
    ) -> None:
        self.capacity_slots, self.first_samples = capacity_slots, first_samples
        self.most_samples = min(
            capacity_slots // ROWS, max_sequences(open_checkpoint(model).config, capacity_slots)
        )
        self._stages = [StageProcess(model, layers, capacity_slots, threads) for layers in split]

    def write(self, prompts: Sequence[list[int]], samplings: Sequence[Sampling]) -> list[Sample]:
        texts, everyone = [list(prompt) for prompt in prompts], np.arange(len(prompts), dtype=np.int32)
        for stage in self._stages:
            stage.call(StageRun.begin, [len(text) + ROWS for text in texts], samplings)
        drawn = [self._extend(np.array([at]), text)[0] for at, text in enumerate(texts)]
        for _ in range(ROWS):
            for text, token in zip(texts, drawn, strict=True):
                text.append(token)
            drawn = self._extend(everyone, drawn)
        return self._samples(texts, samplings)

    def close(self) -> None:
        for stage in self._stages:
            stage.close()

    def _extend(self, texts: Ints, tokens: list[int]) -> list[int]:
        rows: Any = np.array(tokens, np.int32)
        for stage in self._stages:
            rows = stage.call(StageRun.extend, texts, rows)
        return list(rows)

    def _samples(self, texts: Sequence[list[int]], samplings: Sequence[Sampling]) -> list[Sample]:
        firsts, finals = (stage.call(StageRun.states) for stage in (self._stages[0], self._stages[-1]))
        return [
            Sample(np.array(text, np.int32), first, final, sampling.temperature)
            for text, first, final, sampling in zip(texts, firsts, finals, samplings, strict=True)
        ]
