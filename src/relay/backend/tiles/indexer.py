"""The tile that ranks a sequence's slots for one row's indexer. See `kernels.indexer`.

A slot's score is one chain of fused multiply-adds over the heads. A head's term is an exact integer, or for a
narrow model one chain over its dimensions. So no bit depends on how many heads or pages are taken at once.
"""

import functools
import math
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import F32, I32, I64, Code, Processor, Value, Vector, compile_tile
from relay.backend.tiles.dots import add_quads
from relay.backend.tiles.heads import VECTOR_BYTES

LEAST_RANK, BROKEN_RANK = -(2**31), 2**31 - 1  # A finite score's lies between. Any other has the second.
PAGES_AHEAD = 4

_FLOATS, _INTS = Vector(F32, PAGE_SLOTS), Vector(I32, PAGE_SLOTS)


class _Shape(NamedTuple):
    is_whole: bool
    heads: int
    width: int
    group: int  # So many heads meet...
    pages: int  # ...so many pages at once.

    @property
    def words(self) -> int:
        return self.width // 4 if self.is_whole else self.width


@functools.cache
def ranking_tile(number_bytes: int, heads: int, width: int, processor: Processor) -> int:
    group, pages = (8, 2) if processor.has("avx512f") else (4, 1)
    shape = _Shape(number_bytes == 1, heads, width, math.gcd(heads, group), pages)
    return int(compile_tile(functools.partial(_rank_pages, shape), 8, processor, key=("ranking", shape)))


def _rank_pages(
    shape: _Shape,
    code: Code,
    start: Value,
    page_bytes: Value,
    table: Value,
    first: Value,
    last: Value,
    queries: Value,
    shares: Value,
    ranks: Value,
) -> None:
    """`start` is the keys' address in page 0. It may write the ranks of one page past the last."""
    start, table, queries, shares, ranks = map(code.pointer, (start, table, queries, shares, ranks))

    def keys_of(page: Value, further: int) -> Value:
        number = code.least(code.add(page, I64(further)), last)
        return code.step(start, code.read_index(table, number), page_bytes)

    with code.loop(first, code.add(last, I64(1)), shape.pages) as page:
        keys, ahead = ([keys_of(page, by + at) for at in range(shape.pages)] for by in (0, PAGES_AHEAD))
        scores = [code.variable(_FLOATS(0.0)) for _ in keys]
        with code.loop(0, shape.heads, shape.group) as head:
            dots = _dots(shape, code, keys, ahead, code.step(queries, head, 4 * shape.width))
            for index, own in enumerate(dots):
                share = code.splat(code.read(code.step(shares, head, 4), 4 * index, F32), PAGE_SLOTS)
                for score, dot in zip(scores, own, strict=True):
                    is_negative = code.fcmp_ordered("<", dot, _FLOATS(0.0))
                    code.accumulate(score, code.select(is_negative, _FLOATS(0.0), dot), share)
        for index, (total, at) in enumerate(zip(scores, keys, strict=True)):
            score = code.read(total, 0, _FLOATS)
            if shape.is_whole:
                score = code.fmul(score, code.read(at, shape.words * VECTOR_BYTES, _FLOATS))
            code.write(code.step(ranks, page, VECTOR_BYTES), index * VECTOR_BYTES, _rank(code, score))


def _dots(
    shape: _Shape, code: Code, keys: list[Value], ahead: list[Value], queries: Value
) -> list[list[Value]]:
    """`[head, page]`. Queries of bytes are as `byte_heads.round_query` leaves them."""
    vector, places = _INTS if shape.is_whole else _FLOATS, [4 * at * shape.width for at in range(shape.group)]
    starts = [vector(None)] * shape.group
    if shape.is_whole:
        starts = [
            code.splat(code.read(queries, at + 4 * (shape.words + 1), I32), PAGE_SLOTS) for at in places
        ]
    totals = [[code.variable(start) for _ in keys] for start in starts]
    with code.loop(0, shape.words) as word:
        for later in ahead:
            code.prefetch(code.step(later, word, VECTOR_BYTES), 0, VECTOR_BYTES)
        stored = [code.read(code.step(at, word, VECTOR_BYTES), 0, vector) for at in keys]
        for at, own in zip(places, totals, strict=True):
            factor = code.splat(code.read(code.step(queries, word, 4), at, vector.element), PAGE_SLOTS)
            for total, some in zip(own, stored, strict=True):
                if shape.is_whole:
                    code.write(total, 0, add_quads(code, code.read(total, 0, _INTS), some, factor))
                else:
                    code.accumulate(total, some, factor)
    found = [[code.read(total, 0, vector) for total in own] for own in totals]
    return [[code.sitofp(each, _FLOATS) for each in own] for own in found] if shape.is_whole else found


def _rank(code: Code, scores: Value) -> Value:
    """Integers in the order of the scores. Both zeros have the same."""
    bits = code.bitcast(scores, _INTS)
    size = code.and_(bits, _INTS(0x7FFFFFFF))
    signed = code.select(code.icmp_signed("<", bits, _INTS(0)), code.sub(_INTS(0), size), size)
    return code.select(code.icmp_signed("<", size, _INTS(0x7F800000)), signed, _INTS(BROKEN_RANK))
