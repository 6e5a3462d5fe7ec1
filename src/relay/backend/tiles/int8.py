"""Tiles that multiply a run of rotated rows by one panel of `INT8` weights. See journal/int8.md.

A chunk's dot product is an exact integer. Each output is one chain over its chunks, in order:

    total = fma(float(dot) * the weights' scale, the inputs' scale, total)

So there are three float operations for 64 dot products of words, where Q8_0 has three for eight.
"""

import functools
from collections.abc import Iterator
from typing import NamedTuple

from relay.backend.formats import BLOCK, CHUNK, PANEL, ROTATED_MULTIPLE, WORD, panel_bytes
from relay.backend.tiles.amx import MOST_ROWS, ROW_BYTES, ROWS, Amx, amx_tile
from relay.backend.tiles.compiler import (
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

_LEAST_AMX_ROWS = 8  # Fewer wait for memory either way, and one row ran at 0.75 of the speed.
_QUARTERS = (0, 0), (0, 1), (1, 0), (1, 1)  # Of a unit on AMX: down, and across.
_CHUNK_BYTES, _VECTOR_BYTES = panel_bytes(INT8, CHUNK), 4 * PANEL


class _Shape(NamedTuple):
    """More rows would fit in the registers, but were no faster, and take longer to compile."""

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


def int8_amx_tile(processor: Processor) -> Tile | None:
    def takes(code: Code, call: Call) -> Value:
        return code.icmp_signed(">=", call.rows, I64(_LEAST_AMX_ROWS))

    return amx_tile(_on_amx, takes, int8_tile(processor), processor)


def _shape(processor: Processor) -> _Shape:
    if processor.has("avx512vnni"):
        return _Shape(8, PANEL, VnniDot)
    if processor.adds_in_16_bits:
        return _Shape(2, PANEL, Avx2WrappingDot)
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
    starts = [I32(0) if wraps else code.read(x, START, I32) for x in xs]
    sums = [code.variable(code.splat(start, shape.lanes)) for start in starts]
    with code.loop(0, chunk.blocks) as block:
        code.read_ahead(chunk.ahead, chunk.ahead_bytes)
        share = -(
            -count * x_bytes * BLOCK // CHUNK
        )  # Of the next pass's inputs: wide rows outgrow the cache.
        code.prefetch(code.step(xs[0], block, share), count * x_bytes, share)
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


def _on_amx(code: Code, make_amx: type[Amx], call: Call) -> None:
    """A *unit* is 32 rows by the panel by a chunk. Vectors scale each one while AMX multiplies the next."""
    amx, x_bytes = make_amx(code, [(ROWS, ROW_BYTES)] * 8), rounded_bytes(code.processor)
    dots, carried = (code.buffer(rows * _VECTOR_BYTES) for rows in (MOST_ROWS, RUN_ROWS + MOST_ROWS))
    groups, steps = code.divide_up(call.rows, I64(MOST_ROWS)), CHUNK // ROW_BYTES
    with code.loop(0, code.mul(groups, I64(MOST_ROWS))) as row:
        code.write(code.step(carried, row, _VECTOR_BYTES), 0, Vector(F32, PANEL)(0.0))
    # The unit that waits to be scaled. Before the first, one is scaled into spare rows.
    waiting = code.pointer(call.x), code.pointer(call.panel), code.step(carried, RUN_ROWS, _VECTOR_BYTES)
    variables = [code.variable(each) for each in waiting]
    with code.loop(0, MOST_ROWS * _VECTOR_BYTES, _VECTOR_BYTES) as at:
        for buffer in (dots, waiting[2]):
            code.write(code.step(buffer, at), 0, Vector(I32, PANEL)(0))

    def scale(rows: range) -> None:
        inputs, weights, totals = (code.read(each, 0, I8.as_pointer()) for each in variables)
        scales, ints = code.read(weights, 0, Vector(F32, PANEL)), Vector(I32, PANEL)
        for row in rows:
            x, at = code.step(inputs, row * x_bytes), row * _VECTOR_BYTES
            dot = code.add(code.read(dots, at, ints), code.splat(code.read(x, START, I32), PANEL))
            code.write(totals, at, _scaled(code, dot, scales, x, code.read(totals, at, scales.type)))

    ahead = code.variable(code.step(code.pointer(call.panel), 2 * _CHUNK_BYTES))
    ahead_bytes = code.divide_up(I64(_CHUNK_BYTES // steps), groups)
    with code.loop(0, call.inputs, CHUNK) as start, code.loop(0, groups) as group:
        number, left = code.udiv(start, I64(CHUNK)), code.sub(call.inputs, start)
        weights = code.step(code.pointer(call.panel), number, _CHUNK_BYTES)
        x = code.step(code.step(code.pointer(call.x), number, call.x_chunk_bytes), group, MOST_ROWS * x_bytes)
        for step in range(steps):
            code.read_ahead(ahead, ahead_bytes)
            # Past the end of a short chunk the inputs are zeros, so any of its weights will do.
            words = code.select(code.icmp_signed(">", left, I64(step * ROW_BYTES)), I64(step * ROWS), I64(0))
            levels = code.step(weights, code.add(words, I64(1)), _VECTOR_BYTES)
            for sums in _amx_step(code, amx, code.step(x, step * ROW_BYTES), levels, is_first=step == 0):
                scale(range(8 * step + 2 * sums, 8 * step + 2 * sums + 2))
        for sums, (down, across) in enumerate(_QUARTERS):
            amx.store(sums, code.step(dots, down * ROWS * _VECTOR_BYTES + across * ROW_BYTES), _VECTOR_BYTES)
        waiting = x, weights, code.step(carried, group, MOST_ROWS * _VECTOR_BYTES)
        for variable, value in zip(variables, waiting, strict=True):
            code.write(variable, 0, value)
    amx.release()
    scale(range(MOST_ROWS))
    with code.loop(0, call.rows) as row:
        totals = code.read(code.step(carried, row, _VECTOR_BYTES), 0, Vector(F32, PANEL))
        code.write(code.step(code.pointer(call.out), row, call.out_row_bytes), 0, totals)


def _amx_step(code: Code, amx: Amx, x: Value, levels: Value, *, is_first: bool) -> Iterator[int]:
    """64 inputs, from registers 4 and 5, times weights from 6 and 7. Yields each register of sums in turn."""
    x_bytes = rounded_bytes(code.processor)
    for sums, (down, across) in enumerate(_QUARTERS):
        if not down:
            amx.load(6 + across, code.step(levels, across * ROW_BYTES), _VECTOR_BYTES)
        if not across:
            amx.load(4 + down, code.step(x, down * ROWS * x_bytes), x_bytes, once=True)
        if is_first:
            amx.zero(sums)
        amx.dot(sums, 4 + down, 6 + across)
        yield sums
