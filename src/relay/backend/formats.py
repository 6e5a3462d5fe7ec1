"""GGUF's quantized types: unpacks them all into one form, and packs that as the kernels read it.

In every type a weight is `scale * (level - offset) + minimum`, where the *level* is a small unsigned integer.
Blocks of 32 weights, or their halves, share a scale and a minimum. The IQ types store each level as an index
into a table. Packing rounds nothing: it only moves bits.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats
from relay.model.stored import INT8, KINDS

Bytes = NDArray[np.uint8]

BLOCK = 32  # Inputs that share a scale.
PANEL = 32  # Outputs that are stored together: one in each lane of a vector.
WORD = 4  # The inputs that one lane multiplies at once.
BLOCK_WORDS = BLOCK // WORD
CHUNK = (
    8 * BLOCK
)  # Inputs that a tile takes at once: a group of the K types, and what `INT8` rotates together.
ROTATED_MULTIPLE = 64  # `INT8` pads a row to a multiple of this: what AMX multiplies at once.
WIDENED_AT_ONCE_BYTES = 2**20
HALF_POWER = "E8M0"  # A byte that stands for half of the float32 with that exponent.


class Blocks(NamedTuple):
    """A quantized matrix, unpacked and indexed by `[output, group]`.

    A group is one block, or a super-block of eight in the K types. Its *units* are llama.cpp's `d` and
    `dmin`, and its *factors* are the K types' sub-block scales.
    """

    levels: Bytes  # [..., block, input]
    units: NDArray[Any]  # [..., 1 or 2]: the scale, and the minimum if there is one.
    # [..., block, term], in the K types: for the block or each half in turn, what it multiplies each unit by.
    factors: NDArray[np.int8] | None = None


class Format(NamedTuple):
    split: Callable[[Bytes], Blocks]  # From `[output, group, the group's bytes]`.
    planes: tuple[int, ...]  # Bit planes: a level's bits are packed in runs this long, lowest first.
    offset: int = 0
    has_minimum: bool = False
    group_blocks: int = 1
    parts: int = 1  # Two if each half of a block has its own factors.
    table: tuple[int, ...] = ()  # The level that each stored index stands for.
    unit_kind: str = "F16"  # Or `HALF_POWER`.

    @property
    def level_bits(self) -> int:
        return max(self.table).bit_length() if self.table else sum(self.planes)

    @property
    def terms(self) -> int:
        """How many scales and minimums a block has."""
        return self.parts * (1 + self.has_minimum)

    @property
    def pairs_factors(self) -> bool:
        """Whether a scale's factor and its minimum's share a byte, the scale's in the low four bits."""
        return self.terms == 4

    @property
    def units_bytes(self) -> int:
        """The size of a panel's units, which open each group."""
        return PANEL * (1 if self.unit_kind == HALF_POWER else 2) * (1 + self.has_minimum)

    @property
    def factors_bytes(self) -> int:
        """The size of a panel's factors, which open each block."""
        return PANEL * self.terms // (1 + self.pairs_factors) * (self.group_blocks > 1)

    @property
    def block_bytes(self) -> int:
        return self.factors_bytes + PANEL * WORD * sum(self.planes)

    @property
    def group_bytes(self) -> int:
        return self.units_bytes + self.group_blocks * self.block_bytes


def _unpack(raw: Bytes, run: int, bits: int) -> Bytes:
    """Bit fields. Each `run` bytes hold `run` of them in their lowest bits, then the next `run` above."""
    runs = raw.reshape(*raw.shape[:2], -1, run)
    fields = np.stack([runs >> shift & 2**bits - 1 for shift in range(0, 8, bits)], -2)
    return fields.astype(np.uint8, copy=False).reshape(*raw.shape[:2], -1)


def _fields(raw: Bytes, run: int, bits: int) -> Bytes:
    """Likewise, as `[output, group, block, input]`."""
    return _unpack(raw, run, bits).reshape(*raw.shape[:2], -1, BLOCK)


