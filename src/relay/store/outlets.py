"""The two ways by which a page leaves the cache: what each costs, and the queue in front of it.

The figures are a core's time, rounded up: see journal/page-store.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS, Layers

# A load costs its stream a trip, so what one stage computes in less than the first is not worth reading.
# Every text is written and few are read, so to be written one must take the second.
LEAST_TEXT_S, LEAST_WRITTEN_S = 0.05, 0.15
# A ring with less than the first share of its capacity to spare lends none of it, and from the second it
# lends `IDLE_BYTES_PER_S`.
LEAST_SPARE, AMPLE_SPARE = 0.25, 0.75
IDLE_BYTES_PER_S = 128 * 2**20
BURST_BYTES, LONGEST_STEP_S = 4 * 2**20, 2.0  # Pages leave between steps, so a long one earns a larger burst.
PARCEL_BYTES = 2**20  # Or one page, if that is more.
MAX_WAITING_PAGES = 2**17
DISK_PAGE_S, DISK_BYTE_S = 0.0002, 2e-9
# Of a core. A spare has its pages in memory, so its disk can wait, and it may share that with a stage.
SPARES_WRITING_SHARE = 0.05
DISK_BYTES_PER_S, LINK_BYTES_PER_S = 32 * 2**20, 64 * 2**20  # What each may have even of a full ring.


class Prices(NamedTuple):
    """What computing costs. A text is judged by the ring's slowest stage, so that all keep the same texts."""

    row_s: float = 0  # In these layers.
    slowest_row_s: float = 0
    slowest_slot_s: float = 0  # What attention adds to a row there, for each slot before it.


def writing_s(page_bytes: int) -> float:
    return DISK_PAGE_S + page_bytes * DISK_BYTE_S


def is_worth_writing(page_bytes: int, row_s: float) -> bool:
    return writing_s(page_bytes) < PAGE_SLOTS * row_s


def idle_bytes_per_s(spare: float) -> float:
    return IDLE_BYTES_PER_S * min(max((spare - LEAST_SPARE) / (AMPLE_SPARE - LEAST_SPARE), 0), 1)


class Outbox:
    """Holds only keys. The pages wait in the cache, and one that is evicted first never leaves."""

    def __init__(self, layers: Layers, now_s: float) -> None:
        self._layers = layers
        self._fresh: dict[bytes, None] = {}
        self._backlog: dict[bytes, None] = {}
        self._allowance_bytes, self._taken_s = 0.0, now_s

    def __len__(self) -> int:
        return len(self._fresh) + len(self._backlog)

    def __contains__(self, key: bytes) -> bool:
        return key in self._fresh or key in self._backlog

    @property
    def fresh_pages(self) -> int:
        return len(self._fresh)

    def first_waiting(self, keys: Sequence[bytes]) -> int:
        """The index of the first of these that has yet to leave, or else their number."""
        if not self:
            return len(keys)
        return next((index for index, key in enumerate(keys) if key in self), len(keys))

    def add(self, keys: Iterable[bytes], *, can_wait: bool = False) -> None:
        queue = self._backlog if can_wait else self._fresh
        new = (key for key in keys if key not in self)
        queue.update(dict.fromkeys(islice(new, max(MAX_WAITING_PAGES - len(queue), 0))))

    def take(
        self, reserved_per_s: float, idle_per_s: float, now_s: float
    ) -> Iterator[tuple[list[bytes], bytes]]:
        """Parcels of keys and contents, as many as these rates allow."""
        elapsed_s, self._taken_s = min(now_s - self._taken_s, LONGEST_STEP_S), now_s
        earned_bytes = self._allowance_bytes + elapsed_s * (reserved_per_s + idle_per_s)
        self._allowance_bytes = min(earned_bytes, max(BURST_BYTES, elapsed_s * reserved_per_s))
        while self._allowance_bytes > 0 and (queue := self._fresh or self._backlog):
            taken = list(islice(queue, max(PARCEL_BYTES // self._layers.page_bytes, 1)))
            for key in taken:
                del queue[key]
            keys, contents = self._layers.export_pages(taken)
            self._allowance_bytes -= len(contents)
            if keys:
                yield keys, contents
