"""Samples: text that the model wrote, with the states it had on the way, one file each.

They come from the same layers and sampler that serve, so the heads learn from what they will see.
The model is frozen, so each is computed once and learnt from many times.
"""

from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file, save_file

from relay.backend.footprint import slot_bytes
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Ints, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint
from relay.speculation.distill.corpus import Prompts
from relay.speculation.parts import normed

OUTPUT_TOKENS = 512
MEDIAN_PROMPT_TOKENS = 300  # Lengths are log-normal, so that a few prompts are very long.
LONGEST_SAMPLE = 8192
CACHE_BYTES = 2**30
MAX_AT_ONCE = 32
HELD_OUT_EVERY = 20
# (share, lowest, highest)
TEMPERATURES = ((0.74, 0.8, 1.1), (0.07, 0.0, 0.0), (0.10, 0.2, 0.8), (0.09, 1.1, 2.0))


class Sample(NamedTuple):
    """A row for each token. The last `OUTPUT_TOKENS` are the model's own."""

    tokens: Ints
    early: NDArray[np.float16]  # The first stage's output, normed.
    final: NDArray[np.float16]  # The last stage's.
    temperature: Floats  # A scalar.

    def save(self, path: Path) -> None:
        save_file(self._asdict(), path)

    @staticmethod
    def load(path: Path) -> "Sample":
        return Sample(**load_file(path))


def studied_and_held_out(folder: Path) -> tuple[list[Path], list[Path]]:
    paths = sorted(folder.iterdir())
    return [path for index, path in enumerate(paths) if index % HELD_OUT_EVERY], paths[::HELD_OUT_EVERY]


def random_sampling(rng: np.random.Generator, temperature: float) -> Sampling:
    """Cut-offs about as common as they are among requests."""
    return Sampling(
        seed=int(rng.integers(2**63)),
        temperature=temperature,
        top_p=float(rng.choice([1, 1, 1, 1, 0.95, 0.95, 0.9, rng.uniform(0.5, 1)])),
        top_k=int(rng.integers(1, 64)) if rng.random() < 0.05 else None,
        min_p=0.05 if rng.random() < 0.03 else 0.0,
    )


def random_temperature(rng: np.random.Generator) -> float:
    _, lowest, highest = TEMPERATURES[
        rng.choice(len(TEMPERATURES), p=[share for share, _, _ in TEMPERATURES])
    ]
    return rng.uniform(lowest, highest)


class Writer:
    """Runs the whole model, cut where the early head sits."""

    def __init__(self, checkpoint: Checkpoint, early_layers: int) -> None:
        config = checkpoint.config
        self._longest_prompt = min(config.context, LONGEST_SAMPLE) - OUTPUT_TOKENS
        self._slots = max(CACHE_BYTES // slot_bytes(config, config.layers), LONGEST_SAMPLE + PAGE_SLOTS)
        cuts = range(early_layers), range(early_layers, config.layers)
        self._first, self._rest = (LayerRange(checkpoint, layers, self._slots) for layers in cuts)

    def write_some(self, source: Prompts, rng: np.random.Generator) -> list[Sample]:
        """As many as go in the cache together."""
        prompts: list[list[int]] = []
        slots = 0
        while len(prompts) < MAX_AT_ONCE:
            length = min(int(MEDIAN_PROMPT_TOKENS * rng.lognormal()) + 1, self._longest_prompt)
            prompt = source.draw(rng, length)[-self._longest_prompt :]
            if (slots := slots + len(prompt) + OUTPUT_TOKENS + PAGE_SLOTS) > self._slots:
                break
            prompts.append(prompt)
        return self.write(prompts, [random_sampling(rng, random_temperature(rng)) for _ in prompts])

    def write(self, prompts: list[list[int]], samplings: list[Sampling]) -> list[Sample]:
        texts = [list(prompt) for prompt in prompts]
        sequences = np.array([self._open(len(text) + OUTPUT_TOKENS) for text in texts], np.int32)
        prefills = zip(sequences, texts, strict=True)
        states = np.stack(
            [
                self._run(np.full(len(text), at), np.arange(len(text), dtype=np.int32), text)[-1]
                for at, text in prefills
            ]
        )
        for _ in range(OUTPUT_TOKENS):
            positions = [len(text) for text in texts]
            drawn, _ = self._rest.sample(states, list(map(Draw, samplings, positions)))
            states = self._run(sequences, np.array(positions), drawn)
            for text, token in zip(texts, drawn, strict=True):
                text.append(token)
        return list(map(self._finish, sequences.tolist(), texts, samplings))

    def _open(self, slots: int) -> int:
        (sequence, _), (twin, _) = self._first.open(slots, []), self._rest.open(slots, [])
        assert sequence == twin, (sequence, twin)
        return sequence

    def _run(self, sequences: Ints, slots: Ints, tokens: list[int]) -> Floats:
        rows = Rows(sequences, slots, np.ones_like(slots))
        return self._rest.run(rows, self._first.run(rows, self._first.embed(np.array(tokens, np.int32))))

    def _finish(self, sequence: int, text: list[int], sampling: Sampling) -> Sample:
        ranges = self._first, self._rest
        early, final = (normed(layers.recall(sequence, 0, len(text))).astype(np.float16) for layers in ranges)
        for layers in ranges:
            layers.close(sequence)
        return Sample(np.array(text, np.int32), early, final, np.array(sampling.temperature, np.float32))
