"""Rotates a row of inputs or of weights, and rounds it to the type `INT8`. See journal/int8.md.

Each *chunk* of 256 numbers goes through a Hadamard transform, which is additions in a fixed order. That
spreads an outlier over its chunk, which can then share one scale. A row's last chunk may be shorter. It is
padded with zeros to a multiple of 64, and rotated in pieces of the largest power of two that divides it.

The scale also keeps the levels small enough that AVX2 can multiply and add them in 16 bits, exactly. Those
bounds are part of the type, so they hold on every processor.
"""

import functools
from collections.abc import Callable, Sequence

from relay.backend.formats import CHUNK, ROTATED_MULTIPLE
from relay.backend.tiles.compiler import (
    CACHE_LINE_BYTES,
    F32,
    I8,
    I16,
    I32,
    I64,
    Code,
    Processor,
    Value,
    Vector,
    compile_tile,
)
from relay.backend.tiles.dots import MAX_INPUT

# A rounded chunk is its levels as int8, and then these, at these bytes.
SCALE = CHUNK  # A float: what a level stands for.
# Then their sum times `-OFFSET`, as an integer. For `Avx2WrappingDot`, it is each strand's, in 16 bits.
START = CHUNK + 4
OFFSET = 128  # A panel's levels are this much too high.

# Each `SPAN` numbers are two *strands*: the first halves of their words, and the second. These bound a
# strand's length. Rounding adds less than 1.5 to each, so two strands' dot product fits in 16 bits.
SPAN, MAX_INPUT_LENGTH, MAX_WEIGHT_LENGTH = 16, 164, 196
SMALLEST = 1e-15  # Anything smaller is scaled as this would be, so no square that matters underflows.

_FLOATS, _INTS = Vector(F32, SPAN), Vector(I32, SPAN)
_ROUNDER = 1.5 * 2**23  # Added to a small float, it leaves the nearest integer in the low bits.


