"""The tiles that weigh and sum values of 8 bits. See journal/int8-kv-cache.md.

The weights have 8 bits too. Each *block* of 64 positions has its own *unit*, which its weights are multiples
of. A block's sum is an exact integer, and blocks are added up in order, by fused multiply-adds.

A *lane* is the first two positions of every four in a block, or their last two. The unit keeps each lane's
weights to a sum of 258, so AVX2 can add up a whole block in 16 bits. That bound is part of the type.
"""

import functools
import itertools
from collections.abc import Callable

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import F32, I8, I32, I64, Code, Value, Vector
from relay.backend.tiles.dots import add_quads, multiply_pairs, widen_pairs
from relay.backend.tiles.heads import VALUES, VECTOR_BYTES, Head

BLOCK_POSITIONS, SEGMENT_BLOCKS = 64, 8
LANE_TOP = 242  # Each of a lane's 32 weights may then be rounded up.
LEAST_BOUND = 1e-35  # Less than any that a position gives.
LEAST_EXPONENT = -28.0  # A lower score counts as this one, so no number is ever subnormal.
LOG2_E = 1.44269504088896341
POWER_TERMS = 0.23842894, 0.70344801, 1.00044314  # Of 2**x within a half of zero, to 0.2%.
ROUNDER = 1.5 * 2**23

_FLOATS, _INTS = Vector(F32, PAGE_SLOTS), Vector(I32, PAGE_SLOTS)
_PAGES, _LINES = BLOCK_POSITIONS // PAGE_SLOTS, PAGE_SLOTS // 4  # In a block, and in a page.

# Takes a vector and a number, and puts the number in the lanes of the positions that the query does not see.
_Mask = Callable[[Value, float], Value]


def weigh(
    code: Code,
    start: Value,
    stop: Value,
    scores: Value,
    scales: Value,
    levels: Value,
    units: Value,
    out: Value,
) -> None:
    """One query's softmax over a range of positions within a segment.

    Its scores, the values' scales and its `levels` are by position. It writes a unit for each of the
    segment's blocks, zero for those out of range, and to `out` the largest score and the total weight.
    """
    scores, scales, levels, units, out = map(code.pointer, (scores, scales, levels, units, out))
    blocks = code.udiv(start, I64(BLOCK_POSITIONS)), code.udiv(code.add(stop, I64(63)), I64(BLOCK_POSITIONS))
    tops, total = code.variable(_FLOATS(float("-inf"))), code.variable(_FLOATS(0.0))
    bounds, by_block = code.buffer(4 * SEGMENT_BLOCKS), Vector(F32, SEGMENT_BLOCKS)
    code.write(bounds, 0, by_block(0.0))

    def vectors(array: Value, block: Value) -> list[Value]:
        at = code.step(array, block, 4 * BLOCK_POSITIONS)
        return [code.read(at, page * VECTOR_BYTES, _FLOATS) for page in range(_PAGES)]

    def entry(array: Value, block: Value) -> Value:
        return code.step(array, code.urem(block, I64(SEGMENT_BLOCKS)), 4)

    def find_top(block: Value, masks: list[_Mask]) -> None:
        a, b, c, d = (mask(x, float("-inf")) for mask, x in zip(masks, vectors(scores, block), strict=True))
        own = _larger(code, _larger(code, a, b), _larger(code, c, d))
        code.write(tops, 0, _larger(code, own, code.read(tops, 0, _FLOATS)))

    def exponentiate(block: Value, masks: list[_Mask]) -> None:
        weights = [_exp(code, code.fsub(each, top)) for each in vectors(scores, block)]
        scaled = list(map(code.fmul, weights, vectors(scales, block)))
        weights, scaled = (
            [mask(x, 0.0) for mask, x in zip(masks, xs, strict=True)] for xs in (weights, scaled)
        )
        code.write(total, 0, code.fadd(code.read(total, 0, _FLOATS), functools.reduce(code.fadd, weights)))
        for page, each in enumerate(scaled):
            code.write(code.step(scores, block, 4 * BLOCK_POSITIONS), page * VECTOR_BYTES, each)
        lanes = _folded(code, functools.reduce(code.fadd, scaled), code.fadd, 4)
        lanes = code.bitcast(code.fadd(lanes, code.pick(lanes, lanes, [1, 0, 3, 2])), Vector(I32, 4))
        # Compared as integers, a NaN is the larger.
        larger = code.intrinsic("umax.v4i32", lanes.type, lanes, code.pick(lanes, lanes, [2, 3, 0, 1]))
        code.write(entry(bounds, block), 0, code.extract_element(larger, I32(0)))

    _for_blocks(code, blocks, start, stop, find_top)
    top = _folded(code, code.read(tops, 0, _FLOATS), functools.partial(_larger, code), 1)
    code.write(out, 0, top)
    top = code.pick(top, top, [0] * PAGE_SLOTS)
    _for_blocks(code, blocks, start, stop, exponentiate)
    code.write(out, 4, _folded(code, code.read(total, 0, _FLOATS), code.fadd, 1))
    found = code.read(bounds, 0, by_block)
    code.write(units, 0, code.fmul(found, by_block(1 / LANE_TOP)))
    code.write(bounds, 0, code.fdiv(by_block(LANE_TOP), code.fadd(found, by_block(LEAST_BOUND))))
    with code.loop(*blocks) as block:
        inverse = code.splat(code.read(entry(bounds, block), 0, F32), PAGE_SLOTS)
        rounded = [code.fused(each, inverse, _FLOATS(ROUNDER)) for each in vectors(scores, block)]
        for page, each in enumerate(rounded):
            low_bytes = code.trunc(code.bitcast(each, _INTS), Vector(I8, PAGE_SLOTS))
            code.write(code.step(levels, block, BLOCK_POSITIONS), page * PAGE_SLOTS, low_bytes)


