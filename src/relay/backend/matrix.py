"""A weight matrix, packed for the kernels: in the type that it was stored in, or as `INT8`."""

import functools
from collections.abc import Iterator

import numpy as np
import structlog

from relay.backend import weight_cache
from relay.backend.footprint import packed_bytes
from relay.backend.formats import BLOCK, CHUNK, FORMATS, PANEL, WORD, Bytes, pack, panel_bytes, to_floats
from relay.backend.interface import Floats
from relay.backend.kernels.products import MATRIX, multiply_plain, plain_routes, rotate
from relay.backend.kernels.thread_pool import threads
from relay.backend.memory import reserve
from relay.backend.synthetic import random_rows
from relay.backend.tensors import read_by_expert, read_floats, rows_key
from relay.backend.tiles.amx_blocks import blocks_amx_tile
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.backend.tiles.int8 import int8_amx_tile, int8_tile
from relay.backend.tiles.products import Tile, product_tile
from relay.backend.tiles.rotation import OFFSET, SCALE, rounded_bytes, rounder
from relay.model.checkpoint import Checkpoint
from relay.model.config import bias_of
from relay.model.stored import INT8, KINDS

PACKED_AT_ONCE_BYTES = 2**18  # Packing makes several copies, which should stay in the processor's cache.
CHECKED_ROWS = 85  # Several of AMX's tiles, and part of one.

log = structlog.get_logger()


class Matrix:
    def __init__(
        self,
        kind: str,
        outputs: int,
        inputs: int,
        packed: Bytes,
        processor: Processor = NATIVE,
        biases: Floats | None = None,
        tile: Tile | None = None,
    ) -> None:
        """`packed` may hold several experts' panels, one after another. `biases` has as many."""
        self.packed, self._biases = packed, biases  # Kept alive here: `record` holds only their addresses.
        tile = tile or tile_for(kind, processor)
        fields = (
            tile.address,
            tile.pair,
            tile.rows,
            packed.ctypes.data,
            outputs,
            panel_bytes(kind, inputs),
            kind in FORMATS,
            tile.is_rough,
            tile.rounder,
            rounded_bytes(processor),
            0 if biases is None else biases.ctypes.data,
        )
        self.record, self._inputs = np.array([fields], MATRIX), inputs

    @staticmethod
    def pack(kind: str, stored: Bytes, processor: Processor = NATIVE, *, rotated: bool = False) -> "Matrix":
        """Pack a matrix, given the stored bytes of each of its outputs."""
        panels, block = panels_of(kind, stored, rotated=rotated), KINDS[kind]
        packed = reserve(panels.shape, np.uint8)  # Vectors must not straddle cache lines.
        packed[:] = panels
        return Matrix(
            INT8 if rotated else kind,
            len(stored),
            stored.shape[1] // block.size_bytes * block.weights,
            packed,
            processor,
        )

    @staticmethod
    def load(checkpoint: Checkpoint, name: str, processor: Processor = NATIVE) -> "Matrix":
        tensor = checkpoint.tensors[name]
        outputs, inputs = tensor.shape[-2:]
        key, size_bytes = _key(checkpoint, name), packed_bytes(checkpoint, name)
        packed = weight_cache.cached(key, size_bytes, lambda: _panels(checkpoint, name), resident=True)
        biases = None
        if bias_of(name) in checkpoint.tensors:
            biases = np.pad(
                read_floats(checkpoint, bias_of(name)).reshape(-1, outputs), [(0, 0), (0, -outputs % PANEL)]
            )
        return Matrix(tensor.packed_kind, outputs, inputs, packed, processor, biases)

    def multiply(self, x: Floats, out: Floats) -> None:
        """`out = x @ weights.T`. Its rows may be padded with zeros to whole panels."""
        outputs = int(self.record["outputs"][0])
        assert x.shape == (len(out), self._inputs), (x.shape, out.shape)
        assert out.shape[1] in (outputs, outputs + -outputs % PANEL), out.shape
        multiply_plain(self.record, np.require(x, np.float32, ["C", "W"]), out, threads())


@functools.cache
def tile_for(kind: str, processor: Processor) -> Tile:
    """AMX's, if there is one, it may be used, and it gives the bits of portable code here and now."""
    amx = int8_amx_tile(processor) if kind == INT8 else blocks_amx_tile(kind, processor)
    if amx and _agrees_with_portable_code(kind, amx, processor):
        return amx
    if amx:
        log.warning(f"doing without AMX: its products of {kind} are wrong on this machine")
    return _plain_tile(kind, processor)


def _plain_tile(kind: str, processor: Processor) -> Tile:
    return int8_tile(processor._replace(is_rough=False)) if kind == INT8 else product_tile(kind, processor)


def _agrees_with_portable_code(kind: str, tile: Tile, processor: Processor) -> bool:
    stored_kind, inputs = ("BF16", 2 * CHUNK + BLOCK) if kind == INT8 else (kind, 2 * CHUNK)
    packed = panels_of(stored_kind, random_rows(stored_kind, (PANEL, inputs), kind), rotated=kind == INT8)
    x = to_floats("BF16", random_rows("BF16", (CHECKED_ROWS, inputs), "inputs"))
    portable, outs = Processor(processor.name, ""), np.empty((2, len(x), PANEL), np.float32)
    Matrix(kind, PANEL, inputs, packed, processor, tile=tile).multiply(x, outs[0])
    Matrix(kind, PANEL, inputs, packed, portable, tile=_plain_tile(kind, portable)).multiply(x, outs[1])
    return np.array_equal(*outs.view(np.uint32))


def panels_of(kind: str, stored: Bytes, *, rotated: bool = False, processor: Processor = NATIVE) -> Bytes:
    """`[panel, its bytes]`. They are the same whichever processor makes them."""
    if not rotated:
        return pack(kind, stored)
    floats = to_floats(kind, np.pad(stored, [(0, -len(stored) % PANEL), (0, 0)]))
    chunks = rotate(
        rounder(processor, of_weights=True),
        rounded_bytes(processor),
        floats,
        plain_routes(len(floats)).sources,
        1,
    )
    words = chunks.view(np.uint32).reshape(len(chunks), len(floats) // PANEL, PANEL, -1)
    panels = np.empty((words.shape[1], len(chunks), 1 + CHUNK // WORD, PANEL), np.uint32)
    panels[:, :, 0] = words[..., SCALE // WORD].swapaxes(0, 1)
    panels[:, :, 1:] = words[..., : CHUNK // WORD].transpose(1, 0, 3, 2)
    panels[:, :, 1:] ^= np.uint32(OFFSET * 0x01010101)
    whole = panels.reshape(len(panels), -1).view(np.uint8)
    return np.ascontiguousarray(whole[:, : panel_bytes(INT8, floats.shape[1])])


def is_packed(checkpoint: Checkpoint, name: str) -> bool:
    """Whether it is on disk as the kernels read it, so that its stored bytes will not be needed."""
    return weight_cache.file_of(_key(checkpoint, name)).exists()


def _key(checkpoint: Checkpoint, name: str) -> object:
    return "panels", rows_key(checkpoint, name)


def _panels(checkpoint: Checkpoint, name: str) -> Iterator[Bytes]:
    tensor = checkpoint.tensors[name]
    for rows in read_by_expert(checkpoint, name):
        step = PANEL * max(1, PACKED_AT_ONCE_BYTES // (PANEL * rows.shape[1]))
        for matrix in rows.reshape(-1, tensor.shape[-2], rows.shape[1]):
            for start in range(0, len(matrix), step):
                yield panels_of(tensor.kind, matrix[start : start + step], rotated=tensor.rotated)
