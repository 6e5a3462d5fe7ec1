"""Tiles that read one head's keys and values from the paged KV cache. `kernels.slots` says how they lie.

They work on *words* of 32 bits. The toy's are floats: a score is one chain of fused multiply-adds over the
head's dimensions, and each dimension of a sum of values is one chain over the positions. Other models' are
pairs of integers (`kernels.rounding`), which are multiplied twice as fast, or fours of bytes
(`kernels.byte_heads`), whose values `byte_attention` sums.
"""

import functools
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles import byte_attention
from relay.backend.tiles.compiler import F32, I16, I32, I64, Code, Processor, Value, Vector, compile_tile
from relay.backend.tiles.dots import add_pairs, add_quads
from relay.backend.tiles.heads import KEYS, VALUES, VECTOR_BYTES, Head

MAX_SCORED_PAGES = 4  # Scored at once, so scores may be written for up to three pages past the last.
MAX_LANES = 8 * PAGE_SLOTS  # Of one query's sums. That many keep the multipliers busy.
VALUES_AHEAD_PAGES = 4


class AttentionTiles(NamedTuple):
    """Each takes the head's address in page 0, the bytes in a page, the sequence's table, how many queries.

    Then come its own arguments. The first two end with `next_bytes`: how far beyond what they read in a page
    lies what will be read next. They prefetch it.
    """

    # The first page and the last; the queries; their scores by slot, and the bytes in a row; and where to
    # copy the slots' value scales.
    score: int
    mix: int  # The first slot and the stop; sums to add to; weights by slot, and the bytes in a row.
    mix_path: int  # For one query: an array of slots and its length; the sums; a weight for each slot.
    weigh: int  # Only bytes have it, and their two tiles above take other arguments: see `byte_attention`.
    queries: int  # This many share each read of the KV cache.
    is_whole: bool  # Whether the numbers are integers.
    number_bytes: int


def _accumulate(code: Code, head: Head, total: Value, words: Value, word: Value) -> None:
    sums, lanes = code.read(total, 0, words.type), words.type.count
    if head.number_bytes == 1:
        code.write(total, 0, add_quads(code, sums, words, code.splat(word, lanes)))
    elif head.is_whole:
        code.write(total, 0, add_pairs(code, sums, words, word))
    else:
        code.accumulate(total, words, code.splat(word, lanes))


