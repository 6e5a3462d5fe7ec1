"""Tiles that multiply a few rows by one panel of weights. `formats.pack` says how a panel lies in memory."""

import functools
from collections.abc import Callable
from typing import NamedTuple

from relay.backend.formats import BLOCK, BLOCK_WORDS, FORMATS, PANEL, WORD, Format
from relay.backend.tiles.compiler import (
    CACHE_LINE_BYTES,
    F32,
    I8,
    I32,
    I64,
    Code,
    Processor,
    Value,
    Vector,
    compile_tile,
)
from relay.backend.tiles.dots import Avx2Dot, NeonDot, PortableDot, VnniDot
from relay.model.stored import KINDS

# A block of a quantized row is its 32 inputs as int8, and then these, at these bytes.
SCALE, SUM = BLOCK, BLOCK + 4  # Floats: what the inputs were divided by, and their sum.
HALF_STARTS = BLOCK + 8  # Two integers: each half's sum times `-START_OFFSET`.
INPUT_BLOCK_BYTES = BLOCK + 16
START_OFFSET = 32

_SHUFFLES = {  # The instruction that looks bytes up in a table of 16, and how many it takes at once.
    "avx512vnni": ("avx512.pshuf.b.512", 64),
    "avx2": ("avx2.pshuf.b", 32),
    "dotprod": ("neon.tbl1.v16i8", 16),
}


class Tile(NamedTuple):
    # Takes the panel, the rows, an array that says which of those to use, the bytes in one of them and the
    # inputs in it; then where the first row's outputs go, the bytes to the next one's, and the count of rows;
    # then the two fields of a `_Prefetch`; and last the panel's biases, or zero.
    address: int
    rows: int  # At most.


class _Shape(NamedTuple):
    """As much as fits in the registers."""

    rows: int
    lanes: int
    dot: type[PortableDot] = PortableDot


