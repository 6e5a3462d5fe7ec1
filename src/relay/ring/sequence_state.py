"""A stage's state for one sequence, and the rules that say which window may touch its KV cache.

What must always hold: the first `length` slots are exactly those that the first stage sent in `epoch`. A
window that would break this is either *stale*, and dropped, or follows a *gap*, which is reported.

Windows of an ended epoch are *fenced* off in two ways. For safety, one that is older than the stage's own
epoch is always dropped. To save work, `batch_queue` also raises the fence as soon as a rollback arrives, so
that windows queued ahead of it are dropped too if it would discard them.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

from relay.backend.interface import PAGE_SLOTS
from relay.ring.messages import Ending
from relay.speculation.windows import Window
from relay.store.loads import Loading


class Fit(Enum):
    NEXT = auto()  # It goes on where the last one ended.
    ROLLBACK = auto()  # It opens a newer epoch.
    STALE = auto()  # Its epoch has ended, or it is a duplicate.
    GAP = auto()  # It builds on rows that this stage has missed.


@dataclass(slots=True, eq=False)
class SequenceState:
    handle: int  # The backend's name for the sequence.
    limit_slots: int
    epoch: int
    cached_slots: int  # Committed slots that are in the prefix cache. This may exceed `length`.
    found_slots: int  # How many of those were prefix-cache hits.
    length: int = 0
    written: int = 0  # No row from here on has been run. On the last stage it may be short of `length`.
    committed_slots: int = 0
    keys: list[bytes] = field(default_factory=list)  # The prefix-cache hash of each committed page.
    pages: int = 0  # The most pages that its rows have ever reached.
    rerun_from: int | None = (
        None  # In this epoch, even cached rows from here on are run, for a recurrent state.
    )
    is_spoiled: bool = False  # It has met a non-finite value: see `relay.backend.nan_guard`.
    loading: Loading | None = None  # While its pages are read from the disk, it takes no window.
    # The newest rollback to have arrived, which may still be queued: its epoch, and the first slot it
    # discards.
    fence_epoch: int = 0
    fence_start: int = 0

    @property
    def held(self) -> int:
        """How many slots certainly hold committed rows, whatever epochs this stage has missed."""
        return max(self.cached_slots, min(self.committed_slots, self.length))

    @property
    def cached_keys(self) -> list[bytes]:
        return self.keys[: self.cached_slots // PAGE_SLOTS]

    def raise_fence(self, window: Window) -> None:
        if window.rollback is not None and window.epoch > self.fence_epoch:
            self.fence_epoch, self.fence_start = window.epoch, window.start

    def fit(self, window: Window) -> Fit:
        if window.epoch < self.epoch or self._is_behind_fence(window):
            return Fit.STALE
        if window.start + len(window.tokens) > self.limit_slots:
            return Fit.GAP
        if window.epoch > self.epoch:
            return Fit.ROLLBACK if self._can_roll_back(window) else Fit.GAP
        if window.start == self.length:
            return Fit.NEXT
        return Fit.STALE if window.start < self.length else Fit.GAP

    def _is_behind_fence(self, window: Window) -> bool:
        """Whether a rollback that is still in the queue will discard all of the window's rows."""
        return window.epoch < self.fence_epoch and window.start >= self.fence_start

    def _can_roll_back(self, window: Window) -> bool:
        moved = window.rollback
        if moved is None:
            return False
        if window.epoch != self.epoch + 1:  # Its slot numbers are those of an epoch that we never saw.
            return not moved and window.start <= self.held
        if not moved:
            return window.start <= max(self.length, self.cached_slots)
        return moved[-1] < self.length and window.start - len(moved) >= self.cached_slots

    def append(self, window: Window) -> None:
        self.epoch, self.committed_slots = window.epoch, window.committed_slots
        self.written = min(self.written, window.start)
        self.length = window.start + len(window.tokens)
        if window.keys:
            self.take_keys(window.keys_from, window.keys)

    def take_keys(self, first: int, keys: Sequence[bytes]) -> None:
        if first <= len(self.keys):
            self.keys[first : first + len(keys)] = keys

    def has_run(self, ending: Ending) -> bool:
        """Whether all of its rows are here, in the slots that it names."""
        stop = ending.moved[-1] + 1 if ending.moved else ending.length
        moves_no_cached_row = ending.length - len(ending.moved) >= self.cached_slots
        return ending.epoch == self.epoch and stop <= min(self.length, self.written) and moves_no_cached_row

    @property
    def cacheable_pages(self) -> int:
        return 0 if self.is_spoiled else min(len(self.keys), min(self.length, self.written) // PAGE_SLOTS)
