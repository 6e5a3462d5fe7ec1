"""A teacher on one machine: the model as a chain of stage processes, so that none holds all of it.

These are the layers and the sampler that serve, so the drafter learns from what it will see.
"""

import multiprocessing
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from hashlib import sha256
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from relay.backend.footprint import max_sequences, model_bytes
from relay.backend.interface import PAGE_SLOTS, Draw, Ints, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.speculation.drafters.distilled.training.orphans import deaf_to_ctrl_c, end_with_parent
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, States
from relay.speculation.drafters.distilled.training.scripts import Script

ROWS_A_STEP = 64  # Of each text. This bounds what passes between the stages.
TINY_MODEL_BYTES = 2**25  # Its rows take longer to pass between stages than to run.

Result = TypeVar("Result")


def as_sampled(model: Checkpoint) -> Checkpoint:
    """In its quickest types, if they take no more memory. A drafter errs far more than rounding does."""
    if model_bytes(model) < TINY_MODEL_BYTES:
        return model
    is_larger = model_bytes(model.quantized("int8")) > model_bytes(model)
    return model.quantized(None if is_larger else "int8", "int8" if model.config.suits_int8_cache else "auto")


class StageRun:
    """Runs one batch of texts at a time through a range of layers."""

    def __init__(self, model: Path, layers: range, capacity_slots: int) -> None:
        self._layers = LayerRange(as_sampled(open_checkpoint(model)), layers, capacity_slots)
        self._sequences = self._lengths = np.zeros(0, np.int32)

    def begin(self, limits: Sequence[int], keys: Sequence[Sequence[bytes]] = ()) -> list[int]:
        """Each text may have the `keys` of its first pages. Returns how many of its rows were kept."""
        for sequence in self._sequences.tolist():
            self._layers.close(sequence)
        opened = [self._layers.open(limit, keys[at] if keys else []) for at, limit in enumerate(limits)]
        self._sequences, self._lengths = np.array(opened, np.int32).reshape(-1, 2).T.copy()
        return [rows for _, rows in opened]

    def keep(self, keys: Sequence[bytes]) -> None:
        """The first text's pages, for later texts that begin alike."""
        self._layers.cache_pages(int(self._sequences[0]), 0, keys)

    def extend(self, counts: Ints, inputs: Any, samplings: Mapping[int, Sampling]) -> Any:
        """Add so many rows to each text.

        Stages pass states on. But the first takes tokens, and the last gives the next token of each text that
        has one of the `samplings`.
        """
        ends, layers = counts.cumsum(), self._layers
        self._lengths += counts
        slots = np.arange(len(inputs)) + np.repeat(self._lengths - ends, counts)
        rows = Rows(np.repeat(self._sequences, counts), slots, np.ones_like(slots))
        states = layers.run(rows, layers.embed(inputs) if layers.layers.start == 0 else inputs)
        if layers.layers.stop < layers.checkpoint.config.layers:
            return states
        draws = [Draw(sampling, int(self._lengths[text])) for text, sampling in samplings.items()]
        return layers.sample(states[ends[list(samplings)] - 1], draws)[0]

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

    def write(self, scripts: Sequence[Script]) -> list[Sample]:
        lengths = np.array(self._begin(scripts), np.int32)  # Of what has been run.
        while (counts := self._step(scripts, lengths.tolist())).any():
            lengths += counts
        firsts, finals = (stage.call(StageRun.states) for stage in (self._stages[0], self._stages[-1]))
        return [script.sample(*states) for script, *states in zip(scripts, firsts, finals, strict=True)]

    def close(self) -> None:
        for stage in self._stages:
            stage.close()

    def _begin(self, scripts: Sequence[Script]) -> list[int]:
        """What most of them begin with, such as a system prompt, is run only once."""
        opening = _common_opening(scripts)
        keys = [sha256(repr(opening[:stop]).encode()).digest()[:16] for stop in _page_ends(len(opening))]
        rows: Any = np.array(opening, np.int32)
        for stage in self._stages if opening else ():
            stage.call(StageRun.begin, [len(opening)])
            rows = stage.call(StageRun.extend, np.array([len(opening)], np.int32), rows, {})
            stage.call(StageRun.keep, keys)
        limits = [script.length for script in scripts]
        own = [keys if tuple(script.tokens[:-1][: len(opening)]) == opening else [] for script in scripts]
        kept = [stage.call(StageRun.begin, limits, own) for stage in self._stages]
        if any(each != kept[0] for each in kept):  # Recurrent layers cannot resume at every page.
            kept = [stage.call(StageRun.begin, limits) for stage in self._stages]
        return kept[0]

    def _step(self, scripts: Sequence[Script], lengths: list[int]) -> Ints:
        """Run each text's next rows, and write a token of those that have no more. Returns their counts."""
        tokens, counts, samplings = list[int](), np.zeros(len(scripts), np.int32), dict[int, Sampling]()
        for text, (script, length) in enumerate(zip(scripts, lengths, strict=True)):
            tokens += (new := script.tokens[length : min(length + ROWS_A_STEP, script.length - 1)])
            counts[text] = len(new)
            if length + len(new) == len(script.tokens):
                samplings[text] = script.passage.sampling
        if tokens:
            rows: Any = np.array(tokens, np.int32)
            for stage in self._stages:
                rows = stage.call(
                    StageRun.extend, counts, rows, samplings if stage is self._stages[-1] else {}
                )
            for text, token in zip(samplings, rows, strict=True):
                scripts[text].add(token)
        return counts


def _common_opening(scripts: Sequence[Script]) -> tuple[int, ...]:
    """In whole pages. Each text has a row left to run, after which the model writes."""
    opening: tuple[int, ...] = ()
    for stop in _page_ends(ROWS):
        openings = Counter(tuple(script.tokens[:stop]) for script in scripts if len(script.tokens) > stop)
        if not (common := [each for each, count in openings.items() if 2 * count > len(scripts) > 1]):
            break
        (opening,) = common
    return opening


def _page_ends(rows: int) -> range:
    return range(PAGE_SLOTS, rows + 1, PAGE_SLOTS)