def rounded_bytes(processor: Processor) -> int:
    """Of a chunk. AMX loads whole cache lines the fastest."""
    size_bytes = START + 4 * (CHUNK // SPAN if processor.adds_in_16_bits else 1)
    return size_bytes + (-size_bytes % CACHE_LINE_BYTES if processor.has("amx-int8") else 0)


@functools.cache
def rounder(processor: Processor, *, of_weights: bool = False) -> int:
    """Takes a row of floats, its length in whole spans, where its first chunk goes, and a chunk's stride."""

    def emit(code: Code, row: Value, length: Value, out: Value, chunk_bytes: Value) -> None:
        padded = code.buffer(4 * CHUNK)
        with code.loop(0, length, CHUNK) as start:
            given, left = code.step(code.pointer(row), start, 4), code.sub(length, start)
            is_short = code.icmp_signed("<", left, I64(CHUNK))
            with code.if_then(is_short):
                code.write(padded, 0, Vector(F32, CHUNK)(0.0))
                with code.loop(0, left, SPAN) as at:
                    code.write(code.step(padded, at, 4), 0, code.read(code.step(given, at, 4), 0, _FLOATS))
            whole = code.and_(code.add(left, I64(ROTATED_MULTIPLE - 1)), I64(-ROTATED_MULTIPLE))
            whole = code.least(whole, I64(CHUNK))
            piece = code.and_(whole, code.neg(whole))
            rotated = _rotated(code, code.select(is_short, padded, given), piece)
            scale = _scale(code, rotated, of_weights)
            to = code.step(code.pointer(out), code.udiv(start, I64(CHUNK)), chunk_bytes)
            _write_levels(code, rotated, scale, to)
            # Each of the two rotations makes a vector longer by the root of the piece. Weights undo both.
            code.write(to, SCALE, code.fdiv(scale, code.sitofp(piece, F32)) if of_weights else scale)

    address: int = compile_tile(emit, 4, processor, key=("rounder", of_weights))
    return address


def _swapped(code: Code, vector: Value, bit: int) -> Value:
    return code.pick(vector, vector, [lane ^ bit for lane in range(vector.type.count)])


def _rotated(code: Code, given: Value, piece: Value) -> list[Value]:
    """Numbers 1 apart become their sum and their difference, then those 2 apart, and so on."""
    vectors = [code.read(given, 4 * at, _FLOATS) for at in range(0, CHUNK, SPAN)]
    for bit in (1, 2, 4, 8):
        signs = _FLOATS([-1.0 if lane & bit else 1.0 for lane in range(SPAN)])
        vectors = [code.fused(each, signs, _swapped(code, each, bit)) for each in vectors]
    variables = [code.variable(each) for each in vectors]
    for bit in (1, 2, 4, 8):
        with code.if_then(code.icmp_signed(">", piece, I64(bit * SPAN))):
            before = [code.read(each, 0, _FLOATS) for each in variables]
            for at, variable in enumerate(variables):
                combine = code.fsub if at & bit else code.fadd
                code.write(variable, 0, combine(before[at & ~bit], before[at | bit]))
    return [code.read(each, 0, _FLOATS) for each in variables]


def _strand_sums(code: Code, add: Callable[[Value, Value], Value], spans: list[Value]) -> Value:
    """Eight spans' two each, in one vector. Neighbours are added, then neighbouring words, and so on."""
    for apart in (1, 2, 2):
        lanes = [lane for lane in range(2 * SPAN) if not lane & apart]
        spans = [
            add(code.pick(a, b, lanes), code.pick(a, b, [lane + apart for lane in lanes]))
            for a, b in zip(spans[::2], spans[1::2], strict=True)
        ]
    return spans[0]


def _largest(code: Code, vectors: Sequence[Value]) -> Value:
    """Compared as integers, a NaN is the largest. So it gets into the scale, and is not lost."""
    sizes = [code.and_(code.bitcast(each, _INTS), _INTS(2**31 - 1)) for each in vectors]
    top = functools.reduce(functools.partial(code.intrinsic, "smax.v16i32", _INTS), sizes)
    return code.intrinsic("vector.reduce.smax.v16i32", I32, top)


def _scale(code: Code, rotated: list[Value], of_weights: bool) -> Value:
    """Two neighbouring inputs' sum is bounded as each is, since AVX2 adds two products of 255 times them."""
    pairs = [] if of_weights else [code.fadd(each, _swapped(code, each, 1)) for each in rotated]
    squares = [code.fmul(each, each) for each in rotated]
    squares = [_strand_sums(code, code.fadd, squares[at : at + 8]) for at in (0, 8)]
    top, square = (code.bitcast(_largest(code, each), F32) for each in (rotated + pairs, squares))
    by_length = code.fdiv(
        code.intrinsic("sqrt.f32", F32, square), F32(MAX_WEIGHT_LENGTH if of_weights else MAX_INPUT_LENGTH)
    )
    bounds = code.fdiv(top, F32(MAX_INPUT)), by_length, F32(SMALLEST)
    largest = functools.reduce(
        functools.partial(code.intrinsic, "umax.i32", I32), (code.bitcast(each, I32) for each in bounds)
    )
    return code.bitcast(largest, F32)


def _write_levels(code: Code, rotated: list[Value], scale: Value, to: Value) -> None:
    inverse = code.splat(code.fdiv(F32(1), scale), SPAN)
    levels = [code.bitcast(code.fadd(code.fmul(each, inverse), _FLOATS(_ROUNDER)), _INTS) for each in rotated]
    levels = [code.sub(each, code.bitcast(_FLOATS(_ROUNDER), _INTS)) for each in levels]
    for at, each in enumerate(levels):
        code.write(to, at * SPAN, code.trunc(each, Vector(I8, SPAN)))
    if code.processor.adds_in_16_bits:
        for at in (0, 8):
            sums = code.trunc(_strand_sums(code, code.add, levels[at : at + 8]), Vector(I16, SPAN))
            code.write(to, START + 4 * at, code.mul(sums, sums.type(-OFFSET)))
    else:
        total = code.intrinsic("vector.reduce.add.v16i32", I32, functools.reduce(code.add, levels))
        code.write(to, START, code.mul(total, I32(-OFFSET)))
