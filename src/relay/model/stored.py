"""What every checkpoint format provides: where each tensor's bytes lie, and in which of GGUF's types."""

import math
import mmap
from collections.abc import Callable, Iterator, Mapping
from io import BufferedIOBase
from pathlib import Path
from typing import NamedTuple

from tokenizers import Tokenizer

from relay.model.config import Config
from relay.model.errors import CheckpointError

MAX_DIMENSIONS = 8
TOKEN_IDS = "d2t"  # The one tensor of integers: which tokens an EAGLE-3 head can draft.


class Block(NamedTuple):
    weights: int
    size_bytes: int


KINDS = {
    "F32": Block(1, 4),
    "F16": Block(1, 2),
    "BF16": Block(1, 2),
    "Q8_0": Block(32, 34),
    "Q4_0": Block(32, 18),
    "Q4_1": Block(32, 20),
    "Q5_0": Block(32, 22),
    "Q5_1": Block(32, 24),
    "IQ4_NL": Block(32, 18),
    "Q2_K": Block(256, 84),
    "Q3_K": Block(256, 110),
    "Q4_K": Block(256, 144),
    "Q5_K": Block(256, 176),
    "Q6_K": Block(256, 210),
    "IQ3_S": Block(256, 110),
    "IQ4_XS": Block(256, 136),
    "MXFP4": Block(32, 17),
}
FLOAT_KINDS = ("F32", "F16", "BF16")
BYTE_KINDS = dict.fromkeys(("U8", "F8_E4M3"), Block(1, 1))  # Of folders. They mean nothing without `Scales`.
WIDENED_TO = "Q8_0"  # What any other type becomes as it is read, if the `gguf` library can decode it.
INT8 = "INT8"  # No file has this type. A matrix of any kind may be rotated and rounded to it as it is packed.


class Extent(NamedTuple):
    """A range of a file's bytes."""

    file: Path
    start: int
    stop: int

    @staticmethod
    def whole(file: Path) -> "Extent":
        return Extent(file, 0, file.stat().st_size)

    def open(self) -> BufferedIOBase:
        """At its start. Raises OSError."""
        stream = self.file.open("rb")
        stream.seek(self.start)
        return stream

    def split(self, count: int) -> list["Extent"]:
        size_bytes = (self.stop - self.start) // count
        return [Extent(self.file, at, at + size_bytes) for at in range(self.start, self.stop, size_bytes)]


class Cut(NamedTuple):
    """A stored tensor is runs of `period` rows, of which ours has every first span, then every second."""

    period: int
    spans: tuple[tuple[int, int], ...]
    row_numbers: int

    @property
    def taken_rows(self) -> int:
        return sum(stop - start for start, stop in self.spans)


class Scales(NamedTuple):
    """Folders store them apart from FP8 or MXFP4 weights. Among our extents, each matrix's follow it."""

    kind: str
    grid: tuple[int, int]  # Each is for one block of the matrix.
    matrix: tuple[int, int]


class StoredTensor(NamedTuple):
    kind: str  # One of `KINDS`.
    shape: tuple[int, ...]
    extents: tuple[Extent, ...]  # Joined in order. Hugging Face stores each expert apart.
    # llama.cpp's converter reorders Llama's queries and keys, so that rotary pairs are neighbours.
    adjacent_pairs: bool = False
    less_one: bool = False  # Gemma's folders store a norm's gains less one.
    logarithm: bool = False  # Qwen3.5's folders store a rate of decay as the logarithm of its negative.
    widened_from: str | None = None  # Its type in the file, if that is not `kind`.
    scales: Scales | None = None
    cut: Cut | None = None
    transposed: bool = False  # Once it is cut, each of its matrices is `(inputs, outputs)`.
    rotated: bool = False  # Products use it as `INT8`. A row that is looked up is still of its `kind`.

    def read(
        self, piece_bytes: int, opener: Callable[[Extent], BufferedIOBase] = Extent.open
    ) -> Iterator[memoryview]:
        """Its bytes, in pieces that overwrite each other. Raises OSError."""
        # Zeroing a bytearray this large would hold the GIL for longer than a heartbeat.
        piece, filled = memoryview(mmap.mmap(-1, piece_bytes, mmap.MAP_PRIVATE)), 0
        for extent in self.extents:
            with opener(extent) as stream:
                stop = stream.tell() + extent.stop - extent.start
                while count := min(stop - stream.tell(), piece_bytes - filled):
                    if stream.readinto(piece[filled : filled + count]) < count:
                        raise cut_short(extent.file)
                    if not (filled := (filled + count) % piece_bytes):
                        yield piece
        if filled:
            yield piece[:filled]

    @property
    def size_bytes(self) -> int:
        """In the file."""
        return sum(extent.stop - extent.start for extent in self.extents)

    @property
    def packed_kind(self) -> str:
        return INT8 if self.rotated else self.kind

    @property
    def loaded_bytes(self) -> int:
        return math.prod(self.shape) // KINDS[self.kind].weights * KINDS[self.kind].size_bytes


def stored_at(name: str, kind: str, shape: tuple[int, ...], file: Path, start: int) -> StoredTensor:
    """A tensor in one piece. Raises CheckpointError."""
    if start < 0 or not 0 < len(shape) <= MAX_DIMENSIONS or min(shape) < 0:
        raise CheckpointError(f"{name} in {file} has an impossible place or shape")
    known = KINDS | BYTE_KINDS | ({"I64": Block(1, 8)} if name == TOKEN_IDS else {})
    block = known.get(kind) or _decodable_block(name, kind)
    if shape[-1] % block.weights or (len(shape) == 1 and block.weights > 1):
        raise CheckpointError(f"the rows of {name} in {file} cannot be blocks of {kind}")
    stop = start + math.prod(shape) // block.weights * block.size_bytes
    if stop > file.stat().st_size:
        raise cut_short(file)
    tensor = StoredTensor(kind, shape, (Extent(file, start, stop),))
    return tensor if kind in known else tensor._replace(kind=WIDENED_TO, widened_from=kind)


def _decodable_block(name: str, kind: str) -> Block:
    import gguf  # Slow to import, and most nodes never need it.
    import numpy as np

    try:
        block = Block(*gguf.GGML_QUANT_SIZES[known := gguf.GGMLQuantizationType[kind]])
        gguf.dequantize(np.zeros((1, block.size_bytes), np.uint8), known)
    except (KeyError, NotImplementedError):
        raise CheckpointError(f"{name} is of the type {kind}, which Relay cannot decode") from None
    return block


def cut_short(file: Path) -> CheckpointError:
    return CheckpointError(f"{file} is cut short, at {file.stat().st_size:,} bytes: fetch it again")


class Source(NamedTuple):
    """An opened checkpoint. No weights have been read yet."""

    config: Config
    tensors: dict[str, StoredTensor]  # Each of `config.shapes`.
    header_extents: tuple[Extent, ...]  # The bytes that opening it, and its tokenizer, read.
    tokenizer: Callable[[], Tokenizer]
    chat_templates: dict[str, str]  # By name: see `chat_templates`.
    special_tokens: dict[str, str]  # Such as `eos_token`: the variables that a chat template expects.
    has_head: bool = False  # Its files also hold an MTP head: see `draft_model`.
    generation: Mapping[str, object] = {}  # Its `generation_config.json`, or the like. Not yet checked.
