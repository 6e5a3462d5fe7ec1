"""The paged KV cache: its memory, and each open sequence's page table. Pages are vLLM's blocks.

A sequence takes pages as its rows reach them, and keeps them until it closes. A page takes memory only once
it has been written. Besides keys and values, a slot holds the stage's output for its row, and on the first
stage the drafter's own keys and values.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import takewhile
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relay.backend import wire_rows
from relay.backend.cache.attachments import Attachments
from relay.backend.cache.pages import PagePool
from relay.backend.cache.prefault import prefault_after
from relay.backend.drafter_slots import sketch_slot_words, slot_words
from relay.backend.footprint import (
    head_bytes,
    kv_number_bytes,
    number_bytes,
    page_heads,
    row_bytes,
    slot_bytes,
)
from relay.backend.formats import Bytes
from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.slots import KEYS, VALUES, Slots, compact
from relay.backend.memory import has_memory_to_spare, reserve
from relay.model.config import Config

POISON = 0xFF  # Repeated, it is a NaN in every type.
# Idle pages may take this much whatever else the machine is doing, and beyond it what memory is spare.
IDLE_BYTES = 256 * 2**20


@dataclass(slots=True)
class _Sequence:
    pages: list[int]
    limit_slots: int


@dataclass(eq=False)
class PagedCache:
    config: Config
    layers: range
    for_drafter: bool
    capacity_slots: int
    poison: bool  # For tests: fill with NaN what must not be read.
    outputs: int  # How many layers' outputs a slot keeps.
    sketches_only: bool = False  # Of a drafter's memory, it has room only for retrieval's.
    attachments: Attachments | None = None  # Of the caches that extend this one.

    def __post_init__(self) -> None:
        config, layers, for_drafter = self.config, self.layers, self.for_drafter
        pages = self.capacity_slots // PAGE_SLOTS
        affordable = IDLE_BYTES // (PAGE_SLOTS * slot_bytes(config, layers, for_drafter))
        self.pool = PagePool(pages, affordable, has_memory_to_spare)
        heads = page_heads(
            config, sum(not (config.is_recurrent(at) or config.is_windowed(at)) for at in layers)
        )
        key_words, value_words = slot_words(config) if for_drafter else (0, 0)
        # Sketches come first in a drafter's memory, and that last in a page. So pages travel at their whole
        # size, and a twin with more memory, or less, can take them.
        lacking_words = key_words + value_words - sketch_slot_words(config) if self.sketches_only else 0
        if self.sketches_only:
            key_words, value_words = sketch_slot_words(config), 0
        self.slots = Slots(
            kv=reserve((pages, heads, 2, PAGE_SLOTS * head_bytes(config)), np.uint8),
            kv_number_bytes=kv_number_bytes(config),
            outputs=reserve((pages, PAGE_SLOTS, self.outputs * row_bytes(config)), np.uint8),
            number_bytes=number_bytes(config),
            drafter_keys=reserve((pages, key_words, PAGE_SLOTS), np.float32),
            drafter_values=reserve((pages, PAGE_SLOTS, value_words), np.float32),
            lags=reserve((pages, PAGE_SLOTS), np.int32),
            parent_offsets=reserve((pages, PAGE_SLOTS), np.int32),
            tables=np.zeros((1, 1), np.int32),
            window_kv=np.empty((0, 0, 0, 0), np.uint8),
            window_tables=np.zeros((1, 1), np.int32),
        )
        self.page_bytes = sum(part.shape[1] for part in self._contents) + 4 * PAGE_SLOTS * lacking_words
        self.furthest_slot = 0  # The highest slot that any sequence has ever held.
        self._open: dict[int, _Sequence] = {}
        self._closed: list[int] = []
        self._held_slots: Ints = np.zeros(1, np.int32)  # By sequence, so that a step is checked at once.

    @property
    def _travelling(self) -> tuple[NDArray[Any], ...]:
        return self.slots.kv, self.slots.outputs, self.slots.drafter_keys, self.slots.drafter_values

    @property
    def _contents(self) -> list[Bytes]:
        """What travels with a page, each as `[page, bytes]`."""
        return [
            part.view(np.uint8).reshape(len(part), math.prod(part.shape[1:]) * part.itemsize)
            for part in self._travelling
        ]

    def forget_drafter_memory(self) -> None:
        """Clear the drafter's part of every slot, since a new drafter would misread it."""
        keys, values = (
            reserve(x.shape, np.float32) for x in (self.slots.drafter_keys, self.slots.drafter_values)
        )
        self.slots = self.slots._replace(drafter_keys=keys, drafter_values=values)

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        sequence = self._closed.pop() if self._closed else len(self._open)
        pages = self.pool.hold_prefix(keys)
        self._open[sequence] = _Sequence(pages, limit_slots)
        self._grow_tables(sequence + 1, max(len(pages), -(-limit_slots // PAGE_SLOTS)))
        self.slots.tables[sequence, : len(pages)] = pages
        self._hold(sequence)
        return sequence, len(pages) * PAGE_SLOTS

    def close(self, sequence: int) -> None:
        freed = self.pool.release(self._open.pop(sequence).pages)
        self._closed.append(sequence)
        self._held_slots[sequence] = 0
        if self.poison:
            self._poison_pages(freed)

    def settle(self, sequence: int, slot: int) -> None:
        """Pages can be rolled back to anywhere, so they need no notice."""

    def resumable(self, sequence: int, length: int) -> int:
        return length

    def reach(self, rows: Rows) -> None:
        """Allocate pages, so that each of these rows has its slot."""
        beyond = (rows.slots >= self._held_slots[rows.sequences]).nonzero()[0]
        if len(beyond):
            wanted = zip(rows.sequences[beyond].tolist(), rows.slots[beyond].tolist(), strict=True)
            for sequence, slot in wanted:
                if slot >= len(self._open[sequence].pages) * PAGE_SLOTS:
                    self._extend(sequence, slot)

    def recall(self, sequence: int, start: int, stop: int) -> Floats:
        assert 0 <= start <= stop <= self._held_slots[sequence], (start, stop)
        return self.kept_outputs(np.array([sequence], np.int32), np.arange(start, stop, dtype=np.int32), 0)

    def kept_outputs(self, sequences: Ints, slots: Ints, place: int) -> Floats:
        """Place zero is the last layer's."""
        size_bytes, pages = row_bytes(self.config), self.slots.tables[sequences, slots // PAGE_SLOTS]
        outputs = self.slots.outputs[pages, slots % PAGE_SLOTS, place * size_bytes : (place + 1) * size_bytes]
        return wire_rows.decode(outputs, self.slots.number_bytes)

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        if len(moved):
            assert len(moved) <= length <= moved[-1] + 1 <= self._held_slots[sequence], (length, moved)
            compact(self.slots, sequence, length - len(moved), np.array(moved, np.int32))
        if self.poison:
            self._poison_from(sequence, length)

    def cache_pages(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> list[bytes]:
        pages = self._open[sequence].pages[first_page : first_page + len(keys)]
        for page, key in zip(pages, keys, strict=True):
            self.pool.name(page, key)
        return list(keys)

    def forget(self, keys: Sequence[bytes]) -> None:
        for key in keys:
            self.pool.forget(key)
            if self.attachments:
                self.attachments.forget(key)

    def refresh(self, keys: Sequence[bytes]) -> list[bytes]:
        return list(keys[self.pool.refresh(keys) :])

    def attached(self, keys: Sequence[bytes]) -> tuple[list[bytes], list[bytes]]:
        if not (held := self.attachments):
            return [], []
        looked_at: set[bytes] = set()

        def is_attached(key: bytes) -> bool:
            looked_at.add(key)
            return key in held

        self._last_hit(keys, is_attached)
        pieces = [(key in looked_at, piece) for key in keys if key in held for piece in held.piece_keys(key)]
        return [piece for is_last, piece in pieces if not is_last], [
            piece for is_last, piece in pieces if is_last
        ]

    def held_pages(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        return len(list(takewhile(lambda key: key in self.pool or is_stored(key), keys)))

    def reachable(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        def is_attached(key: bytes) -> bool:
            assert self.attachments
            return key in self.attachments or all(map(is_stored, self.attachments.piece_keys(key)))

        return self._last_hit(keys[: self.held_pages(keys, is_stored)], is_attached)

    def _last_hit(self, keys: Sequence[bytes], is_attached: Callable[[bytes], bool]) -> int:
        """How many of these pages lead up to the last that has the attachments which a hit needs."""
        return len(keys)

    def export_pages(self, keys: Sequence[bytes]) -> tuple[list[bytes], bytes]:
        parts, found, pieces = self._contents, [], list[bytes | memoryview]()
        padding = bytes(self.page_bytes - sum(part.shape[1] for part in parts))
        for key in keys:
            if (page := self.pool.find(key)) is not None:
                pieces += [*(part[page].data for part in parts), padding]
            elif self.attachments and (piece := self.attachments.export_piece(key)) is not None:
                pieces.append(piece)
            else:
                continue
            found.append(key)
        return found, b"".join(pieces)

    def import_pages(self, keys: Sequence[bytes], contents: bytes) -> None:
        if len(contents) != len(keys) * self.page_bytes:
            raise ValueError(f"{len(contents)} bytes are not {len(keys)} pages of {self.page_bytes}")
        parts, held = self._contents, []
        records = np.frombuffer(contents, np.uint8).reshape(-1, self.page_bytes)
        for key, record in zip(keys, records, strict=True):
            if self.attachments and self.attachments.import_piece(key, record):
                continue
            if cached := self.pool.hold_prefix([key]):
                held += cached
            elif self.pool.used < self.pool.capacity:
                self.pool.name(page := self._take_page(), key)
                held.append(page)
                self.slots.lags[page], start = 0, 0
                for part in parts:
                    part[page] = record[start : (start := start + part.shape[1])]
        self.pool.release(held)

    def _extend(self, sequence: int, slot: int) -> None:
        record = self._open[sequence]
        assert slot < record.limit_slots, (slot, record.limit_slots)
        for index in range(len(record.pages), slot // PAGE_SLOTS + 1):
            self._add_page(sequence, index)
        self._hold(sequence)

    def _add_page(self, sequence: int, index: int) -> None:
        self.slots.tables[sequence, index] = page = self._take_page()
        self._open[sequence].pages.append(page)
        if self.poison:
            self._poison_pages(page)

    def _take_page(self) -> int:
        fresh_page = self.pool.resident
        if (page := self.pool.take()) == fresh_page:
            prefault_after(page, [*self._travelling, self.slots.lags, self.slots.parent_offsets])
        elif not self.poison:
            # A drafter writes only some of its words, and the rest would leave with another tenant's page.
            self.slots.drafter_keys[page] = self.slots.drafter_values[page] = 0
        return page

    def _hold(self, sequence: int) -> None:
        self._held_slots[sequence] = held = len(self._open[sequence].pages) * PAGE_SLOTS
        self.furthest_slot = max(self.furthest_slot, held - 1)

    def _grow_tables(self, sequences: int, pages: int) -> None:
        height, length = self.slots.tables.shape
        if sequences > height or pages > length:
            more_sequences = (0, height if sequences > height else 0)
            more_pages = (0, max(pages - length, length) if pages > length else 0)
            tables, window_tables = (
                np.pad(each, (more_sequences, more_pages))
                for each in (self.slots.tables, self.slots.window_tables)
            )
            self.slots = self.slots._replace(tables=tables, window_tables=window_tables)
            self._held_slots = np.pad(self._held_slots, more_sequences)

    def _poison_pages(self, pages: int | list[int]) -> None:
        for part in self._contents:
            part[pages] = POISON

    def _poison_from(self, sequence: int, slot: int) -> None:
        index, offset = divmod(slot, PAGE_SLOTS)
        for page in self._open[sequence].pages[index:]:
            poison_heads(self.slots.kv[page], self.slots.kv_number_bytes, offset)
            self.slots.drafter_keys[page, :, offset:] = self.slots.drafter_values[page, offset:] = np.nan
            self.slots.outputs[page, offset:] = POISON
            offset = 0


def poison_heads(heads: Bytes, size: int, offset: int) -> None:
    """One page's keys and values, whose numbers take `size` bytes, from the slot at `offset` on."""
    if size < 4:  # No integer is a NaN, so only their scales are poisoned.
        heads[..., -4 * PAGE_SLOTS :][..., 4 * offset :] = POISON
    else:
        heads[:, VALUES, offset * heads.shape[2] // PAGE_SLOTS :] = POISON
        heads[:, KEYS].reshape(len(heads), heads.shape[2] // (4 * PAGE_SLOTS), PAGE_SLOTS, 4)[
            :, :, offset:
        ] = POISON
