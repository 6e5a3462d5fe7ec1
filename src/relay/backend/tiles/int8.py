"""Tiles that multiply a run of rotated rows by a panel or two of `INT8` weights. See journal/int8.md.

A chunk's dot product is an exact integer. Each output is one chain over its chunks, in order:

    total = fma(float(dot) * the weights' scale, the inputs' scale, total)

So there are three float operations for 64 dot products of words, where Q8_0 has three for eight.
"""

from collections.abc import Callable, Iterator
from functools import cache, partial
from itertools import chain
from typing import NamedTuple

from relay.backend.formats import BLOCK, CHUNK, PANEL, ROTATED_MULTIPLE, WORD, panel_bytes
from relay.backend.tiles.amx import MOST_ROWS, ROW_BYTES, ROWS, Amx, amx_tile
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
from relay.backend.tiles.products import RUN_ROWS, Call, Tile, add_biases
from relay.backend.tiles.rotation import SCALE, SPAN, START, rounded_bytes, rounder
from relay.model.stored import INT8

_LEAST_AMX_ROWS = 8  # Fewer wait for memory either way, and one row ran at 0.75 of the speed.
_QUARTERS = (0, 0), (0, 1), (1, 0), (1, 1)  # Of a unit on AMX: down, and across.
_CHUNK_BYTES, _VECTOR_BYTES = panel_bytes(INT8, CHUNK), 4 * PANEL


class _Shape(NamedTuple):
    rows: range  # How many a pass may have.
    lanes: int  # Of each panel.
    dot: type[PortableDot]
    panels: int = 1
    blocks: int = 1  # In each turn of a pass's loop.


# It loads 10 vectors for 24 dot products, where one panel takes 10 for 16 (journal/small-steps.md).
_PAIR = _Shape(range(4, 7), PANEL, VnniDot, panels=2)


class _Chunk(NamedTuple):
    weights: list[Value]  # In each panel.
    blocks: Value  # How many it has.
    x: Value  # The first row's inputs.
    before: tuple[Value, Value]  # Where the first row's totals are, and the bytes to the next one's.
    after: tuple[Value, Value]  # Likewise, where they go.
    read_ahead: Callable[[], None]  # Asks memory for more weights. Each turn of each pass does.


@cache
def int8_tile(processor: Processor) -> Tile:
    def build(shape: _Shape) -> int:
        def emit(code: Code, *arguments: Value) -> None:
            _in_registers(code, shape, Call(*arguments))
            add_biases(code, Call(*arguments), shape.panels)

        address: int = compile_tile(emit, len(Call._fields), processor, key=("int8", shape))
        return address

    shape = _shape(processor)
    pair = build(_PAIR) if shape.dot is _PAIR.dot else 0
    return Tile(build(shape), shape.rows[-1], rounder=rounder(processor), pair=pair)


def int8_amx_tile(processor: Processor) -> Tile | None:
    def takes(code: Code, call: Call) -> Value:
        return code.icmp_signed(">=", call.rows, I64(_LEAST_AMX_ROWS))

    return amx_tile(_on_amx, takes, int8_tile(processor)._replace(pair=0), processor)


