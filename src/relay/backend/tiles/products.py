"""Tiles that multiply a run of rows by one panel of weights. `formats.pack` says how a panel lies in memory.

A tile takes the panel a *chunk* at a time, which stays in the first-level cache while the rows go over it in
*passes*, as many in each as the registers hold. So weights are fetched and unpacked once, however many rows
there are (journal/kernels-at-the-limit.md).
"""

import functools
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum, auto
from typing import NamedTuple

from relay.backend.formats import BLOCK, BLOCK_WORDS, CHUNK, FORMATS, PANEL, WORD, Format, panel_bytes
from relay.backend.tiles.compiler import (
    CACHE_LINE_BYTES,
    F32,
    I8,
    I16,
    I32,
    I64,
    SMALL_PAGE_BYTES,
    Code,
    Processor,
    Value,
    Vector,
    compile_tile,
)
from relay.backend.tiles.dots import Avx2Dot, Avx2SignedDot, Avx2WrappingDot, NeonDot, PortableDot, VnniDot
from relay.model.stored import KINDS

# A block of a quantized row is its 32 inputs as int8, and then these, at these bytes.
SCALE, SUM = BLOCK, BLOCK + 4  # Floats: what the inputs were divided by, and their sum.
START = BLOCK + 8  # An integer: their sum times `-OFFSET`. For a rough tile, see `_rough_start`.
HALF_STARTS = BLOCK + 12  # Two more: each half's sum times `-HALF_OFFSET`.
INPUT_BLOCK_BYTES = BLOCK + 20
OFFSET, HALF_OFFSET = 128, 32  # Those of Q8_0 and Q6_K, whose tiles can then use the starts as they are.

FLOAT_CHUNK = 128  # In inputs.
RUN_ROWS = 96  # Their inputs stay in a core's cache while the panels stream past.
LEAST_PAIR_ROWS = 9

_WHOLE = 2**16
_OUTPUTS, _VECTOR_BYTES = Vector(F32, PANEL), 4 * PANEL
_UNPACKED_BYTES = (BLOCK_WORDS + max(how.terms for how in FORMATS.values())) * _VECTOR_BYTES

_SHUFFLES = {  # The instruction that looks bytes up in a table of 16, and how many it takes at once.
    "avx512vnni": ("avx512.pshuf.b.512", 64),
    "avx2": ("avx2.pshuf.b", 32),
    "dotprod": ("neon.tbl1.v16i8", 16),
}


class Tile(NamedTuple):
    address: int  # Takes the fields of a `Call`.
    rows: int  # How many it has in registers at once.
    is_rough: bool = False  # Its inputs must be rounded for `Avx2WrappingDot`.
    rounder: int = 0  # For `INT8`: see `rotation.rounder`.
    pair: int = 0  # A faster one, if any, for a panel and the next. It needs `LEAST_PAIR_ROWS`.


class Call(NamedTuple):
    panel: Value
    inputs: Value  # In a row.
    x: Value
    x_row_bytes: Value
    x_chunk_bytes: Value
    sources: Value  # An array that says which of the rows of `x` to use.
    rows: Value  # At most `RUN_ROWS`.
    out: Value
    out_row_bytes: Value
    biases: Value  # Zero if there are none.


class _Shape(NamedTuple):
    """As much as fits in the registers."""

    rows: int
    lanes: int
    dot: type[PortableDot] = PortableDot
    lone_rows: int = 0  # A run of up to this many is one pass, and keeps nothing of what it unpacks.
    fewest_first: int = 1  # Otherwise the first pass has this many rows, and those that the rest leave over.


class _Chunk(NamedTuple):
    kind: str
    shape: _Shape
    weights: Value
    inputs: Value  # How many it has.
    unpacked: Value  # For each block, its levels and then its terms' scales.
    row_share: Value  # One row's share of the work, out of `_WHOLE`.
    ahead: Value  # A variable: how far memory has been asked for the weights that follow.


class _Role(Enum):
    LONE = auto()
    FIRST = auto()  # It keeps what it unpacks...
    LATER = auto()  # ...for these.


class _Pass(NamedTuple):
    rows: list[Value]  # Their inputs for the chunk.
    totals: list[Value]
    first_lane: Value
    lanes: int
    role: _Role
    share: Value  # Its share of the work on the chunk, out of `_WHOLE`.


