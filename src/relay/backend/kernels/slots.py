"""The KV cache's layout in memory, and the kernels that write and move its slots."""

from typing import NamedTuple

import numpy as np

from relay.backend.formats import Bytes
from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.byte_heads import KEY_OFFSET, byte_scale
from relay.backend.kernels.jit import brief, inline, inner, kernel
from relay.backend.kernels.rounding import level, levels, scale_by_largest, scale_by_length
from relay.backend.kernels.simd import LANES, lane, load, low_bytes, low_halves, peek_as, store, to_bits
from relay.backend.tiles.heads import KEYS as KEYS
from relay.backend.tiles.heads import VALUES as VALUES


class Slots(NamedTuple):
    """A range's KV cache, as kernels see it."""

    # [page, layer * key heads + head, VALUES or KEYS, bytes]. Values lie slot by slot. Keys lie dimension by
    # dimension, so that one vector scores a page. Integers go in words, of two or four slots or dimensions,
    # that are multiplied at once. After them comes each slot's scale.
    kv: Bytes
    kv_number_bytes: int  # 4 for float32. Smaller numbers are integers.
    outputs: Bytes  # [page, slot, the row as it goes on the wire, and then each tapped layer's likewise]
    number_bytes: int  # In `outputs`: 4 for float32, or 2 for bfloat16.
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


@inline
def _key_at(dimension: int, offset: int) -> int:
    return 4 * (dimension // 2 * PAGE_SLOTS + offset) + 2 * (dimension % 2)


@inline
def _value_at(offset: int, width: int, size: int) -> int:
    """Of a slot's first dimension. The others follow, a word apart."""
    return (offset * size & -4) * width + (offset * size & 3)


@inline
def _scale_at(offset: int, width: int, size: int) -> int:
    return size * PAGE_SLOTS * width + 4 * offset


@inline
def _write_bytes(head: Bytes, offset: int, keys: Floats, values: Floats) -> None:
    to_keys, to_values, width = head[KEYS], head[VALUES], len(keys)
    key_scale, value_scale = byte_scale(keys, False), byte_scale(values, False)
    store(to_keys, _scale_at(offset, width, 1), key_scale)
    store(to_values, _scale_at(offset, width, 1), value_scale)
    for at in range(0, width, LANES):
        some = low_bytes(levels(load(keys, at, LANES), np.float32(1) / key_scale) + KEY_OFFSET)
        for index in range(LANES):
            to_keys[(at + index & -4) * PAGE_SLOTS + 4 * offset + index % 4] = lane(some, index)
    for at in range(0, len(values), LANES):
        some = low_bytes(levels(load(values, at, LANES), np.float32(1) / value_scale))
        for index in range(LANES):
            to_values[_value_at(offset, width, 1) + 4 * (at + index)] = lane(some, index)


@inner
def write_head(head: Bytes, offset: int, size: int, keys: Floats, values: Floats) -> None:
    """Within `[VALUES or KEYS, bytes]`, whose numbers take `size` bytes."""
    to_keys, to_values, width = head[KEYS], head[VALUES], len(keys)
    if size == 1:
        _write_bytes(head, offset, keys, values)
    elif size == 2:
        key_scale, value_scale = scale_by_length(keys, 0, width), scale_by_largest(values)
        store(to_keys, _scale_at(offset, width, 2), key_scale)
        store(to_values, _scale_at(offset, width, 2), value_scale)
        key_inverse, value_inverse = np.float32(1) / key_scale, np.float32(1) / value_scale
        for at in range(width):
            store(to_keys, _key_at(at, offset), level(keys[at], key_inverse))
        for at in range(len(values)):
            store(to_values, _value_at(offset, width, 2) + 4 * at, level(values[at], value_inverse))
    else:
        for at in range(width):
            store(to_keys, 4 * (at * PAGE_SLOTS + offset), keys[at])
        for at in range(len(values)):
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
    width = kv.shape[3] // (PAGE_SLOTS * size) - 4 // size * (size < 4)
    for head in range(kv.shape[1]):
        old, new = kv[old_page, head], kv[page, head]
        for at in range(width * size // 4):
            key = peek_as(old[KEYS], 4 * (at * PAGE_SLOTS + old_offset), np.uint32)
            store(new[KEYS], 4 * (at * PAGE_SLOTS + offset), key)
        source, to = (
            old[VALUES, _value_at(old_offset, width, size) :],
            new[VALUES, _value_at(offset, width, size) :],
        )
        for at in range(0, 4 * width, 4):
            if size == 1:
                to[at] = source[at]
            elif size == 2:
                store(to, at, peek_as(source, at, np.uint16))
            else:
                store(to, at, peek_as(source, at, np.uint32))
        for part in range(2 * (size < 4)):
            scale = peek_as(old[part], _scale_at(old_offset, width, size), np.uint32)
            store(new[part], _scale_at(offset, width, size), scale)


@brief
def compact(cache: Slots, sequence: int, start: int, moved: Ints) -> None:
    """Move the slots `moved` to their positions, which run from `start`."""
    for index in range(len(moved)):
        page, offset = locate(cache.tables, sequence, start + index)
        old_page, old_offset = locate(cache.tables, sequence, moved[index])
        move = sequence, moved[index], start + index, cache.kv_number_bytes
        _move_heads(cache.kv, cache.tables, *move)
        _move_heads(cache.window_kv, cache.window_tables, *move)
        for at in range(cache.drafter_keys.shape[1]):
            cache.drafter_keys[page, at, offset] = cache.drafter_keys[old_page, at, old_offset]
        for at in range(cache.drafter_values.shape[2]):
            cache.drafter_values[page, offset, at] = cache.drafter_values[old_page, old_offset, at]
        for at in range(0, cache.outputs.shape[2], LANES):
            store(cache.outputs[page, offset], at, load(cache.outputs[old_page, old_offset], at, LANES))
        cache.lags[page, offset], cache.parent_offsets[page, offset] = 0, 1
