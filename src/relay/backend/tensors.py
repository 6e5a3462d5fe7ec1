"""Reads a checkpoint's tensors into arrays, undoing what each file format does to them. It needs no Numba."""

import math
from decimal import Context, Decimal

import numpy as np

from relay.backend import weight_cache
from relay.backend.formats import FORMATS, Bytes, to_floats, widen
from relay.backend.interface import Floats, Ints
from relay.model.checkpoint import Checkpoint
from relay.model.config import EMBEDDING, OUTPUT_NORM

MAX_WIDENED_WEIGHTS = 2**20


def read_rows(checkpoint: Checkpoint, name: str) -> Bytes:
    """The stored bytes of each output, with the experts' one after another. A vector is one column."""
    tensor = checkpoint.tensors[name]
    outputs = math.prod(tensor.shape[:-1]) if len(tensor.shape) > 1 else tensor.shape[0]
    rows = np.frombuffer(checkpoint.read(name), np.uint8).reshape(outputs, -1)
    if tensor.widened_from:
        rows = widen(tensor.widened_from, rows)
    if tensor.adjacent_pairs:  # Undo llama.cpp's permutation: our RoPE pairs a head's two halves.
        pairs = rows.reshape(-1, checkpoint.config.head_width // 2, 2, rows.shape[1])
        return pairs.swapaxes(1, 2).reshape(rows.shape)
    return rows


def read_floats(checkpoint: Checkpoint, name: str) -> Floats:
    tensor = checkpoint.tensors[name]
    floats = to_floats(tensor.kind, read_rows(checkpoint, name).reshape(math.prod(tensor.shape[:-1]), -1))
    if tensor.logarithm:  # NumPy's `exp` differs between machines.
        rates = [-float(Context(prec=30, traps=[]).exp(Decimal(each))) for each in floats.ravel().tolist()]
        floats = np.array(rates, np.float32)
    return (floats + np.float32(1) if tensor.less_one else floats).reshape(tensor.shape)


def embedding(checkpoint: Checkpoint) -> Floats:
    """The whole embedding in float32, for training. Serving uses a `Table`."""
    return read_floats(checkpoint, EMBEDDING) * embedding_scale(checkpoint)


def output_matrix(checkpoint: Checkpoint) -> Floats:
    return read_floats(checkpoint, checkpoint.config.output_name)


def output_gains(checkpoint: Checkpoint) -> Floats:
    """The final norm's weights."""
    return read_floats(checkpoint, OUTPUT_NORM)


def embedding_scale(checkpoint: Checkpoint) -> np.float32:
    return np.float32(math.sqrt(checkpoint.config.width) if checkpoint.config.scaled_embedding else 1)


class Table:
    """A matrix with a row for each token. Only the rows that are looked up take memory."""

    def __init__(self, checkpoint: Checkpoint, name: str, scale: np.float32 | None = None) -> None:
        tensor = checkpoint.tensors[name]
        key = "rows", checkpoint.digests()[name]

        def pieces() -> list[Bytes]:
            return np.array_split(
                read_rows(checkpoint, name), 1 + tensor.loaded_bytes // weight_cache.CHUNK_BYTES
            )

        stored = weight_cache.cached(key, tensor.loaded_bytes, pieces, resident=False)
        self._kind, self._scale, self._width = tensor.kind, scale or np.float32(1), tensor.shape[1]
        self.rows = stored.reshape(tensor.shape[0], -1)
        small = tensor.kind not in FORMATS and math.prod(tensor.shape) <= MAX_WIDENED_WEIGHTS
        self._widened = to_floats(self._kind, self.rows) * self._scale if small else None

    def __getitem__(self, tokens: Ints) -> Floats:
        if self._widened is not None:
            return self._widened.take(tokens, axis=0)
        if not len(tokens):
            return np.empty((0, self._width), np.float32)
        return to_floats(self._kind, self.rows.take(tokens, axis=0)) * self._scale