@functools.cache
def product_tile(kind: str, processor: Processor) -> Tile:
    shape = _shape(kind, processor)

    def emit(code: Code, *arguments: Value) -> None:
        _multiply(code, kind, shape, Call(*arguments))
        add_biases(code, Call(*arguments))

    address = compile_tile(emit, len(Call._fields), processor, key=("product", kind, shape))
    return Tile(address, shape.rows, _is_rough(processor))


def _is_rough(processor: Processor) -> bool:
    """No other processor would gain by it."""
    return processor.is_rough and processor.adds_in_16_bits


def _shape(kind: str, processor: Processor) -> _Shape:
    if kind not in FORMATS:
        return _Shape(6, PANEL if processor.has("avx512f") else 16)
    if processor.has("avx512vnni"):
        return _Shape(5, PANEL, VnniDot, lone_rows=1, fewest_first=2)
    if processor.has("avx2"):
        exact = Avx2SignedDot if FORMATS[kind].level_bits == 8 else Avx2Dot
        dot = Avx2WrappingDot if _is_rough(processor) and FORMATS[kind].parts == 1 else exact
        return _Shape(4, 16, dot, lone_rows=4, fewest_first=2)
    return _Shape(4, 16, NeonDot) if processor.has("dotprod") else _Shape(2, 8)