def _join(low_four: Bytes, high: Bytes) -> Bytes:
    return low_four | high * np.uint8(16)


def _halves(raw: Bytes) -> NDArray[np.float16]:
    return raw.copy().view(np.float16)


def _subtracting(raw: Bytes) -> NDArray[np.float16]:
    """The units of a K type with minimums, which it stores negated."""
    return _halves(raw ^ np.array([0, 0, 0, 128], np.uint8))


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
    return Blocks(_fields(raw[..., -128:], 32, 4), _subtracting(raw[..., :4]), factors)


def _q5_k(raw: Bytes) -> Blocks:
    low = _q4_k(raw)
    return low._replace(levels=_join(low.levels, _fields(raw[..., 16:48], 32, 1)))


def _q6_k(raw: Bytes) -> Blocks:
    levels = _join(_fields(raw[..., :128], 64, 4), _fields(raw[..., 128:192], 32, 2))
    factors = raw[..., 192:208].astype(np.int8).reshape(*raw.shape[:2], 8, 2)
    return Blocks(levels, _halves(raw[..., 208:]), factors)


def _q2_k(raw: Bytes) -> Blocks:
    factors = np.stack([raw[..., :16] & 15, raw[..., :16] >> 4], -1).reshape(*raw.shape[:2], 8, 4)
    return Blocks(_fields(raw[..., 16:80], 32, 2), _subtracting(raw[..., 80:]), factors.astype(np.int8))


def _q3_k(raw: Bytes) -> Blocks:
    levels = _fields(raw[..., 32:96], 32, 2) | _fields(raw[..., :32], 32, 1) * np.uint8(4)
    factors = _join(_unpack(raw[..., 96:104], 8, 4), _unpack(raw[..., 104:108], 4, 2)).astype(np.int8) - 32
    return Blocks(levels, _halves(raw[..., 108:]), factors.reshape(*raw.shape[:2], 8, 2))


def _iq4_xs(raw: Bytes) -> Blocks:
    factors = _join(_unpack(raw[..., 4:8], 1, 4), _unpack(raw[..., 2:4], 1, 2)).astype(np.int8) - 32
    return Blocks(_fields(raw[..., 8:], 16, 4), _halves(raw[..., :2]), factors[..., None])


def _iq3_s(raw: Bytes) -> Blocks:
    """Nine bits name four odd magnitudes. Looking those up in a kernel would be slow, so it is done here."""
    from gguf.quants import IQ3_S

    IQ3_S.init_grid()  # type: ignore[no-untyped-call]
    grid = np.array(IQ3_S.grid, np.uint8).reshape(512, WORD) // 2 + 8
    ninth, signs = (np.unpackbits(raw[..., at], -1, bitorder="little") for at in np.s_[66:74, 74:106])
    positive = grid.view(np.uint32).take(raw[..., 2:66] + ninth * np.uint16(256)).view(np.uint8)
    indices = (positive ^ signs * np.uint8(15)).reshape(*raw.shape[:2], 8, BLOCK)
    return Blocks(
        indices, _halves(raw[..., :2]), 2 * _unpack(raw[..., 106:], 1, 4).astype(np.int8)[..., None] + 1
    )


def _mxfp4(raw: Bytes) -> Blocks:
    return Blocks(_fields(raw[..., 1:], 16, 4), raw[..., :1])


