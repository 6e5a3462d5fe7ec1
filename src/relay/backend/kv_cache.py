"""The paged attention cache: its memory, and each open sequence's table of pages.

A sequence takes pages as its rows reach them, and keeps them until it closes.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Floats, Ints, Rows
from relay.backend.kernels.jit import aligned
from relay.backend.kernels.slots import KEYS, VALUES, Slots, straighten
from relay.backend.pages import PagePool
from relay.model.config import Config, slot_bytes

# Pages kept only for the prefix cache make the process grow up to the larger of these, and no further.
IDLE_SHARE = 0.45
IDLE_BYTES = 256 * 2**20


@dataclass(slots=True)
class _Sequence:
    pages: list[int]
    limit_slots: int


class PagedCache:
    def __init__(self, config: Config, planes: int, capacity_slots: int, poison: bool) -> None:
        """With `poison`, whatever must not be read again is filled with NaN."""
        pages = capacity_slots // PAGE_SLOTS
        affordable = IDLE_BYTES // (PAGE_SLOTS * slot_bytes(config, planes))
        self.pool = PagePool(pages, thrifty_from=max(int(IDLE_SHARE * pages), affordable))
        self.slots = Slots(
            planes=aligned(pages, planes, config.key_heads, 2, PAGE_SLOTS * config.head_width),
            outputs=aligned(pages, PAGE_SLOTS, config.width),
            lags=np.zeros((pages, PAGE_SLOTS), np.int32),
            backs=np.zeros((pages, PAGE_SLOTS), np.int32),
            tables=np.zeros((1, 1), np.int32),
        )
        self._poison = poison
        self._open: dict[int, _Sequence] = {}
        self._closed: list[int] = []
        self._held_slots: Ints = np.zeros(1, np.int32)  # By sequence, so that a step is checked at once.

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        sequence = self._closed.pop() if self._closed else len(self._open)
        pages = self.pool.hold_prefix(keys)
        self._open[sequence] = _Sequence(pages, limit_slots)
        self._grow_tables(sequence + 1, max(len(pages), -(-limit_slots // PAGE_SLOTS)))
        self.slots.tables[sequence, : len(pages)] = pages
        self._held_slots[sequence] = len(pages) * PAGE_SLOTS
        return sequence, len(pages) * PAGE_SLOTS

    def close(self, sequence: int) -> None:
        freed = self.pool.release(self._open.pop(sequence).pages)
        self._closed.append(sequence)
        self._held_slots[sequence] = 0
        if self._poison:
            self._spoil(freed)

    def reach(self, rows: Rows) -> None:
        """Give the rows' sequences pages up to the rows' slots."""
        beyond = (rows.slots >= self._held_slots[rows.sequences]).nonzero()[0]
        if len(beyond):
            wanted = zip(rows.sequences[beyond].tolist(), rows.slots[beyond].tolist(), strict=True)
            for sequence, slot in wanted:
                if slot >= len(self._open[sequence].pages) * PAGE_SLOTS:
                    self._extend(sequence, slot)

    def recall(self, sequence: int, start: int, stop: int) -> Floats:
        assert 0 <= start <= stop <= self._held_slots[sequence], (start, stop)
        slots = np.arange(start, stop)
        outputs: Floats = self.slots.outputs[
            self.slots.tables[sequence, slots // PAGE_SLOTS], slots % PAGE_SLOTS
        ]
        return outputs

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        if len(moved):
            assert len(moved) <= length <= moved[-1] + 1 <= self._held_slots[sequence], (length, moved)
            straighten(self.slots, sequence, length - len(moved), np.array(moved, np.int32))
        if self._poison:
            self._spoil_from(sequence, length)

    def seal(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> None:
        pages = self._open[sequence].pages[first_page : first_page + len(keys)]
        for page, key in zip(pages, keys, strict=True):
            self.pool.name(page, key)

    def export_pages(self, keys: Sequence[bytes]) -> tuple[list[bytes], bytes]:
        found = [(key, page) for key in keys if (page := self.pool.find(key)) is not None]
        parts = (part[page].data for _, page in found for part in (self.slots.planes, self.slots.outputs))
        return [key for key, _ in found], b"".join(parts)

    def import_pages(self, keys: Sequence[bytes], contents: bytes) -> None:
        planes, outputs = self.slots.planes, self.slots.outputs
        page_bytes = planes.strides[0] + outputs.strides[0]
        if len(contents) != len(keys) * page_bytes:
            raise ValueError(f"{len(contents)} bytes are not {len(keys)} pages of {page_bytes}")
        pages = np.frombuffer(contents, np.float32).reshape(-1, page_bytes // 4)
        held = []
        for key, floats in zip(keys, pages, strict=True):
            if cached := self.pool.hold_prefix([key]):
                held += cached
            elif self.pool.used < self.pool.capacity:
                page = self.pool.take()
                planes[page] = floats[: planes[page].size].reshape(planes.shape[1:])
                outputs[page] = floats[planes[page].size :].reshape(outputs.shape[1:])
                self.slots.lags[page] = 0
                self.pool.name(page, key)
                held.append(page)
        self.pool.release(held)

    def _extend(self, sequence: int, slot: int) -> None:
        record = self._open[sequence]
        assert slot < record.limit_slots, (slot, record.limit_slots)
        for index in range(len(record.pages), slot // PAGE_SLOTS + 1):
            self.slots.tables[sequence, index] = page = self.pool.take()
            record.pages.append(page)
            if self._poison:
                self._spoil(page)
        self._held_slots[sequence] = len(record.pages) * PAGE_SLOTS

    def _grow_tables(self, sequences: int, pages: int) -> None:
        height, length = self.slots.tables.shape
        if sequences > height or pages > length:
            more_sequences = (0, height if sequences > height else 0)
            more_pages = (0, max(pages - length, length) if pages > length else 0)
            self.slots = self.slots._replace(tables=np.pad(self.slots.tables, (more_sequences, more_pages)))
            self._held_slots = np.pad(self._held_slots, more_sequences)

    def _spoil(self, pages: int | list[int]) -> None:
        self.slots.planes[pages] = self.slots.outputs[pages] = np.nan

    def _spoil_from(self, sequence: int, slot: int) -> None:
        index, offset = divmod(slot, PAGE_SLOTS)
        for page in self._open[sequence].pages[index:]:
            planes = self.slots.planes[page]
            planes[:, :, VALUES].reshape(*planes.shape[:2], PAGE_SLOTS, -1)[:, :, offset:] = np.nan
            planes[:, :, KEYS].reshape(*planes.shape[:2], -1, PAGE_SLOTS)[..., offset:] = np.nan
            self.slots.outputs[page, offset:] = np.nan
            offset = 0
