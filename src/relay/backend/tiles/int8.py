"""Tiles that multiply a run of rotated rows by one panel of `INT8` weights. See journal/int8.md.

A chunk's dot product is an exact integer. Each output is one chain over its chunks, in order:

    total = fma(float(dot) * the weights' scale, the inputs' scale, total)

So there are three float operations for 64 dot products of words, where Q8_0 has three for eight.
"""

import functools
from typing import NamedTuple

from relay.backend.formats import BLOCK, CHUNK, PANEL, ROTATED_MULTIPLE, WORD, panel_bytes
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
from relay.backend.tiles.dots import Avx2WrappingDot, NeonDot, PortableDot, VnniDot
from relay.backend.tiles.products import READ_AHEAD_BYTES, RUN_ROWS, Call, Tile, add_biases
from relay.backend.tiles.rotation import SCALE, SPAN, START, rounded_bytes, rounder
from relay.model.stored import INT8

AMX_ROWS = 32

_CHUNK_BYTES, _VECTOR_BYTES = panel_bytes(INT8, CHUNK), 4 * PANEL


class _Shape(NamedTuple):
    """As much as fits in the registers."""

    rows: int
    lanes: int
    dot: type[PortableDot]


class _Chunk(NamedTuple):
    weights: Value
    blocks: Value  # How many it has.
    x: Value  # The first row's inputs.
    before: tuple[Value, Value]  # Where the first row's totals are, and the bytes to the next one's.
    after: tuple[Value, Value]  # Likewise, where they go.
    ahead: Value  # A variable: how far memory has been asked for the weights that follow.
    ahead_bytes: Value  # How much more is asked for with each block of each pass.


@functools.cache
def int8_tile(processor: Processor) -> Tile:
    shape = _shape(processor)

    def emit(code: Code, *arguments: Value) -> None:
        _in_registers(code, shape, Call(*arguments))
        add_biases(code, Call(*arguments))

    return Tile(compile_tile(emit, len(Call._fields), processor), shape.rows, rounder=rounder(processor))


def _shape(processor: Processor) -> _Shape:
    if processor.has("avx512vnni"):
        return _Shape(12, PANEL, VnniDot)
    if processor.has("avx2"):
        return _Shape(4, 16, Avx2WrappingDot)
    return _Shape(4, 16, NeonDot) if processor.has("dotprod") else _Shape(2, 8, PortableDot)


def _in_registers(code: Code, shape: _Shape, call: Call) -> None:
    """A chunk stays in the first-level cache while the rows go over it, in passes of nearly equal size."""
    zeros, carried = code.variable(Vector(F32, PANEL)(0.0)), code.buffer(RUN_ROWS * _VECTOR_BYTES)
    passes = code.divide_up(call.rows, I64(shape.rows))
    fewest, longer = code.udiv(call.rows, passes), code.urem(call.rows, passes)
    turns = code.mul(passes, I64(CHUNK // BLOCK * PANEL // shape.lanes))
    ahead_bytes = code.divide_up(I64(_CHUNK_BYTES), turns)
    with code.loop(0, call.inputs, CHUNK) as start:
        number, left = code.udiv(start, I64(CHUNK)), code.sub(call.inputs, start)
        weights = code.step(code.pointer(call.panel), number, _CHUNK_BYTES)
        is_first, is_last = code.icmp_signed("==", start, I64(0)), code.icmp_signed("<=", left, I64(CHUNK))
        units = code.divide_up(code.least(left, I64(CHUNK)), I64(ROTATED_MULTIPLE))
        chunk = _Chunk(
            weights,
            code.mul(units, I64(ROTATED_MULTIPLE // BLOCK)),
            code.step(code.pointer(call.x), number, call.x_chunk_bytes),
            (code.select(is_first, zeros, carried), code.select(is_first, I64(0), I64(_VECTOR_BYTES))),
            (
                code.select(is_last, code.pointer(call.out), carried),
                code.select(is_last, call.out_row_bytes, I64(_VECTOR_BYTES)),
            ),
            code.variable(code.step(weights, _CHUNK_BYTES + READ_AHEAD_BYTES)),
            ahead_bytes,
        )
        with code.loop(0, passes) as index:
            first = code.add(code.mul(index, fewest), code.least(index, longer))
            rows = code.add(fewest, code.zext(code.icmp_signed("<", index, longer), I64))
            for count in range(1, shape.rows + 1):
                with code.when_equal(rows, count), code.loop(0, PANEL, shape.lanes) as lane:
                    _run_pass(code, shape, chunk, first, count, lane)


def _run_pass(code: Code, shape: _Shape, chunk: _Chunk, first: Value, count: int, lane: Value) -> None:
    ints, floats, wraps = Vector(I32, shape.lanes), Vector(F32, shape.lanes), shape.dot is Avx2WrappingDot
    x_bytes = rounded_bytes(code.processor)
    xs = [code.step(code.step(chunk.x, first, x_bytes), row * x_bytes) for row in range(count)]
    weights = code.step(chunk.weights, lane, WORD)
    if wraps:  # Its registers are taken by sums of 16 bits.
        memory = code.step(code.buffer(count * _VECTOR_BYTES), lane, WORD)
        sums = [code.step(memory, row * _VECTOR_BYTES) for row in range(count)]
        for each in sums:
            code.write(each, 0, ints(0))
    else:
        sums = [code.variable(code.splat(code.read(x, START, I32), shape.lanes)) for x in xs]
    with code.loop(0, chunk.blocks) as block:
        _read_ahead(code, chunk)
        for span in range(0, BLOCK, SPAN):
            if wraps:
                own = [code.step(x, block, 4 * BLOCK // SPAN) for x in xs]
                starts = [code.splat(code.read(x, START + 4 * span // SPAN, I32), shape.lanes) for x in own]
            else:
                starts = [code.read(each, 0, ints) for each in sums]
            dots = [shape.dot(code, start, 8) for start in starts]
            for at in range(span, span + SPAN, WORD):
                levels = code.read(code.step(weights, block, BLOCK * PANEL), _VECTOR_BYTES + at * PANEL, ints)
                for dot, x in zip(dots, xs, strict=True):
                    dot.add(levels, code.read(code.step(x, block, BLOCK), at, I32))
            for dot, each in zip(dots, sums, strict=True):
                code.write(each, 0, code.add(code.read(each, 0, ints), dot.sums()) if wraps else dot.sums())
    scales = code.read(weights, 0, floats)
    for row, (x, each) in enumerate(zip(xs, sums, strict=True)):
        before, after = (
            code.step(code.step(totals, code.add(first, I64(row)), row_bytes), lane, 4)
            for totals, row_bytes in (chunk.before, chunk.after)
        )
        code.write(after, 0, _scaled(code, code.read(each, 0, ints), scales, x, code.read(before, 0, floats)))


def _scaled(code: Code, dots: Value, scales: Value, x: Value, total: Value) -> Value:
    value = code.fmul(code.sitofp(dots, scales.type), scales)
    return code.fused(value, code.splat(code.read(x, SCALE, F32), scales.type.count), total)


def _read_ahead(code: Code, chunk: _Chunk) -> None:
    start = code.read(chunk.ahead, 0, I8.as_pointer())
    with code.loop(0, chunk.ahead_bytes, CACHE_LINE_BYTES) as offset:
        code.prefetch(code.step(start, offset), 0, CACHE_LINE_BYTES)
    code.write(chunk.ahead, 0, code.step(start, chunk.ahead_bytes))