class _Prefetch(NamedTuple):
    """Weights that will be needed next, which a tile asks memory for while it computes."""

    start: Value
    stride_bytes: Value  # How far it goes on for each cache line that the tile reads of its own panel.

    def keep_up(self, code: Code, panel: Value, at: Value, size_bytes: int) -> None:
        """For when the tile reads these bytes of its panel."""
        lines = code.udiv(code.sub(code.ptrtoint(at, I64), code.ptrtoint(panel, I64)), I64(CACHE_LINE_BYTES))
        first = code.step(self.start, lines, self.stride_bytes)
        for line in range(-(-size_bytes // CACHE_LINE_BYTES)):
            code.prefetch(code.step(first, line, self.stride_bytes), 0, CACHE_LINE_BYTES)


@functools.cache
def product_tile(kind: str, processor: Processor) -> Tile:
    shape, floats = _shape(kind, processor), Vector(F32, PANEL)
    body: Callable[..., None] = _quantized if kind in FORMATS else _floats

    def emit(code: Code, *arguments: Value) -> None:
        panel, x, sources, x_bytes, inputs, out, out_bytes, rows, ahead, stride_bytes, biases = arguments
        panel, x, sources, out, ahead = map(code.pointer, (panel, x, sources, out, ahead))
        prefetch = functools.partial(_Prefetch(ahead, stride_bytes).keep_up, code, panel)
        for count in range(1, shape.rows + 1):
            with code.when_equal(rows, count):
                starts = [code.step(x, code.read_index(sources, row), x_bytes) for row in range(count)]
                totals = [code.variable(floats(0.0)) for _ in starts]
                body(code, kind, shape, panel, starts, inputs, totals, prefetch)
                for row, total in enumerate(totals):
                    code.write(code.step(out, row, out_bytes), 0, code.read(total, 0, floats))
        with code.if_then(code.icmp_signed("!=", biases, I64(0))), code.loop(0, rows) as row:
            own = code.step(out, row, out_bytes)
            code.write(
                own, 0, code.fadd(code.read(own, 0, floats), code.read(code.pointer(biases), 0, floats))
            )

    return Tile(compile_tile(emit, 11, processor), shape.rows)


def _shape(kind: str, processor: Processor) -> _Shape:
    if kind not in FORMATS:
        return _Shape(6, PANEL if processor.has("avx512f") else 16)
    if processor.has("avx512vnni"):
        return _Shape(4, PANEL, VnniDot)
    if processor.has("avx2"):
        return _Shape(4, 8 if FORMATS[kind].level_bits == 8 else 16, Avx2Dot)
    return _Shape(4, 16, NeonDot) if processor.has("dotprod") else _Shape(2, 8)


def _floats(
    code: Code,
    kind: str,
    shape: _Shape,
    panel: Value,
    rows: list[Value],
    inputs: Value,
    totals: list[Value],
    prefetch: Callable[[Value, int], None],
) -> None:
    """Each output is one chain of fused multiply-adds, in the order of the inputs."""
    size = KINDS[kind].size_bytes
    lanes = PANEL if len(rows) * PANEL <= shape.rows * shape.lanes else shape.lanes
    for lane in range(0, PANEL, lanes):
        with code.loop(0, inputs) as index:
            at = code.step(panel, index, PANEL * size)
            prefetch(at, 0 if lane else PANEL * size)
            weights = code.read_floats(at, lane * size, kind, lanes)
            for row, total in zip(rows, totals, strict=True):
                factor = code.splat(code.read(code.step(row, index, 4), 0, F32), lanes)
                code.accumulate(code.step(total, lane, 4), weights, factor)


def _quantized(
    code: Code,
    kind: str,
    shape: _Shape,
    panel: Value,
    rows: list[Value],
    inputs: Value,
    totals: list[Value],
    prefetch: Callable[[Value, int], None],
) -> None:
    """Each output is one chain of fused multiply-adds over its blocks, whose dot products are exact."""
    how = FORMATS[kind]
    with code.loop(0, code.udiv(inputs, I64(how.group_blocks * BLOCK))) as group:
        stored = code.step(panel, group, how.group_bytes)
        prefetch(stored, how.units_bytes)
        units = [
            code.variable(code.read_floats(stored, at, how.unit_kind, PANEL))
            for at in range(0, how.units_bytes, 2 * PANEL)
        ]
        with code.loop(0, how.group_blocks) as index:
            block = code.step(code.step(stored, how.units_bytes), index, how.block_bytes)
            prefetch(block, how.block_bytes)
            number = code.add(code.mul(group, I64(how.group_blocks)), index)
            xs = [code.step(row, number, INPUT_BLOCK_BYTES) for row in rows]
            with code.loop(0, PANEL, shape.lanes) as lane:
                values = _block_values(code, how, shape, block, lane, units, xs)
                for value, x, total in zip(values, xs, totals, strict=True):
                    scale = code.splat(code.read(x, SCALE, F32), shape.lanes)
                    code.accumulate(code.step(total, lane, 4), value, scale)


def _block_values(
    code: Code, how: Format, shape: _Shape, block: Value, lane: Value, units: list[Value], xs: list[Value]
) -> list[Value]:
    """For each row, its int8 inputs times one block of weights."""
    floats = Vector(F32, shape.lanes)
    planes = code.step(code.step(block, how.factors_bytes), lane, WORD)

    def scale(term: int) -> Value:
        unit = code.read(code.step(units[term % len(units)], lane, 4), 0, floats)
        if not how.factors_bytes:
            return unit
        byte, nibble = divmod(term, 1 + how.pairs_factors)
        factors = code.read(code.step(block, lane), byte * PANEL, Vector(I8, shape.lanes))
        if how.pairs_factors:
            factors = code.zext(factors, Vector(I32, shape.lanes))
            factors = code.lshr(factors, factors.type(4)) if nibble else code.and_(factors, factors.type(15))
        return code.fmul(unit, code.sitofp(factors, floats))

    def dots(part: int) -> list[Value]:
        starts = [_start(code, how, x, part) for x in xs]
        sums = [shape.dot(code, code.splat(start, shape.lanes), how.level_bits) for start in starts]
        for word in range(part * BLOCK_WORDS // how.parts, (part + 1) * BLOCK_WORDS // how.parts):
            levels = _levels(code, how, planes, word, shape.lanes)
            for dot, x in zip(sums, xs, strict=True):
                dot.add(levels, code.read(x, WORD * word, I32))
        return [code.sitofp(dot.sums(), floats) for dot in sums]

    values: list[Value] = []
    for term in range(how.terms):
        part, is_minimum = divmod(term, len(units))
        counts = [code.splat(_sum(code, how, x, part), shape.lanes) for x in xs] if is_minimum else dots(part)
        unit = scale(term)
        if term:
            values = [code.fused(count, unit, value) for count, value in zip(counts, values, strict=True)]
        else:
            values = [code.fmul(count, unit) for count in counts]
    return values


def _start(code: Code, how: Format, x: Value, part: int) -> Value:
    """Levels are `offset` too high, so their dot product starts as much too low."""
    start = code.read(x, HALF_STARTS + 4 * part, I32)
    if how.parts == 1:
        start = code.add(start, code.read(x, HALF_STARTS + 4, I32))
    if how.offset % START_OFFSET == 0:
        return code.mul(start, I32(how.offset // START_OFFSET))
    return code.ashr(start, I32((START_OFFSET // how.offset).bit_length() - 1))


def _sum(code: Code, how: Format, x: Value, part: int) -> Value:
    """Of the inputs of a block, or of one of its halves."""
    if how.parts == 1:
        return code.read(x, SUM, F32)
    return code.fmul(code.sitofp(code.read(x, HALF_STARTS + 4 * part, I32), F32), F32(-1 / START_OFFSET))


def _levels(code: Code, how: Format, planes: Value, word: int, lanes: int) -> Value:
    """One of a block's words, for each lane."""
    ints, lowest = Vector(I32, lanes), 0
    levels = ints(0)
    for bits in how.planes:
        stored = code.read(planes, (lowest + word % bits) * PANEL * WORD, ints)
        down = word // bits * bits - lowest
        moved = code.lshr(stored, ints(down)) if down >= 0 else code.shl(stored, ints(-down))
        levels = code.or_(levels, code.and_(moved, ints(((2**bits - 1) << lowest) * 0x01010101)))
        lowest += bits
    return _look_up(code, how.table, levels) if how.table else levels


def _look_up(code: Code, table: tuple[int, ...], indices: Value) -> Value:
    """For each byte of a vector, one of 16."""
    count = 4 * indices.type.count
    found = given = code.bitcast(indices, Vector(I8, count))
    if shuffle := next((_SHUFFLES[feature] for feature in _SHUFFLES if code.processor.has(feature)), None):
        (name, size), tables = shuffle, given.type(list(table) * (count // 16))
        found = code.simd(name, Vector(I8, size), count // size, tables, given)
    else:
        for index, level in enumerate(table):
            found = code.select(code.icmp_unsigned("==", given, given.type(index)), given.type(level), found)
    return code.bitcast(found, indices.type)