@functools.cache
def attention_tiles(
    number_bytes: int, head_width: int, value_width: int, processor: Processor
) -> AttentionTiles:
    queries, lanes = 4, MAX_SCORED_PAGES * PAGE_SLOTS if processor.has("avx512f") else PAGE_SLOTS
    if is_whole := number_bytes < 4:
        queries, lanes = (8, 2 * PAGE_SLOTS) if processor.has("avx512vnni") else (4, PAGE_SLOTS)

    def build(emit: Callable[..., None], arguments: int, sizes: Sequence[int]) -> int:
        def with_head(code: Code, *values: Value) -> None:
            place, count, rest = values[:3], values[3], values[4:]
            for size in sizes:
                fits = code.icmp_unsigned("<", code.sub(I64(size), count), I64(size - size // 2))
                with code.if_then(fits):
                    shape = size, min(queries * lanes // size, MAX_LANES)
                    emit(code, Head(number_bytes, head_width, value_width, *shape, *place), *rest)

        key = emit.__module__, emit.__name__, number_bytes, head_width, value_width
        return int(compile_tile(with_head, 4 + arguments, processor, key))

    sizes = [2**power for power in range(queries.bit_length())]
    if number_bytes == 1:
        mixes = build(byte_attention.mix, 8, sizes), build(byte_attention.mix_path, 4, [1])
        weigh = compile_tile(byte_attention.weigh, 7, processor, key="weigh")
    else:
        mixes, weigh = (build(_mix, 6, sizes), build(_mix_path, 4, [1])), 0
    return AttentionTiles(build(_score, 7, sizes), *mixes, weigh, queries, is_whole, number_bytes)


def _score(
    code: Code,
    head: Head,
    first: Value,
    last: Value,
    queries: Value,
    scores: Value,
    scores_bytes: Value,
    value_scales: Value,
    next_bytes: Value,
) -> None:
    queries, scores = code.pointer(queries), code.pointer(scores)
    pages = min(head.lanes // PAGE_SLOTS, MAX_SCORED_PAGES)
    vector, floats, words = Vector(head.word, PAGE_SLOTS), Vector(F32, PAGE_SLOTS), head.width // head.in_word
    with code.loop(first, code.add(last, I64(1)), pages) as page:
        numbers = [code.add(page, I64(index)) for index in range(pages + max(pages, 2))]
        parts = [head.part(code, code.least(number, last), KEYS) for number in numbers]
        keys = parts[:pages]
        upcoming = [*parts[-pages:], *(code.step(part, next_bytes) for part in keys)]
        starts = [vector(None)] * head.queries
        if head.number_bytes == 1:
            ends = (4 * (query * head.width + words + 1) for query in range(head.queries))
            starts = [code.splat(code.read(queries, end, I32), PAGE_SLOTS) for end in ends]
        totals = [[code.variable(start) for _ in keys] for start in starts]
        with code.loop(0, words) as word:
            for ahead in upcoming:
                code.prefetch(code.step(ahead, word, VECTOR_BYTES), 0, VECTOR_BYTES)
            stored = [code.read(code.step(at, word, VECTOR_BYTES), 0, vector) for at in keys]
            for query, sums in enumerate(totals):
                factor = code.read(code.step(queries, word, 4), 4 * query * head.width, head.word)
                for total, some in zip(sums, stored, strict=True):
                    _accumulate(code, head, total, some, factor)
        for ahead in upcoming if head.is_whole else ():
            code.prefetch(ahead, words * VECTOR_BYTES, VECTOR_BYTES)
        for index, number in enumerate(numbers[:pages]):
            if head.is_whole:  # The values come just before the keys, and each part ends in its scales.
                scales = code.read(keys[index], -VECTOR_BYTES, floats)
                code.write(code.step(code.pointer(value_scales), number, VECTOR_BYTES), 0, scales)
                key_scales = code.read(keys[index], words * VECTOR_BYTES, floats)
            for query, sums in enumerate(totals):
                score = code.read(sums[index], 0, vector)
                if head.is_whole:
                    score = code.fmul(code.sitofp(score, floats), key_scales)
                    own_scale = code.read(queries, 4 * (query * head.width + words), F32)
                    score = code.fmul(score, code.splat(own_scale, PAGE_SLOTS))
                code.write(code.step(code.step(scores, query, scores_bytes), number, VECTOR_BYTES), 0, score)


def _mix(
    code: Code,
    head: Head,
    start: Value,
    stop: Value,
    sums: Value,
    weights: Value,
    weights_bytes: Value,
    next_bytes: Value,
) -> None:
    """It goes by *lines* of values: a slot's floats, or two slots' integers."""
    rows = [code.step(code.pointer(weights), query, weights_bytes) for query in range(head.queries)]
    start, stop = (code.udiv(slot, I64(head.in_word)) for slot in (start, stop))
    lines, line_bytes = I64(PAGE_SLOTS // head.in_word), 4 * head.width
    last = code.udiv(code.sub(stop, I64(1)), lines)
    for stripe in _stripes(code, head, sums):
        with code.loop(code.udiv(start, lines), code.add(last, I64(1))) as page:
            later, origin = code.least(code.add(page, I64(VALUES_AHEAD_PAGES)), last), code.mul(page, lines)
            values, ahead = (
                code.step(head.part(code, each, VALUES), stripe.first, 4) for each in (page, later)
            )
            first = code.sub(start, code.least(start, origin))
            with code.loop(first, code.least(code.sub(stop, origin), lines)) as offset:
                for upcoming in (ahead, code.step(values, next_bytes)):
                    code.prefetch(code.step(upcoming, offset, line_bytes), 0, 4 * stripe.columns)
                factors = [
                    code.read(code.step(row, code.add(origin, offset), 4), 0, head.word) for row in rows
                ]
                stripe.add(code, head, code.step(values, offset, line_bytes), factors)


def _mix_path(code: Code, head: Head, slots: Value, count: Value, sums: Value, weights: Value) -> None:
    for stripe in _stripes(code, head, sums):
        with code.loop(0, count) as index:
            slot = code.read_index(code.pointer(slots), index)
            values = head.part(code, code.udiv(slot, I64(PAGE_SLOTS)), VALUES)
            line = code.udiv(code.urem(slot, I64(PAGE_SLOTS)), I64(head.in_word))
            weight = code.read(
                code.step(code.pointer(weights), index, 4 // head.in_word), 0, I16 if head.is_whole else F32
            )
            if head.is_whole:  # The other slot of the line gets a weight of zero.
                weight = code.shl(
                    code.zext(weight, I32), code.mul(code.urem(code.trunc(slot, I32), I32(2)), I32(16))
                )
            stripe.add(
                code, head, code.step(code.step(values, line, 4 * head.width), stripe.first, 4), [weight]
            )


class _Stripe(NamedTuple):
    """Some columns of the queries' sums, in registers."""

    first: Value
    columns: int
    vectors: list[Value]  # Their types. The last may be short.
    totals: list[list[Value]]  # [query, vector]

    def add(self, code: Code, head: Head, values: Value, weights: list[Value]) -> None:
        line = [code.read(values, at * VECTOR_BYTES, kind) for at, kind in enumerate(self.vectors)]
        for totals, weight in zip(self.totals, weights, strict=True):
            for total, vector in zip(totals, line, strict=True):
                _accumulate(code, head, total, vector, weight)


def _stripes(code: Code, head: Head, sums: Value) -> Iterator[_Stripe]:
    for first, columns in head.stripes(code):
        vectors = [Vector(head.word, min(PAGE_SLOTS, columns - at)) for at in range(0, columns, PAGE_SLOTS)]
        rows = [
            code.step(code.step(code.pointer(sums), first, 4), 4 * query * head.width)
            for query in range(head.queries)
        ]
        totals = [
            [code.variable(code.read(row, at * VECTOR_BYTES, kind)) for at, kind in enumerate(vectors)]
            for row in rows
        ]
        yield _Stripe(first, columns, vectors, totals)
        for row, own in zip(rows, totals, strict=True):
            for at, kind in enumerate(vectors):
                code.write(row, at * VECTOR_BYTES, code.read(own[at], 0, kind))
