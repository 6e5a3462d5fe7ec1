"""Tiles that read one head's keys and values from the paged KV cache. `kernels.slots` says how they lie.

They work on *words* of 32 bits. The toy's are floats: a score is one chain of fused multiply-adds over the
head's dimensions, and each dimension of a sum of values is one chain over the positions. Other models' are
pairs of integers (`kernels.rounding`), which are multiplied twice as fast.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import F32, I16, I32, I64, Code, Processor, Value, Vector, compile_tile
from relay.backend.tiles.dots import add_pairs

MAX_SCORED_PAGES = 4  # Scored at once, so scores may be written for up to three pages past the last.
VALUES, KEYS = 0, 1
VALUES_AHEAD_PAGES = 4
VECTOR_BYTES = 4 * PAGE_SLOTS


class AttentionTiles(NamedTuple):
    """Each takes the head's address in page 0, the bytes in a page and the sequence's table. Then:"""

    # The first page and the last; the queries; their scores by slot, and the bytes in a row; and where to
    # copy the slots' value scales.
    score: int
    mix: int  # The first slot and the stop; sums to add to; weights by slot, and the bytes in a row.
    mix_path: int  # For one query: an array of slots and its length; the sums; a weight for each slot.
    queries: int  # This many share each read of the KV cache.
    is_whole: bool  # Whether the numbers are integers.


class _Head(NamedTuple):
    is_whole: bool
    width: int
    value_width: int  # Only the start of a latent head's values is summed.
    queries: int
    lanes: int  # Of sums, for each query, that fit in the registers.
    start: Value
    page_bytes: Value
    table: Value

    @property
    def word(self) -> Value:
        return I32 if self.is_whole else F32

    @property
    def in_word(self) -> int:
        return 1 + self.is_whole

    @property
    def part_bytes(self) -> int:
        return VECTOR_BYTES * (self.width // self.in_word + self.is_whole)

    def part(self, code: Code, page: Value, part: int) -> Value:
        in_page = code.step(code.pointer(self.start), part * self.part_bytes)
        return code.step(in_page, code.read_index(code.pointer(self.table), page), self.page_bytes)

    def accumulate(self, code: Code, total: Value, words: Value, word: Value) -> None:
        if self.is_whole:
            code.write(total, 0, add_pairs(code, code.read(total, 0, words.type), words, word))
        else:
            code.accumulate(total, words, code.splat(word, words.type.count))


@functools.cache
def attention_tiles(
    is_whole: bool, head_width: int, value_width: int, processor: Processor
) -> AttentionTiles:
    queries, lanes = 4, MAX_SCORED_PAGES * PAGE_SLOTS if processor.has("avx512f") else PAGE_SLOTS
    if is_whole:
        queries, lanes = (8, 2 * PAGE_SLOTS) if processor.has("avx512vnni") else (4, PAGE_SLOTS)

    def build(emit: Callable[..., None], arguments: int) -> int:
        def with_head(code: Code, *values: Value) -> None:
            emit(code, _Head(is_whole, head_width, value_width, queries, lanes, *values[:3]), *values[3:])

        return int(compile_tile(with_head, 3 + arguments, processor))

    return AttentionTiles(build(_score, 6), build(_mix, 5), build(_mix_path, 4), queries, is_whole)


def _score(
    code: Code,
    head: _Head,
    first: Value,
    last: Value,
    queries: Value,
    scores: Value,
    scores_bytes: Value,
    value_scales: Value,
) -> None:
    queries, scores, pages = code.pointer(queries), code.pointer(scores), head.lanes // PAGE_SLOTS
    vector, floats, words = Vector(head.word, PAGE_SLOTS), Vector(F32, PAGE_SLOTS), head.width // head.in_word
    with code.loop(first, code.add(last, I64(1)), pages) as page:
        numbers = [code.add(page, I64(index)) for index in range(pages)]
        keys = [head.part(code, code.least(number, last), KEYS) for number in numbers]
        upcoming = [
            _read_next(code, head, code.add(number, I64(max(pages, 2))), first, last) for number in numbers
        ]
        totals = [[code.variable(vector(None)) for _ in keys] for _ in range(head.queries)]
        with code.loop(0, words, unrolled := 2 - words % 2) as word:
            for ahead in upcoming:
                code.prefetch(code.step(ahead, word, VECTOR_BYTES), 0, unrolled * VECTOR_BYTES)
            for index in range(unrolled):
                stored = [
                    code.read(code.step(at, word, VECTOR_BYTES), index * VECTOR_BYTES, vector) for at in keys
                ]
                for query, sums in enumerate(totals):
                    factor = code.read(
                        code.step(queries, word, 4), 4 * (query * head.width + index), head.word
                    )
                    for total, some in zip(sums, stored, strict=True):
                        head.accumulate(code, total, some, factor)
        for index, number in enumerate(numbers):
            if head.is_whole:  # The values come just before the keys, and each part ends in its scales.
                scales = code.read(keys[index], -VECTOR_BYTES, floats)
                code.write(code.step(code.pointer(value_scales), number, VECTOR_BYTES), 0, scales)
                for end in (0, head.part_bytes):
                    code.prefetch(upcoming[index], end - VECTOR_BYTES, VECTOR_BYTES)
            for query, sums in enumerate(totals):
                score = code.read(sums[index], 0, vector)
                if head.is_whole:
                    score = code.fmul(
                        code.sitofp(score, floats), code.read(keys[index], words * VECTOR_BYTES, floats)
                    )
                    own_scale = code.read(queries, 4 * (query * head.width + words), F32)
                    score = code.fmul(score, code.splat(own_scale, PAGE_SLOTS))
                code.write(code.step(code.step(scores, query, scores_bytes), number, VECTOR_BYTES), 0, score)


def _read_next(code: Code, head: _Head, page: Value, first: Value, last: Value) -> Value:
    """A page's keys. After the last page's, the first pages' values will be read."""
    wrapped = code.least(code.add(first, code.sub(page, code.add(last, I64(1)))), last)
    within = code.icmp_signed("<=", page, last)
    values = head.part(code, code.select(within, page, wrapped), VALUES)
    return code.select(within, code.step(values, (KEYS - VALUES) * head.part_bytes), values)


