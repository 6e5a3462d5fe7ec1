"""Reads a checkpoint's tensors into arrays, undoing what each file format does to them. It needs no Numba."""

import functools
import hashlib
import math
from collections.abc import Iterator
from decimal import Context, Decimal
from importlib.metadata import version
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relay.backend import weight_cache
from relay.backend.formats import FORMATS, Bytes, to_floats, to_q8_0, widen
from relay.backend.interface import Floats, Ints
from relay.model.checkpoint import Checkpoint
from relay.model.config import OUTPUT_NORM
from relay.model.stored import FLOAT_KINDS, KINDS, Scales

MAX_WIDENED_WEIGHTS = 2**20
SCALED_ROWS = 32  # At a time, so that their floats stay in the processor's cache.
# What each byte of E4M3 stands for: the float16 with the same fields, but for the exponent's bias.
_BYTES = np.arange(256, dtype=np.uint16)
FP8 = np.where(
    _BYTES & 127 == 127, np.nan, (_BYTES >> 7 << 15 | (_BYTES & 127) << 7).view(np.float16) * np.float32(256)
)


def read_rows(checkpoint: Checkpoint, name: str) -> Bytes:
    """The stored bytes of each output, with the experts' one after another. A vector is one column."""
    return _restore(checkpoint, name, checkpoint.read(name), 1)


def read_by_expert(checkpoint: Checkpoint, name: str) -> Iterator[Bytes]:
    """Likewise, but only one expert's are in memory at a time: a tensor of them may take gigabytes."""
    count = checkpoint.tensors[name].shape[0] if name.endswith("_exps.weight") else 1
    return (_restore(checkpoint, name, piece, count) for piece in checkpoint.read_pieces(name, count))


def rows_key(checkpoint: Checkpoint, name: str) -> object:
    """All that decides a tensor's rows: its bytes, everything that is noted of them, and the code."""
    tensor = checkpoint.tensors[name]
    paired_within = checkpoint.config.head_width if tensor.adjacent_pairs else None
    decoder = version("gguf") if tensor.widened_from else None
    return checkpoint.digests()[name], tensor._replace(extents=()), paired_within, decoder, _source_digest()


@functools.cache
def _source_digest() -> str:
    """So that no version of Relay maps what another restored, rounded or packed differently."""
    names = "tensors.py", "formats.py", "matrix.py", "tiles/rotation.py"
    sources = ((Path(__file__).parent / name).read_bytes() for name in names)
    return hashlib.sha256(b"".join(sources)).hexdigest()


def _restore(checkpoint: Checkpoint, name: str, piece: memoryview, pieces: int) -> Bytes:
    tensor, raw = checkpoint.tensors[name], np.frombuffer(piece, np.uint8)
    numbers, inputs = math.prod(tensor.shape) // pieces, tensor.shape[-1] if len(tensor.shape) > 1 else 1
    if tensor.scales:
        raw = _with_scales(raw, tensor.scales, tensor.kind)
    if cut := tensor.cut:
        runs = raw.reshape(numbers // (cut.taken_rows * cut.row_numbers), cut.period, -1)
        raw = np.concatenate([runs[:, start:stop].ravel() for start, stop in cut.spans])
    rows = raw.reshape(numbers // (tensor.shape[-2] if tensor.transposed else inputs), -1)
    stored_kind = tensor.widened_from or tensor.kind
    if tensor.transposed and stored_kind in FLOAT_KINDS:
        rows = _transposed(rows.view(f"u{KINDS[stored_kind].size_bytes}"), inputs).view(np.uint8)
    if tensor.widened_from and not tensor.scales:
        rows = widen(tensor.widened_from, rows)
    if tensor.transposed and stored_kind not in FLOAT_KINDS:
        return to_q8_0(_transposed(to_floats(tensor.kind, rows), inputs))
    if tensor.adjacent_pairs:  # Undo llama.cpp's permutation: our RoPE pairs a head's two halves.
        pairs = rows.reshape(-1, checkpoint.config.head_width // 2, 2, rows.shape[1])
        return pairs.swapaxes(1, 2).reshape(rows.shape)
    return rows


def _transposed(rows: NDArray[Any], inputs: int) -> NDArray[Any]:
    return rows.reshape(-1, inputs, rows.shape[1]).swapaxes(1, 2).copy().reshape(-1, inputs)


def _with_scales(raw: Bytes, scales: Scales, kind: str) -> Bytes:
    """MXFP4 in GGUF's order, or FP8 as Q8_0."""
    (outputs, inputs), count = scales.matrix, math.prod(scales.grid)
    if kind == "MXFP4":
        weights, powers = np.split(raw.reshape(-1, 17 * count), [16 * count], 1)
        first, second = np.moveaxis(weights.reshape(-1, 2, 8), 1, 0)
        joined = np.stack([first & 15 | second << 4, first >> 4 | second & 240], -1)
        return np.hstack([powers.reshape(-1, 1), joined.reshape(-1, 16)])
    # The last block of a row or a column may be short. Whole ones are a power of two long.
    down, across = (
        np.arange(size) >> ((size - 1) // blocks).bit_length()
        for size, blocks in zip(scales.matrix, scales.grid, strict=True)
    )
    rounded = []
    for matrix in raw.reshape(-1, outputs * inputs + count * KINDS[scales.kind].size_bytes):
        units = to_floats(scales.kind, matrix[outputs * inputs :].copy()).reshape(scales.grid)[:, across]
        weights = matrix[: outputs * inputs].reshape(outputs, inputs)
        for at in range(0, outputs, SCALED_ROWS):
            rounded.append(
                to_q8_0(FP8.take(weights[at : at + SCALED_ROWS]) * units[down[at : at + SCALED_ROWS]])
            )
    return np.concatenate(rounded)


def read_floats(checkpoint: Checkpoint, name: str) -> Floats:
    tensor = checkpoint.tensors[name]
    floats = to_floats(tensor.kind, read_rows(checkpoint, name).reshape(math.prod(tensor.shape[:-1]), -1))
    if tensor.logarithm:  # NumPy's `exp` differs between machines.
        rates = [-float(Context(prec=30, traps=[]).exp(Decimal(each))) for each in floats.ravel().tolist()]
        floats = np.array(rates, np.float32)
    return (floats + np.float32(1) if tensor.less_one else floats).reshape(tensor.shape)


def output_gains(checkpoint: Checkpoint) -> Floats:
    """The final norm's weights."""
    return read_floats(checkpoint, OUTPUT_NORM)


def embedding_scale(checkpoint: Checkpoint) -> np.float32:
    return np.float32(math.sqrt(checkpoint.config.width) if checkpoint.config.scaled_embedding else 1)


class Table:
    """A matrix with a row for each token. Only the rows that are looked up take memory."""

    def __init__(self, checkpoint: Checkpoint, name: str, scale: np.float32 | None = None) -> None:
        tensor = checkpoint.tensors[name]
        key = "rows", rows_key(checkpoint, name)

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
