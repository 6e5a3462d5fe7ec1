"""The store of one range of layers. It lasts as long as they are loaded, through every generation."""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from hashlib import blake2b
from itertools import filterfalse

from msgspec.structs import replace

from relay.backend.cache.attachments import PIECE_KEY
from relay.backend.interface import PAGE_SLOTS, Layers
from relay.store.copies import MAX_CHAINS_A_MESSAGE, Backup, Copies, KeyChain, Keys, Pages, Receipt, Text
from relay.store.files import FileIndex, Stored, Update
from relay.store.loads import Loads
from relay.store.outlets import (
    DISK_BYTES_PER_S,
    LEAST_WRITTEN_S,
    LINK_BYTES_PER_S,
    SPARES_WRITING_SHARE,
    Outbox,
    Prices,
    idle_bytes_per_s,
    is_worth_writing,
    writing_s,
)

TICK_S = 0.1
COUNT_STORED_S = 1.0  # How often the open streams' pages are looked for in the disk's index.
MAX_ENDED_TEXTS = 64  # A new partner is offered the latest so many, since their next turns may yet come.
OFFERED_FOR_S = 300.0  # The partner keeps them for a whole term, so old ones would outlive their expiry.


class PageStore:
    def __init__(self, layers: Layers, span: range, files: FileIndex, fingerprint: str) -> None:
        scope = blake2b(f"{fingerprint} {span} {layers.taps} {layers.page_bytes}".encode()).digest()
        self._layers, self._files, self._stored = layers, files, Stored(files, scope)
        self.blank = Pages(span.start, span.stop, scope)  # Each message to or from a partner is one of these.
        self.loads = Loads(layers, self._stored)
        self.spare = 1.0  # See `RingStatus`.
        self.partner_is_behind = False  # Set from any thread. Pages then wait in the cache.
        self._unwritten = Outbox(layers, -math.inf)
        self._copies: Copies | None = None
        self._cached: list[bytes] = []
        self._needed: set[bytes] = set()  # Unwritten pieces of texts' last attachments: no extras.
        self._used: list[Sequence[bytes]] = []
        self._ended: deque[tuple[float, Keys]] = deque(maxlen=MAX_ENDED_TEXTS)
        self._ticked_s = self._counted_s = -math.inf
        self.price(Prices())
        self.serve(None)

    def price(self, prices: Prices) -> None:
        self.loads.row_s, self.loads.slot_s = prices.slowest_row_s, prices.slowest_slot_s
        self._row_s = prices.row_s
        self._is_worth_writing = is_worth_writing(self._layers.page_bytes, prices.row_s)

    def serve(self, texts: Mapping[int, Text] | None) -> None:
        """As the stage that has these streams open, so far with no partner. With None, as a spare."""
        self._texts, self._copies, self._partner = {} if texts is None else texts, None, 0
        self._is_spare = self._takes_pages = texts is None
        self._stored_pages, self.spare = 0, 1.0
        self.backup = Backup()  # Safe to read from another thread.

    def supply(self, partner: int, now_s: float, *, is_twin: bool) -> None:
        """Begin on the partner of this incarnation. Only a twin is trusted to send pages back."""
        ended = [keys for at_s, keys in self._ended if now_s - at_s < OFFERED_FOR_S]
        self._copies = Copies(self._layers, self.blank, self._texts, ended, now_s)
        self._partner, self._takes_pages = partner, is_twin

    def on_cached(self, keys: Sequence[bytes], text_pages: int, *, is_prefill: bool = False) -> None:
        """They are written even if the disk has them, since they were computed for want of a sound copy."""
        if self._copies and is_prefill:
            self._copies.outbox.add(keys)  # Holding a whole prompt back would risk far more than a trip.
        elif self._copies:
            self._cached += keys
        if self._keeps(text_pages):
            self._unwritten.add(keys)
            if self._copies:
                self._copies.to_store.update(keys)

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
        return text_pages * PAGE_SLOTS * self.loads.row_s >= LEAST_WRITTEN_S

    def receive(self, pages: Pages, now_s: float) -> list[Pages]:
        """Returns the replies. Pages are named by their tokens, so they are right whoever's they were.

        But another version may lay them out differently in as many bytes, and those are computed again.
        """
        if (pages.first_layer, pages.stop_layer) != (self.blank.first_layer, self.blank.stop_layer):
            return []
        is_alike = pages.scope == self.blank.scope
        if pages.keys and is_alike and self._takes_pages:
            with suppress(ValueError):  # They are of another size, so they will be recomputed.
                self._layers.import_pages(pages.keys, pages.contents)
            if self._files.limit_bytes:
                self._unwritten.add(pages.to_store)
        if self._copies and pages.receipts:
            self._copies.on_receipts(pages, now_s)
        chains = pages.in_use[:MAX_CHAINS_A_MESSAGE] if self._takes_pages else ()
        receipts = tuple(self._receipt(each) if is_alike else Receipt(len(each.keys)) for each in chains)
        return [replace(self.blank, receipts=receipts, serial=pages.serial)] if receipts else []

    def _receipt(self, chain: KeyChain) -> Receipt:
        keys = chain.keys[: self._layers.context // PAGE_SLOTS]
        lacking = self._layers.refresh(keys)
        if self._keeps(len(keys)):
            lacking = list(filterfalse(self._stored.has, lacking))
            if chain.is_first:
                self._used.append(keys)
        return Receipt(len(lacking), tuple(lacking) if chain.may_ask else (), self._keeps(len(keys)))

    @property
    def wake_s(self) -> float:
        due_s = math.inf if self._files.is_busy else -math.inf if self._unwritten else self._files.due_s
        if self._used or self._copies:
            due_s = -math.inf
        return max(due_s, self._ticked_s + TICK_S)

    def outgoing(self, serials: tuple[int, int] | None, now_s: float) -> list[Pages | Update]:
        """Call after each step, and at `wake_s`. For `serials`, see `Copies.add`."""
        effects: list[Pages | Update] = []
        idle_per_s, self.loads.spare = idle_bytes_per_s(self.spare), self.spare
        if self._copies:
            self._copies.add(self._cached, serials)
            if not self.partner_is_behind:
                effects += self._copies.parcels(LINK_BYTES_PER_S, idle_per_s, now_s)
        self._cached = []
        if now_s >= self._ticked_s + TICK_S:
            if self._copies and not self.partner_is_behind:
                effects += self._copies.chains(now_s)
            self._ticked_s, self.backup = now_s, self._backup(now_s)
            while self._used:
                self._renew(self._used.pop(), now_s)
            effects += [] if self._files.is_busy else self._write(idle_per_s, now_s)
        return effects

    def _backup(self, now_s: float) -> Backup:
        slots = [text.cached_slots for text in self._texts.values()]
        pages, mean_slot = (
            sum(slots) // PAGE_SLOTS,
            sum([each**2 for each in slots]) // max(2 * sum(slots), 1),
        )
        if now_s >= self._counted_s + COUNT_STORED_S:
            self._stored_pages = sum(self._count_stored(text.cached_keys) for text in self._texts.values())
            self._counted_s = now_s
        stored = min(self._stored_pages, pages)
        if not (copies := self._copies):
            return Backup(pages, stored, mean_slot=mean_slot, row_s=self._row_s)
        copied = max(pages - copies.lacking_pages, 0)
        is_synced = copies.is_synced(now_s) and not self.partner_is_behind
        return Backup(pages, stored, copied, self._partner, is_synced, mean_slot, self._row_s)

    def _count_stored(self, keys: Sequence[bytes]) -> int:
        """A text is written from its start and deleted from its end, so a few of its pages tell."""
        if not self._keeps(len(keys)):
            return 0
        if self._stored.has(keys[0]):
            return bisect_left(keys, True, key=lambda key: not self._stored.has(key))
        return 0

    def _renew(self, keys: Sequence[bytes], now_s: float) -> None:
        """A text is useless without its first pages and its last attachments, so those are deleted last."""
        earlier, needed = self._layers.attached(keys)
        extras = earlier[max(len(earlier) - self._files.room_for_extras(self._layers.page_bytes), 0) :]
        self._files.touch(self._stored.names(earlier), now_s, are_extras=True)
        self._files.touch(self._stored.names([*needed, *reversed(keys)]), now_s)
        self._unwritten.add(filterfalse(self._stored.has, [*keys, *needed, *extras]), can_wait=True)
        self._needed = set(filter(self._unwritten.__contains__, [*self._needed, *needed]))

    def _write(self, idle_per_s: float, now_s: float) -> list[Update]:
        size = self._layers.page_bytes
        reserved_per_s: float = DISK_BYTES_PER_S
        if self._is_spare:
            reserved_per_s, idle_per_s = SPARES_WRITING_SHARE * size / writing_s(size), 0
        pages = {
            key: (self._stored.address(key), memoryview(contents)[index * size : (index + 1) * size])
            for keys, contents in self._unwritten.take(reserved_per_s, idle_per_s, now_s)
            for index, key in enumerate(keys)
        }
        extras = (key for key in pages if PIECE_KEY.fullmatch(key) and key not in self._needed)
        return self._files.update(list(pages.values()), now_s, set(self._stored.names(extras)))
