"""Tiles that read one head's keys and values from the paged KV cache. `kernels.slots` says how they lie.

A score is one chain of fused multiply-adds over the head's dimensions, and each dimension of a sum of values
is one chain over the positions.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import F32, I64, Code, Processor, Value, Vector, compile_tile
from relay.model.stored import KINDS

QUERIES = 4  # This many queries share each read of the KV cache.
MAX_SCORED_PAGES = 4  # Scored at once, so scores may be written for up to three pages past the last.
VALUES, KEYS = 0, 1
VALUES_AHEAD_PAGES = 4


class AttentionTiles(NamedTuple):
    """Each takes the head's address in page 0, the bytes in a page and the sequence's table. Then:"""

    score: int  # The first page and the last; the queries; their scores by slot, and the bytes in a row.
    mix: int  # The first slot and the stop; sums to add to; weights by slot, and the bytes in a row.
    mix_path: int  # For one query: an array of slots and its length; the sums; a weight for each slot.


class _Head(NamedTuple):
    kind: str
    width: int
    lanes: int  # Of sums, for each query, that fit in the registers.
    start: Value
    page_bytes: Value
    table: Value

    @property
    def slot_bytes(self) -> int:
        return self.width * KINDS[self.kind].size_bytes

    def part(self, code: Code, page: Value, part: int) -> Value:
        in_page = code.step(code.pointer(self.start), part * PAGE_SLOTS * self.slot_bytes)
        return code.step(in_page, code.read_index(code.pointer(self.table), page), self.page_bytes)


@functools.cache
def attention_tiles(kind: str, head_width: int, processor: Processor) -> AttentionTiles:
    lanes = MAX_SCORED_PAGES * PAGE_SLOTS if processor.has("avx512f") else PAGE_SLOTS

    def build(emit: Callable[..., None], arguments: int) -> int:
        def with_head(code: Code, *values: Value) -> None:
            emit(code, _Head(kind, head_width, lanes, *values[:3]), *values[3:])

        return int(compile_tile(with_head, 3 + arguments, processor))

    return AttentionTiles(build(_score, 5), build(_mix, 5), build(_mix_path, 4))


def _score(
    code: Code, head: _Head, first: Value, last: Value, queries: Value, scores: Value, scores_bytes: Value
) -> None:
    queries, scores, pages = code.pointer(queries), code.pointer(scores), head.lanes // PAGE_SLOTS
    vector_bytes, zeros = PAGE_SLOTS * KINDS[head.kind].size_bytes, Vector(F32, PAGE_SLOTS)(0.0)
    with code.loop(first, code.add(last, I64(1)), pages) as page:
        numbers = [code.add(page, I64(index)) for index in range(pages)]
        keys = [head.part(code, code.least(number, last), KEYS) for number in numbers]
        upcoming = [
            _read_next(code, head, code.add(number, I64(max(pages, 2))), first, last) for number in numbers
        ]
        totals = [[code.variable(zeros) for _ in keys] for _ in range(QUERIES)]
        with code.loop(0, head.width, 2) as pair:
            for ahead in upcoming:
                code.prefetch(code.step(ahead, pair, vector_bytes), 0, 2 * vector_bytes)
            for index in range(2):
                stored = [code.step(start, pair, vector_bytes) for start in keys]
                vectors = [code.read_floats(at, index * vector_bytes, head.kind, PAGE_SLOTS) for at in stored]
                for query, sums in enumerate(totals):
                    factor = code.read(code.step(queries, pair, 4), 4 * (query * head.width + index), F32)
                    for total, vector in zip(sums, vectors, strict=True):
                        code.accumulate(total, vector, code.splat(factor, PAGE_SLOTS))
        for query, sums in enumerate(totals):
            row = code.step(code.step(scores, query, scores_bytes), page, 4 * PAGE_SLOTS)
            for index, total in enumerate(sums):
                code.write(row, 4 * PAGE_SLOTS * index, code.read(total, 0, zeros.type))


def _read_next(code: Code, head: _Head, page: Value, first: Value, last: Value) -> Value:
    """A page's keys. After the last page's, the first pages' values will be read."""
    wrapped = code.least(code.add(first, code.sub(page, code.add(last, I64(1)))), last)
    within = code.icmp_signed("<=", page, last)
    values = head.part(code, code.select(within, page, wrapped), VALUES)
    return code.select(within, code.step(values, (KEYS - VALUES) * PAGE_SLOTS * head.slot_bytes), values)


def _mix(
    code: Code, head: _Head, start: Value, stop: Value, sums: Value, weights: Value, weights_bytes: Value
) -> None:
    rows = [code.step(code.pointer(weights), query, weights_bytes) for query in range(QUERIES)]
    last = code.udiv(code.sub(stop, I64(1)), I64(PAGE_SLOTS))
    for column in range(0, head.width, head.lanes):
        size, columns = KINDS[head.kind].size_bytes, min(head.lanes, head.width - column)
        with (
            _summing(code, head, sums, QUERIES, column) as add,
            code.loop(code.udiv(start, I64(PAGE_SLOTS)), code.add(last, I64(1))) as page,
        ):
            values, origin = head.part(code, page, VALUES), code.mul(page, I64(PAGE_SLOTS))
            ahead = head.part(code, code.least(code.add(page, I64(VALUES_AHEAD_PAGES)), last), VALUES)
            first = code.sub(start, code.least(start, origin))
            with code.loop(first, code.least(code.sub(stop, origin), I64(PAGE_SLOTS))) as offset:
                code.prefetch(code.step(ahead, offset, head.slot_bytes), column * size, columns * size)
                slot = code.add(origin, offset)
                add(code.step(values, offset, head.slot_bytes), [code.step(row, slot, 4) for row in rows])


def _mix_path(code: Code, head: _Head, slots: Value, count: Value, sums: Value, weights: Value) -> None:
    for column in range(0, head.width, head.lanes):
        with _summing(code, head, sums, 1, column) as add, code.loop(0, count) as index:
            slot = code.read_index(code.pointer(slots), index)
            values = head.part(code, code.udiv(slot, I64(PAGE_SLOTS)), VALUES)
            offset = code.urem(slot, I64(PAGE_SLOTS))
            add(code.step(values, offset, head.slot_bytes), [code.step(code.pointer(weights), index, 4)])


@contextmanager
def _summing(
    code: Code, head: _Head, sums: Value, queries: int, column: int
) -> Iterator[Callable[[Value, list[Value]], None]]:
    """Holds some columns of the queries' sums in registers. Yields how to add a slot's values to them."""
    floats = Vector(F32, min(head.lanes, head.width - column))
    places = [4 * (query * head.width + column) for query in range(queries)]
    totals = [code.variable(code.read(code.pointer(sums), place, floats)) for place in places]

    def add(values: Value, weights: list[Value]) -> None:
        vector = code.read_floats(values, column * KINDS[head.kind].size_bytes, head.kind, floats.count)
        for total, weight in zip(totals, weights, strict=True):
            code.accumulate(total, vector, code.splat(code.read(weight, 0, F32), floats.count))

    yield add
    for place, total in zip(places, totals, strict=True):
        code.write(code.pointer(sums), place, code.read(total, 0, floats))
