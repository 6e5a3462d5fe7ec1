"""Reads pages back from the disk for the sequences that need them, in the order of when each is *due*:
when it would have been computed, had it been alone. So short loads pass long ones, but not for ever.

Loading goes on only while it keeps ahead of computing the same pages. Each page that arrives earns the time
that it has saved, and when that runs out every sequence makes do with what it has. Savings carry over to the
next load, so a slow disk is waited for once. Nor does a sequence wait for longer than it would take to
compute, with those that go before it.

Computing goes at the pace of the ring's dearest stage, counts attention to the text so far, and has only the
time that other streams leave.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from relay.backend.interface import PAGE_SLOTS, Layers
from relay.store.files import Found, Read, Stored
from relay.store.outlets import LEAST_SPARE, LEAST_TEXT_S, PARCEL_BYTES

MAX_READING_BYTES = 32 * 2**20  # Pages are taken in between steps, and this many hold one up for 0.1 s.
PATIENCE_S = 2.0  # The most time that can be saved up, and so the longest wait for a disk that has hung.
LEAST_PATIENCE_S = 0.1  # In this a disk that has recovered can show it. The ring's trip hides most of it.


@dataclass(slots=True, eq=False)
class Loading:
    keys: Sequence[bytes]  # Of the sequence's pages.
    held_slots: int  # Those that were in memory.
    on_end: Callable[[], None]
    slots: int = 0  # How many it expects to hold in the end.
    unread: deque[bytes] = field(default_factory=deque)
    reads: int = 0  # Under way.
    worth_s: float = 0  # What computing them would take.
    page_s: float = 0  # The share of that for each page that is read.
    due_s: float = math.inf
    give_up_s: float = math.inf  # Both, until it is first looked at.
    has_missed: bool = False
    pins: dict[bytes, int] = field(default_factory=dict)  # Or its later pages might evict its earlier ones.


class Loads:
    def __init__(self, layers: Layers, stored: Stored) -> None:
        self.row_s = self.slot_s = 0.0  # A row's time, and attention's for each slot before it.
        self.spare = 1.0  # See `RingStatus`.
        self._layers, self._stored = layers, stored
        self._loading: dict[Loading, None] = {}
        self._reads: dict[Read, tuple[Loading, list[bytes]]] = {}
        self._deadline_s, self._saved_s = math.inf, PATIENCE_S
        self._is_too_slow = False  # It was given up on, and has yet to finish the reads that it had then.
        self._excused_until_s = -math.inf  # If it finishes them by then, it only needed more patience.
        self._pages_a_read = max(PARCEL_BYTES // layers.page_bytes, 1)

    @property
    def wake_s(self) -> float:
        ends_s = [loading.give_up_s for loading in self._loading]
        return -math.inf if math.inf in ends_s or self._next_to_read() else min([self._deadline_s, *ends_s])

    def begin(self, keys: Sequence[bytes], held_slots: int, on_end: Callable[[], None]) -> Loading | None:
        """None if the disk has too little to add to the slots that are in memory."""
        if self._is_too_slow or self._computing_s(held_slots, len(keys) * PAGE_SLOTS) < LEAST_TEXT_S:
            return None
        loading = Loading(keys, held_slots, on_end)
        self._plan(loading)
        if not loading.unread or self._computing_s(held_slots, loading.slots) < LEAST_TEXT_S:
            self._layers.unpin(loading.pins)
            return None
        self._loading[loading] = None
        return loading

    def _computing_s(self, start: int, stop: int) -> float:
        return max(stop - start, 0) and (stop - start) * (self.row_s + self.slot_s * (start + stop) / 2)

    def _plan(self, loading: Loading) -> None:
        pages = self._layers.reachable(loading.keys, self._stored.may_have)
        lacking = self._layers.refresh(loading.keys[:pages])
        before, loading.pins = loading.pins, self._layers.pin(loading.keys[:pages])
        self._layers.unpin(before)
        loading.slots, loading.has_missed = pages * PAGE_SLOTS, False
        loading.unread = deque(key for key in lacking if key not in loading.pins)
        loading.worth_s = self._computing_s(loading.held_slots, loading.slots) / max(self.spare, LEAST_SPARE)
        loading.page_s = loading.worth_s / max(len(loading.unread), 1)

    def cancel(self, loading: Loading) -> None:
        del self._loading[loading]
        self._layers.unpin(loading.pins)
        if not self._loading:
            self._deadline_s = math.inf

    def _end(self, loading: Loading) -> None:
        loading.on_end()
        self.cancel(loading)

    def _next_to_read(self) -> Loading | None:
        if len(self._reads) * self._pages_a_read * self._layers.page_bytes >= MAX_READING_BYTES:
            return None
        return min((each for each in self._loading if each.unread), key=lambda each: each.due_s, default=None)

    def _queue(self, loading: Loading, now_s: float) -> None:
        """It is given the time of the loads that go before it, and gives its own to those that it passes."""
        loading.due_s = loading.give_up_s = now_s + loading.worth_s
        for other in self._loading:
            if other.due_s > loading.due_s:
                other.give_up_s += loading.worth_s
            elif other is not loading:
                loading.give_up_s += other.worth_s
        self._deadline_s = now_s + self._saved_s if self._deadline_s == math.inf else self._deadline_s

    def outgoing(self, now_s: float) -> list[Read]:
        """Call only when the disk's answers have been taken in, or it would be blamed for a long step."""
        if is_behind := now_s >= self._deadline_s:
            worth_s = sum(len(keys) * loading.page_s for loading, keys in self._reads.values())
            self._excused_until_s = now_s - self._saved_s + min(worth_s, PATIENCE_S)
            self._is_too_slow, self._saved_s = bool(self._reads), LEAST_PATIENCE_S
        for each in list(self._loading):
            if is_behind or now_s >= each.give_up_s:
                self._end(each)
            elif each.give_up_s == math.inf:
                self._queue(each, now_s)
        reads = []
        while loading := self._next_to_read():
            keys = [loading.unread.popleft() for _ in range(min(self._pages_a_read, len(loading.unread)))]
            loading.pins |= self._layers.pin(keys)  # A sequence that began alike may have loaded them since.
            if keys := [key for key in keys if key not in loading.pins]:
                reads.append(Read([*map(self._stored.address, keys)], self._layers.page_bytes))
                self._reads[reads[-1]] = loading, keys
                loading.reads += 1
            elif not (loading.reads or loading.unread):
                self._end(loading)
        return reads

    def on_found(self, found: Found, now_s: float) -> None:
        if found.read not in self._reads:
            return  # It was for layers that this worker no longer has.
        loading, keys = self._reads.pop(found.read)
        if self._is_too_slow and not self._reads:
            self._is_too_slow = False
            self._saved_s = PATIENCE_S if now_s < self._excused_until_s else LEAST_PATIENCE_S
        names = [address.name for address in found.read.addresses]
        self._stored.files.delete(name for name, page in zip(names, found.pages, strict=True) if not page)
        self._stored.files.touch(names, now_s)
        if loading not in self._loading:
            return
        for key, page in zip(keys, found.pages, strict=True):
            if page:
                self._layers.import_pages([key], page)
                loading.pins |= self._layers.pin([key])
                self._deadline_s = min(self._deadline_s + loading.page_s, now_s + PATIENCE_S)
            else:
                loading.has_missed, loading.unread = True, deque()
        self._saved_s = max(self._deadline_s - now_s, LEAST_PATIENCE_S)
        loading.reads -= 1
        if loading.has_missed and not loading.reads:
            self._plan(loading)  # A recurrent layer may now need an earlier snapshot.
        if not (loading.reads or loading.unread):
            self._end(loading)
