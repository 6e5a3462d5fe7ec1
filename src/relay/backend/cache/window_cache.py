"""The cache of a range with sliding windows, whose layers keep only the keys and values that they will read.

Those lie in *window pages*, which are attachments to the ordinary ones. A sequence lets go of each once its
cached text has gone a window past it, and a hit reaches only as far as the cache has a whole window. Of the
window pages that a sequence made, it leaves in the cache those that a hit needs within
`footprint.REWRITTEN_SLOTS` of its end, or where it parted from a cached text.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from relay.backend.cache.attachments import Attachments
from relay.backend.cache.kv_cache import POISON, PagedCache, poison_heads
from relay.backend.footprint import REWRITTEN_SLOTS, page_heads, window_capacity
from relay.backend.interface import PAGE_SLOTS
from relay.backend.memory import reserve


@dataclass(slots=True)
class _Sequence:
    keys: list[bytes]  # Of its cached pages.
    found_pages: int  # How many of those it was opened with...
    shared_pages: int  # ...and how many the cache held, with or without their window pages.
    held: dict[int, int]  # Its window pages, by their place in the text.


class WindowCache(PagedCache):
    attachments: Attachments

    def __post_init__(self) -> None:
        super().__post_init__()
        assert self.config.window
        self._span = -(-(self.config.window.positions - 1) // PAGE_SLOTS)  # Pages seen before a row's own.
        self._kept = self._span + REWRITTEN_SLOTS // PAGE_SLOTS + 1
        # Sequences that share a page may not share its window page. Spare room takes no memory.
        heads = page_heads(self.config, sum(map(self.config.is_windowed, self.layers)))
        kv = reserve((2 * self.pool.capacity + 1, heads, *self.slots.kv.shape[2:]), np.uint8)
        self.slots = self.slots._replace(window_kv=kv)
        self._planned = window_capacity(self.config, self.capacity_slots) // PAGE_SLOTS
        self.attachments = Attachments(kv, self._soft_limit, self.page_bytes)
        self._nowhere = self.attachments.take()  # What a table names in place of a page that was let go.
        self._sequences: dict[int, _Sequence] = {}

    @property
    def _soft_limit(self) -> int:
        """Window pages grow as the ordinary ones do."""
        return min(self.pool.soft_limit + 1, self._planned)

    def _take_page(self) -> int:
        page, self.attachments.soft_limit = super()._take_page(), self._soft_limit
        return page

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        shared = self.pool.refresh(keys)
        found = self._last_hit(keys[:shared], self.attachments.__contains__)
        sequence, held_slots = super().open(limit_slots, keys[:found])
        first = max(found - self._span, 0)
        pages = self.attachments.hold_prefix(keys[first:found])
        self.slots.window_tables[sequence, :found] = [self._nowhere] * first + pages
        self._sequences[sequence] = _Sequence(
            list(keys[:found]), found, shared, dict(enumerate(pages, first))
        )
        return sequence, held_slots

    def close(self, sequence: int) -> None:
        record = self._sequences.pop(sequence)
        self._release(list(record.held.values()))
        for key in record.keys[-self._kept :]:
            self.attachments.refresh([key])
        super().close(sequence)

    def cache_pages(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> list[bytes]:
        cached, record = super().cache_pages(sequence, first_page, keys), self._sequences[sequence]
        record.keys[first_page:] = keys
        for index, key in enumerate(keys, first_page):
            self.attachments.name(record.held[index], key)
            cached += self.attachments.piece_keys(key)
            if (unread := index - self._span) in record.held:
                self._release([record.held.pop(unread)])
                self.slots.window_tables[sequence, unread] = self._nowhere
            old = index - self._kept
            if old >= record.found_pages and not 0 < record.shared_pages - old <= self._span:
                self.attachments.forget(record.keys[old])
        return cached

    def refresh(self, keys: Sequence[bytes]) -> list[bytes]:
        lacking = [
            key for key in keys[max(len(keys) - self._span, 0) :] if not self.attachments.refresh([key])
        ]
        return super().refresh(keys) + [
            piece for key in lacking for piece in self.attachments.piece_keys(key)
        ]

    def _add_page(self, sequence: int, index: int) -> None:
        super()._add_page(sequence, index)
        page = self._sequences[sequence].held[index] = self.attachments.take()
        self.slots.window_tables[sequence, index] = page
        if self.poison:
            self.slots.window_kv[page] = POISON

    def _last_hit(self, keys: Sequence[bytes], is_attached: Callable[[bytes], bool]) -> int:
        found = index = len(keys)
        while index > max(found - self._span, 0):
            index -= 1
            found = found if is_attached(keys[index]) else index
        return found

    def _release(self, pages: list[int]) -> None:
        freed = self.attachments.release(pages)
        if self.poison:
            self.slots.window_kv[freed] = POISON

    def _poison_from(self, sequence: int, slot: int) -> None:
        super()._poison_from(sequence, slot)
        for index, page in self._sequences[sequence].held.items():
            poison_heads(
                self.slots.window_kv[page], self.slots.kv_number_bytes, max(slot - index * PAGE_SLOTS, 0)
            )
