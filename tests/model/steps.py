"""Short ways to drive a layer range."""

from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Floats, Layers, Rows


def rows_of(*rows: tuple[int, int, int]) -> Rows:
    """From (sequence, slot, back) triples."""
    return Rows(*np.array(rows, np.int32).T)


def feed(model: Layers, sequence: int, start: int, tokens: Sequence[int]) -> Floats:
    """Run `tokens` straight, from the slot `start`."""
    rows = rows_of(*((sequence, start + offset, 1) for offset in range(len(tokens))))
    return model.run(rows, model.embed(np.array(tokens, np.int32)))


def alone(model: Layers, tokens: Sequence[int]) -> Floats:
    """The oracle for bits: a sequence of its own, one row a step."""
    sequence, _ = model.open(len(tokens), [])
    states = np.concatenate([feed(model, sequence, slot, [token]) for slot, token in enumerate(tokens)])
    model.close(sequence)
    return states


def same_bits(a: Floats, b: Floats) -> bool:
    return bool(np.isfinite(a).all()) and a.shape == b.shape and a.tobytes() == b.tobytes()


def some_tokens(count: int, seed: int = 0, vocabulary: int = 64) -> list[int]:
    return np.random.default_rng(seed).integers(vocabulary, size=count).tolist()
