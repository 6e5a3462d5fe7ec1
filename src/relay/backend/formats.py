"""GGUF's quantized types: unpacks them all into one form, and packs that as the kernels read it.

In every type a weight is `scale * (level - offset) + minimum`, where the *level* is a small unsigned integer.
Blocks of 32 weights share a scale and a minimum. Packing rounds nothing: it only moves bits.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats
from relay.model.stored import KINDS

Bytes = NDArray[np.uint8]

BLOCK = 32  # Inputs that share a scale.
PANEL = 32  # Outputs that are stored together: one in each lane of a vector.
WORD = 4  # The inputs that one lane multiplies at once.
BLOCK_WORDS = BLOCK // WORD


class Blocks(NamedTuple):
    """A quantized matrix, unpacked and indexed by `[output, group]`.

    A group is one block, or a super-block of eight in the K types. Its *units* are llama.cpp's `d` and
    `dmin`, and its *factors* are the K types' sub-block scales.
    """

    levels: Bytes  # [..., block, input]
    units: NDArray[np.float16]  # [..., 1 or 2]: the scale, and the minimum if there is one.
    # [..., block, 2], in the K types: what a block multiplies the two units by. Without a minimum,
    # what its two halves multiply the scale by.
    factors: NDArray[np.int8] | None = None


class Format(NamedTuple):
    split: Callable[[Bytes], Blocks]  # From `[output, group, the group's bytes]`.
    planes: tuple[int, ...]  # Bit planes: a level's bits are packed in runs this long, lowest first.
    offset: int = 0
    has_minimum: bool = False
    group_blocks: int = 1

    @property
    def has_halves(self) -> bool:
        return self.group_blocks > 1 and not self.has_minimum

    @property
    def units_bytes(self) -> int:
        """The size of a panel's units, which open each group."""
        return PANEL * 2 * (1 + self.has_minimum)

    @property
    def factors_bytes(self) -> int:
        """The size of a panel's factors, which open each block."""
        return PANEL * 2 * (self.group_blocks > 1)

    @property
    def block_bytes(self) -> int:
        return self.factors_bytes + PANEL * WORD * sum(self.planes)

    @property
    def group_bytes(self) -> int:
        return self.units_bytes + self.group_blocks * self.block_bytes


def _fields(raw: Bytes, run: int, bits: int) -> Bytes:
    """Unpack bit fields, as `[output, group, block, input]`.

    Each `run` bytes hold `run` levels in their lowest bits, then the next `run` in the bits above.
    """
    runs = raw.reshape(*raw.shape[:2], -1, run)
    fields = np.stack([runs >> shift & 2**bits - 1 for shift in range(0, 8, bits)], -2)
    return fields.astype(np.uint8, copy=False).reshape(*raw.shape[:2], -1, BLOCK)


def _join(low_four: Bytes, high: Bytes) -> Bytes:
    return low_four | high * np.uint8(16)


def _halves(raw: Bytes) -> NDArray[np.float16]:
    return raw.copy().view(np.float16)


def _q8_0(raw: Bytes) -> Blocks:
    return Blocks(raw[:, :, None, 2:] ^ np.uint8(128), _halves(raw[..., :2]))


def _q4(raw: Bytes) -> Blocks:
    return Blocks(_fields(raw[..., -16:], 16, 4), _halves(raw[..., :-16]))


def _q5(raw: Bytes) -> Blocks:
    fifth = np.unpackbits(raw[:, :, None, -20:-16], axis=-1, bitorder="little")
    return Blocks(_join(_fields(raw[..., -16:], 16, 4), fifth), _halves(raw[..., :-20]))


def _q4_k(raw: Bytes) -> Blocks:
    # Sixteen factors of six bits: those of the last four blocks are scattered over the spare bits.
    first, last = raw[..., 4:12].reshape(*raw.shape[:2], 2, 4), raw[..., 12:16]
    scattered = np.stack([last & 15, last >> 4], -2) | first >> 6 << 4
    factors = np.concatenate([first & 63, scattered], -1).swapaxes(-1, -2).astype(np.int8)
    units = _halves(raw[..., :4])
    units[..., 1] = -units[..., 1]
    return Blocks(_fields(raw[..., -128:], 32, 4), units, factors)


def _q5_k(raw: Bytes) -> Blocks:
    low = _q4_k(raw)
    return low._replace(levels=_join(low.levels, _fields(raw[..., 16:48], 32, 1)))


def _q6_k(raw: Bytes) -> Blocks:
    levels = _join(_fields(raw[..., :128], 64, 4), _fields(raw[..., 128:192], 32, 2))
    factors = raw[..., 192:208].astype(np.int8).reshape(*raw.shape[:2], 8, 2)
    return Blocks(levels, _halves(raw[..., 208:]), factors)


