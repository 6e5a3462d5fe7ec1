"""Tiles that multiply Q8_0 and Q4_K on AMX, with the bits of `products`. See journal/int8.md.

AMX makes each block's exact dot products. Vectors then scale them, in the usual order, while AMX works on
later blocks. That scaling is the limit: Q6_K has twice as much of it, and gained nothing.
"""

import functools
from collections.abc import Callable
from typing import NamedTuple

from llvmlite import ir

from relay.backend.formats import BLOCK, BLOCK_WORDS, CHUNK, FORMATS, PANEL, panel_bytes
from relay.backend.tiles.amx import ROW_BYTES, ROWS, Amx, amx_tile
from relay.backend.tiles.compiler import F32, I8, I32, I64, Code, Processor, Value, Vector
from relay.backend.tiles.products import (
    INPUT_BLOCK_BYTES,
    RUN_ROWS,
    SCALE,
    SUM,
    Call,
    Tile,
    product_tile,
    unpack_block,
)

_KINDS = "Q8_0", "Q4_K"  # Those that were seen to gain.
_LEAST_ROWS = 32  # From here on they did.
_BLOCKS, _LANES, _VECTOR_BYTES = CHUNK // BLOCK, ROW_BYTES // 4, 4 * PANEL
_X_BYTES = _BLOCKS * INPUT_BLOCK_BYTES
_UNPACKED_BYTES = (BLOCK_WORDS + 2) * _VECTOR_BYTES  # Of a block: its signed levels, and its scales.
# Registers 0 to 3 take turns to hold a block's dot products, 4 and 5 its inputs, and 6 and 7 its levels.
_SHAPES = [(ROWS, ROW_BYTES)] * 4 + [(ROWS, BLOCK)] * 2 + [(BLOCK_WORDS, ROW_BYTES)] * 2
_TURNS, _LEAD = 4, 3  # AMX is this many blocks ahead of the scaling.
_FLOATS = Vector(F32, _LANES)


class _Unit(NamedTuple):
    """16 rows by half of the panel by a chunk."""

    x: Value
    unpacked: Value


def blocks_amx_tile(kind: str, processor: Processor) -> Tile | None:
    if kind not in _KINDS:
        return None
    return amx_tile(functools.partial(_multiply, kind), _takes, product_tile(kind, processor), processor)


def _takes(code: Code, call: Call) -> Value:
    """Enough rows, of whole chunks, and one after another. A run's sources always ascend."""
    sources, last = code.pointer(call.sources), code.sub(call.rows, I64(1))
    are_adjacent = code.icmp_signed(
        "==", code.sub(code.read_index(sources, last), code.read_index(sources, 0)), last
    )
    is_whole = code.icmp_signed("==", code.urem(call.inputs, I64(CHUNK)), I64(0))
    return code.and_(code.and_(are_adjacent, is_whole), code.icmp_signed(">=", call.rows, I64(_LEAST_ROWS)))


def _multiply(kind: str, code: Code, make_amx: type[Amx], call: Call) -> None:
    amx, chunk_bytes = make_amx(code, _SHAPES), panel_bytes(kind, CHUNK)
    unpacked, dots = code.buffer(_BLOCKS * _UNPACKED_BYTES), code.buffer(_TURNS * ROWS * ROW_BYTES)
    carried, units = (
        code.buffer(RUN_ROWS * _VECTOR_BYTES),
        code.mul(code.divide_up(call.rows, I64(ROWS)), I64(2)),
    )
    first = code.step(code.pointer(call.x), code.read_index(code.pointer(call.sources), 0), _X_BYTES)
    with code.loop(0, code.mul(units, I64(ROWS))) as line:
        code.write(code.step(carried, line, ROW_BYTES), 0, _FLOATS(0.0))
    ahead = code.variable(code.step(code.pointer(call.panel), 2 * chunk_bytes))
    ahead_bytes = code.divide_up(I64(chunk_bytes), units)
    with code.loop(0, code.udiv(call.inputs, I64(CHUNK))) as chunk:
        x = code.step(first, chunk, call.x_chunk_bytes)
        _unpack(code, kind, code.step(code.pointer(call.panel), chunk, chunk_bytes), unpacked)
        for block in range(_LEAD):
            for instruction in _instructions(code, amx, _Unit(x, unpacked), block, dots):
                instruction()
        with code.loop(0, units) as index:
            code.read_ahead(ahead, ahead_bytes)
            unit, following = (
                _Unit(
                    code.step(x, code.lshr(at, I64(1)), ROWS * _X_BYTES),
                    code.step(unpacked, code.and_(at, I64(1)), ROW_BYTES),
                )
                for at in (index, code.least(code.add(index, I64(1)), code.sub(units, I64(1))))
            )
            _run_unit(code, kind, amx, unit, following, dots, code.step(carried, index, ROWS * ROW_BYTES))
    amx.release()
    with code.loop(0, call.rows) as row:
        own = code.step(carried, code.add(row, code.and_(row, I64(-ROWS))), ROW_BYTES)
        for half in range(2):
            totals = code.read(own, half * ROWS * ROW_BYTES, _FLOATS)
            code.write(code.step(code.pointer(call.out), row, call.out_row_bytes), half * ROW_BYTES, totals)


