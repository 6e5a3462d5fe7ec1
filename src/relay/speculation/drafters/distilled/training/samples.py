"""Samples: texts, with the states that the frozen model had along them. Each is kept in a file."""

from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file, save_file

from relay.backend.interface import Floats, Ints, Sampling

ROWS = 512  # An example drafts after this many rows, and the model writes this many tokens of a sample.
KEPT_ROWS = 1024  # The states of a longer sample's first rows are dropped.
HELD_OUT_EVERY = 20
FEWEST_JUDGED = 3  # One sample may be so repetitive that any drafter is right on it.
LEVELS = 255
# (share, lowest, highest)
TEMPERATURES = ((0.74, 0.7, 1.1), (0.07, 0.0, 0.0), (0.10, 0.2, 0.7), (0.09, 1.1, 2.0))


class Kind(IntEnum):
    """Of a text. The hit rate is reported for each."""

    CHATS = 0
    TOOL_CALLS = 1
    CHATS_ABOUT_THE_CORPUS = 2
    CONTINUATIONS_OF_THE_CORPUS = 3


class Use(IntEnum):
    """Of a row."""

    NONE = 0  # A ring would not draft after it, as in a user's turn.
    STUDIED = 1
    JUDGED = 2  # It also counts towards the hit rate, if its sample is held out.


class States(NamedTuple):
    """Normed hidden states, in a byte for each number, since disk space limits a wide model's training."""

    levels: NDArray[np.uint8]
    lowest: Floats  # Of each column, as is `step`.
    step: Floats

    @staticmethod
    def of(states: Floats) -> "States":
        states = states[-KEPT_ROWS:]
        normed = states / np.sqrt(np.square(states).mean(axis=1, keepdims=True) + np.float32(1e-5))
        lowest, step = normed.min(axis=0), np.ptp(normed, axis=0) / np.float32(LEVELS) + np.float32(1e-9)
        return States(np.rint((normed - lowest) / step).astype(np.uint8), lowest, step)

    def floats(self, rows: slice = slice(None)) -> Floats:
        floats: Floats = self.levels[rows] * self.step + self.lowest
        return floats


class Sample(NamedTuple):
    """Both kinds of state are of the text's last rows. There are at least `ROWS` of each."""

    tokens: Ints
    first: States  # The first stage's output.
    final: States  # The last stage's, perhaps for fewer rows.
    temperature: float
    uses: NDArray[np.uint8]  # Of each row that has a final state.
    kind: Kind

    def save(self, path: Path) -> None:
        states = {
            f"{name}.{at}": x for name in ("first", "final") for at, x in enumerate(getattr(self, name))
        }
        numbers = {"temperature": np.array(self.temperature), "kind": np.array(self.kind)}
        save_file({"tokens": self.tokens, "uses": self.uses, **numbers, **states}, path)

    @staticmethod
    def load(path: Path) -> "Sample":
        arrays = load_file(path)
        first, final = (States(*(arrays[f"{name}.{at}"] for at in range(3))) for name in ("first", "final"))
        temperature, kind = float(arrays["temperature"]), Kind(int(arrays["kind"]))
        return Sample(arrays["tokens"], first, final, temperature, arrays["uses"], kind)


def studied_and_held_out(folder: Path) -> tuple[list[Path], list[Path]]:
    """From the last, since the first to be written are those whose drafts were the easiest."""
    paths = sorted(folder.iterdir())
    held_out = paths[:: -min(max(len(paths) // FEWEST_JUDGED, 2), HELD_OUT_EVERY)]
    return sorted(set(paths) - set(held_out)) or paths, held_out


def random_temperature(rng: np.random.Generator) -> float:
    _, lowest, highest = TEMPERATURES[rng.choice(len(TEMPERATURES), p=[kind[0] for kind in TEMPERATURES])]
    return rng.uniform(lowest, highest)


def random_sampling(rng: np.random.Generator, temperature: float) -> Sampling:
    """With cut-offs about as common as they are among requests."""
    return Sampling(
        seed=int(rng.integers(2**63)),
        temperature=temperature,
        top_p=float(rng.choice([1, 1, 1, 1, 0.95, 0.95, 0.9, rng.uniform(0.5, 1)])),
        top_k=int(rng.integers(1, 64)) if rng.random() < 0.05 else None,
        min_p=0.05 if rng.random() < 0.03 else 0.0,
    )