def _for_blocks(
    code: Code,
    blocks: tuple[Value, Value],
    start: Value,
    stop: Value,
    emit: Callable[[Value, list[_Mask]], None],
) -> None:
    """Only a block at an end of the range pays for masks."""

    def mask_from(first: Value) -> _Mask:
        own = code.add(code.splat(code.trunc(first, I32), PAGE_SLOTS), _INTS(list(range(PAGE_SLOTS))))
        low, high = (code.splat(code.trunc(each, I32), PAGE_SLOTS) for each in (start, stop))
        is_seen = code.and_(code.icmp_signed(">=", own, low), code.icmp_signed("<", own, high))
        return lambda vector, otherwise: code.select(is_seen, vector, _FLOATS(otherwise))

    with code.loop(*blocks) as block:
        first = code.mul(block, I64(BLOCK_POSITIONS))
        is_short = code.icmp_signed(">", code.add(first, I64(BLOCK_POSITIONS)), stop)
        with code.if_else(code.or_(code.icmp_signed("<", first, start), is_short), likely=False) as (
            end,
            whole,
        ):
            with end:
                emit(block, [mask_from(code.add(first, I64(page * PAGE_SLOTS))) for page in range(_PAGES)])
            with whole:
                emit(block, [lambda vector, _: vector] * _PAGES)


def _larger(code: Code, a: Value, b: Value) -> Value:
    """`b` if either is a NaN."""
    return code.select(code.fcmp_ordered(">", a, b), a, b)


