"""The page allocator and the prefix cache, with reference counts and LRU eviction. It sees no contents.

A page is *used* while a sequence holds it, *idle* while only the prefix cache does, and otherwise free. Pages
that were never handed out are *fresh*: their memory is not resident, so they are taken last.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence

GROWTH = 1 / 32  # Each time that a pool is allowed to grow.


class PagePool:
    def __init__(self, capacity: int, soft_limit: int, may_grow: Callable[[], bool] = lambda: False) -> None:
        """Once `soft_limit` pages are resident, an idle page is evicted before a fresh one is taken.

        But first the limit is raised, if it `may_grow`.
        """
        self.capacity = capacity
        self.soft_limit, self._may_grow = soft_limit, may_grow
        self._unasked_takes = 0  # Asking is slow, so a refusal stands for this many.
        self._holders: list[int] = []  # The reference count of each page that is not fresh.
        self._free: list[int] = []
        self._idle: OrderedDict[int, None] = OrderedDict()  # The next to be evicted comes first.
        self._pages: dict[bytes, int] = {}
        self._keys: dict[int, bytes] = {}
        self._reprieves: dict[int, int] = {}  # How many turns at eviction a page is still to be spared.

    @property
    def used(self) -> int:
        return len(self._holders) - len(self._free) - len(self._idle)

    @property
    def resident(self) -> int:
        """How many pages are not fresh, which is also the number of the next fresh one."""
        return len(self._holders)

    def __contains__(self, key: bytes) -> bool:
        return key in self._pages

    def find(self, key: bytes) -> int | None:
        return self._pages.get(key)

    def take(self) -> int:
        """Allocate a page, with a reference count of one."""
        if self.soft_limit <= self.resident < self.capacity:
            self._ask_to_grow()
        if self._free:
            page = self._free.pop()
        elif self._idle and len(self._holders) >= min(self.soft_limit, self.capacity):
            while self._reprieves.get(page := next(iter(self._idle))):
                self._reprieves[page] -= 1
                self._idle.move_to_end(page)
            del self._idle[page]
            del self._pages[self._keys.pop(page)]
        else:
            page = len(self._holders)
            assert page < self.capacity, "open sequences hold more pages than the capacity"
            self._holders.append(0)
        self._holders[page] = 1
        return page

    def _ask_to_grow(self) -> None:
        more = 1 + int(GROWTH * self.resident)
        if self._unasked_takes:
            self._unasked_takes -= 1
        elif self._may_grow():
            self.soft_limit = self.resident + more
        else:
            self._unasked_takes = more

    def hold_prefix(self, keys: Iterable[bytes]) -> list[int]:
        """Hold the pages that the leading `keys` name."""
        pages = []
        for key in keys:
            if (page := self._pages.get(key)) is None:
                break
            self._holders[page] += 1
            self._idle.pop(page, None)
            pages.append(page)
        return pages

    def refresh(self, keys: Iterable[bytes]) -> int:
        """Make the pages that the leading `keys` name the last to be evicted. Returns how many there are."""
        self.release(pages := self.hold_prefix(keys))
        return len(pages)

    def release(self, pages: Sequence[int]) -> list[int]:
        """Let go of a chain of pages, and return those that became free."""
        already_free = len(self._free)
        # A page is useless without those before it, so the deepest must be evicted first.
        for page in reversed(pages):
            self._holders[page] -= 1
            if self._holders[page]:
                continue
            if page in self._keys:
                self._idle[page] = None
            else:
                self._free.append(page)
        return self._free[already_free:]

    def name(self, page: int, key: bytes) -> None:
        """Add a held page to the prefix cache. If the key has a page already, that one is kept."""
        cached = self._pages.get(key)
        if cached is None and page not in self._keys:
            self._pages[key], self._keys[page] = page, key
        elif cached is not None and cached in self._idle:
            self._idle.move_to_end(cached)

    def spare(self, key: bytes, turns: int) -> None:
        """Pass over this key's page so many times, when it is the next to be evicted."""
        if (page := self._pages.get(key)) is not None:
            self._reprieves[page] = turns

    def demote(self, key: bytes) -> None:
        """Make it the next to be evicted, unless it is held or spared."""
        page = self._pages.get(key)
        if page is not None and page in self._idle and not self._reprieves.get(page):
            self._idle.move_to_end(page, last=False)

    def forget(self, key: bytes) -> None:
        if (page := self._pages.pop(key, None)) is not None:
            self._reprieves.pop(page, None)
            del self._keys[page]
            if page in self._idle:
                del self._idle[page]
                self._free.append(page)