def _unpack(code: Code, kind: str, weights: Value, unpacked: Value) -> None:
    with code.loop(0, _BLOCKS) as block:
        words, scales = unpack_block(code, kind, weights, block)
        levels = [code.bitcast(each, Vector(I8, _VECTOR_BYTES)) for each in words]
        signed = [code.sub(each, each.type(FORMATS[kind].offset)) for each in levels]
        for at, vector in enumerate(signed + scales):
            code.write(code.step(unpacked, block, _UNPACKED_BYTES), at * _VECTOR_BYTES, vector)


def _instructions(code: Code, amx: Amx, unit: _Unit, count: int, dots: Value) -> list[Callable[[], None]]:
    """They multiply a block, and store the one before. `count` goes on into the following unit."""
    block, turn, last_turn = count % _BLOCKS, count % _TURNS, (count - 1) % _TURNS
    inputs, levels = 4 + count % 2, 6 + count % 2

    def multiply() -> None:
        amx.zero(turn)
        amx.dot(turn, inputs, levels, signed_levels=True)

    return [
        lambda: amx.load(inputs, code.step(unit.x, block * INPUT_BLOCK_BYTES), _X_BYTES),
        lambda: amx.load(levels, code.step(unit.unpacked, block * _UNPACKED_BYTES), _VECTOR_BYTES),
        multiply,
        lambda: amx.store(last_turn, code.step(dots, last_turn * ROWS * ROW_BYTES), ROW_BYTES),
    ][: 4 if count else 3]


def _run_unit(
    code: Code, kind: str, amx: Amx, unit: _Unit, following: _Unit, dots: Value, carried: Value
) -> None:
    totals = [code.read(carried, row * ROW_BYTES, _FLOATS) for row in range(ROWS)]
    for block in range(_BLOCKS):
        due = _instructions(code, amx, unit if block + _LEAD < _BLOCKS else following, block + _LEAD, dots)
        at = block * _UNPACKED_BYTES + BLOCK_WORDS * _VECTOR_BYTES
        scales = [
            code.read(unit.unpacked, at + term * _VECTOR_BYTES, _FLOATS)
            for term in range(FORMATS[kind].terms)
        ]
        for row in range(ROWS):
            if row % len(due) == 0:
                due[row // len(due)]()
            x = code.step(unit.x, row * _X_BYTES + block * INPUT_BLOCK_BYTES)
            dot = code.read(dots, (block % _TURNS * ROWS + row) * ROW_BYTES, Vector(I32, _LANES))
            value = code.fmul(code.sitofp(dot, _FLOATS), scales[0])
            if FORMATS[kind].has_minimum:
                value = code.fused(code.splat(code.read(x, SUM, F32), _LANES), scales[1], value)
            totals[row] = _by_now(
                code, code.fused(value, code.splat(code.read(x, SCALE, F32), _LANES), totals[row])
            )
    for row, total in enumerate(totals):
        code.write(carried, row * ROW_BYTES, total)


def _by_now(code: Code, floats: Value) -> Value:
    """LLVM would otherwise put the arithmetic off until after AMX's instructions, and not between them."""
    if not code.processor.has("avx512f"):
        return floats
    return code.asm(ir.FunctionType(_FLOATS, [_FLOATS]), "", "=v,0", [floats], side_effect=True)