def _folded(code: Code, vector: Value, combine: Callable[[Value, Value], Value], lanes: int) -> Value:
    """Its upper half onto its lower, until so many lanes are left."""
    while (half := vector.type.count // 2) >= lanes:
        vector = combine(*(code.pick(vector, vector, range(at, at + half)) for at in (0, half)))
    return vector


def _exp(code: Code, x: Value) -> Value:
    """No finer than 8 bits need. A NaN stays one."""
    x, biased = _larger(code, _FLOATS(LEAST_EXPONENT), x), _FLOATS(ROUNDER + 127)
    rounded = code.fused(x, _FLOATS(LOG2_E), biased)
    rest, (a, b, c) = code.fused(x, _FLOATS(LOG2_E), code.fsub(biased, rounded)), map(_FLOATS, POWER_TERMS)
    power = code.bitcast(code.shl(code.bitcast(rounded, _INTS), _INTS(23)), _FLOATS)
    return code.fmul(code.fused(code.fused(rest, a, b), rest, c), power)


def mix(
    code: Code,
    head: Head,
    first_block: Value,
    stop_block: Value,
    last_page: Value,
    sums: Value,
    levels: Value,
    levels_bytes: Value,
    units: Value,
    next_bytes: Value,
) -> None:
    """Slots that are in place. The last page stands in for any beyond it, whose weights are zero."""
    rows = [code.step(code.pointer(levels), query, levels_bytes) for query in range(head.queries)]
    in_pairs = code.processor.has("avx2") and not code.processor.has("avx512vnni")
    with code.loop(first_block, stop_block) as block:
        own_units = code.step(code.pointer(units), code.urem(block, I64(SEGMENT_BLOCKS)), 4)
        first_page = code.mul(block, I64(_PAGES))
        # What is read next is asked for from the block's pages in turn, as in `Code.read_ahead`.
        pages = (code.least(code.add(first_page, I64(page)), last_page) for page in range(_PAGES))
        upcoming = [code.step(head.part(code, page, VALUES), next_bytes) for page in pages]
        for each in upcoming:
            code.prefetch(each, PAGE_SLOTS * head.width, VECTOR_BYTES)
        for first, columns in head.stripes(code):
            places = range(0, 4 * columns, VECTOR_BYTES)
            totals = [[code.variable(_INTS(0)) for _ in places] for _ in rows]
            with code.loop(first_page, code.add(first_page, I64(_PAGES))) as page:
                values, ahead = (
                    code.step(head.part(code, code.least(each, last_page), VALUES), first, 4)
                    for each in (page, code.add(page, I64(_PAGES)))
                )
                done = code.add(
                    code.mul(first, I64(PAGE_SLOTS)), code.mul(code.sub(page, first_page), I64(4 * columns))
                )
                wanted = (code.step(code.step(each, done), at) for at in places for each in upcoming)
                for line in range(_LINES):
                    code.prefetch(ahead, 4 * line * head.width, 4 * columns)
                    for each in itertools.islice(wanted, len(places)):
                        code.prefetch(each, 0, VECTOR_BYTES)
                    stored = [code.read(values, 4 * line * head.width + at, _INTS) for at in places]
                    for row, own in zip(rows, totals, strict=True):
                        weights = code.read(code.step(row, page, PAGE_SLOTS), 4 * line, I32)
                        for total, some in zip(own, stored, strict=True):
                            _add(code, total, code.splat(weights, PAGE_SLOTS), some, in_pairs)
            for query, own in enumerate(totals):
                row = code.step(code.step(code.pointer(sums), first, 4), 4 * query * head.width)
                unit = code.read(own_units, 4 * query * SEGMENT_BLOCKS, F32)
                for at, total in zip(places, own, strict=True):
                    whole = code.read(total, 0, _INTS)
                    _add_block(
                        code, code.step(row, at), widen_pairs(code, whole) if in_pairs else whole, unit
                    )


def mix_path(code: Code, head: Head, entries: Value, count: Value, sums: Value, unit: Value) -> None:
    """One block of one query, wherever its slots lie. An entry is a line's number, and a word of weights."""
    for first, columns in head.stripes(code):
        totals = {at: code.variable(_INTS(0)) for at in range(0, 4 * columns, VECTOR_BYTES)}
        with code.loop(0, count) as index:
            entry = code.step(code.pointer(entries), index, 8)
            line, weights = code.read_index(entry, 0), code.splat(code.read(entry, 4, I32), PAGE_SLOTS)
            values = code.step(head.part(code, code.udiv(line, I64(_LINES)), VALUES), first, 4)
            values = code.step(values, code.urem(line, I64(_LINES)), 4 * head.width)
            for at, total in totals.items():
                _add(code, total, weights, code.read(values, at, _INTS), in_pairs=False)
        for at, total in totals.items():
            to = code.step(code.step(code.pointer(sums), first, 4), at)
            _add_block(code, to, code.read(total, 0, _INTS), code.read(code.pointer(unit), 0, F32))


def _add(code: Code, total: Value, weights: Value, values: Value, in_pairs: bool) -> None:
    """If `in_pairs`, each word of the total is two sums of 16 bits."""
    before = code.read(total, 0, _INTS)
    if in_pairs:
        pairs = multiply_pairs(code, weights, values)
        code.write(total, 0, code.pinned(code.add(code.bitcast(before, pairs.type), pairs)))
    else:
        code.write(total, 0, add_quads(code, before, weights, values))


def _add_block(code: Code, sums: Value, whole: Value, unit: Value) -> None:
    code.accumulate(sums, code.sitofp(whole, _FLOATS), code.splat(unit, PAGE_SLOTS))
