"""The KV cache's layout in memory, and the kernels that write and move its slots."""

from typing import NamedTuple

import numpy as np

from relay.backend.formats import Bytes
from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import float16_bits
from relay.backend.kernels.simd import LANES, load, low_halves, peek_as, store, to_bits
from relay.backend.tiles.attention import KEYS as KEYS
from relay.backend.tiles.attention import VALUES as VALUES


class Slots(NamedTuple):
    """A range's KV cache, as kernels see it."""

    # [page, layer * key heads + head, VALUES or KEYS, the bytes of PAGE_SLOTS * head width numbers].
    # Values lie slot by slot. Keys lie dimension by dimension, so that one vector scores a page.
    kv: Bytes
    outputs: Bytes  # [page, slot, the row as it goes on the wire, and then each tapped layer's likewise]
    number_bytes: int  # 4 for float32. 2 for float16 in `kv`, and for bfloat16 in `outputs`.
    drafter_keys: Floats  # [page, word, slot]. See `speculation.drafters.distilled.kernels.memory`.
    drafter_values: Floats  # [page, slot, word]
    lags: Ints  # [page, slot]: the slot minus its position. Zero when the row is in place.
    parent_offsets: Ints  # [page, slot]
    tables: Ints  # [sequence, slot // PAGE_SLOTS] is a page.
    window_kv: Bytes  # As `kv` and `tables`, for the layers that have a sliding window. Empty if none has.
    window_tables: Ints


@inline
def locate(tables: Ints, sequence: int, slot: int) -> tuple[int, int]:
    return tables[sequence, slot // PAGE_SLOTS], slot % PAGE_SLOTS


@kernel
def link_rows(cache: Slots, rows: Rows, context: int) -> None:
    """Record each row's parent and position, before the rows are run."""
    for row in range(len(rows.slots)):
        sequence, slot, up = rows.sequences[row], rows.slots[row], rows.parent_offsets[row]
        assert 1 <= up <= slot + 1, "a row's parent is outside its sequence"
        lag = up - 1
        if up <= slot:
            lag += cache.lags[locate(cache.tables, sequence, slot - up)]
        assert 0 <= slot - lag < context, "a row's position is outside the context"
        cache.lags[locate(cache.tables, sequence, slot)] = lag
        cache.parent_offsets[locate(cache.tables, sequence, slot)] = up


@inline
def position_of(cache: Slots, rows: Rows, row: int) -> int:
    position: int = rows.slots[row] - cache.lags[locate(cache.tables, rows.sequences[row], rows.slots[row])]
    return position


@inner
def write_head(head: Bytes, offset: int, size: int, keys: Floats, values: Floats) -> None:
    """Within `[VALUES or KEYS, bytes]`, whose numbers take `size` bytes."""
    to_keys, to_values, width = head[KEYS], head[VALUES], len(keys)
    if size == 2:
        for at in range(width):
            store(to_keys, 2 * (at * PAGE_SLOTS + offset), float16_bits(keys[at]))
        for at in range(width):
            store(to_values, 2 * (offset * width + at), float16_bits(values[at]))
    else:
        for at in range(width):
            store(to_keys, 4 * (at * PAGE_SLOTS + offset), keys[at])
            store(to_values, 4 * (offset * width + at), values[at])


@inner
def write_output(cache: Slots, page: int, offset: int, place: int, row: Floats) -> None:
    out = cache.outputs[page, offset, place * len(row) * cache.number_bytes :]
    for at in range(0, len(row), LANES):
        if cache.number_bytes == 2:
            store(out, 2 * at, low_halves(to_bits(load(row, at, LANES)) >> 16))
        else:
            store(out, 4 * at, load(row, at, LANES))


@inner
def _move_heads(kv: Bytes, tables: Ints, sequence: int, old_slot: int, slot: int, size: int) -> None:
    (old_page, old_offset), (page, offset) = (
        locate(tables, sequence, old_slot),
        locate(tables, sequence, slot),
    )
    width = kv.shape[3] // (PAGE_SLOTS * size)
    for head in range(kv.shape[1]):
        old, new = kv[old_page, head], kv[page, head]
        for at in range(width):
            old_key, key = size * (at * PAGE_SLOTS + old_offset), size * (at * PAGE_SLOTS + offset)
            old_value, value = size * (old_offset * width + at), size * (offset * width + at)
            if size == 2:
                store(new[KEYS], key, peek_as(old[KEYS], old_key, np.uint16))
                store(new[VALUES], value, peek_as(old[VALUES], old_value, np.uint16))
            else:
                store(new[KEYS], key, peek_as(old[KEYS], old_key, np.uint32))
                store(new[VALUES], value, peek_as(old[VALUES], old_value, np.uint32))


@kernel
def compact(cache: Slots, sequence: int, start: int, moved: Ints) -> None:
    """Move the slots `moved` to their positions, which run from `start`."""
    for index in range(len(moved)):
        page, offset = locate(cache.tables, sequence, start + index)
        old_page, old_offset = locate(cache.tables, sequence, moved[index])
        move = sequence, moved[index], start + index, cache.number_bytes
        _move_heads(cache.kv, cache.tables, *move)
        _move_heads(cache.window_kv, cache.window_tables, *move)
        for at in range(cache.drafter_keys.shape[1]):
            cache.drafter_keys[page, at, offset] = cache.drafter_keys[old_page, at, old_offset]
        for at in range(cache.drafter_values.shape[2]):
            cache.drafter_values[page, offset, at] = cache.drafter_values[old_page, old_offset, at]
        for at in range(0, cache.outputs.shape[2], LANES):
            store(cache.outputs[page, offset], at, load(cache.outputs[old_page, old_offset], at, LANES))
        cache.lags[page, offset], cache.parent_offsets[page, offset] = 0, 1
