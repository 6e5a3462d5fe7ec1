"""Attention over the slots that a row's indexer chose (journal/sparse-attention.md).

They are gathered, in the order of their positions, into pages of their own. To `attention.attend` those are a
short sequence, of which the row is the last. So where the slots lay can change no bit.
"""

import numpy as np

from relay.backend.formats import Bytes
from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.attention import attend
from relay.backend.kernels.attention_scratch import Attention
from relay.backend.kernels.jit import kernel
from relay.backend.kernels.simd import prefetch
from relay.backend.kernels.slots import Slots, locate, position_of, unpack_key
from relay.backend.kernels.thread_pool import for_each
from relay.backend.tiles.compiler import CACHE_LINE_BYTES

SLOTS_AHEAD = 2
THREADED_BYTES = 2**17  # One thread gathers less than this sooner.


@for_each
def _gather(
    page: int, how: Attention, cache: Slots, layer: int, sequence: int, slots: Ints, out: Bytes
) -> None:
    for index in range(page * PAGE_SLOTS, min((page + 1) * PAGE_SLOTS, len(slots))):
        later_page, later = locate(cache.tables, sequence, slots[min(index + SLOTS_AHEAD, len(slots) - 1)])
        for at in range(0, cache.latents.shape[3], CACHE_LINE_BYTES):
            prefetch(cache.latents[later_page, layer, later], at)
        own_page, offset = locate(cache.tables, sequence, slots[index])
        key, widths = cache.latents[own_page, layer, offset], (how.head_width, how.value_width)
        unpack_key(out[page, 0], index % PAGE_SLOTS, cache.kv_number_bytes, key, *widths)


@kernel
def sparse_attention(
    how: Attention, layer: int, cache: Slots, rows: Rows, chosen: Ints, x: Floats, out: Floats, threads: int
) -> None:
    """As `attend`. `how` is for a layer whose head is the first in a page."""
    pages = min(chosen.shape[1] - 1, rows.slots.max()) // PAGE_SLOTS + 1
    kv = np.empty((pages, 1, 2, PAGE_SLOTS * cache.latents.shape[3]), np.uint8)
    lags, table = np.zeros((pages, PAGE_SLOTS), np.int32), np.empty((1, pages), np.int32)
    for page in range(pages):
        table[0, page] = page
    # Rows that are in place need no parents.
    gathered, numbers = Slots(kv, *cache[1:6], lags, lags, table, *cache[9:]), np.zeros((3, 1), np.int32)
    for row in range(len(x)):
        slots = chosen[row, : position_of(cache, rows, row) + 1]
        few = threads if len(slots) * cache.latents.shape[3] >= THREADED_BYTES else 1
        _gather(few, -(-len(slots) // PAGE_SLOTS), (how, cache, layer, rows.sequences[row], slots, kv))
        last = Rows(numbers[0], numbers[1], numbers[2])
        last.slots[0] = len(slots) - 1
        attend(how, gathered, last, x[row : row + 1], out[row : row + 1], threads)