FP4_LEVELS = tuple(16 + sign * doubled for sign in (1, -1) for doubled in (0, 1, 2, 3, 4, 6, 8, 12))
IQ4_LEVELS = 1, 24, 45, 63, 79, 93, 106, 118, 129, 141, 153, 166, 181, 197, 217, 241
FORMATS = {
    "Q8_0": Format(_q8_0, (8,), offset=128),
    "Q4_0": Format(_q4, (4,), offset=8),
    "Q4_1": Format(_q4, (4,), has_minimum=True),
    "Q5_0": Format(_q5, (4, 1), offset=16),
    "Q5_1": Format(_q5, (4, 1), has_minimum=True),
    "Q4_K": Format(_q4_k, (4,), has_minimum=True, group_blocks=8),
    "Q5_K": Format(_q5_k, (4, 1), has_minimum=True, group_blocks=8),
    "Q6_K": Format(_q6_k, (4, 2), offset=32, group_blocks=8, parts=2),
    "Q2_K": Format(_q2_k, (2,), has_minimum=True, group_blocks=8, parts=2),
    "Q3_K": Format(_q3_k, (2, 1), offset=4, group_blocks=8, parts=2),
    "IQ3_S": Format(_iq3_s, (4,), offset=16, group_blocks=8, table=tuple(range(1, 32, 2))),
    "IQ4_NL": Format(_q4, (4,), offset=128, table=IQ4_LEVELS),
    "IQ4_XS": Format(_iq4_xs, (4,), offset=128, group_blocks=8, table=IQ4_LEVELS),
    "MXFP4": Format(_mxfp4, (4,), offset=16, table=FP4_LEVELS, unit_kind=HALF_POWER),
}


def split(kind: str, raw: Bytes) -> Blocks:
    """`raw` has the stored bytes of one output in each row, here and below."""
    return FORMATS[kind].split(raw.reshape(len(raw), -1, KINDS[kind].size_bytes))


def terms(kind: str, raw: Bytes) -> tuple[NDArray[np.int32], Floats]:
    """Each `level - offset`, and each scale and any minimum. Both are `[output, block or half, those]`."""
    how, blocks = FORMATS[kind], split(kind, raw)
    levels = np.array(how.table, np.uint8)[blocks.levels] if how.table else blocks.levels
    scales = np.tile(to_floats(how.unit_kind, blocks.units.view(np.uint8)), how.parts)[:, :, None]
    scales = scales if blocks.factors is None else scales * blocks.factors
    whole = levels.reshape(len(raw), -1, BLOCK // how.parts).astype(np.int32) - how.offset
    return whole, scales.reshape(*whole.shape[:2], -1)


def to_floats(kind: str, raw: Bytes) -> Floats:
    if kind == HALF_POWER:
        return (raw.astype(np.uint32) << 23).view(np.float32) / np.float32(2)
    if kind == "BF16":
        return (raw.view(np.uint16).astype(np.uint32) << 16).view(np.float32)
    if kind not in FORMATS:
        return raw.view(np.float32 if kind == "F32" else np.float16).astype(np.float32)
    levels, scales = terms(kind, raw)
    weights = levels.astype(np.float32) * scales[..., :1]
    return (weights + scales[..., 1:] if FORMATS[kind].has_minimum else weights).reshape(len(raw), -1)


def widen(kind: str, raw: Bytes) -> Bytes:
    """To Q8_0, from floats or from a coarser type that has no kernel."""
    import gguf

    pieces = np.array_split(raw, min(len(raw), 1 + raw.size // WIDENED_AT_ONCE_BYTES))
    return np.concatenate(
        [to_q8_0(gguf.dequantize(each, gguf.GGMLQuantizationType[kind])) for each in pieces]
    )


def to_q8_0(floats: Floats) -> Bytes:
    """Quantize to Q8_0. A model's weights are rounded like this only by `widen`."""
    blocks = floats.reshape(len(floats), -1, BLOCK)
    units = np.abs(blocks).max(axis=2, keepdims=True) / 127 + np.float32(1e-12)
    parts = units.astype(np.float16).view(np.uint8), np.rint(blocks / units).astype(np.int8).view(np.uint8)
    return np.concatenate(parts, axis=2).reshape(len(floats), -1)


def panel_bytes(kind: str, inputs: int) -> int:
    if kind == INT8:  # For each chunk, a vector of scales and then one for each word.
        return PANEL * (4 * -(-inputs // CHUNK) + inputs + -inputs % ROTATED_MULTIPLE)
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
    factors = blocks.factors
    if factors is not None and FORMATS[kind].pairs_factors:
        factors = factors[..., ::2] | factors[..., 1::2] << 4
    parts = [] if factors is None else [_across(factors)]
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