def _shape(processor: Processor) -> _Shape:
    if processor.has("avx512vnni"):
        return _Shape(range(1, 9), PANEL, VnniDot)
    if processor.adds_in_16_bits:
        return _Shape(range(1, 3), PANEL, Avx2WrappingDot, blocks=ROTATED_MULTIPLE // BLOCK)
    return (
        _Shape(range(1, 5), 16, NeonDot) if processor.has("dotprod") else _Shape(range(1, 3), 8, PortableDot)
    )


def _in_registers(code: Code, shape: _Shape, call: Call) -> None:
    """A chunk stays in the first-level cache while the rows go over it, in passes of nearly equal size."""
    row_bytes = shape.panels * _VECTOR_BYTES
    zeros, carried = code.variable(Vector(F32, shape.panels * PANEL)(0.0)), code.buffer(RUN_ROWS * row_bytes)
    passes = code.divide_up(call.rows, I64(shape.rows[-1]))
    fewest, longer = code.udiv(call.rows, passes), code.urem(call.rows, passes)
    turns = code.mul(passes, I64(CHUNK // BLOCK // shape.blocks * PANEL // shape.lanes))
    ahead_bytes = code.divide_up(I64(_CHUNK_BYTES // shape.panels), turns)
    padded = code.and_(code.add(call.inputs, I64(ROTATED_MULTIPLE - 1)), I64(-ROTATED_MULTIPLE))
    words = code.add(code.udiv(padded, I64(WORD)), code.divide_up(call.inputs, I64(CHUNK)))
    apart_bytes, panel = code.mul(words, I64(_VECTOR_BYTES)), code.pointer(call.panel)
    with code.loop(0, call.inputs, CHUNK) as start:
        number, left = code.udiv(start, I64(CHUNK)), code.sub(call.inputs, start)
        weights = code.step(panel, number, _CHUNK_BYTES)
        is_first, is_last = code.icmp_signed("==", start, I64(0)), code.icmp_signed("<=", left, I64(CHUNK))
        following = code.select(
            is_last, code.step(panel, shape.panels, apart_bytes), code.step(weights, _CHUNK_BYTES)
        )
        read_ahead = code.read_ahead if shape.panels == 1 else partial(_read_pair_ahead, code, apart_bytes)
        chunk = _Chunk(
            [code.step(weights, index, apart_bytes) for index in range(shape.panels)],
            code.udiv(code.least(code.sub(padded, start), I64(CHUNK)), I64(BLOCK)),
            code.step(code.pointer(call.x), number, call.x_chunk_bytes),
            (code.select(is_first, zeros, carried), code.select(is_first, I64(0), I64(row_bytes))),
            (
                code.select(is_last, code.pointer(call.out), carried),
                code.select(is_last, call.out_row_bytes, I64(row_bytes)),
            ),
            partial(read_ahead, code.variable(following), ahead_bytes),
        )
        with code.loop(0, passes) as index:
            first = code.add(code.mul(index, fewest), code.least(index, longer))
            rows = code.add(fewest, code.zext(code.icmp_signed("<", index, longer), I64))
            for count in shape.rows:
                with code.when_equal(rows, count), code.loop(0, PANEL, shape.lanes) as lane:
                    _run_pass(code, shape, chunk, first, count, lane)


def _read_pair_ahead(code: Code, apart_bytes: Value, ahead: Value, size_bytes: Value) -> None:
    """As `Code.read_ahead` does, it reads from four pages at once: both halves of both panels' chunks."""
    start = code.read(ahead, 0, I8.as_pointer())
    with code.loop(0, size_bytes, CACHE_LINE_BYTES) as offset:
        for own in (start, code.step(start, apart_bytes)):
            for half in range(2):
                code.prefetch(code.step(own, offset), half * _CHUNK_BYTES // 2, CACHE_LINE_BYTES)
    code.write(ahead, 0, code.step(start, size_bytes))


def _run_pass(code: Code, shape: _Shape, chunk: _Chunk, first: Value, count: int, lane: Value) -> None:
    ints, floats, wraps = Vector(I32, shape.lanes), Vector(F32, shape.lanes), shape.dot is Avx2WrappingDot
    x_bytes = rounded_bytes(code.processor)
    xs = [code.step(code.step(chunk.x, first, x_bytes), row * x_bytes) for row in range(count)]
    panels = [code.step(each, lane, WORD) for each in chunk.weights]
    starts = [code.splat(I32(0) if wraps else code.read(x, START, I32), shape.lanes) for x in xs]
    sums = [[code.variable(start) for _ in panels] for start in starts]
    with code.loop(0, chunk.blocks, shape.blocks) as block:
        chunk.read_ahead()
        # The next pass's inputs too, since wide rows outgrow the cache.
        share = -(-count * x_bytes * BLOCK // CHUNK)
        code.prefetch(code.step(xs[0], block, share), count * x_bytes, shape.blocks * share)
        for span in range(0, shape.blocks * BLOCK, SPAN):
            _add_span(code, shape, panels, xs, sums, block, span)
    for row, (x, own) in enumerate(zip(xs, sums, strict=True)):
        before, after = (
            code.step(code.step(totals, code.add(first, I64(row)), row_bytes), lane, 4)
            for totals, row_bytes in (chunk.before, chunk.after)
        )
        for index, (panel, each) in enumerate(zip(panels, own, strict=True)):
            scales, total = code.read(panel, 0, floats), code.read(before, index * _VECTOR_BYTES, floats)
            code.write(
                after, index * _VECTOR_BYTES, _scaled(code, code.read(each, 0, ints), scales, x, total)
            )


def _add_span(
    code: Code,
    shape: _Shape,
    panels: list[Value],
    xs: list[Value],
    sums: list[list[Value]],
    block: Value,
    span: int,
) -> None:
    """To the variables `sums[row][panel]`."""
    ints, wraps = Vector(I32, shape.lanes), shape.dot is Avx2WrappingDot

    def start(x: Value, total: Value) -> Value:
        if not wraps:
            return code.read(total, 0, ints)
        own = code.read(code.step(x, block, 4 * BLOCK // SPAN), START + 4 * span // SPAN, I32)
        return code.splat(own, shape.lanes)

    dots = [[shape.dot(code, start(x, each), 8) for each in own] for x, own in zip(xs, sums, strict=True)]
    for at in range(span, span + SPAN, WORD):
        levels = [
            code.read(code.step(panel, block, BLOCK * PANEL), _VECTOR_BYTES + at * PANEL, ints)
            for panel in panels
        ]
        for x, own in zip(xs, dots, strict=True):
            word = code.read(code.step(x, block, BLOCK), at, I32)
            for dot, each in zip(own, levels, strict=True):
                dot.add(each, word)
    for dot, each in zip(chain(*dots), chain(*sums), strict=True):
        code.write(each, 0, code.add(code.read(each, 0, ints), dot.sums()) if wraps else dot.sums())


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