def _multiply(code: Code, kind: str, shape: _Shape, call: Call) -> None:
    length = CHUNK if kind in FORMATS else FLOAT_CHUNK
    chunk_bytes = panel_bytes(kind, length)
    is_lone = code.icmp_signed("<=", call.rows, I64(shape.lone_rows))
    left_over = code.urem(code.sub(call.rows, I64(shape.fewest_first)), I64(shape.rows))
    first_rows = code.add(left_over, I64(shape.fewest_first))
    row_share = code.udiv(I64(_WHOLE), call.rows)
    zeros, carried = code.variable(_OUTPUTS(0.0)), code.buffer(RUN_ROWS * _VECTOR_BYTES)
    unpacked = code.buffer(CHUNK // BLOCK * _UNPACKED_BYTES)
    with code.loop(0, call.inputs, length) as start:
        number, left = code.udiv(start, I64(length)), code.sub(call.inputs, start)
        weights = code.step(code.pointer(call.panel), number, chunk_bytes)
        ahead = code.variable(code.step(weights, chunk_bytes))
        chunk = _Chunk(kind, shape, weights, code.least(left, I64(length)), unpacked, row_share, ahead)
        x = code.step(code.pointer(call.x), number, call.x_chunk_bytes)
        # Sums start from zero, are carried from chunk to chunk, and end in the output.
        is_first, is_last = code.icmp_signed("==", start, I64(0)), code.icmp_signed("<=", left, I64(length))
        source = code.select(is_first, zeros, carried), code.select(is_first, I64(0), I64(_VECTOR_BYTES))
        target = (
            code.select(is_last, code.pointer(call.out), carried),
            code.select(is_last, call.out_row_bytes, I64(_VECTOR_BYTES)),
        )
        run_pass = functools.partial(_run_pass, code, call, chunk, x, source, target)
        for count in range(1, shape.lone_rows + 1):
            with code.when_equal(call.rows, count):
                run_pass(I64(0), count, _Role.LONE)
        with code.if_then(code.not_(is_lone)):
            for count in range(shape.fewest_first, shape.fewest_first + shape.rows):
                with code.when_equal(first_rows, count):
                    run_pass(I64(0), count, _Role.FIRST)
            with code.loop(first_rows, call.rows, shape.rows) as row:
                run_pass(row, shape.rows, _Role.LATER)


def _run_pass(
    code: Code,
    call: Call,
    chunk: _Chunk,
    x: Value,
    source: tuple[Value, Value],
    target: tuple[Value, Value],
    first_row: Value,
    count: int,
    role: _Role,
) -> None:
    """`source` and `target` are where the first row's sums are, and the bytes to the next one's."""
    rows, sources = [code.add(first_row, I64(row)) for row in range(count)], code.pointer(call.sources)
    starts = [code.step(x, code.read_index(sources, row), call.x_row_bytes) for row in rows]
    lanes = PANEL if count * PANEL <= chunk.shape.rows * chunk.shape.lanes else chunk.shape.lanes
    floats, share = Vector(F32, lanes), code.mul(chunk.row_share, I64(count))
    share = code.udiv(share, I64(PANEL // lanes))
    with code.loop(0, PANEL, lanes) as lane:
        before, after = (code.step(sums[0], lane, 4) for sums in (source, target))
        totals = [code.variable(code.read(code.step(before, row, source[1]), 0, floats)) for row in rows]
        body = _quantized if chunk.kind in FORMATS else _floats
        body(code, chunk, _Pass(starts, totals, lane, lanes, role, share))
        for row, total in zip(rows, totals, strict=True):
            code.write(code.step(after, row, target[1]), 0, code.read(total, 0, floats))


@contextmanager
def _reading_ahead(code: Code, chunk: _Chunk, this: _Pass, inputs: int, size_bytes: int) -> Iterator[Value]:
    """A loop over pieces of the chunk. It asks memory for the next chunk, at an even pace over all passes."""
    share_bytes = code.udiv(code.add(code.mul(this.share, I64(size_bytes)), I64(_WHOLE - 1)), I64(_WHOLE))
    with code.loop(0, code.udiv(chunk.inputs, I64(inputs))) as index:
        if size_bytes <= 2 * CACHE_LINE_BYTES:  # A loop would cost more than asking twice.
            start = code.read(chunk.ahead, 0, I8.as_pointer())
            code.prefetch(start, SMALL_PAGE_BYTES, size_bytes * this.lanes // PANEL)
            code.write(chunk.ahead, 0, code.step(start, share_bytes))
        else:
            code.read_ahead(chunk.ahead, share_bytes)
        yield index


def add_biases(code: Code, call: Call, panels: int = 1) -> None:
    outputs = Vector(F32, panels * PANEL)
    with code.if_then(code.icmp_signed("!=", call.biases, I64(0))), code.loop(0, call.rows) as row:
        own = code.step(code.pointer(call.out), row, call.out_row_bytes)
        biases = code.read(code.pointer(call.biases), 0, outputs)
        code.write(own, 0, code.fadd(code.read(own, 0, outputs), biases))


def _floats(code: Code, chunk: _Chunk, this: _Pass) -> None:
    """Each output is one chain of fused multiply-adds, in the order of the inputs."""
    size = KINDS[chunk.kind].size_bytes
    first = code.step(chunk.weights, this.first_lane, size)
    with _reading_ahead(code, chunk, this, 1, PANEL * size) as index:
        weights = code.read_floats(code.step(first, index, PANEL * size), 0, chunk.kind, this.lanes)
        for row, total in zip(this.rows, this.totals, strict=True):
            code.accumulate(
                total, weights, code.splat(code.read(code.step(row, index, 4), 0, F32), this.lanes)
            )


def _quantized(code: Code, chunk: _Chunk, this: _Pass) -> None:
    """Each output is one chain of fused multiply-adds over its blocks, whose dot products are exact."""
    how = FORMATS[chunk.kind]
    with _reading_ahead(code, chunk, this, BLOCK, how.group_bytes // how.group_blocks) as index:
        xs = [code.step(row, index, INPUT_BLOCK_BYTES) for row in this.rows]
        values = _block_values(
            code, how, chunk.shape._replace(lanes=this.lanes), _Block(code, chunk, this, index), xs
        )
        for value, x, total in zip(values, xs, this.totals, strict=True):
            code.accumulate(total, value, code.splat(code.read(x, SCALE, F32), this.lanes))


class _Block:
    """Some lanes of a block of weights. A chunk's first pass unpacks them, for itself and for the others."""

    def __init__(self, code: Code, chunk: _Chunk, this: _Pass, index: Value) -> None:
        self._code, self._how, self._lanes = code, (how := FORMATS[chunk.kind]), this.lanes
        self._lane, self._role = this.first_lane, this.role
        group, within = (index, 0) if how.group_blocks == 1 else (0, index)
        self._units = code.step(chunk.weights, group, how.group_bytes)
        self._stored = code.step(code.step(self._units, how.units_bytes), within, how.block_bytes)
        self._unpacked = code.step(code.step(chunk.unpacked, index, _UNPACKED_BYTES), self._lane, WORD)

    def levels(self, word: int) -> Value:
        code, how = self._code, self._how
        is_packed = how.planes != (8,)
        if is_packed and self._role is _Role.LATER:
            return code.read(self._unpacked, word * _VECTOR_BYTES, Vector(I32, self._lanes))
        planes = code.step(code.step(self._stored, how.factors_bytes), self._lane, WORD)
        levels = _levels(code, how, planes, word, self._lanes)
        if is_packed and self._role is _Role.FIRST:
            code.write(self._unpacked, word * _VECTOR_BYTES, levels)
        return levels

    def scale(self, term: int) -> Value:
        code, at = self._code, (BLOCK_WORDS + term) * _VECTOR_BYTES
        if self._role is _Role.LATER:
            return code.read(self._unpacked, at, Vector(F32, self._lanes))
        scale = (
            code.fmul(self._unit(term), self._factor(term)) if self._how.factors_bytes else self._unit(term)
        )
        if self._role is _Role.FIRST:
            code.write(self._unpacked, at, scale)
        return scale

    def _unit(self, term: int) -> Value:
        count = 1 + self._how.has_minimum
        size_bytes = self._how.units_bytes // (count * PANEL)
        units = self._code.step(self._units, self._lane, size_bytes)
        return self._code.read_floats(
            units, term % count * PANEL * size_bytes, self._how.unit_kind, self._lanes
        )

    def _factor(self, term: int) -> Value:
        code, (byte, nibble) = self._code, divmod(term, 1 + self._how.pairs_factors)
        factors = code.read(code.step(self._stored, self._lane), byte * PANEL, Vector(I8, self._lanes))
        if self._how.pairs_factors:
            factors = code.zext(factors, Vector(I32, self._lanes))
            factors = code.lshr(factors, factors.type(4)) if nibble else code.and_(factors, factors.type(15))
        return code.sitofp(factors, Vector(F32, self._lanes))


def unpack_block(code: Code, kind: str, weights: Value, index: Value) -> tuple[list[Value], list[Value]]:
    """The levels of one of a chunk's blocks, by word, and its terms' scales."""
    chunk = _Chunk(kind, _Shape(1, PANEL), weights, None, weights, None, None)
    block = _Block(code, chunk, _Pass([], [], I64(0), PANEL, _Role.LONE, None), index)
    return [*map(block.levels, range(BLOCK_WORDS))], [*map(block.scale, range(FORMATS[kind].terms))]


def _block_values(code: Code, how: Format, shape: _Shape, block: _Block, xs: list[Value]) -> list[Value]:
    """For each row, its int8 inputs times one block of weights."""

    def dots(part: int) -> list[Value]:
        if shape.dot is Avx2WrappingDot:
            starts = [_rough_start(code, how, x, shape.lanes) for x in xs]
        else:
            starts = [code.splat(_start(code, how, x, part), shape.lanes) for x in xs]
        sums = [shape.dot(code, start, how.level_bits) for start in starts]
        for word in range(part * BLOCK_WORDS // how.parts, (part + 1) * BLOCK_WORDS // how.parts):
            levels = block.levels(word)
            for dot, x in zip(sums, xs, strict=True):
                dot.add(levels, code.read(x, WORD * word, I32))
        return [code.sitofp(dot.sums(), Vector(F32, shape.lanes)) for dot in sums]

    values: list[Value] = []
    for term in range(how.terms):
        part, is_minimum = divmod(term, 1 + how.has_minimum)
        counts = [code.splat(_sum(code, how, x, part), shape.lanes) for x in xs] if is_minimum else dots(part)
        unit = block.scale(term)
        if term:
            values = [code.fused(count, unit, value) for count, value in zip(counts, values, strict=True)]
        else:
            values = [code.fmul(count, unit) for count in counts]
    return values


def _start(code: Code, how: Format, x: Value, part: int) -> Value:
    """Levels are `offset` too high, so their dot product starts as much too low."""
    at, offset = (START, OFFSET) if how.parts == 1 else (HALF_STARTS + 4 * part, HALF_OFFSET)
    if not how.offset:
        return I32(0)
    return code.ashr(code.read(x, at, I32), I32((offset // how.offset).bit_length() - 1))


def _rough_start(code: Code, how: Format, x: Value, lanes: int) -> Value:
    """`START` then holds two sums in 16 bits, negated: of the words' first pairs, and of their second."""
    words = code.splat(code.read(x, START, I32), lanes)
    sums = code.bitcast(words, Vector(I16, 2 * lanes))
    return code.bitcast(code.mul(sums, sums.type(how.offset)), words.type)


def _sum(code: Code, how: Format, x: Value, part: int) -> Value:
    """Of the inputs of a block, or of one of its halves."""
    if how.parts == 1:
        return code.read(x, SUM, F32)
    return code.fmul(code.sitofp(code.read(x, HALF_STARTS + 4 * part, I32), F32), F32(-1 / HALF_OFFSET))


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
