"""Checkpoints that exist only in memory, with random weights of any type, the same on every machine."""

import hashlib
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from relay.backend.formats import Bytes
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config
from relay.model.stored import INT8, KINDS, Extent, Source, StoredTensor

MAX_FRESH_BYTES = 2**21  # A larger tensor repeats itself.
MAX_TIMED_WEIGHTS = 10**9  # A larger layer is timed with only some of its experts.
# For each type: where a block's scale lies, how much its levels vary, and the minimum that centres them.
QUANTIZED = {
    "Q8_0": (0, 74, None),
    "Q4_0": (0, 4.6, None),
    "Q4_1": (0, 4.6, -7.5),
    "Q5_0": (0, 9.2, None),
    "Q5_1": (0, 9.2, -15.5),
    "IQ4_NL": (0, 70, None),
    "Q2_K": (80, 13, 1.5),
    "Q3_K": (108, 43, None),
    "Q4_K": (0, 260, 7.5),
    "Q5_K": (0, 520, 15.5),
    "Q6_K": (208, 1370, None),
    "IQ3_S": (0, 140, None),
    "IQ4_XS": (0, 1300, None),
    "MXFP4": (0, 5.8, None),
}


def random_rows(kind: str, shape: tuple[int, ...], seed: str) -> Bytes:
    """A matrix as it is stored, whose products are about as large as its inputs. A vector is near one."""
    block = KINDS[kind]
    count = math.prod(shape) // block.weights
    fresh, deviation = min(count, MAX_FRESH_BYTES // block.size_bytes), 1 / math.sqrt(shape[-1])
    noise = hashlib.shake_128(seed.encode()).digest(fresh * block.size_bytes)
    blocks = np.frombuffer(noise, np.uint8).reshape(fresh, -1).copy()
    if kind == "MXFP4":
        blocks[:, 0] = 128 - round(math.log2(1.5 * QUANTIZED[kind][1] / deviation)) + blocks[:, 0] % 2
    elif kind in QUANTIZED:
        at, spread, minimum = QUANTIZED[kind]
        units = blocks[:, at : at + (4 if minimum else 2)]
        scales = deviation / spread * (0.5 + units[:, :1] / 256)
        units[:] = (scales * ([1, minimum] if minimum else 1)).astype(np.float16).view(np.uint8)
    else:
        uniform = blocks.view(np.int16)[:, :1] / 2**15
        floats = (1 + uniform / 4 if len(shape) == 1 else uniform * 1.7 * deviation).astype(np.float32)
        if seed.endswith(".ssm_a"):  # Heads that remember for tens to thousands of rows.
            floats = (-(uniform * uniform) / 16).astype(np.float32)
        blocks = (
            floats.astype(np.float16).view(np.uint8)
            if kind == "F16"
            else floats.view(np.uint8)[:, -block.size_bytes :]
        )
    return np.resize(blocks, (count, block.size_bytes)).reshape(math.prod(shape[:-1]), -1)


class RandomCheckpoint(Checkpoint):
    def __init__(self, config: Config, kind_of: Callable[[str], str]) -> None:
        """`kind_of` gives each matrix's type, from its name."""
        tensors = {}
        for name, shape in config.shapes.items():
            kind = kind_of(name) if len(shape) > 1 else "F32"
            kind, rotated = "BF16" if kind == INT8 else kind, kind == INT8
            size_bytes = math.prod(shape) // KINDS[kind].weights * KINDS[kind].size_bytes
            tensors[name] = StoredTensor(kind, shape, (Extent(Path(), 0, size_bytes),), rotated=rotated)
        recipe = hashlib.sha256(Path(__file__).read_bytes()).hexdigest()
        digests = {name: f"{recipe} {name} {tensor}" for name, tensor in tensors.items()}
        super().__init__(Path("random"), Source(config, tensors, (), _no_tokenizer, {}, {}), digests)

    def read_pieces(self, name: str, count: int) -> Iterator[memoryview]:
        rows = random_rows(self.tensors[name].kind, self.tensors[name].shape, name)
        return (piece.data for piece in rows.reshape(count, -1))


def like_middle_layer(checkpoint: Checkpoint) -> Checkpoint:
    """A model whose layer 1 costs what one of this model's does. It reads none of this one's weights."""
    config = checkpoint.config

    def kind_of(name: str) -> str:
        own = name.replace("blk.1.", f"blk.{config.layers // 2}.")
        return checkpoint.tensors[own].packed_kind if name.startswith("blk.1.") else "F32"

    recurrent = (1,) if config.is_recurrent(config.layers // 2) else ()
    if (experts := config.experts) and config.layer_weights > MAX_TIMED_WEIGHTS:
        count = max(experts.used, experts.count * MAX_TIMED_WEIGHTS // config.layer_weights)
        config = replace(config, experts=replace(experts, count=count, groups=1, groups_used=1))
    dense = (1,) if config.layers // 2 in config.dense_layers else ()
    return RandomCheckpoint(
        replace(config, layers=3, recurrent_layers=recurrent, dense_layers=dense), kind_of
    )


def _no_tokenizer() -> NoReturn:
    raise LookupError("a random checkpoint has no tokenizer")
