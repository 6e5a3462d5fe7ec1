"""The store of one range of layers. It lasts as long as they are loaded, through every generation."""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from hashlib import blake2b
from itertools import filterfalse

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Layers
from relay.store.copies import MAX_CHAINS_A_MESSAGE, Copies, Keys, Pages, Text
from relay.store.files import FileIndex, Stored, Update
from relay.store.loads import Loads
from relay.store.outlets import DISK, LEAST_WRITTEN_S, LINK, Outbox, idle_bytes_per_s

TICK_S = 0.1
# A ring that has long been full is still clearing its backlog when it first has time to spare. Copying that
# backlog's cheap pages would cost more than computing them, so it must have had the time for about this long.
SPARE_MEMORY_S = 30.0
MAX_ENDED_TEXTS = 64  # A new partner is offered the latest so many, since their next turns may yet come.
OFFERED_FOR_S = 300.0  # The partner keeps them for a whole term, so old ones would outlive their expiry.


class PageStore:
    def __init__(self, layers: Layers, span: range, files: FileIndex, fingerprint: str) -> None:
        scope = blake2b(f"{fingerprint} {span} {layers.taps} {layers.page_bytes}".encode()).digest()
        self._layers, self._files, self._stored = layers, files, Stored(files, scope)
        self.blank = Pages(span.start, span.stop, scope)  # Each message to or from a partner is one of these.
        self.loads = Loads(layers, self._stored)
        self.spare = 1.0  # See `RingStatus`.
        self._usual_spare = 1.0
        self.partner_is_behind = False  # Set from any thread. Pages then wait in the cache.
        self._unwritten = Outbox(layers, -math.inf)
        self._copies: Copies | None = None
        self._sealed: list[bytes] = []
        self._used: list[Sequence[bytes]] = []
        self._ended: deque[tuple[float, Keys]] = deque(maxlen=MAX_ENDED_TEXTS)
        self._ticked_s = -math.inf
        self.serve(None)

    def serve(self, row_s: float | None, dearest_row_s: float = math.inf, slot_s: float = 0) -> None:
        """As a stage on which a row takes this long, or as a spare, which is sent only what is worth it.

        A text's length is judged by the ring's dearest stage, so that all stages keep the same texts.
        `slot_s` is what attention adds to a row there, for each slot before it.
        """
        self._dearest_row_s = dearest_row_s
        page_bytes, own_s = self._layers.page_bytes, math.inf if row_s is None else row_s
        self.loads.row_s, self.loads.slot_s = own_s if dearest_row_s == math.inf else dearest_row_s, slot_s
        self._is_worth_writing = DISK.beats_computing(page_bytes, own_s)
        self._is_worth_sending = LINK.beats_computing(page_bytes, own_s)
        self._copies, self._is_spare, self._has_twin, self.spare = None, row_s is None, False, 1.0

    def supply(self, texts: Mapping[int, Text], now_s: float, *, is_twin: bool) -> None:
        """Begin on a new partner. A twin must take over at once, so it gets even cheap pages in idle time."""
        recent = [keys for at_s, keys in self._ended if now_s - at_s < OFFERED_FOR_S]
        ended = recent if self._is_worth_sending else []
        self._copies, self._has_twin = Copies(self._layers, self.blank, texts, ended, now_s), is_twin
        self._usual_spare, self._ticked_s = 1.0, now_s

    @property
    def owes_twin_pages(self) -> bool:
        """Safe to read from another thread."""
        copies = self._copies
        return self._has_twin and copies is not None and copies.owes_pages

    @property
    def copies_pages(self) -> bool:
        """Whether a partner gets them even from a full ring. Safe to read from another thread."""
        return self._copies is not None and self._is_worth_sending

    def on_sealed(self, keys: Sequence[bytes], text_pages: int) -> None:
        """They are written even if the disk has them, since they were computed for want of a sound copy."""
        if self._copies:
            self._sealed += keys
        if self._keeps(text_pages):
            self._unwritten.add(keys)

    def _on_used(self, keys: Sequence[bytes]) -> None:
        if self._keeps(len(keys)):
            self._used.append(keys)

    def on_ended(self, keys: Sequence[bytes]) -> None:
        self._on_used(keys)
        if self._is_long(len(keys)):
            self._ended.append((self._ticked_s, tuple(keys)))

    def held_pages(self, keys: Sequence[bytes]) -> int:
        """How many of these it has, up to the first that it lacks. Asking does not count as using them."""
        return self._layers.held_pages(keys[: self._layers.context // PAGE_SLOTS], self._stored.has)

    def forget(self, keys: Sequence[bytes]) -> None:
        self._layers.forget(keys)
        self._files.delete(self._stored.names(keys))

    def _keeps(self, text_pages: int) -> bool:
        return self._is_long(text_pages) and self._is_worth_writing and self._files.limit_bytes > 0

    def _is_long(self, text_pages: int) -> bool:
        return text_pages * PAGE_SLOTS * self._dearest_row_s >= LEAST_WRITTEN_S

    def receive(self, pages: Pages) -> list[Pages]:
        """Pages are named by their tokens, so they are right whichever generation sent them.

        But another version may lay them out differently in as many bytes, and those are computed again.
        """
        if pages.scope != self.blank.scope:
            return []
        if pages.keys and (self._is_spare or self._has_twin):  # A stage takes nothing from its spare.
            with suppress(ValueError):  # They are of another size, so they will be recomputed.
                self._layers.import_pages(pages.keys, pages.contents)
            if self._is_worth_sending and self._files.limit_bytes:
                self._unwritten.add(pages.keys)
        if self._copies:
            self._copies.outbox.add(pages.wanted, can_wait=True)
        wanted: list[bytes] = []
        for chain in pages.in_use[:MAX_CHAINS_A_MESSAGE]:
            lacking = self._layers.refresh(chain.keys[: self._layers.context // PAGE_SLOTS])
            if chain.may_ask and self._is_worth_sending:
                self._on_used(chain.keys[: self._layers.context // PAGE_SLOTS])
                wanted += filterfalse(self._stored.has, lacking)
            elif chain.may_ask:
                wanted += lacking
        return [replace(self.blank, wanted=tuple(wanted))] if wanted else []

    @property
    def wake_s(self) -> float:
        due_s = math.inf if self._files.is_busy else -math.inf if self._unwritten else self._files.due_s
        if self._used or (self._copies and self._copies.has_work):
            due_s = -math.inf
        return max(due_s, self._ticked_s + TICK_S)

    def outgoing(self, serials: tuple[int, int] | None, now_s: float) -> list[Pages | Update]:
        """Call after each step, and at `wake_s`. For `serials`, see `Copies.add`."""
        effects: list[Pages | Update] = []
        idle_per_s, self.loads.spare = idle_bytes_per_s(self.spare), self.spare
        if self._copies:
            self._copies.add(self._sealed, serials)
            if not self.partner_is_behind:
                cheap = 0.0, min(idle_per_s, idle_bytes_per_s(self._usual_spare))
                rates = (LINK.reserved_bytes_per_s, idle_per_s) if self._is_worth_sending else cheap
                effects += self._copies.outgoing(*rates, now_s)
        self._sealed = []
        if now_s >= self._ticked_s + TICK_S:
            kept, self._ticked_s = math.exp((self._ticked_s - now_s) / SPARE_MEMORY_S), now_s
            self._usual_spare = kept * self._usual_spare + (1 - kept) * self.spare
            while self._used:
                self._renew(self._used.pop(), now_s)
            effects += [] if self._files.is_busy else self._write(idle_per_s, now_s)
        return effects

    def _renew(self, keys: Sequence[bytes], now_s: float) -> None:
        """A text is useless without its first pages and its last attachments, so those are deleted last."""
        earlier, needed = self._layers.attached(keys)
        self._files.touch(self._stored.names([*earlier, *needed, *reversed(keys)]), now_s)
        self._unwritten.add(filterfalse(self._stored.has, [*keys, *needed]), can_wait=True)

    def _write(self, idle_per_s: float, now_s: float) -> list[Update]:
        size = self._layers.page_bytes
        pages = [
            (self._stored.address(key), memoryview(contents)[index * size : (index + 1) * size])
            for keys, contents in self._unwritten.take(DISK.reserved_bytes_per_s, idle_per_s, now_s)
            for index, key in enumerate(keys)
        ]
        return self._files.update(pages, now_s)