FORMATS = {
    "Q8_0": Format(_q8_0, (8,), offset=128),
    "Q4_0": Format(_q4, (4,), offset=8),
    "Q4_1": Format(_q4, (4,), has_minimum=True),
    "Q5_0": Format(_q5, (4, 1), offset=16),
    "Q5_1": Format(_q5, (4, 1), has_minimum=True),
    "Q4_K": Format(_q4_k, (4,), has_minimum=True, group_blocks=8),
    "Q5_K": Format(_q5_k, (4, 1), has_minimum=True, group_blocks=8),
    "Q6_K": Format(_q6_k, (4, 2), offset=32, group_blocks=8),
}


def split(kind: str, raw: Bytes) -> Blocks:
    """`raw` has the stored bytes of one output in each row, here and below."""
    return FORMATS[kind].split(raw.reshape(len(raw), -1, KINDS[kind].size_bytes))


def scales(blocks: Blocks) -> Floats:
    """`[output, group, block, 1 or 2]`: the scale, and then the minimum or the second half's scale."""
    units = blocks.units.astype(np.float32)[:, :, None]
    return units if blocks.factors is None else units * blocks.factors


def to_floats(kind: str, raw: Bytes) -> Floats:
    if kind == "BF16":
        return (raw.view(np.uint16).astype(np.uint32) << 16).view(np.float32)
    if kind not in FORMATS:
        return raw.view(np.float32 if kind == "F32" else np.float16).astype(np.float32)
    how, blocks = FORMATS[kind], split(kind, raw)
    both, weights = scales(blocks), blocks.levels.astype(np.float32) - np.float32(how.offset)
    if how.has_minimum:
        weights = weights * both[..., :1] + both[..., 1:]
    else:
        weights = weights.reshape(*both.shape, -1) * both[..., None]
    return weights.reshape(len(raw), -1)


def to_q8_0(floats: Floats) -> Bytes:
    """Quantize to Q8_0. Only a drafter's weights are ever rounded like this, never the model's."""
    blocks = floats.reshape(len(floats), -1, BLOCK)
    units = np.abs(blocks).max(axis=2, keepdims=True) / 127 + np.float32(1e-12)
    parts = units.astype(np.float16).view(np.uint8), np.rint(blocks / units).astype(np.int8).view(np.uint8)
    return np.concatenate(parts, axis=2).reshape(len(floats), -1)


def panel_bytes(kind: str, inputs: int) -> int:
    each = FORMATS[kind].group_bytes if kind in FORMATS else PANEL * KINDS[kind].size_bytes
    return inputs // KINDS[kind].weights * each


def pack(kind: str, raw: Bytes) -> Bytes:
    """`[panel, its bytes]`. Wherever a row had one number, a panel has a vector of `PANEL` of them.

    A group is its units, then its blocks. A block is its factors, then its planes. A plane of `n` bits is
    `n` vectors of words, and holds the block's word `w` in vector `w % n`, from each byte's bit
    `w // n * n`.
    """
    if len(raw) % PANEL:
        raw = np.pad(raw, [(0, -len(raw) % PANEL), (0, 0)])
    if kind not in FORMATS:
        return _across(raw.view(f"u{KINDS[kind].size_bytes}"))
    blocks, lowest = split(kind, raw), 0
    parts = [] if blocks.factors is None else [_across(blocks.factors)]
    words = np.ascontiguousarray(blocks.levels).view(np.uint32)
    words = np.ascontiguousarray(np.moveaxis(words.reshape(-1, PANEL, *words.shape[1:]), 1, -1))
    for bits in FORMATS[kind].planes:
        fields = words >> lowest & (2**bits - 1) * 0x01010101
        shifted = [fields[..., first : first + bits, :] << first for first in range(0, BLOCK_WORDS, bits)]
        parts.append(sum(shifted[1:], shifted[0]).view(np.uint8).reshape(*words.shape[:3], -1))
        lowest += bits
    body = np.concatenate(parts, -1).reshape(*words.shape[:2], -1)
    return np.concatenate([_across(blocks.units), body], -1).reshape(len(words), -1)


def _across(field: NDArray[Any]) -> Bytes:
    """From `[output, ..., number]` to `[panel, ..., the bytes of a vector for each number]`."""
    vectors = np.ascontiguousarray(np.moveaxis(field.reshape(-1, PANEL, *field.shape[1:]), 1, -1))
    return vectors.view(np.uint8).reshape(*vectors.shape[:-2], -1)