def _mix(
    code: Code, head: _Head, start: Value, stop: Value, sums: Value, weights: Value, weights_bytes: Value
) -> None:
    """It goes by *lines* of values: a slot's floats, or two slots' integers."""
    rows = [code.step(code.pointer(weights), query, weights_bytes) for query in range(head.queries)]
    start, stop = (code.udiv(slot, I64(head.in_word)) for slot in (start, stop))
    lines, line_bytes = I64(PAGE_SLOTS // head.in_word), 4 * head.width
    last = code.udiv(code.sub(stop, I64(1)), lines)
    for column in range(0, head.value_width, head.lanes):
        with (
            _summing(code, head, sums, head.queries, column) as add,
            code.loop(code.udiv(start, lines), code.add(last, I64(1))) as page,
        ):
            values, origin = head.part(code, page, VALUES), code.mul(page, lines)
            ahead = head.part(code, code.least(code.add(page, I64(VALUES_AHEAD_PAGES)), last), VALUES)
            first = code.sub(start, code.least(start, origin))
            with code.loop(first, code.least(code.sub(stop, origin), lines)) as offset:
                columns = min(head.lanes, head.value_width - column)
                code.prefetch(code.step(ahead, offset, line_bytes), 4 * column, 4 * columns)
                factors = [
                    code.read(code.step(row, code.add(origin, offset), 4), 0, head.word) for row in rows
                ]
                add(code.step(values, offset, line_bytes), factors)


def _mix_path(code: Code, head: _Head, slots: Value, count: Value, sums: Value, weights: Value) -> None:
    for column in range(0, head.value_width, head.lanes):
        with _summing(code, head, sums, 1, column) as add, code.loop(0, count) as index:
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
            add(code.step(values, line, 4 * head.width), [weight])


@contextmanager
def _summing(
    code: Code, head: _Head, sums: Value, queries: int, column: int
) -> Iterator[Callable[[Value, list[Value]], None]]:
    """Holds some columns of the queries' sums in registers. Yields how to add a line of values to them."""
    words = Vector(head.word, min(head.lanes, head.value_width - column))
    places = [4 * (query * head.width + column) for query in range(queries)]
    totals = [code.variable(code.read(code.pointer(sums), place, words)) for place in places]

    def add(values: Value, weights: list[Value]) -> None:
        vector = code.read(values, 4 * column, words)
        for total, weight in zip(totals, weights, strict=True):
            head.accumulate(code, total, vector, weight)

    yield add
    for place, total in zip(places, totals, strict=True):
        code.write(code.pointer(sums), place, code.read(total, 0, words))
